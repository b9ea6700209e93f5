package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/sys/nfsclient"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A mount's I/O locks stay while a change can still reach its source, even after the end of its process. If the source
// hangs on this node alone while others wait, the node requests its own fence (journal/mount-hung-source.md).

const (
	// hangTimeoutFactor times failure_timeout is the hang after which the node has failed.
	hangTimeoutFactor = 2
	// maxWitnessCount bounds the nodes whose mounts are compared, and so the queries during an outage of the server.
	maxWitnessCount = 9
	// reconnectTimeout is how much later than another node this one may recover from a common outage. TCP waits for up
	// to 2 minutes between retransmissions.
	reconnectTimeout = 5 * time.Minute
	// hangCheckTickCount is the number of status intervals between two comparisons.
	hangCheckTickCount = 3
)

var errUnknownCompletion = errors.New("its file system does not report unfinished requests")

// mountSource is the part of a mount that describes its source.
type mountSource struct {
	mountlink.Source
	// changes is nil until the mount has described its source.
	changes *mountlink.ChangeCounter
	// descriptor is valid until closeDescriptor, which may be repeated.
	descriptor      int
	closeDescriptor func()
	// hasOrphanedChanges is set while changes of the ended process may be in progress, as they are since orphanTime.
	hasOrphanedChanges bool
	orphanTime         time.Duration
	// changeRecord is a client without a connection; see updateChangeRecord.
	changeRecord *client
	// diagnosis says why the node is not fenced for a hang.
	diagnosis        string
	isFenceRequested bool
}

func (m *mount) setSource(description *mountlink.Source, link *mountlink.Conn) error {
	if description.Completion != mountlink.CompletionAtExit {
		if err := m.daemon.recordNetworkSource(); err != nil {
			return err
		}
	}
	counterDescriptor, err := link.TakeDescriptor()
	if err != nil {
		return err
	}
	defer unix.Close(counterDescriptor)
	changes, err := mountlink.MapChangeCounter(counterDescriptor)
	if err != nil {
		return err
	}
	descriptor, err := link.TakeDescriptor()
	if err != nil {
		return err
	}
	m.source = mountSource{
		Source: *description, changes: changes, descriptor: descriptor,
		// The close of the last reference to a detached file system waits for that file system.
		closeDescriptor: sync.OnceFunc(func() { go func() { _ = unix.Close(descriptor) }() }),
	}
	m.daemon.goroutines.Go(m.monitorSource)
	return nil
}

// adoptChanges runs when the process has ended, and keeps the I/O locks until its changes have ended too.
func (m *mount) adoptChanges() {
	d, source := m.daemon, &m.source
	if source.changes == nil {
		return
	}
	if source.Completion == mountlink.CompletionAtExit || source.changes.GetCount() == 0 {
		source.closeDescriptor()
		m.updateChangeRecord()
		return
	}
	source.hasOrphanedChanges, source.orphanTime = true, d.now-m.status.Health.HangTime
	d.logger.Warn("a mount has ended during changes to its source; its I/O locks stay until those have ended",
		"mountpoint", m.Mountpoint, "change_count", source.changes.GetCount())
	m.updateChangeRecord()
	closeDescriptor := source.closeDescriptor
	source.closeDescriptor = func() {}
	go func() { // Not in d.goroutines: it blocks while the source does.
		err := errUnknownCompletion
		if source.Completion == mountlink.CompletionNFS {
			err = nfsclient.WaitForRequests(d.ctx, source.descriptor)
		}
		closeDescriptor()
		_ = d.runInline(func() { // A stopped daemon has no locks.
			if err != nil {
				d.logger.Error("cannot tell when a mount's changes end; only a fence of this node releases its I/O locks",
					"mountpoint", m.Mountpoint, "error", err)
				return
			}
			source.hasOrphanedChanges = false
			m.updateChangeRecord()
			m.releaseUnclaimedLocks()
		})
	}()
}

