package bench

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
)

func makeOptions(scenario workload.Scenario, nodeCount int) Options {
	spec := workload.Spec{Scenario: scenario, Names: workload.Frames, NodeCount: nodeCount, ResourceCount: 12_000, Rate: 2000, Seed: 3}
	return Options{Plan: load.Plan{Spec: spec, Warmup: 200 * time.Millisecond, Duration: 2 * time.Second, Depth: 4}}
}

// runChecked runs options and requires a clean history.
func runChecked(t *testing.T, options Options) *Result {
	t.Helper()
	options.Cluster.Binary, options.Directory, options.Report = clustertest.BuildBinary(t), t.TempDir(), t.Logf
	defer clustertest.CheckLogs(t, filepath.Join(options.Directory, "cluster"))
	result, err := Run(clustertest.NewContext(t), options)
	requireNoError(t, err)
	requireNoError(t, result.WriteText(t.Output()))
	requireNoError(t, result.Err())
	return result
}

func requirePositive(t *testing.T, figures map[string]float64) {
	t.Helper()
	for name, value := range figures {
		if value <= 0 {
			t.Errorf("%s = %g, expected a positive value", name, value)
		}
	}
}

func TestStudio(t *testing.T) {
	options := makeOptions(workload.Studio, 3)
	options.EchoDuration = 500 * time.Millisecond
	result := runChecked(t, options)
	figures := map[string]float64{
		"ops_per_second": result.OpsPerSecond, "echo_p99_us": result.EchoP99, "echo_cores": result.EchoCores,
		"bytes_per_resource": result.BytesPerResource, "checked tickets": float64(result.Check.TicketCount),
		"grants beyond the held locks": float64(result.CheckedGrantCount - 2*options.ResourceCount),
	}
	for _, class := range []string{"local", "remote", "first_use", "conflicting", "reader_revocation"} {
		figures[class] = float64(result.Latency[class].Count)
	}
	requirePositive(t, figures)
	if result.RefusedCount != 0 {
		t.Errorf("refused_count = %d, expected 0", result.RefusedCount)
	}
}

func TestFootprintHoldsEachResourceOnce(t *testing.T) {
	options := makeOptions(workload.Footprint, 3)
	options.Names, options.ResourceCount, options.Duration = workload.Opaque, 900, 100*time.Millisecond
	if result := runChecked(t, options); result.HeldLockCount != 900 || result.OpsPerSecond != 0 {
		t.Errorf("%d held locks and %g operations/s, expected 900 and none", result.HeldLockCount, result.OpsPerSecond)
	}
}

func TestHeavyMasterIsKilled(t *testing.T) {
	result := runChecked(t, makeOptions(workload.HeavyMaster, 5))
	requirePositive(t, map[string]float64{
		"recovery_seconds": result.RecoverySeconds, "the heavy master's resources above half": float64(result.Nodes[4].MasteredResources - 6000),
	})
}

func TestDelaysThroughASlowFenceAreAttributed(t *testing.T) {
	options := makeOptions(workload.HeavyMaster, 4)
	options.Failure, options.LocksAncestors, options.Cluster.FenceTiming.Delay = FailureFreeze, true, 2*time.Second
	delays := runChecked(t, options).Delays
	requirePositive(t, map[string]float64{
		"fence_seconds above the delay": delays.FenceSeconds - 2, "the master's count": float64(delays.Causes[CauseMaster].Count),
	})
}

func TestMixedNamesOnDaemonsThatInitializeThemselves(t *testing.T) {
	options := makeOptions(workload.HeavyMaster, 4)
	options.Names, options.DaemonBinary = workload.Mixed, clustertest.BuildBinary(t)
	result := runChecked(t, options)
	requirePositive(t, map[string]float64{
		"recovery_seconds":                        result.RecoverySeconds,
		"the heavy master's resources above half": float64(result.Nodes[3].MasteredResources - 6000),
	})
}

func TestJobLaunchWithDelegation(t *testing.T) {
	options := makeOptions(workload.JobLaunch, 3)
	options.Names, options.AllowsDelegation, options.Duration = workload.Mixed, true, 3500*time.Millisecond
	result := runChecked(t, options)
	requirePositive(t, map[string]float64{
		"job_launch": float64(result.Latency["job_launch"].Count), "no_network_fraction": result.NoNetworkFraction,
	})
}

