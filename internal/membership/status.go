package membership

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The values of wire.FenceStatus.Stage.
const (
	StageFence     = "fence" // the method is known only to the coordinator
	StageAgent     = "agent"
	StageLease     = "lease"
	StagePostFence = "post_fence_command"
)

// RecoveryHint ends the wait reasons that a lost disk can make permanent.
const RecoveryHint = "; only if the voters' state is lost for good, see `loftlock recover`"

// Status describes the cluster. Load reports, suspension and fence attempts
// are present only if the coordinator supplied them.
type Status struct {
	wire.ClusterStatus
	// IsVoter and WaitReason describe the local node. WaitReason says why it
	// has not joined, has no coordinator or cannot store a vote, and is otherwise empty.
	IsVoter    bool   `json:"is_voter"`
	WaitReason string `json:"wait_reason,omitempty"`
}

// GetStatus returns what this node knows without asking another. RequestStatus asks the coordinator.
func (m *Machine) GetStatus() Status { return m.buildStatus(m.newStatus) }

// GetOwnStatus is GetStatus without the members, so its cost does not grow with the cluster.
func (m *Machine) GetOwnStatus() Status { return m.buildStatus(m.newStatusHeader) }

func (m *Machine) buildStatus(describeState func(*replicated.State, *coordinator) Status) Status {
	var status Status
	if m.coordinator != nil {
		status = describeState(m.coordinator.getState(), m.coordinator)
	} else if m.member.state != nil {
		status = describeState(m.member.state, nil)
	}
	if m.coordinator == nil && m.member.hasCoordinator() && m.member.target.Node != m.config.Node {
		status.CoordinatorNode = m.member.target.Node
	}
	m.DescribeLocalNode(&status)
	return status
}

// DescribeLocalNode sets the fields of status that describe this node.
func (m *Machine) DescribeLocalNode(status *Status) {
	status.Node, status.IsVoter, status.WaitReason = m.config.Node, slices.Contains(status.Voters, m.config.Node), ""
	switch {
	case m.member.hasCoordinator():
		status.WaitReason = m.member.joinWait
	case m.findQuorumFileWaitCondition() != "":
		status.WaitReason = m.findQuorumFileWaitCondition()
	case m.catchUp != nil:
		status.WaitReason = m.catchUp.describeWait()
	case m.generation == 0:
		status.WaitReason = fmt.Sprintf("the data directory holds no cluster state, and none of the seeds %q has "+
			"named a cluster"+RecoveryHint, m.config.Seeds)
	default:
		status.WaitReason = m.describeMissingQuorum()
	}
	if m.clusterMismatch != "" && !m.member.hasCoordinator() {
		status.WaitReason = m.clusterMismatch + "; " + status.WaitReason
	}
	if err := m.getDiskFault(); err != nil && !strings.Contains(status.WaitReason, err.Error()) {
		status.WaitReason = strings.TrimPrefix(fmt.Sprintf("%s; this node's disk fails: %v", status.WaitReason, err), "; ")
	}
}

func (m *Machine) newStatusHeader(s *replicated.State, c *coordinator) Status {
	var status Status
	status.Voters, status.StoppedVoters = listVoterNodes(s.Voters), listVoterNodes(s.ListStoppedVoters())
	status.Epoch, status.PolicyPaused, status.Fences = s.Epoch, s.PolicyPaused, []wire.FenceStatus{}
	if c != nil {
		status.CoordinatorNode = m.config.Node
	}
	return status
}

// newStatus describes s, with the details that c knows unless c is nil.
func (m *Machine) newStatus(s *replicated.State, c *coordinator) Status {
	status := m.newStatusHeader(s, c)
	for member := range s.AllRecords() {
		node := wire.NodeStatus{
			Version: member.Release, KeyIDs: member.KeyIDs,
			Node: member.Node, Name: member.Name, Address: member.Address, Incarnation: member.Incarnation,
			State: wire.NodeActive, IsVoter: slices.Contains(status.Voters, member.Node), CapBytes: member.CapBytes,
			Role: member.Role.String(), Rack: member.Rack, Site: member.Site,
		}
		if member.Draining {
			node.State = wire.NodeDraining
		}
		if c != nil {
			c.describeSession(member, &node)
		}
		if member.Stage != replicated.StageAlive {
			node.State, node.Error = wire.NodeDead, member.Cause
			status.Fences = append(status.Fences, newFenceStatus(member, c))
		}
		if member.IsDemoted() || member.IsUnstable() {
			status.Demotions = append(status.Demotions, newDemotionStatus(member))
		}
		status.Nodes = append(status.Nodes, node)
	}
	slices.SortFunc(status.Nodes, func(a, b wire.NodeStatus) int { return cmp.Compare(a.Node, b.Node) })
	return status
}

func (c *coordinator) describeSession(member *replicated.Record, node *wire.NodeStatus) {
	s := c.sessions[member.ID]
	if s.renewal != nil {
		node.Load, node.LoadAgeSeconds = s.renewal.Report, (c.now - s.renewalTime).Seconds()
	}
	if s.isGrantExpired(c.now, member.FailureTimeout) && !member.Draining {
		node.State = wire.NodeSuspended
	}
	if err := c.checkFenceConfig(*member.Fence, member.GetFenceTarget()); err != nil {
		node.Error = "it could not be fenced: " + err.Error()
	}
	if s.renewal != nil && s.renewal.IsDraining && !member.Draining {
		node.Error = s.drainWaitCondition
	}
	if c.isOnlyVoter() && c.detector.IsOverdue(member.ID) {
		node.Error = "the only voter cannot tell this node's failure from its own; if the node is off, see " +
			"`loftlock fence ack`"
	}
}

func newDemotionStatus(member *replicated.Record) wire.DemotionStatus {
	status := wire.DemotionStatus{Node: member.Node, Name: member.Name, RecentCount: member.RecentDemotionCount}
	if member.IsDemoted() {
		status.DemotedSince = time.UnixMilli(member.DemotionUnixMilli).UTC()
	}
	return status
}

func newFenceStatus(member *replicated.Record, c *coordinator) wire.FenceStatus {
	status := wire.FenceStatus{Node: member.Node, Name: member.Name, Incarnation: member.Incarnation}
	switch {
	case member.Stage == replicated.StageFenced:
		status.Stage = StagePostFence
	case c == nil:
		status.Stage = StageFence
	case member.Fence.Method == fence.MethodLease:
		status.Stage = StageLease
	default:
		status.Stage = StageAgent
	}
	if c != nil {
		status.AttemptCount, status.LastError = c.sessions[member.ID].attemptCount, c.sessions[member.ID].lastError
	}
	return status
}

// ListPastEvents returns the changes of membership that the state still records. The node must have joined.
func (m *Machine) ListPastEvents() []wire.MembershipEvent {
	return m.member.state.ListEvents(0)
}