// getSourceHealth counts orphaned changes as a hang. A mount that does not report is neither healthy nor hung.
func (m *mount) getSourceHealth() mountlink.SourceHealth {
	switch {
	case m.source.hasOrphanedChanges:
		return mountlink.SourceHealth{HangTime: m.daemon.now - m.source.orphanTime}
	case m.hasEnded:
		return mountlink.SourceHealth{}
	case time.Duration(m.missedStatusCount)*mountlink.StatusInterval >= mountlink.MinHangTime:
		return mountlink.SourceHealth{HangTime: m.getExitDelay()}
	}
	return m.status.Health
}

// monitorSource runs outside the loop until the mount has neither a process nor changes.
func (m *mount) monitorSource() {
	d := m.daemon
	ticker := time.NewTicker(mountlink.StatusInterval)
	defer ticker.Stop()
	for tickCount, isFinished := 0, false; !isFinished; {
		select {
		case <-ticker.C:
		case <-d.ctx.Done():
			d.mutex.Lock()
			m.source.closeDescriptor()
			d.mutex.Unlock()
			return
		}
		var members []view.Member
		_ = d.runInline(func() { // The next iteration returns.
			isFinished = m.hasEnded && !m.source.hasOrphanedChanges
			m.updateChangeRecord()
			if !m.isHangBlocking() {
				m.source.diagnosis, tickCount = "", 0
			} else if tickCount++; tickCount%hangCheckTickCount == 1 && !m.source.isFenceRequested {
				members = d.listNodes()
			}
		})
		if members != nil {
			witnesses := d.queryWitnesses(members, m.source.ID)
			_ = d.runInline(func() { m.handleHang(witnesses) })
		}
	}
}

// updateChangeRecord keeps a record without a process in the registry while changes hang. A later daemon then does not
// take the exit of all clients as proof that the locks of this one are unused.
func (m *mount) updateChangeRecord() {
	source := &m.source
	needsRecord := source.Completion != mountlink.CompletionAtExit && source.changes.GetCount() > 0 &&
		(source.hasOrphanedChanges || m.getSourceHealth().HangTime > 0 || m.getIOBlockingTime() > 0)
	switch {
	case needsRecord && source.changeRecord == nil:
		source.changeRecord = &client{daemon: m.daemon, pid: registry.UnknownPID}
		source.changeRecord.register()
	case !needsRecord && source.changeRecord != nil:
		source.changeRecord.isClosed = true
		source.changeRecord.unregister()
		source.changeRecord = nil
	}
}

// isHangBlocking reports whether the source has hung for the timeout, and a request has waited for half of that.
func (m *mount) isHangBlocking() bool {
	d := m.daemon
	timeout := hangTimeoutFactor * max(d.config.FailureTimeout, mountlink.MinHangTime)
	if m.getSourceHealth().HangTime < timeout {
		return false
	}
	for _, session := range m.sessions {
		if session.mount.getBlockingTime() >= timeout/2 {
			return true
		}
	}
	return false
}

// getBlockingTime returns the longest time for which one of the session's locks has blocked a request.
func (s *mountSession) getBlockingTime() (longest time.Duration) {
	for _, waitStartTime := range s.blockingHandles {
		if waitStartTime != 0 {
			longest = max(longest, s.daemon.now-waitStartTime)
		}
	}
	return longest
}

// getIOBlockingTime is getBlockingTime for the I/O locks, or zero if that is under MinHangTime or the mount is idle.
func (m *mount) getIOBlockingTime() time.Duration {
	if session := m.sessions[mountlink.IOSession]; session != nil && !m.hasEnded && m.status.ActiveRequestCount > 0 {
		if blockingTime := session.mount.getBlockingTime(); blockingTime >= mountlink.MinHangTime {
			return blockingTime
		}
	}
	return 0
}

