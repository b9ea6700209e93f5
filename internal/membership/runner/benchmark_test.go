package runner

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

const (
	benchmarkNodeCount = 1000
	// coordinatorVariable passes the coordinator's address to the process that runs the members.
	coordinatorVariable = "LOFTLOCK_BENCHMARK_COORDINATOR"
)

// BenchmarkCoordinator reports the CPU use of a coordinator whose idle members
// run in a child process and connect over TLS. One iteration lasts a second.
func BenchmarkCoordinator(b *testing.B) {
	if address := os.Getenv(coordinatorVariable); address != "" {
		for node := uint32(2); node <= benchmarkNodeCount; node++ {
			startBenchmarkNode(b, node, address)
		}
		select {}
	}
	coordinator := startBenchmarkNode(b, 1, "")
	members := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkCoordinator$")
	members.Env, members.Stderr = append(os.Environ(), coordinatorVariable+"="+coordinator.config.Address), os.Stderr
	members.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	joinStart := time.Now()
	requireNoError(b, members.Start())
	b.Cleanup(func() { _ = members.Wait() }) // The end of the context kills it.
	for len(coordinator.GetLocalStatus().Nodes) < benchmarkNodeCount {
		time.Sleep(100 * time.Millisecond)
	}
	joinDuration := time.Since(joinStart)
	time.Sleep(5 * time.Second)

	before := readCPUTime(b)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*float64(readCPUTime(b)-before)/float64(b.Elapsed()), "%core")
	b.ReportMetric(joinDuration.Seconds(), "join-seconds")
	if status := coordinator.GetLocalStatus(); status.CoordinatorNode != 1 || len(status.Nodes) != benchmarkNodeCount {
		b.Fatalf("node %d coordinates %d members", status.CoordinatorNode, len(status.Nodes))
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// startBenchmarkNode bootstraps a cluster of five voters if seed is empty.
func startBenchmarkNode(b *testing.B, node uint32, seed string) *Runner {
	port := listenForTest(b, "127.0.0.1:0", testKey)
	address, storage := port.Addr().String(), &discardingStorage{}
	var seeds []string
	if seed == "" {
		initial, err := membership.NewInitialState(membership.BootstrapConfig{ClusterID: testClusterID, Node: node, Voters: []replicated.Peer{{Node: node, Address: address}}, VoterCount: 5})
		requireNoError(b, err)
		storage.initial = initial
	} else {
		seeds = []string{seed}
	}
	runner := startRunner(b, Options{
		Config: membership.Config{
			ClusterID: testClusterID, Node: node, Name: fmt.Sprint("render-", node), Incarnation: 1<<63 + uint64(node),
			Address: address, CapBytes: 1_500_000_000, Seeds: seeds, Fence: fence.Config{Method: fence.MethodLease},
			GetLoadReport: func() view.LoadReport {
				return view.LoadReport{UsedBytes: 9e8, PeakBytes: 1e9, MasteredBytes: 5e8, MasteredResources: 6e5, HeldLocks: 12e5, ClientRate: 2600}
			},
		},
		Storage:   storage,
		Transport: port,
	})
	b.Cleanup(func() { requireNoError(b, runner.Close()) })
	return runner
}
