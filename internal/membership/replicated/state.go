// Package replicated defines the state that the voters replicate, and the changes that lead from one state to the next.
package replicated

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

const (
	maxShardCount = 1 << 16
	// maxVoterCount allows for one replacement beside five voters.
	maxVoterCount = 6
)

// Peer is a node and the address at which it accepts connections.
type Peer struct {
	// Node is zero if only the address is known.
	Node    uint32 `json:"node"`
	Address string `json:"address"`
}

// FailureHistory is what a node's next admission depends on. It is replicated and immutable.
type FailureHistory struct {
	// EarlyFailureCount is the number of the node's consecutive incarnations that have failed early.
	EarlyFailureCount int `json:"early_failure_count,omitempty"`
	// UnreachedNodes is detector.Death.UnreachedNodes.
	UnreachedNodes []uint32 `json:"unreached_nodes,omitempty"`
}

// stage is the committed progress of a member's removal. It only advances.
type stage uint8

// The values of Stage.
const (
	StageAlive  stage = iota
	StageDead         // declared dead; waits for the fence
	StageFenced       // waits for post_fence_command
)

// Record is the replicated state of one member.
type Record struct {
	view.Member
	FailureTimeout time.Duration `json:"failure_timeout"`
	JoinVersion    uint64        `json:"join_version"`
	JoinEpoch      uint32        `json:"join_epoch,omitempty"`
	Stage          stage         `json:"stage,omitempty"`
	// Release is the version of the member's program, for display.
	Release string `json:"release,omitempty"`
	// KeyIDs identifies the member's cluster keys during a rotation, for display.
	KeyIDs string `json:"key_ids,omitempty"`
	// IsIdle says that the member holds no lock and accepts no lease; see shutdown.go.
	IsIdle bool `json:"idle,omitempty"`
	// IsReplaceable says that the daemon can have a successor, for which the coordinator waits after its exit.
	IsReplaceable bool        `json:"replaceable,omitempty"`
	Predecessor   Predecessor `json:"predecessor,omitzero"`
	// QuickRestartCount counts the successions since a daemon of the node was last established.
	QuickRestartCount int `json:"quick_restart_count,omitempty"`
	// RecentDemotionCount is reset once the member has not been demoted for a while.
	RecentDemotionCount int `json:"recent_demotion_count,omitempty"`
	// DemotionUnixMilli is the wall time of the demotion while the member is demoted. It is only for display.
	DemotionUnixMilli int64 `json:"demotion_unix_milli,omitempty"`
	// Cause says why the member was declared dead.
	Cause string `json:"cause,omitempty"`
	// History is set with Cause, unless it is empty.
	History *FailureHistory `json:"history,omitempty"`
	// AgentTimeout is not zero if a fence agent may have been started against the member.
	AgentTimeout time.Duration `json:"agent_timeout,omitempty"`
	// FencedSuccessor is the later incarnation of the node that the quorum needed when an agent was started, or zero.
	FencedSuccessor uint64 `json:"fenced_successor,omitempty"`
	// Host is zero in what the coordinator sends to members.
	Host HostID `json:"host,omitzero"`
	// Fence may hold secrets. It is nil in what the coordinator sends to members.
	Fence *fence.Config `json:"fence,omitempty"`
}

// HostID has the hashes of a machine's boot ID and product UUID. One that is unknown is zero.
type HostID struct {
	Boot    uint64 `json:"boot,omitempty"`
	Product uint64 `json:"product,omitempty"`
}

// Predecessor is an exited daemon whose locks the node's present one is adopting.
type Predecessor struct {
	view.Member
	FailureTimeout time.Duration `json:"failure_timeout"`
	JoinVersion    uint64        `json:"join_version,omitempty"`
	JoinEpoch      uint32        `json:"join_epoch,omitempty"`
}

// HasPredecessor reports whether the view has a second member for the node.
func (r *Record) HasPredecessor() bool { return r.Predecessor.ID != 0 }

// HasIncarnation reports whether incarnation is that of the member or of its predecessor.
func (r *Record) HasIncarnation(incarnation uint64) bool {
	return r.Incarnation == incarnation || r.HasPredecessor() && r.Predecessor.Incarnation == incarnation
}

// HasSameView reports whether r and other differ in nothing that a view shows.
func (r *Record) HasSameView(other *Record) bool {
	return r.Member == other.Member && r.Predecessor == other.Predecessor
}

// GetPeer returns the member's node and address.
func (r *Record) GetPeer() Peer { return Peer{Node: r.Node, Address: r.Address} }

