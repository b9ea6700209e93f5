package bench

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// releaseTransitTime is how long before its node falls silent a client must release a lock for the master to learn of it.
const releaseTransitTime = 5 * time.Millisecond

// silence is a stall of a node, or its failure up to the end of the recovery.
type silence struct {
	node       uint32
	start, end time.Duration
	// fenceTime is zero for a stall.
	fenceTime time.Duration
	// heldModes has, by resource, the modes that the node held or had requested at start.
	heldModes map[uint64]resource.ModeSet
}

func (a *analysis) findSilences() {
	for _, current := range a.recoveries {
		start := current.failureTime
		// Without a fault record, the node's last status is the best estimate.
		for index := 0; current.failureTime == current.fenceTime && index < len(a.samples); index++ {
			if sample := &a.samples[index]; sample.Node == current.node && sample.Incarnation == current.incarnation {
				start = sample.Time
			}
		}
		a.silences = append(a.silences,
			&silence{node: current.node, start: start, end: current.endTime, fenceTime: current.fenceTime})
	}
	for _, fault := range a.faults {
		for _, node := range fault.StalledNodes {
			a.silences = append(a.silences, &silence{node: uint32(node), start: fault.Start, end: fault.End})
		}
	}
}

// readHeldModes fills the heldModes of each silence, for the resources of requests.
func (a *analysis) readHeldModes(summaries []*sessionSummary, requests []delayedRequest) error {
	isRequested := make(map[uint64]bool)
	for index := range requests {
		for number := range requests[index].listLocks {
			isRequested[number] = true
		}
	}
	for _, current := range a.silences {
		sessions := slices.DeleteFunc(slices.Clone(summaries), func(summary *sessionSummary) bool {
			return summary.session.Node != current.node || summary.session.Start > current.start
		})
		if len(sessions) == 0 {
			continue
		}
		latest := slices.MaxFunc(sessions, func(first, second *sessionSummary) int {
			return int(first.session.Start - second.session.Start)
		})
		if err := current.readSession(latest.path, isRequested); err != nil {
			return err
		}
	}
	return nil
}

func (s *silence) readSession(path string, isRequested map[uint64]bool) error {
	reader, err := history.Open(path)
	if err != nil {
		return err
	}
	type lockState struct {
		resource        uint64
		held, requested resource.Mode
	}
	locks := make(map[uint64]lockState)
	for record := &reader.Record; reader.Next() && record.Time <= s.start; {
		if !isRequested[record.Resource] {
			continue
		}
		switch held := locks[record.Lock].held; {
		case record.Type == history.Request:
			locks[record.Lock] = lockState{record.Resource, held, record.Mode}
		case record.Time > s.start-releaseTransitTime || record.Type == history.Queued:
		case record.Type == history.Release:
			delete(locks, record.Lock)
		case record.Type == history.Failed:
			locks[record.Lock] = lockState{record.Resource, held, resource.NL}
		default:
			locks[record.Lock] = lockState{record.Resource, record.Mode, resource.NL}
		}
	}
	s.heldModes = make(map[uint64]resource.ModeSet)
	for _, lock := range locks {
		modes := s.heldModes[lock.resource]
		modes.Add(lock.held.Join(lock.requested))
		s.heldModes[lock.resource] = modes
	}
	return reader.Close()
}
