package directory

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A result is a message that reveals a change of an entry. It leaves the owner only once the shard's backup has processed
// that change. A backup that has applied a later view acknowledges in that epoch, so the owner learns of the view first. An
// owner that has lost its shard without knowing it therefore sends no result that the next owner does not inherit.

const (
	// heldResultCost is the memory that a held result is charged, apart from its message.
	heldResultCost = 64
	// heldCreditCount bounds the results that wait for one member, as a multiple of the link's credit for notices. More need free memory.
	heldCreditCount = 2
)

// barrier is a position in the link to a member. Member zero has always passed it.
type barrier struct {
	member view.MemberID
	offset uint64
}

// result is a message with its destination.
type result struct {
	// lookup has the group's hash. Its Requester is zero unless the message answers a lookup.
	lookup   peer.LookupID
	receiver view.MemberID
	class    network.Class
	timing   network.Timing
	message  []byte
	barrier  barrier
}

// heldResults are those that wait for one member, in their order.
type heldResults struct {
	member  view.MemberID
	results []result
	bytes   int
}

// resultQueue holds the results of all shards of a node.
type resultQueue struct {
	links     *network.Network
	heapBytes *int
	held      []*heldResults
}

func (q *resultQueue) find(member view.MemberID) *heldResults {
	for _, candidate := range q.held {
		if candidate.member == member {
			return candidate
		}
	}
	return nil
}

// hasCapacity reports whether further results may wait for member.
func (q *resultQueue) hasCapacity(member view.MemberID) bool {
	held := q.find(member)
	return held == nil || held.bytes < heldCreditCount*q.links.GetCreditLimit(member, network.Notice)
}

// hasResult reports whether a result for receiver about a group with hash waits for member.
func (q *resultQueue) hasResult(member, receiver view.MemberID, hash uint32) bool {
	held := q.find(member)
	return held != nil && slices.ContainsFunc(held.results, func(checked result) bool { return checked.receiver == receiver && checked.lookup.Hash == hash })
}

func (q *resultQueue) hasPassed(checked barrier) bool {
	return q.links.HasProcessed(checked.member, checked.offset)
}

// add sends a result once its barrier has been passed, and after the earlier ones that wait for the same member.
func (q *resultQueue) add(added result) {
	held := q.find(added.barrier.member)
	if held == nil && q.hasPassed(added.barrier) {
		q.send(&added)
		return
	}
	if held == nil {
		held = &heldResults{member: added.barrier.member}
		q.held = append(q.held, held)
	}
	added.message = slices.Clone(added.message)
	held.results = append(held.results, added)
	if q.charge(held, heldResultCost+len(added.message)); !q.hasPassed(added.barrier) {
		q.links.RequestAcknowledgement(held.member)
	}
}

func (q *resultQueue) charge(held *heldResults, bytes int) {
	held.bytes += bytes
	*q.heapBytes += bytes
}

func (q *resultQueue) send(sent *result) {
	copy(q.links.Allocate(sent.receiver, sent.class, sent.timing, len(sent.message)), sent.message)
}

func (q *resultQueue) isFirstDue(held *heldResults) bool {
	return len(held.results) > 0 && q.hasPassed(held.results[0].barrier)
}

func (q *resultQueue) canRelease() bool { return len(q.held) > 0 && q.hasDueResult() }

func (q *resultQueue) hasDueResult() bool { return slices.ContainsFunc(q.held, q.isFirstDue) }

// release sends the results that are due. The bound on the held ones bounds its work.
func (q *resultQueue) release() {
	for _, held := range q.held {
		for ; q.isFirstDue(held); held.results = held.results[1:] {
			q.send(&held.results[0])
			q.charge(held, -heldResultCost-len(held.results[0].message))
		}
	}
	q.deleteEmpty()
}

// take removes and returns the results that match. Those that have waited for one member keep their order.
func (q *resultQueue) take(matches func(*result) bool) (taken []result) {
	for _, held := range q.held {
		held.results = slices.DeleteFunc(held.results, func(checked result) bool {
			isTaken := matches(&checked)
			if isTaken {
				taken = append(taken, checked)
				q.charge(held, -heldResultCost-len(checked.message))
			}
			return isTaken
		})
	}
	q.deleteEmpty()
	return taken
}

func (q *resultQueue) deleteEmpty() {
	q.held = slices.DeleteFunc(q.held, func(held *heldResults) bool { return len(held.results) == 0 })
}
