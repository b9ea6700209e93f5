package registry

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// A connection's locks end when its last descriptor closes, and a process closes its descriptors after its last thread has
// left the kernel. So one process with the connection, its keeper, is killed only after all others have exited. That holds
// also if the daemon exits meanwhile.

// HolderKill ends the processes that can use the locks of some sessions.
type HolderKill struct {
	mutex sync.Mutex
	// obstacle describes what the kill waits for.
	obstacle func() string
	// killedPIDs has the processes that have exited.
	killedPIDs []int
}

// GetProgress returns the processes that have been killed, and what Run waits for.
func (k *HolderKill) GetProgress() (killedPIDs []int, obstacle string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.obstacle != nil {
		obstacle = k.obstacle()
	}
	return slices.Clone(k.killedPIDs), obstacle
}

func (k *HolderKill) setObstacle(describe func() string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.obstacle = describe
}

// Run kills the processes of sessions, those that share their connections, and the descendants of both. It spares the
// ancestors of a session's running process, which can end by themselves as those of `loftlock run` do, and which keep its
// locks until then. It waits until ctx ends. If it cannot stop all processes, it kills none. It calls
// listOtherSessions once they are stopped, for the further locks that they may have.
func (k *HolderKill) Run(ctx context.Context, sessions []Session, isProtected map[int]bool, listOtherSessions func([]Session) []Session) error {
	k.setObstacle(func() string { return "the search for its processes has not ended" })
	victims := NewProcessSet(isProtected)
	defer victims.Close()
	keepers, err := victims.addHolders(ctx, sessions)
	if err != nil {
		for _, pid := range victims.pids {
			_ = victims.sendSignal(pid, unix.SIGCONT) // It was not stopped either.
		}
		return err
	}
	for _, pid := range victims.pids {
		k.setObstacle(func() string {
			return fmt.Sprintf("the file server has not accepted the cached writes of process %d", pid)
		})
		if err := flushNetworkFiles(ctx, pid); err != nil {
			return err
		}
	}
	err = victims.killInOrder(ctx, listOtherSessions(sessions), keepers, func(exitedPIDs []int, awaitedPID int) {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		k.killedPIDs, k.obstacle = append(k.killedPIDs, exitedPIDs...), func() string { return describeSurvivor(awaitedPID) }
	})
	if err != nil {
		return err
	}
	k.setObstacle(nil)
	return nil
}

// addHolders freezes the processes that Run kills, and returns a keeper for each session that needs one.
func (s *ProcessSet) addHolders(ctx context.Context, sessions []Session) (keepers []int, err error) {
	for _, session := range sessions {
		users, isSpared := ListSocketUsers(session), map[int]bool{}
		if session.Process.PID > 0 && session.Process.IsRunning() {
			for pid := GetParentPID(int(session.Process.PID)); pid > 0; pid = GetParentPID(pid) {
				isSpared[pid] = true
			}
			// The process is the keeper, unless it has closed its descriptor.
			if index := slices.Index(users, session.Process); index < 0 {
				users = append(users, session.Process)
			} else {
				users[0], users[index] = users[index], users[0]
			}
		}
		for index, process := range slices.DeleteFunc(users, func(user Process) bool { return isSpared[int(user.PID)] }) {
			if s.isProtected[int(process.PID)] {
				return nil, fmt.Errorf("process %d has the connection, and is the daemon or one of its ancestors", process.PID)
			}
			if err := s.AddProcess(process); err != nil {
				return nil, err
			}
			if _, isMember := s.descriptors[int(process.PID)]; isMember && index == 0 && !slices.Contains(keepers, int(process.PID)) {
				keepers = append(keepers, int(process.PID))
			}
		}
	}
	return keepers, s.AddDescendants(ctx)
}

// flushNetworkFiles writes the dirty pages of the files of process pid, for which a killed process does not wait.
func flushNetworkFiles(ctx context.Context, pid int) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for _, opened := range procfs.ListOpenFiles(pid) {
			if opened.Flags&unix.O_ACCMODE == unix.O_RDONLY || !slices.Contains([]string{"cifs", "nfs", "nfs4", "smb3"}, opened.Mount.FSType) {
				continue
			}
			// An error of the server drops the pages. A file that the daemon may not open is flushed by its close.
			if file, err := os.OpenFile(opened.Link, os.O_RDONLY|unix.O_NONBLOCK, 0); err == nil {
				_, _ = file.Sync(), file.Close()
			}
		}
	}()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func describeSurvivor(pid int) string {
	stat, _ := procfs.ReadStat(pid) // It has just exited.
	state := "has not exited"
	if slices.ContainsFunc(procfs.ReadThreadStats(pid), func(thread procfs.Stat) bool { return thread.State == 'D' }) {
		state = "is in uninterruptible sleep"
	}
	return fmt.Sprintf("process %d (%q) %s after SIGKILL, and may still write", pid, strings.ToValidUTF8(stat.Command, "?"), state)
}
