package loftlock

import "time"

// The values of [NodeStatus.State].
const (
	NodeJoining   = "joining"   // not yet a member
	NodeReplaying = "replaying" // a member that adopts the locks of the node's previous daemon
	NodeActive    = "active"    // a member that serves
	NodeSuspended = "suspended" // a member without a valid lease
	NodeDraining  = "draining"  // a member that is leaving
	NodeSilent    = "silent"    // a member that did not answer the status query
	NodeDead      = "dead"      // declared dead and not yet fenced
)

// The values of [NodeStatus.Role].
const (
	RoleServer = "server" // a member that may vote, and that serves as a directory and a master
	RoleWorker = "worker" // a member that only requests locks
)

// ClusterStatus describes every member and every fence in progress. [Client.GetStatus] returns it.
type ClusterStatus struct {
	// Node is the node that collected the status.
	Node uint32 `json:"node"`
	// Epoch rises with each change of membership.
	Epoch uint32 `json:"epoch"`
	// CoordinatorNode is zero if Node knows no coordinator.
	CoordinatorNode uint32 `json:"coordinator_node"`
	// PolicyPaused is set by [Client.PauseRemastering].
	PolicyPaused bool `json:"policy_paused"`
	// Voters lists the node numbers of all voters, and StoppedVoters of those whose daemon was stopped.
	Voters        []uint32 `json:"voters,omitempty"`
	StoppedVoters []uint32 `json:"stopped_voters,omitempty"`
	// Nodes is sorted by node number.
	Nodes []NodeStatus `json:"nodes"`
	// Fences lists the members that are declared dead and still hold their locks.
	Fences []FenceStatus `json:"fences"`
	// Demotions lists the members that were found silent, and whose directory shards the others serve.
	Demotions []DemotionStatus `json:"demotions,omitempty"`
}

// NodeStatus describes one node. [Client.GetNodeStatus] returns it for the connected one.
type NodeStatus struct {
	Node    uint32 `json:"node"`
	Name    string `json:"name"`
	Address string `json:"address"`
	// Incarnation identifies one run of the daemon.
	Incarnation uint64 `json:"incarnation"`
	// State is [NodeActive] or another of those constants.
	State string `json:"state"`
	// Role is RoleServer or RoleWorker. Rack and Site are empty unless they are configured.
	Role string `json:"role"`
	Rack string `json:"rack,omitempty"`
	Site string `json:"site,omitempty"`
	// Version is that of the daemon's program, or empty if it is unknown.
	Version string `json:"version,omitempty"`
	// KeyIDs identifies the daemon's two cluster keys during a rotation, the one that it signs with first. Otherwise it is empty.
	KeyIDs  string `json:"key_ids,omitempty"`
	IsVoter bool   `json:"voter"`
	// CapBytes is the limit of the lock memory.
	CapBytes int64 `json:"cap_bytes"`

	// Load holds memory use, mastered resources and rates. For a node that did
	// not answer it is the last load report, LoadAgeSeconds old, or zero if none is known.
	Load           LoadReport `json:"load"`
	LoadAgeSeconds float64    `json:"load_age_seconds"`

	// Engine is nil if the node did not answer or has not joined.
	Engine *EngineStatistics `json:"engine,omitempty"`
	// Process is nil if the node did not answer.
	Process *ProcessStatus `json:"process,omitempty"`
	// Error says why the node did not answer, or why it has not joined.
	Error string `json:"error,omitempty"`
}

// ProcessStatus describes a daemon's process as the kernel reports it.
type ProcessStatus struct {
	PID               int     `json:"pid"`
	UptimeSeconds     float64 `json:"uptime_seconds"`
	ResidentBytes     int64   `json:"resident_bytes"`
	PeakResidentBytes int64   `json:"peak_resident_bytes"`
	// CPUSeconds is user plus system time.
	CPUSeconds  float64 `json:"cpu_seconds"`
	ClientCount int     `json:"client_count"`
	// BootID identifies the present boot of the daemon's machine.
	BootID string `json:"boot_id,omitempty"`
	// PeerCount is the number of established lock connections to other members.
	PeerCount int `json:"peer_count"`
	// LeaseSeconds is the remaining time of the node's lease; zero if it has expired.
	LeaseSeconds float64 `json:"lease_seconds"`
	// ReplayPIDs lists the previous daemon's clients that have neither replayed their locks nor exited.
	ReplayPIDs []int32 `json:"replay_pids,omitempty"`
	// DrainWaits describes what a drain of the node waits for.
	DrainWaits []string `json:"drain_waits,omitempty"`
	// Mounts lists the node's instances of `loftlock mount`.
	Mounts []MountStatus `json:"mounts,omitempty"`
}

