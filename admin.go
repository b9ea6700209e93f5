package loftlock

import (
	"context"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// LockDump lists the master, holders and waiters of one resource.
type LockDump struct {
	// MasterNode is zero if the resource's group has no master.
	MasterNode uint32      `json:"master_node"`
	Pinned     bool        `json:"pinned"`
	Granted    []LockEntry `json:"granted"`
	// Waiting is in queue order and holds only waiters with an acknowledged ticket.
	Waiting []LockEntry `json:"waiting"`
	// DemotedNode, unless it is zero, is a silent node that may have further locks. If it is also MasterNode, none is listed.
	// Otherwise it is the connected node if the dump may lack locks of that one.
	DemotedNode uint32 `json:"demoted_node,omitempty"`
	// OmittedCount is the number of entries beyond the size limit of a dump. For ranges it is a lower bound.
	OmittedCount int `json:"omitted_count,omitempty"`
}

// ListBlockers returns the holders that conflict with a new request in mode, or without one the waiters that do.
func (d LockDump) ListBlockers(mode Mode) (blockers []LockEntry) {
	for _, entries := range [][]LockEntry{d.Granted, d.Waiting} {
		if len(blockers) == 0 {
			blockers = slices.DeleteFunc(slices.Clone(entries), func(entry LockEntry) bool { return !entry.Mode.ConflictsWith(mode) })
		}
	}
	return blockers
}

// LockEntry is one holder or waiter. The process fields, Sequence and
// AgeSeconds are zero if its node did not answer in time.
type LockEntry struct {
	Node       uint32 `json:"node"`
	Host       string `json:"host"`
	PID        int32  `json:"pid"`
	Command    string `json:"command"`
	Mode       Mode   `json:"mode"`
	Sequence   uint64 `json:"sequence,omitempty"`
	Ticket     uint64 `json:"ticket,omitempty"`
	AgeSeconds int64  `json:"age_seconds"`
	// WasReplayed is true if an earlier daemon granted the lock. AgeSeconds then counts from the restart, and is a lower bound.
	WasReplayed bool `json:"replayed,omitempty"`
	// WasConverted is true if a conversion has changed Sequence. Only the connected node's own locks have it.
	WasConverted bool `json:"converted,omitempty"`
	// Range is nil unless the entry is a range lock.
	Range *EntryRange `json:"range,omitempty"`
	// User is a name, or else a number. A caller that is no operator gets User and Labels only for its own user's locks.
	User   string `json:"user,omitempty"`
	Labels Labels `json:"labels,omitempty"`
}

// GetStatus returns the status of every member, as collected by the connected node.
func (c *Client) GetStatus(ctx context.Context) (status ClusterStatus, err error) {
	err = c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminStatus}, &status)
	return status, err
}

// GetNodeStatus returns the status of the connected node. It asks no other node.
func (c *Client) GetNodeStatus(ctx context.Context) (status NodeStatus, err error) {
	err = c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminNode}, &status)
	return status, err
}

// GetLocks returns the master, holders and waiters of target.
func (c *Client) GetLocks(ctx context.Context, target Resource) (dump LockDump, err error) {
	err = c.callAdminForResource(ctx, wire.AdminRequest{Command: wire.AdminLocks}, target, &dump)
	return dump, err
}

// Location holds the nodes to which the connected node sends its requests for a resource.
type Location struct {
	// MasterNode is the last master that the node knows of, or zero if it has to ask the directory.
	MasterNode    uint32 `json:"master_node"`
	DirectoryNode uint32 `json:"directory_node"`
}

// GetLocation returns where the connected node sends a request for target. It asks no other node, so unlike
// [Client.GetLocks] it answers while that request waits for a silent one.
func (c *Client) GetLocation(ctx context.Context, target Resource) (location Location, err error) {
	err = c.callAdminForResource(ctx, wire.AdminRequest{Command: wire.AdminLocation}, target, &location)
	return location, err
}

// Drain makes the connected node leave the cluster without a failure. The node
// grants new locks only to processes that hold one and to their descendants. Drain
// returns once all are released and the node has left. It is an operator command.
func (c *Client) Drain(ctx context.Context) error {
	return c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminDrain}, nil)
}

// CancelDrain ends the drain of the connected node, which then accepts locks again. It fails if the node is not
// draining, is already leaving, or was told to stop by a signal. It is an operator command.
func (c *Client) CancelDrain(ctx context.Context) error {
	return c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminDrain, Action: wire.DrainCancel}, nil)
}

// MembershipEvent reports one change of membership.
//
// Its field Type is "joined", "fenced" or "left", or "replaced" for a daemon whose successor has joined and adopted its
// locks. Node and Name identify the member, and Incarnation one run of its daemon. Epoch is that of the first view with the change.
type MembershipEvent = session.MembershipEvent

