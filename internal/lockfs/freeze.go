package lockfs

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// Work in progress can wait for a parked request, through the kernel's locks or through another node. So a mount is
// frozen in attempts: the gate is closed until the work has ended, or else opened again.

const (
	// freezeTimeout bounds all attempts.
	freezeTimeout = 10 * time.Second
	// An attempt lasts taskTimeout while a task runs, and otherwise between that and maxAttemptTime, for a slow source.
	taskTimeout    = 20 * time.Millisecond
	maxAttemptTime = 2 * time.Second
	// maxAttemptInterval bounds the random time between two attempts.
	maxAttemptInterval = 5 * time.Millisecond
	freezePollInterval = 500 * time.Microsecond
)

// frozenMount is a mount that changes nothing in the kernel, the source or the cluster.
type frozenMount struct {
	fs    *fileSystem
	state mountState
	// descriptors are valid until the first call of unlockTables or thaw.
	descriptors  []int
	unlockTables func()
	undoSteps    []func()
}

func (f *frozenMount) addDescriptor(descriptor int) descriptorIndex {
	if descriptor == noDescriptor {
		return noDescriptor
	}
	f.descriptors = append(f.descriptors, descriptor)
	return descriptorIndex(len(f.descriptors) - 1)
}

func (f *frozenMount) thaw() {
	for _, undo := range slices.Backward(f.undoSteps) {
		undo()
	}
}

// getDescriptor returns noDescriptor if connection is closed. Unlike os.File.Fd it leaves the descriptor non-blocking.
func getDescriptor(connection syscall.Conn) int {
	descriptor := noDescriptor
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(number uintptr) { descriptor = int(number) })
	}
	return descriptor
}

func (l *lifecycle) freezeMount() (*frozenMount, error) {
	deadline := time.Now().Add(freezeTimeout)
	for attemptTime := taskTimeout; ; attemptTime = min(2*attemptTime, maxAttemptTime) {
		frozen := &frozenMount{fs: l.fs}
		err := frozen.stopWork(attemptTime)
		if err == nil {
			err = frozen.freezeSessions()
		}
		if err == nil {
			err = frozen.saveTables()
		}
		if err == nil {
			return frozen, nil
		}
		if frozen.thaw(); time.Now().After(deadline) {
			return nil, fmt.Errorf("the mount is still busy after %v: %w", freezeTimeout, err)
		}
		time.Sleep(rand.N(maxAttemptInterval))
	}
}

func (l *lifecycle) setEvictionPaused(isPaused bool) {
	fs := l.fs
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.nodes.isEvictionPaused = isPaused
}

// stopWork freezes the gate and the server.
func (f *frozenMount) stopWork(timeout time.Duration) error {
	fs := f.fs
	fs.gate.close()
	f.undoSteps = append(f.undoSteps, fs.gate.open)
	for start := time.Now(); ; {
		time.Sleep(freezePollInterval)
		fs.gate.interruptWaits()
		requestCount, taskCount := fs.gate.tryFreeze()
		if requestCount+taskCount == 0 {
			break
		}
		if elapsed := time.Since(start); elapsed > timeout || taskCount > 0 && elapsed > taskTimeout {
			return fmt.Errorf("%d requests wait for a lock or the source, and %d revocations are unfinished",
				requestCount, taskCount)
		}
	}
	fs.entries.waitForReplies(fs.lifetime, fs.lifecycle.listRecentReplies())
	f.undoSteps = append(f.undoSteps, fs.server.Pause())
	for fs.server.CountUnfinished() != len(fs.gate.listParkedRequests()) {
		time.Sleep(freezePollInterval)
	}
	f.state.Requests = fs.gate.listParkedRequests()
	if slices.ContainsFunc(f.state.Requests, fs.lifecycle.continuesPreparedCall) {
		return errors.New("a system call is between two requests")
	}
	return nil
}

// listRecentReplies returns the replies about names that the kernel may not have processed.
func (l *lifecycle) listRecentReplies() (replies []entryReply) {
	fs := l.fs
	replies = fs.calls.listReceivers(func(last lookupResult) bool { return last.child != nil })
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, record := range fs.missing.byDirectory {
		replies = append(replies, record.replies...)
	}
	for _, target := range fs.nodes.byID {
		if target.names.hasEntries() {
			replies = append(replies, target.names.replies...)
		}
		if change := target.names.lastChange.Load(); change != nil && !change.isComplete() {
			replies = append(replies, entryReply{threadID: change.threadID})
		}
	}
	return replies
}

// continuesPreparedCall reports whether request relies on the parts of a systemCall that savedCall lacks.
func (l *lifecycle) continuesPreparedCall(request fusedev.Request) bool {
	fs := l.fs
	call := fs.calls.findCall(request.GetCaller().Pid)
	fs.mutex.Lock()
	target := fs.nodes.byID[request.GetNodeID()]
	fs.mutex.Unlock()
	if call == nil || target == nil || !target.isDirectory() {
		return false
	}
	call.mutex.Lock()
	defer call.mutex.Unlock()
	return len(call.unpinRetained) > 0 || call.restart != nil && call.restart.prepare != nil
}

// freezeSessions freezes the I/O session and then the others.
func (f *frozenMount) freezeSessions() error {
	daemon := f.fs.daemon
	daemon.mutex.Lock()
	sessions := slices.DeleteFunc(slices.Collect(maps.Values(daemon.sessions)), (*session).hasFailed)
	daemon.mutex.Unlock()
	for _, next := range sessions {
		select {
		case <-next.connected:
		default:
			return errors.New("a session is connecting")
		}
	}
	deadline := time.Now().Add(taskTimeout)
	for _, next := range append([]*session{{client: f.fs.client}}, sessions...) {
		frozen, socket, err := next.client.Freeze()
		for ; err != nil; frozen, socket, err = next.client.Freeze() {
			if time.Now().After(deadline) {
				return err
			}
			time.Sleep(freezePollInterval)
		}
		f.undoSteps = append(f.undoSteps, next.client.Thaw, func() { _ = socket.Close() })
		f.state.Sessions = append(f.state.Sessions, savedSession{next.Session, f.addDescriptor(getDescriptor(socket)), frozen})
	}
	return nil
}
