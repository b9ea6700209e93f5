package engine

import (
	"math"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The barrier tells every member when all have finished a step of a survey. It
// runs over a tree of the view's members, so a step costs two messages for each
// member. A node has finished a step once its peers have processed what it sent
// in that step, which their link acknowledgements prove.

// surveyScope is what the directories need from a survey.
type surveyScope struct {
	// shards is a bitmap of the incomplete shards, without its trailing zeros.
	shards     []byte
	hasOrphans bool
}

func (s *surveyScope) hasShard(index int) bool {
	return index/8 < len(s.shards) && s.shards[index/8]>>(index%8)&1 != 0
}

func (s *surveyScope) addBits(offset int, bits byte) {
	s.shards = append(s.shards, make([]byte, max(offset+1-len(s.shards), 0))...)
	s.shards[offset] |= bits
}

func (s *surveyScope) addShard(index int) { s.addBits(index/8, 1<<(index%8)) }

// merge adds the scope that a barrier message carries.
func (s *surveyScope) merge(message *wire.Message) {
	for offset, bits := range message.Payload {
		s.addBits(offset, bits)
	}
	s.hasOrphans = s.hasOrphans || message.Flags&wire.PeerOrphans != 0
}

type barrierState struct {
	parent view.MemberID // zero at the root
	// subtree holds the node itself and then its children, each with the last step that it has finished.
	subtree []arrival
	// arrivedStep is the last step of the whole subtree, and reachedStep that of all members.
	arrivedStep, reachedStep uint32
	// The node finishes pendingStep, unless it is zero, when the awaited offsets are acknowledged.
	pendingStep uint32
	awaited     []awaitedOffset
}

type arrival struct {
	id   view.MemberID
	step uint32
}

type awaitedOffset struct {
	receiver *peer
	offset   uint64
}

// resetBarrier starts the barrier of a new view at step zero.
func (e *Engine) resetBarrier() {
	members := e.peers.members
	index := slices.Index(members, e.findPeer(e.config.Self))
	e.barrier = barrierState{subtree: []arrival{{id: e.config.Self}}}
	fanOut := int(math.Ceil(math.Sqrt(float64(len(members))))) // two levels below the root
	if index > 0 {
		e.barrier.parent = members[(index-1)/fanOut].id
	}
	for child := index*fanOut + 1; child <= (index+1)*fanOut && child < len(members); child++ {
		e.barrier.subtree = append(e.barrier.subtree, arrival{id: members[child].id})
	}
}

func (e *Engine) getBarrierRoot() view.MemberID { return e.peers.members[0].id }

// markCritical makes the node's next step wait until the peer has processed all that it has been sent.
func (p *peer) markCritical() {
	if p.link != nil { // the node's arrival follows its messages to itself in the local queue
		p.criticalOffset = p.link.GetMessageEndOffset()
	}
}

// finishStep arrives at step once the critical messages so far have been processed.
func (e *Engine) finishStep(step uint32) {
	barrier := &e.barrier
	barrier.pendingStep, barrier.awaited = step, nil
	for _, member := range e.peers.members {
		if member.link != nil && member.link.GetAcknowledgedOffset() < member.criticalOffset {
			barrier.awaited = append(barrier.awaited, awaitedOffset{member, member.criticalOffset})
			e.send(member.id, &wire.Message{Type: wire.MessageFlush})
		}
	}
}

func (e *Engine) handleFlush(sender view.MemberID, _ *wire.Message) {
	e.sendAcknowledgement(e.findPeer(sender))
}

// checkPendingStep arrives at the pending step if its messages have been processed.
func (e *Engine) checkPendingStep() {
	barrier := &e.barrier
	for len(barrier.awaited) > 0 && barrier.awaited[0].receiver.link.GetAcknowledgedOffset() >= barrier.awaited[0].offset {
		barrier.awaited = barrier.awaited[1:]
	}
	if barrier.pendingStep != 0 && len(barrier.awaited) == 0 {
		e.sendStep(e.config.Self, wire.MessageArrived, barrier.pendingStep)
		barrier.pendingStep, barrier.awaited = 0, nil
	}
}

// sendStep sends a barrier message. That of a survey's preparation carries the scope as the node knows it.
func (e *Engine) sendStep(receiver view.MemberID, messageType wire.MessageType, step uint32) {
	message := wire.Message{Type: messageType, Epoch: e.view.Epoch, Count: step}
	if step%stepsPerSurvey == stepPrepared {
		message.Payload, message.Flags = e.survey.scope.shards, selectFlags(e.survey.scope.hasOrphans, wire.PeerOrphans)
	}
	e.send(receiver, &message)
}

func (e *Engine) handleArrived(sender view.MemberID, message *wire.Message) {
	barrier := &e.barrier
	if message.Epoch != e.view.Epoch {
		return
	}
	e.survey.scope.merge(message)
	step := message.Count
	for index := range barrier.subtree {
		if barrier.subtree[index].id == sender {
			barrier.subtree[index].step = message.Count
		}
		step = min(step, barrier.subtree[index].step)
	}
	if step <= barrier.arrivedStep {
		return
	}
	if barrier.arrivedStep = step; barrier.parent == 0 {
		e.sendStep(e.config.Self, wire.MessageReached, step)
	} else {
		e.sendStep(barrier.parent, wire.MessageArrived, step)
	}
}

func (e *Engine) handleReached(_ view.MemberID, message *wire.Message) {
	barrier := &e.barrier
	if message.Epoch != e.view.Epoch || message.Count <= barrier.reachedStep {
		return
	}
	for _, child := range barrier.subtree[1:] {
		e.send(child.id, message)
	}
	e.survey.scope.merge(message)
	for barrier.reachedStep < message.Count {
		barrier.reachedStep++
		e.advanceSurvey(barrier.reachedStep)
	}
}
