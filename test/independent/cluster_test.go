package independent

import (
	"encoding/json"
	"fmt"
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

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

// recoveryTimeout bounds each wait for all nodes to be active or for answers after a fault has ended.
const recoveryTimeout = 90 * time.Second

// The values of machine.stopCause that a restart fault permits.
const (
	causeRestart = "restarted"
	causeDrain   = "drained"
)

// machine is one node's daemon and clients. The fence agent is its power switch.
type machine struct {
	number     int
	directory  string
	isEmbedded bool

	mutex     sync.Mutex
	daemon    *process
	stopCause atomic.Pointer[string] // why the harness ends the current daemon
	clients   []*clientProcess
}

func (m *machine) getSocketPath() string { return filepath.Join(m.directory, "loftlock.sock") }
func (m *machine) getDataPath() string   { return filepath.Join(m.directory, "data") }

func (m *machine) getConfigurationPath() string { return filepath.Join(m.directory, "loftlock.toml") }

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

// killDaemon ends an embedded node together with its in-process client.
func (m *machine) killDaemon() {
	for _, client := range listClients(m) {
		if client.settings.IsEmbedded {
			client.recordKill()
		}
	}
	<-m.signalDaemon(syscall.SIGKILL, "killed").exited
}

// setup is what distinguishes the tested clusters.
type setup struct {
	fenceMethod string
	// agentAction is the action of the fence agent, under `agent` fencing.
	agentAction           string
	nodeCount, voterCount int
	memoryCap             string
	// workerCount is the number of workers, which are the last nodes.
	workerCount int
	// bulkNameCount is the number of names that each node's bulk client owns, or zero for no such client.
	bulkNameCount int
	// hasEmbeddedNodes runs the nodes with odd numbers inside a program, which is also their Go client.
	hasEmbeddedNodes bool
	// hasOnlyGoClients leaves out the other interfaces, which need several processes for each node.
	hasOnlyGoClients bool
	// linkDelay is the argument of drawLinkDelays for the whole scenario.
	linkDelay time.Duration
	// minimumLinkDelay is the least mean delay that drawLinkDelays gives a link.
	minimumLinkDelay time.Duration
	// hasRestarts is set for a scenario of restartFaults. Its mounts also hold advisory locks throughout, and append to a file.
	hasRestarts bool
	// storesByUnlock is staging.StoresByUnlock.
	storesByUnlock bool
	// contentionDelay is the time from the exit of the restarted daemons to the contention stage.
	contentionDelay time.Duration
}

type cluster struct {
	setup
	t              *testing.T
	random         *rand.Rand
	directory      string
	failureTimeout time.Duration
	isSoak         bool
	network        *network
	machines       []*machine
	clientCount    int
	staging        *staging // set while staged clients are started
	recorder       atomic.Pointer[recorder]
	isFenceFailing atomic.Bool // the agent and post_fence_command fail
	isAgentFailing atomic.Bool // only the agent fails
	migrationMutex sync.Mutex  // its holder pauses moveGroups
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
			knownissue.Logf(c.t, "records and logs are in %s", directory)
		} else {
			c.requireNoError(os.RemoveAll(directory))
		}
	})
	c.writeConfiguration()
	if c.linkDelay != 0 {
		c.network.setDelays(c.drawLinkDelays(c.linkDelay))
	}
	go c.serveFenceRequests(fenceListener)
	c.restoreDaemons()
	for _, m := range c.machines {
		c.saveDisk(m)
	}
}

// startRecord directs all further events to a new directory.
func (c *cluster) startRecord() {
	directory, err := os.MkdirTemp(c.directory, "record-")
	c.requireNoError(err)
	c.recorder.Store(&recorder{directory, "harness"})
}

const configurationTemplate = `memory_cap = %[5]q
failure_timeout = %[1]q
deadlock_timeout = "100ms"
drain_timeout = "500ms"
[fence]
method = %[2]q
post_fence_command = [%[3]q, "role=fence", %[4]q, "post"]
`

const deviceTemplate = `[[fence.device]]
agent = %q
arguments = ["role=fence", %q, %q, %q, "cluster", "fence-agent", "--dir", %q]
`

