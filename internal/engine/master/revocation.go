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
func (b *ValueBackups) isEffective(awaited revocation) bool {
	return !b.MayBeRunning(awaited.member) || b.View.FindMember(awaited.member).DemotedEpoch != awaited.demotedEpoch ||
		awaited.offset != 0 && b.Network.HasProcessed(awaited.member, awaited.offset)
}

// revokeBackups returns what a request must wait for if it may make a lock a writer.
func (b *ValueBackups) revokeBackups(cell arena.Cell, owner view.MemberID, request *peer.Acquisition) (cause waitCondition) {
	for _, item := range request.Items[:request.ItemCount] {
		if known := b.Table.FindLock(cell, owner, item.LockID); known != 0 {
			item.Mode = item.Mode.Join(b.Table.GetLock(known).Mode)
		}
		if !item.Mode.CanWriteValue() {
			continue
		}
		first := b.Table.GetFirstLock(locktable.Address{Group: cell, File: request.File, Kind: item.Kind})
		if first == 0 {
			continue
		}
		if backup := b.findUsableBackup(cell, b.Table.GetLock(first).GetResource()); backup != nil {
			cause = b.revokeBackup(cell, backup)
		}
	}
	return cause
}

func (b *ValueBackups) revokeBackup(cell arena.Cell, backup *locktable.Backup) waitCondition {
	owner := backup.GetOwner()
	if backup.RevocationOffset.Load() == 0 && b.Network.HasCredit(owner, network.Notice) {
		address := peer.LockAddress{Reference: b.GetReference(b.GetCopy(cell)), LockID: backup.LockID}
		network.SendAs(b.Network, owner, network.Notice, network.Immediate, peer.ValueBackup{LockAddress: address})
		backup.RevocationOffset.Store(b.Network.RequestAcknowledgement(owner))
		b.scan.isDue = true // the request may be withdrawn
	}
	index := slices.IndexFunc(b.waits, func(wait *revocationWait) bool { return wait.member == owner })
	if index < 0 {
		wait := &revocationWait{revocation: getRevocation(backup)}
		if wait.offset == 0 { // the acknowledgement returns the credit
			wait.offset = b.Network.RequestAcknowledgement(owner)
		}
		index, b.waits = len(b.waits), append(b.waits, wait)
	}
	return waitCondition{isPresent: true, isSilent: b.Network.IsSilent(owner), isRevocation: true, list: &b.waits[index].parked}
}

// mustPostponeWriter reports whether a request that waits for a revocation is to be repeated by its node instead of being parked.
// Parked requests get half of the free memory below the admission watermark, so that they do not cause their own refusal.
func (b *ValueBackups) mustPostponeWriter(request *peer.Acquisition) bool {
	parkedCount := len(b.parked.byLock)
	return request.Options&peer.OptionBackup != 0 && parkedCount > 0 &&
		!b.Memory.CanAllocate(parkedCount*(parkedCells+parkedListCells), b.Memory.Admission)
}

// revokeExportedBackup takes the entry with which a frozen copy has exported a value block.
// One message for each node ends the generation, and with it all of that node's backups.
func (b *ValueBackups) revokeExportedBackup(current *transition, entry *peer.Entry) {
	lock := b.Table.GetLock(b.Table.FindLock(current.cell, entry.Owner, entry.LockID))
	backup, migration := b.findUsableBackup(current.cell, lock.GetResource()), current.outgoing
	if backup == nil {
		return
	}
	owner := backup.GetOwner()
	index := slices.IndexFunc(migration.revocations, func(sent revocation) bool { return sent.member == owner })
	if index < 0 {
		network.Send(b.Network, owner, peer.NotMaster{Reference: b.GetReference(b.GetCopy(current.cell))})
		sent := revocation{owner, backup.DemotedEpoch, b.Network.RequestAcknowledgement(owner)}
		index, migration.revocations = len(migration.revocations), append(migration.revocations, sent)
	}
	backup.RevocationOffset.Store(migration.revocations[index].offset)
}

// canEndTransfer reports whether an exported migration waits for no revocation.
func (b *ValueBackups) canEndTransfer(current *transition) bool {
	return current.outgoing.isAborted || b.transitions[current.cell] != current ||
		!slices.ContainsFunc(current.outgoing.revocations, func(sent revocation) bool { return !b.isEffective(sent) })
}

// retryWaits follows each change of the suspects or of the view.
func (b *ValueBackups) retryWaits() {
	for _, wait := range b.waits {
		b.parked.wakeParked(&wait.parked)
	}
	b.scan.isDue = true
}

// CanResumeRevocations reports whether ResumeRevocations has work.
func (b *ValueBackups) CanResumeRevocations() bool {
	return len(b.waits)+len(b.exported) > 0 && b.hasEffectiveRevocation()
}

func (b *ValueBackups) hasEffectiveRevocation() bool {
	return slices.ContainsFunc(b.exported, b.canEndTransfer) ||
		slices.ContainsFunc(b.waits, func(wait *revocationWait) bool { return b.isEffective(wait.revocation) })
}

// ResumeRevocations continues the requests and migrations that have waited for a revocation.
func (b *ValueBackups) ResumeRevocations() {
	b.waits = slices.DeleteFunc(b.waits, func(wait *revocationWait) bool {
		isEffective := b.isEffective(wait.revocation)
		if isEffective {
			b.parked.wakeParked(&wait.parked)
		}
		return isEffective
	})
	b.exported = slices.DeleteFunc(b.exported, func(current *transition) bool {
		canEnd := b.canEndTransfer(current)
		if canEnd && !current.outgoing.isAborted && b.transitions[current.cell] == current {
			b.host.sendTransferEnd(current)
		}
		return canEnd
	})
}
