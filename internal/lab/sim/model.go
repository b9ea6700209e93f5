package sim

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The model holds what the clients know, and checks each event against the
// promises. A client holds a lock from the grant event until it sends the
// release or is fenced, so a grant that breaks retention also breaks exclusion.

type resourceKey struct {
	name      string
	kind      resource.Kind
	hasRanges bool
}

type resourceState struct {
	holders  []*heldLock
	requests []*request
	// abandoned holds the ticketed requests of failed clients, which a master may still have.
	abandoned []*request
	remnants  []remnant
	// maxSequences holds the highest sequence number granted in each mode.
	maxSequences [resource.EX + 1]uint64
	// rangeGrants holds every grant of a range.
	rangeGrants []heldLock
	// value is the last value block written, or nil after a writer failed.
	value *resource.Value
	// isValueKept is cleared by each event that may end the value.
	isValueKept bool
	// exited holds the daemons whose end may lose the value, until the others have recovered from it.
	exited []*node
}

type heldLock struct {
	client     *client
	key        resourceKey
	handle     uint32
	mode       resource.Mode
	flags      wire.Flags
	conversion *request
	isBlocking bool
	isFiller   bool
	byteRange  *ownedRange
	sequence   uint64
	owner      uint32
	// previousHandle is that of the daemon's predecessor.
	previousHandle uint32
	// hasUnconfirmedValue is set from a downgrade that changes the value block until a confirmation.
	hasUnconfirmedValue bool
	// nullConversionStep is the last step in which a master may have had an answered conversion from NL, or zero.
	nullConversionStep int
}

type request struct {
	client         *client
	id             uint32
	name           string
	modes          [resource.KindCount]resource.Mode
	flags          wire.Flags
	converted      *heldLock
	isCanceled     bool
	byteRange      *ownedRange
	hasMetConflict bool
	owner          uint32
	// position is what the last Queued event has said.
	position wire.Replay
	// ownerRanges holds the other locks and requests that the owner of byteRange has had since this one was sent, and
	// concurrentRanges the requests of other owners.
	ownerRanges, concurrentRanges []modeRange
	// sequenceFloors holds each resource's highest sequence number when the request was sent.
	sequenceFloors [resource.KindCount]uint64
	tickets        [resource.KindCount]uint64
	// lostTickets holds the tickets that a master had assigned when it was fenced.
	lostTickets [resource.KindCount]uint64
	// lastLostTickets holds the highest ticket in that master's copy of the group.
	// Higher ones were assigned after the fence.
	lastLostTickets [resource.KindCount]uint64
	// predecessors holds the conflicting requests that had a ticket when this one was sent.
	predecessors [resource.KindCount][]*request
	// wasInCycle is set once the request has been part of a wait-for cycle.
	wasInCycle bool
	// cycle holds that cycle's requests until one of them fails as its victim.
	cycle []*request
}

type model struct {
	simulation *simulation
	resources  map[resourceKey]*resourceState
}

func newModel(s *simulation) model {
	return model{simulation: s, resources: make(map[resourceKey]*resourceState)}
}

func (m *model) getResource(key resourceKey) *resourceState {
	if m.resources[key] == nil {
		m.resources[key] = &resourceState{}
	}
	return m.resources[key]
}

func (r *request) getKey(kind resource.Kind) resourceKey {
	return resourceKey{r.name, kind, r.byteRange != nil}
}

func (m *model) eachResource(pending *request, visit func(resource.Kind, *resourceState)) {
	for kind, mode := range pending.modes {
		if mode != resource.NoMode {
			visit(resource.Kind(kind), m.getResource(pending.getKey(resource.Kind(kind))))
		}
	}
}

