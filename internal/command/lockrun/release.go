package lockrun

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

const (
	// unlockTimeout bounds the wait for the confirmation of the release.
	unlockTimeout = 10 * time.Second
	// The frontend waits up to helperTimeout for descendants that are only helpers of the C library.
	helperTimeout      = time.Minute
	helperPollInterval = 10 * time.Millisecond
)

// releaseLock returns outcome, or the failure of the release that replaces it.
func (s *supervisor) releaseLock(outcome *controlPacket) *controlPacket {
	// Otherwise this process has ended the command, or not started it.
	isCommandOutcome := outcome == s.outcome && outcome.ExitCode != ExitLockLost
	err := s.unlock(isCommandOutcome)
	switch isFlushError := errors.Is(err, pathlock.ErrFlush); {
	case isFlushError && isCommandOutcome:
		return newFailureOutcome(failure{ExitIOError, err})
	case errors.Is(err, pathlock.ErrPathChanged) && outcome.ExitCode == 0:
		return newFailureOutcome(failure{ExitLockLost, err})
	case isFlushError || errors.Is(err, pathlock.ErrPathChanged):
		s.control.sendPacket(controlPacket{Type: packetNotice, Message: err.Error()})
	}
	return outcome
}

// unlock writes the changes and checks the paths, until a signal arrives. With waitsForLease that outlasts a suspension.
// It then waits for the confirmation, so that the caller's next request sees the release, unless the node is suspended.
func (s *supervisor) unlock(waitsForLease bool) error {
	if s.wasInterrupted {
		_ = s.lock.InvalidateValue() // It fails for a reader, whose death leaves the value block valid.
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if !waitsForLease && s.client.Suspended() {
		cancel()
	}
	go func() {
		defer cancel()
		select {
		case <-s.signals:
		case <-ctx.Done():
		}
	}()
	// After any error the closing of the connection releases the lock.
	return s.lock.Unlock(session.WithConfirmationStart(ctx, func() {
		if time.AfterFunc(unlockTimeout, cancel); s.client.Suspended() {
			cancel()
		}
	}))
}

// detachFrontend lets the frontend exit after the command, while descendants keep the lock, as with flock(1). It returns
// false while those may only be helpers of the C library, which exit after their hosts: the release can change the status.
func (s *supervisor) detachFrontend() bool {
	if s.outcome.Type == packetDetach {
		return true
	}
	isOtherProgram := func(pid int) bool {
		arguments, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // They are empty during an exit or exec.
		return len(arguments) > 0 && !bytes.Contains(arguments, []byte("\x00library-helper\x00")) || err != nil && !hasExited(pid)
	}
	if time.Since(s.exitTime) > helperTimeout || slices.ContainsFunc(s.tree.ListChildren(), isOtherProgram) {
		releaseInheritedDescriptors(s.shared)
		s.outcome.Type = packetDetach
		s.control.sendPacket(*s.outcome)
	}
	return s.outcome.Type == packetDetach
}

func hasExited(pid int) bool { return errors.Is(unix.Kill(pid, 0), unix.ESRCH) }
