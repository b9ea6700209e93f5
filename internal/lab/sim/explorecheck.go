package sim

import (
	"fmt"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// requestFloors is what the clients knew when a request was sent.
type requestFloors struct {
	// sequence is the lowest number that the grant may have.
	sequence uint64
	// ticket is the highest one of a waiter. The request must not pass a conflicting waiter up to that.
	ticket uint64
}

// eachClient yields the clients of all nodes that are not fenced.
func (s *globalState) eachClient(yield func(*exploredClient) bool) {
	for _, local := range s.nodes {
		for index := 0; local != nil && index < exploredClientCount; index++ {
			if !yield(&local.clients[index]) {
				return
			}
		}
	}
}

// checkMasters requires that no other daemon serves a group of the daemon with changedIndex.
func (s *globalState) checkMasters(changedIndex int) {
	local := s.nodes[changedIndex]
	mayBeSuperseded := func(index int) bool { return strings.Contains(s.changes, formatChange(changeDemotion, index)) }
	for index, other := range s.nodes {
		if other != nil && other != local && local.masteredDepths&other.masteredDepths != 0 &&
			(other.generation >= local.generation || !mayBeSuperseded(index)) &&
			(local.generation >= other.generation || !mayBeSuperseded(changedIndex)) {
			panic(violation("exclusion: two nodes serve the group"))
		}
	}
}

// checkClients records the requests and checks the grants of the transition from previous to local.
func (s *globalState) checkClients(cause input, previous, local *localState, hasConcurrentReads bool) {
	for index := range local.clients {
		client, floors := &local.clients[index], &s.floors[local.nodeIndex][index]
		if client.requestCount != previous.clients[index].requestCount {
			*floors = s.getFloors(cause.kind)
		}
		if client.grantCount == previous.clients[index].grantCount {
			continue
		}
		if !hasConcurrentReads {
			floors.sequence = s.maxSequence
		}
		s.checkConflicts(client, floors.ticket)
		s.checkSequence(client, floors.sequence)
		*floors = requestFloors{}
		if client.value != 0 && client.value != s.value {
			panic(violation(fmt.Sprintf("value block: %#x, expected %#x", client.value, s.value)))
		}
	}
	if client := &local.clients[cause.client]; cause.kind == inputUnlock && client.mode == resource.EX {
		s.value = client.sequence
	}
}

func (s *globalState) getFloors(kind inputKind) requestFloors {
	floors := requestFloors{sequence: s.maxSequence}
	switch kind {
	case inputRead:
	case inputPlainRead, inputCombinedRead:
		floors.sequence++
	default:
		floors.sequence = 0 // checkSequence has a higher floor, and this one would only split states
	}
	for other := range s.eachClient {
		if other.isWaiting() && kind != inputConvert { // a conversion may pass the waiters that its held mode blocks
			floors.ticket = max(floors.ticket, other.ticket)
		}
	}
	return floors
}

// checkConflicts requires that no holder and no earlier waiter conflicts with a grant.
func (s *globalState) checkConflicts(granted *exploredClient, ticketFloor uint64) {
	for other := range s.eachClient {
		switch {
		case other == granted:
		case other.getHeldMode().ConflictsWith(granted.mode):
			panic(violation("exclusion: two clients hold conflicting locks"))
		case other.isWaiting() && other.mode.ConflictsWith(granted.mode) && other.ticket != 0 &&
			(other.ticket <= ticketFloor || other.ticket < granted.ticket):
			panic(violation(fmt.Sprintf("order: a later request passed the waiter with ticket %#x", other.ticket)))
		}
	}
}

// checkSequence requires that a grant's number is at least minSequence, and above those of conflicting grants.
func (s *globalState) checkSequence(granted *exploredClient, minSequence uint64) {
	floor := s.maxWriteSequence
	if granted.mode != resource.PR {
		floor, s.maxWriteSequence = s.maxSequence, granted.sequence
	}
	if granted.sequence <= floor || granted.sequence < minSequence {
		panic(violation(fmt.Sprintf("sequence: %#x after %#x", granted.sequence, s.maxSequence)))
	}
	s.maxSequence = max(s.maxSequence, granted.sequence)
}