func (m *model) addRequest(added *request) {
	m.eachResource(added, func(kind resource.Kind, state *resourceState) {
		added.sequenceFloors[kind] = slices.Max(state.maxSequences[:])
		for _, earlier := range state.requests {
			if earlier.tickets[kind] != 0 && earlier.modes[kind].ConflictsWith(added.modes[kind]) {
				added.predecessors[kind] = append(added.predecessors[kind], earlier)
			}
		}
		state.markConflicts(added, kind)
		state.recordConcurrentRanges(added, kind)
		state.requests = append(state.requests, added)
	})
	m.markCycle(added)
}

func (m *model) removeRequest(answered *request) {
	m.eachResource(answered, func(_ resource.Kind, state *resourceState) {
		state.requests = slices.DeleteFunc(state.requests, func(pending *request) bool { return pending == answered })
	})
}

func (m *model) removeLock(lock *heldLock) {
	state := m.getResource(lock.key)
	state.holders = slices.DeleteFunc(state.holders, func(holder *heldLock) bool { return holder == lock })
	if len(state.holders) == 0 {
		state.isValueKept = false
	}
}

// storeValue records a value block. Only the end of the resource's last lock, or recordExit, may lose it.
func (m *model) storeValue(key resourceKey, value *resource.Value) {
	state := m.getResource(key)
	state.exited = slices.DeleteFunc(state.exited, func(exited *node) bool { return !m.mayOutliveFence(exited) })
	state.value, state.isValueKept = value, len(state.holders) > 0 && m.simulation.hosted == nil && len(state.exited) == 0
}

// recordExit excuses the loss of the value blocks in the directories of which a daemon masters a fragment, in its other
// groups, and of those that it may have been about to change.
func (m *model) recordExit(exited *node) {
	if exited.engine == nil {
		return
	}
	groups := exited.engine.ListGroupCopies()
	for _, member := range m.simulation.nodes { // the daemon may be the target of their migrations
		if member.engine != nil && member.engine.HasMovingGroups() {
			groups = append(groups, slices.DeleteFunc(member.engine.ListGroupCopies(), func(group master.CopyDescription) bool { return group.IsActive })...)
		}
	}
	rootKeys := make(map[string]bool)
	for _, group := range groups {
		rootKeys[getRootKey(group.Key)] = true
	}
	for key, state := range m.resources {
		rootKey, _ := resource.AppendGroupKey(nil, nil, []byte(key.name), resource.DefaultGroupDigits)
		if state.mayHaveUnknownWriter(exited, !slices.Contains(m.simulation.nodes, exited), key.kind) || rootKeys[string(rootKey)] {
			state.excuseValue(exited)
		}
	}
}

func (s *resourceState) excuseValue(exited *node) {
	s.isValueKept, s.exited = false, append(s.exited, exited)
}

func getRootKey(key string) string {
	root := []byte(key)
	for resource.GetShape(root) == resource.Fragment && resource.GetDepth(root) > 0 {
		root = resource.GetParentKey(root)
	}
	return string(root)
}

// mayHaveUnknownWriter reports whether a master may have a PW or EX lock of home, of which no replay can say that it has stored nothing.
func (s *resourceState) mayHaveUnknownWriter(home *node, isFenced bool, kind resource.Kind) bool {
	return slices.ContainsFunc(s.remnants, func(left remnant) bool {
		return left.home == home && left.mode.CanWriteValue() && (isFenced || left.mayExist())
	}) || slices.ContainsFunc(s.holders, func(holder *heldLock) bool {
		return holder.client.node == home && holder.hasUnconfirmedValue
	}) || slices.ContainsFunc(s.requests, func(pending *request) bool {
		isPlainWaiter := pending.position.Ticket != 0 && !pending.isCanceled && !pending.client.missesEvents &&
			pending.owner == 0 && pending.modes == selectKind(kind, pending.modes[kind])
		return pending.client.node == home && pending.getQueuedMode(kind).CanWriteValue() && !isPlainWaiter
	})
}

func (s *simulation) isRecovering(member *node) bool {
	return member.view != s.getLastView() || member.engine.GetLoadReport().RecoveringCount != 0
}

