package engine

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"testing"
)

var (
	checksCosts   = flag.Bool("costs", false, "run TestOperationCosts, which needs valgrind")
	rewritesCosts = flag.Bool("rewrite-costs", false, "run TestOperationCosts, and write its results to "+costRecordPath)
	costPairCount = flag.Int("cost-pair-count", 0, "the number of locks and releases in TestOperationCostsChild")
)

const (
	costRecordPath = "testdata/costs.json"
	// maxCostRatio bounds a cost over its recorded value.
	maxCostRatio = 1.03
	// A cost is the difference between a run of warmupPairCount and one with measuredPairCount more.
	warmupPairCount   = 6400
	measuredPairCount = 12800
)

// operationCost is the cost of one lock and one release, on all engines together.
type operationCost struct {
	Instructions float64 `json:"instructions"`
	Allocations  float64 `json:"allocations"`
	Packets      float64 `json:"packets"`
}

// costRecord holds the costs of each load. Instruction counts hold for Architecture only.
type costRecord struct {
	Architecture string                   `json:"architecture"`
	Costs        map[string]operationCost `json:"costs"`
}

var costLoads = listLockUnlockLoads(1000, 1, 64)

// TestOperationCosts compares counts that do not depend on the machine's load with the recorded ones.
func TestOperationCosts(t *testing.T) {
	if !*checksCosts && !*rewritesCosts {
		t.Skip("it needs -costs or -rewrite-costs")
	}
	measured := costRecord{Architecture: runtime.GOARCH, Costs: make(map[string]operationCost)}
	for _, load := range costLoads {
		cost := measureCost(t, load)
		measured.Costs[load.String()] = cost
		t.Logf("%-38s %6.0f instructions %5.2f allocations %6.3f packets", load, cost.Instructions, cost.Allocations, cost.Packets)
	}
	if *rewritesCosts {
		writeCostRecord(t, measured)
	}
	recorded := readCostRecord(t)
	for load, cost := range measured.Costs {
		checkCount := func(unit string, count, recordedCount float64) {
			if count > recordedCount*maxCostRatio {
				t.Errorf("%s: %v %s, expected at most %v times the recorded %v; -rewrite-costs accepts the increase",
					load, count, unit, maxCostRatio, recordedCount)
			}
		}
		checkCount("allocations", cost.Allocations, recorded.Costs[load].Allocations)
		checkCount("packets", cost.Packets, recorded.Costs[load].Packets)
		if recorded.Architecture == runtime.GOARCH {
			checkCount("instructions", cost.Instructions, recorded.Costs[load].Instructions)
		}
	}
}

// TestOperationCostsChild is the process that countInstructions runs.
func TestOperationCostsChild(t *testing.T) {
	if *costPairCount == 0 {
		t.Skip("it needs -cost-pair-count")
	}
	for _, load := range costLoads {
		t.Run(load.String(), func(t *testing.T) {
			_, runPair := load.prepareCluster(t)
			for range *costPairCount {
				runPair()
			}
		})
	}
}

func measureCost(t *testing.T, load lockUnlockLoad) operationCost {
	t.Helper()
	cluster, runPair := load.prepareCluster(t)
	runPairs := func(pairCount int) (allocationCount, packetCount int) {
		for range pairCount {
			runPair()
		}
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		return int(memory.Mallocs), cluster.packetCount
	}
	warmupAllocationCount, warmupPacketCount := runPairs(warmupPairCount)
	allocationCount, packetCount := runPairs(measuredPairCount)
	instructionCount := countInstructions(t, load, warmupPairCount+measuredPairCount) - countInstructions(t, load, warmupPairCount)
	return operationCost{
		Instructions: divideByPairCount(instructionCount, 0),
		Allocations:  divideByPairCount(allocationCount-warmupAllocationCount, 2),
		Packets:      divideByPairCount(packetCount-warmupPacketCount, 3),
	}
}

func divideByPairCount(total, decimalCount int) float64 {
	scale := math.Pow10(decimalCount)
	return math.Round(float64(total)/measuredPairCount*scale) / scale
}

// countInstructions returns the instructions of a process that runs pairCount pairs of load.
func countInstructions(t *testing.T, load lockUnlockLoad, pairCount int) int {
	t.Helper()
	profilePath := filepath.Join(t.TempDir(), "cachegrind.out")
	command := exec.CommandContext(t.Context(), "valgrind", "--tool=cachegrind", "--cache-sim=no", "--cachegrind-out-file="+profilePath,
		os.Args[0], fmt.Sprintf("-test.run=TestOperationCostsChild/%s$", load), "-cost-pair-count="+strconv.Itoa(pairCount))
	// Idle processors, preemption signals and the garbage collector's timing would depend on the clock.
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GODEBUG=asyncpreemptoff=1", "GOGC=off")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	profile, err := os.ReadFile(profilePath)
	match := regexp.MustCompile(`(?m)^summary: (\d+)`).FindSubmatch(profile)
	if match == nil {
		t.Fatalf("%s has no summary line (read error: %v)", profilePath, err)
	}
	count, err := strconv.Atoi(string(match[1]))
	if err != nil {
		t.Fatal(err)
	}
	return count
}

func readCostRecord(t *testing.T) (record costRecord) {
	t.Helper()
	encoded, err := os.ReadFile(costRecordPath)
	if err == nil {
		err = json.Unmarshal(encoded, &record)
	}
	if err != nil {
		t.Fatalf("read %s: %v", costRecordPath, err)
	}
	return record
}

func writeCostRecord(t *testing.T, record costRecord) {
	t.Helper()
	encoded, err := json.MarshalIndent(record, "", "  ")
	if err == nil {
		err = os.WriteFile(costRecordPath, append(encoded, '\n'), 0o600)
	}
	if err != nil {
		t.Fatalf("write %s: %v", costRecordPath, err)
	}
}
