package lockfs

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// The searches of /proc during a drain are minUserScanInterval apart, or userScanIntervalFactor times their duration.
const (
	minUserScanInterval    = 100 * time.Millisecond
	userScanIntervalFactor = 10
)

// jobTracker finds the processes that use the mount, which a drain lets take further locks.
type jobTracker struct {
	mutex sync.Mutex
	// callTimes has the boot time of each thread's last request, except for counters.lastThreadID.
	callTimes map[uint32]time.Duration
	// userPIDs have a file open, which they may have inherited. They are valid if hasUsers.
	userPIDs             []int32
	hasUsers, isScanning bool
	nextScanTime         time.Duration
}

func (t *jobTracker) addCall(threadID uint32, callTime time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.callTimes == nil {
		t.callTimes = map[uint32]time.Duration{}
	}
	t.callTimes[threadID] = callTime
}

// expireJobs precedes each status.
func (t *jobTracker) expireJobs(isDraining bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	minTime := boottime.Now() - mountlink.MinIdleTime
	maps.DeleteFunc(t.callTimes, func(_ uint32, callTime time.Duration) bool { return callTime < minTime })
	t.hasUsers = t.hasUsers && isDraining
}

// listJobPIDs returns the users of device, and the processes of lastThreadID and the other recent callers. It does not
// wait for the search of /proc, which can block on an unrelated file system.
func (t *jobTracker) listJobPIDs(device uint64, lastThreadID uint32) (pids []int32, isComplete bool) {
	t.mutex.Lock()
	if !t.isScanning && (!t.hasUsers || boottime.Now() >= t.nextScanTime) {
		t.isScanning = true
		go t.scanUsers(device)
	}
	pids, isComplete = slices.Clone(t.userPIDs), t.hasUsers
	threadIDs := append(slices.Collect(maps.Keys(t.callTimes)), lastThreadID)
	t.mutex.Unlock()
	if !isComplete || len(pids)+len(threadIDs) > mountlink.MaxJobCount {
		return nil, false
	}
	return append(pids, listProcessesOfThreads(threadIDs)...), true
}

func (t *jobTracker) scanUsers(device uint64) {
	startTime := boottime.Now()
	pids, _ := fusedev.ListUsers(device) // The next search finds those that have started meanwhile.
	now := boottime.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.userPIDs, t.hasUsers, t.isScanning = pids, true, false
	t.nextScanTime = now + max(minUserScanInterval, userScanIntervalFactor*(now-startTime))
}

// listProcessesOfThreads returns each process once, in ascending order.
func listProcessesOfThreads(threadIDs []uint32) (pids []int32) {
	for _, threadID := range threadIDs {
		pid, isKnown := callerinfo.ReadNumber(threadID, "status", "Tgid", 10)
		if !isKnown {
			pid = uint64(threadID)
		}
		pids = append(pids, int32(pid))
	}
	slices.Sort(pids)
	return slices.Compact(pids)
}
