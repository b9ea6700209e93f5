package faultmatrix

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
)

const (
	// restartDelay is RestartSec of the systemd unit.
	restartDelay = time.Second
	// bootDuration is short, so that a fenced machine returns with its fault while a cell still runs.
	bootDuration = 3 * time.Second
	// statusTimeout is above the second for which a status request waits for other nodes.
	statusTimeout = 5 * time.Second
)

// process is a daemon or a client.
type process struct {
	*exec.Cmd
	exited chan struct{}
}

// sendSignal has no effect on a process that is nil or has exited.
func (p *process) sendSignal(signal syscall.Signal) {
	if p != nil {
		_ = p.Process.Signal(signal)
	}
}

func (p *process) kill() {
	if p != nil {
		p.sendSignal(syscall.SIGKILL)
		<-p.exited
	}
}

// logTrigger runs action whenever the daemon logs a line that contains text.
type logTrigger struct {
	text   string
	action func(daemon *process)
}

// machine runs one node's daemon and one client, and restarts each after a failure, as the systemd unit does.
type machine struct {
	t      *testing.T
	number int
	// directory was written by `loftlock init --in-place`.
	directory string
	// binaryCommand runs the loftlock executable in the machine's network namespace.
	binaryCommand []string
	logPath       string
	settings      clientSettings
	recorder      *recorder
	setAttached   func(isAttached bool) error
	trigger       atomic.Pointer[logTrigger]
	// skipsRestartDelay has a failed daemon restarted at once.
	skipsRestartDelay atomic.Bool

	mutex          sync.Mutex
	daemon, client *process
	isOn           bool
	// isBootDisabled keeps the machine off until enableBoot.
	isBootDisabled bool
	isLoadStopped  bool
	// powerOffCount invalidates the restarts and boots that were scheduled before a power loss.
	powerOffCount int
}

func (m *machine) getSocketPath() string { return filepath.Join(m.directory, "loftlock.sock") }

func (m *machine) getDaemon() *process {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.daemon
}

func (m *machine) isPoweredOn() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isOn
}

// enableBoot powers the machine on, unless it is on.
func (m *machine) enableBoot() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isBootDisabled = false
	m.bootLocked()
}

func (m *machine) bootLocked() {
	if m.isOn || m.isBootDisabled {
		return
	}
	m.isOn = true
	reportError(m.t, m.setAttached(true))
	m.startDaemonLocked()
	m.startClientLocked()
}

// powerOff cuts the power until enableBoot.
func (m *machine) powerOff() {
	m.mutex.Lock()
	m.isBootDisabled = true
	m.mutex.Unlock()
	m.cyclePower()
}

// cyclePower returns once the machine's processes have exited, of which no peer is told. It boots after bootDuration.
func (m *machine) cyclePower() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isOn {
		m.isOn = false
		m.daemon.sendSignal(syscall.SIGSTOP)
		reportError(m.t, m.setAttached(false))
		m.client.kill()
		m.daemon.kill()
	}
	m.powerOffCount++
	m.scheduleUnlessPoweredOff(m.powerOffCount, bootDuration, m.bootLocked)
}

// scheduleUnlessPoweredOff runs action under the mutex after delay, if m.powerOffCount is still powerOffCount.
func (m *machine) scheduleUnlessPoweredOff(powerOffCount int, delay time.Duration, action func()) {
	time.AfterFunc(delay, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.powerOffCount == powerOffCount {
			action()
		}
	})
}

func (m *machine) startDaemonLocked() {
	arguments := append(slices.Clone(m.binaryCommand), "serve", "--config", filepath.Join(m.directory, "loftlock.toml"))
	m.daemon = m.startProcessLocked(exec.Command(arguments[0], arguments[1:]...), m.startDaemonLocked, func(int) {
		m.recorder.recordEvent(history.EventStopped, m.number)
	})
}

func (m *machine) startClientLocked() {
	if m.isLoadStopped {
		return
	}
	m.settings.Node, m.settings.SocketPath = m.number, m.getSocketPath()
	m.settings.SessionIndex++
	argument, err := json.Marshal(m.settings)
	reportError(m.t, err)
	command := &exec.Cmd{Path: testExecutable, Args: []string{clientProgramName, string(argument)}}
	m.client = m.startProcessLocked(command, m.startClientLocked, func(exitCode int) {
		if exitCode > 0 && exitCode != connectionLostExitCode {
			m.t.Errorf("the client of node %d exited with status %d; see %s", m.number, exitCode, m.logPath)
		}
	})
}

// startProcessLocked starts command, calls onExit at its end, and schedules restart unless it has succeeded.
func (m *machine) startProcessLocked(command *exec.Cmd, restart func(), onExit func(exitCode int)) *process {
	// The kernel sends SIGCONT to a process group that becomes orphaned, which would end a stall.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	output, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		m.t.Errorf("start %v: %v", command.Args, err)
		return nil
	}
	started, powerOffCount := &process{command, make(chan struct{})}, m.powerOffCount
	go func() {
		defer close(started.exited)
		reportError(m.t, m.copyLog(started, output))
		if command.Wait() != nil {
			delay := restartDelay
			if m.skipsRestartDelay.Load() && command.Path != testExecutable {
				delay = 0
			}
			m.scheduleUnlessPoweredOff(powerOffCount, delay, restart)
		}
		onExit(command.ProcessState.ExitCode())
	}()
	return started
}

func (m *machine) copyLog(source *process, output io.Reader) error {
	logFile, err := os.OpenFile(m.logPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	scanner := bufio.NewScanner(output)
	for scanner.Scan() {
		if trigger := m.trigger.Load(); trigger != nil && strings.Contains(scanner.Text(), trigger.text) {
			trigger.action(source)
		}
		m.recorder.recordDemotion(scanner.Text())
		fmt.Fprintln(logFile, scanner.Text())
	}
	return scanner.Err()
}

// callDaemon runs call on a new connection to the machine's daemon.
func (m *machine) callDaemon(call func(context.Context, *loftlock.Client) error) error {
	ctx, cancel := context.WithTimeout(m.t.Context(), statusTimeout)
	defer cancel()
	client, err := loftlock.Dial(ctx, m.getSocketPath())
	if err != nil {
		return err
	}
	defer client.Close()
	return call(ctx, client)
}

func (m *machine) getStatus() (status loftlock.ClusterStatus, err error) {
	err = m.callDaemon(func(ctx context.Context, client *loftlock.Client) error {
		status, err = client.GetStatus(ctx)
		return err
	})
	return status, err
}

// stopLoad returns once the client has got its answers and has exited.
func (m *machine) stopLoad() {
	m.mutex.Lock()
	m.isLoadStopped = true
	client := m.client
	m.mutex.Unlock()
	if client != nil {
		client.sendSignal(syscall.SIGTERM)
		<-client.exited
	}
}
