package runner

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/lab/testwait"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/transport"
)

const (
	// voterVariable passes a voter's node number, its data directory and the seeds to its process.
	voterVariable       = "LOFTLOCK_BENCHMARK_VOTER"
	benchmarkVoterCount = 3
	phaseDuration       = 15 * time.Second
)

var (
	benchmarkWorkerCount = flag.Int("runner.workers", 1600, "number of workers in BenchmarkCoordinator, which has a quarter as many servers")
	voterProfilePrefix   = flag.String("runner.voter-profile", "", "prefix of the CPU profiles of the voters in BenchmarkCoordinator")
)

// benchmarkNode is a member without a lock engine, whose clients are always active.
type benchmarkNode struct {
	runner        *Runner
	port          *transport.Transport
	leaseDeadline atomic.Int64
}

func (n *benchmarkNode) hasLease() bool {
	return time.Duration(n.leaseDeadline.Load()) > boottime.Now()
}

// benchmarkFarm has one process for each voter. The other members run in this one, and connect over TLS.
type benchmarkFarm struct {
	b                *testing.B
	seeds            []string
	voters           []*exec.Cmd
	servers, workers []*benchmarkNode
	suspensionCount  atomic.Int64
}

// BenchmarkCoordinator reports the CPU use of the busiest voter, in percent of a core, and the times of joins and removals.
func BenchmarkCoordinator(b *testing.B) {
	if settings := strings.Fields(os.Getenv(voterVariable)); len(settings) > 0 {
		runVoter(b, settings)
		return
	}
	f := startVoters(b)
	for index := range *benchmarkWorkerCount/4 - benchmarkVoterCount {
		f.servers = append(f.servers, f.startNode(uint32(benchmarkVoterCount+1+index), "127.0.0.1:0", &discardingStorage{}))
	}
	f.waitForLeases(f.servers)
	time.Sleep(5 * time.Second)
	f.measurePhase("join", func() {
		for range *benchmarkWorkerCount {
			f.workers = append(f.workers, f.startNode(0, "127.0.0.1:0", &discardingStorage{}))
		}
		f.waitForLeases(f.workers)
	})
	time.Sleep(5 * time.Second)
	f.measurePhase("steady", func() { time.Sleep(phaseDuration) })
	var maxJoinTime time.Duration
	f.measurePhase("churn", func() {
		for index := range int(2 * phaseDuration / (2 * time.Second)) {
			startTime := time.Now()
			f.stopNode(f.workers[index])
			f.workers[index] = f.startNode(0, "127.0.0.1:0", &discardingStorage{})
			f.waitForLeases(f.workers[index : index+1])
			maxJoinTime = max(maxJoinTime, time.Since(startTime))
			time.Sleep(2*time.Second - time.Since(startTime))
		}
	})
	b.ReportMetric(maxJoinTime.Seconds(), "churn-join-seconds")
	f.measurePhase("loss", func() {
		for _, worker := range f.workers {
			f.stopNode(worker)
		}
		for len(f.servers[0].runner.GetLocalStatus().Nodes) > len(f.servers)+benchmarkVoterCount {
			time.Sleep(100 * time.Millisecond)
		}
	})
	b.ReportMetric(float64(f.suspensionCount.Load()), "suspensions")
}

func startVoters(b *testing.B) *benchmarkFarm {
	f := &benchmarkFarm{b: b}
	bootstrap := membership.BootstrapConfig{ClusterID: testClusterID, VoterCount: benchmarkVoterCount}
	for index := range uint32(benchmarkVoterCount) {
		port := listenForTest(b, fmt.Sprintf("127.%d.%d.1:0", 1+rand.IntN(250), rand.IntN(250)), testKey)
		f.seeds = append(f.seeds, port.Addr().String())
		bootstrap.Voters = append(bootstrap.Voters, replicated.Peer{Node: index + 1, Address: f.seeds[index]})
		port.Close()
	}
	for _, voter := range bootstrap.Voters {
		directory := b.TempDir()
		bootstrap.Node = voter.Node
		requireNoError(b, membership.Bootstrap(directory, bootstrap))
		command := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkCoordinator$", "-test.benchtime=1x",
			"-runner.voter-profile="+*voterProfilePrefix)
		command.Env = append(os.Environ(), fmt.Sprintf("%s=%d %s %s", voterVariable, voter.Node, directory, strings.Join(f.seeds, " ")))
		command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		input, err := command.StdinPipe()
		requireNoError(b, err)
		requireNoError(b, command.Start())
		b.Cleanup(func() {
			requireNoError(b, input.Close())
			requireNoError(b, command.Wait())
		})
		f.voters = append(f.voters, command)
	}
	return f
}

