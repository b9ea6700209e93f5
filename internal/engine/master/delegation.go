package master

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A master lets the nodes that read a group grant NL, CR and PR themselves, to requests that allow it. A node is a
// delegate for as long as it holds the group's delegation lock, so delegations move and end with the other locks.
//
// A round of delegation has one sequence number, above that of every earlier grant, which all of its grants carry. A
// request that conflicts with PR or needs its own number first recalls its resource's slot from every delegate,
// which registers its locks there. The lock table then has all holders, and decides as for any other resource.

const (
	// The memory of a round and of each of its delegates.
	roundCells    = 17
	delegateCells = 8

	// A request that cannot be delegated keeps the group from being offered for about twice maxWriteScore that can.
	maxWriteScore = 7
	// A kind that is recalled more than maxRecallCount times within recallPeriod is recalled as a whole.
	maxRecallCount = 4
	recallPeriod   = 2 * time.Second
	// A round ends, so that the next can delegate its recalled slots again, once they
	// have had missesPerDelegate requests for each delegate that did not need the master.
	missesPerDelegate = 8
)

var delegationFile = resource.File{Index: resource.DelegationFileIndex}

type delegate struct {
	member               view.MemberID
	lockID, refusalCount uint32
	// The delegate has been told to keep at most allowed, and may have unregistered locks in held.
	allowed, held peer.Slots
	isWaiting     bool // a recall waits for credit
}

type round struct {
	sequence uint64
	// slotSequences replaces sequence for some slots; see redelegation.go.
	slotSequences peer.SlotSequences
	// A grant on a slot in shared carries sequence. The delegates may keep
	// delegated, which is a part of shared and is empty once the round ends.
	shared, delegated peer.Slots
	// held is the union over the delegates.
	held      peer.Slots
	delegates []delegate
	// parked holds the requests that wait for held to shrink.
	parked []parkedKey
	// lacksRegistrationMemory is set while a delegate cannot register a lock for lack of memory.
	lacksRegistrationMemory bool

	missCount         int
	recallCounts      [resource.KindCount]int
	recallPeriodStart time.Duration
}

// HasDelegates reports whether a round of delegation is running.
func (c *Copy) HasDelegates() bool { return c.flags&hasRound != 0 }

// CountDelegates returns the number of delegates of a copy.
func (m *Master) CountDelegates(cell arena.Cell) int {
	if current := m.findRound(cell, m.GetCopy(cell)); current != nil {
		return len(current.delegates)
	}
	return 0
}

func (m *Master) findRound(cell arena.Cell, groupCopy *Copy) *round {
	if !groupCopy.HasDelegates() {
		return nil
	}
	return m.rounds[cell]
}

func isDelegable(acquisition *peer.Acquisition, item peer.Item) bool {
	return acquisition.AllowsDelegation && resource.PR.Covers(item.Mode)
}

// recordUse counts a request for the policy, and reports whether its answer should offer a delegation.
func (m *Master) recordUse(cell arena.Cell, groupCopy *Copy, owner view.MemberID, acquisition *peer.Acquisition) bool {
	for _, item := range acquisition.Items[:acquisition.ItemCount] {
		if !isDelegable(acquisition, item) {
			groupCopy.flags |= maxWriteScore * writeScoreUnit
			return false
		}
	}
	if groupCopy.flags >= writeScoreUnit && m.Random.Uint32()%2 == 0 {
		groupCopy.flags -= writeScoreUnit
	}
	return owner != m.Self && m.canDelegate(cell, groupCopy, acquisition)
}

func (m *Master) canDelegate(cell arena.Cell, groupCopy *Copy, acquisition *peer.Acquisition) bool {
	// A node without the seal would grant names that belong to a child.
	if groupCopy.flags&isSealed != 0 && !acquisition.HasSeal {
		return false
	}
	if current := m.findRound(cell, groupCopy); current != nil {
		return current.delegated != peer.Slots{}
	}
	return (groupCopy.flags < writeScoreUnit || m.DelegatesEagerly) && !m.Memory.IsUnderPressure() && !m.IsDraining &&
		m.hasDelegationCapacity(cell, groupCopy) && !m.IsPartial(cell)
}

