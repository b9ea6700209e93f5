package wire

import "github.com/lofthouse-pictures/loftlock/internal/resource"

// The commands of an AdminRequest. Drain, fence acknowledgement and remastering
// are operator commands.
const (
	AdminStatus   = "status"    // answered with ClusterStatus
	AdminNode     = "node"      // answered with NodeStatus; asks no other node
	AdminLocks    = "locks"     // Lockspace, Name, Kind; answered with LockDump
	AdminWatch    = "watch"     // subscribes the connection to EventMembership
	AdminDrain    = "drain"     // drains the connected node
	AdminFenceAck = "fence-ack" // Node
	AdminRemaster = "remaster"  // Action, Lockspace, Name, Node

	AdminRemoveVoter = "remove-voter" // Node; an operator command
	AdminFenceNode   = "fence-node"   // Node, Reason; an operator command, answered with FenceTarget
	AdminDrainNode   = "drain-node"   // Action, Node; an operator command
	AdminRanges      = "ranges"       // Lockspace, Name, Kind, Range, Mode; answered with a LockDump of the conflicts
	AdminLocation    = "location"     // Lockspace, Name; answered with Location; asks no other node
	AdminAncestors   = "ancestors"    // answered with Ancestry; asks no other node
	AdminMember      = "member"       // Node; answered with that node's own NodeStatus
	AdminEvict       = "evict"        // Node, PID, Reason; an operator command, answered with Eviction
	AdminList        = "list"         // Filter, Node (zero for all); answered with LockListing
)

// DrainCancel is the action of an AdminDrain that ends a drain.
const DrainCancel = "cancel"

// The actions of AdminRemaster.
const (
	RemasterMove   = "move"
	RemasterPin    = "pin"
	RemasterUnpin  = "unpin"
	RemasterPause  = "pause"
	RemasterResume = "resume"
)

// AdminRequest is the payload of RequestAdmin. Names are base64 in JSON,
// because they are opaque bytes.
type AdminRequest struct {
	Command   string          `json:"command"`
	Action    string          `json:"action,omitempty"`
	Lockspace []byte          `json:"lockspace,omitempty"`
	Name      []byte          `json:"name,omitempty"`
	Kind      resource.Kind   `json:"kind"`
	Node      uint32          `json:"node,omitempty"`
	PID       int32           `json:"pid,omitempty"`
	Range     *resource.Range `json:"range,omitempty"`
	Mode      resource.Mode   `json:"mode,omitempty"`
	Filter    *LockFilter     `json:"filter,omitempty"`
	Reason    string          `json:"reason,omitempty"`
	// FirstEpoch, unless it is zero, makes AdminWatch also report the past changes from that epoch on.
	FirstEpoch uint32 `json:"first_epoch,omitempty"`
	// FirstVersion, unless it is zero, does so from that MembershipEvent.Version on instead.
	FirstVersion uint64 `json:"first_version,omitempty"`
}

// WatchStart answers AdminWatch.
type WatchStart struct {
	// FirstEpoch is that of the next view. It is zero before ReplayVersion, or if the node has not joined.
	FirstEpoch uint32 `json:"first_epoch,omitempty"`
	// FirstVersion is above the version of each change so far, and not above that of the next.
	FirstVersion uint64 `json:"first_version,omitempty"`
}

// IsOperatorCommand reports whether the request changes the cluster, and so needs an operator.
func (r *AdminRequest) IsOperatorCommand() bool {
	switch r.Command {
	case AdminDrain, AdminDrainNode, AdminFenceNode, AdminFenceAck, AdminRemaster, AdminRemoveVoter, AdminEvict:
		return true
	}
	return false
}

// Ancestry has process IDs as the daemon sees them, and so as listings show them.
type Ancestry struct {
	PID int32 `json:"pid"`
	// Ancestors starts with the parent of PID.
	Ancestors []int32 `json:"ancestors"`
}

// Location holds the nodes to which one node sends its requests for a name.
type Location struct {
	// MasterNode is zero if the node would have to ask the directory.
	MasterNode    uint32 `json:"master_node"`
	DirectoryNode uint32 `json:"directory_node"`
}

// FenceTarget identifies the run of a daemon that AdminFenceNode has had declared dead.
type FenceTarget struct {
	Incarnation uint64 `json:"incarnation"`
}

// Eviction answers AdminEvict.
type Eviction struct {
	Command    string `json:"command"`
	LockCount  int    `json:"lock_count"`
	KilledPIDs []int  `json:"killed_pids"`
}

// MembershipIncomplete is the type of a MembershipEvent that says that changes up to its Epoch are no longer recorded.
const MembershipIncomplete = "incomplete"

// MembershipEvent is the payload of EventMembership.
type MembershipEvent struct {
	// Type is "joined", "fenced", "left", "replaced" or MembershipIncomplete.
	Type        string `json:"type"`
	Node        uint32 `json:"node"`
	Name        string `json:"name"`
	Incarnation uint64 `json:"incarnation"`
	Epoch       uint32 `json:"epoch"`
	// Version is the position of the change in the membership log. It orders the changes of workers, which use no epoch.
	Version uint64 `json:"version,omitempty"`
}

// LockDump describes one resource.
type LockDump struct {
	// MasterNode is zero if the resource's group has no master.
	MasterNode uint32      `json:"master_node"`
	Pinned     bool        `json:"pinned"`
	Granted    []LockEntry `json:"granted"`
	// Waiting is in queue order and holds only waiters with an acknowledged ticket.
	Waiting []LockEntry `json:"waiting"`
	// DemotedNode, unless it is zero, is a silent node that may have further locks. If it is also MasterNode, none is listed.
	DemotedNode uint32 `json:"demoted_node,omitempty"`
	// OmittedCount is the number of entries beyond the size limit of a dump.
	OmittedCount int `json:"omitted_count,omitempty"`
}

// LockEntry is one holder or waiter. The process fields, Sequence and
// AgeSeconds are zero if its node did not answer in time.
type LockEntry struct {
	Node    uint32 `json:"node"`
	Host    string `json:"host"`
	PID     int32  `json:"pid"`
	Command string `json:"command"`
	Holder
	Mode       resource.Mode `json:"mode"`
	Sequence   uint64        `json:"sequence,omitempty"`
	Ticket     uint64        `json:"ticket,omitempty"`
	AgeSeconds int64         `json:"age_seconds"`
	// WasReplayed is true if an earlier daemon granted the lock. AgeSeconds then counts from its replay.
	WasReplayed bool `json:"replayed,omitempty"`
	// WasConverted tells a lock with a new sequence number from its process's next one. Only the asking node's own locks have it.
	WasConverted bool `json:"converted,omitempty"`
	// Range is nil unless the lock is a range lock.
	Range *resource.Range `json:"range,omitempty"`
}
