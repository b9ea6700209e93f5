package lockrun

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/processtree"
	"github.com/lofthouse-pictures/loftlock/pathlock"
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
)

// supervisor is the process that owns the lock and the descendants.
type supervisor struct {
	options Options
	shared  sharedConnection
	control controlSocket
	// signals carries the signals that this process or the frontend received.
	signals        chan controlPacket
	frontendExited chan struct{}

	client       *loftlock.Client
	lock         heldLock
	longestLease time.Duration

	tree        *processtree.Tree
	children    chan childEvent
	commandPID  int // zero before its start and after its exit
	outcome     *controlPacket
	exitTime    time.Time // of the command
	isEmpty     bool      // no descendant is left
	isSuspended bool
	// wasInterrupted is true if a signal ended the command or an orphaned descendant, perhaps amid a write.
	wasInterrupted bool
}

// runSupervisor reports the outcome of the run on control.
func runSupervisor(options Options, shared sharedConnection, control controlSocket) {
	s := &supervisor{
		options: options, shared: shared, control: control,
		signals: make(chan controlPacket), frontendExited: make(chan struct{}), children: make(chan childEvent, 1),
	}
	// `loftlock locks` shows this name. Killing "loftlock" by name also misses it. A mount and the daemon take "run:" to mean that
	// the lock outlasts all descendants.
	prefix := "run:"
	if options.ReleasesOnExit {
		prefix = "run-o:"
	}
	_ = os.WriteFile("/proc/self/comm", []byte(prefix+filepath.Base(options.Command[0])), 0)
	go s.receiveOwnSignals(catchSignals(), isForegroundJob())
	go s.receiveRelayedSignals()

	outcome := s.waitForLock(options)
	if outcome == nil {
		outcome = s.superviseCommand(options.Command)
	}
	if s.lock != nil {
		outcome = s.releaseLock(outcome)
	}
	outcome.Type = packetExit
	s.control.sendPacket(*outcome)
}

// receiveOwnSignals can get the terminal's signals too, since the supervisor leaves an orphaned group only after the command's start.
func (s *supervisor) receiveOwnSignals(signals <-chan os.Signal, isForeground bool) {
	for received := range signals {
		s.signals <- newSignalPacket(received, isForeground)
	}
}

func (s *supervisor) receiveRelayedSignals() {
	defer close(s.frontendExited)
	for {
		packet, isOpen := s.control.receivePacket()
		if !isOpen {
			return
		}
		s.signals <- packet
	}
}

func newFailureOutcome(failed failure) *controlPacket {
	outcome := &controlPacket{ExitCode: failed.exitCode}
	if failed.cause != nil {
		outcome.Message = failed.cause.Error()
	}
	return outcome
}

// waitForLock returns nil once the lock is held. A signal or the frontend's death ends the wait.
func (s *supervisor) waitForLock(options Options) *controlPacket {
	ctx, cancel := context.WithCancel(context.Background())
	interruption := make(chan *controlPacket, 1)
	go func() {
		defer cancel()
		interruption <- s.waitForInterruption(ctx.Done())
	}()
	var failed *failure
	s.client, s.lock, failed = acquireLock(ctx, options, s.shared)
	cancel()
	if outcome := <-interruption; outcome != nil || failed == nil {
		return outcome
	}
	return newFailureOutcome(*failed)
}