// queryWitnesses returns for how long the source sourceID has been healthy on each of some random other members.
// It runs outside the loop, and reorders members.
func (d *Daemon) queryWitnesses(members []view.Member, sourceID string) (healthyTimes []time.Duration) {
	members = slices.DeleteFunc(members, isSilentWorker)
	rand.Shuffle(len(members), func(first, second int) { members[first], members[second] = members[second], members[first] })
	for _, member := range members[:min(len(members), maxQueriedCount)] {
		if member.Node == d.getNode() || len(healthyTimes) == maxWitnessCount {
			continue
		}
		ctx, cancel := context.WithTimeout(d.ctx, statusTimeout)
		status, err := d.statusPool.queryNode(ctx, member.Address)
		cancel()
		if err != nil || status.Process == nil {
			continue
		}
		mounts := slices.DeleteFunc(status.Process.Mounts,
			func(other wire.MountStatus) bool { return other.SourceID != sourceID })
		if len(mounts) > 0 {
			healthiest := slices.MaxFunc(mounts,
				func(first, second wire.MountStatus) int {
					return cmp.Compare(first.HealthySeconds, second.HealthySeconds)
				})
			healthyTimes = append(healthyTimes, time.Duration(healthiest.HealthySeconds*float64(time.Second)))
		}
	}
	return healthyTimes
}

// isLocalHang reports whether most witnesses have had a healthy source throughout a hang of hangTime.
func isLocalHang(hangTime time.Duration, healthyTimes []time.Duration) bool {
	healthyCount := 0
	for _, healthyTime := range healthyTimes {
		// Each report is up to one interval old, and rounded to one.
		if healthyTime >= min(hangTime-2*mountlink.StatusInterval, reconnectTimeout) {
			healthyCount++
		}
	}
	return 2*healthyCount > len(healthyTimes)
}

// handleHang requests the fence of this node, or records why it does not.
func (m *mount) handleHang(healthyTimes []time.Duration) {
	d, source, hangTime := m.daemon, &m.source, m.getSourceHealth().HangTime
	switch {
	case !m.isHangBlocking():
	case !isLocalHang(hangTime, healthyTimes):
		m.setDiagnosis("the source has not been healthy on most other nodes either")
	case !m.isOperator:
		m.setDiagnosis("the user of the mount may not request a fence")
	case d.fencing.config.Method == fence.MethodLease && !source.changes.Disable():
		m.setDiagnosis("a fence by lease would not stop the changes in progress")
	default:
		source.isFenceRequested = true
		reason := fmt.Sprintf("the source of %q has hung for %v on this node alone", m.Mountpoint, hangTime.Round(time.Second))
		d.fencing.requestOwnFence(reason, func(err error) {
			source.isFenceRequested = false
			source.changes.Enable()
			m.setDiagnosis("the request for a fence has failed: " + err.Error())
		})
	}
}

func (m *mount) setDiagnosis(diagnosis string) {
	if m.source.diagnosis != diagnosis {
		m.source.diagnosis = diagnosis
		m.daemon.logger.Error("requests wait for a mount whose source hangs, and this node is not fenced",
			"mountpoint", m.Mountpoint, "reason", diagnosis)
	}
}

// listMounts returns the status of each mount that has a process or changes, in the order of the mountpoints.
func (d *Daemon) listMounts() (mounts []wire.MountStatus) {
	for m := range d.mounts {
		if m.source.changes == nil || m.hasEnded && !m.source.hasOrphanedChanges {
			continue
		}
		health := m.getSourceHealth()
		status := wire.MountStatus{
			Mountpoint: m.Mountpoint, SourceID: m.source.ID, HealthySeconds: health.HealthyTime.Seconds(),
			ChangeCount: m.source.changes.GetCount(), BlockingSeconds: m.getIOBlockingTime().Seconds(),
		}
		if health.HangTime >= mountlink.MinHangTime {
			status.HangSeconds, status.Diagnosis = health.HangTime.Seconds(), m.source.diagnosis
		}
		mounts = append(mounts, status)
	}
	slices.SortFunc(mounts, func(first, second wire.MountStatus) int { return cmp.Compare(first.Mountpoint, second.Mountpoint) })
	return mounts
}
