package independent

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

// clientSettings is the argument of a client process.
//
// A client reads one line for each audit: the number of a failed node whose resident lock
// it must take, or 0. It prints a line once its earlier requests are answered. At the end
// of its input it releases its locks and exits.
type clientSettings struct {
	Name, Interface           string
	Binary, Socket, Directory string
	Node, NodeCount, Daemon   int
	Seed                      uint64
	// ExitDelay is how long the client keeps writing under its resident lock after the connection has ended.
	ExitDelay time.Duration
	// DelayFactor multiplies the delays between operations, so that the short form fits two cores.
	DelayFactor int
	HasChurn    bool
	HasSets     bool
	HasRestarts bool
	// IsEmbedded is set if the client runs in the process of its embedded node.
	IsEmbedded    bool
	BulkNameCount int
	Resources     []string // for client.py
	Staging       *staging // for the interfaces "early" and "late"
}

// clientProcess is the harness's side of a client. For an in-process client, process has no command, and exits when the client ends.
type clientProcess struct {
	*process
	settings    clientSettings
	machine     *machine
	program     *process // the process of an in-process client
	recordEvent func(event)
	input       io.WriteCloser
	replies     chan struct{}
	isKilled    atomic.Bool
}

// getDelayFactor keeps the load of a larger cluster near that of baseNodeCount nodes.
func (c *cluster) getDelayFactor() int {
	// The short form's full load takes three cores, beside the tests of other packages.
	const minFullLoadCPUCount, reducedLoadFactor = 8, 4
	if *isLong || *soakDuration != 0 || *faultNames != "" || runtime.GOMAXPROCS(0) >= minFullLoadCPUCount {
		return c.nodeCount / baseNodeCount
	}
	return reducedLoadFactor
}

// findPython returns the interpreter behind python3, which may be a slow wrapper script, or "" if there is none.
var findPython = sync.OnceValue(func() string {
	path, _ := exec.Command("python3", "-c", "import sys; print(sys.executable, end='')").Output()
	return string(path)
})

// listClients returns the running clients of the machines.
func listClients(machines ...*machine) (clients []*clientProcess) {
	for _, m := range machines {
		m.mutex.Lock()
		m.clients = slices.DeleteFunc(m.clients, func(client *clientProcess) bool { return !client.isRunning() })
		clients = append(clients, m.clients...)
		m.mutex.Unlock()
	}
	return clients
}

// listSurvivingClients returns the running clients of all machines except stopped.
func (c *cluster) listSurvivingClients(stopped ...*machine) []*clientProcess {
	return listClients(slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return slices.Contains(stopped, m) })...)
}

// listClientProcesses omits an in-process client, which cannot be signaled apart from its node.
func listClientProcesses(m *machine) []*clientProcess {
	return slices.DeleteFunc(listClients(m), func(client *clientProcess) bool { return client.settings.IsEmbedded })
}

func signalClients(m *machine, signal syscall.Signal) {
	for _, client := range listClientProcesses(m) {
		client.sendSignal(signal)
	}
}

// startClient does nothing if the machine's current daemon has a client of that interface.
func (c *cluster) startClient(m *machine, clientInterface string) *clientProcess {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	daemonID := m.daemon.command.Process.Pid
	for _, client := range m.clients {
		if client.isRunning() && client.settings.Daemon == daemonID && client.settings.Interface == clientInterface {
			return client
		}
	}
	c.clientCount++
	settings := clientSettings{
		Name: fmt.Sprintf("n%dc%d", m.number, c.clientCount), Interface: clientInterface,
		Binary: *binaryPath, Socket: m.getSocketPath(), Directory: c.recorder.Load().directory,
		Node: m.number, NodeCount: c.nodeCount, Daemon: daemonID, Seed: *seed + uint64(c.clientCount), HasChurn: c.isSoak,
		HasSets:    *isLong || c.isSoak,
		IsEmbedded: m.isEmbedded && clientInterface == "go", BulkNameCount: c.bulkNameCount, HasRestarts: c.hasRestarts, Staging: c.staging,
		DelayFactor: c.getDelayFactor(), Resources: slices.Concat(hotResources, commonResources, sparseResources[:2]),
	}
	if settings.Seed%3 != 0 {
		settings.ExitDelay = 2 * c.failureTimeout
	}
	client := &clientProcess{settings: settings, machine: m, recordEvent: c.recordEvent, replies: make(chan struct{}, 16)}
	argument, err := json.Marshal(settings)
	c.requireNoError(err)
	if settings.IsEmbedded {
		client.startInProgram(argument)
	} else {
		c.startClientProcess(client, string(argument))
	}
	m.clients = append(m.clients, client)
	return client
}

