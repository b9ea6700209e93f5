package membership

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/detector"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// joinDelayPerMember spaces views that admit nodes, since every member must apply each one.
const joinDelayPerMember = time.Millisecond

type pendingJoin struct {
	*Message
	// The sender's first request arrived at firstReceiptTime.
	receiptTime, firstReceiptTime time.Duration
	// isVerified is set once a plan has been scheduled for the sender's succession.
	isVerified bool
	// fenceError is the result of checkFenceConfig.
	fenceError error
	// probeResults is the joiner's proof of its links.
	probeResults []detector.Result
}

func (c *coordinator) handleJoin(message *Message) {
	current, node := c.getState(), message.From.Node
	if message.Join.IsNodeAutomatic {
		if assigned := c.numbers.assignNumber(c, message); assigned != node {
			c.reply(message, &Message{JoinReply: &joinReply{Term: c.term, Node: assigned}})
			return
		}
	}
	c.announcer.noteAnswer(message.From.Address)
	member := current.FindNode(node)
	isAdmitted := member != nil && member.Incarnation == message.Incarnation
	if isAdmitted && member.Stage == replicated.StageAlive && !c.isWitnessed(member) {
		c.reply(message, &Message{JoinReply: &joinReply{Term: c.term, Reason: c.findWitnessWaitCondition(node)}})
		return
	}
	if isAdmitted {
		if s := c.sessions[member.ID]; c.canResend(s) {
			s.sentVersion, s.awaitedVersion = 0, 0
			c.sendUpdate(member, nil)
		}
		return
	}
	if current.FindDeparture(node, message.Incarnation) != nil {
		c.reply(message, &Message{Update: c.updates.newUpdate(c.term, 0, c.getState())})
		return
	}
	join := &pendingJoin{Message: message, receiptTime: c.now, firstReceiptTime: c.now}
	if earlier := c.joins[node]; earlier != nil && earlier.Incarnation == message.Incarnation {
		join.probeResults, join.firstReceiptTime = earlier.probeResults, earlier.firstReceiptTime
	}
	c.joins[node], join.fenceError = join, c.checkFenceConfig(join.Join.Fence, join.getFenceTarget())
	if member != nil {
		join.checkHost(member)
		c.verifyAddress(member, join)
		c.examinePredecessor(member, join)
	}
	if c.joinTime = max(c.joinTime, c.startTime+c.timing.retry); join.Role == view.RoleWorker {
		c.planSoon(c.now)
	} else {
		c.planSoon(c.joinTime)
	}
	c.sendJoinReply(join)
}

func (c *coordinator) sendJoinReply(join *pendingJoin) {
	current, node := c.getState(), join.From.Node
	answer := &joinReply{Term: c.term, Reason: c.findJoinWaitCondition(current, node)}
	if member := current.FindNode(node); member != nil {
		answer.Predecessor, answer.IsDuplicate = member.Incarnation, c.isDuplicate(member, join)
	} else if departed := current.FindLastDeparture(node); departed.Cause != "" {
		answer.RemovalEpoch = departed.Epoch
	}
	answer.IsSuccessionRefused = !c.maySucceed(current.FindNode(node), join)
	c.reply(join.Message, &Message{JoinReply: answer})
}

// findJoinWaitCondition returns why node cannot be added to s now, or "".
func (c *coordinator) findJoinWaitCondition(s *replicated.State, node uint32) string {
	join := c.joins[node]
	isWorker := join.Role == view.RoleWorker
	switch member := s.FindNode(node); {
	case member != nil && member.Stage == replicated.StageAlive:
		return fmt.Sprintf("node number %d belongs to the live member at %s", node, member.Address)
	case member != nil:
		return fmt.Sprintf("the previous incarnation of node %d has not been fenced yet", node)
	case s.CountMembers() >= MaxMemberCount || isWorker && s.CountMembers() >= MaxMemberCount-reservedServerCount:
		return fmt.Sprintf("the cluster has reached its limit of %d members, of which %d are reserved for servers",
			MaxMemberCount, reservedServerCount)
	case c.mayRunAgentAgainst(s, new(s.FindLastDeparture(node)), node):
		return fmt.Sprintf("an earlier coordinator may still run a fence agent against node %d", node)
	case join.fenceError != nil:
		return join.fenceError.Error()
	case c.findReuseWaitCondition(s, join) != "":
		return c.findReuseWaitCondition(s, join)
	case isWorker:
		return cmp.Or(c.workers.findWaitCondition(s, join), c.findCapWaitCondition(s, node), c.findRejoinWaitCondition(join),
			c.findWitnessWaitCondition(node))
	case node == c.config.Node && c.mayJoinWithOwnRemoval(s):
		return cmp.Or(c.findCapWaitCondition(s, node), c.findWitnessWaitCondition(node))
	}
	return cmp.Or(c.findCapWaitCondition(s, node), c.findRejoinWaitCondition(join), c.findWitnessWaitCondition(node))
}

func (c *coordinator) isExpired(join *pendingJoin) bool {
	return c.now-join.receiptTime > 2*newTiming(join.Join.FailureTimeout).renewal
}

