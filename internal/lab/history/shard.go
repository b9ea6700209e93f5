package history

import (
	"cmp"
	"fmt"
	"time"
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	modeCount = int(resource.EX) + 1
	// pageLength consecutive resources share one allocation and one shard.
	pageLength = 16
)

// resourceState is all that the checker keeps of an uncontended resource.
//
// It lists no holders. Exclusion is checked through sequence numbers instead:
// while a lock is held, no conflicting grant with a higher number may have been
// received. Of two overlapping locks the one with the lower number breaks that
// rule, the check takes constant time, and it also finds overlaps of which the
// later lock is held for less than the clock uncertainty.
type resourceState struct {
	// sequences holds, by mode, the highest published sequence number.
	sequences [modeCount]uint64
	// releaseTime and writerReleaseTime are the last times at which any mode,
	// and a mode that conflicts with PR, was given up.
	releaseTime, writerReleaseTime time.Duration
}

type resourcePage struct {
	states [pageLength]resourceState
	// uniqueModes holds, for each resource, the modes whose entry in sequences
	// belongs to a grant that was promised a number of its own.
	uniqueModes [pageLength]resource.ModeSet
}

// findLaterConflict returns the mode of a published grant above sequence that
// conflicts with both first and second.
func (r *resourceState) findLaterConflict(sequence uint64, first, second resource.Mode) (resource.Mode, bool) {
	for index, published := range r.sequences {
		if mode := resource.Mode(index); published > sequence && mode.ConflictsWith(first) &&
			mode.ConflictsWith(second) {
			return mode, true
		}
	}
	return 0, false
}

func (r *resourceState) noteRelease(now time.Duration, mode resource.Mode) {
	if mode != resource.NL {
		r.releaseTime = now
	}
	if mode.ConflictsWith(resource.PR) {
		r.writerReleaseTime = now
	}
}

// heldLock is packed into 16 bytes, because a studio has 120 million of them.
type heldLock struct {
	sequence uint64
	// state is resource<<4 | isReported<<3 | mode.
	state uint64
}

const isReportedBit = 1 << 3

func (l heldLock) getResource() uint64    { return l.state >> 4 }
func (l heldLock) getMode() resource.Mode { return resource.Mode(l.state & 7) }

type pendingRequest struct {
	resource uint64
	// floor is the highest sequence number that was published when the request was sent.
	floor                   uint64
	ticket                  uint64
	requestTime, ticketTime time.Duration
	mode                    resource.Mode
	// mayShareSequence is set if the grant may have the number of a compatible grant.
	mayShareSequence bool
}

type sessionState struct {
	*Session
	held    map[uint64]heldLock
	pending map[uint64]pendingRequest
}

// shard checks the steps of a subset of the resources, in order of time.
type shard struct {
	sessions    []sessionState
	outages     []Event
	uncertainty time.Duration
	pages       map[uint64]*resourcePage
	queues      map[uint64]*queueState
	// unpublished holds the grants of the last clock uncertainty, oldest first. A
	// grant is published once it precedes the current step on every clock.
	unpublished   []step
	deferredWaits []deferredWait
	report        *Report
	err           error
}

func newShard(sessions []Session, outages []Event, uncertainty time.Duration) *shard {
	s := &shard{
		outages: outages, uncertainty: uncertainty, report: newReport(),
		pages: make(map[uint64]*resourcePage), queues: make(map[uint64]*queueState),
	}
	for index := range sessions {
		s.sessions = append(s.sessions, sessionState{
			&sessions[index], make(map[uint64]heldLock), make(map[uint64]pendingRequest),
		})
	}
	return s
}

// estimateMapBytes assumes that the map's table is half full, which is about its lowest load as it grows.
func estimateMapBytes[V any](values map[uint64]V) int {
	var value V
	return 2 * len(values) * int(unsafe.Sizeof(uint64(0))+unsafe.Sizeof(value))
}

// estimateBytes returns the approximate size of the shard's state.
func (s *shard) estimateBytes() int {
	byteCount := estimateMapBytes(s.pages) + len(s.pages)*int(unsafe.Sizeof(resourcePage{})) +
		estimateMapBytes(s.queues) + len(s.queues)*int(unsafe.Sizeof(queueState{})) +
		cap(s.unpublished)*int(unsafe.Sizeof(step{}))
	for index := range s.sessions {
		byteCount += estimateMapBytes(s.sessions[index].held) + estimateMapBytes(s.sessions[index].pending)
	}
	return byteCount
}

