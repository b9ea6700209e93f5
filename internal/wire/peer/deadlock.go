package peer

import (
	"cmp"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// WaiterID identifies a waiting request in the whole cluster.
type WaiterID struct {
	Ticket  uint64
	Member  view.MemberID
	Request uint32
}

// Compare orders waiters from the oldest to the youngest. Tickets of different masters can be equal.
func (id *WaiterID) Compare(other WaiterID) int {
	return cmp.Or(
		cmp.Compare(id.Ticket, other.Ticket),
		cmp.Compare(id.Member, other.Member),
		cmp.Compare(id.Request, other.Request))
}

func (id *WaiterID) code(c *Coder) {
	code64(c, &id.Ticket)
	code16(c, &id.Member)
	code32(c, &id.Request)
}

// Search is the state of one path of a deadlock search. Its size does not depend on the path's length.
type Search struct {
	Initiator WaiterID
	// StartedAt is a reading of the initiator's clock.
	StartedAt time.Duration
	// MinAge is the shortest time for which an edge of the path had existed when the search passed it.
	MinAge time.Duration
	// Checkpoint is the waiter that the path reached when HopCount was last a power of two.
	Checkpoint WaiterID
	HopCount   uint32
}

func (s *Search) code(c *Coder) {
	s.Initiator.code(c)
	code64(c, &s.StartedAt)
	code64(c, &s.MinAge)
	s.Checkpoint.code(c)
	code32(c, &s.HopCount)
}

// ProbeWaiter asks a master to pass a search to the locks that block a waiter.
type ProbeWaiter struct {
	LockAddress
	Ticket uint64
	Search Search
}

// Code implements Message.
func (m ProbeWaiter) Code(c *Coder) ProbeWaiter {
	c.begin(TypeProbeWaiter)
	m.code(c)
	code64(c, &m.Ticket)
	m.Search.code(c)
	return m
}

// ProbeHolder asks a node to pass a search to the waiting requests of the owner of a lock that is held in Mode.
type ProbeHolder struct {
	LockAddress
	Mode   resource.Mode
	Search Search
}

// Code implements Message.
func (m ProbeHolder) Code(c *Coder) ProbeHolder {
	c.begin(TypeProbeHolder)
	m.code(c)
	codeMode(c, &m.Mode)
	m.Search.code(c)
	return m
}
