package engine

import (
	"math"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

type counters struct {
	operationCount, masterOperationCount     uint64
	localGrantCount, remoteGrantCount        uint64
	lookupCount, refusedCount, deadlockCount uint64
	reclaimCount, rebuiltGroupCount          uint64
	migrationCounts                          [placement.TriggerCount]uint64
	migrationPause                           time.Duration

	heldLocks, reclaimableLocks, masteredGroups int64

	clientRate, masterRate rate
	ratesUpdatedAt         time.Duration
	lastActiveAt           time.Duration
}

// rate is the growth per second of a counter, smoothed over about a second.
type rate struct {
	perSecond float64
	lastCount uint64
}

func (r *rate) get() int64 { return int64(r.perSecond + 0.5) }

// update reports whether the counter has grown.
func (r *rate) update(count uint64, elapsed time.Duration) bool {
	growth := count - r.lastCount
	weight := 1 - math.Exp2(-2*elapsed.Seconds())
	r.perSecond += weight * (float64(growth)/elapsed.Seconds() - r.perSecond)
	r.lastCount = count
	return growth > 0
}

func (e *Engine) updateRates() {
	c := &e.counters
	elapsed := e.now - c.ratesUpdatedAt
	if elapsed <= 0 {
		return
	}
	hasClientWork, hasMasterWork := c.clientRate.update(c.operationCount, elapsed), c.masterRate.update(c.masterOperationCount, elapsed)
	if c.ratesUpdatedAt = e.now; hasClientWork || hasMasterWork || len(e.transitions) > 0 || len(e.queries) > 0 || e.countRecovering() > 0 {
		c.lastActiveAt = e.now
	}
}

// countUnmastered returns the number of the directory's shards and groups that wait for memory.
func (e *Engine) countUnmastered() int64 {
	count := e.directory.unmasteredCount
	if e.directory.incompleteCount > 0 {
		for _, shard := range e.directory.shards {
			if shard.wasTooLarge {
				count++
			}
		}
	}
	return int64(count)
}

// GetLoadReport returns the report that the node's lease renewal carries.
func (e *Engine) GetLoadReport() view.LoadReport {
	var migrationCount uint64
	for _, count := range e.counters.migrationCounts {
		migrationCount += count
	}
	return view.LoadReport{
		UsedBytes:         e.getUsedBytes(),
		PeakBytes:         e.memory.peakBytes,
		MasteredBytes:     toBytes(e.memory.masteredCells),
		MasteredResources: int64(e.table.CountResources()),
		HeldLocks:         e.counters.heldLocks,
		ClientRate:        e.counters.clientRate.get(),
		MasterRate:        e.counters.masterRate.get(),
		MigrationCount:    int64(migrationCount),
		RecoveringCount:   int64(e.countRecovering()),
		UnmasteredCount:   e.countUnmastered(),
		NeedsEpoch:        e.links.Clock&counterMask > counterMask/2,
		Epoch:             e.view.Epoch,
		Unreachable:       e.findUnreachablePeers(),
	}
}

// GetStatistics returns the node's counters and gauges.
func (e *Engine) GetStatistics() wire.EngineStatistics {
	c := &e.counters
	migrations := make(map[string]uint64)
	for trigger := placement.TriggerNone + 1; trigger < placement.TriggerCount; trigger++ {
		migrations[trigger.String()] = c.migrationCounts[trigger]
	}
	return wire.EngineStatistics{
		Epoch:                     e.view.Epoch,
		Suspended:                 !e.canServe(),
		CapBytes:                  e.config.CapBytes,
		AdmissionBytes:            e.memory.watermarks.Admission,
		UsedBytes:                 e.getUsedBytes(),
		PeakBytes:                 e.memory.peakBytes,
		RequesterBytes:            toBytes(e.memory.requesterCells),
		MasteredBytes:             toBytes(e.memory.masteredCells),
		BufferBytes:               e.getBufferBytes(),
		MasteredGroups:            c.masteredGroups,
		MasteredResources:         int64(e.table.CountResources()),
		DirectoryEntries:          int64(e.directory.countEntries()),
		HeldLocks:                 c.heldLocks,
		PendingRequests:           int64(e.requests.Len()),
		OperationCount:            c.operationCount,
		LocalGrantCount:           c.localGrantCount,
		RemoteGrantCount:          c.remoteGrantCount,
		LookupCount:               c.lookupCount,
		RefusedCount:              c.refusedCount,
		DeadlockCount:             c.deadlockCount,
		ReclaimCount:              c.reclaimCount,
		Migrations:                migrations,
		MigrationPauseNanoseconds: int64(c.migrationPause),
		PolicyPaused:              e.policy.isPaused,
		RebuiltGroupCount:         c.rebuiltGroupCount,
		RecoveringCount:           int64(e.countRecovering()),
		UnmasteredCount:           e.countUnmastered(),
		RecoveryNanoseconds:       int64(e.purge.recoveryTime),
		HotGroups:                 e.describeHotGroups(),
	}
}
