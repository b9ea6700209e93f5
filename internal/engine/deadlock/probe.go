package deadlock

import (
	"math/bits"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// probeCost is the memory that a waiting probe is charged. They take at most 1/capPerProbeBytes of the cap. If
	// more arrive, the search ends there and is repeated; no node starts one while it has half of that number.
	probeCost        = 192
	capPerProbeBytes = 200
	minProbeLimit    = 32
	// Detector.visits has visitsPerProbe entries for each probe that may wait, so that it outlasts all running probes.
	visitsPerProbe = 32
	maxVisitCount  = 1 << 19
	visitCost      = 4
	// ageMargin is the factor by which the edges must be older than the search, whatever the clocks' rates.
	ageMargin = 2
)

// probe is one step of a search on this node.
type probe interface {
	// advance reports whether the step has ended. If not, it returns the member whose credit it needs, or zero.
	advance(d *Detector) (blocker view.MemberID, isDone bool)
	abandon(d *Detector)
}

func (d *Detector) getProbeLimit() int {
	return max(int(d.CapBytes/capPerProbeBytes/probeCost), minProbeLimit)
}

// getMinAge returns the age below which an edge is not followed. It covers the staleness of the nodes' clock readings.
func (d *Detector) getMinAge() time.Duration { return d.DeadlockTimeout / 4 }

func (d *Detector) runProbe(current probe) {
	d.Cells.AddWork(1)
	switch blocker, isDone := current.advance(d); {
	case isDone:
	case d.probes.Len() >= d.getProbeLimit():
		current.abandon(d)
	default:
		d.probes.Add(blocker, network.Bulk, current)
	}
	*d.Memory.HeapBytes += (d.probes.Len() - d.chargedCount) * probeCost
	d.chargedCount = d.probes.Len()
}

// waiterProbe passes a search from a waiting request to its master.
type waiterProbe struct {
	search peer.Search
	wait   *wait
}

func (*waiterProbe) abandon(*Detector) {}

func (p *waiterProbe) advance(d *Detector) (view.MemberID, bool) {
	if p.wait.timer == nil {
		return 0, true
	}
	master, address := d.requester.LocateWaiter(arena.Cell(p.wait.id.Request))
	if !d.Network.HasCredit(master, network.Bulk) {
		return master, false
	}
	network.Send(d.Network, master, peer.ProbeWaiter{LockAddress: address, Ticket: p.wait.id.Ticket, Search: p.search})
	return 0, true
}

// blockersProbe passes a search from a waiter at its master to the nodes of the locks that block it.
type blockersProbe struct {
	peer.ProbeWaiter
	sender      view.MemberID
	cursor      arena.Cursor
	hasStarted  bool
	rangeCursor locktable.RangeCursor
}

func (d *Detector) handleProbeWaiter(sender view.MemberID, message peer.ProbeWaiter) {
	if len(d.Network.Replaced) == 0 { // else the waiter may be behind one that no client will replay
		d.runProbe(&blockersProbe{ProbeWaiter: message, sender: sender})
	}
}

func (p *blockersProbe) abandon(d *Detector) {
	d.master.Table.Cursors.Take(&p.cursor)
	d.master.Table.CloseRangeCursor(&p.rangeCursor)
}

func (p *blockersProbe) advance(d *Detector) (view.MemberID, bool) {
	table := d.master.Table
	group, _ := d.master.FindActiveCopy(p.Reference)
	waiter := table.FindLock(group, p.sender, p.LockID)
	if waiter != 0 && table.HasRange(waiter) && !p.hasStarted {
		return table.VisitRangeBlockers(&p.rangeCursor, waiter, p.Ticket, func(blocker *locktable.Lock) view.MemberID {
			return p.probeHolder(d, blocker)
		})
	}
	table.CloseRangeCursor(&p.rangeCursor)
	cell := table.Cursors.Take(&p.cursor)
	if waiter == 0 {
		return 0, true
	}
	blockers := table.FindBlockers(waiter, p.Ticket)
	if !p.hasStarted {
		cell, p.hasStarted = blockers.First, true
	}
	for count := 0; cell != 0 && table.GetLock(cell).Mode >= blockers.Weakest; count++ {
		if count > 0 && !d.Cells.HasWorkBudget() {
			table.Cursors.Set(&p.cursor, cell)
			return 0, false
		}
		if cell != waiter {
			if member := p.probeHolder(d, table.GetLock(cell)); member != 0 {
				table.Cursors.Set(&p.cursor, cell)
				return member, false
			}
		}
		cell = table.GetNextLock(cell)
	}
	return 0, true
}

