package history

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// queueState is kept for each resource on which a request has had a ticket.
type queueState struct {
	// lastTickets holds, by mode, the grant with the highest ticket.
	lastTickets [modeCount]struct{ ticket, sequence uint64 }
	// lastRequests holds, by mode, the grant that was requested last, among
	// those that may pass no waiter.
	lastRequests [modeCount]struct {
		time     time.Duration
		sequence uint64
	}
	// holderEndTime is the last time at which a holder's session ended.
	holderEndTime time.Duration
}

func (s *shard) applyTicket(session *sessionState, current *step) {
	request, isPending := session.pending[current.Lock]
	if !isPending || request.ticket != 0 {
		return
	}
	s.checkStall(session, current, &request, request.requestTime)
	request.ticket, request.ticketTime = current.Value, current.Time
	session.pending[current.Lock] = request
	if s.queues[current.Resource] == nil {
		s.queues[current.Resource] = new(queueState)
	}
}

// checkOrder compares the grant at the current step with earlier conflicting
// grants. Sequence numbers give the order of the grants. The order of the
// requests comes from their tickets, or from one being sent after the other had its ticket.
func (s *shard) checkOrder(current *step, request *pendingRequest, mayPassWaiters bool) {
	queue := s.queues[current.Resource]
	if queue == nil {
		return
	}
	sequence := current.Value
	if request.ticket != 0 {
		s.report.TicketCount++
		s.checkWaiter(current, request, queue)
		if last := &queue.lastTickets[request.mode]; request.ticket > last.ticket {
			last.ticket, last.sequence = request.ticket, sequence
		}
	}
	if last := &queue.lastRequests[request.mode]; !mayPassWaiters && request.requestTime > last.time {
		last.time, last.sequence = request.requestTime, sequence
	}
}

func (s *shard) checkWaiter(current *step, request *pendingRequest, queue *queueState) {
	sequence := current.Value
	for mode := resource.CR; mode <= resource.EX; mode++ {
		if !mode.ConflictsWith(request.mode) {
			continue
		}
		if other := queue.lastTickets[mode]; other.ticket != 0 &&
			(other.ticket > request.ticket) != (other.sequence > sequence) {
			s.addViolation(Order, current, current.Resource,
				"%s with ticket %d got sequence number %d, but %s with ticket %d got %d",
				request.mode, request.ticket, sequence, mode, other.ticket, other.sequence)
			return
		}
		if other := queue.lastRequests[mode]; other.time > request.ticketTime+s.uncertainty &&
			other.sequence < sequence {
			s.addViolation(Order, current, current.Resource,
				"%s with ticket %d got sequence number %d, but %s, requested %v after that ticket, got %d",
				request.mode, request.ticket, sequence, mode, other.time-request.ticketTime, other.sequence)
			return
		}
	}
}

// checkResumption checks the delay of the answer at the current step. A request
// with a ticket may wait for as long as live clients block it, so its delay
// counts from the last time at which a holder released the resource or died.
func (s *shard) checkResumption(session *sessionState, current *step, request *pendingRequest) {
	switch {
	case request.ticket == 0:
		s.checkStall(session, current, request, request.requestTime)
	case current.Type == Granted && current.Time-request.requestTime > ResumptionLimit:
		// The release may follow the grant on the merged time line.
		s.deferredWaits = append(s.deferredWaits, deferredWait{*current, *request})
	}
}

// deferredWait is a grant whose delay is checked once it is published.
type deferredWait struct {
	grant   step
	request pendingRequest
}

// checkDeferredWaits checks the delay of the grants that were received before limit.
func (s *shard) checkDeferredWaits(limit time.Duration) {
	for len(s.deferredWaits) > 0 && s.deferredWaits[0].grant.Time < limit {
		wait := &s.deferredWaits[0]
		start := max(wait.request.requestTime, s.getResource(wait.grant.Resource).releaseTime,
			s.queues[wait.grant.Resource].holderEndTime)
		s.checkStall(&s.sessions[wait.grant.session], &wait.grant, &wait.request, start)
		s.deferredWaits = s.deferredWaits[1:]
	}
}

// checkStall checks a request that has had no reason to wait since start.
func (s *shard) checkStall(session *sessionState, current *step, request *pendingRequest, start time.Duration) {
	limit := ResumptionLimit + s.uncertainty
	if current.Time-start <= limit || current.Time > session.ValidUntil {
		return
	}
	for _, outage := range s.outages {
		if outage.Time <= current.Time {
			start = max(start, outage.End)
		}
	}
	if current.Time-start > limit {
		s.addViolation(Resumption, current, current.Resource,
			"the request for %s was not served for %v: the limit is %v",
			request.mode, current.Time-start, ResumptionLimit)
	}
}

// recordHandoff records the time from the release that a waiter needed to its grant.
func (s *shard) recordHandoff(current *step, request *pendingRequest, state *resourceState) {
	releaseTime := state.writerReleaseTime
	if request.mode.ConflictsWith(resource.PR) {
		releaseTime = state.releaseTime
	}
	if s.uncertainty == 0 && request.ticket != 0 && releaseTime > request.ticketTime {
		RecordDuration(s.report.Handoffs, current.Time-releaseTime)
	}
}
