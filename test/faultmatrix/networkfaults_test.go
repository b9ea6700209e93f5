package faultmatrix

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// briefDuration is shorter than a lease renewal's interval, and longer than a Raft heartbeat's.
const briefDuration = 700 * time.Millisecond

// The directions of a filter, as seen from the faulty node.
const (
	inbound        = "inbound"
	outbound       = "outbound"
	bothDirections = "both"
)

// filterAction is what a filter does with the packets between the faulty node and its peers.
type filterAction struct {
	name string
	// rule follows the address match.
	rule string
	// isInFirewall puts the rule on the faulty node. Otherwise it is in the bridge, where no sender learns of a drop.
	isInFirewall bool
	// mayMatchNothing is set if a healthy cluster need not send such a packet.
	mayMatchNothing bool
}

var (
	dropAction   = filterAction{name: "drop", rule: "counter drop"}
	rejectAction = filterAction{name: "reject", rule: "meta l4proto tcp counter reject", isInFirewall: true}
	resetAction  = filterAction{
		name:         "reset",
		rule:         "tcp flags & rst == 0 counter reject with tcp reset",
		isInFirewall: true,
	}

	// partialActions leave a part of the traffic intact:
	// a wrong MTU, a congested port, and a full connection tracking table.
	partialActions = []filterAction{
		{name: "drop-large", rule: "ip length > 400 counter drop", mayMatchNothing: true},
		{name: "throttle", rule: "limit rate over 10/second counter drop"},
		{name: "drop-new", rule: "tcp flags & (syn | ack) == syn counter drop", mayMatchNothing: true},
		{
			name: "reset-new", rule: "tcp flags & (syn | ack) == syn counter reject with tcp reset",
			isInFirewall: true, mayMatchNothing: true,
		},
	}
)

func newLossAction(percentage int) filterAction {
	return filterAction{
		name: fmt.Sprint("loss", percentage),
		rule: fmt.Sprintf("numgen random mod 100 < %d counter drop", percentage),
	}
}

// peerSet selects the nodes toward which a filter applies.
type peerSet struct {
	name        string
	selectNodes func(*trial) []int
	// needsOtherCoordinator omits the cells in which the coordinator is the faulty node.
	needsOtherCoordinator bool
}

var (
	allPeers   = peerSet{name: "all", selectNodes: (*trial).listAllNodes}
	voterPeers = peerSet{
		name:        "voters",
		selectNodes: func(tr *trial) []int { return tr.listAllNodes()[:*voterCount] },
	}
	nonVoterPeers = peerSet{name: "members", selectNodes: func(tr *trial) []int { return tr.members }}
	oneVoterPeer  = peerSet{name: "one-voter", selectNodes: func(tr *trial) []int { return tr.voters[1:2] }}
	twoPeers      = peerSet{
		name:        "two-nodes",
		selectNodes: func(tr *trial) []int { return []int{tr.voters[1], tr.members[1]} },
	}
	peerSubsets = []peerSet{
		voterPeers,
		nonVoterPeers,
		oneVoterPeer,
		{name: "one-member", selectNodes: func(tr *trial) []int { return tr.members[1:2] }},
		twoPeers,
		{"coordinator", func(tr *trial) []int { return []int{tr.coordinator} }, true},
		{"non-coordinators", func(tr *trial) []int { return tr.listAllNodes()[1:] }, true},
	}
)

// listAllNodes returns the coordinator, the other voters and the remaining members, in that order.
func (tr *trial) listAllNodes() []int {
	return slices.Concat([]int{tr.coordinator}, tr.voters, tr.members)
}

// filter is a packet filter between the faulty node and some of its peers.
type filter struct {
	action    filterAction
	direction string
	peers     peerSet
}

