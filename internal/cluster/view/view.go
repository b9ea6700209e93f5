// Package view defines the cluster state that membership publishes and the
// lock engine consumes: members, directory shards and load figures.
package view

import (
	"sort"
)

const (
	// CounterBits is the width of the counter in a sequence number. The bits
	// above it hold the epoch.
	CounterBits = 33
	// MaxEpoch is the largest epoch that fits in a positive 63-bit sequence number.
	MaxEpoch = 1<<(63-CounterBits) - 1

	// MaxMemberCount bounds the servers and workers of a cluster.
	MaxMemberCount = 4096

	// DefaultShardCount is the number of directory shards of a new cluster.
	DefaultShardCount = 4096
)

// MemberID identifies one incarnation of one node. It is never zero. IDs are assigned in a cycle.
type MemberID uint16

const (
	// MinIDReuseDistance is the least advance of View.LastMemberID from a member's removal to the reuse of its ID.
	MinIDReuseDistance MemberID = 1 << 15
	// IDSweepDistance is the advance at which an engine deletes the records of removed members that it still has.
	IDSweepDistance = MinIDReuseDistance / 8
)

// Member is one incarnation of a node that has joined and has not been fenced.
type Member struct {
	ID          MemberID `json:"id"`
	Node        uint32   `json:"node"` // the node's configured number, from 1
	Name        string   `json:"name"`
	Incarnation uint64   `json:"incarnation"`
	Address     string   `json:"address"`
	CapBytes    int64    `json:"cap_bytes"`
	Role        Role     `json:"role,omitempty"`
	// Rack and Site are the member's failure domains. Without a rack it is a rack of its own, and without a site it is in the primary site.
	Rack string `json:"rack,omitempty"`
	Site string `json:"site,omitempty"`
	// Draining is set on a member that gives up its shards and groups in order to leave.
	Draining bool `json:"draining,omitempty"`
	// DemotedEpoch and PromotedEpoch are the epochs of the member's last demotion and promotion, or zero.
	// For a worker they are versions of the worker table.
	DemotedEpoch  uint32 `json:"demoted_epoch,omitempty"`
	PromotedEpoch uint32 `json:"promoted_epoch,omitempty"`
	// Successor, unless it is zero, is the next daemon of the same node. This member, its predecessor,
	// has exited and is demoted for good. It stays in the view until the successor has adopted its locks.
	Successor MemberID `json:"successor,omitempty"`
	// ReplayEndVersion is the version of the worker table that removed a worker's predecessor, or zero.
	ReplayEndVersion uint32 `json:"replay_end_version,omitempty"`
}

// IsDemoted reports whether the member has been found silent. It keeps its locks, but its shards
// have passed to the others, and they may take over the groups that it masters.
func (m *Member) IsDemoted() bool { return m.DemotedEpoch > m.PromotedEpoch }

// IsWorker reports whether the member only requests locks.
func (m *Member) IsWorker() bool { return m.Role == RoleWorker }

// Shard is the assignment of one directory shard.
type Shard struct {
	Owner MemberID
	// Epoch is the epoch of the view that assigned the shard to Owner.
	Epoch uint32
}

// View is one committed membership. A published View is immutable. Every change of the servers or shards has a higher
// Epoch, and every change of the workers a higher Workers.Version. Both come from one prefix of the membership log,
// and a node may skip views.
type View struct {
	Epoch       uint32
	GroupDigits int
	// Members holds the servers, sorted by ID. A member that is declared dead stays in it until it is fenced.
	Members []Member
	// Shards has a power-of-two length that is fixed when the cluster is created.
	Shards []Shard
	// Backups has the length of Shards, or is empty if the cluster keeps no backups.
	Backups []Backup `json:",omitempty"`
	// LostCapBytes sums the caps of the fenced servers with a rack that have not been replaced. Their
	// groups are in the memory reserve, which is smaller by that much until the locks fit beside a whole one.
	// It also has the growth of the reserve that a join has caused, and for which the locks leave no room.
	LostCapBytes int64 `json:",omitempty"`
	// LastMemberID is the ID of the last server or worker that has joined.
	LastMemberID MemberID `json:",omitempty"`
	// Workers is complete on a server. A worker needs only the result of WorkerTable.Select.
	Workers WorkerTable `json:",omitzero"`
}

// WithWorkers returns a view of the same epoch with another worker table. It shares the slices of v.
func (v *View) WithWorkers(workers WorkerTable) *View {
	next := *v
	next.Workers = workers
	return &next
}

// FindMember returns the server or worker with the given id, or nil.
func (v *View) FindMember(id MemberID) *Member {
	index := sort.Search(len(v.Members), func(index int) bool { return v.Members[index].ID >= id }) // slices.BinarySearchFunc copies each member
	if index == len(v.Members) || v.Members[index].ID != id {
		return v.Workers.Find(id)
	}
	return &v.Members[index]
}

// FindNode returns the server or worker that is the current incarnation of node, or nil.
func (v *View) FindNode(node uint32) *Member {
	for index := range v.Members {
		if v.Members[index].Node == node && v.Members[index].Successor == 0 {
			return &v.Members[index]
		}
	}
	return v.Workers.FindNode(node)
}

// FindPredecessor returns the server or worker that successor has replaced, or nil.
func (v *View) FindPredecessor(successor MemberID) *Member {
	for index := range v.Members {
		if v.Members[index].Successor == successor {
			return &v.Members[index]
		}
	}
	return v.Workers.FindPredecessor(successor)
}
