package lockrun

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/boottime"
)

const (
	// The descendants are stopped a margin before the lease expires: a quarter
	// of the longest lease seen, within these bounds.
	minStopMargin     = 50 * time.Millisecond
	maxStopMargin     = 500 * time.Millisecond
	stopMarginDivisor = 4
	// restopInterval is the period at which descendants that someone else has
	// continued during a suspension are stopped again.
	restopInterval = 50 * time.Millisecond
	// terminationTimeout is how long a stopped command that was asked to
	// terminate waits for the lease before it is killed.
	terminationTimeout = 2 * time.Second
	// unlockTimeout bounds the wait for the confirmation of the release.
	unlockTimeout = 10 * time.Second
	// supervisorName differs from the launcher's, so that killing by name leaves the supervisor.
	supervisorName = "lock-supervisor"
)

// supervisor is the process that owns the lock and the descendants.
type supervisor struct {
	socket  int
	control controlSocket
	// signals carries the signals that this process or the launcher received.
	signals        chan controlPacket
	launcherExited chan struct{}
	hasHandlers    chan struct{}

	client       *loftlock.Client
	lock         *loftlock.Lock
	longestLease time.Duration

	tree        *processTree
	children    chan childEvent
	commandPID  int // zero before its start and after its exit
	outcome     *controlPacket
	isEmpty     bool // no descendant is left
	isSuspended bool
}

func runSupervisor(options Options, descriptors string) int {
	s := &supervisor{
		signals: make(chan controlPacket), launcherExited: make(chan struct{}), hasHandlers: make(chan struct{}),
		children: make(chan childEvent, 1),
	}
	if _, err := fmt.Sscanf(descriptors, "%d,%d", &s.socket, &s.control); err != nil {
		printMessage(fmt.Sprintf("the variable %s is reserved, and has the value %q", supervisorVariable, descriptors))
		return ExitUsage
	}
	unix.CloseOnExec(int(s.control))
	_ = os.Unsetenv(supervisorVariable)
	_ = os.WriteFile("/proc/self/comm", []byte(supervisorName), 0) // The name is only a label.
	go s.receiveOwnSignals()
	go s.receiveRelayedSignals()

	outcome := s.waitForLock(options)
	if outcome == nil {
		outcome = s.superviseCommand(options.Command)
	}
	if s.lock != nil {
		s.releaseLock()
	}
	outcome.packetType = controlExit
	s.control.sendPacket(*outcome)
	return 0
}

func (s *supervisor) receiveOwnSignals() {
	signals := catchSignals()
	close(s.hasHandlers)
	for received := range signals {
		number, _ := received.(syscall.Signal)
		s.signals <- controlPacket{packetType: controlSignal, signal: number}
	}
}

func (s *supervisor) receiveRelayedSignals() {
	defer close(s.launcherExited)
	for {
		packet, isOpen := s.control.receivePacket()
		if !isOpen {
			return
		}
		s.signals <- packet
	}
}

func newFailureOutcome(failed failure) *controlPacket {
	outcome := &controlPacket{exitCode: failed.exitCode}
	if failed.cause != nil {
		outcome.message = failed.cause.Error()
	}
	return outcome
}

// waitForLock returns nil once the lock is held. A signal or the launcher's death ends the wait.
func (s *supervisor) waitForLock(options Options) *controlPacket {
	ctx, cancel := context.WithCancel(context.Background())
	interruption := make(chan *controlPacket, 1)
	go func() {
		defer cancel()
		interruption <- s.waitForInterruption(ctx.Done())
	}()
	var failed *failure
	s.client, s.lock, failed = acquireLock(ctx, options, s.socket)
	cancel()
	if outcome := <-interruption; outcome != nil || failed == nil {
		return outcome
	}
	return newFailureOutcome(*failed)
}

// waitForInterruption returns nil if done is closed before a signal arrives or the launcher dies.
func (s *supervisor) waitForInterruption(done <-chan struct{}) *controlPacket {
	select {
	case packet := <-s.signals:
		return newSignalOutcome(packet.signal)
	case <-s.launcherExited:
		return newSignalOutcome(unix.SIGKILL)
	case <-done:
		return nil
	}
}

// getRunTime returns how long the descendants may run without a renewal of the lease.
func (s *supervisor) getRunTime() (runTime time.Duration, leaseChanged <-chan struct{}) {
	remaining, leaseChanged := s.client.Lease()
	s.longestLease = max(s.longestLease, remaining)
	return remaining - min(max(s.longestLease/stopMarginDivisor, minStopMargin), maxStopMargin), leaseChanged
}