// removeClient ends the locks and requests of a client that failed.
func (m *model) removeClient(failed *client) {
	m.recordAbandonment(failed)
	for _, lock := range failed.locks {
		if m.removeLock(lock); lock.mode.CanWriteValue() {
			m.getResource(lock.key).value = nil
		}
	}
	for _, pending := range failed.requests {
		m.removeRequest(pending)
		m.recordAbandonedWaiter(*pending)
	}
}

// recordAbandonedWaiter notes a request as it is, which can be part of a cycle for as long as a master has its ticket.
func (m *model) recordAbandonedWaiter(pending request) {
	if m.simulation.scenario.workload == workloadMixedDeadlock && pending.tickets[resource.Write] != 0 {
		state := m.getResource(pending.getKey(resource.Write))
		state.abandoned = append(state.abandoned, &pending)
	}
}

func (m *model) recordTicket(queued *request, kind resource.Kind, ticket uint64) {
	if known := queued.tickets[kind]; known != 0 && known != ticket {
		m.simulation.failf("order: request %d of %v had ticket %#x and got %#x",
			queued.id, queued.client, known, ticket)
	}
	m.simulation.result.QueuedCount++
	queued.tickets[kind] = ticket
	m.markMixedCycles()
}

// recordQueueOrder notes the queue positions that only a failing master knows.
func (m *model) recordQueueOrder(failing *node) {
	for _, group := range failing.engine.ListGroupCopies() {
		if failing.mayBeSuperseded(group) && m.simulation.hasLaterCopy(group) {
			continue // the lock IDs of its waiters may have been reused
		}
		var lastTicket uint64
		for _, waiter := range group.Waiters {
			lastTicket = max(lastTicket, waiter.Ticket)
		}
		for _, waiter := range group.Waiters {
			owner := m.simulation.findNode(waiter.Owner)
			if !group.IsActive || owner == nil || !m.simulation.knowsPeer(failing, owner) {
				continue
			}
			session, requestID, found := owner.engine.FindRequestOfLock(waiter.LockID)
			for _, candidate := range owner.clients {
				for _, pending := range candidate.requests {
					if found && candidate.session == session && pending.id == requestID && pending.converted == nil {
						pending.lostTickets[waiter.Kind] = waiter.Ticket
						pending.lastLostTickets[waiter.Kind] = lastTicket
					}
				}
			}
		}
	}
}

func (m *model) checkGrant(granted *request, lock *heldLock, mode resource.Mode, grant wire.Grant) {
	s, state, kind := m.simulation, m.getResource(lock.key), lock.key.kind
	s.result.GrantCount++
	for _, holder := range state.holders {
		if holder != lock && holder.mode.ConflictsWith(mode) && holder.byteRange.meets(lock.byteRange) {
			s.failf("exclusion: %v got %v on %v while %v holds %v",
				lock.client, mode, lock.key, holder.client, holder.mode)
		}
		if holder.sequence == grant.Sequence && (holder.flags|granted.flags)&wire.FlagAllowDelegation == 0 {
			s.failf("sequence: %v got %#x on %v, which %v has too", lock.client, grant.Sequence, lock.key, holder.client)
		}
	}
	floor := granted.sequenceFloors[kind]
	if granted.flags&wire.FlagAllowDelegation != 0 && resource.PR.Covers(mode) && floor > 0 {
		floor-- // the number may stay the same, unless a conflicting grant had it
	}
	for earlierMode, sequence := range state.maxSequences {
		if resource.Mode(earlierMode).ConflictsWith(mode) && lock.byteRange == nil {
			floor = max(floor, sequence)
		}
	}
	for _, earlier := range state.rangeGrants {
		if earlier.mode.ConflictsWith(mode) && earlier.byteRange.meets(lock.byteRange) {
			floor = max(floor, earlier.sequence)
		}
	}
	if grant.Sequence <= floor {
		s.failf("sequence: %v got %#x on %v after %#x", lock.client, grant.Sequence, lock.key, floor)
	}
	state.maxSequences[mode] = max(state.maxSequences[mode], grant.Sequence)
	if granted.flags&wire.FlagIgnoreWaiters == 0 {
		m.checkOrder(granted, state, kind)
	}
	if grant.Value != nil && mode.ConflictsWith(resource.PW) {
		s.result.ValidValueCount++
		if state.value == nil || *state.value != *grant.Value {
			s.failf("value block: %v got %x on %v, expected %x", lock.client, grant.Value, lock.key, state.value)
		}
	}
	isValueKept := state.value != nil && state.isValueKept
	if grant.Value == nil && isValueKept && lock.flags&wire.FlagValue != 0 && mode.ConflictsWith(resource.PW) {
		s.failf("value block: %v got none on %v, expected %x", lock.client, lock.key, state.value)
	}
	if joined := granted.getQueuedMode(kind); joined != mode {
		m.recordWeakening(lock, joined)
	}
	lock.mode, lock.sequence = mode, grant.Sequence
	if lock.byteRange != nil {
		s.result.RangeCount++
		state.rangeGrants = append(state.rangeGrants, *lock)
	}
	if granted.converted == nil {
		state.holders = append(state.holders, lock)
	}
}

