package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// The replay can end without the locks of a client that has no proxy only once that client cannot use them. An eviction
// does to one client what the node's fence would do to all: under lease fencing its lease expires, and otherwise its
// processes are killed. The node is fenced only if that fails.

// The search for a client's processes may take searchTimeoutFactor times failure_timeout, since it reads all of /proc.
const searchTimeoutFactor = 5

var errEvicted = errors.New("the client did not replay its locks within failure_timeout, so they are lost")

// startEviction ends the lease renewals of sessions and refuses their resumption. They stay awaited until it succeeds.
func (d *Daemon) startEviction(sessions []*inheritedSession) {
	var records []registry.Session
	var pids []int32
	renewalTime := d.replay.startTime
	sessions = d.addOriginSessions(sessions)
	for _, session := range sessions {
		session.isEvicted, session.Token = true, 0
		records, pids = append(records, session.Session), append(pids, session.Process.PID)
		if session.client != nil {
			if p := session.client.proxy; p != nil {
				renewalTime = max(renewalTime, p.renewalTime)
			} else {
				renewalTime = d.now
			}
			session.client.disconnect(errEvicted)
		}
	}
	slices.Sort(pids)
	pids = slices.Compact(pids)
	needsKill := d.fencing.config.Method != fence.MethodLease || len(d.fencing.config.PostFenceCommand) > 0
	d.logger.Error("evicting clients of the previous daemon that have neither replayed their locks nor exited",
		"pids", pids, "failure_timeout", d.config.FailureTimeout, "kills_processes", needsKill)
	d.goroutines.Go(func() {
		var err error
		switch {
		case needsKill && records[0].IsMount:
			err = d.killMountUsers(records[0].Process, fusedev.ListUsersOfAbortedDevice)
		case needsKill:
			err = d.killClients(records, registry.ListSocketUsers)
		default:
			err = d.waitForLeaseExpiry(renewalTime)
		}
		err = errors.Join(err, d.killOrphans(records, func() []registry.Session { return d.listOtherSessions(records) }))
		d.post(func() {
			if err != nil {
				d.failReplay(fmt.Sprintf("processes %v have not replayed their locks, and cannot be evicted: %v", pids, err))
				return
			}
			for _, session := range sessions {
				session.markExited()
			}
		})
	})
}

// waitForLeaseExpiry waits as long as a lease fence would after a renewal at renewalTime.
func (d *Daemon) waitForLeaseExpiry(renewalTime time.Duration) error {
	select {
	case <-time.After(renewalTime + d.runner.GetMaxFailureTimeout() - boottime.Now()):
		return nil
	case <-d.ctx.Done():
		return ErrStopped
	}
}

// killClients kills the processes of sessions, those that share their connections, and the descendants of both.
// It kills none if one of them is protected.
func (d *Daemon) killClients(sessions []registry.Session, listSocketUsers func(...registry.Session) []registry.Process) error {
	ctx, cancel := context.WithTimeout(d.ctx, searchTimeoutFactor*d.config.FailureTimeout)
	defer cancel()
	isProtected := listProtectedProcesses()
	processes := listSocketUsers(sessions...)
	for _, session := range sessions {
		processes = append(processes, session.Process)
	}
	if index := slices.IndexFunc(processes, func(process registry.Process) bool { return isProtected[int(process.PID)] }); index >= 0 {
		return fmt.Errorf("process %d is an ancestor of the daemon", processes[index].PID)
	}
	victims := registry.NewProcessSet(isProtected)
	victims.WaitTimeout = d.config.FailureTimeout
	var err error
	for _, process := range processes {
		err = errors.Join(err, victims.AddProcess(process))
	}
	err = errors.Join(err, victims.AddDescendants(ctx))
	if err := errors.Join(err, victims.KillDescendantsFirst(ctx, d.listOtherSessions(sessions))); err != nil {
		return err
	}
	if slices.ContainsFunc(sessions, func(session registry.Session) bool { return session.Socket.IsOpen() }) {
		return errors.New("an unknown process has a client's connection")
	}
	return nil
}

// listOtherSessions returns the connections, also those of the previous daemon, apart from excluded. It runs outside the loop.
func (d *Daemon) listOtherSessions(excluded []registry.Session) (sessions []registry.Session) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for c := range d.clients {
		sessions = append(sessions, registry.Session{Process: c.getDisplayProcess(), Socket: c.socket})
	}
	for _, inherited := range d.replay.sessions {
		sessions = append(sessions, inherited.Session)
	}
	return slices.DeleteFunc(sessions, func(session registry.Session) bool {
		return slices.ContainsFunc(excluded, func(other registry.Session) bool {
			return other.Process == session.Process && other.Socket == session.Socket
		})
	})
}