func (c *cluster) startClientProcess(client *clientProcess, argument string) {
	settings := client.settings
	command := exec.Command(testExecutable, "role=client", argument)
	if settings.Interface == "python" {
		command = exec.Command(findPython(), "-B", "-S", "client.py", argument)
	}
	command.Env = append(os.Environ(), "GOMAXPROCS=2", "LOFTLOCK_SOCKET="+settings.Socket, "PYTHONPATH=../../clients/python")
	var err error
	client.input, err = command.StdinPipe()
	c.requireNoError(err)
	output, err := command.StdoutPipe()
	c.requireNoError(err)
	logPath := filepath.Join(settings.Directory, settings.Name+".log")
	client.process, err = startProcess(command, logPath, func() {
		settings.removeMount()
		if exitCode := command.ProcessState.ExitCode(); exitCode > 0 || (exitCode < 0 && !client.isKilled.Load() && !c.isEvictedAfterLoss(client, command.ProcessState)) {
			log, _ := os.ReadFile(logPath)
			c.t.Errorf("client %s, process %d: %v: %s", settings.Name, command.Process.Pid, command.ProcessState, log)
		}
	})
	c.requireNoError(err)
	go client.readReplies(output)
}

// isEvictedAfterLoss reports whether client had recorded the loss of its locks before its daemon evicted and killed it.
// That follows a restart which takes longer than the lease. The checker judges the loss itself.
func (c *cluster) isEvictedAfterLoss(client *clientProcess, state *os.ProcessState) (isEvicted bool) {
	log, _ := os.ReadFile(filepath.Join(c.machines[client.settings.Node-1].directory, "log"))
	match := regexp.MustCompile(fmt.Sprintf(`time=(\S+) .*evicting clients .* pids="?\[[0-9 ]*\b%d\b`, state.Pid())).FindSubmatch(log)
	if status, _ := state.Sys().(syscall.WaitStatus); match == nil || status.Signal() != syscall.SIGKILL {
		return false
	}
	wallTime, parseErr := time.Parse(time.RFC3339, string(match[1]))
	evictionTime := readClock() - int64(time.Since(wallTime))
	err := readEvents(client.settings.Directory, func(entry event) {
		isEvicted = isEvicted || entry.Type == eventLost && entry.Client == client.settings.Name && entry.Time < evictionTime
	})
	return isEvicted && err == nil && parseErr == nil
}

func (client *clientProcess) readReplies(output io.Reader) {
	defer close(client.replies)
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		client.replies <- struct{}{}
	}
}

// recordKill must precede the signal that ends the client. The checker extends the client's holds to the event's time,
// so a process that its daemon has already evicted and killed gets none.
func (client *clientProcess) recordKill() {
	killTime := readClock()
	if !client.settings.IsEmbedded && client.hasEnded() {
		return
	}
	client.recordEvent(event{Type: eventKill, Time: killTime, Client: client.settings.Name})
	client.isKilled.Store(true)
}

// kill ends the client's process, which for an in-process client is also its node.
func (client *clientProcess) kill() {
	if !client.isRunning() {
		return
	}
	client.recordKill()
	if client.settings.IsEmbedded {
		client.killProgram()
		return
	}
	defer time.AfterFunc(2*time.Second, client.settings.removeMount).Stop()
	client.killTree()
}

// waitForAnswers reports whether each client replied or exited within recoveryTimeout.
func waitForAnswers(clients []*clientProcess, failedNode int) bool {
	for _, client := range clients {
		fmt.Fprintln(client.input, failedNode)
	}
	timeout := time.After(recoveryTimeout)
	for _, client := range clients {
		select {
		case <-client.replies:
		case <-timeout:
			return false
		}
	}
	return true
}