// checkOrder requires that no conflicting request that was queued before granted still waits.
func (m *model) checkOrder(granted *request, state *resourceState, kind resource.Kind) {
	for _, waiting := range state.requests {
		if waiting.isCanceled || !waiting.modes[kind].ConflictsWith(granted.modes[kind]) ||
			waiting.mayBeFailing(kind) ||
			!waiting.byteRange.meets(granted.byteRange) || granted.mayPass(waiting) {
			continue
		}
		ticket := granted.tickets[kind]
		isEarlier := ticket != 0 && (waiting.tickets[kind] != 0 && waiting.tickets[kind] < ticket ||
			waiting.lostTickets[kind] < ticket && ticket <= waiting.lastLostTickets[kind] &&
				granted.lostTickets[kind] == ticket)
		// A conversion may pass the waiters that its held mode blocks.
		if isEarlier || granted.converted == nil && slices.Contains(granted.predecessors[kind], waiting) {
			m.simulation.failf("order: request %d of %v was granted on %s %v before request %d of %v",
				granted.id, granted.client, granted.name, kind, waiting.id, waiting.client)
		}
	}
}

// mayBeFailing reports whether the engine may be withdrawing the request without
// the client's knowledge: as a deadlock victim, or for lack of memory.
func (r *request) mayBeFailing(kind resource.Kind) bool {
	hasLaterKind := slices.ContainsFunc(r.modes[kind+1:], resource.Mode.IsValid)
	return r.wasInCycle || r.client.simulation.scenario.workload.lacksMemory() && (hasLaterKind || r.tickets[kind] == 0)
}

func (m *model) checkFailure(failed *request, event *wire.Event) {
	s := m.simulation
	isJustified := false
	switch event.Status {
	case wire.StatusCanceled:
		isJustified = failed.isCanceled
	case wire.StatusWouldBlock:
		isJustified = failed.flags&(wire.FlagTry|wire.FlagIgnoreWaiters) != 0 && failed.hasMetConflict
	case wire.StatusMemoryLimit:
		s.result.RefusedCount++
		isJustified = s.scenario.workload.lacksMemory() && event.RetryMilliseconds > 0 && len(event.Payload) > 0
	case wire.StatusDeadlock:
		if isJustified = failed.converted != nil; !isJustified {
			s.result.VictimCount++
			isJustified = claimVictim(failed) || s.scenario.workload == workloadMixedDeadlock && failed.wasInCycle
		}
	default:
	}
	if !isJustified {
		s.failf("no loss: request %d of %v failed with status %d without cause", failed.id, failed.client, event.Status)
	}
}
