package lockrun

import (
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
//     does not orphan the group, which would continue a suspended command.
//   - If the group is already orphaned, as under cron, it leaves the session.
//     Otherwise the command's exit would orphan the group again.
type jobGroup struct {
	id         int
	isOrphaned bool
}

// prepareJobGroup returns this process's group. It leaves that now unless it is
// orphaned, since a command cannot join a group of another session.
func prepareJobGroup() (jobGroup, error) {
	group := jobGroup{id: unix.Getpgrp()}
	group.isOrphaned = isGroupOrphaned(group.id)
	if group.isOrphaned {
		return group, nil
	}
	return group, os.NewSyscallError("setpgid", unix.Setpgid(0, 0))
}

// isGroupOrphaned reports whether this process's nearest ancestor outside groupID
// is in another session or PID namespace. It returns false if /proc hides an ancestor.
func isGroupOrphaned(groupID int) bool {
	for pid := os.Getppid(); pid != 0; {
		if ancestorGroupID, _ := unix.Getpgid(pid); ancestorGroupID != groupID {
			ancestorSessionID, _ := unix.Getsid(pid)
			sessionID, _ := unix.Getsid(0)
			return ancestorSessionID != sessionID
		}
		stat, err := procfs.ReadStat(pid)
		if err != nil {
			return false
		}
		pid = stat.ParentPID
	}
	return true
}

// startProcess starts a child in the group. This process is outside the group afterward.
func (g jobGroup) startProcess(path string, arguments []string) (pid int, err error) {
	// Pdeathsig covers the command if the frontend and the supervisor are both killed.
	pid, err = startProcess(path, arguments,
		&syscall.SysProcAttr{Setpgid: !g.isOrphaned, Pgid: g.id, Pdeathsig: unix.SIGKILL})
	if err == nil && g.isOrphaned {
		_, _ = unix.Setsid() // It fails only for a group's leader, and this process inherited its group.
	}
	return pid, err
}