// runVoter serves until its standard input ends. settings is the value of voterVariable.
func runVoter(b *testing.B, settings []string) {
	if *voterProfilePrefix != "" {
		profile, err := os.Create(*voterProfilePrefix + settings[0])
		requireNoError(b, err)
		requireNoError(b, pprof.StartCPUProfile(profile))
		defer pprof.StopCPUProfile()
	}
	node, err := strconv.ParseUint(settings[0], 10, 32)
	requireNoError(b, err)
	storage, err := store.OpenFile(settings[1])
	requireNoError(b, err)
	storage.SetClusterKey([]byte(testKey))
	f := &benchmarkFarm{b: b, seeds: settings[2:]}
	f.startNode(uint32(node), f.seeds[node-1], storage)
	_, _ = os.Stdin.Read(make([]byte, 1))
}

// startNode starts a worker with an automatic number if node is zero.
func (f *benchmarkFarm) startNode(node uint32, address string, storage store.Storage) *benchmarkNode {
	n, incarnation := &benchmarkNode{port: listenForTest(f.b, address, testKey)}, rand.Uint64()|1
	config := membership.Config{
		ClusterID: testClusterID, Node: node, Name: fmt.Sprint("render-", incarnation), Incarnation: incarnation,
		Address: n.port.Addr().String(), CapBytes: 1_500_000_000, Seeds: f.seeds, Rack: fmt.Sprint("rack-", node%10),
		Fence: fence.Config{
			Method: fence.MethodAgent, MachineID: fmt.Sprint("i-", incarnation), BatchSize: 200,
			Devices: []fence.Device{{Agent: "true", Arguments: []string{"{machine_id}"}, Parameters: map[string]string{"token": testSecret}}},
		},
		ListReplaceableIncarnations: func() []uint64 { return nil },
		GetLoadReport: func() view.LoadReport {
			return view.LoadReport{UsedBytes: 9e8, PeakBytes: 1e9, MasteredBytes: 5e8, MasteredResources: 6e5, HeldLocks: 12e5, ClientRate: 2600}
		},
	}
	if node == 0 {
		config.IsNodeAutomatic, config.Role, config.Site, config.Rack = true, view.RoleWorker, "cloud", ""
	}
	n.runner = startRunner(f.b, Options{Config: config, Storage: storage, Transport: n.port, OnLease: func(deadline time.Duration) {
		if previous := time.Duration(n.leaseDeadline.Swap(int64(deadline))); previous != 0 && (previous < boottime.Now() || deadline == 0) {
			f.suspensionCount.Add(1)
		}
	}})
	go func() {
		for n.runner.stopped.Err() == nil {
			n.runner.ReportActivity()
			time.Sleep(3 * time.Second)
		}
	}()
	f.b.Cleanup(func() { f.stopNode(n) })
	return n
}

func (f *benchmarkFarm) stopNode(n *benchmarkNode) {
	requireNoError(f.b, n.runner.Close())
	n.port.Close()
}

func (f *benchmarkFarm) waitForLeases(nodes []*benchmarkNode) {
	testwait.UntilTimeout(f.b, 3*time.Minute, "each node has a lease", func() bool {
		return !slices.ContainsFunc(nodes, func(n *benchmarkNode) bool { return !n.hasLease() })
	})
}

func (f *benchmarkFarm) readCPUTimes() (times []time.Duration) {
	for _, voter := range f.voters {
		const schedulerClock = 2 // as in the result of clock_getcpuclockid(3)
		var reading unix.Timespec
		requireNoError(f.b, unix.ClockGettime(int32(^voter.Process.Pid<<3|schedulerClock), &reading))
		times = append(times, time.Duration(reading.Nano()))
	}
	return times
}

func (f *benchmarkFarm) measurePhase(name string, run func()) {
	startTime, before := time.Now(), f.readCPUTimes()
	run()
	var maxTime time.Duration
	for index, after := range f.readCPUTimes() {
		maxTime = max(maxTime, after-before[index])
	}
	f.b.ReportMetric(100*maxTime.Seconds()/time.Since(startTime).Seconds(), name+"-%core")
	f.b.ReportMetric(time.Since(startTime).Seconds(), name+"-seconds")
}
