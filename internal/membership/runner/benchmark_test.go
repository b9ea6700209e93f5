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
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/testwait"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

const (
	// voterVariable passes a voter's node number, its data directory and the seeds to its process.
	voterVariable       = "LOFTLOCK_BENCHMARK_VOTER"
	benchmarkVoterCount = 3
	benchmarkCapBytes   = 1_500_000_000
	phaseDuration       = 15 * time.Second
)

var (
	benchmarkWorkerCount = flag.Int("runner.workers", 1600, "number of workers in BenchmarkCoordinator, which has a quarter as many servers")
	usesDelegation       = flag.Bool("runner.delegation", false, "whether the workers of BenchmarkCoordinator need service leases")
	voterProfilePrefix   = flag.String("runner.voter-profile", "", "prefix of the CPU profiles of the voters in BenchmarkCoordinator")
)

// benchmarkFarm has one process for each voter. The other members are mocks in this one, and connect over TLS.
type benchmarkFarm struct {
	b                *testing.B
	seeds            []string
	voters           []*exec.Cmd
	servers, workers []*mockMember
	log              sharedLog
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
		f.servers = append(f.servers, f.startMember(uint32(benchmarkVoterCount+1+index)))
	}
	f.waitForLeases(f.servers)
	time.Sleep(10 * time.Second)
	f.measurePhase("join", func() {
		for range *benchmarkWorkerCount {
			f.workers = append(f.workers, f.startMember(0))
		}
		f.waitForLeases(f.workers)
	})
	time.Sleep(5 * time.Second)
	f.measurePhase("steady", func() { time.Sleep(phaseDuration) })
	var maxJoinTime time.Duration
	f.measurePhase("churn", func() {
		for index := range int(2 * phaseDuration / (2 * time.Second)) {
			startTime := time.Now()
			f.workers[index].stop()
			f.workers[index] = f.startMember(0)
			f.waitForLeases(f.workers[index : index+1])
			maxJoinTime = max(maxJoinTime, time.Since(startTime))
			time.Sleep(2*time.Second - time.Since(startTime))
		}
	})
	b.ReportMetric(maxJoinTime.Seconds(), "churn-join-seconds")
	f.measurePhase("loss", func() {
		for _, worker := range f.workers {
			worker.stop()
		}
		testwait.UntilTimeout(b, time.Minute, "the workers are removed", func() bool { return f.log.countWorkers() == 0 })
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
		command.Stderr = os.Stderr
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
	port := listenForTest(b, settings[1+node], testKey)
	voter := startRunner(b, Options{Storage: storage, Transport: port, Config: membership.Config{
		ClusterID: testClusterID, Node: uint32(node), Incarnation: node, Address: port.Addr().String(), CapBytes: benchmarkCapBytes,
		Seeds: settings[2:], Fence: fence.Config{Method: fence.MethodLease},
	}})
	_, _ = os.Stdin.Read(make([]byte, 1))
	requireNoError(b, voter.Close())
}

func (f *benchmarkFarm) waitForLeases(members []*mockMember) {
	testwait.UntilTimeout(f.b, time.Minute, "each member has a lease", func() bool {
		return !slices.ContainsFunc(members, func(m *mockMember) bool { return !m.hasLease() })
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
	f.b.Logf("%s: %v, with %v of CPU time and %d suspensions so far", name, time.Since(startTime), maxTime, f.suspensionCount.Load())
	f.b.ReportMetric(100*maxTime.Seconds()/time.Since(startTime).Seconds(), name+"-%core")
	f.b.ReportMetric(time.Since(startTime).Seconds(), name+"-seconds")
}
