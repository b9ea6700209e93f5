package mountmodel

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

var (
	firstSeedFlag     = flag.Uint64("first-seed", 1, "the seed of each workload's first round")
	seedCountFlag     = flag.Uint64("seed-count", 0, "the number of rounds of each workload, or 0 for the test's default")
	minimizeFlag      = flag.Duration("minimize", 10*time.Second, "the time limit for minimizing one failed program")
	answerTimeoutFlag = flag.Duration("answer-timeout", clustertest.Timeout, "the time after which a worker counts as hung")
	excludeFlag       = flag.String("exclude", "", "kinds of calls to omit, separated by commas")
	binaryFlag        = flag.String("binary", "", "the loftlock executable, instead of one that is built from the working tree")
	sourcesFlag       = flag.String("sources", "", "the source directory, or each node's path to it, separated by commas")
	longHangsFlag     = flag.Bool("long-hangs", false, "also hang a source for long enough to get its node fenced")
)

// The test binary takes one of these roles if it is the first argument.
const (
	workerRole = "worker"
	filterRole = "exec-with-filter"
)

func TestMain(m *testing.M) {
	clustertest.EnterMountNamespace()
	var err error
	switch {
	case len(os.Args) == 3 && os.Args[1] == workerRole:
		var userID int
		if userID, err = strconv.Atoi(os.Args[2]); err == nil {
			err = runWorker(userID)
		}
	case len(os.Args) > 2 && os.Args[1] == filterRole:
		err = execWithFilter(os.Args[2:])
	default:
		os.Exit(m.Run())
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", os.Args[1], err)
	os.Exit(1)
}

func newRoleCommand(t *testing.T, role string, arguments ...string) *exec.Cmd {
	t.Helper()
	executable, err := os.Executable()
	requireNoError(t, err)
	return exec.Command(executable, append([]string{role}, arguments...)...)
}

func isExcluded(kind callKind) bool {
	return slices.Contains(strings.Split(*excludeFlag, ","), string(kind))
}

func getSources(t *testing.T) (sources [nodeCount]string) {
	t.Helper()
	paths := strings.Split(*sourcesFlag, ",")
	if *sourcesFlag == "" {
		paths[0] = createPublicDirectory(t)
	}
	for node := range sources {
		sources[node] = paths[node%len(paths)]
	}
	return sources
}

// statistics summarizes the rounds of one workload.
type statistics struct {
	callCount, successCount, overlapCount, indeterminateCount, undecidedCount int
	slowestCall                                                               call
	slowestSeed                                                               uint64
	violationCounts                                                           map[string]int
}

func (s *statistics) addHistory(history []call, seed uint64) {
	var latestEnd time.Duration
	for _, c := range history {
		s.callCount++
		if c.Result.Errno == 0 {
			s.successCount++
		}
		if c.isIndeterminate {
			s.indeterminateCount++
		}
		if c.Result.Start < latestEnd {
			s.overlapCount++
		}
		latestEnd = max(latestEnd, c.Result.End)
		if c.getDuration() > s.slowestCall.getDuration() {
			s.slowestCall, s.slowestSeed = c, seed
		}
	}
}

// runWorkload checks seedCount rounds, and reports the first violation with each signature.
func runWorkload(t *testing.T, r *runner, w *workload, supported features, kind faultKind, seedCount uint64) {
	totals := statistics{violationCounts: map[string]int{}}
	seed := *firstSeedFlag
	defer func() {
		t.Logf("seeds %d to %d: %d calls, %d successful, %d overlapping, %d indeterminate; "+
			"slowest: %s, %v, in seed %d; %d rounds undecided; violations: %v",
			*firstSeedFlag, seed, totals.callCount, totals.successCount, totals.overlapCount, totals.indeterminateCount,
			totals.slowestCall.Kind,
			totals.slowestCall.getDuration().Round(time.Millisecond), totals.slowestSeed, totals.undecidedCount,
			totals.violationCounts)
	}()
	for index := range seedCount {
		seed = *firstSeedFlag + index
		p := generateProgram(w, supported, kind, seed)
		history := r.runProgram(t, p)
		totals.addHistory(history, seed)
		failedCall, isDecided := checkHistory(history, &p)
		if !isDecided {
			totals.undecidedCount++
		}
		if failedCall == nil {
			continue
		}
		signature := failedCall.getSignature()
		if totals.violationCounts[signature]++; totals.violationCounts[signature] == 1 {
			smallest := r.minimizeViolation(t, violation{p, history, failedCall}, *minimizeFlag)
			t.Errorf("seed %d, blocks of %d bytes: no local file system gives this result of %s:\n%s",
				seed, p.blockSize, failedCall.Kind, formatHistory(smallest.history, smallest.failedCall))
		}
	}
	if limit := int(seedCount+8) / 10; totals.undecidedCount > limit {
		t.Errorf("the search has not decided %d rounds: expected at most %d", totals.undecidedCount, limit)
	}
}

var sampleWorkloadNames = []string{"data", "copies", "open-files", "critical-sections", "mapped-io"}

// runWorkloads runs each workload that isSelected accepts as a subtest.
func runWorkloads(t *testing.T, r *runner, supported features, kind faultKind, seedCount uint64,
	isSelected func(*workload) bool) {
	if *seedCountFlag != 0 {
		seedCount = *seedCountFlag
	}
	// Each hang or kill takes over a second, so the default is a sample.
	isSample := *seedCountFlag == 0 && kind != noFault && kind != signalWorkers && kind != failSource
	for _, w := range workloads {
		if !isSelected(&w) || r.isInRound || isSample && !slices.Contains(sampleWorkloadNames, w.name) {
			continue
		}
		t.Run(w.name, func(t *testing.T) {
			runWorkload(t, r, &w, supported, kind, seedCount)
		})
	}
}

func selectAll(*workload) bool { return true }

func runOnMounts(t *testing.T, kind faultKind, seedCount uint64, isSelected func(*workload) bool) {
	mounts := startMounts(t, kind)
	r := startRunner(t, mounts.mountpoints, mounts)
	supported := probeFeatures(t, mounts.sources[0])
	supported.isMount = true
	runWorkloads(t, r, supported, kind, seedCount, isSelected)
}

// TestLocalDirectory validates the model: it must accept whatever Linux does without the mount.
func TestLocalDirectory(t *testing.T) {
	t.Parallel()
	sources := getSources(t)
	runWorkloads(t, startRunner(t, sources, nil), probeFeatures(t, sources[0]), noFault, 4, selectAll)
}

func TestMount(t *testing.T) {
	t.Parallel()
	runOnMounts(t, noFault, 4, selectAll)
}

func TestHungSource(t *testing.T) {
	t.Parallel()
	runOnMounts(t, shortHang, 1, selectAll)
}

// survivesMountExit excludes the workloads whose outcome after a mount's exit the model lacks: dirty pages are lost,
// and an advisory lock stays until the daemon has noticed that its file is closed.
func survivesMountExit(w *workload) bool {
	return !w.hasCriticalSections && !w.hasKind(callMappedStore) && !slices.ContainsFunc(setLockKinds, w.hasKind)
}

func TestKilledMount(t *testing.T) {
	t.Parallel()
	runOnMounts(t, killMount, 1, survivesMountExit)
}

func TestKilledHungMount(t *testing.T) {
	t.Parallel()
	runOnMounts(t, killHungMount, 1, survivesMountExit)
}

func TestSignals(t *testing.T) {
	t.Parallel()
	runOnMounts(t, signalWorkers, 1, selectAll)
}

func TestSurvivedFault(t *testing.T) {
	t.Parallel()
	for _, kind := range []faultKind{idlePeriod, failSource, pauseDaemon, restartDaemon, killDaemon, replaceMount} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			runOnMounts(t, kind, 1, func(w *workload) bool {
				// The model lacks the timeout of a try-lock whose master is silent.
				return !kind.stopsDaemon() || !slices.ContainsFunc(setLockKinds, w.hasKind)
			})
		})
	}
}

func TestFencedSource(t *testing.T) {
	if !*longHangsFlag {
		t.Skip("the test needs -long-hangs")
	}
	t.Parallel()
	runOnMounts(t, longHang, 1, survivesMountExit)
}
