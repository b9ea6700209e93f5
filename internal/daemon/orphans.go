package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/sys/processtree"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// If all processes of `loftlock run` are killed, nothing stops the command's descendants at the end of the lease, and
// those without the connection do not even keep the lock. So the daemon kills them, and releases the lock afterwards.

const (
	// supervisorPrefix starts the command name of a supervisor whose lock covers all its descendants.
	supervisorPrefix       = "run:"
	supervisorPollInterval = 500 * time.Millisecond
)

// supervisorWatch is the state of a client that is such a supervisor.
type supervisorWatch struct {
	// cancel ends the watch. The descendants are killed first if mustKill is set.
	cancel   context.CancelFunc
	mustKill bool
	// hasEnded says that no descendant is left.
	hasEnded bool
	// mark replaces outerMark, which is that of an enclosing `run`, in the supervisor's descendants. Both are zero until they are read.
	mark, outerMark processtree.Mark
	// survivorPID, unless it is zero, is the descendant that listings name instead of the exited supervisor.
	survivorPID int32
}

// watchSupervisor follows the registration of c.
func (c *client) watchSupervisor() {
	if c.mount != nil || c.process.StartTicks == 0 || !strings.HasPrefix(c.command, supervisorPrefix) {
		return
	}
	d, process := c.daemon, c.process
	ctx, cancel := context.WithCancel(d.ctx)
	watch := &supervisorWatch{cancel: cancel}
	c.supervisorWatch = watch
	d.goroutines.Go(func() {
		mark := processtree.ComputeMark(int(process.PID), process.StartTicks)
		outerMark := processtree.ReadMark(registry.GetParentPID(int(process.PID)))
		d.post(func() { watch.mark, watch.outerMark = mark, outerMark })
		for isRunning := true; isRunning; {
			isRunning = sleepUnlessDone(ctx, supervisorPollInterval) && process.IsRunning()
		}
		var marks []processtree.Mark
		// If this fails, the next daemon finds the supervisor in the registry.
		_ = d.runInline(func() {
			if watch.mustKill || ctx.Err() == nil {
				marks = d.listNestedMarks(mark)
			}
		})
		if len(marks) > 0 {
			killContext, endKill := context.WithCancel(d.ctx)
			defer endKill()
			d.goroutines.Go(func() { c.trackSurvivor(killContext, process, marks) })
		}
		for attempt := 0; len(marks) > 0; attempt++ {
			err := d.killMarkedProcesses(marks, process, func() []registry.Session { return d.listOtherSessions(nil) })
			if err == nil {
				break
			}
			if attempt == 0 {
				d.logger.Error("the locks of a killed `run` stay until its command's descendants have exited", "pid", process.PID, "error", err)
			}
			if !sleepUnlessDone(d.ctx, time.Second) {
				return
			}
		}
		d.post(func() {
			if watch.hasEnded = true; watch.mustKill {
				c.close()
			}
		})
	})
}

// trackSurvivor keeps the PID in the listings of c that of a running process with one of marks, until ctx ends.
func (c *client) trackSurvivor(ctx context.Context, listed registry.Process, marks []processtree.Mark) {
	for d := c.daemon; sleepUnlessDone(ctx, supervisorPollInterval); {
		if listed.IsRunning() {
			continue
		}
		if survivor, isFound := findMarkedLeaf(marks); isFound {
			listed = survivor
			d.post(func() {
				if c.hasSession && d.sessions[c.session] == c {
					c.supervisorWatch.survivorPID = survivor.PID
					d.engine.SetSessionPID(c.session, survivor.PID)
				}
			})
		}
	}
}

