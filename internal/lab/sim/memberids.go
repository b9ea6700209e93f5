package sim

import (
	"io"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
)

// This file stands in for the thousands of joins after which membership reuses the ID of a removed member.

const (
	// idCyclePeriod is the mean number of steps in a cycle of IDs.
	idCyclePeriod = 400
	// sweepInterval is about the least time in which membership admits view.IDSweepDistance nodes.
	sweepInterval     = 8 * time.Second
	maxSweepStepCount = 2000
)

type idCycle struct {
	areReused bool
	// cyclePosition is the LastMemberID of the next view.
	cyclePosition view.MemberID
	// removed has the nodes that were fenced in this cycle, and freeIDs the IDs of those of earlier ones.
	removed []*node
	freeIDs []view.MemberID
}

// RunWithWraparounds is RunWithWorkers with member IDs that are reused, and with tokens and short ticks that wrap around.
func RunWithWraparounds(seed uint64, trace io.Writer) (Result, error) {
	return simulate(seed, trace, func(s *simulation) {
		s.ids.areReused = true
		s.now = 1<<16*placement.TickDuration - s.drawDuration(10*time.Second)
		s.runWithWorkers(seed, 1+s.random.IntN(6))
	})
}

func (s *simulation) allocateMemberID() view.MemberID {
	if s.lastMemberID++; len(s.ids.freeIDs) == 0 {
		return s.lastMemberID
	}
	id := s.ids.freeIDs[0]
	s.ids.freeIDs = s.ids.freeIDs[1:]
	s.result.ReusedIDCount++
	return id
}

// completeIDCycle advances the views by half of view.MinIDReuseDistance. Nodes that await their fence stay silent throughout,
// and the others take each view and all messages, as they would in that time.
func (s *simulation) completeIDCycle() {
	if len(s.ids.removed) == 0 {
		return
	}
	s.tracef("a cycle of member IDs passes")
	for _, member := range s.nodes {
		member.pausedUntil, member.suspendedUntil, member.isCrashed = 0, 0, member.isCrashed || member.isFencePending
	}
	removed := s.ids.removed
	s.connections = slices.DeleteFunc(s.connections, func(pair *connection) bool {
		pair.stalledUntil = [2]time.Duration{}
		return slices.Contains(removed, pair.ends[0]) || slices.Contains(removed, pair.ends[1])
	})
	s.ids.removed = nil
	for range view.MinIDReuseDistance / view.IDSweepDistance / 2 {
		s.ids.cyclePosition += view.IDSweepDistance
		s.commitView()
		s.advanceTime(sweepInterval)
		if !s.runUntilIdle() {
			return
		}
	}
	for _, fenced := range removed {
		for _, member := range s.nodes {
			if s.isRunning(member) && member.engine.HasDirectoryRecordOf(fenced.member.ID) {
				s.failf("exclusion: the directory of node %d has a record of member %d, whose ID is free", member.member.ID, fenced.member.ID)
			}
		}
		s.ids.freeIDs = append(s.ids.freeIDs, fenced.member.ID)
	}
}

// runUntilIdle takes steps without advancing the time. It reports false if they do not end, as on full nodes that repeat lookups.
func (s *simulation) runUntilIdle() bool {
	isBusy := func(member *node) bool { return s.isRunning(member) && member.runAt <= s.getLocalTime(member) }
	for range maxSweepStepCount {
		if steps := s.listEnabledSteps(); len(steps) > 0 {
			steps[s.random.IntN(len(steps))]()
		} else if busy := pick(s.random, s.nodes, isBusy); busy != nil {
			s.enter(busy)
			s.runEngine(busy)
		} else {
			return true
		}
	}
	return false
}
