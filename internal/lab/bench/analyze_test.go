package bench

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	loftlock "github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

var plannedFailures = []FaultRecord{{End: forever, EvictableNodes: []int{3}}}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeValues[T any](t *testing.T, path string, values ...T) {
	t.Helper()
	log, err := history.OpenLog[T](path)
	requireNoError(t, err)
	for _, value := range values {
		log.Append(value)
	}
	requireNoError(t, log.Close())
}

// writeSession writes a request every 100 ms from 101 s to end. Each is sent
// 1 ms behind its schedule, and answered delay after it was sent.
func writeSession(t *testing.T, directory string, node uint32, end, delay time.Duration, ending history.Ending, answer history.Record) {
	t.Helper()
	writer, err := history.Create(filepath.Join(directory, fmt.Sprint(node, history.SessionSuffix)), history.Session{Node: node, Start: 100 * time.Second})
	requireNoError(t, err)
	for now := 101*time.Second + time.Millisecond; now < end; now += 100 * time.Millisecond {
		answer.Lock, answer.Resource, answer.Value = uint64(now), uint64(node), uint64(now)
		writer.Append(now, history.Record{
			Type: history.Request, Lock: answer.Lock, Resource: answer.Resource, Mode: resource.PR,
			Tag: uint8(workload.Playback), Value: uint64(time.Millisecond),
		})
		writer.Append(now+delay, answer)
	}
	writer.MarkAlive(end, true)
	requireNoError(t, writer.Close(ending))
}

// writeSamples describes a node with a cap of 10,000 bytes from 100 s to end. It
// migrates 5 groups a second during the first 10 s of the measurement.
func writeSamples(t *testing.T, directory string, node uint32, end time.Duration, masteredBytes int64) {
	t.Helper()
	var samples []load.Sample
	for now := 100 * time.Second; now <= end; now += 500 * time.Millisecond {
		sample := load.Sample{Time: now, Mark: map[time.Duration]load.Mark{102 * time.Second: load.MarkStart, 122 * time.Second: load.MarkEnd}[now]}
		sample.Node, sample.Process = node, &loftlock.ProcessStatus{ResidentBytes: 4000, PeakResidentBytes: 7000, CPUSeconds: now.Seconds() / 4}
		sample.Engine = &loftlock.EngineStatistics{
			Epoch: 2, CapBytes: 10_000, PeakBytes: 2500, MasteredBytes: masteredBytes, RecoveryNanoseconds: int64(node) * 1e8,
			Migrations: map[string]uint64{"affinity": uint64(5 * min(max(now.Seconds()-102, 0), 10))},
		}
		if now > 100*time.Second {
			sample.Process.ResidentBytes = 6000
		}
		samples = append(samples, sample)
	}
	writeValues(t, filepath.Join(directory, fmt.Sprint(node, load.SampleSuffix)), samples...)
}

// writeRun writes a run that is measured from 102 s to 122 s, in which node 3 is fenced at 117 s.
func writeRun(t *testing.T, secondAnswer history.Record) string {
	directory := t.TempDir()
	plan := load.Plan{Spec: workload.Spec{Scenario: workload.Studio, NodeCount: 3, ResourceCount: 100}, Warmup: time.Second, Duration: 20 * time.Second}
	writeValues(t, filepath.Join(directory, "1"+load.TimelineSuffix), load.Timeline{Plan: plan, TrafficStart: 101 * time.Second})
	writeSession(t, directory, 1, 123*time.Second, time.Millisecond, history.Closed, history.Record{Type: history.Granted})
	writeSession(t, directory, 2, 123*time.Second, 4*time.Millisecond, history.Closed, secondAnswer)
	writeSession(t, directory, 3, 112*time.Second, 49*time.Millisecond, history.Killed, history.Record{Type: history.Granted, Tag: uint8(loftlock.PathQueued)})
	writeSamples(t, directory, 1, 123*time.Second, 1500)
	writeSamples(t, directory, 2, 123*time.Second, 500)
	writeSamples(t, directory, 3, 112*time.Second, 1000)
	writeValues(t, filepath.Join(directory, "cluster"+history.EventSuffix),
		history.Event{Type: history.EventFenced, Time: 117 * time.Second, Node: 3},
		history.Event{Type: history.EventFenced, Time: 117_050 * time.Millisecond, Node: 3, Observer: 1, Epoch: 2},
		history.Event{Type: history.EventFenced, Time: 117_100 * time.Millisecond, Node: 3, Observer: 2, Epoch: 2})
	return directory
}

func TestAnalyzeComputesKnownFigures(t *testing.T) {
	directory := writeRun(t, history.Record{Type: history.Granted, Tag: uint8(loftlock.PathRemote)})
	writeValues(t, filepath.Join(directory, "cluster"+faultSuffix), FaultRecord{Start: 112 * time.Second, End: forever, EvictableNodes: []int{3}})
	result, err := Analyze(t.Context(), directory, nil)
	requireNoError(t, err)
	requireNoError(t, result.Err())
	for name, values := range map[string][2]float64{
		"ops_per_second":              {result.OpsPerSecond, 25},
		"acquire_p50_us":              {result.AcquireP50, 2000},
		"acquire_p99_us":              {result.AcquireP99, 5000},
		"conflicting p50":             {result.Latency["conflicting"].P50, 50_000},
		"remote count":                {float64(result.Latency["remote"].Count), 200},
		"worst_node":                  {float64(result.WorstNode), 2},
		"local_grant_fraction":        {result.LocalGrantFraction, 0.6},
		"peak_memory_fraction":        {result.PeakMemoryFraction, 0.3},
		"peak_lock_memory_fraction":   {result.PeakLockMemoryFraction, 0.25},
		"bytes_per_resource":          {result.BytesPerResource, 60},
		"mastery_max_over_mean":       {result.MasteryMaxOverMean, 1.5},
		"migrations_per_second":       {result.MigrationsPerSecond, 15},
		"final_migrations_per_second": {result.FinalMigrationsPerSecond, 0},
		"daemon_cores":                {result.DaemonCores, 0.625},
		"recovery_seconds":            {result.RecoverySeconds, 0.3},
		"outage_seconds":              {result.OutageSeconds, 5.3},
	} {
		if math.Abs(values[0]-values[1]) > values[1]/100 {
			t.Errorf("%s = %g, expected %g", name, values[0], values[1])
		}
	}
}