// waitForInterruption returns nil if done is closed before a signal arrives or the frontend dies.
func (s *supervisor) waitForInterruption(done <-chan struct{}) *controlPacket {
	select {
	case packet := <-s.signals:
		return newSignalOutcome(packet.Signal)
	case <-s.frontendExited:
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
	// The command may test for files that the previous holder created in the working directory.
	coverDirectory := pathlock.Revalidate
	if lock, isPathLock := s.lock.(interface{ CoverDirectory(directory string) error }); isPathLock {
		coverDirectory = lock.CoverDirectory
	}
	if err := coverDirectory("."); err != nil {
		return newFailureOutcome(failure{ExitIOError, err})
	}
	path, err := findProgram(arguments[0])
	if err != nil {
		return newFailureOutcome(failure{ExitExecFailure, err})
	}
	alarm, err := boottime.NewAlarm()
	err = errors.Join(err, processtree.BecomeSubreaper(), os.Setenv(sequenceVariable, strconv.FormatUint(s.lock.Sequence(), 10)))
	if err != nil {
		return newFailureOutcome(failure{ExitSystemError, err})
	}
	s.tree = processtree.New()
	for runTime, leaseChanged := s.getRunTime(); runTime <= 0; runTime, leaseChanged = s.getRunTime() {
		if err := s.client.Err(); err != nil {
			return newFailureOutcome(failure{ExitLockLost, fmt.Errorf("%w: %w", loftlock.ErrLockLost, err)})
		}
		if outcome := s.waitForInterruption(leaseChanged); outcome != nil {
			return outcome
		}
	}
	group, err := prepareJobGroup()
	if err != nil {
		return newFailureOutcome(failure{ExitSystemError, err})
	}
	if s.options.ReleasesOnExit {
		unix.CloseOnExec(s.shared.socket)
		unix.CloseOnExec(s.shared.receiver)
	} else {
		_ = processtree.MarkDescendants() // The daemon needs the mark only if all processes of the run are killed.
	}
	// Only root can stop a descendant that has become another user, and a fence by lease stops nothing.
	mustKeepUser := s.client.IsFencedByLease() && os.Geteuid() != 0
	go runCommand(path, arguments, group, mustKeepUser, s.children)
	return s.enforceLease(alarm)
}

// enforceLease is the event loop while descendants exist.
func (s *supervisor) enforceLease(alarm *boottime.Alarm) *controlPacket {
	var terminationSignal syscall.Signal
	var terminationTimer <-chan time.Time
	for !s.isEmpty {
		if err := s.client.Err(); err != nil {
			err = fmt.Errorf("%w: %w; the command was killed", loftlock.ErrLockLost, err)
			return s.killDescendants(newFailureOutcome(failure{ExitLockLost, err}))
		}
		runTime, leaseChanged := s.getRunTime()
		s.setSuspended(runTime <= 0)
		if s.isSuspended {
			runTime = restopInterval
		} else {
			terminationTimer = nil
		}
		if s.outcome != nil && !s.detachFrontend() {
			runTime = min(runTime, helperPollInterval)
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
			isTermination := packet.Signal == unix.SIGTERM || packet.Signal == unix.SIGINT ||
				packet.Signal == unix.SIGQUIT
			if isTermination && terminationTimer == nil {
				terminationSignal, terminationTimer = packet.Signal, time.After(terminationTimeout)
			}
		case <-terminationTimer:
			return s.killDescendants(newSignalOutcome(terminationSignal))
		}
	}
	s.tree.ContinueAll() // With ReleasesOnExit, stopped descendants may remain.
	return s.outcome
}

// setSuspended stops or continues the descendants.
func (s *supervisor) setSuspended(isSuspended bool) {
	notice := "the node's lease was renewed: the command continues"
	if isSuspended {
		s.tree.StopAll()
		notice = "the node's lease is expiring: the command is stopped until it is renewed"
	} else {
		s.tree.ContinueAll()
	}
	if isSuspended != s.isSuspended {
		s.control.sendPacket(controlPacket{Type: packetNotice, Message: notice})
	}
	s.isSuspended = isSuspended
}

func (s *supervisor) handleChildEvent(event childEvent) {
	s.isEmpty = event.isLast || event.outcome != nil && s.options.ReleasesOnExit
	s.wasInterrupted = s.wasInterrupted || event.wasInterrupted
	if event.commandPID != 0 {
		s.commandPID = event.commandPID
	}
	if event.outcome == nil {
		return
	}
	s.outcome, s.commandPID, s.exitTime = event.outcome, 0, time.Now()
	if s.outcome.Signal == unix.SIGKILL && s.client.Suspended() { // A local fence kills the command before this process.
		s.outcome = newFailureOutcome(failure{ExitLockLost,
			fmt.Errorf("%w: the command was killed after the node's lease had expired", loftlock.ErrLockLost)})
	}
}

// forwardSignal signals the command, or after its exit all descendants.
func (s *supervisor) forwardSignal(packet controlPacket) {
	if packet.Type != packetTerminalSignal {
		s.tree.SendSignal(s.commandPID, packet.Signal)
	}
}

// killDescendants returns outcome once no descendant is left.
func (s *supervisor) killDescendants(outcome *controlPacket) *controlPacket {
	s.wasInterrupted = true
	s.tree.KillAll(func() bool {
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