// listJoiners returns the nodes that ask to join with the given role, in ascending order.
func (c *coordinator) listJoiners(role view.Role) (nodes []uint32) {
	for node, join := range c.joins {
		if join.Role == role {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

func (c *coordinator) planJoins(d *draft) {
	maps.DeleteFunc(c.joins, func(_ uint32, join *pendingJoin) bool {
		member := d.FindNode(join.From.Node)
		isAdmitted := member != nil && member.Incarnation == join.Incarnation
		return isAdmitted || c.isExpired(join)
	})
	nodes := c.listJoiners(view.RoleServer)
	if len(nodes) == 0 {
		return
	}
	if c.now >= c.joinTime && c.isAbsorbingAdmission() {
		c.joinTime = c.now + c.timing.heartbeat/2
	}
	hasFenced := slices.ContainsFunc(d.departed, func(departed replicated.Departure) bool {
		return departed.Cause != ""
	})
	if hasFenced && !c.mayJoinWithOwnRemoval(&d.State) {
		return // The next change follows at once.
	}
	if c.now < c.joinTime {
		c.planSoon(c.joinTime)
		return
	}
	d.Departures = slices.Concat(d.Departures, d.departed)
	maxMemberCount := len(d.Members) + maxAdmissionCount
	for _, node := range nodes {
		join := c.joins[node]
		if len(d.Members) < maxMemberCount && d.FindDeparture(node, join.Incarnation) == nil &&
			(!hasFenced || node == c.config.Node) && c.findJoinWaitCondition(&d.State, node) == "" {
			c.admitNode(d, join)
			delete(c.joins, node)
		}
	}
}

// mayJoinWithOwnRemoval reports whether this only voter may join in the view of next, which removes its predecessor
// and no other dead member, because a second view would have to wait for the epoch limit. Its failure would stop the
// recovery whether or not it has joined, and no agent can have run against it.
func (c *coordinator) mayJoinWithOwnRemoval(next *replicated.State) bool {
	current := c.getState()
	predecessor := current.FindNode(c.config.Node)
	if !c.isOnlyVoter() || predecessor == nil || next.FindNode(c.config.Node) != nil || !c.sessions[predecessor.ID].hasRestartProof {
		return false
	}
	isOtherDeadMember := func(member *replicated.Record) bool {
		return member.ID != predecessor.ID && c.sessions[member.ID].deathCause != ""
	}
	epoch := max(current.Epoch, c.member.savedEpoch)
	limit, isUsable := getEpochLimit(c.config.GetWallTime(), c.epochOffset, epoch)
	return isUsable && epoch+1 >= limit && replicated.FindFirst(current.Members, isOtherDeadMember) == nil
}

// noteServerAdmission raises the epoch of d for the server of join, and delays the next admission.
func (c *coordinator) noteServerAdmission(d *draft, join *pendingJoin) {
	if len(d.Members) == 0 || !c.hasSurvivor && c.member.id == 0 {
		// The whole cluster was down, so the disks may be all that remembers earlier epochs.
		wallTime := c.config.GetWallTime()
		floor, isPlausible := getEpochFloor(wallTime)
		if !isPlausible {
			c.logger.Warn("the wall clock is implausible and does not raise the epoch", "wall_time", wallTime)
		}
		if d.Epoch != 0 && len(c.listWitnesses()) > 0 { // An epoch from one fast clock would block later skips.
			floor = min(floor, c.peerEpochFloor)
		}
		d.minEpoch, d.RestartVersion = max(d.minEpoch, floor+1), d.Version
	}
	d.minEpoch = max(d.minEpoch, join.Join.SavedEpoch+1)
	c.hasSurvivor, c.admissionVersion, c.admissionTime = true, d.Version, c.now
	c.joinTime = c.now + 2*c.timing.retry + time.Duration(len(d.Members))*joinDelayPerMember +
		ScaleBoundedInterval(c.timing.renewal, c.EstimateClusterSize())
}

func (c *coordinator) admitNode(d *draft, join *pendingJoin) {
	if join.Role == view.RoleServer {
		c.noteServerAdmission(d, join)
		d.recordAdmission(join)
	}
	d.LastMemberID = c.getState().FindFreeID(d.LastMemberID)
	records := d.GetRecords(join.Role)
	index, _ := replicated.SearchMember(*records, d.LastMemberID)
	*records = slices.Insert(*records, index, replicated.Record{
		Member: view.Member{
			ID: d.LastMemberID, Node: join.From.Node, Name: join.Join.Name, Incarnation: join.Incarnation,
			Address: join.From.Address, CapBytes: join.Join.CapBytes, Role: join.Role, Rack: join.Join.Rack, Site: join.Join.Site,
		},
		FailureTimeout: join.Join.FailureTimeout, JoinVersion: d.Version, Fence: &join.Join.Fence,
		Release: join.Join.Release, KeyIDs: join.Join.KeyIDs, Host: join.Join.Host,
		IsReplaceable: join.Join.IsReplaceable, QuickRestartCount: c.countQuickRestarts(join.From.Node),
	})
}
