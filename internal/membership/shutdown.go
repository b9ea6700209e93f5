package membership

import (
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/detector"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// A daemon that is stopped leaves the view and stays a voter, so that any
// majority of the same voters can start the cluster again. The other members
// may therefore outlive the quorum, and could then not leave. So that they need
// no fence, the voters whose exit ends the quorum take these steps:
//
//  1. They keep voting while any member drains.
//  2. The state is then suspended. Each member that sees it gives up its lease.
//  3. The members that then hold no lock are recorded as idle, and the voters exit.
//
// A member accepts no lease until it sees a state that is not suspended and in
// which it is not idle. So an idle member can be removed without a fence.

// shutdownState is a member's part in these steps.
type shutdownState struct {
	// keepsVote is set by Stop.
	keepsVote bool
	// isLingering is set from the member's departure until the voters no longer need this node.
	isLingering bool
	// suspensionTime is when the node first saw the present suspension, or zero.
	suspensionTime time.Duration
	// reportedVersion is the last state that the member has answered at once because it is idle.
	reportedVersion uint64
	// leadTime is the last time at which the lingering node was the Raft leader.
	leadTime time.Duration
	// minExitTime is set by a coordinator whose term began with a change that its predecessor had not published.
	minExitTime time.Duration
	// pendingExits has the members that this node has recently let leave. They are next probed at exitProbeTime.
	pendingExits  []pendingExit
	exitProbeTime time.Duration
}

// pendingExit is a member that may have missed the update with its removal. Its next renewal repeats that update,
// so the last coordinator stays until the member's address refuses connections, or until deadline.
type pendingExit struct {
	target   detector.Target
	deadline time.Duration
}

func (m *Machine) addPendingExit(member *replicated.Record) {
	if m.removePendingExits(""); member.Node != m.config.Node && (!member.IsWorker() || m.coordinator.getState().IsQuorumStopped()) {
		added := pendingExit{target: newProbeTarget(member), deadline: m.now + m.timing.quorum}
		m.shutdown.pendingExits = append(m.shutdown.pendingExits, added)
	}
}

// removePendingExits removes those that have expired, and the one at refusedAddress.
func (m *Machine) removePendingExits(refusedAddress string) {
	m.shutdown.pendingExits = slices.DeleteFunc(m.shutdown.pendingExits, func(pending pendingExit) bool {
		return m.now >= pending.deadline || pending.target.Address == refusedAddress
	})
}

func (m *Machine) probePendingExits() {
	if m.now < m.shutdown.exitProbeTime {
		return
	}
	m.shutdown.exitProbeTime = m.now + m.timing.retry
	m.removePendingExits("")
	for _, pending := range m.shutdown.pendingExits {
		m.sendProbe(pending.target)
	}
}

// Stop is Drain for a node that will start again: if it is a voter, it stays one.
func (m *Machine) Stop() {
	m.shutdown.keepsVote = true
	m.Drain()
}

// mayAcceptLease requires that the member has joined and has not ended.
func (m *member) mayAcceptLease() bool {
	return !m.isLeaving && !m.state.IsSuspended() && !m.state.FindMember(m.id).IsIdle
}

// isIdle reports whether the member holds no lock, and can get none in its present state.
func (m *member) isIdle() bool {
	return m.state.IsSuspended() && m.leaseDeadline == 0 && m.config.IsIdle()
}

// runShutdownTimers takes this node through the steps.
func (m *Machine) runShutdownTimers() {
	latest := m.member.state
	if m.shutdown.isLingering && m.replica != nil && m.replica.storage.State != nil &&
		m.replica.storage.State.Version > latest.Version {
		latest = m.replica.storage.State
	}
	if latest == nil || !latest.IsSuspended() {
		m.shutdown.suspensionTime = 0
	} else if m.shutdown.suspensionTime == 0 {
		m.shutdown.suspensionTime = m.now
	}
	isMember := m.member.id != 0 && !m.member.hasEnded
	switch {
	case m.shutdown.isLingering && m.isNeededAsVoter(latest):
		m.probePendingExits()
		m.wakeAt(m.now + m.timing.retry)
	case m.shutdown.isLingering:
		m.shutdown.isLingering, m.output.HasLeft = false, true
	case isMember && m.shutdown.suspensionTime != 0:
		m.member.followSuspension()
	case isMember && latest.FindMember(m.member.id).IsIdle && m.shutdown.reportedVersion != latest.Version:
		m.shutdown.reportedVersion = latest.Version
		m.member.sendNow() // The renewal ends its time as an idle member.
	case isMember && !latest.FindMember(m.member.id).IsIdle && m.shutdown.reportedVersion != 0:
		m.shutdown.reportedVersion = 0
		m.member.sendNow() // It can have a lease again.
	}
}

// followSuspension gives up the lease, and reports as soon as the node is idle.
func (m *member) followSuspension() {
	if m.leaseDeadline != 0 {
		m.logger.Warn("suspended: " + m.describeMissingQuorum())
		m.setLease(0)
	}
	switch {
	case m.state.FindMember(m.id).IsIdle || m.shutdown.reportedVersion == m.state.Version:
	case m.isIdle():
		m.shutdown.reportedVersion = m.state.Version
		m.sendNow()
	case m.now < m.shutdown.suspensionTime+m.timing.renewal:
		m.wakeAt(m.now + m.timing.retry) // The event loop has yet to apply the end of the lease.
	}
}

// isNeededAsVoter reports whether this node, which has left, must not exit in the state latest.
func (m *Machine) isNeededAsVoter(latest *replicated.State) bool {
	if m.replica == nil || replicated.FindVoterOfNode(latest.Voters, m.config.Node) == nil ||
		!latest.IsQuorumStopped() {
		return false
	}
	if m.replica.leaderTerm != 0 {
		m.shutdown.leadTime = m.now
	}
	if m.now-max(m.replica.leaderTime, m.shutdown.leadTime) > m.timing.quorum {
		return false // The quorum has ended already.
	}
	// A member whose removal was proposed in an earlier term learns of it only by asking the new coordinator.
	if !latest.IsSuspended() || m.now < m.shutdown.minExitTime || len(m.shutdown.pendingExits) > 0 {
		return true
	}
	mayHoldLocks := func(member *replicated.Record) bool {
		return member.Stage == replicated.StageAlive && !member.IsIdle
	}
	timeout := m.timing.renewal + scaleInterval(m.config.FailureTimeout, latest.CountMembers())
	return latest.FindRecord(mayHoldLocks) != nil && m.now < m.shutdown.suspensionTime+timeout
}

// monitorSuspendedMembers keeps the members that decline their lease from becoming
// suspects. A silent idle member needs no verdict, since its removal takes no lock.
func (c *coordinator) monitorSuspendedMembers() {
	current := c.getState()
	isSuspended := current.IsSuspended()
	for member := range current.AllRecords() {
		if !isSuspended && !member.IsIdle {
			continue
		}
		s := c.sessions[member.ID]
		isSilent := c.now-max(s.createTime, s.renewalTime) >= member.FailureTimeout
		switch {
		case s.isRenewing(c.now, member.FailureTimeout):
			c.detector.ResetSuspicion(c.now, member.ID)
		case member.IsIdle && isSilent && !c.announcer.isPending[member.Address]:
			c.decideDeath(member, "it was idle and does not answer")
		}
	}
}

// planShutdown records which voters are stopped and which members are idle.
func (c *coordinator) planShutdown(d *draft) {
	for index := range d.Voters {
		v := &d.Voters[index]
		hasLeft := func(departed replicated.Departure) bool { return departed.Node == v.Node && departed.Cause == "" }
		switch member := d.FindNode(v.Node); {
		case member == nil:
			v.IsStopped = v.IsStopped || slices.ContainsFunc(d.departed, hasLeft)
		case member.Draining:
			v.IsStopped = v.IsStopped || c.sessions[member.ID].keepsVote()
		case v.IsStopped:
			v.IsStopped = false
			delete(c.voterContacts, v.ID) // Its silence so far was no failure.
		}
	}
	c.planIdleMembers(d, d.Members)
}

// planIdleMembers records which of records, the draft's servers or workers, are idle.
func (c *coordinator) planIdleMembers(d *draft, records []replicated.Record) {
	current, isSuspended := c.getState(), d.IsSuspended()
	for index := range records {
		member := &records[index]
		if !isSuspended && !member.IsIdle {
			continue
		}
		switch s := c.sessions[member.ID]; {
		case s == nil || s.renewal == nil || s.deathCause != "" || s.renewal.Version != current.Version:
		case isSuspended:
			member.IsIdle = member.IsIdle || s.renewal.IsIdle && !member.HasPredecessor()
		case !current.IsSuspended(): // The renewal shows that the daemon has outlived the suspension.
			member.IsIdle = false
		}
	}
}

func (s *session) keepsVote() bool { return s.renewal != nil && s.renewal.KeepsVote }

// describeMissingQuorum says why a node that has been in a cluster hears no coordinator.
func (m *Machine) describeMissingQuorum() string {
	var nodes []uint32
	for _, peer := range m.member.voterHints {
		nodes = append(nodes, peer.Node)
	}
	slices.Sort(nodes)
	switch known := m.member.state; {
	case len(nodes) == 0:
		return "no coordinator answers: a majority of the voters is down or unreachable" + RecoveryHint
	case len(nodes) == 1:
		return fmt.Sprintf("no coordinator answers: node %d is the only voter, and is stopped, down or unreachable; "+
			"nothing is granted or fenced until it runs again"+RecoveryHint, nodes[0])
	case known != nil && known.IsQuorumStopped():
		return fmt.Sprintf("the voters on nodes %v were stopped, and service needs %d of those on nodes %v: start them",
			listVoterNodes(known.ListStoppedVoters()), replicated.GetQuorumSize(len(nodes)), nodes)
	}
	return fmt.Sprintf("no coordinator answers: a majority of the voters is down or unreachable; "+
		"start those on nodes %v"+RecoveryHint, nodes)
}
