package engine

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// GetLoadReport returns the report that the node's lease renewal carries.
func (e *Engine) GetLoadReport() view.LoadReport {
	host := e.node
	report := view.LoadReport{
		UsedBytes:         host.Memory.GetUsedBytes(),
		SurplusBytes:      min(host.GetUsedSurplus(), host.Memory.GetUsedBytes()),
		PeakBytes:         host.Memory.PeakBytes,
		MasteredBytes:     store.ToBytes(host.Memory.MasteredCells),
		MasteredResources: int64(e.master.Table.CountResources()),
		HeldLocks:         e.requester.Counters.HeldLocks,
		ClientRate:        host.Activity.Client.Get(),
		MasterRate:        host.Activity.Master.Get(),
		RecoveringCount:   int64(e.recovery.CountRecovering()),
		UnmasteredCount:   int64(e.directory.CountUnmastered()),
		NeedsEpoch:        host.NeedsEpoch(),
		Epoch:             host.View.Epoch,
		DeclinesShards:    host.Memory.ShardlessCells != 0,
	}
	for _, count := range e.master.Counters.MigrationCounts {
		report.MigrationCount += int64(count)
	}
	// A peer counts as unreachable only if this node has been able to receive throughout.
	if since := host.Now - host.FailureTimeout - idleHousekeepingInterval; host.CanServe() && host.LeasedSince < since {
		report.Unreachable = host.Network.ListSilentPeers(since)
	}
	return report
}

// CountRequesterBytes returns the lock memory of the node's own clients.
func (e *Engine) CountRequesterBytes() int64 { return store.ToBytes(e.node.Memory.RequesterCells) }

// GetStatistics returns the node's counters and gauges.
func (e *Engine) GetStatistics() wire.EngineStatistics {
	memory, requests, groups := &e.node.Memory, &e.requester.Counters, &e.master.Counters
	migrations := make(map[string]uint64)
	for trigger := placement.TriggerNone + 1; trigger < placement.TriggerCount; trigger++ {
		migrations[trigger.String()] = groups.MigrationCounts[trigger]
	}
	backupShardCount, copiedEntryCount := e.directory.CountBackups()
	return wire.EngineStatistics{
		Epoch:                     e.node.View.Epoch,
		Suspended:                 !e.node.CanServe(),
		CapBytes:                  memory.CapBytes,
		AdmissionBytes:            memory.Admission,
		UsedBytes:                 memory.GetUsedBytes(),
		PeakBytes:                 memory.PeakBytes,
		RequesterBytes:            e.CountRequesterBytes(),
		MasteredBytes:             store.ToBytes(memory.MasteredCells),
		BufferBytes:               memory.GetBufferBytes(),
		MasteredGroups:            groups.GroupCount,
		MasteredResources:         int64(e.master.Table.CountResources()),
		DirectoryEntries:          int64(e.directory.CountEntries() - copiedEntryCount),
		BackupShards:              int64(backupShardCount),
		BackupEntries:             int64(copiedEntryCount),
		HeldLocks:                 requests.HeldLocks,
		PendingRequests:           int64(e.requester.CountRequests()),
		OperationCount:            e.node.Activity.Client.Count,
		LocalGrantCount:           requests.LocalGrantCount + requests.DelegatedGrantCount,
		RemoteGrantCount:          requests.RemoteGrantCount,
		LookupCount:               requests.LookupCount,
		RefusedCount:              requests.RefusedCount,
		DeadlockCount:             requests.DeadlockCount,
		ReclaimCount:              requests.ReclaimCount,
		Migrations:                migrations,
		MigrationPauseNanoseconds: int64(groups.MigrationPause),
		PolicyPaused:              e.rebalancer.IsPaused,
		RebuiltGroupCount:         groups.RebuiltCount,
		RecoveringCount:           int64(e.recovery.CountRecovering()),
		UnmasteredCount:           int64(e.directory.CountUnmastered()),
		RecoveryNanoseconds:       int64(e.recovery.Duration),
		TakeoverCount:             e.directory.TakeoverCount,
		AwaitedGroups:             int64(e.requester.Inquirer.CountAwaitedGroups()),
		PartialGroups:             int64(e.master.CountPartial()),
		ParkedRequests:            int64(e.master.Parked.CountSilentWaits()),
		HotGroups:                 e.rebalancer.ListHotGroups(),
	}
}