// WatchMembership returns a channel that receives every later change of
// membership, in order, also across a restart of the daemon. It is closed when ctx or the connection ends.
// A restart also closes it if the node had not joined at the call, and no event has arrived since.
// It is closed in place of a gap, which needs a node that has fallen behind by over 200 removals.
func (c *Client) WatchMembership(ctx context.Context) (<-chan MembershipEvent, error) {
	return c.getSession().WatchMembership(ctx)
}

// FenceNode has node declared dead and fenced, which may power its machine off. reason may be empty, and its
// first 200 bytes appear in the status and the logs. FenceNode returns once the node's locks are released. The fence
// continues if ctx ends first. For the connected node it returns once the death is committed, since that daemon
// then exits. It is an operator command.
func (c *Client) FenceNode(ctx context.Context, node uint32, reason string) error {
	return c.getSession().FenceNode(ctx, node, reason)
}

// Eviction is the result of [Client.Evict].
type Eviction struct {
	Command string `json:"command"`
	// LockCount is the number of locks that the process held.
	LockCount  int   `json:"lock_count"`
	KilledPIDs []int `json:"killed_pids"`
}

// Evict kills the process pid of node, as a [LockEntry] has them, its descendants and the processes that share its connection.
// It returns nil once the locks are released. They stay held while one of those processes may still write, and the error then
// says what is needed. reason may be empty, and its first 200 bytes appear in the log of node. It is an operator command.
func (c *Client) Evict(ctx context.Context, node uint32, pid int32, reason string) (eviction Eviction, err error) {
	err = c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminEvict, Node: node, PID: pid, Reason: reason}, &eviction)
	return eviction, err
}

// AcknowledgeFence confirms that the dead node and all its applications have
// stopped, which releases its locks. It is an operator command.
func (c *Client) AcknowledgeFence(ctx context.Context, node uint32) error {
	return c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminFenceAck, Node: node}, nil)
}

// RemoveVoter passes the vote of node, whose daemon was stopped, to a running
// member if there is one. It is an operator command.
func (c *Client) RemoveVoter(ctx context.Context, node uint32) error {
	return c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminRemoveVoter, Node: node}, nil)
}

// MoveGroup makes node the master of the group that contains target. It is an operator command.
func (c *Client) MoveGroup(ctx context.Context, target Resource, node uint32) error {
	return c.remasterGroup(ctx, wire.RemasterMove, target, node)
}

// PinGroup is MoveGroup, after which the policy leaves the group on node.
func (c *Client) PinGroup(ctx context.Context, target Resource, node uint32) error {
	return c.remasterGroup(ctx, wire.RemasterPin, target, node)
}

// UnpinGroup undoes PinGroup. It is an operator command.
func (c *Client) UnpinGroup(ctx context.Context, target Resource) error {
	return c.remasterGroup(ctx, wire.RemasterUnpin, target, 0)
}

// PauseRemastering stops the remastering policy on all nodes. It is an operator command.
func (c *Client) PauseRemastering(ctx context.Context) error {
	return c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminRemaster, Action: wire.RemasterPause}, nil)
}

// ResumeRemastering undoes PauseRemastering. It is an operator command.
func (c *Client) ResumeRemastering(ctx context.Context) error {
	return c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminRemaster, Action: wire.RemasterResume}, nil)
}

func (c *Client) remasterGroup(ctx context.Context, action string, target Resource, node uint32) error {
	return c.callAdminForResource(ctx, wire.AdminRequest{Command: wire.AdminRemaster, Action: action, Node: node},
		target, nil)
}

func (c *Client) callAdminForResource(
	ctx context.Context, command wire.AdminRequest, target Resource, answer any,
) error {
	if _, err := selectKind(target.Kind, NL); err != nil {
		return err
	}
	if err := session.CheckName(target.Lockspace, target.Name); err != nil {
		return err
	}
	command.Lockspace, command.Name, command.Kind = []byte(target.Lockspace), []byte(target.Name),
		target.Kind.toProtocol()
	return c.callAdmin(ctx, command, answer)
}

// DrainNode is [Client.Drain] for any member of the cluster.
func (c *Client) DrainNode(ctx context.Context, node uint32) error {
	return c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminDrainNode, Node: node}, nil)
}

// CancelNodeDrain is [Client.CancelDrain] for any member of the cluster.
func (c *Client) CancelNodeDrain(ctx context.Context, node uint32) error {
	return c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminDrainNode, Action: wire.DrainCancel, Node: node}, nil)
}

// GetMemberStatus is [Client.GetNodeStatus] for any member of the cluster. It asks only that member.
func (c *Client) GetMemberStatus(ctx context.Context, node uint32) (status NodeStatus, err error) {
	err = c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminMember, Node: node}, &status)
	return status, err
}

func (c *Client) callAdmin(ctx context.Context, command wire.AdminRequest, answer any) error {
	return c.getSession().CallAdmin(ctx, command, answer)
}
