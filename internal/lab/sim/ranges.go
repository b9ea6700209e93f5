package sim

import (
	"math"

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

func (s *resourceState) markPassingRequests(added *request) {
	for _, holder := range s.holders {
		added.mayPass = added.mayPass || added.byteRange.hasOwnerOf(holder.byteRange)
	}
	for _, pending := range s.requests {
		if added.byteRange.hasOwnerOf(pending.byteRange) {
			added.mayPass, pending.mayPass = true, true
		}
	}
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
