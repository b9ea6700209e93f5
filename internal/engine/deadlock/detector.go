// Package deadlock finds cycles among the requests that have an owner, by chasing edges.
//
// A request that has waited for the deadlock timeout sends a probe to its master. That passes it to the nodes of
// the blocking locks, which pass it on through their owners' waiting requests. A probe passes only requests that
// are older than its initiator, so only the youngest request of a cycle gets its probe back.
//
// The probe saw the edges at different times, so it carries the age of the youngest. If that is well above the time
// for which the probe has traveled, every edge existed when it started, and the initiator fails. A probe that meets
// a migration, a recovery or a restart ends there, and the initiator starts again after another timeout.
package deadlock

import (
	"container/list"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/requester"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// repeatInterval paces the searches after a request's first, so that many long waits cost little.
const repeatInterval = time.Millisecond

// wait is a request with an owner and a ticket.
type wait struct {
	id        peer.WaiterID
	owner     *owner
	startedAt time.Duration
	// dueAt is the time of the next search. timer is the wait's element of timers, or nil once the wait has ended.
	dueAt  time.Duration
	timers *list.List
	timer  *list.Element
	// previous and next link the waits of the owner. An ended wait keeps next, for a probe that has paused at it.
	previous, next *wait
}

// owner is an owner with a waiting request.
type owner struct {
	key   requester.Owner
	waits *wait
	// grantedAt is not earlier than the grant of any lock that the owner holds.
	grantedAt time.Duration
}

// Detector is the deadlock search of one node. Each request has reserved the memory of its wait and owner.
type Detector struct {
	*node.Node
	requester *requester.Requester
	master    *master.Master

	waits  map[arena.Cell]*wait
	owners map[requester.Owner]*owner
	// These hold the waits before and after their first search, each in the order of dueAt.
	unsearched, searched list.List
	nextRepeatAt         time.Duration
	// probes holds the probes that wait for credit or for a later step. chargedCount are charged to the cap.
	probes       network.WaitQueue[probe]
	chargedCount int
	// visits keeps a search from passing a request along more than one path. It is a direct-mapped table of hashes
	// of both, which exists from the first visit until no request waits.
	visits []uint32
}

// New returns the deadlock search of the roles of host, and registers it with them.
func New(host *node.Node, r *requester.Requester, m *master.Master) *Detector {
	d := &Detector{Node: host, requester: r, master: m, probes: network.NewWaitQueue[probe](host.Network)}
	d.waits, d.owners = make(map[arena.Cell]*wait), make(map[requester.Owner]*owner)
	if host.DeadlockTimeout > 0 {
		r.Waits = d
	}
	peer.Handle(&host.Router, d.handleProbeWaiter)
	peer.Handle(&host.Router, d.handleProbeHolder)
	return d
}

// StartWait implements requester.WaitObserver.
func (d *Detector) StartWait(request arena.Cell, key requester.Owner, ticket uint64) {
	waiting := d.owners[key]
	if waiting == nil {
		waiting = &owner{key: key, grantedAt: d.Now}
		d.owners[key] = waiting
	}
	started := &wait{
		id:        peer.WaiterID{Ticket: ticket, Member: d.Self, Request: uint32(request)},
		owner:     waiting,
		startedAt: d.Now,
		next:      waiting.waits,
	}
	if started.next != nil {
		started.next.previous = started
	}
	waiting.waits, d.waits[request] = started, started
	d.scheduleSearch(started, &d.unsearched)
}

func (d *Detector) scheduleSearch(current *wait, timers *list.List) {
	current.dueAt, current.timers, current.timer = d.Now+d.DeadlockTimeout, timers, timers.PushBack(current)
}

// EndWait implements requester.WaitObserver.
func (d *Detector) EndWait(request arena.Cell) {
	ended := d.waits[request]
	delete(d.waits, request)
	ended.timers.Remove(ended.timer)
	ended.timer = nil
	if ended.next != nil {
		ended.next.previous = ended.previous
	}
	if ended.previous != nil {
		ended.previous.next = ended.next
	} else {
		ended.owner.waits = ended.next
	}
	if ended.owner.waits == nil {
		delete(d.owners, ended.owner.key)
	}
	if len(d.waits) == 0 {
		*d.Memory.HeapBytes -= len(d.visits) * visitCost
		d.visits = nil
	}
}

// RecordGrant implements requester.WaitObserver.
func (d *Detector) RecordGrant(key requester.Owner) {
	if waiting := d.owners[key]; waiting != nil {
		waiting.grantedAt = d.Now
	}
}

// findNextSearch returns the wait that is next to start a search, or nil, and the time at which it may.
func (d *Detector) findNextSearch() (next *wait, dueAt time.Duration) {
	if first := d.searched.Front(); first != nil {
		next, _ = first.Value.(*wait)
		dueAt = max(next.dueAt, d.nextRepeatAt)
	}
	if first := d.unsearched.Front(); first != nil {
		if candidate, _ := first.Value.(*wait); next == nil || candidate.dueAt <= max(dueAt, d.Now) {
			return candidate, candidate.dueAt
		}
	}
	return next, dueAt
}

// GetNextDeadline returns the earlier of limit and the time at which Continue has a search to start.
func (d *Detector) GetNextDeadline(limit time.Duration) time.Duration {
	if next, dueAt := d.findNextSearch(); next != nil && d.probes.Len() < d.getProbeLimit()/2 {
		return min(limit, dueAt)
	}
	return limit
}

func (d *Detector) canStartSearch() bool {
	return len(d.waits) > 0 && d.GetNextDeadline(d.Now+1) <= d.Now
}

// CanContinue reports whether Continue has work.
func (d *Detector) CanContinue() bool { return d.probes.CanResume() || d.canStartSearch() }

// Continue passes on waiting probes and starts the searches that are due, while the work budget lasts.
func (d *Detector) Continue() {
	d.probes.Resume(d.runProbe)
	for d.canStartSearch() && d.Cells.HasWorkBudget() {
		initiator, _ := d.findNextSearch()
		if initiator.timers == &d.searched {
			d.nextRepeatAt = max(d.nextRepeatAt, d.Now-node.HousekeepingInterval) + repeatInterval
		}
		initiator.timers.Remove(initiator.timer)
		d.scheduleSearch(initiator, &d.searched)
		search := peer.Search{Initiator: initiator.id, StartedAt: d.Now, MinAge: d.Now - initiator.startedAt}
		d.runProbe(&waiterProbe{search, initiator})
	}
}