// probeHolder passes the search to a blocker that has an owner. It returns the member whose credit it needs, or zero.
func (p *blockersProbe) probeHolder(d *Detector, blocker *locktable.Lock) view.MemberID {
	if blocker.Options&peer.OptionOwner == 0 {
		return 0
	}
	if !d.Network.HasCredit(blocker.Owner, network.Bulk) {
		return blocker.Owner
	}
	address := peer.LockAddress{Reference: p.Reference, LockID: blocker.ID}
	network.Send(d.Network, blocker.Owner, peer.ProbeHolder{LockAddress: address, Mode: blocker.Mode, Search: p.Search})
	return 0
}

// ownerProbe passes a search from a held lock to the waiting requests of its owner, from next on.
type ownerProbe struct {
	search peer.Search
	next   *wait
}

func (d *Detector) handleProbeHolder(_ view.MemberID, message peer.ProbeHolder) {
	key, lockAge := d.requester.FindHolder(message.LockAddress, message.Mode)
	if waiting := d.owners[key]; waiting != nil {
		message.Search.MinAge = min(message.Search.MinAge, max(lockAge, d.Now-waiting.grantedAt))
		d.runProbe(&ownerProbe{message.Search, waiting.waits})
	}
}

func (*ownerProbe) abandon(*Detector) {}

func (p *ownerProbe) advance(d *Detector) (view.MemberID, bool) {
	for hasBudget := true; p.next != nil && hasBudget; hasBudget = d.Cells.HasWorkBudget() {
		current := p.next
		p.next = current.next
		d.Cells.AddWork(1)
		if current.timer != nil {
			d.visitWait(current, p.search)
		}
	}
	return 0, p.next == nil
}

func (d *Detector) visitWait(current *wait, search peer.Search) {
	search.MinAge = min(search.MinAge, d.Now-current.startedAt)
	switch order := current.id.Compare(search.Initiator); {
	case order > 0 || search.MinAge <= d.getMinAge():
	case order == 0:
		if search.MinAge > ageMargin*(d.Now-search.StartedAt)+d.getMinAge() {
			d.requester.FailDeadlocked(arena.Cell(current.id.Request))
		}
	case current.id != search.Checkpoint && d.recordVisit(current, &search):
		// The checkpoint ends a path that has entered a cycle of others, as in Brent's algorithm.
		search.HopCount++
		if bits.OnesCount32(search.HopCount) == 1 {
			search.Checkpoint = current.id
		}
		d.runProbe(&waiterProbe{search, current})
	}
}

// recordVisit reports whether search reaches the request for the first time, as far as the node remembers.
func (d *Detector) recordVisit(current *wait, search *peer.Search) bool {
	if d.visits == nil {
		d.visits = make([]uint32, min(d.getProbeLimit()*visitsPerProbe, maxVisitCount))
		*d.Memory.HeapBytes += len(d.visits) * visitCost
	}
	var hash uint64
	for _, field := range [...]uint64{
		uint64(search.Initiator.Member)<<32 | uint64(search.Initiator.Request), uint64(search.StartedAt), uint64(current.id.Request), 0,
	} {
		high, low := bits.Mul64(hash^field, 0x9e3779b97f4a7c15)
		hash = high ^ low
	}
	slot, fingerprint := &d.visits[hash>>32%uint64(len(d.visits))], uint32(hash)|1
	isFirst := *slot != fingerprint
	*slot = fingerprint
	return isFirst
}
