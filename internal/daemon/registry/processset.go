package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

const (
	freezePollInterval = time.Millisecond
	exitPollInterval   = 20 * time.Millisecond
	// uninterruptibleTimeout bounds the wait for a thread in uninterruptible
	// sleep. It may be in the middle of a fork, which ends soon, or it may wait
	// for a frozen child of vfork or a frozen FUSE server, which never ends.
	// A thread in a frozen cgroup also sleeps although SIGSTOP is pending.
	uninterruptibleTimeout = 500 * time.Millisecond
)

// GetParentPID returns zero if process pid is gone.
func GetParentPID(pid int) int {
	stat, _ := procfs.ReadStat(pid)
	return stat.ParentPID
}

func hasRunningThread(pid int, countsUninterruptible bool) bool {
	return slices.ContainsFunc(procfs.ReadThreadStats(pid), func(thread procfs.Stat) bool {
		return thread.State == 'R' || (thread.State == 'S' || thread.State == 'D') && countsUninterruptible
	})
}

// hasOnlyZombieThreads holds for a killed process whose tracer has not reaped its threads. Its pidfd reports no exit.
func hasOnlyZombieThreads(pid int) bool {
	threads := procfs.ReadThreadStats(pid)
	return len(threads) > 0 && !slices.ContainsFunc(threads, func(thread procfs.Stat) bool { return thread.State != 'Z' })
}

// ProcessSet collects frozen processes. Each is held by a pidfd, so a signal
// cannot reach a later process with the same PID.
type ProcessSet struct {
	// WaitTimeout, unless it is zero, bounds each wait for the members to stop or exit. The scans of /proc do not count.
	WaitTimeout time.Duration
	// SkipsFUSECloses counts a member as exited once it waits only for a FUSE server, which may be waiting for the caller.
	SkipsFUSECloses bool

	isProtected map[int]bool
	descriptors map[int]int
	// pids lists the members in the order of their addition.
	pids []int
}

// NewProcessSet returns an empty set that never takes the processes in isProtected, nor searches them for descendants.
func NewProcessSet(isProtected map[int]bool) *ProcessSet {
	return &ProcessSet{isProtected: isProtected, descriptors: make(map[int]int)}
}

// add freezes process pid if isExpected holds after its pidfd is opened.
func (s *ProcessSet) add(pid int, isExpected func() bool) error {
	if _, isMember := s.descriptors[pid]; isMember || s.isProtected[pid] {
		return nil
	}
	descriptor, err := unix.PidfdOpen(pid, 0)
	switch {
	case err != nil && !isExpected():
		return nil
	case err != nil:
		return fmt.Errorf("open process %d: %w", pid, err)
	case !isExpected():
		return unix.Close(descriptor)
	}
	s.descriptors[pid] = descriptor
	s.pids = append(s.pids, pid)
	return s.sendSignal(pid, unix.SIGSTOP)
}

// AddProcess freezes process unless it is gone or protected.
func (s *ProcessSet) AddProcess(process Process) error {
	if process.PID == UnknownPID || process.StartTicks == 0 {
		return errors.New("a client that the daemon could not identify may still run")
	}
	return s.add(int(process.PID), process.IsRunning)
}

func (s *ProcessSet) sendSignal(pid int, signal unix.Signal) error {
	if err := unix.PidfdSendSignal(s.descriptors[pid], signal, nil, 0); err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("send %s to process %d: %w", unix.SignalName(signal), pid, err)
	}
	return nil
}

func (s *ProcessSet) startWait(ctx context.Context) (context.Context, context.CancelFunc) {
	if s.WaitTimeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, s.WaitTimeout)
}

// WaitUntilFrozen waits until no member runs. It repeats SIGSTOP, because a
// process that was not yet frozen may have sent SIGCONT.
func (s *ProcessSet) WaitUntilFrozen(ctx context.Context) error {
	ctx, cancel := s.startWait(ctx)
	defer cancel()
	deadline := time.Now().Add(uninterruptibleTimeout)
	for _, pid := range s.pids {
		for hasRunningThread(pid, time.Now().Before(deadline)) {
			if err := errors.Join(s.sendSignal(pid, unix.SIGSTOP), ctx.Err()); err != nil {
				return fmt.Errorf("stop process %d: %w", pid, err)
			}
			procfs.StopThreads(pid)
			time.Sleep(freezePollInterval)
		}
	}
	return nil
}

// AddDescendants freezes the members' descendants. A frozen process cannot fork,
// so the set is complete when a scan of frozen members finds nothing new.
func (s *ProcessSet) AddDescendants(ctx context.Context) error {
	for memberCount := 0; memberCount != len(s.pids); {
		memberCount = len(s.pids)
		if err := s.WaitUntilFrozen(ctx); err != nil {
			return err
		}
		children, err := procfs.ScanChildren()
		if err != nil {
			return err
		}
		for index := 0; index < len(s.pids); index++ { //nolint:intrange // The loop appends to s.pids.
			parentPID := s.pids[index]
			for _, pid := range children[parentPID] {
				if err := s.add(pid, func() bool { return GetParentPID(pid) == parentPID }); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// KillAll kills the members, waits until each has exited and closes the set.
func (s *ProcessSet) KillAll(ctx context.Context) error {
	ctx, cancel := s.startWait(ctx)
	defer cancel()
	var errs []error
	// Children go first: the kernel sends SIGCONT to a process group whose parent exits.
	for _, pid := range slices.Backward(s.pids) {
		errs = append(errs, s.sendSignal(pid, unix.SIGKILL))
	}
	for _, pid := range s.pids {
		if errors.Join(errs...) == nil {
			errs = append(errs, s.waitForExit(ctx, pid))
		}
	}
	return errors.Join(append(errs, s.Close())...)
}

// Close releases the set, and leaves its members stopped.
func (s *ProcessSet) Close() (err error) {
	for _, descriptor := range s.descriptors {
		err = errors.Join(err, unix.Close(descriptor))
	}
	return err
}

// waitForExit waits until all threads of member pid have exited, reaped or not.
func (s *ProcessSet) waitForExit(ctx context.Context, pid int) error {
	for {
		if s.pollExit(pid, exitPollInterval) {
			return nil
		}
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("process %d has not exited: %w", pid, err)
		}
	}
}

// pollExit reports whether member pid has exited within timeout.
func (s *ProcessSet) pollExit(pid int, timeout time.Duration) bool {
	request := []unix.PollFd{{Fd: int32(s.descriptors[pid]), Events: unix.POLLIN}}
	readyCount, _ := unix.Poll(request, int(timeout.Milliseconds())) // The caller repeats it.
	return readyCount > 0 || hasOnlyZombieThreads(pid) || s.SkipsFUSECloses && procfs.IsExitingInFUSE(pid)
}
