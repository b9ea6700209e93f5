package view

import "time"

// LoadReport is one node's description of its own load. It is a hint: safety
// never depends on its age.
type LoadReport struct {
	UsedBytes         int64 `json:"used_bytes"`
	PeakBytes         int64 `json:"peak_bytes"`
	MasteredBytes     int64 `json:"mastered_bytes"`
	MasteredResources int64 `json:"mastered_resources"`
	HeldLocks         int64 `json:"held_locks"`
	// SurplusBytes is the part of UsedBytes that is beyond the node's effective cap, and that no other node would have to hold.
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
	// Unreachable lists the members that have acknowledged nothing for the
	// failure timeout although the node has had data for them.
	Unreachable []MemberID `json:"unreachable,omitempty"`
}

// LoadSample is the report of Member as it was Age ago.
type LoadSample struct {
	Member MemberID
	Age    time.Duration
	Report LoadReport
}

// ClusterLoad is the coordinator's summary of the latest reports. The totals
// cover the members that have reported; CapBytes leaves out draining members.
type ClusterLoad struct {
	MemberCount   int
	CapBytes      int64
	UsedBytes     int64
	MasteredBytes int64
	MasterRate    int64
	// RemoteMasteredBytes is the part of MasteredBytes outside the primary site.
	RemoteMasteredBytes int64 `json:",omitempty"`
	// Samples holds the reports of a few random members.
	Samples []LoadSample
}

// CountEffectiveBytes returns the usage that counts against the node's effective cap.
func (r *LoadReport) CountEffectiveBytes() int64 { return r.UsedBytes - r.SurplusBytes }