func listNetworkFaults() (faults []fault) {
	directions := []string{inbound, outbound, bothDirections}
	for actionIndex, action := range []filterAction{dropAction, rejectAction, resetAction} {
		for _, direction := range directions {
			complete := filter{action, direction, allPeers}
			faults = append(faults, complete.newFault("", lasting))
			faults = append(faults, complete.newFault("-brief", dutyCycle{briefDuration, forever}))
		}
		// Each subset gets each action and each direction once, instead of all nine pairs.
		for subsetIndex, peers := range peerSubsets {
			direction := directions[(actionIndex+subsetIndex+1)%len(directions)]
			faults = append(faults, filter{action, direction, peers}.newFault("", lasting))
		}
	}
	for _, peers := range []peerSet{voterPeers, nonVoterPeers} {
		partial := filter{resetAction, bothDirections, peers}
		faults = append(faults, partial.newFault("-brief", dutyCycle{2 * time.Second, forever}))
	}
	for _, peers := range []peerSet{nonVoterPeers, twoPeers} {
		idleFault := filter{dropAction, bothDirections, peers}.newFault("-idle", lasting)
		idleFault.hasOneBusyNode = true
		faults = append(faults, idleFault, filter{newLossAction(50), bothDirections, peers}.newFault("", lasting))
	}
	for _, action := range partialActions {
		faults = append(faults, filter{action, bothDirections, allPeers}.newFault("", lasting))
	}
	for _, loss := range []struct {
		percentage int
		direction  string
	}{
		{5, bothDirections}, {15, bothDirections}, {25, bothDirections}, {30, bothDirections}, {50, bothDirections},
		{40, inbound}, {40, outbound},
	} {
		action := newLossAction(loss.percentage)
		faults = append(faults, filter{action, loss.direction, allPeers}.newFault("", lasting))
	}
	for _, flap := range []struct {
		action filterAction
		peers  peerSet
		cycle  dutyCycle
	}{
		{dropAction, allPeers, newDutyCycle(1000, 1000)},
		{dropAction, allPeers, newDutyCycle(3000, 1000)},
		{dropAction, allPeers, newDutyCycle(5000, 2000)},
		{dropAction, allPeers, newDutyCycle(8000, 5000)},
		{dropAction, nonVoterPeers, newDutyCycle(6000, 1000)},
		{dropAction, twoPeers, newDutyCycle(9000, 2000)},
		{dropAction, voterPeers, newDutyCycle(2000, 500)},
		{dropAction, oneVoterPeer, newDutyCycle(6000, 300)},
		{resetAction, allPeers, newDutyCycle(700, 2000)},
	} {
		flapping := filter{flap.action, bothDirections, flap.peers}
		faults = append(faults, flapping.newFault("-flap-"+flap.cycle.String(), flap.cycle))
	}
	return faults
}

// leavesHalfOpenConnection reports whether such a connection shows the faulty end of a link with f.
func (f filter) leavesHalfOpenConnection() bool {
	return f.action == dropAction && f.direction == inbound || f.action == rejectAction && f.direction != bothDirections
}

func (f filter) newFault(nameSuffix string, cycle dutyCycle) fault {
	isComplete := f.peers.name == allPeers.name &&
		slices.Contains([]filterAction{dropAction, rejectAction, resetAction}, f.action)
	return fault{
		name:        fmt.Sprintf("%s-%s-%s%s", f.action.name, f.direction, f.peers.name, nameSuffix),
		isBrief:     cycle.isBrief(),
		breaksLinks: !cycle.isBrief() && (!isComplete || cycle != lasting),
		appliesTo:   func(c cell) bool { return !f.peers.needsOtherCoordinator || c.role != coordinatorRole },
		inject: func(ctx context.Context, tr *trial) error {
			faultyNode := tr.expected.faultyNode
			peers := slices.DeleteFunc(
				slices.Clone(f.peers.selectNodes(tr)),
				func(node int) bool { return node == faultyNode },
			)
			if len(peers) == 1 && !f.leavesHalfOpenConnection() {
				tr.expected.linkPeer = peers[0]
			}
			tr.t.Logf("the filter applies toward nodes %v", peers)
			return f.applyBetween(ctx, tr.network, []int{faultyNode}, peers, cycle)
		},
	}
}

// applyBetween filters the packets between nodes and peers during each active phase of cycle, until ctx ends.
func (f filter) applyBetween(ctx context.Context, n *network, nodes, peers []int, cycle dutyCycle) error {
	target, family, inboundHook, outboundHook := n.bridge, "bridge", "forward", "forward"
	if f.action.isInFirewall {
		target, family, inboundHook, outboundHook = n.nodes[nodes[0]], "ip", "input", "output"
	}
	rules := map[string][]string{}
	addRule := func(hook string, sources, destinations []int) {
		match := fmt.Sprintf("ip saddr %s ip daddr %s ", formatAddressSet(sources), formatAddressSet(destinations))
		rules[hook] = append(rules[hook], match+f.action.rule)
	}
	if f.direction != outbound {
		addRule(inboundHook, peers, nodes)
	}
	if f.direction != inbound {
		addRule(outboundHook, nodes, peers)
	}
	table := fmt.Sprintf("%s fault%d", family, nodes[0])
	isEffective := f.action.mayMatchNothing
	err := cycle.repeatUntilDone(ctx, func() error { return target.addFilter(table, rules) }, func() error {
		hasMatched, err := target.removeFilter(table)
		isEffective = isEffective || hasMatched
		return err
	})
	if err == nil && !isEffective {
		return errors.New("the packet filter has matched no packet")
	}
	return err
}
