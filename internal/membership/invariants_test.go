package membership

import (
	"bytes"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// invariantChecker verifies the safety properties after each step of a simulator.
type invariantChecker struct {
	*simulator
	processes map[uint64]*simProcess
	// latest is the newest state that any replica has applied.
	latest  *replicated.State
	states  map[uint64]*replicated.State
	views   map[uint32]*view.View
	leaders map[uint64]*simProcess
	// leaseEnded lists the incarnations that must never again hold a lease.
	leaseEnded []*simProcess
	checked    map[*simProcess]*replicated.State
	// Each new epoch must exceed lostEpoch, which was maxPublishedEpoch when history was last lost.
	maxPublishedEpoch, lostEpoch uint32
	// lostStates were committed and then lost in a restore. restoredVersion ends the log that was last restored.
	lostStates      []*replicated.State
	restoredVersion uint64
	demotionCounts
}

func newInvariantChecker(s *simulator) *invariantChecker {
	c := &invariantChecker{simulator: s, processes: map[uint64]*simProcess{}, views: map[uint32]*view.View{}}
	c.startGeneration()
	return c
}

// startGeneration forgets the history of Raft. Epochs must still rise.
func (c *invariantChecker) startGeneration() {
	c.latest, c.states, c.leaders, c.checked = nil, map[uint64]*replicated.State{}, map[uint64]*simProcess{}, map[*simProcess]*replicated.State{}
	c.lostEpoch = c.maxPublishedEpoch
}

// checkResumption is called when p begins to serve on a restored disk. An only voter cannot
// detect the loss of changes that no other node remembers, so the history may go back to its log.
// That must forget no incarnation that can hold a lock, and no state that a member still uses.
func (c *invariantChecker) checkResumption(p *simProcess) {
	log := p.machine.exportLog()
	if log.State == nil || c.latest == nil {
		return
	}
	resumed, err := log.GetLastState()
	c.requireSuccess(err)
	c.restoredVersion = resumed.Version
	if len(c.hosts) == 1 { // Nothing else has seen the history, and the disk may be from any branch of it.
		c.startGeneration()
		c.latest, c.states[resumed.Version] = resumed, resumed
		return
	}
	if len(resumed.Voters) > 1 || resumed.Voters[0].Node != p.host.node || resumed.Version >= c.latest.Version {
		return
	}
	c.tracef("node %d resumes at version %d and loses the changes up to %d", p.host.node, resumed.Version, c.latest.Version)
	for version := resumed.Version + 1; version <= c.latest.Version; version++ {
		if len(c.states[version].PreviousVoters) == 0 && len(c.states[version].Voters) > 1 {
			c.failf("node %d resumed alone at version %d, although several voters have committed %d", p.host.node, resumed.Version, version)
		}
		for member := range c.states[version].AllRecords() {
			other := c.processes[member.Incarnation]
			// A voter that served without its witnesses is on no other disk. It must be as harmless as after a fence.
			isFenced := other.host == p.host && other.machine.resumption.isAlone && !c.canUseLocks(other)
			if resumed.FindMember(member.ID) == nil && other.view != nil && !isFenced {
				c.failf("node %d resumed without node %d, which has had a view", p.host.node, member.Node)
			}
		}
		c.lostStates = append(c.lostStates, c.states[version])
		delete(c.states, version)
	}
	for member := range resumed.AllRecords() {
		other := c.processes[member.Incarnation]
		if m := &other.machine.member; other.host.process == other && member.Stage == replicated.StageAlive && m.state != nil && m.state.Version > resumed.Version &&
			!slices.Contains(p.machine.resumption.silentWorkers, member.Incarnation) {
			c.failf("node %d resumed at version %d, and member %d has version %d", p.host.node, resumed.Version, member.Node, m.state.Version)
		}
	}
	c.latest, c.lostEpoch = resumed, c.maxPublishedEpoch
}

// canUseLocks reports whether the clients of p still need a fence.
func (c *invariantChecker) canUseLocks(p *simProcess) bool {
	return p.view != nil && p.hasClients && (c.method == fence.MethodAgent || c.hasLease(p))
}

func (c *invariantChecker) checkStep(p *simProcess, output *Output) {
	if r := p.machine.replica; r != nil {
		if p.host.hasRestoredDisk {
			p.host.hasRestoredDisk = false
			c.checkResumption(p)
		}
		if other := c.leaders[r.leaderTerm]; r.leaderTerm != 0 && other != nil && other != p {
			c.failf("nodes %d and %d both lead term %d", other.host.node, p.host.node, r.leaderTerm)
		}
		c.leaders[r.leaderTerm] = p
		if applied := r.storage.State; applied != nil && applied != c.checked[p] {
			c.checked[p] = applied
			c.checkState(applied)
		}
	}
	if output.View != nil {
		c.checkView(p, output.View)
	}
	if output.Lease != nil && *output.Lease > c.readClock(p.host) && slices.Contains(c.leaseEnded, p) {
		c.failf("node %d received a lease after it was fenced", p.host.node)
	}
	if output.Lease != nil && *output.Lease != 0 && c.latest != nil {
		if member := c.latest.FindNode(p.host.node); member != nil && member.Incarnation == p.incarnation && member.IsIdle {
			c.failf("node %d accepted a lease while it counts as idle", p.host.node)
		}
	}
	c.checkServiceLease(p, output)
	for _, job := range output.StartedJobs {
		if !job.IsPostFence || p.machine.lostPostFence.incarnation != job.Target.Incarnation {
			c.checkJob(job)
		} else if slices.ContainsFunc(p.host.processes, func(earlier *simProcess) bool { return !earlier.isReleased && c.canUseLocks(earlier) }) {
			c.failf("node %d runs post_fence_command while its clients can use their locks", p.host.node)
		}
	}
	for _, message := range output.Messages {
		if u := message.Update; u != nil && (u.State != nil || len(u.Changes) > 0) && c.nodeCount < 20 && bytes.Contains(codec.EncodeJSON(u), []byte(testSecret)) {
			c.failf("an update contains a fence secret")
		}
	}
}

func (c *invariantChecker) checkState(applied *replicated.State) {
	if other := c.states[applied.Version]; other != nil {
		if !bytes.Equal(codec.EncodeJSON(other), codec.EncodeJSON(applied)) {
			c.failf("version %d has two states:\n%s\n%s", applied.Version, codec.EncodeJSON(other), codec.EncodeJSON(applied))
		}
		return
	}
	c.states[applied.Version] = applied
	c.requireSuccess(applied.Validate())
	previous := c.latest
	if previous != nil && applied.Version < previous.Version {
		return
	}
	c.latest = applied
	c.tracef("version %d: epoch %d, %d members, voters %v", applied.Version, applied.Epoch, len(applied.Members), listVoterNodes(applied.Voters))
	if previous == nil {
		return
	}
	if applied.Epoch != previous.Epoch && applied.Epoch <= c.lostEpoch && !c.isReplayed(applied) {
		c.failf("epoch %d is not above %d, which was published before history was lost", applied.Epoch, c.lostEpoch)
	}
	for old := range previous.AllRecords() {
		if current := applied.FindMember(old.ID); old.IsWorker() && current != nil && *current == *old && !old.IsIdle {
			continue
		}
		if !c.checkSuccession(old, applied) {
			c.checkProgress(old, applied.FindMember(old.ID), applied.FindDeparture(old.Node, old.Incarnation))
		}
	}
	for member := range applied.AllRecords() {
		if previous.FindMember(member.ID) == nil {
			c.checkAdmission(applied, member)
		}
	}
	c.checkDemotions(previous, applied)
	c.checkWorkers(previous, applied)
	for index, shard := range applied.Shards {
		if old := previous.Shards[index]; shard.Owner != old.Owner && shard.Epoch <= old.Epoch || shard.Epoch > applied.Epoch {
			c.failf("shard %d went from %+v to %+v in epoch %d", index, old, shard, applied.Epoch)
		}
	}
}

// isReplayed reports whether applied is a lost state that a later restore has brought back in its log.
func (c *invariantChecker) isReplayed(applied *replicated.State) bool {
	return applied.Version <= c.restoredVersion && slices.ContainsFunc(c.lostStates, func(lost *replicated.State) bool {
		return bytes.Equal(codec.EncodeJSON(lost), codec.EncodeJSON(applied))
	})
}

// checkProgress compares a member's records in two states. current is nil if it was removed.
func (c *invariantChecker) checkProgress(old, current *replicated.Record, departed *replicated.Departure) {
	p := c.processes[old.Incarnation]
	if current != nil && current.Stage < old.Stage {
		c.failf("node %d went back from stage %d to %d", old.Node, old.Stage, current.Stage)
	}
	if current != nil && current.IsIdle && (p.holdsLocks || c.hasLease(p)) {
		c.failf("node %d counts as idle with locks or a lease", old.Node)
	}
	if current != nil && current.Stage != replicated.StageFenced {
		return
	}
	p.isReleased = true
	hasLeft := departed != nil && departed.Cause == ""
	switch {
	case hasLeft && !p.machine.member.isLeaving && (!old.IsIdle || p.holdsLocks):
		c.failf("node %d was removed without a fence and did not ask to leave", old.Node)
	case !hasLeft && c.method == fence.MethodAgent && p.hasClients && !p.isAcknowledged:
		c.failf("node %d counts as fenced while its clients run", old.Node)
	case !hasLeft && current == nil && c.hasPostFence && !p.isPostFenceDone:
		c.failf("node %d was removed before post_fence_command finished", old.Node)
	case p.hasClients && !p.isAcknowledged:
		if c.leaseEnded = append(c.leaseEnded, p); c.hasLease(p) {
			c.failf("node %d counts as fenced while its lease is valid", old.Node)
		}
	}
}

func (c *invariantChecker) checkAdmission(applied *replicated.State, member *replicated.Record) {
	isSame := func(other *replicated.Record) bool { return other.Incarnation == member.Incarnation }
	if applied.FindNode(member.Node) != member || applied.FindRecord(isSame) != member {
		c.failf("node %d has two members", member.Node)
	}
	for _, departed := range applied.Departures {
		// The failure of an only voter stops a recovery even if it is no member.
		limit, _ := getEpochLimit(c.getWallTime(), c.processes[member.Incarnation].machine.epochOffset, applied.Epoch)
		isRestartOfOnlyVoter := departed.Node == member.Node && isOnlyVoter(&applied.Header, member.Node) &&
			!c.processes[departed.Incarnation].hasClients && applied.Epoch+maxEpochLead/2 > limit // The commit can be late.
		if departed.Cause != "" && departed.Epoch == member.JoinEpoch && !member.IsWorker() && !isRestartOfOnlyVoter {
			c.failf("node %d joined in the view that removed the fenced node %d", member.Node, departed.Node)
		}
	}
	for _, host := range c.hosts {
		if host.process == nil {
			continue
		}
		for _, job := range host.process.jobs {
			if !job.hasEnded && !job.IsPostFence && job.Target.Node == member.Node && !host.process.isAcknowledged {
				c.failf("node %d joined while node %d runs an agent against it", member.Node, host.node)
			}
		}
	}
}

func (c *invariantChecker) checkView(p *simProcess, published *view.View) {
	if self := published.FindNode(p.host.node); self == nil || self.Incarnation != p.incarnation {
		c.failf("node %d published epoch %d, which does not contain it", p.host.node, published.Epoch)
	}
	for _, earlier := range p.host.processes {
		if earlier != p && !earlier.isReleased && earlier.machine.GetNode() == p.host.node && c.canUseLocks(earlier) && c.findPredecessor(p, published) != earlier {
			c.failf("node %d published a view while its incarnation %d is unfenced", p.host.node, earlier.incarnation)
		}
		if earlier.view != nil && (published.Epoch < earlier.view.Epoch ||
			published.Epoch == earlier.view.Epoch && published.Workers.Version() <= earlier.view.Workers.Version()) {
			c.failf("node %d published epoch %d after %d, or no later worker table", p.host.node, published.Epoch, earlier.view.Epoch)
		}
	}
	c.checkWorkerTable(p, published)
	c.maxPublishedEpoch = max(c.maxPublishedEpoch, published.Epoch)
	other := c.views[published.Epoch]
	if other == nil {
		c.views[published.Epoch] = published
	} else if !slices.Equal(other.Members, published.Members) || !slices.Equal(other.Shards, published.Shards) {
		c.failf("epoch %d has two views: %+v and %+v", published.Epoch, other.Members, published.Members)
	}
}

// checkJob requires that the step before job is committed.
func (c *invariantChecker) checkJob(job fence.Job) {
	expectedStage := replicated.StageDead
	if job.IsPostFence {
		expectedStage = replicated.StageFenced
	}
	if member := c.latest.FindNode(job.Target.Node); member != nil && member.Incarnation == job.Target.Incarnation && member.Stage < expectedStage {
		c.failf("a job started against node %d at stage %d, before stage %d", member.Node, member.Stage, expectedStage)
	}
}