// MountStatus describes one mount and its source.
type MountStatus struct {
	Mountpoint string `json:"mountpoint"`
	// SourceID is the same for the mounts of one file system on all nodes.
	SourceID string `json:"source_id"`
	// HealthySeconds is the time for which the source has answered promptly.
	HealthySeconds float64 `json:"healthy_seconds"`
	// HangSeconds is the time for which it has not answered, or zero if that is under 3 s.
	HangSeconds float64 `json:"hang_seconds"`
	// BlockingSeconds is the longest wait for one of its I/O locks, or zero if that is under 3 s or the mount is idle.
	BlockingSeconds float64 `json:"blocking_seconds"`
	// ChangeCount is the number of changes to the source that are in progress.
	ChangeCount int `json:"change_count"`
	// Diagnosis says why the node is not fenced although requests wait for the hung mount.
	Diagnosis string `json:"diagnosis,omitempty"`
}

// DemotionStatus describes a member that is demoted, or that was demoted repeatedly and owns no directory shards yet.
type DemotionStatus struct {
	Node uint32 `json:"node"`
	Name string `json:"name"`
	// DemotedSince is the time of the demotion on the coordinator's clock. It is zero once the member is promoted.
	DemotedSince time.Time `json:"demoted_since,omitzero"`
	// RecentCount is the number of the member's demotions since it was last stable.
	RecentCount int `json:"recent_count"`
}

// FenceStatus is the progress of one dead member's removal.
type FenceStatus struct {
	Node        uint32 `json:"node"`
	Name        string `json:"name"`
	Incarnation uint64 `json:"incarnation"`
	// Stage names the step that is running or waits for a retry.
	Stage        string `json:"stage"`
	AttemptCount int    `json:"attempt_count"`
	LastError    string `json:"last_error,omitempty"`
}

// LoadReport is one node's description of its own load. [EngineStatistics] explains the fields of the same name.
type LoadReport struct {
	UsedBytes         int64 `json:"used_bytes"`
	PeakBytes         int64 `json:"peak_bytes"`
	MasteredBytes     int64 `json:"mastered_bytes"`
	MasteredResources int64 `json:"mastered_resources"`
	HeldLocks         int64 `json:"held_locks"`
	// SurplusBytes is the part of UsedBytes that a server keeps beyond its effective cap, for its own clients.
	SurplusBytes int64 `json:"surplus_bytes,omitempty"`
	// ClientRate and MasterRate are the operations per second that the node
	// receives from its clients and serves as a master.
	ClientRate int64 `json:"client_rate"`
	MasterRate int64 `json:"master_rate"`
	// MigrationCount is the number of groups that the node has migrated away.
	MigrationCount int64 `json:"migration_count"`
	// RecoveringCount is the number of shards and groups of the node's
	// directory that are not in service. UnmasteredCount is the part of it
	// that waits for memory.
	RecoveringCount int64 `json:"recovering_count"`
	UnmasteredCount int64 `json:"unmastered_count"`
	// NeedsEpoch asks the coordinator for a new epoch, because the node's
	// sequence counter is half used in Epoch.
	NeedsEpoch bool   `json:"needs_epoch,omitempty"`
	Epoch      uint32 `json:"epoch"`
	// DeclinesShards asks the coordinator to give the node no shards, because its clients need its memory.
	DeclinesShards bool `json:"declines_shards,omitempty"`
	// Unreachable lists the member IDs, which are not node numbers, that have acknowledged nothing for the
	// failure timeout although the node has had data for them.
	Unreachable []uint16 `json:"unreachable,omitempty"`
}

