package independent

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

const (
	nodeCount = 5
	// recoveryTimeout bounds each wait for a whole cluster or for answers after a fault has ended.
	recoveryTimeout = 90 * time.Second
)

// machine is one node's daemon and clients. The fence agent is its power switch.
type machine struct {
	number    int
	directory string

	mutex     sync.Mutex
	daemon    *process
	stopCause atomic.Pointer[string] // why the harness ends the current daemon
	clients   []*clientProcess
}

func (m *machine) getSocketPath() string { return filepath.Join(m.directory, "loftlock.sock") }
func (m *machine) getDataPath() string   { return filepath.Join(m.directory, "data") }

func (m *machine) getDaemon() *process {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.daemon
}

// signalDaemon sends signal, and notes cause as the reason for an exit unless it is empty.
func (m *machine) signalDaemon(signal syscall.Signal, cause string) *process {
	if cause != "" {
		m.stopCause.Store(&cause)
	}
	daemon := m.getDaemon()
	daemon.sendSignal(signal)
	return daemon
}

func (m *machine) killDaemon() { <-m.signalDaemon(syscall.SIGKILL, "killed").exited }

type cluster struct {
	t              *testing.T
	random         *rand.Rand
	directory      string
	fenceMethod    string
	failureTimeout time.Duration
	isSoak         bool
	network        *network
	machines       []*machine
	clientCount    int
	recorder       atomic.Pointer[recorder]
	isFenceFailing atomic.Bool
}

func (c *cluster) recordEvent(entry event) { c.recorder.Load().recordEvent(entry) }

func (c *cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// start creates the cluster's files and starts its daemons. The directory is kept if the test fails.
func (c *cluster) start() {
	directory, err := os.MkdirTemp("", "independent-")
	c.requireNoError(err)
	c.directory, c.network = directory, newNetwork()
	c.startRecord()
	fenceListener, err := net.Listen("unix", filepath.Join(directory, "fence.sock"))
	c.requireNoError(err)
	c.t.Cleanup(func() {
		fenceListener.Close()
		for _, m := range c.machines {
			c.powerOff(m, "test ended")
		}
		c.network.stopProxies()
		if c.t.Failed() {
			c.t.Logf("records and logs are in %s", directory)
		} else {
			c.requireNoError(os.RemoveAll(directory))
		}
	})
	c.writeConfiguration()
	go c.serveFenceRequests(fenceListener)
	c.restoreDaemons()
	for _, m := range c.machines {
		daemon := m.signalDaemon(syscall.SIGSTOP, "")
		waitForThreadStates(daemon.command.Process.Pid, "TZX")
		c.requireNoError(os.CopyFS(m.getDataPath()+".old", os.DirFS(m.getDataPath())))
		daemon.sendSignal(syscall.SIGCONT)
	}
}

// startRecord directs all further events to a new directory.
func (c *cluster) startRecord() {
	directory, err := os.MkdirTemp(c.directory, "record-")
	c.requireNoError(err)
	c.recorder.Store(&recorder{directory, "harness"})
}

const configurationTemplate = `memory_cap = "2MiB"
failure_timeout = %[1]q
deadlock_timeout = "100ms"
drain_timeout = "500ms"
[fence]
method = %[2]q
post_fence_command = [%[3]q, "role=fence", %[4]q, "post"]
`

const deviceTemplate = `[[fence.device]]
agent = %q
arguments = ["role=fence", %q, "off"]
`

func (c *cluster) writeConfiguration() {
	fenceSocket := filepath.Join(c.directory, "fence.sock")
	template := fmt.Sprintf(configurationTemplate, c.failureTimeout, c.fenceMethod, testExecutable, fenceSocket)
	if c.fenceMethod == "agent" {
		template += fmt.Sprintf(deviceTemplate, testExecutable, fenceSocket)
	}
	templatePath := filepath.Join(c.directory, "template.toml")
	c.requireNoError(os.WriteFile(templatePath, []byte(template), 0o644))
	nodesDirectory := filepath.Join(c.directory, "nodes")
	arguments := []string{"init", "--in-place", "--dir", nodesDirectory, "--template", templatePath}
	// The addresses do not depend on the seed, so that two runs of one seed can share a machine.
	subnet, port := fmt.Sprintf("127.%d.%d", 1+rand.IntN(250), rand.IntN(256)), 20000+rand.IntN(10000)
	formatAddress := func(number int) string { return fmt.Sprintf("%s.%d:%d", subnet, number, port) }
	for number := 1; number <= nodeCount; number++ {
		arguments = append(arguments, fmt.Sprintf("n%d=%s", number, formatAddress(number)))
	}
	if output, err := exec.Command(*binaryPath, arguments...).CombinedOutput(); err != nil {
		c.t.Fatalf("loftlock %v: %v: %s", arguments, err, output)
	}
	for number := 1; number <= nodeCount; number++ {
		m := &machine{number: number, directory: filepath.Join(nodesDirectory, fmt.Sprint("n", number))}
		path := filepath.Join(m.directory, "loftlock.toml")
		content, err := os.ReadFile(path)
		c.requireNoError(err)
		text := fmt.Sprintf("listen = %q\n%s\n[address_overrides]\n", formatAddress(number), content)
		for target := 1; target <= nodeCount; target++ {
			if target != number {
				proxyAddress, err := c.network.startProxy(number, target, formatAddress(target))
				c.requireNoError(err)
				text += fmt.Sprintf("%q = %q\n", formatAddress(target), proxyAddress)
			}
		}
		c.requireNoError(os.WriteFile(path, []byte(text), 0o644))
		c.machines = append(c.machines, m)
	}
}

// startDaemon does nothing if the daemon runs.
func (c *cluster) startDaemon(m *machine) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.daemon != nil && m.daemon.isRunning() {
		return
	}
	m.stopCause.Store(new(string))
	command := exec.Command(*binaryPath, "serve", "--config", filepath.Join(m.directory, "loftlock.toml"))
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	logPath := filepath.Join(m.directory, "log")
	daemon, err := startProcess(command, logPath, func() {
		log, _ := os.ReadFile(logPath)
		c.recordEvent(event{
			Type: eventExit, Node: m.number, Daemon: command.Process.Pid, Count: command.ProcessState.ExitCode(),
			Error: *m.stopCause.Load(), Detail: string(log[max(0, len(log)-400):]),
		})
	})
	c.requireNoError(err)
	m.daemon = daemon
}