// GetFenceTarget returns the member as the target of fence programs. The record must have its secrets.
func (r *Record) GetFenceTarget() fence.Target {
	return fence.Target{Node: r.Node, Name: r.Name, Address: r.Address, Incarnation: r.Incarnation, MachineID: r.Fence.MachineID}
}

// IsUnstable reports whether the member has been demoted repeatedly. It owns no shards while a stable member can.
func (r *Record) IsUnstable() bool { return r.RecentDemotionCount > 1 }

// Voter is one appointment of a node to the Raft group.
type Voter struct {
	Peer
	// ID is the Raft ID. Each appointment has a new and higher one.
	ID uint64 `json:"id"`
	// Incarnation was appointed. It alone knows that ID has no history, and may
	// start with an empty log. It is zero for an initial voter.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// IsStopped is set from an orderly stop of the daemon until it joins again. Its silence is no failure.
	IsStopped bool `json:"stopped,omitempty"`
	// Rack and Site are those of the node's last member.
	Rack string `json:"rack,omitempty"`
	Site string `json:"site,omitempty"`
}

// NewVoterID returns the ID of the voter that the given state version appoints.
func NewVoterID(version uint64, discriminator uint32) uint64 {
	return version<<32 | uint64(discriminator)
}

// GetQuorumSize returns the number of voters that are a majority of voterCount.
func GetQuorumSize(voterCount int) int { return voterCount/2 + 1 }

// GetAppointmentVersion returns the state version that appointed voterID.
func GetAppointmentVersion(voterID uint64) uint64 { return voterID >> 32 }

// FindVoter returns the voter with the given Raft ID, or nil.
func FindVoter(voters []Voter, id uint64) *Voter {
	return FindFirst(voters, func(v *Voter) bool { return v.ID == id })
}

// FindVoterOfNode returns the voter on node, or nil.
func FindVoterOfNode(voters []Voter, node uint32) *Voter {
	return FindFirst(voters, func(v *Voter) bool { return v.Node == node })
}

// FindFirst returns a pointer to the first of items that matches, or nil.
func FindFirst[T any](items []T, matches func(*T) bool) *T {
	for index := range items {
		if matches(&items[index]) {
			return &items[index]
		}
	}
	return nil
}

// Header is the part of the state that every change carries in full.
type Header struct {
	// Version counts changes. Epoch rises only with those that alter the servers or the shards.
	Version uint64 `json:"version"`
	Epoch   uint32 `json:"epoch"`
	// WorkerVersion is the version of the worker table. It rises only with the changes that alter that table.
	WorkerVersion uint32 `json:"worker_version,omitempty"`
	// WorkerExitCount counts the changes that have removed or replaced a worker. See view.View.GetClockRange.
	WorkerExitCount uint32 `json:"worker_exit_count,omitempty"`
	// ExpiredVersion is the last version whose departures no rule needs any more; see MinDepartureCount.
	ExpiredVersion uint64 `json:"expired_version,omitempty"`
	// RestartVersion is the version of the first join after the whole cluster was down.
	RestartVersion uint64        `json:"restart_version"`
	LastMemberID   view.MemberID `json:"last_member_id"`
	GroupDigits    int           `json:"group_digits"`
	PolicyPaused   bool          `json:"policy_paused,omitempty"`
	// LostCapBytes is that of the view.
	LostCapBytes int64 `json:"lost_cap_bytes,omitempty"`
	// VoterCount is the number of voters that the coordinator maintains.
	VoterCount int     `json:"voter_count"`
	Voters     []Voter `json:"voters"`
	// PreviousVoters is set from a change of Voters until the next change.
	// Until that one commits, a voter may still act on the previous list.
	PreviousVoters []Voter `json:"previous_voters,omitempty"`
}

// NeedsEpochForWorkers reports whether the worker table of h can follow that of previous only with a higher epoch.
func (h *Header) NeedsEpochForWorkers(previous *Header) bool {
	newTable := func(h *Header) view.WorkerTable {
		return view.WorkerTable{}.Apply(view.WorkerDelta{Version: h.WorkerVersion, ExitCount: h.WorkerExitCount})
	}
	return newTable(h).NeedsEpoch(newTable(previous))
}

// HasRetired reports whether voterID was appointed and can no longer be part of a quorum.
func (h *Header) HasRetired(voterID uint64) bool {
	return h.Version >= GetAppointmentVersion(voterID) &&
		FindVoter(h.Voters, voterID) == nil && FindVoter(h.PreviousVoters, voterID) == nil
}

// ListStoppedVoters returns the voters whose daemons were stopped.
func (h *Header) ListStoppedVoters() []Voter {
	return slices.DeleteFunc(slices.Clone(h.Voters), func(v Voter) bool { return !v.IsStopped })
}