// restoreCluster restarts what has stopped and then audits, until one audit has found every process running throughout.
func (c *cluster) restoreCluster() clusterStatus {
	for range 10 {
		status := c.restoreDaemons()
		var clients []*clientProcess
		for _, m := range c.machines {
			for _, clientInterface := range c.listInterfaces() {
				clients = append(clients, c.startClient(m, clientInterface))
			}
		}
		// A client of an earlier daemon has had its chance to write after the regrant.
		for _, client := range listClients(c.machines...) {
			if !slices.Contains(clients, client) {
				client.kill()
			}
		}
		startTime := readClock()
		isAnswered := c.waitWhileAllRunning(clients, func() bool { return waitForAnswers(clients, 0) })
		if c.areAllRunning(clients) {
			c.recordEvent(event{Type: eventAudit, Start: startTime})
			if !isAnswered {
				c.failWithDumps()
			}
			return status
		}
		for _, client := range clients {
			client.kill()
		}
	}
	c.t.Fatal("a daemon or a client exited in each of 10 audits")
	return clusterStatus{}
}

func (c *cluster) areAllRunning(clients []*clientProcess) bool {
	return !slices.ContainsFunc(clients, func(client *clientProcess) bool {
		return !client.isRunning() || !c.machines[client.settings.Node-1].getDaemon().isRunning()
	})
}

// waitWhileAllRunning returns the result of wait, or false once a daemon or one of the clients has exited.
func (c *cluster) waitWhileAllRunning(clients []*clientProcess, wait func() bool) bool {
	result := make(chan bool, 1)
	go func() { result <- wait() }()
	for c.areAllRunning(clients) {
		select {
		case isDone := <-result:
			return isDone
		case <-time.After(50 * time.Millisecond):
		}
	}
	return false
}

// failWithDumps ends the test with the queues of the resources that have unanswered requests.
func (c *cluster) failWithDumps() {
	isPrinted := map[string]bool{}
	reporter := c.machines[max(0, slices.IndexFunc(c.machines, func(m *machine) bool { return len(c.getStatus(m).Nodes) > 1 }))]
	for _, r := range findUnanswered(c.loadHistory(), readClock()-int64(recoveryTimeout/2), readClock()) {
		if !isPrinted[r.Resource] {
			isPrinted[r.Resource] = true
			output, _ := reporter.buildCommand("locks", parseResource(r.Resource).Name, "--timeout", "2s").CombinedOutput()
			knownissue.Logf(c.t, "%s", output)
		}
	}
	output, _ := reporter.buildCommand("status", "--timeout", "5s").CombinedOutput()
	c.t.Fatalf("requests have no answer after %v:\n%s", recoveryTimeout, output)
}

// stopClients ends the clients' input and waits for them to release their locks and exit.
func (c *cluster) stopClients(clients []*clientProcess) {
	var group sync.WaitGroup
	for _, client := range clients {
		client.input.Close()
		group.Go(func() { client.waitForExit(recoveryTimeout) })
	}
	group.Wait()
	if slices.ContainsFunc(clients, (*clientProcess).isRunning) {
		c.failWithDumps()
	}
}

// listInterfaces returns the kinds of client process that each node runs. A mount
// needs a fence agent, because its source directory rejects no stale writer.
func (c *cluster) listInterfaces() []string {
	if c.hasOnlyGoClients {
		return []string{"go"}
	}
	interfaces := slices.Clone(listResidentInterfaces())
	if c.fenceMethod == "agent" && canMount() {
		interfaces = append(interfaces, "mount")
	}
	if c.bulkNameCount > 0 {
		interfaces = append(interfaces, "bulk")
	}
	return interfaces
}

// listResidentInterfaces returns the kinds of client process that hold a resident lock.
var listResidentInterfaces = sync.OnceValue(func() []string {
	interfaces := []string{"go", "run"}
	if findPython() != "" {
		interfaces = append(interfaces, "python")
	}
	return interfaces
})
