package master

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// tableListener turns the lock table's reports into messages.
type tableListener Master

func (l *tableListener) AllocateTicket() uint64 { return l.AdvanceClock(1) }

func (l *tableListener) IsSuspended(group arena.Cell) bool { return (*Master)(l).IsPartial(group) }

func (l *tableListener) HasCredit(owner view.MemberID) bool {
	return l.Network.HasCredit(owner, network.Notice)
}

func (l *tableListener) DeferQueue(queue arena.Cell, owner view.MemberID) {
	l.queues.Add(owner, network.Notice, queue)
}

func (l *tableListener) HandleGrant(lock *locktable.Lock) {
	m := (*Master)(l)
	address := m.GetAddress(lock)
	m.sendValue(address.Reference, lock, network.Notice)
	grant := peer.Granted{
		LockAddress: address, Sequence: m.AdvanceClock(lock.Options.CountSequences()),
		NeedsAcknowledgement: lock.NeedsAcknowledgement(), HasMode: true, Mode: lock.Mode,
	}
	network.Send(m.Network, lock.Owner, grant)
}

func (l *tableListener) HandleTicket(lock *locktable.Lock, ticket uint64) {
	network.Send(l.Network, lock.Owner, peer.Ticket{LockAddress: (*Master)(l).GetAddress(lock), Ticket: ticket})
}

func (l *tableListener) HandleBlocking(lock *locktable.Lock, mode resource.Mode, isTry bool) {
	network.Send(l.Network, lock.Owner, peer.Blocking{
		LockAddress: (*Master)(l).GetAddress(lock), Mode: mode, IsTry: isTry,
	})
}

// GetAddress returns the name of a lock in messages to its node.
func (t *copyTable) GetAddress(lock *locktable.Lock) peer.LockAddress {
	return peer.LockAddress{Reference: t.GetReference(t.GetCopy(t.Table.GetGroup(lock))), LockID: lock.ID}
}

// CanResumeQueues reports whether ResumeQueues has work.
func (m *Master) CanResumeQueues() bool { return m.queues.CanResume() }

// ResumeQueues sends the grants, tickets and notifications that have waited, while the work budget lasts.
func (m *Master) ResumeQueues() { m.queues.Resume(m.resumeQueue) }

// resumeQueue skips a copy that is not active. Its activation resumes all of its queues.
func (m *Master) resumeQueue(queue arena.Cell) {
	if cell := m.Table.FindQueueGroup(queue); cell != 0 && m.GetCopy(cell).State == Active {
		previousLength := m.Cells.Len()
		m.Table.ResumeQueue(queue)
		m.chargeCopy(cell, m.GetCopy(cell), previousLength)
	}
}
