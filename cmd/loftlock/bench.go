//go:build !packaged

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

func init() {
	commandConstructors = append(commandConstructors, newBenchCommand, newBenchLoadCommand)
}

// defaultResourcesPerNode is a tenth of the studio's.
const defaultResourcesPerNode = workload.ResourcesPerNode / 10

// ownClusterFlags apply only to daemons that `bench` starts.
var ownClusterFlags = []string{
	"daemon-binary", "memory-cap", "node-cap", "fill", "limit-memory", "set", "faults", "join", "baseline",
	"load-report-delay", "forced-migrations", "fence-delay", "fence-failure-duration", "nodes-per-process", "lost-fraction",
}

// benchFlags holds the flags of `bench` that need conversion or select a mode.
type benchFlags struct {
	options          bench.Options
	memoryCap        bytesize.Size
	nodeCaps         map[string]string
	settings         []string
	isJSON           bool
	socketPaths      []string
	index            int
	startTime        string
	clockServer      string
	clockUncertainty time.Duration
	schedule         load.Schedule
	mergeDirectory   string
	plannedFailures  []string
}

func newBenchCommand() *cobra.Command {
	f := new(benchFlags)
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run a workload, check its history and report latency, memory and recovery",
		Long: "Run a scenario on a local cluster that it starts and stops.\n\n" +
			"For several machines, give each one's `bench` the same flags with --start-time and --output.\n" +
			"With --server-hosts it starts that machine's daemons, and otherwise it uses running ones.\n" +
			"Then copy the output directories to one place, and run `bench --merge` there.\n\n" +
			"The exit status is nonzero on a violation, or if a healthy node fails or is suspended.",
		Args: cobra.NoArgs,
		RunE: runUntilInterrupted(f.runBench),
	}
	flags, options := command.Flags(), &f.options
	flags.SortFlags = false
	flags.StringVar((*string)(&options.Scenario), "scenario", string(workload.Studio),
		fmt.Sprintf("one of %v", workload.Scenarios))
	flags.StringVar((*string)(&options.Names), "names", string(workload.Frames),
		fmt.Sprintf("one of %v", workload.Shapes))
	flags.BoolVar(&options.AllowsDelegation, "allow-delegation", false,
		"request every lock with the AllowDelegation option")
	flags.BoolVar(&options.LocksAncestors, "lock-ancestors", false,
		"also take PR on the meta lock of each file's ancestor directories")
	flags.IntVar(&options.NodeCount, "nodes", 8, "number of nodes")
	addTopologyFlags(flags, &options.Cluster)
	flags.IntVar(&options.NodesPerProcess, "nodes-per-process", 0,
		"`number` of nodes that one load process drives (default 1, and 16 above 128 nodes)")
	flags.Int64Var(&options.ResourceCount, "resources", 0,
		fmt.Sprintf("number of held resources (default %d per node)", defaultResourcesPerNode))
	flags.Float64Var(&options.Rate, "rate", 0,
		fmt.Sprintf("operations per second of the cluster; 0 saturates (default %.0f per node)", workload.RatePerNode))
	flags.IntVar(&options.Depth, "depth", 64, "concurrent requests of each node with --rate 0")
	flags.DurationVar(&options.Duration, "duration", 0,
		"measured time (default 20s; 2s for footprint, 40s for overload, 45s with losses)")
	flags.DurationVar(&options.Warmup, "warmup", 2*time.Second,
		"time for which the traffic runs before the measurement; wide-job has none by default")
	flags.DurationVar(&options.EchoDuration, "echo-duration", 0,
		"time for which the echo floor is measured; 0 skips it (default half of --duration, at most 30s; 0 above 256 nodes)")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the workload and the faults")
	flags.StringVar(&options.Directory, "output", "",
		"`directory` that keeps the history, the logs and "+bench.MemoryFileName)
	flags.BoolVar(&f.isJSON, "json", false, "print the result as JSON")

	flags.StringVar(&options.DaemonBinary, "daemon-binary", "",
		"run the daemons of the loftlock executable at this `path`")
	flags.Var(&f.memoryCap, "memory-cap", "lock-memory cap of each node (default 1.5GB per 625,000 resources per node)")
	flags.Lookup("memory-cap").DefValue = "" // The help would add "(default 0B)".
	flags.Float64Var(&f.options.Fill, "fill", 0,
		"size each node's cap so that the held locks take about this `fraction` of it")
	flags.StringToStringVar(&f.nodeCaps, "node-cap", nil, "cap of single nodes, as `K=SIZE`,...")
	flags.BoolVar(&options.Cluster.LimitMemory, "limit-memory", false,
		"let the kernel enforce each daemon's cap (needs a cgroup)")
	flags.StringArrayVar(&f.settings, "set", nil, "set a `KEY=VALUE` in every daemon's configuration; may be repeated")
	flags.StringVar((*string)(&options.Variant.Baseline), "baseline", "",
		fmt.Sprintf("run a naive placement `policy`: one of %v", experiment.ListBaselines()))
	flags.DurationVar(&options.Variant.LoadReportDelay, "load-report-delay", 0,
		"delay each load report by up to this time (default 1m for stale-reports)")
	flags.IntVar(&options.Variant.ForcedMigrationRate, "forced-migrations", 0,
		"migrations that each node forces per second (default 1000 for migration-race)")
	flags.StringVar(&options.Cluster.FenceMethod, "fence-method", "",
		"fence `method` of the cluster: agent or lease (default: agent, or lease on several machines)")
	addFenceTimingFlags(flags, &options.Cluster.FenceTiming)
	flags.StringVar((*string)(&options.Failure), "failure", "",
		"what happens to the heavy master (default kill) or to lost nodes (default freeze): kill, freeze, stall or none")
	flags.Float64Var(&options.LostFraction, "lost-fraction", 0,
		fmt.Sprintf("`fraction` of the workers that fails in fleet-loss (default %g) or rack-loss", bench.DefaultLostFraction))
	flags.BoolVar(&options.AddsNode, "join", false, "start one more node after a quarter of the measurement")
	flags.StringSliceVar(&options.Faults, "faults", nil,
		"faults to inject: all, or any of "+strings.Join(bench.ListFaults(), ", "))

	flags.StringVar(&f.startTime, "start-time", "", "run one of several machines, whose preload starts at this Unix or RFC 3339 `time`")
	flags.StringSliceVar(&f.socketPaths, "socket", nil, "`paths` of the running daemons' sockets (default $LOFTLOCK_SOCKET)")
	flags.IntVar(&f.index, "index", -1,
		"the first socket's part of the workload, from 0; -1 uses each node's position among the members")
	flags.BoolVar(&f.schedule.IsRejoining, "rejoin", false,
		"replace this machine's load process after its node failed, with the same flags and --index")
	flags.DurationVar(&f.schedule.PreloadTime, "preload-time", 30*time.Second, "time allowed for taking the held locks")
	flags.DurationVar(&f.schedule.SettleTime, "settle-time", 10*time.Second,
		"time allowed for the audit, and for the echo daemons to connect")
	flags.StringVar(&f.clockServer, "clock-server", "",
		"measure this machine's clock against the clock server at `HOST:PORT`")
	flags.DurationVar(&f.clockUncertainty, "clock-uncertainty", 100*time.Millisecond,
		"without --clock-server, the largest difference between the machines' wall clocks")
	flags.StringVar(&f.schedule.EchoKeyFile, "echo-key-file", "",
		"key `file` that all machines share; without it the echo floor is skipped")
	flags.IntVar(&f.schedule.EchoPort, "echo-port", 7500, "first port of the echo daemons")
	flags.StringVar(&f.mergeDirectory, "merge", "",
		"run nothing: report on the output directories below this `directory`")
	flags.StringArrayVar(&f.plannedFailures, "planned-failures", nil,
		"with --merge, the nodes that were made to fail, as `1,4-6[@START[-END]]` in Unix seconds; may be repeated")
	command.MarkFlagsMutuallyExclusive("start-time", "merge")
	for _, name := range ownClusterFlags {
		command.MarkFlagsMutuallyExclusive(name, "merge")
	}
	for _, name := range []string{"socket", "index", "rejoin"} {
		command.MarkFlagsMutuallyExclusive(name, "server-hosts")
	}
	command.AddCommand(newClockServerCommand())
	return command
}

func newClockServerCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "clock-server [HOST]:PORT",
		Short: "Serve the reference clock for `bench --clock-server` over UDP, until interrupted",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			connection, err := new(net.ListenConfig).ListenPacket(command.Context(), "udp", arguments[0])
			if err != nil {
				return err
			}
			return load.ServeClock(command.Context(), connection, history.NewWallClock())
		},
	}
}

func (f *benchFlags) runBench(command *cobra.Command, _ []string) (err error) {
	f.applyDefaults(command.Flags())
	f.options.Report = func(format string, arguments ...any) {
		fmt.Fprintf(command.ErrOrStderr(), format+"\n", arguments...)
	}
	var result *bench.Result
	switch {
	case f.startTime != "":
		return f.runOnMachine(command)
	case len(f.socketPaths) > 0:
		return errors.New("--socket needs --start-time")
	case f.mergeDirectory != "":
		result, err = f.mergeRuns(command.Context())
	default:
		if err = f.parseClusterFlags(); err == nil {
			result, err = bench.Run(command.Context(), f.options)
		}
	}
	if err != nil {
		return err
	}
	if f.isJSON {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return errors.Join(encoder.Encode(result), result.Err())
	}
	return errors.Join(result.WriteText(command.OutOrStdout()), result.Err())
}

