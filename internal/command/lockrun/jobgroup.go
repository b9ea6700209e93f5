package lockrun

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// jobGroup is the frontend's process group. The command joins it and the
// supervisor leaves it, so that the job's signals reach only the former.
//
// A group is orphaned if no member has a parent in another group of its session.
// When an exit orphans a group that has a stopped member, the kernel sends the
// group SIGHUP and SIGCONT. The supervisor leaves in a way that causes no such exit:
//
//   - Under a job-control shell it stays in the session. The frontend's death then
//     does not orphan the group, which would continue a suspended command. It leaves
//     the session when that shell exits.
//   - If the group is already orphaned, as under cron, it leaves the session.
//     Otherwise the command's exit would orphan the group again.
type jobGroup struct {
	id         int
	isOrphaned bool
	// shellPID is zero if the shell is unknown or the group is orphaned.
	shellPID int
}

// prepareJobGroup returns this process's group. It leaves that now unless it is
// orphaned, since a command cannot join a group of another session.
func prepareJobGroup() (jobGroup, error) {
	group := jobGroup{id: unix.Getpgrp()}
	group.shellPID, group.isOrphaned = findJobShell(group.id)
	if group.isOrphaned {
		return group, nil
	}
	return group, os.NewSyscallError("setpgid", unix.Setpgid(0, 0))
}

// findJobShell returns the watchdog's nearest ancestor outside groupID. isOrphaned is true if that is in another
// session or PID namespace. Both results are zero if /proc hides an ancestor.
func findJobShell(groupID int) (pid int, isOrphaned bool) {
	for pid = os.Getppid(); ; {
		stat, err := procfs.ReadStat(pid)
		if pid = stat.ParentPID; pid == 0 {
			return 0, err == nil
		}
		if ancestorGroupID, _ := unix.Getpgid(pid); ancestorGroupID != groupID {
			ancestorSessionID, _ := unix.Getsid(pid)
			if sessionID, _ := unix.Getsid(0); ancestorSessionID != sessionID {
				return 0, true
			}
			return pid, false
		}
	}
}

// leaveSessionAfterShell orphans the group once its shell has exited. Unlike an exit, that sends no signal.
func (g jobGroup) leaveSessionAfterShell() {
	shell, err := unix.PidfdOpen(g.shellPID, 0)
	for readyCount := 0; readyCount <= 0 && (err == nil || errors.Is(err, unix.EINTR)); {
		readyCount, err = unix.Poll([]unix.PollFd{{Fd: int32(shell), Events: unix.POLLIN}}, -1)
	}
	// A group's leader cannot start a session.
	if (err == nil || errors.Is(err, unix.ESRCH)) && unix.Setpgid(0, g.id) == nil {
		_, _ = unix.Setsid()
	}
}

// startProcess starts a child in the group. This process is outside the group afterward.
func (g jobGroup) startProcess(path string, arguments []string) (pid int, err error) {
	// Pdeathsig covers the command if the frontend and the supervisor are both killed.
	pid, err = startProcess(path, arguments,
		&syscall.SysProcAttr{Setpgid: !g.isOrphaned, Pgid: g.id, Pdeathsig: unix.SIGKILL})
	if err == nil && g.isOrphaned {
		_, _ = unix.Setsid() // It fails only for a group's leader, and this process inherited its group.
	} else if err == nil && g.shellPID != 0 {
		go g.leaveSessionAfterShell()
	}
	return pid, err
}