func (s *shard) getResource(number uint64) *resourceState {
	return &s.getPage(number).states[number%pageLength]
}

func (s *shard) getPage(number uint64) *resourcePage {
	page := s.pages[number/pageLength]
	if page == nil {
		page = new(resourcePage)
		s.pages[number/pageLength] = page
	}
	return page
}

func (s *shard) addViolation(promise Promise, current *step, number uint64, format string, arguments ...any) {
	s.report.addViolation(promise, current.Time, s.sessions[current.session].Node, "resource %d: %s",
		number, fmt.Sprintf(format, arguments...))
}

func (s *shard) applyStep(current *step) {
	s.publishGrants(current.Time - s.uncertainty)
	session := &s.sessions[current.session]
	switch current.Type {
	case Request:
		s.applyRequest(session, current)
	case Queued:
		s.applyTicket(session, current)
	case Granted, Failed:
		s.applyAnswer(session, current)
	case Downgrade, Release:
		s.applyRelease(session, current)
	case validityEnd, retentionEnd:
		s.checkAllHeld(session, current)
		return
	default:
		s.endSession(session, current)
		return
	}
	s.report.RecordCount++
}

// publishGrants publishes the grants that were received before limit.
func (s *shard) publishGrants(limit time.Duration) {
	s.checkDeferredWaits(limit)
	count := 0
	for ; count < len(s.unpublished) && s.unpublished[count].Time < limit; count++ {
		s.publishGrant(&s.unpublished[count])
	}
	if count == len(s.unpublished) {
		s.unpublished = s.unpublished[:0]
	} else {
		s.unpublished = s.unpublished[count:]
	}
}

// publishGrant checks that grant shares its number only with compatible grants, of
// which at most one was promised a number of its own, and adds it to its resource.
func (s *shard) publishGrant(grant *step) {
	page, index := s.getPage(grant.Resource), grant.Resource%pageLength
	sequences, uniqueModes := &page.states[index].sequences, &page.uniqueModes[index]
	for mode := resource.NL; mode <= resource.EX; mode++ {
		mustDiffer := mode.ConflictsWith(grant.Mode) || uniqueModes.Contains(mode) && !grant.AllowsDelegation
		if mustDiffer && sequences[mode] == grant.Value {
			s.addViolation(Sequence, grant, grant.Resource, "grants of %s and %s have sequence number %d",
				mode, grant.Mode, grant.Value)
			break
		}
	}
	if grant.Value > sequences[grant.Mode] {
		sequences[grant.Mode] = grant.Value
		*uniqueModes &^= 1 << grant.Mode
	}
	if grant.Value == sequences[grant.Mode] && !grant.AllowsDelegation {
		uniqueModes.Add(grant.Mode)
	}
}

// checkHeld checks that lock was in force at the current step, against the
// modes that also conflict with mode. It returns the lock, marked if it was not.
func (s *shard) checkHeld(session *sessionState, current *step, lock heldLock, mode resource.Mode) heldLock {
	if current.Time > session.getRetentionEnd() || lock.state&isReportedBit != 0 {
		return lock
	}
	state := s.getResource(lock.getResource())
	if other, isFound := state.findLaterConflict(lock.sequence, lock.getMode(), mode); isFound {
		promise, holder := Exclusion, "held"
		if current.Time > session.ValidUntil {
			promise, holder = Retention, "held by a suspended, unfenced node"
		}
		s.addViolation(promise, current, lock.getResource(),
			"%s with sequence number %d was granted while %s with %d was %s",
			other, state.sequences[other], lock.getMode(), lock.sequence, holder)
		lock.state |= isReportedBit
	}
	return lock
}

func (s *shard) checkAllHeld(session *sessionState, current *step) {
	if current.Type == retentionEnd && current.Time == session.ValidUntil {
		return
	}
	for number, lock := range session.held {
		// The requester may have completed a conversion of which the client knows nothing yet.
		mode := lock.getMode()
		if request, isPending := session.pending[number]; isPending {
			mode = request.mode
		}
		if checked := s.checkHeld(session, current, lock, mode); checked != lock {
			session.held[number] = checked
		}
	}
}

