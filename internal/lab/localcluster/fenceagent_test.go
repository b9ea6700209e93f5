package localcluster

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// daemonVariable makes the test binary act as a daemon. Its value is the
// incarnation, and its arguments are the data directory and the clients' PIDs.
const daemonVariable = "LOFTLOCK_TEST_DAEMON"

func TestMain(m *testing.M) {
	if incarnation, err := strconv.ParseUint(os.Getenv(daemonVariable), 10, 64); err == nil {
		runFakeDaemon(incarnation, os.Args[1], os.Args[2:])
	}
	m.Run()
}

func runFakeDaemon(incarnation uint64, dataDirectory string, clientPIDs []string) {
	clients, err := registry.Open(dataDirectory, incarnation)
	for _, text := range clientPIDs {
		pid, _ := strconv.ParseInt(text, 10, 32)
		if client, _ := registry.IdentifyProcess(int32(pid)); err == nil {
			_, err = clients.Add(client, 0)
		}
	}
	if err != nil {
		panic(err)
	}
	_, _ = os.Stdout.WriteString("ready\n")
	time.Sleep(time.Hour)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startProcess starts command in its own process group and returns its first
// line of output. Nothing reaps it before the test ends.
func startProcess(t *testing.T, command *exec.Cmd) (pid int, line string) {
	t.Helper()
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		_ = command.Wait()
	})
	line, err = bufio.NewReader(output).ReadString('\n')
	requireNoError(t, err)
	return command.Process.Pid, strings.TrimSpace(line)
}

// startClient starts a shell with one child.
func startClient(t *testing.T) (pid, childPID int) {
	t.Helper()
	pid, line := startProcess(t, exec.Command("sh", "-c", "sleep 600 & echo $!; wait"))
	childPID, err := strconv.Atoi(line)
	requireNoError(t, err)
	return pid, childPID
}

// newFakeCluster returns the directory of two nodes whose supervisor is the test process.
func newFakeCluster(t *testing.T) layout {
	t.Helper()
	l := layout(t.TempDir())
	supervisor, _ := registry.IdentifyProcess(int32(os.Getpid()))
	requireNoError(t, errors.Join(l.writeManifest(manifest{NodeCount: 2, Supervisor: supervisor}),
		os.MkdirAll(l.GetDataDirectory(1), 0o700), os.MkdirAll(l.GetDataDirectory(2), 0o700)))
	return l
}

func startFakeDaemon(t *testing.T, l layout, number, incarnation int, clientPIDs ...int) (pid int) {
	t.Helper()
	command := exec.Command(os.Args[0], l.GetDataDirectory(number))
	for _, clientPID := range clientPIDs {
		command.Args = append(command.Args, strconv.Itoa(clientPID))
	}
	command.Env = append(os.Environ(), daemonVariable+"="+strconv.Itoa(incarnation))
	pid, _ = startProcess(t, command)
	requireNoError(t, replaceFile(l.getPIDPath(number), []byte(strconv.Itoa(pid))))
	return pid
}

func runAgent(t *testing.T, l layout, input string) error {
	return RunFenceAgent(t.Context(), string(l), strings.NewReader(input))
}

// requireStates checks that the processes of gone have exited, and that those
// of running are neither killed nor stopped.
func requireStates(t *testing.T, gone, running []int) {
	t.Helper()
	for _, pid := range gone {
		if process, command := registry.IdentifyProcess(int32(pid)); process.PID != registry.UnknownPID {
			t.Errorf("process %d (%s) exists, expected it to be gone", pid, command)
		}
	}
	for _, pid := range running {
		if stat, _ := procfs.ReadStat(pid); !strings.ContainsRune("RSD", rune(stat.State)) {
			t.Errorf("process %d has state %q, expected it to run", pid, stat.State)
		}
	}
}

