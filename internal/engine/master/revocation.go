package master

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A backup must be unusable before a writer enters the lock table, and before a migration's target, which knows of no
// backup, is activated. It is unusable once its node has processed a revocation, has been demoted or has exited.

// revocation is a message to member that ends at offset in its link. demotedEpoch is that of the revoked backups.
type revocation struct {
	member       view.MemberID
	demotedEpoch uint32
	offset       uint64
}

// revocationWait holds the requests that wait for one member. They are all tried again after its oldest revocation.
type revocationWait struct {
	revocation
	parked []parkedKey
}

func getRevocation(backup *locktable.Backup) revocation {
	return revocation{backup.GetOwner(), backup.DemotedEpoch, backup.RevocationOffset.Load()}
}

// isEffective reports whether the backups of a revocation are unusable. Its offset is zero if it has not been sent.
func (m *Master) isEffective(awaited revocation) bool {
	return !m.MayBeRunning(awaited.member) || m.View.FindMember(awaited.member).DemotedEpoch != awaited.demotedEpoch ||
		awaited.offset != 0 && m.Network.HasProcessed(awaited.member, awaited.offset)
}

// revokeBackups returns what a request must wait for if it may make a lock a writer.
func (m *Master) revokeBackups(cell arena.Cell, owner view.MemberID, request *peer.Acquisition) (cause waitCondition) {
	for _, item := range request.Items[:request.ItemCount] {
		if known := m.Table.FindLock(cell, owner, item.LockID); known != 0 {
			item.Mode = item.Mode.Join(m.Table.GetLock(known).Mode)
		}
		if !item.Mode.CanWriteValue() {
			continue
		}
		first := m.Table.GetFirstLock(locktable.Address{Group: cell, File: request.File, Kind: item.Kind})
		if first == 0 {
			continue
		}
		if backup := m.findUsableBackup(cell, m.Table.GetLock(first).GetResource()); backup != nil {
			cause = m.revokeBackup(cell, backup)
		}
	}
	return cause
}

func (m *Master) revokeBackup(cell arena.Cell, backup *locktable.Backup) waitCondition {
	owner := backup.GetOwner()
	if backup.RevocationOffset.Load() == 0 && m.Network.HasCredit(owner, network.Notice) {
		address := peer.LockAddress{Reference: m.GetReference(m.GetCopy(cell)), LockID: backup.LockID}
		network.SendAs(m.Network, owner, network.Notice, network.Immediate, peer.ValueBackup{LockAddress: address})
		backup.RevocationOffset.Store(m.Network.RequestAcknowledgement(owner))
		m.backupScan.isDue = true // the request may be withdrawn
	}
	index := slices.IndexFunc(m.revocationWaits, func(wait *revocationWait) bool { return wait.member == owner })
	if index < 0 {
		wait := &revocationWait{revocation: getRevocation(backup)}
		if wait.offset == 0 { // the acknowledgement returns the credit
			wait.offset = m.Network.RequestAcknowledgement(owner)
		}
		index, m.revocationWaits = len(m.revocationWaits), append(m.revocationWaits, wait)
	}
	return waitCondition{isPresent: true, isSilent: m.Network.IsSilent(owner), isRevocation: true, list: &m.revocationWaits[index].parked}
}

// mustPostponeWriter reports whether a request that waits for a revocation is to be repeated by its node instead of being parked.
// Parked requests get half of the free memory below the admission watermark, so that they do not cause their own refusal.
func (m *Master) mustPostponeWriter(request *peer.Acquisition) bool {
	parkedCount := len(m.parked.byLock)
	return request.Options&peer.OptionBackup != 0 && parkedCount > 0 &&
		!m.Memory.CanAllocate(parkedCount*(parkedCells+parkedListCells), m.Memory.Admission)
}

// revokeExportedBackup takes the entry with which a frozen copy has exported a value block.
// One message for each node ends the generation, and with it all of that node's backups.
func (m *Master) revokeExportedBackup(current *transition, entry *peer.Entry) {
	lock := m.Table.GetLock(m.Table.FindLock(current.cell, entry.Owner, entry.LockID))
	backup, migration := m.findUsableBackup(current.cell, lock.GetResource()), current.outgoing
	if backup == nil {
		return
	}
	owner := backup.GetOwner()
	index := slices.IndexFunc(migration.revocations, func(sent revocation) bool { return sent.member == owner })
	if index < 0 {
		network.Send(m.Network, owner, peer.NotMaster{Reference: m.GetReference(m.GetCopy(current.cell))})
		sent := revocation{owner, backup.DemotedEpoch, m.Network.RequestAcknowledgement(owner)}
		index, migration.revocations = len(migration.revocations), append(migration.revocations, sent)
	}
	backup.RevocationOffset.Store(migration.revocations[index].offset)
}

// canEndTransfer reports whether an exported migration waits for no revocation.
func (m *Master) canEndTransfer(current *transition) bool {
	return current.outgoing.isAborted || m.transitions[current.cell] != current ||
		!slices.ContainsFunc(current.outgoing.revocations, func(sent revocation) bool { return !m.isEffective(sent) })
}

// CanResumeRevocations reports whether ResumeRevocations has work.
func (m *Master) CanResumeRevocations() bool {
	return len(m.revocationWaits)+len(m.exported) > 0 && m.hasEffectiveRevocation()
}

func (m *Master) hasEffectiveRevocation() bool {
	return slices.ContainsFunc(m.exported, m.canEndTransfer) ||
		slices.ContainsFunc(m.revocationWaits, func(wait *revocationWait) bool { return m.isEffective(wait.revocation) })
}

// ResumeRevocations continues the requests and migrations that have waited for a revocation.
func (m *Master) ResumeRevocations() {
	m.revocationWaits = slices.DeleteFunc(m.revocationWaits, func(wait *revocationWait) bool {
		isEffective := m.isEffective(wait.revocation)
		if isEffective {
			m.wakeParked(&wait.parked)
		}
		return isEffective
	})
	m.exported = slices.DeleteFunc(m.exported, func(current *transition) bool {
		canEnd := m.canEndTransfer(current)
		if canEnd && !current.outgoing.isAborted && m.transitions[current.cell] == current {
			m.sendTransferEnd(current)
		}
		return canEnd
	})
}
