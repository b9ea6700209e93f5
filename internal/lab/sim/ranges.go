package sim

import (
	"math"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// ownedRange is the range of a lock or a request. It is nil for a whole resource.
type ownedRange struct {
	resource.Range
	client  *client
	session engine.SessionID
}

func (r *ownedRange) hasOwnerOf(other *ownedRange) bool {
	return r != nil && r.Owner != 0 && r.Owner == other.Owner && r.client == other.client && r.session == other.session
}

// meets reports whether two locks of one resource conflict if their modes do.
func (r *ownedRange) meets(other *ownedRange) bool {
	return r == nil || max(r.Start, other.Start) <= min(r.Last, other.Last) && !r.hasOwnerOf(other)
}

// recordConcurrentRanges notes what mayPass needs. A master may still have the remnants.
func (s *resourceState) recordConcurrentRanges(added *request, kind resource.Kind) {
	if added.byteRange == nil {
		return
	}
	for _, holder := range s.holders {
		if added.byteRange.hasOwnerOf(holder.byteRange) {
			added.addConcurrentRange(holder.mode, holder.byteRange)
		}
	}
	for _, left := range s.remnants {
		added.addConcurrentRange(left.mode, left.byteRange)
	}
	for _, pending := range s.requests {
		added.addConcurrentRange(pending.modes[kind], pending.byteRange)
		pending.addConcurrentRange(added.modes[kind], added.byteRange)
	}
}

func (r *request) addConcurrentRange(mode resource.Mode, byteRange *ownedRange) {
	if r.byteRange.hasOwnerOf(byteRange) {
		r.ownerRanges = append(r.ownerRanges, modeRange{mode, byteRange})
	} else {
		r.concurrentRanges = append(r.concurrentRanges, modeRange{mode, byteRange})
	}
}

type modeRange struct {
	mode      resource.Mode
	byteRange *ownedRange
}

// mayPass reports whether the range owner of a request may have blocked waiting, directly or behind other requests.
func (r *request) mayPass(waiting *request) bool {
	blocked, others := slices.Clone(r.ownerRanges), slices.Clone(r.concurrentRanges)
	for index := 0; index < len(blocked); index++ {
		others = slices.DeleteFunc(others, func(other modeRange) bool {
			isBlocked := blocked[index].mode.ConflictsWith(other.mode) && blocked[index].byteRange.meets(other.byteRange)
			if isBlocked {
				blocked = append(blocked, other)
			}
			return isBlocked
		})
	}
	return slices.ContainsFunc(blocked, func(listed modeRange) bool { return listed.byteRange == waiting.byteRange })
}

func (s *simulation) drawRange() resource.Range {
	start := s.random.Uint64N(6)
	last := drawElement(s.random, start, start+1, start+3, math.MaxUint64)
	return resource.Range{Start: start, Last: last, Owner: s.random.Uint32N(3)}
}

func (c *client) lockRange(name string, requested resource.Range, mode resource.Mode, flags wire.Flags, owner uint32) {
	c.sendRequest(c.startRequest(&request{
		name: name, modes: selectWrite(mode), flags: flags, owner: owner, byteRange: &ownedRange{requested, c, c.session},
	}), nil)
}

func (r *ownedRange) setSession(session engine.SessionID) {
	if r != nil {
		r.session = session
	}
}