// EngineStatistics holds one node's lock counters and gauges. Counters start at
// zero with each incarnation.
type EngineStatistics struct {
	Epoch     uint32 `json:"epoch"`
	Suspended bool   `json:"suspended"`

	CapBytes int64 `json:"cap_bytes"`
	// AdmissionBytes is the part of the cap above which new requests are refused.
	AdmissionBytes int64 `json:"admission_bytes"`
	// UsedBytes is all lock memory, and PeakBytes its highest value so far.
	UsedBytes int64 `json:"used_bytes"`
	PeakBytes int64 `json:"peak_bytes"`
	// These parts of it hold the locks of the node's clients, the groups that it masters, and connections.
	RequesterBytes int64 `json:"requester_bytes"`
	MasteredBytes  int64 `json:"mastered_bytes"`
	BufferBytes    int64 `json:"buffer_bytes"`

	MasteredGroups    int64 `json:"mastered_groups"`
	MasteredResources int64 `json:"mastered_resources"`
	DirectoryEntries  int64 `json:"directory_entries"`
	// BackupShards is the number of other nodes' shards of which the node has a complete backup, and BackupEntries the groups in its copies.
	BackupShards  int64 `json:"backup_shards"`
	BackupEntries int64 `json:"backup_entries"`
	// HeldLocks and PendingRequests count those of the node's clients.
	HeldLocks       int64 `json:"held_locks"`
	PendingRequests int64 `json:"pending_requests"`

	// OperationCount counts the clients' locks, conversions and releases, one per resource.
	OperationCount uint64 `json:"operation_count"`
	// LocalGrantCount and RemoteGrantCount count grants to this node's clients
	// by the location of the master.
	LocalGrantCount  uint64 `json:"local_grant_count"`
	RemoteGrantCount uint64 `json:"remote_grant_count"`
	LookupCount      uint64 `json:"lookup_count"`
	// RefusedCount counts memory refusals, DeadlockCount victims, and ReclaimCount requests to release a lock.
	RefusedCount  uint64 `json:"refused_count"`
	DeadlockCount uint64 `json:"deadlock_count"`
	ReclaimCount  uint64 `json:"reclaim_count"`

	// Migrations counts the groups that this node migrated away, by trigger:
	// affinity, memory, balance, load, drain or operator.
	Migrations map[string]uint64 `json:"migrations"`
	// MigrationPauseNanoseconds sums the time for which those groups were frozen.
	MigrationPauseNanoseconds int64 `json:"migration_pause_ns"`
	PolicyPaused              bool  `json:"policy_paused"`

	RebuiltGroupCount uint64 `json:"rebuilt_group_count"`
	// [LoadReport] explains RecoveringCount and UnmasteredCount.
	RecoveringCount int64 `json:"recovering_count"`
	UnmasteredCount int64 `json:"unmastered_count"`
	// RecoveryNanoseconds is the time from the last view that removed a member
	// to the end of this node's part of the recovery; zero while that runs.
	RecoveryNanoseconds int64 `json:"recovery_ns"`

	// TakeoverCount counts the groups that the node, as their directory, has taken from a demoted master.
	TakeoverCount uint64 `json:"takeover_count"`
	// AwaitedGroups counts the groups in which the node's clients wait for a demoted master, PartialGroups those that
	// the node serves without a demoted node's locks, and ParkedRequests the requests that it keeps until a silent node answers.
	AwaitedGroups  int64 `json:"awaited_groups"`
	PartialGroups  int64 `json:"partial_groups"`
	ParkedRequests int64 `json:"parked_requests"`

	// HotGroups is empty unless the caller is an operator.
	HotGroups []HotGroup `json:"hot_groups,omitempty"`
}

// HotGroup is one of the busiest groups that a node masters.
type HotGroup struct {
	Lockspace string `json:"lockspace"`
	// Pattern is the group's name with '#' for each removed digit.
	Pattern string `json:"pattern"`
	// Rate is in operations per second.
	Rate float64 `json:"rate"`
}