func TestAgentKillsOnlyTheNodesOwnProcesses(t *testing.T) {
	l := newFakeCluster(t)
	client, child := startClient(t)
	otherClient, otherChild := startClient(t)
	otherDaemon := startFakeDaemon(t, l, 2, 20, otherClient)
	// The supervisor and the other daemon are clients of node 1 too.
	daemon := startFakeDaemon(t, l, 1, 10, client, os.Getpid(), otherDaemon)
	requireNoError(t, syscall.Kill(client, syscall.SIGSTOP))

	requireNoError(t, runAgent(t, l, "# a comment\r\naction=status\r\n\r\nunknown=1\r\nAction = OFF\r\nnodename=node-1\r\nincarnation=10"))
	requireStates(t, []int{daemon, client, child}, []int{otherDaemon, otherClient, otherChild})
	requireNoError(t, runAgent(t, l, "action=off\nport=1\nincarnation=10")) // A node that is off stays off.
}

func TestAgentSparesNewerIncarnation(t *testing.T) {
	l := newFakeCluster(t)
	oldClient, oldChild := startClient(t)
	requireNoError(t, syscall.Kill(startFakeDaemon(t, l, 1, 10, oldClient), syscall.SIGKILL))
	newClient, newChild := startClient(t)
	newDaemon := startFakeDaemon(t, l, 1, 11, newClient)

	t.Setenv("LOFTLOCK_INCARNATION", "10")
	requireNoError(t, runAgent(t, l, "action=off\nnodename=node-1"))
	requireStates(t, []int{oldClient, oldChild}, []int{newDaemon, newClient, newChild})
}

func TestAgentSparesProcessThatReusedAPID(t *testing.T) {
	pid, _ := startClient(t)
	earlier, _ := registry.IdentifyProcess(int32(pid))
	earlier.StartTicks--
	victims := registry.NewProcessSet(nil)
	requireNoError(t, errors.Join(victims.AddProcess(earlier), victims.KillAll(t.Context())))
	requireStates(t, nil, []int{pid})
}

func TestAgentKillsClientThatKeepsForking(t *testing.T) {
	l := newFakeCluster(t)
	const script = `fork() { for i in $(seq 200); do sleep 600 & done; wait; }; for i in 1 2 3 4; do fork & done; echo started; wait`
	client, _ := startProcess(t, exec.Command("sh", "-c", script))
	startFakeDaemon(t, l, 1, 10, client)
	requireNoError(t, runAgent(t, l, "action=off\nnode=1"))

	children, err := procfs.ScanChildren()
	requireNoError(t, err)
	for _, pids := range children {
		for _, pid := range pids {
			if group, _ := syscall.Getpgid(pid); group == client {
				requireStates(t, []int{pid}, nil)
			}
		}
	}
}

func TestAgentStatus(t *testing.T) {
	l := newFakeCluster(t)
	client, _ := startClient(t)
	requireNoError(t, syscall.Kill(startFakeDaemon(t, l, 1, 10, client), syscall.SIGKILL))
	requireNoError(t, runAgent(t, l, "action=status\nnode=1")) // A client without a daemon counts as on.
	requireNoError(t, runAgent(t, l, "node=1"))
	if err := runAgent(t, l, "action=status\nnode=1"); !errors.Is(err, ErrNodeOff) {
		t.Errorf("status = %v after a fence, expected %v", err, ErrNodeOff)
	}
}

func TestAgentFailsWithoutProof(t *testing.T) {
	l := newFakeCluster(t)
	daemon := startFakeDaemon(t, l, 1, 10)
	startFakeDaemon(t, l, 2, 20, registry.UnknownPID)
	requireNoError(t, replaceFile(l.getFenceFaultPath(1), []byte(FenceFails)))
	for input, expected := range map[string]string{
		"action=off\nnode=1":                "injects the fault",
		"action=off\nnode=2":                "could not identify",
		"action=off\nnode=3":                "does not exist",
		"action=off":                        "expected K or node-K",
		"action=on\nnode=1":                 "unknown",
		"action=off\nnode=1\nincarnation=x": "incarnation",
	} {
		if err := runAgent(t, l, input); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("input %q: error = %v, expected %q", input, err, expected)
		}
	}
	requireStates(t, nil, []int{daemon})
}
