package sim

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// A try-lock may fail only if a conflicting lock or request existed while it was unanswered. That includes one that
// its client has given up, until the engine shows that no master can still have it.

// remnant is a mode that a client no longer holds or asks for.
type remnant struct {
	home      *node
	mode      resource.Mode
	byteRange *ownedRange
	mayExist  func() bool
}

// markConflicts notes which of a resource's requests, with the added one, have met a conflict.
func (s *resourceState) markConflicts(added *request, kind resource.Kind) {
	conflictsWith := func(mode resource.Mode, byteRange *ownedRange) bool {
		isConflict := mode.ConflictsWith(added.getQueuedMode(kind)) && byteRange.meets(added.byteRange)
		added.hasMetConflict = added.hasMetConflict || isConflict
		return isConflict
	}
	s.remnants = slices.DeleteFunc(s.remnants, func(left remnant) bool { return !left.mayExist() })
	for _, left := range s.remnants {
		conflictsWith(left.mode, left.byteRange)
	}
	for _, holder := range s.holders {
		if holder != added.converted {
			conflictsWith(holder.mode, holder.byteRange)
		}
	}
	for _, pending := range s.requests {
		if conflictsWith(pending.getQueuedMode(kind), pending.byteRange) {
			pending.hasMetConflict = true
		}
	}
}

func (m *model) addRemnant(key resourceKey, left remnant) {
	m.getResource(key).remnants = append(m.getResource(key).remnants, left)
}

// recordWeakening notes that a master may have the lock in mode until it confirms the downgrade or release.
func (m *model) recordWeakening(lock *heldLock, mode resource.Mode) {
	home := lock.client.node
	if home.hasExited && mode.CanWriteValue() {
		m.getResource(lock.key).excuseValue(home)
	}
	m.addRemnant(lock.key, remnant{home, mode, lock.byteRange, func() bool {
		return m.mayOutliveFence(home) || slices.Contains(m.simulation.nodes, home) &&
			(home.engine.IsUnconfirmed(lock.handle) || slices.Contains(lock.client.joinedLocks, lock))
	}})
}

// recordAbandonment notes the locks and requests of a client that disconnects or is fenced.
func (m *model) recordAbandonment(failed *client) {
	home, session := failed.node, failed.session
	mayExist := func() bool {
		return m.mayOutliveFence(home) || slices.Contains(m.simulation.nodes, home) && home.engine.IsSessionEnding(session)
	}
	for _, lock := range failed.locks {
		m.addRemnant(lock.key, remnant{home, lock.mode, lock.byteRange, mayExist})
	}
	for _, pending := range failed.requests {
		m.recordWithdrawal(pending, mayExist)
	}
}

func (m *model) recordWithdrawal(withdrawn *request, mayExist func() bool) {
	m.eachResource(withdrawn, func(kind resource.Kind, _ *resourceState) {
		m.addRemnant(withdrawn.getKey(kind), remnant{withdrawn.client.node, withdrawn.getQueuedMode(kind), withdrawn.byteRange, mayExist})
	})
}

// mayOutliveFence reports whether home has exited or been fenced, and some copy of a group has not been purged since.
func (m *model) mayOutliveFence(home *node) bool {
	s := m.simulation
	if slices.Contains(s.nodes, home) {
		return home.hasExited
	}
	return slices.ContainsFunc(s.nodes, func(member *node) bool {
		return s.isRecovering(member) || member.engine.HasMovingGroups()
	})
}
