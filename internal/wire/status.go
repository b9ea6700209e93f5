package wire

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// The values of NodeStatus.State.
const (
	NodeJoining   = "joining"   // not yet a member
	NodeReplaying = "replaying" // a member that adopts the locks of the node's previous daemon
	NodeActive    = "active"    // a member that serves
	NodeSuspended = "suspended" // a member without a valid lease
	NodeDraining  = "draining"  // a member that is leaving
	NodeSilent    = "silent"    // a member that did not answer the status query
	NodeDead      = "dead"      // declared dead and not yet fenced
)

// The values of NodeStatus.Role.
const (
	RoleServer = "server" // a member that may vote, and that serves as a directory and a master
	RoleWorker = "worker" // a member that only requests locks
)

// ClusterStatus answers AdminStatus.
type ClusterStatus struct {
	// Node is the node that collected the status.
	Node  uint32 `json:"node"`
	Epoch uint32 `json:"epoch"`
	// CoordinatorNode is zero if Node knows no coordinator.
	CoordinatorNode uint32 `json:"coordinator_node"`
	PolicyPaused    bool   `json:"policy_paused"`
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

// NodeStatus answers AdminNode, and describes one member in a ClusterStatus.
type NodeStatus struct {
	Node        uint32 `json:"node"`
	Name        string `json:"name"`
	Address     string `json:"address"`
	Incarnation uint64 `json:"incarnation"`
	State       string `json:"state"`
	// Role is RoleServer or RoleWorker. Rack and Site are empty unless they are configured.
	Role string `json:"role"`
	Rack string `json:"rack,omitempty"`
	Site string `json:"site,omitempty"`
	// Version is that of the daemon's program, or empty if it is unknown.
	Version string `json:"version,omitempty"`
	// KeyIDs identifies the daemon's two cluster keys during a rotation, the one that it signs with first. Otherwise it is empty.
	KeyIDs   string `json:"key_ids,omitempty"`
	IsVoter  bool   `json:"voter"`
	CapBytes int64  `json:"cap_bytes"`

	// Load holds memory use, mastered resources and rates. For a node that did
	// not answer it is the last load report, LoadAgeSeconds old, or zero if none is known.
	Load           view.LoadReport `json:"load"`
	LoadAgeSeconds float64         `json:"load_age_seconds"`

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
	// DrainWaits describes what a drain of the node waits for.
	DrainWaits []string `json:"drain_waits,omitempty"`
	// ReplayPIDs lists the previous daemon's clients that have neither replayed their locks nor exited.
	ReplayPIDs []int32 `json:"replay_pids,omitempty"`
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
