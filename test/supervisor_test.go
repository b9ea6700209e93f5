package test

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// supervisor is a running "loftlock cluster up".
type supervisor struct {
	t         *testing.T
	command   *exec.Cmd
	directory string
}

// startSupervisor runs "cluster up" with a relative --dir and waits for its "ready" line.
func startSupervisor(t *testing.T, directory string, arguments ...string) *supervisor {
	t.Helper()
	arguments = append([]string{"cluster", "up", "--dir", filepath.Base(directory)}, arguments...)
	command := exec.CommandContext(clustertest.NewContext(t), clustertest.BuildBinary(t), arguments...)
	command.Dir, command.Stderr = filepath.Dir(directory), t.Output()
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // The end of the context has killed it.
		clustertest.CheckLogs(t, directory)
	})
	if line, err := bufio.NewReader(output).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("first line = %q with error %v, expected \"ready\"", line, err)
	}
	requireNoError(t, output.Close())
	return &supervisor{t, command, directory}
}

func (s *supervisor) getNodePath(node int, name string) string {
	return filepath.Join(s.directory, fmt.Sprint("node-", node), name)
}

func (s *supervisor) readPID(node int) int {
	s.t.Helper()
	content, err := os.ReadFile(s.getNodePath(node, "pid"))
	requireNoError(s.t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
	requireNoError(s.t, err)
	return pid
}

// getSequence takes and releases a lock on node with "loftlock run".
func (s *supervisor) getSequence(node int) uint64 {
	s.t.Helper()
	output := requireCommand(s.t, "run", "--socket", s.getNodePath(node, "loftlock.sock"), "/name", "--", "printenv", "LOFTLOCK_SEQUENCE")
	sequence, err := strconv.ParseUint(strings.TrimSpace(output), 10, 64)
	requireNoError(s.t, err)
	return sequence
}

// stop sends signal to the supervisor and checks that the daemons of its three
// nodes end with it, even a paused one.
func (s *supervisor) stop(signal syscall.Signal) {
	s.t.Helper()
	var daemons []registry.Process // A process ID alone may be reused while the supervisor stops.
	for node := 1; node <= 3; node++ {
		daemon, _ := registry.IdentifyProcess(int32(s.readPID(node)))
		if daemon.PID == registry.UnknownPID {
			s.t.Fatalf("the daemon of node %d does not run", node)
		}
		daemons = append(daemons, daemon)
	}
	requireNoError(s.t, syscall.Kill(int(daemons[0].PID), syscall.SIGSTOP))
	requireNoError(s.t, s.command.Process.Signal(signal))
	err := s.command.Wait()
	for _, daemon := range daemons {
		if signal == syscall.SIGKILL {
			clustertest.WaitUntil(s.t, "the daemon has exited", func() bool { return !daemon.IsRunning() })
		} else if err != nil || daemon.IsRunning() {
			s.t.Fatalf("after %v: error = %v, and daemon %d runs: %v", signal, err, daemon.PID, daemon.IsRunning())
		}
	}
}

func TestClusterUpAndRestart(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), strings.Repeat("long name ", 15)+`"$x"`)
	s := startSupervisor(t, directory, "--nodes", "3", "--memory-cap", "32mib")
	requireFailure(t, "already running", "cluster", "up", "--dir", directory)
	requireFailure(t, "node 4 does not exist", "cluster", "restart", "--dir", directory, "--node", "4")
	requireFailure(t, "already running", "cluster", "restart", "--dir", directory, "--node", "1")

	sequence, pid := s.getSequence(2), s.readPID(2)
	requireNoError(t, syscall.Kill(pid, syscall.SIGKILL))
	requireCommand(t, "cluster", "restart", "--dir", directory, "--node", "2")
	if next := s.getSequence(2); next <= sequence || s.readPID(2) == pid {
		t.Errorf("sequence %d and pid %d after the restart, and %d and %d before", next, s.readPID(2), sequence, pid)
	}
	s.stop(syscall.SIGINT)
	requireFailure(t, "no cluster is running", "cluster", "restart", "--dir", directory, "--node", "1")
	requireFailure(t, "3 nodes", "cluster", "up", "--dir", directory, "--nodes", "5")
}

func TestSameDirectoryRestartsSameCluster(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "cluster")
	s := startSupervisor(t, directory, "--nodes", "3", "--memory-cap", "32MiB")
	sequence := s.getSequence(1)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		s.stop(signal)
		for node := 1; node <= 3; node++ { // Another program takes every port.
			configuration, err := config.Load(s.getNodePath(node, config.FileName))
			requireNoError(t, err)
			listener, err := net.Listen("tcp", configuration.Address)
			requireNoError(t, err)
			t.Cleanup(func() { _ = listener.Close() })
		}
		s = startSupervisor(t, directory)
		previous := sequence
		if sequence = s.getSequence(3); sequence <= previous {
			t.Fatalf("sequence = %d after %v, expected more than %d", sequence, signal, previous)
		}
	}
	requireContains(t, requireCommand(t, "status", "--json", "--socket", s.getNodePath(1, "loftlock.sock")), strconv.Itoa(32<<20))
}

func TestClusterUpRejectsBadArguments(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireFailure(t, "--dir", "cluster", "up")
	for expected, arguments := range map[string][]string{
		"--nodes":      {"--nodes", "0"},
		"-1":           {"--nodes", "-1"},
		"parsecs":      {"--memory-cap", "3parsecs"},
		"memory cap":   {"--memory-cap", "1kB"},
		"log.levell":   {"--set", "log.levell=debug"},
		"KEY=VALUE":    {"--set", "debug"},
		"fence method": {"--fence-method", "hope"},
	} {
		requireFailure(t, expected, append([]string{"cluster", "up", "--dir", directory}, arguments...)...)
	}
	startSupervisor(t, directory, "--nodes", "1").getSequence(1) // The failures have left the directory usable.
}
