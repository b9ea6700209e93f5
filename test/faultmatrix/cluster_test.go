package faultmatrix

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/faultydisk"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

const statusPollInterval = 500 * time.Millisecond

// cluster is the machines and the network of one cell. All timeouts have their defaults.
type cluster struct {
	t         *testing.T
	directory string
	network   *network
	recorder  *recorder
	// machines and disks are indexed by node number. Only a cell with a disk fault has disks.
	machines       map[int]*machine
	disks          map[int]*faultydisk.Disk
	isAgentFailing atomic.Bool
}

func (c *cluster) getNodesDirectory() string   { return filepath.Join(c.directory, "nodes") }
func (c *cluster) getHistoryDirectory() string { return filepath.Join(c.directory, "history") }
func (c *cluster) getAgentSocketPath() string  { return filepath.Join(c.directory, "agent.sock") }

// startCluster powers on the machines of testCell until the test ends. A failed test keeps their files.
func startCluster(t *testing.T, testCell cell) *cluster {
	t.Helper()
	directory, err := os.MkdirTemp("", "faultmatrix-") //nolint:usetesting // It outlasts a failed test.
	requireNoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the history and the logs are in %s", directory)
		} else {
			reportError(t, os.RemoveAll(directory))
		}
	})
	nodeCount := testCell.getNodeCount()
	c := &cluster{
		t: t, directory: directory, network: createNetwork(t, nodeCount),
		machines: map[int]*machine{}, disks: map[int]*faultydisk.Disk{},
	}
	requireNoError(t, os.Mkdir(c.getHistoryDirectory(), 0o755))
	c.recorder, err = openRecorder(filepath.Join(c.getHistoryDirectory(), "cluster"), 0)
	requireNoError(t, err)
	c.writeConfiguration(testCell)
	for node := 1; node <= nodeCount; node++ {
		c.addMachine(node, testCell)
	}

	listener, err := net.Listen("unix", c.getAgentSocketPath())
	requireNoError(t, err)
	var server sync.WaitGroup
	server.Go(func() { c.serveFenceRequests(listener) })
	t.Cleanup(func() {
		listener.Close()
		server.Wait()
		c.runOnAllMachines((*machine).powerOff)
		reportError(t, c.recorder.log.Close())
	})
	c.runOnAllMachines((*machine).enableBoot)
	return c
}

func (c *cluster) writeConfiguration(testCell cell) {
	template := fmt.Sprintf("memory_cap = \"16MiB\"\n[fence]\nmethod = %q\n", testCell.fenceMethod)
	if testCell.fenceMethod == agentFencing {
		agentPath := filepath.Join(c.directory, agentProgramName)
		requireNoError(c.t, os.Symlink(testExecutable, agentPath))
		template += fmt.Sprintf("[[fence.device]]\nagent = %q\nparameters = { socket = %q, plug = \"{node}\" }\n",
			agentPath, c.getAgentSocketPath())
	}
	templatePath := filepath.Join(c.directory, "template.toml")
	requireNoError(c.t, os.WriteFile(templatePath, []byte(template), 0o644))
	arguments := []string{
		"init", "--in-place", "--dir", c.getNodesDirectory(),
		"--template", templatePath, "--voters", fmt.Sprint(*voterCount),
	}
	for node := 1; node <= testCell.getNodeCount(); node++ {
		arguments = append(arguments, fmt.Sprintf("node-%d=%s", node, formatAddress(node)))
	}
	if output, err := exec.Command(getBinaryPath(c.t), arguments...).CombinedOutput(); err != nil {
		c.t.Fatalf("loftlock %v: %v: %s", arguments, err, output)
	}
}

func (c *cluster) addMachine(node int, testCell cell) {
	directory := filepath.Join(c.getNodesDirectory(), fmt.Sprint("node-", node))
	c.machines[node] = &machine{
		t: c.t, number: node, directory: directory, logPath: filepath.Join(directory, "log"), recorder: c.recorder,
		binaryCommand: append(c.network.nodes[node].getCommandPrefix(), getBinaryPath(c.t)),
		setAttached:   func(isAttached bool) error { return c.network.setAttached(node, isAttached) },
		settings: clientSettings{
			NodeCount: testCell.getNodeCount(), HistoryDirectory: c.getHistoryDirectory(), Seed: *seed,
			FenceStopsClients: testCell.fenceMethod == agentFencing,
			IsIdle:            testCell.fault.hasOneBusyNode && node != testCell.getNodeCount(),
		},
	}
	if testCell.fault.needsDisks {
		dataDirectory, sourceDirectory := filepath.Join(directory, "data"), filepath.Join(directory, "disk")
		requireNoError(c.t, os.MkdirAll(dataDirectory, 0o700))
		requireNoError(c.t, os.Rename(dataDirectory, sourceDirectory))
		c.disks[node] = faultydisk.MountDirectory(c.t, sourceDirectory, dataDirectory)
	}
}

// runOnAllMachines runs action concurrently and waits for it.
func (c *cluster) runOnAllMachines(action func(*machine)) {
	var group sync.WaitGroup
	for _, m := range c.machines {
		group.Go(func() { action(m) })
	}
	group.Wait()
}

// waitUntilAllActive returns the status of observer once each of nodeCount nodes serves and the voter set is complete.
func waitUntilAllActive(observer *machine, nodeCount int) (status loftlock.ClusterStatus, err error) {
	for deadline := time.Now().Add(clustertest.Timeout); time.Now().Before(deadline); time.Sleep(statusPollInterval) {
		if status, err = observer.getStatus(); err == nil {
			err = checkAllActive(status, nodeCount)
		}
		if err == nil {
			return status, nil
		}
	}
	return status, fmt.Errorf("node %d, after %v without a fault: %w", observer.number, clustertest.Timeout, err)
}

func checkAllActive(status loftlock.ClusterStatus, nodeCount int) error {
	var activeNodes, voters []uint32
	for _, node := range status.Nodes {
		if node.State == "active" && node.Engine != nil {
			activeNodes = append(activeNodes, node.Node)
		}
		if node.IsVoter {
			voters = append(voters, node.Node)
		}
	}
	isDemoted := func(demotion loftlock.DemotionStatus) bool { return !demotion.DemotedSince.IsZero() }
	if len(activeNodes) == nodeCount && len(voters) == *voterCount && status.CoordinatorNode != 0 &&
		len(status.Fences) == 0 && !slices.ContainsFunc(status.Demotions, isDemoted) {
		return nil
	}
	return fmt.Errorf("active nodes %v, voters %v, coordinator %d, fences %+v, demotions %+v; "+
		"expected %d active nodes and %d voters",
		activeNodes, voters, status.CoordinatorNode, status.Fences, status.Demotions, nodeCount, *voterCount)
}