// powerOff kills the machine's clients and daemon. The daemon is stopped first, so that it releases no lock.
func (c *cluster) powerOff(m *machine, cause string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.daemon == nil {
		return
	}
	m.stopCause.Store(&cause)
	m.daemon.sendSignal(syscall.SIGSTOP)
	for _, client := range m.clients {
		c.killClient(client)
	}
	m.daemon.sendSignal(syscall.SIGKILL)
	<-m.daemon.exited
}

func (c *cluster) serveFenceRequests(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			var number int
			var action string
			if _, err := fmt.Fscanln(connection, &number, &action); err != nil || c.isFenceFailing.Load() {
				return
			}
			c.recordEvent(event{Type: eventFence, Node: number, Detail: action})
			if action == "off" {
				c.powerOff(c.machines[number-1], "fenced")
			}
			fmt.Fprintln(connection, "done")
		}()
	}
}

// runFenceRole is the fence agent and the post_fence_command. Its arguments are the harness's socket and the action.
func runFenceRole(arguments []string) error {
	if _, err := io.Copy(io.Discard, os.Stdin); err != nil {
		return err
	}
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: arguments[0]})
	if err != nil {
		return err
	}
	defer connection.Close()
	fmt.Fprintln(connection, os.Getenv("LOFTLOCK_NODE"), arguments[1])
	_, err = bufio.NewReader(connection).ReadString('\n')
	return err
}

// clusterStatus is the part of `loftlock status --json` that the harness reads.
type clusterStatus struct {
	Coordinator int               `json:"coordinator_node"`
	Fences      []json.RawMessage `json:"fences"`
	Nodes       []nodeStatus      `json:"nodes"`
}

type nodeStatus struct {
	Node     int    `json:"node"`
	State    string `json:"state"`
	Voter    bool   `json:"voter"`
	CapBytes int64  `json:"cap_bytes"`
	Engine   struct {
		UsedBytes       int64          `json:"used_bytes"`
		PeakBytes       int64          `json:"peak_bytes"`
		HeldLocks       int            `json:"held_locks"`
		PendingRequests int            `json:"pending_requests"`
		Migrations      map[string]int `json:"migrations"`
	} `json:"engine"`
	Process struct {
		PID int `json:"pid"`
	} `json:"process"`
}

func (m *machine) buildCommand(subcommand string, arguments ...string) *exec.Cmd {
	command := exec.Command(*binaryPath, append([]string{subcommand}, arguments...)...)
	command.Env = append(os.Environ(), "GOMAXPROCS=2", "LOFTLOCK_SOCKET="+m.getSocketPath())
	return command
}

// getStatus returns m's report, which is empty if m does not answer, and records each node's memory.
func (c *cluster) getStatus(m *machine) (status clusterStatus) {
	output, err := m.buildCommand("status", "--json", "--timeout", "5s").Output()
	if err != nil {
		return status
	}
	c.requireNoError(json.Unmarshal(output, &status))
	for _, node := range status.Nodes {
		c.recordEvent(event{
			Type: eventMemory, Node: node.Node, CapBytes: node.CapBytes, PeakBytes: node.Engine.PeakBytes,
			ResidentBytes: readResidentBytes(node.Process.PID),
		})
	}
	return status
}

// restoreDaemons starts stopped daemons until all are active members and no fence is pending.
func (c *cluster) restoreDaemons() (status clusterStatus) {
	if !waitUntil(recoveryTimeout, 200*time.Millisecond, func() bool {
		for _, m := range c.machines {
			c.startDaemon(m)
		}
		status = c.getStatus(c.machines[rand.IntN(nodeCount)])
		return len(status.Nodes) == nodeCount && len(status.Fences) == 0 && status.Coordinator != 0 &&
			!slices.ContainsFunc(status.Nodes, func(node nodeStatus) bool {
				return node.State != "active" || node.Process.PID != c.machines[node.Node-1].getDaemon().command.Process.Pid
			})
	}) {
		var reports strings.Builder
		for _, m := range c.machines {
			output, _ := m.buildCommand("status", "--timeout", "5s").CombinedOutput()
			reports.WriteString("node " + strconv.Itoa(m.number) + ":\n" + string(output))
		}
		c.t.Fatalf("the cluster is not whole %v after the last fault ended:\n%s", recoveryTimeout, &reports)
	}
	return status
}