// hasDelegationCapacity reports whether a group can take the unregistered locks that all members may grant.
func (m *Master) hasDelegationCapacity(cell arena.Cell, groupCopy *Copy) bool {
	return store.ToBytes(int(groupCopy.CellCount)) < m.Memory.Group &&
		(groupCopy.flags&isSealed != 0 || !m.isFull(cell, groupCopy))
}

// grantDelegation precedes the answer that grants a delegation lock, which may repeat an earlier one.
func (m *Master) grantDelegation(
	cell arena.Cell, groupCopy *Copy, lock *locktable.Lock, acquisition *peer.Acquisition,
) {
	isNewRound := !groupCopy.HasDelegates()
	current, added := m.findOrAddDelegate(cell, groupCopy, lock.Owner, lock.ID)
	if isNewRound {
		current.sequence = m.AdvanceClock(1)
		current.shared = m.Table.FindReadableSlots(cell, m.GetIndexLimit(m.Groups.Get(groupCopy.Group)))
		current.delegated = current.shared
	}
	message := peer.Delegation{LockAddress: m.GetAddress(lock), Sequence: current.sequence}
	if m.canDelegate(cell, groupCopy, acquisition) {
		message.Slots = current.delegated
		current.slotSequences.RemoveFrom(&message.Slots)
	}
	added.allowed, added.held = message.Slots, message.Slots
	m.updateHeldSlots(current)
	network.Send(m.Network, lock.Owner, message)
}

// findOrAddDelegate also starts a round, without any slot, if none is running.
func (m *Master) findOrAddDelegate(
	cell arena.Cell, groupCopy *Copy, member view.MemberID, lockID uint32,
) (*round, *delegate) {
	if !groupCopy.HasDelegates() {
		groupCopy.flags |= hasRound
		m.rounds[cell] = &round{recallPeriodStart: m.Now - recallPeriod - 1}
		m.Cells.ReserveHeap(roundCells)
	}
	current := m.rounds[cell]
	index := current.findDelegate(member, lockID)
	if index < 0 {
		index = len(current.delegates)
		current.delegates = append(current.delegates, delegate{member: member, lockID: lockID})
		m.Cells.ReserveHeap(delegateCells)
	}
	return current, &current.delegates[index]
}

func (r *round) findDelegate(member view.MemberID, lockID uint32) int {
	for index := range r.delegates {
		if r.delegates[index].member == member && r.delegates[index].lockID == lockID {
			return index
		}
	}
	return -1
}

// importDelegate adds a delegate of an earlier master. It may have any slot, and
// returns its delegation when it learns of the new generation.
func (m *Master) importDelegate(cell arena.Cell, groupCopy *Copy, entry *peer.Entry) {
	current, added := m.findOrAddDelegate(cell, groupCopy, entry.Owner, entry.LockID)
	added.held, current.held = peer.AllSlots(), peer.AllSlots()
}

// removeDelegate precedes the release of a delegation lock.
func (m *Master) removeDelegate(cell arena.Cell, groupCopy *Copy, lock *locktable.Lock) {
	current := m.rounds[cell]
	index := current.findDelegate(lock.Owner, lock.ID)
	current.delegates = slices.Delete(current.delegates, index, index+1)
	m.Cells.ReserveHeap(-delegateCells)
	m.updateHeldSlots(current)
	if len(current.delegates) == 0 {
		m.deleteRound(cell, groupCopy)
	}
}

func (m *Master) deleteRound(cell arena.Cell, groupCopy *Copy) {
	if current := m.findRound(cell, groupCopy); current != nil {
		m.wakeParked(&current.parked)
		m.Cells.ReserveHeap(-roundCells - delegateCells*len(current.delegates))
		delete(m.rounds, cell)
		groupCopy.flags &^= hasRound
	}
}