// IsQuorumStopped reports whether the voters that have not been stopped are too few for a quorum.
func (h *Header) IsQuorumStopped() bool {
	runningCount := 0
	for index := range h.Voters {
		if !h.Voters[index].IsStopped {
			runningCount++
		}
	}
	return runningCount < GetQuorumSize(len(h.Voters))
}

// IsConfiguredVoter reports whether node is one of those that a new cluster makes its voters.
func (h *Header) IsConfiguredVoter(node uint32) bool { return node <= uint32(h.VoterCount) }

// State is what Raft replicates. A state and its slices are immutable, except for that of a Mirror.
type State struct {
	Header
	// Members has the servers, and Workers the workers. Both are sorted by ID, and have no ID or node in common.
	Members []Record    `json:"members"`
	Workers []Record    `json:"workers,omitempty"`
	Shards  ShardTable  `json:"shards"`
	Backups BackupTable `json:"backups,omitempty"`
	// Departures has the removed servers, and WorkerDepartures the removed workers. The oldest are first.
	Departures       []Departure `json:"departures,omitempty"`
	WorkerDepartures []Departure `json:"worker_departures,omitempty"`
	// RetiredIDs has the IDs of removed members that the present cycle skips; see view.MinIDReuseDistance.
	RetiredIDs []view.MemberID `json:"retired_ids,omitempty"`
}

// Change leads from the state with Version-1 to the one with Version. It holds
// results, not commands, so that different releases cannot apply it differently.
type Change struct {
	Header
	// Members has the added and modified servers and workers, sorted by ID.
	Members     []Record       `json:"members,omitempty"`
	Departures  []Departure    `json:"departures,omitempty"`
	Moves       MoveList       `json:"moves,omitempty"`
	BackupMoves BackupMoveList `json:"backup_moves,omitempty"`
}

// SearchMember returns the index at which members, sorted by ID, has or would have id.
func SearchMember(members []Record, id view.MemberID) (index int, found bool) {
	return sort.Find(len(members), func(index int) int { return cmp.Compare(id, members[index].ID) }) // It copies no Record.
}

// DeleteMember removes the member with id from members, which is sorted by ID, if it is there.
func DeleteMember(members []Record, id view.MemberID) []Record {
	if index, found := SearchMember(members, id); found {
		return slices.Delete(members, index, index+1)
	}
	return members
}

// FindMember returns the server or worker with the given id, or nil.
func (s *State) FindMember(id view.MemberID) *Record {
	for _, records := range [...][]Record{s.Members, s.Workers} {
		if index, found := SearchMember(records, id); found {
			return &records[index]
		}
	}
	return nil
}

// FindNode returns the server or worker that is the current incarnation of node, or nil.
func (s *State) FindNode(node uint32) *Record {
	return s.FindRecord(func(r *Record) bool { return r.Node == node })
}

// FindRecord returns the first server, or else the first worker, that matches, or nil.
func (s *State) FindRecord(matches func(*Record) bool) *Record {
	if server := FindFirst(s.Members, matches); server != nil {
		return server
	}
	return FindFirst(s.Workers, matches)
}

// AllRecords returns the servers, and then the workers.
func (s *State) AllRecords() iter.Seq[*Record] {
	return func(yield func(*Record) bool) { s.FindRecord(func(r *Record) bool { return !yield(r) }) }
}

// CountMembers returns the number of servers and workers.
func (s *State) CountMembers() int { return len(s.Members) + len(s.Workers) }

// GetRecords returns the field of s that has the members with the given role.
func (s *State) GetRecords(role view.Role) *[]Record {
	if role == view.RoleWorker {
		return &s.Workers
	}
	return &s.Members
}

// IsSuspended reports whether the cluster has reached step 2.
func (s *State) IsSuspended() bool {
	isDraining := func(member *Record) bool { return member.Stage == StageAlive && member.Draining }
	return s.IsQuorumStopped() && s.FindRecord(isDraining) == nil
}

// ListViewMembers returns the members of records and their predecessors, sorted by ID.
func ListViewMembers(records []Record) []view.Member {
	members := make([]view.Member, 0, len(records))
	for index := range records {
		members = append(members, records[index].Member)
		if records[index].HasPredecessor() {
			members = append(members, records[index].Predecessor.Member)
		}
	}
	slices.SortFunc(members, func(a, b view.Member) int { return cmp.Compare(a.ID, b.ID) })
	return members
}

// RemoveSecrets returns a copy of records without the fence configurations and host IDs.
func RemoveSecrets(records []Record) []Record {
	records = slices.Clone(records)
	for index := range records {
		records[index].Fence, records[index].Host = nil, HostID{}
	}
	return records
}
