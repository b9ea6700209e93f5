package wire

// EngineStatistics holds one node's lock counters and gauges. Counters start at
// zero with each incarnation.
type EngineStatistics struct {
	Epoch     uint32 `json:"epoch"`
	Suspended bool   `json:"suspended"`

	CapBytes       int64 `json:"cap_bytes"`
	AdmissionBytes int64 `json:"admission_bytes"`
	UsedBytes      int64 `json:"used_bytes"`
	PeakBytes      int64 `json:"peak_bytes"`
	RequesterBytes int64 `json:"requester_bytes"`
	MasteredBytes  int64 `json:"mastered_bytes"`
	BufferBytes    int64 `json:"buffer_bytes"`

	MasteredGroups    int64 `json:"mastered_groups"`
	MasteredResources int64 `json:"mastered_resources"`
	DirectoryEntries  int64 `json:"directory_entries"`
	BackupShards      int64 `json:"backup_shards"`
	BackupEntries     int64 `json:"backup_entries"`
	HeldLocks         int64 `json:"held_locks"`
	PendingRequests   int64 `json:"pending_requests"`

	// OperationCount counts the clients' locks, conversions and releases, one per resource.
	OperationCount uint64 `json:"operation_count"`
	// LocalGrantCount and RemoteGrantCount count grants to this node's clients
	// by the location of the master.
	LocalGrantCount  uint64 `json:"local_grant_count"`
	RemoteGrantCount uint64 `json:"remote_grant_count"`
	LookupCount      uint64 `json:"lookup_count"`
	RefusedCount     uint64 `json:"refused_count"`
	DeadlockCount    uint64 `json:"deadlock_count"`
	ReclaimCount     uint64 `json:"reclaim_count"`

	// Migrations counts the groups that this node migrated away, by trigger:
	// affinity, memory, balance, load, drain or operator.
	Migrations map[string]uint64 `json:"migrations"`
	// MigrationPauseNanoseconds sums the time for which those groups were frozen.
	MigrationPauseNanoseconds int64 `json:"migration_pause_ns"`
	PolicyPaused              bool  `json:"policy_paused"`

	RebuiltGroupCount uint64 `json:"rebuilt_group_count"`
	RecoveringCount   int64  `json:"recovering_count"`
	UnmasteredCount   int64  `json:"unmastered_count"`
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

	HotGroups []HotGroup `json:"hot_groups,omitempty"`
}

// HotGroup is one of the busiest groups that a node masters.
type HotGroup struct {
	Lockspace string `json:"lockspace"`
	// Pattern is the group's name with '#' for each removed digit.
	Pattern string  `json:"pattern"`
	Rate    float64 `json:"rate"`
}
