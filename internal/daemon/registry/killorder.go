package registry

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// Any process can hold locks for its descendants, and its exit releases them. A killed descendant finishes the write
// that it has begun. So a process that may have locks is killed only once none of its descendants can write.

// KillDescendantsFirst is KillAll for members that may have the locks of otherSessions.
func (s *ProcessSet) KillDescendantsFirst(ctx context.Context, otherSessions []Session) error {
	ctx, cancel := s.startWait(ctx)
	defer cancel()
	return errors.Join(s.killInOrder(ctx, otherSessions, nil, func([]int, int) {}), s.Close())
}

// mayHoldLocks reports whether process pid has a file of a FUSE mount open, or is the process or a user of one of sessions.
func mayHoldLocks(pid int, sessions []Session) bool {
	targets := listDescriptorTargets(pid)
	return slices.ContainsFunc(sessions, func(session Session) bool {
		return int(session.Process.PID) == pid || slices.Contains(targets, session.Socket.formatLink())
	}) || slices.ContainsFunc(procfs.ListOpenFiles(pid), func(file procfs.OpenFile) bool { return strings.HasPrefix(file.Mount.FSType, "fuse") })
}

// killInOrder kills the members, and waits until all have exited. keepers follow all others but their ancestors, and the users of
// otherSessions their descendants. It calls report with the members that have exited since the last call, and with one that it waits for.
func (s *ProcessSet) killInOrder(ctx context.Context, otherSessions []Session, keepers []int, report func(exitedPIDs []int, awaitedPID int)) error {
	parents, isHolder, isKilled := make(map[int]int), make(map[int]bool), make(map[int]bool)
	for _, pid := range s.pids {
		parents[pid], isHolder[pid] = GetParentPID(pid), slices.Contains(keepers, pid) || mayHoldLocks(pid, otherSessions)
	}
	findAncestors := func(pids []int) map[int]bool {
		isAncestor := make(map[int]bool)
		for _, pid := range pids {
			for pid = parents[pid]; pid != 0 && !isAncestor[pid]; pid = parents[pid] {
				isAncestor[pid] = true
			}
		}
		return isAncestor
	}
	// The exit of a holder's ancestor can orphan the holder's process group, which then gets SIGHUP and SIGCONT.
	isParent := findAncestors(s.pids)
	maps.Copy(isHolder, findAncestors(slices.DeleteFunc(slices.Clone(s.pids), func(pid int) bool { return !isHolder[pid] || !isParent[pid] })))
	isAboveKeeper := findAncestors(keepers)
	for remaining := slices.Clone(s.pids); len(remaining) > 0; {
		active := slices.DeleteFunc(slices.Clone(remaining), func(pid int) bool { return isKilled[pid] && procfs.IsAwaitingOtherProcess(pid) })
		isAboveActive := findAncestors(active)
		keepersMustWait := slices.ContainsFunc(active, func(pid int) bool { return !slices.Contains(keepers, pid) && !isAboveKeeper[pid] })
		awaitedPID := 0
		// Children go first: the kernel sends SIGCONT to a process group whose parent exits.
		for _, pid := range slices.Backward(remaining) {
			mustWait := isHolder[pid] && isAboveActive[pid] || keepersMustWait && slices.Contains(keepers, pid)
			if !isKilled[pid] && !mustWait {
				if err := s.sendSignal(pid, unix.SIGKILL); err != nil {
					return err
				}
				isKilled[pid] = true
			}
			if isKilled[pid] {
				awaitedPID = pid
			}
		}
		s.pollExit(awaitedPID, exitPollInterval)
		var exitedPIDs []int
		remaining = slices.DeleteFunc(remaining, func(pid int) bool {
			hasExited := isKilled[pid] && s.pollExit(pid, 0)
			if hasExited {
				exitedPIDs = append(exitedPIDs, pid)
			}
			return hasExited
		})
		if report(exitedPIDs, awaitedPID); len(exitedPIDs) == 0 && ctx.Err() != nil {
			return fmt.Errorf("process %d has not exited: %w", awaitedPID, ctx.Err())
		}
	}
	return nil
}
