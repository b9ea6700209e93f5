package soak

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

var faultSeed = flag.Uint64("fault-seed", 1, "TestSoak: seed of the order of the faults")

// memoryCap is small enough for runFill to reach.
const memoryCap = 24 << 20

// A harness owns a local cluster and the worker process of each node.
type harness struct {
	*localcluster.Cluster
	t               *testing.T
	outputDirectory string
	mountSource     string
	workers         map[int]*exec.Cmd
	faultLog        *os.File
}

// TestSoak injects three faults, or with -duration every kind of fault into every role, and checks the records.
func TestSoak(t *testing.T) {
	if clustertest.IsRaceEnabled() {
		t.Skip("the race detector's memory exceeds the limit on a daemon's resident memory")
	}
	h := startHarness(t)
	// The records are also checked after a fatal error of the harness.
	defer h.checkRecords()
	defer h.stopWorkers()
	if *duration == 0 {
		h.runScenario(scenario{"kill", "coordinator", true})
		h.runScenario(scenario{"isolate", "member", false})
		h.runScenario(scenario{"stall", "voter", true})
	}
	scenarios := listScenarios(rand.New(rand.NewPCG(*faultSeed, 0)))
	for index, startTime := 0, time.Now(); time.Since(startTime) < *duration; index++ {
		time.Sleep(rand.N(directoryPeriod))
		h.runScenario(scenarios[index%len(scenarios)])
	}
	h.stopWorkers()
	client := clustertest.Dial(t, h.Cluster, 1)
	clustertest.WaitUntil(t, "no lock or request remains", func() bool {
		listing, err := client.ListLocks(t.Context(), loftlock.LockFilter{})
		return err == nil && len(listing.Locks)+len(listing.SilentNodes) == 0
	})
}

func startHarness(t *testing.T) *harness {
	h := &harness{
		t: t, outputDirectory: *outputDirectory, mountSource: createMountSource(t), workers: map[int]*exec.Cmd{},
	}
	if h.outputDirectory == "" {
		h.outputDirectory = t.TempDir()
	}
	h.Cluster = clustertest.Start(t, localcluster.Options{
		Directory: filepath.Join(h.outputDirectory, "cluster"),
		NodeCount: *nodeCount, MemoryCap: memoryCap, FenceMethod: "lease", UseProxies: true,
	})
	var err error
	h.faultLog, err = os.Create(filepath.Join(h.outputDirectory, "faults"))
	requireSuccess(t, err)
	t.Cleanup(func() { h.faultLog.Close() })
	for node := 1; node <= *nodeCount; node++ {
		requireSuccess(t, h.PauseNode(node))
		requireSuccess(t, os.CopyFS(h.getOldDiskPath(node), os.DirFS(h.GetDataDirectory(node))))
		requireSuccess(t, h.ResumeNode(node))
		requireSuccess(t, h.startWorker(node))
	}
	for node := range h.workers {
		h.waitForWorker(node)
	}
	return h
}

func (h *harness) waitForWorker(node int) {
	client := clustertest.Dial(h.t, h.Cluster, node)
	defer client.Close()
	clustertest.WaitUntil(h.t, fmt.Sprintf("the worker of node %d holds its lock", node), func() bool {
		dump, err := client.GetLocks(clustertest.NewContext(h.t), loftlock.Resource{Name: getRetainedName(node)})
		return err == nil && len(dump.Granted) == 1 && dump.Granted[0].Mode == loftlock.EX
	})
}

func (h *harness) startWorker(node int) error {
	command := exec.Command(os.Args[0], "-test.run=^TestWorker$", "-socket", h.GetSocketPath(node),
		"-node", fmt.Sprint(node), "-node-count", fmt.Sprint(*nodeCount), "-duration", (*duration + time.Hour).String(),
		"-output-directory", h.outputDirectory, "-mount-source", h.mountSource, "-binary", h.GetBinary())
	command.Stdout = h.t.Output()
	command.Stderr = command.Stdout
	command.WaitDelay = time.Second // The mount of a killed worker keeps the output pipe open.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := localcluster.StartFromPermanentThread(command); err != nil {
		return err
	}
	h.workers[node] = command
	return nil
}

func (h *harness) stopWorkers() {
	for _, command := range h.workers {
		_ = command.Process.Signal(syscall.SIGTERM) // Wait reports an earlier exit.
	}
	for node, command := range h.workers {
		// SIGQUIT prints the stacks of a worker that is blocked in a system call.
		timer := time.AfterFunc(answerTimeout+5*time.Second, func() { _ = command.Process.Signal(syscall.SIGQUIT) })
		if err := command.Wait(); err != nil {
			h.t.Errorf("worker of node %d: %v", node, err)
		}
		timer.Stop()
		// Only mounts that have lost their locks are still mounted, and one may cover another.
		for err := error(nil); err == nil; {
			err = syscall.Unmount(getMountpoint(h.outputDirectory, node), syscall.MNT_DETACH)
		}
	}
	clear(h.workers)
}

// checkRecords also fails if a workload has recorded nothing that a check could reject.
func (h *harness) checkRecords() {
	counts := checkDirectory(h.t, h.outputDirectory, h.faultLog.Name())
	expected := []string{
		"queue granted", "conversion granted", "reader granted", "writer granted", "cache granted", "holder granted",
		"range granted", "owner granted", "directory granted", "file granted", "probe would block", "memory measured",
		"remaster migrated", "valid value blocks", "tickets",
	}
	if *duration > 0 { // These need a request rate that a short run on a loaded machine may not reach.
		expected = append(expected, "reader delegated", "fill refused")
	}
	if h.mountSource != "" {
		expected = append(expected, "mount observed")
	}
	for _, class := range expected {
		if counts[class] == 0 {
			h.t.Errorf("no record of class %q", class)
		}
	}
}