func (c *cluster) writeConfiguration() {
	fenceSocket := filepath.Join(c.directory, "fence.sock")
	nodesDirectory := filepath.Join(c.directory, "nodes")
	template := fmt.Sprintf(configurationTemplate, c.failureTimeout, c.fenceMethod, testExecutable, fenceSocket, c.memoryCap)
	if c.fenceMethod == "agent" {
		template += fmt.Sprintf(deviceTemplate, testExecutable, fenceSocket, c.agentAction, *binaryPath, nodesDirectory)
	}
	templatePath := filepath.Join(c.directory, "template.toml")
	c.requireNoError(os.WriteFile(templatePath, []byte(template), 0o644))
	arguments := []string{"init", "--in-place", "--dir", nodesDirectory, "--template", templatePath, "--voters", strconv.Itoa(c.voterCount)}
	// The addresses do not depend on the seed, so that two runs of one seed can share a machine.
	subnet, port := fmt.Sprintf("127.%d.%d", 1+rand.IntN(250), rand.IntN(256)), 20000+rand.IntN(10000)
	formatAddress := func(number int) string { return fmt.Sprintf("%s.%d:%d", subnet, number, port) }
	for number := 1; number <= c.nodeCount; number++ {
		arguments = append(arguments, fmt.Sprintf("node-%d=%s", number, formatAddress(number)))
	}
	if output, err := exec.Command(*binaryPath, arguments...).CombinedOutput(); err != nil {
		c.t.Fatalf("loftlock %v: %v: %s", arguments, err, output)
	}
	// With this file, the local fence agent takes the directory for one of `cluster up`.
	c.requireNoError(os.WriteFile(filepath.Join(nodesDirectory, "cluster.json"), fmt.Appendf(nil, `{"node_count": %d}`, c.nodeCount), 0o644))
	for number := 1; number <= c.nodeCount; number++ {
		m := &machine{number: number, directory: filepath.Join(nodesDirectory, fmt.Sprint("node-", number))}
		m.isEmbedded = c.hasEmbeddedNodes && number%2 == 1
		path := m.getConfigurationPath()
		content, err := os.ReadFile(path)
		c.requireNoError(err)
		text := fmt.Sprintf("listen = %q\n%s\n[address_overrides]\n", formatAddress(number), content)
		if number > c.nodeCount-c.workerCount {
			text = "role = \"worker\"\n" + text
		}
		for target := 1; target <= c.nodeCount; target++ {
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
	command := exec.Command(*binaryPath, "serve", "--config", m.getConfigurationPath())
	if m.isEmbedded {
		command = exec.Command(testExecutable, "role=embedded", m.getConfigurationPath(), m.getProgramSocketPath())
	}
	// If the test's own process group becomes orphaned, the kernel sends it SIGCONT, which would end a pause.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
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
		client.kill()
	}
	m.daemon.sendSignal(syscall.SIGKILL)
	<-m.daemon.exited
}

// clusterStatus is the part of `loftlock status --json` that the harness reads.
type clusterStatus struct {
	Coordinator int               `json:"coordinator_node"`
	Fences      []json.RawMessage `json:"fences"`
	Nodes       []nodeStatus      `json:"nodes"`

	isAnswered bool
}

// countReports returns the number of nodes whose engine has answered.
func (s clusterStatus) countReports() (reportCount int) {
	for _, node := range s.Nodes {
		if node.Engine.AdmissionBytes > 0 {
			reportCount++
		}
	}
	return reportCount
}

type nodeStatus struct {
	Node     int    `json:"node"`
	State    string `json:"state"`
	Voter    bool   `json:"voter"`
	CapBytes int64  `json:"cap_bytes"`
	Engine   struct {
		AdmissionBytes  int64          `json:"admission_bytes"`
		UsedBytes       int64          `json:"used_bytes"`
		BufferBytes     int64          `json:"buffer_bytes"`
		PeakBytes       int64          `json:"peak_bytes"`
		HeldLocks       int            `json:"held_locks"`
		PendingRequests int            `json:"pending_requests"`
		UnmasteredCount int            `json:"unmastered_count"`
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
	startTime := readClock()
	output, err := m.buildCommand("status", "--json", "--timeout", "5s").Output()
	if err != nil {
		return status
	}
	c.requireNoError(json.Unmarshal(output, &status))
	status.isAnswered = true
	for _, node := range status.Nodes {
		sample := event{
			Type: eventMemory, Start: startTime, Node: node.Node, Daemon: node.Process.PID, CapBytes: node.CapBytes,
			PeakBytes: node.Engine.PeakBytes, Count: node.Engine.UnmasteredCount, Worker: node.Node > c.nodeCount-c.workerCount,
		}
		if !c.machines[node.Node-1].isEmbedded { // The cap does not cover a program's own memory.
			sample.ResidentBytes = readResidentBytes(node.Process.PID)
		}
		c.recordEvent(sample)
	}
	return status
}

// requireStatus returns a report of m in which at least reportCount nodes have their statistics. A failed
// request or a node's missing answer would otherwise read as zero locks and zero bytes.
func (c *cluster) requireStatus(m *machine, reportCount int) (status clusterStatus) {
	if !waitUntil(recoveryTimeout, 200*time.Millisecond, func() bool {
		status = c.getStatus(m)
		return status.isAnswered && status.countReports() >= reportCount
	}) {
		c.t.Fatalf("node %d has no status with the statistics of %d nodes after %v: %+v", m.number, reportCount, recoveryTimeout, status)
	}
	return status
}

// restoreDaemons starts stopped daemons until all are active members and no fence is pending.
func (c *cluster) restoreDaemons() (status clusterStatus) {
	if !waitUntil(recoveryTimeout, 200*time.Millisecond, func() bool {
		for _, m := range c.machines {
			c.startDaemon(m)
		}
		status = c.getStatus(c.machines[rand.IntN(c.nodeCount)])
		return len(status.Nodes) == c.nodeCount && status.countReports() == c.nodeCount && len(status.Fences) == 0 && status.Coordinator != 0 &&
			!slices.ContainsFunc(status.Nodes, func(node nodeStatus) bool {
				return node.State != "active" || node.Process.PID != c.machines[node.Node-1].getDaemon().command.Process.Pid
			})
	}) {
		var reports strings.Builder
		for _, m := range c.machines {
			output, _ := m.buildCommand("status", "--timeout", "5s").CombinedOutput()
			reports.WriteString("node " + strconv.Itoa(m.number) + ":\n" + string(output))
		}
		c.t.Fatalf("not all nodes are active %v after the last fault ended:\n%s", recoveryTimeout, &reports)
	}
	return status
}
