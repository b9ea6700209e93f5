package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

var errVoteNeeded = errors.New("the other running voters have no quorum, so no node could record the fence: " +
	"start another voter, or drain or reboot the node")

// pendingRequest is a request that is answered once its effect is committed.
type pendingRequest struct {
	message *Message
	// incarnation is the target of a fence, or of its acknowledgement.
	incarnation uint64
}

func (c *coordinator) handleRequest(message *Message) {
	request, current := message.Request, c.getState()
	if slices.ContainsFunc(c.requests, func(p pendingRequest) bool {
		return p.message.Incarnation == message.Incarnation && p.message.Request.ID == request.ID
	}) {
		return
	}
	pending := pendingRequest{message: message, incarnation: request.Incarnation}
	switch request.Kind {
	case requestProbe:
		c.scheduleRedial(current.FindNode(request.Node))
		return
	case RequestStatus:
		c.respond(message, Response{Status: new(c.newStatus(current, c))})
		return
	case RequestPausePolicy, RequestResumePolicy:
		c.policyPaused = request.Kind == RequestPausePolicy
	case RequestRemoveVoter: // answerRequests checks it.
	case RequestFence:
		err := c.startRequestedFence(request)
		if successor := c.findSuccessor(request); successor != 0 {
			c.respond(message, Response{Successor: successor, Error: fmt.Sprintf("the daemon of node %d has restarted: repeat the command", request.Node)})
			return
		}
		if errors.Is(err, errVoteNeeded) && c.now < c.startTime+c.timing.renewal {
			return // Some voters have yet to answer in this term. The sender repeats the request.
		} else if err != nil {
			c.respond(message, Response{Error: err.Error()})
			return
		}
	case RequestFenceAck:
		if err := c.acknowledgeFence(&pending); err != nil {
			c.respond(message, Response{Error: err.Error()})
			return
		}
	default:
		c.respond(message, Response{Error: fmt.Sprintf("the coordinator does not know request kind %q", request.Kind)})
		return
	}
	c.requests = append(c.requests, pending)
	c.planSoon(c.now)
	c.answerRequests()
}

// findSuccessor returns the present daemon of a node if the one that request names has exited without a fence, or zero.
func (c *coordinator) findSuccessor(request *Request) uint64 {
	member := c.getState().FindNode(request.Node)
	if member == nil || request.Incarnation == 0 || member.Incarnation == request.Incarnation {
		return 0
	}
	if departed := c.getState().FindDeparture(request.Node, request.Incarnation); member.HasIncarnation(request.Incarnation) || departed != nil && departed.IsReplaced {
		return member.Incarnation
	}
	return 0
}

// redirectFence repeats a pending request for the successor in response. The coordinator cannot do that itself, since
// it cannot tell whether a request is still pending.
func (m *member) redirectFence(response *Response) {
	for index, request := range m.requests {
		if request.ID == response.ID && request.Incarnation == response.Incarnation {
			m.requests[index] = new(*request)
			m.requests[index].Incarnation = response.Successor
			m.send(&Message{To: m.target, Request: m.requests[index]})
		}
	}
}

// startRequestedFence decides the death of the incarnation that request names. A late or repeated request
// therefore cannot affect a later one, unless that is still adopting its locks.
func (c *coordinator) startRequestedFence(request *Request) error {
	if err := checkLabel("reason", request.Cause); err != nil {
		return err
	}
	switch member, cause := c.getState().FindNode(request.Node), cmp.Or(request.Cause, "its fence was requested"); {
	case request.Incarnation == 0:
		return fmt.Errorf("node %d is not a member in the connected node's view", request.Node)
	case member == nil || !member.HasIncarnation(request.Incarnation):
		departed := c.getState().FindDeparture(request.Node, request.Incarnation)
		if departed == nil || departed.Cause == "" || member != nil && departed.Cause != cause {
			return fmt.Errorf("node %d has left the cluster or joined it again, and this request has fenced nothing", request.Node)
		}
	case c.sessions[member.ID].deathCause != "":
	case !c.hasQuorumWithout(request.Node):
		return fmt.Errorf("cannot fence node %d: %w", request.Node, errVoteNeeded)
	default:
		c.decideDeath(member, cause)
	}
	return nil
}

func (c *coordinator) acknowledgeFence(pending *pendingRequest) error {
	node := pending.message.Request.Node
	member := c.getState().FindNode(node)
	switch {
	case pending.incarnation != 0 && (member == nil || member.Incarnation != pending.incarnation):
		return nil // That incarnation has been removed meanwhile.
	case member == nil:
		return fmt.Errorf("node %d is not a member, so it needs no fence", node)
	case c.isOnlyVoter() && c.detector.IsOverdue(member.ID): // It may have no other node to confirm the death.
		c.decideDeath(member, "an operator has confirmed its fence")
	case member.Stage == replicated.StageAlive:
		return fmt.Errorf("node %d has not been declared dead", node)
	}
	pending.incarnation = member.Incarnation
	if s := c.sessions[member.ID]; member.Stage != replicated.StageFenced && !s.isAcknowledged {
		c.logger.Warn("an operator has confirmed a fence", "dead_node", node, "operator_node",
			pending.message.From.Node)
		s.fenceProgress = fenceProgress{isAcknowledged: true}
		if _, isRunning := c.runningJobs[member.Incarnation]; isRunning {
			c.output.CanceledJobs = append(c.output.CanceledJobs, member.Incarnation)
		}
	}
	return nil
}

func (c *coordinator) answerRequests() {
	current := c.getState()
	c.requests = slices.DeleteFunc(c.requests, func(pending pendingRequest) bool {
		var isDone bool
		request := pending.message.Request
		member := current.FindNode(request.Node)
		isRemoved := member == nil || !member.HasIncarnation(pending.incarnation)
		switch request.Kind {
		case RequestFence:
			isDone = isRemoved || member.Stage != replicated.StageAlive
		case RequestFenceAck:
			isDone = isRemoved || member.Stage == replicated.StageFenced
		case RequestRemoveVoter:
			if err := checkVoterRemoval(current, request.Node); err != nil {
				c.respond(pending.message, Response{Error: err.Error()})
				return true
			}
			isDone = replicated.FindVoterOfNode(current.Voters, request.Node) == nil
		default:
			isDone = !c.isProposing && current.PolicyPaused == c.policyPaused
		}
		if isDone {
			c.respond(pending.message, Response{})
		}
		return isDone
	})
}

func (c *coordinator) respond(request *Message, response Response) {
	response.ID, response.Incarnation = request.Request.ID, request.Request.Incarnation
	c.reply(request, &Message{Response: &response})
}