// applyDefaults sets the defaults that depend on other flags.
func (f *benchFlags) applyDefaults(flags *pflag.FlagSet) {
	const maxEchoDuration, maxEchoNodeCount = 30 * time.Second, 256
	options := &f.options
	if !flags.Changed("resources") {
		options.ResourceCount = defaultResourcesPerNode * int64(options.NodeCount)
	}
	if !flags.Changed("rate") {
		options.Rate = workload.RatePerNode * float64(options.NodeCount)
	}
	scenario := workload.Scenario(strings.ToLower(string(options.Scenario)))
	if !flags.Changed("duration") {
		options.Duration = bench.GetDefaultDuration(scenario)
	}
	if !flags.Changed("warmup") && scenario == workload.WideJob { // The job's start is part of the measurement.
		options.Warmup = 0
	}
	// The echo daemons all connect to each other.
	if !flags.Changed("echo-duration") && options.NodeCount <= maxEchoNodeCount {
		options.EchoDuration = min(options.Duration/2, maxEchoDuration)
	}
	options.Cluster.FenceMethod = strings.ToLower(options.Cluster.FenceMethod)
	options.WorkerCount, options.RackCount = options.Cluster.WorkerCount, options.Cluster.RackCount
}

func (f *benchFlags) mergeRuns(ctx context.Context) (*bench.Result, error) {
	var failures []bench.FaultRecord
	for _, text := range f.plannedFailures {
		failure, err := bench.ParsePlannedFailure(text)
		if err != nil {
			return nil, err
		}
		failures = append(failures, failure)
	}
	return bench.Analyze(ctx, f.mergeDirectory, failures)
}

func (f *benchFlags) parseClusterFlags() (err error) {
	cluster := &f.options.Cluster
	cluster.MemoryCap, cluster.NodeMemoryCaps = int64(f.memoryCap), make(map[int]int64)
	for nodeText, sizeText := range f.nodeCaps {
		node, nodeErr := strconv.Atoi(nodeText)
		size, sizeErr := bytesize.Parse(sizeText)
		if err := errors.Join(nodeErr, sizeErr); err != nil {
			return fmt.Errorf("--node-cap %q: %w", nodeText+"="+sizeText, err)
		}
		cluster.NodeMemoryCaps[node] = int64(size)
	}
	cluster.Settings, err = localcluster.ParseSettings(f.settings)
	return err
}

// runOnMachine runs this machine's part of a run on several.
func (f *benchFlags) runOnMachine(command *cobra.Command) (err error) {
	if seconds, parseErr := strconv.ParseInt(f.startTime, 10, 64); parseErr == nil {
		f.schedule.Start = time.Unix(seconds, 0)
	} else if f.schedule.Start, err = time.Parse(time.RFC3339, f.startTime); err != nil {
		return fmt.Errorf("--start-time %q is neither Unix seconds nor an RFC 3339 time", f.startTime)
	}
	if f.options.Directory == "" || f.clockUncertainty <= 0 {
		return errors.New("--start-time needs --output and a positive --clock-uncertainty")
	}
	f.options.ClockUncertainty, f.options.ClockServer, f.options.Schedule = f.clockUncertainty, f.clockServer, &f.schedule
	if !f.options.Cluster.Hosts.IsSet() {
		return f.loadRunningDaemons(command)
	}
	if err := f.parseClusterFlags(); err != nil {
		return err
	}
	return bench.RunOnHost(command.Context(), f.options)
}

func (f *benchFlags) loadRunningDaemons(command *cobra.Command) error {
	if index := slices.IndexFunc(ownClusterFlags, command.Flags().Changed); index >= 0 {
		return fmt.Errorf("--%s does not apply to running daemons, which --start-time uses without --server-hosts", ownClusterFlags[index])
	}
	options := load.Options{
		Plan: f.options.Plan, Directory: f.options.Directory, Schedule: &f.schedule, ClockServer: f.clockServer,
	}
	for offset := range max(1, len(f.socketPaths)) {
		assignment := load.Assignment{Index: f.index}
		if f.index >= 0 {
			assignment.Index += offset
		}
		if len(f.socketPaths) > 0 {
			assignment.SocketPath = f.socketPaths[offset]
		}
		options.Nodes = append(options.Nodes, assignment)
	}
	// Only the operator knows whether the cluster has a fence that stops clients.
	options.FenceStopsClients = f.options.Cluster.FenceMethod == string(fence.MethodAgent)
	options.UnpinsHeavyMaster = strings.EqualFold(string(f.options.Failure), string(bench.FailureNone)) &&
		strings.EqualFold(string(options.Scenario), string(workload.HeavyMaster))
	if err := bench.NormalizePlan(&options.Plan); err != nil {
		return err
	}
	return load.RunSchedule(command.Context(), options, f.options.Report)
}

func newBenchLoadCommand() *cobra.Command {
	return &cobra.Command{
		Use:    bench.LoadCommand,
		Short:  "Run one load process for `bench`",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return load.Serve(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}

// runUntilInterrupted gives run a context that ends on a terminating signal, so that it can clean up.
func runUntilInterrupted(run func(*cobra.Command, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
		defer stop()
		command.SetContext(ctx)
		err := run(command, arguments)
		if err != nil && ctx.Err() != nil {
			return &exitError{code: 128 + int(syscall.SIGINT), cause: errors.New("interrupted")}
		}
		return err
	}
}
