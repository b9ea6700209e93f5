package engine

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file rations migrations by the node's placement.Quota, and borrows permits from random members.

// The delay before the next request for permits doubles from minBorrowDelay with each refusal.
const (
	minBorrowDelay = 2 * time.Millisecond
	maxBorrowDelay = 500 * time.Millisecond
)

// borrowCounts gives the permits to ask for. Those that are not used at once are lost.
var borrowCounts = [placement.PriorityCount]uint32{
	placement.PriorityUrgent: 8, placement.PriorityAffinity: 2, placement.PriorityBalance: 8, placement.PriorityCohort: 32,
}

type quotaState struct {
	placement.Quota
	// Each priority backs off by itself, since a member that refuses one may lend to a higher one.
	borrowAt, borrowDelay [placement.PriorityCount]time.Duration
}

// acquirePermit reports whether the node may start one more migration. If not, it may ask a
// member for permits. It spends nothing: recordMigration does, once the migration has ended.
func (e *Engine) acquirePermit(priority placement.Priority) bool {
	quota := &e.policy.quota
	if !e.policy.RationsMigrations() || quota.CountPermits(priority, len(e.peers.members), placement.ToTick(e.now)) > e.policy.outgoingCount {
		return true
	}
	if e.now >= quota.borrowAt[priority] {
		if lender := e.policy.loads.DrawMember(); lender != e.config.Self {
			quota.borrowAt[priority] = e.now + maxBorrowDelay // the lender may have died
			e.send(lender, &wire.Message{Type: wire.MessageBorrow, Code: uint8(priority), Count: borrowCounts[priority]})
		}
	}
	return false
}

func (e *Engine) handleBorrow(sender view.MemberID, message *wire.Message) {
	priority := placement.Priority(message.Code) % placement.PriorityCount
	count := e.policy.quota.Lend(int(message.Count), e.policy.outgoingCount, priority, len(e.peers.members), placement.ToTick(e.now))
	e.send(sender, &wire.Message{Type: wire.MessageLend, Code: message.Code, Count: uint32(count)})
}

func (e *Engine) handleLend(_ view.MemberID, message *wire.Message) {
	quota, priority := &e.policy.quota, placement.Priority(message.Code)%placement.PriorityCount
	if delay := &quota.borrowDelay[priority]; message.Count > 0 {
		quota.AddBorrowed(int(message.Count), placement.ToTick(e.now))
		*delay = 0
	} else {
		*delay = min(max(2**delay, minBorrowDelay), maxBorrowDelay)
	}
	quota.borrowAt[priority] = e.now + quota.borrowDelay[priority]
}