// findMarkedLeaf returns a running process with one of marks that is the parent of no other, since parents are killed last.
func findMarkedLeaf(marks []processtree.Mark) (leaf registry.Process, isFound bool) {
	var processes []registry.Process
	isParent := map[int]bool{}
	procfs.VisitProcesses(func(pid int) {
		if stat, err := procfs.ReadStat(pid); err == nil && !stat.HasExited() && slices.Contains(marks, processtree.ReadMark(pid)) {
			processes, isParent[stat.ParentPID] = append(processes, registry.Process{PID: int32(pid), StartTicks: stat.StartTicks}), true
		}
	})
	if index := slices.IndexFunc(processes, func(process registry.Process) bool { return !isParent[int(process.PID)] }); index >= 0 {
		return processes[index], true
	}
	return leaf, false
}

// listNestedMarks returns mark and those of the runs within its run.
func (d *Daemon) listNestedMarks(mark processtree.Mark) []processtree.Mark {
	marks := []processtree.Mark{mark}
	for index := 0; index < len(marks); index++ {
		for c := range d.clients {
			if watch := c.supervisorWatch; watch != nil && watch.outerMark == marks[index] && !slices.Contains(marks, watch.mark) {
				marks = append(marks, watch.mark)
			}
		}
	}
	return marks
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) (hasSlept bool) {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// awaitsOrphans runs when c closes, and reports whether its locks must outlast descendants. close is then called again.
func (c *client) awaitsOrphans() bool {
	watch := c.supervisorWatch
	if watch == nil || watch.hasEnded {
		return false
	}
	watch.mustKill = watch.mustKill || c.hasPeerClosed && c.heldCount > 0
	watch.cancel()
	return watch.mustKill
}

// killOrphans kills the descendants of those of sessions that belong to an exited supervisor.
func (d *Daemon) killOrphans(sessions []registry.Session, listOtherSessions func() []registry.Session) error {
	var marks []processtree.Mark
	for _, session := range sessions {
		if !session.IsMount && !session.Process.IsRunning() {
			marks = append(marks, processtree.ComputeMark(int(session.Process.PID), session.Process.StartTicks))
		}
	}
	if len(marks) == 0 {
		return nil
	}
	if err := d.killMarkedProcesses(marks, registry.Process{}, listOtherSessions); err != nil {
		return fmt.Errorf("cannot end the descendants of a killed `loftlock run`: %w", err)
	}
	return nil
}

// killMarkedProcesses kills the processes with one of marks, apart from a supervisor that still runs, and their descendants.
func (d *Daemon) killMarkedProcesses(marks []processtree.Mark, supervisor registry.Process, listOtherSessions func() []registry.Session) error {
	isProtected := listProtectedProcesses()
	if supervisor.PID > 0 && supervisor.IsRunning() {
		isProtected[int(supervisor.PID)] = true
	}
	victims := registry.NewProcessSet(isProtected)
	// Without a supervisor, the replay has not ended, and so the mounts cannot answer a close.
	victims.WaitTimeout, victims.SkipsFUSECloses = d.config.FailureTimeout, supervisor.PID == 0
	var pids []int
	var err error
	isComplete := procfs.VisitProcesses(func(pid int) {
		if isProtected[pid] || !slices.Contains(marks, processtree.ReadMark(pid)) {
			return
		}
		// The second read shows that the PID has not been reused.
		if process, _ := registry.IdentifyProcess(int32(pid)); process.PID != registry.UnknownPID && slices.Contains(marks, processtree.ReadMark(pid)) {
			pids, err = append(pids, pid), errors.Join(err, victims.AddProcess(process))
		}
	})
	if !isComplete {
		err = errors.Join(err, errors.New("processes start faster than the search for descendants visits them"))
	}
	if len(pids) == 0 {
		return err
	}
	d.logger.Warn("killing the descendants of a `run` whose supervisor has ended", "pids", pids)
	err = errors.Join(err, victims.AddDescendants(d.ctx))
	return errors.Join(err, victims.KillDescendantsFirst(d.ctx, listOtherSessions()))
}

// killInheritedOrphans must precede registry.Open, which drops the records of exited clients.
func (d *Daemon) killInheritedOrphans() error {
	sessions := registry.ReadSessions(d.config.DataDirectory)
	return d.killOrphans(sessions, func() []registry.Session { return sessions })
}