func TestNodeDiesDuringAStall(t *testing.T) {
	result := runChecked(t, makeOptions(workload.Stalls, 4))
	kill, stall := result.Faults[len(result.Faults)-2], result.Faults[len(result.Faults)-1]
	if kill.Name != string(FailureKill) || stall.Name != stallName || kill.Start < stall.Start || kill.Start > stall.End {
		t.Errorf("the faults are %+v, expected a kill within the last stall", result.Faults)
	}
	requirePositive(t, map[string]float64{
		"recovery_seconds": result.RecoverySeconds, "unstalled_nodes": float64(result.Latency["unstalled_nodes"].Count),
	})
}

func TestSaturatedMigrationRace(t *testing.T) {
	options := makeOptions(workload.MigrationRace, 3)
	options.Rate, options.Duration = 0, time.Second
	result := runChecked(t, options)
	requirePositive(t, map[string]float64{"migrations_per_second": result.MigrationsPerSecond, "checked tickets": float64(result.Check.TicketCount)})
}

func TestKilledNodeRejoinsWithANewLoadProcess(t *testing.T) {
	options := makeOptions(workload.Studio, 3)
	options.Faults, options.Duration = []string{"KILL"}, 3*time.Second
	if result := runChecked(t, options); len(result.Faults) == 0 || result.Check.SessionCount != 3+len(result.Faults) {
		t.Errorf("%d sessions after faults %+v, expected a new one for each", result.Check.SessionCount, result.Faults)
	}
}

func TestJoiningNodeTakesShardsAndGroups(t *testing.T) {
	options := makeOptions(workload.Studio, 3)
	options.AddsNode, options.ResourceCount, options.Duration = true, 60_000, 6*time.Second
	result := runChecked(t, options)
	requirePositive(t, map[string]float64{
		"shard_seconds": result.Join.ShardSeconds, "balance migrations": float64(result.MigrationCounts["balance"]),
		"before_join": float64(result.Latency["before_join"].Count), "during_join": float64(result.Latency["during_join"].Count),
	})
}

func TestIndependentLoadProcessesAreMerged(t *testing.T) {
	t.Run("wall clock", func(t *testing.T) { checkMergedLoadProcesses(t, 0) })
	t.Run("clock server", func(t *testing.T) {
		reference, err := net.ListenPacket("udp", "127.0.0.1:0")
		requireNoError(t, err)
		go func() { _ = load.ServeClock(t.Context(), reference, history.NewWallClock().Add(time.Hour)) }()
		checkMergedLoadProcesses(t, time.Hour, "--clock-server", reference.LocalAddr().String())
	})
}

// checkMergedLoadProcesses runs load processes whose clockFlags select a clock that is clockOffset ahead.
func checkMergedLoadProcesses(t *testing.T, clockOffset time.Duration, clockFlags ...string) {
	t.Helper()
	const nodeCount = 2
	cluster, directory := clustertest.Start(t, localcluster.Options{NodeCount: nodeCount}), t.TempDir()
	keyFile := filepath.Join(directory, "key")
	requireNoError(t, config.NewKey().Write(keyFile))
	startTime, results := strconv.FormatInt(time.Now().Add(clockOffset).Unix()+3, 10), make(chan error)
	for node := 1; node <= nodeCount; node++ {
		command := exec.CommandContext(clustertest.NewContext(t), cluster.GetBinary(), "bench", "--nodes", strconv.Itoa(nodeCount),
			"--resources", "900", "--rate", "1000", "--warmup", "0s", "--duration", "1s", "--preload-time", "3s", "--settle-time", "1s",
			"--start-time", startTime, "--socket", cluster.GetSocketPath(node), "--echo-key-file", keyFile,
			"--output", filepath.Join(directory, strconv.Itoa(node)))
		command.Args = append(command.Args, clockFlags...)
		command.Stderr = t.Output()
		go func() { results <- command.Run() }()
	}
	requireNoError(t, errors.Join(<-results, <-results))
	result, err := Analyze(t.Context(), directory, nil)
	requireNoError(t, err)
	requireNoError(t, result.Err())
	requirePositive(t, map[string]float64{
		"ops_per_second": result.OpsPerSecond, "echo_p99_us": result.EchoP99, "clock uncertainty": float64(result.Check.ClockUncertainty),
		"sessions beyond the first": float64(result.Check.SessionCount - 1),
	})
}

