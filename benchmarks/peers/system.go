package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

const (
	startTimeout = time.Minute
	stopTimeout  = 10 * time.Second
)

// starters start a system's servers and set its version and connect fields.
var starters = map[string]func(context.Context, *system) error{
	"loftlock": func(ctx context.Context, s *system) error {
		s.minRemoteFraction = 0.5
		return startLoftlock(ctx, s, newDirectFactory(loftlock.NoWait()))
	},
	"loftlock-delegated": func(ctx context.Context, s *system) error {
		return startLoftlock(ctx, s, newDirectFactory(loftlock.NoWait(), loftlock.AllowDelegation()))
	},
	"loftlock-cached": func(ctx context.Context, s *system) error { return startLoftlock(ctx, s, newCachedConnection) },
	"valkey":          func(ctx context.Context, s *system) error { return startValkey(ctx, s, 1) },
	"valkey-sharded":  func(ctx context.Context, s *system) error { return startValkey(ctx, s, s.options.NodeCount) },
	"postgresql":      startPostgreSQL,
	"etcd":            startEtcd,
}

// system is a lock service and its server processes.
type system struct {
	name      string
	options   *options
	names     []lockName
	directory string
	version   string
	connect   func(ctx context.Context, client *client) (connection, error)
	// isReentrant is set if the server grants a name again to the connection that holds it.
	isReentrant bool
	// minRemoteFraction is the share of the operations that must have a remote master.
	minRemoteFraction float64
	credential        *syscall.Credential // nil for the current user
	servers           []*server
}

// server is one child process.
type server struct {
	process *os.Process
	logPath string
	exited  chan struct{}
}

func (s *system) start(ctx context.Context) error {
	if err := os.Mkdir(s.directory, 0o700); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return starters[s.name](ctx, s)
}

// createCommand returns a command that runs on the servers' CPUs and ends with this process.
func (s *system) createCommand(arguments ...string) *exec.Cmd {
	command := exec.Command("taskset", append([]string{"--cpu-list", s.options.ServerCPUs}, arguments...)...)
	command.Dir = s.directory
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGINT, Setpgid: true, Credential: s.credential}
	return command
}

// runCommand runs a command to its end and returns the first line of its output.
func (s *system) runCommand(arguments ...string) (string, error) {
	output, err := s.createCommand(arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", arguments[0], err, output)
	}
	line, _, _ := strings.Cut(string(output), "\n")
	return line, nil
}

// startServer starts a process, and returns once its output contains readyText.
func (s *system) startServer(ctx context.Context, readyText string, arguments ...string) error {
	started := &server{logPath: filepath.Join(s.directory, fmt.Sprintf("%d.log", len(s.servers))), exited: make(chan struct{})}
	logFile, err := os.Create(started.logPath)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := s.createCommand(arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return err
	}
	started.process, s.servers = command.Process, append(s.servers, started)
	go func() {
		_ = command.Wait() // An early exit is reported with the log, or as a failed request.
		close(started.exited)
	}()
	for {
		select {
		case <-started.exited:
			err = errors.New("the process exited")
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(20 * time.Millisecond):
		}
		output, readErr := os.ReadFile(started.logPath)
		if err = errors.Join(err, readErr); err != nil {
			return fmt.Errorf("%s: %w: %s", arguments[0], err, output)
		}
		if strings.Contains(string(output), readyText) {
			return nil
		}
	}
}

func (s *system) stopServers() {
	for _, running := range s.servers {
		_ = running.process.Signal(os.Interrupt) // It fails only if the process has exited.
		select {
		case <-running.exited:
		case <-time.After(stopTimeout):
			_ = running.process.Kill() // As above.
			<-running.exited
		}
	}
}

// getServerCPUTime returns the CPU time of the servers and their running descendants.
func (s *system) getServerCPUTime(children map[int][]int) (total time.Duration) {
	for _, running := range s.servers {
		total += getTreeCPUTime(running.process.Pid, children)
	}
	return total
}

// pickAddress returns a loopback address whose port is free now.
func pickAddress() (address, port string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", "", err
	}
	defer listener.Close()
	address = listener.Addr().String()
	_, port, err = net.SplitHostPort(address)
	return address, port, err
}