func (s *shard) applyRequest(session *sessionState, current *step) {
	if _, isPending := session.pending[current.Lock]; isPending {
		s.err = cmp.Or(s.err, fmt.Errorf("node %d: second unanswered request: %v", session.Node, current.Record))
	}
	lock, isHeld := session.held[current.Lock]
	if isHeld {
		session.held[current.Lock] = s.checkHeld(session, current, lock, lock.getMode())
	}
	request := pendingRequest{resource: current.Resource, requestTime: current.Time, mode: current.Mode}
	request.mayShareSequence = current.AllowsDelegation && !isHeld && resource.PR.Covers(current.Mode)
	for _, published := range s.getResource(current.Resource).sequences {
		request.floor = max(request.floor, published)
	}
	session.pending[current.Lock] = request
}

func (s *shard) applyAnswer(session *sessionState, current *step) {
	request, isPending := session.pending[current.Lock]
	if !isPending {
		s.addViolation(NoLoss, current, current.Resource, "lock %d got an answer without a pending request",
			current.Lock)
		return
	}
	delete(session.pending, current.Lock)
	state := s.getResource(current.Resource)
	s.checkResumption(session, current, &request)
	switch {
	case current.Type == Granted:
		s.applyGrant(session, current, &request, state)
	case current.Tag == FailureRefused && current.Value == 0:
		s.addViolation(Cap, current, current.Resource, "a refusal has no retry hint")
	case current.Tag == FailureOther && session.Ending == Closed:
		s.addViolation(NoLoss, current, current.Resource, "the request for %s failed with an undocumented error",
			request.mode)
	}
}

func (s *shard) applyGrant(session *sessionState, current *step, request *pendingRequest, state *resourceState) {
	previous, isConversion := session.held[current.Lock]
	if isConversion {
		s.checkHeld(session, current, previous, request.mode)
	}
	lock := heldLock{sequence: current.Value, state: current.Resource<<4 | uint64(request.mode)}
	floor := max(request.floor, previous.sequence)
	// A grant that arrives after the session's locks have ended may be older than a conflicting one.
	if current.Time <= session.getRetentionEnd() {
		s.report.GrantCount++
		if other, isFound := state.findLaterConflict(lock.sequence, request.mode, request.mode); isFound {
			floor = max(floor, state.sequences[other])
		}
	}
	if lock.sequence < floor || lock.sequence == floor && !request.mayShareSequence || lock.sequence == 0 {
		s.addViolation(Sequence, current, current.Resource,
			"%s was granted with sequence number %d after a grant with %d", request.mode, lock.sequence, floor)
		lock.state |= isReportedBit
	} else {
		grant := *current
		grant.Mode, grant.AllowsDelegation = request.mode, request.mayShareSequence
		s.unpublished = append(s.unpublished, grant)
	}
	session.held[current.Lock] = lock
	s.checkOrder(current, request, isConversion && previous.getMode() != resource.NL)
	s.recordHandoff(current, request, state)
}

func (s *shard) applyRelease(session *sessionState, current *step) {
	lock, isHeld := session.held[current.Lock]
	if !isHeld || current.Type == Downgrade && !lock.getMode().Covers(current.Mode) {
		s.err = cmp.Or(s.err, fmt.Errorf("node %d: no lock is held that permits: %v", session.Node, current.Record))
		return
	}
	lock = s.checkHeld(session, current, lock, lock.getMode())
	s.getResource(current.Resource).noteRelease(current.Time, lock.getMode())
	if current.Type == Release {
		delete(session.held, current.Lock)
		return
	}
	lock.state = lock.state&^7 | uint64(current.Mode)
	session.held[current.Lock] = lock
}

func (s *shard) endSession(session *sessionState, current *step) {
	if session.Ending == Closed {
		for _, request := range session.pending {
			s.addViolation(NoLoss, current, request.resource, "the request for %s had no answer after %v",
				request.mode, current.Time-request.requestTime)
		}
	}
	for _, lock := range session.held {
		if queue := s.queues[lock.getResource()]; queue != nil {
			queue.holderEndTime = current.Time
		}
	}
	session.held, session.pending = nil, nil
}