func TestInterruptedDemoCleansUp(t *testing.T) {
	directory := t.TempDir()
	command := exec.CommandContext(clustertest.NewContext(t), clustertest.BuildBinary(t), "demo")
	command.Env, command.Stderr = append(os.Environ(), "TMPDIR="+directory), t.Output()
	output, err := command.StdoutPipe()
	requireNoError(t, errors.Join(err, command.Start()))
	for scanner := bufio.NewScanner(output); scanner.Scan() && !strings.Contains(scanner.Text(), "Taking the held locks"); {
		t.Log(scanner.Text())
	}
	// A session file is named node-K.PID.
	paths, err := history.ListFiles(directory, history.SessionSuffix)
	requireNoError(t, errors.Join(err, command.Process.Signal(syscall.SIGINT)))
	_, err = io.Copy(t.Output(), output)
	if err = errors.Join(err, command.Wait()); command.ProcessState.ExitCode() != 130 || len(paths) != demoNodeCount {
		t.Errorf("the demo with %d sessions ended with %v, expected %d and status 130", len(paths), err, demoNodeCount)
	}
	for _, path := range paths {
		if _, err := os.Stat(fmt.Sprint("/proc/", strings.Split(filepath.Base(path), ".")[1])); err == nil {
			t.Errorf("the load process of %s still runs", path)
		}
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the temporary directory holds %v (%v), expected nothing", entries, err)
	}
}

func TestRunRejectsBadOptions(t *testing.T) {
	for expected, changeOptions := range map[string]func(*Options){
		`unknown fault "flood"`:        func(o *Options) { o.Faults = []string{"kill", "flood"} },
		`unknown failure "melt"`:       func(o *Options) { o.Failure = "melt" },
		"faults need at least 3":       func(o *Options) { o.Faults, o.NodeCount = []string{"all"}, 2 },
		"faults can be injected":       func(o *Options) { o.Faults, o.Scenario = []string{"kill"}, workload.Footprint },
		"a node can join":              func(o *Options) { o.AddsNode, o.Faults = true, []string{"kill"} },
		`the baseline is "best"`:       func(o *Options) { o.Variant.Baseline = "Best" },
		"so that a quorum remains":     func(o *Options) { o.Scenario, o.RackCount = workload.RackLoss, 2 },
		"the worker count is 0":        func(o *Options) { o.Scenario = workload.FleetLoss },
		"cannot have workers":          func(o *Options) { o.Scenario, o.WorkerCount = workload.Footprint, 1 },
		"the lost fraction is 1.5":     func(o *Options) { o.LostFraction = 1.5 },
		"a load process for each node": func(o *Options) { o.Faults, o.NodesPerProcess = []string{"kill"}, 2 },
		"the duration is 0s":           func(o *Options) { o.Duration = 0 },
		"the pipeline depth is 0":      func(o *Options) { o.Depth = 0 },
		"is not empty":                 func(o *Options) { o.Directory = filepath.Dir(t.TempDir()) },
	} {
		options := makeOptions(workload.Studio, 3)
		changeOptions(&options)
		if _, err := Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Run = %v, expected %q", err, expected)
		}
	}
}

func TestLostWorkersShareALoadProcessAndAreFenced(t *testing.T) {
	options := makeOptions(workload.FleetLoss, 7)
	options.WorkerCount, options.LostFraction, options.NodesPerProcess = 4, 0.5, 3
	result := runChecked(t, options)
	for name, expected := range map[string]int{phaseJoin: 7, phasePreload: 7, phaseFence: 2, phaseRecovery: 5} {
		if count := result.Phases[name].NodeCount; count != expected {
			t.Errorf("phase %s has %d nodes, expected %d", name, count, expected)
		}
	}
	requirePositive(t, map[string]float64{
		"server_during_failure": float64(result.Latency["server_during_failure"].Count),
		"worker_during_failure": float64(result.Latency["worker_during_failure"].Count),
		"workers":               float64(result.Roles["worker"].NodeCount),
	})
}