// superviseCommand runs arguments and returns once no descendant is left.
func (s *supervisor) superviseCommand(arguments []string) *controlPacket {
	path, err := findProgram(arguments[0])
	if err != nil {
		return newFailureOutcome(failure{ExitExecFailure, err})
	}
	alarm, err := boottime.NewAlarm()
	err = errors.Join(err, becomeSubreaper(), os.Setenv(sequenceVariable, strconv.FormatUint(s.lock.Sequence(), 10)))
	if err != nil {
		return newFailureOutcome(failure{ExitSystemError, err})
	}
	s.tree = newProcessTree()
	<-s.hasHandlers
	for runTime, leaseChanged := s.getRunTime(); runTime <= 0; runTime, leaseChanged = s.getRunTime() {
		if err := s.client.Err(); err != nil {
			return newFailureOutcome(failure{ExitLockLost, fmt.Errorf("%w: %w", loftlock.ErrLockLost, err)})
		}
		if outcome := s.waitForInterruption(leaseChanged); outcome != nil {
			return outcome
		}
	}
	jobGroup := unix.Getpgrp()
	if err := unix.Setpgid(0, 0); err != nil {
		return newFailureOutcome(failure{ExitSystemError, os.NewSyscallError("setpgid", err)})
	}
	go runCommand(path, arguments, jobGroup, s.children)
	return s.enforceLease(alarm)
}

// enforceLease is the event loop while descendants exist.
func (s *supervisor) enforceLease(alarm *boottime.Alarm) *controlPacket {
	var terminationSignal syscall.Signal
	var terminationTimer <-chan time.Time
	for !s.isEmpty {
		if err := s.client.Err(); err != nil {
			return s.killDescendants(newFailureOutcome(failure{ExitLockLost, fmt.Errorf("%w: %w; the command was killed", loftlock.ErrLockLost, err)}))
		}
		runTime, leaseChanged := s.getRunTime()
		s.setSuspended(runTime <= 0)
		if s.isSuspended {
			runTime = restopInterval
		} else {
			terminationTimer = nil
		}
		alarm.Reset(runTime)
		signals := s.signals
		if s.commandPID == 0 && s.outcome == nil {
			signals = nil // They wait until there is a command to receive them.
		}
		select {
		case <-alarm.C:
		case <-leaseChanged:
		case event := <-s.children:
			s.handleChildEvent(event)
		case packet := <-signals:
			s.forwardSignal(packet)
			isTermination := packet.signal == unix.SIGTERM || packet.signal == unix.SIGINT || packet.signal == unix.SIGQUIT
			if isTermination && terminationTimer == nil {
				terminationSignal, terminationTimer = packet.signal, time.After(terminationTimeout)
			}
		case <-terminationTimer:
			return s.killDescendants(newSignalOutcome(terminationSignal))
		}
	}
	return s.outcome
}

// setSuspended stops or continues the descendants.
func (s *supervisor) setSuspended(isSuspended bool) {
	notice := "the node's lease was renewed: the command continues"
	if isSuspended {
		s.tree.stopAll()
		notice = "the node's lease is expiring: the command is stopped until it is renewed"
	} else {
		s.tree.continueAll()
	}
	if isSuspended != s.isSuspended {
		s.control.sendPacket(controlPacket{packetType: controlNotice, message: notice})
	}
	s.isSuspended = isSuspended
}

func (s *supervisor) handleChildEvent(event childEvent) {
	s.isEmpty = event.isLast
	if event.commandPID != 0 {
		s.commandPID = event.commandPID
	}
	if event.outcome == nil {
		return
	}
	s.outcome, s.commandPID = event.outcome, 0
	if !s.isEmpty { // As with flock(1), the launcher exits and the descendants keep the lock.
		releaseInheritedDescriptors(s.socket)
		s.outcome.packetType = controlDetach
		s.control.sendPacket(*s.outcome)
	}
}

// forwardSignal signals the command, or after its exit all descendants.
func (s *supervisor) forwardSignal(packet controlPacket) {
	if packet.packetType == controlTerminalSignal {
		return
	}
	s.tree.visitAll(func(stat processStat) {
		if s.commandPID == 0 || stat.pid == s.commandPID {
			stat.sendSignal(packet.signal)
		}
	})
}

// killDescendants returns outcome once no descendant is left.
func (s *supervisor) killDescendants(outcome *controlPacket) *controlPacket {
	s.tree.killAll(func() bool {
		for !s.isEmpty {
			select {
			case event := <-s.children:
				s.isEmpty = event.isLast
			default:
				return false
			}
		}
		return true
	})
	return outcome
}

// releaseLock waits for the confirmation, so that the caller's next request sees
// the release, unless the node is suspended or a signal arrives.
func (s *supervisor) releaseLock() {
	remaining, _ := s.client.Lease()
	ctx, cancel := context.WithTimeout(context.Background(), unlockTimeout)
	defer cancel()
	if remaining == 0 {
		cancel()
	}
	go func() {
		defer cancel()
		select {
		case <-s.signals:
		case <-ctx.Done():
		}
	}()
	_ = s.lock.Unlock(ctx) // After any error the closing of the connection releases the lock.
}