func TestNodeThatOutlivesItsFenceIsNoSurvivor(t *testing.T) {
	directory := writeRun(t, history.Record{Type: history.Granted})
	requireNoError(t, errors.Join(
		os.Remove(filepath.Join(directory, "3"+history.SessionSuffix)), os.Remove(filepath.Join(directory, "3"+load.SampleSuffix))))
	writer, err := history.Create(filepath.Join(directory, "3"+history.SessionSuffix), history.Session{Node: 3, Start: 100 * time.Second})
	requireNoError(t, err)
	writer.Append(112*time.Second, history.Record{Type: history.Request, Lock: 1, Resource: 3, Mode: resource.PR, Tag: uint8(workload.Playback)})
	writer.Append(123*time.Second, history.Record{Type: history.Failed, Lock: 1, Resource: 3, Tag: history.FailureOther})
	writer.MarkAlive(123*time.Second, false)
	requireNoError(t, writer.Close(history.Lost))
	writeSamples(t, directory, 3, 123*time.Second, 9000)

	result, err := Analyze(t.Context(), directory, plannedFailures)
	requireNoError(t, err)
	if result.RecoverySeconds > 0.3 || result.MasteryMaxOverMean > 1.51 {
		t.Errorf("recovery_seconds = %g and mastery_max_over_mean = %g, expected the survivors' 0.25 and 1.5", result.RecoverySeconds, result.MasteryMaxOverMean)
	}
}

func TestRefusalIsAMissAndAnUnexplainedDeathFailsTheRun(t *testing.T) {
	directory := writeRun(t, history.Record{Type: history.Failed, Tag: history.FailureRefused})
	result, err := Analyze(t.Context(), directory, nil)
	planned, plannedErr := Analyze(t.Context(), directory, plannedFailures)
	requireNoError(t, errors.Join(err, plannedErr))
	if result.RefusedCount != 220 || result.AcquireP99 < float64(missLatency.Microseconds()) {
		t.Errorf("%d refusals and a p99 of %g µs, expected 220 and a miss", result.RefusedCount, result.AcquireP99)
	}
	if !slices.Equal(result.UnplannedFailureNodes, []uint32{3}) || result.Err() == nil || planned.Err() != nil {
		t.Errorf("unplanned failures = %v and %v, expected node 3 and none", result.UnplannedFailureNodes, planned.UnplannedFailureNodes)
	}
}

func TestShotMoveIsTimedUntilItsGrantsAreLocal(t *testing.T) {
	a := &analysis{result: new(Result)}
	// The turns start at 5 s, 15 s and 25 s. The second never becomes local, and the third is cut short.
	var grants []shotGrant
	for elapsed := time.Second; elapsed < 27*time.Second; elapsed += 10 * time.Millisecond {
		grants = append(grants, shotGrant{elapsed, elapsed%(100*time.Millisecond) == 0 || elapsed >= 6500*time.Millisecond && elapsed < 15*time.Second})
	}
	delays := a.measureShotMoves((&workload.Spec{NodeCount: 2}).GetShotSchedule(0), grants)
	if expected := []time.Duration{1500 * time.Millisecond, 10 * time.Second}; !slices.Equal(delays, expected) || a.result.HotShots.LocalCount != 1 {
		t.Errorf("delays = %v with %+v, expected %v and one local move", delays, a.result.HotShots, expected)
	}
}

func TestSuspensionOfAHealthyNodeFailsTheRun(t *testing.T) {
	for _, test := range []struct {
		node                  uint32
		second, expectedCount int
	}{{1, 104, 0}, {1, 110, 1}, {2, 104, 1}, {3, 111, 0}} {
		directory := writeRun(t, history.Record{Type: history.Granted})
		writeValues(t, filepath.Join(directory, "stall"+faultSuffix),
			FaultRecord{Name: stallName, Start: 103 * time.Second, End: 105 * time.Second, StalledNodes: []int{1}})
		writeValues(t, filepath.Join(directory, "suspension"+history.EventSuffix),
			history.Event{Type: history.EventSuspended, Time: time.Duration(test.second) * time.Second, Node: test.node})
		result, err := Analyze(t.Context(), directory, plannedFailures)
		requireNoError(t, err)
		if result.UnplannedSuspensionCount != test.expectedCount || (result.Err() != nil) != (test.expectedCount > 0) {
			t.Errorf("%+v: %d unplanned suspensions, error %v", test, result.UnplannedSuspensionCount, result.Err())
		}
	}
}

func TestLateFramesAndGrantsWithoutNetwork(t *testing.T) {
	// Nodes 1 and 2 have 200 measured requests each. Node 3 has 100, which wait for 50 ms.
	directory := writeRun(t, history.Record{Type: history.Granted, Tag: uint8(loftlock.PathFirstUse)})
	result, err := Analyze(t.Context(), directory, plannedFailures)
	requireNoError(t, err)
	if result.NoNetworkFraction != 0.4 || result.LateFrameFraction != 0.2 {
		t.Errorf("no_network_fraction = %g and late_frame_fraction = %g, expected 0.4 and 0.2",
			result.NoNetworkFraction, result.LateFrameFraction)
	}
}
