package bench

import (
	"cmp"
	"fmt"
	"maps"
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

// lockUse is one use of the write lock of file. Its times are in milliseconds, and zero for what does not happen.
type lockUse struct {
	file                    workload.File
	mode                    resource.Mode
	sent, granted, released int
	master, directory       uint32
}

func writeUses(t *testing.T, directory string, node uint32, uses ...lockUse) {
	t.Helper()
	var records []history.Record
	var locations []load.Location
	for index, use := range uses {
		times := map[history.RecordType]int{history.Request: use.sent, history.Granted: use.granted, history.Release: use.released}
		for recordType, milliseconds := range times {
			record := history.Record{
				Type: recordType, Time: time.Duration(milliseconds) * time.Millisecond, Lock: uint64(index), Mode: use.mode,
				Resource: use.file.GetResource(resource.Write), Tag: uint8(workload.ReadAsset),
			}
			if milliseconds != 0 {
				records = append(records, record)
			}
		}
		if use.directory != 0 {
			locations = append(locations, load.Location{
				Time: time.Duration(use.sent+150) * time.Millisecond, Node: node, File: use.file,
				Location: loftlock.Location{MasterNode: use.master, DirectoryNode: use.directory},
			})
		}
	}
	prefix := filepath.Join(directory, fmt.Sprint("uses-", node))
	writer, err := history.Create(prefix+history.SessionSuffix, history.Session{Node: node, Start: 101 * time.Second})
	requireNoError(t, err)
	slices.SortFunc(records, func(first, second history.Record) int { return cmp.Compare(first.Time, second.Time) })
	for _, record := range records {
		writer.Append(record.Time, record)
	}
	requireNoError(t, writer.Close(history.Closed))
	writeValues(t, prefix+load.LocationSuffix, locations...)
}

// Node 3 fails at 112 s and is fenced at 117 s.
func TestDelayedRequestsAreAttributed(t *testing.T) {
	const pr, ex = resource.PR, resource.EX
	directory := writeRun(t, history.Record{Type: history.Granted})
	writeValues(t, filepath.Join(directory, "cluster"+faultSuffix), FaultRecord{Start: 112 * time.Second, End: forever, EvictableNodes: []int{3}})
	writeUses(t, directory, 3,
		lockUse{1, pr, 105_000, 105_001, 113_000, 0, 0}, // the frozen daemon does not pass this release on
		lockUse{2, ex, 105_000, 105_001, 111_000, 0, 0},
		lockUse{3, ex, 113_000, 0, 0, 0, 0}) // nor this request
	writeUses(t, directory, 1,
		lockUse{1, ex, 113_000, 117_250, 117_251, 2, 2},
		lockUse{2, pr, 113_000, 114_000, 114_001, 3, 2},
		lockUse{3, pr, 114_000, 118_000, 118_001, 3, 3},
		lockUse{4, pr, 113_000, 113_100, 113_101, 3, 3}, // not delayed
		lockUse{4, pr, 105_000, 109_000, 109_001, 3, 3}) // before the failure
	writeUses(t, directory, 2,
		lockUse{1, pr, 112_500, 113_500, 113_501, 2, 2}, // before the writer
		lockUse{1, pr, 114_000, 117_500, 117_501, 2, 3},
		lockUse{5, pr, 115_000, 117_500, 117_501, 0, 3},
		lockUse{6, pr, 116_500, 117_500, 117_501, 0, 1},
		lockUse{7, pr, 117_250, 117_500, 117_501, 0, 0})
	result, err := Analyze(t.Context(), directory, nil)
	requireNoError(t, err)
	expected := map[Cause]DelayCounts{
		CauseConflict: {1, 1, 4.25, 0.25}, CauseQueued: {1, 1, 3.5, 0.5}, CauseMaster: {2, 1, 4, 1}, CauseOther: {1, 0, 1, 0},
		CauseDirectory: {1, 1, 2.5, 0.5}, CauseLookup: {1, 0, 1, 0.5}, CauseUnknown: {1, 0, 0.25, 0.25},
	}
	delays := result.Delays
	if !maps.Equal(delays.Causes, expected) || delays.NonConflicting != (DelayCounts{7, 3, 4, 1}) ||
		int(100*delays.ShortFraction) != 57 || delays.FenceSeconds != 5 || delays.RebuildSeconds != 0.3 {
		t.Errorf("delays are %+v, expected the causes %+v", *delays, expected)
	}
}

// Nodes 3 and 4 fail at 112 s. Node 3 is fenced at 117 s, and node 4 never. Nodes 1 and 2 send 100 requests each until the end.
func TestDelayedFractionsLeaveOutConflictsAndLostNodes(t *testing.T) {
	const pr, ex = resource.PR, resource.EX
	directory := writeRun(t, history.Record{Type: history.Granted})
	writeUses(t, directory, 3, lockUse{1, ex, 105_000, 105_001, 0, 0, 0}, lockUse{5, pr, 113_000, 116_000, 116_001, 0, 0})
	writeUses(t, directory, 4, lockUse{2, pr, 112_400, 112_401, 0, 0, 0}) // before the injection reached the node
	writeUses(t, directory, 1,
		lockUse{1, pr, 113_000, 117_100, 117_101, 0, 0}, // conflicts with node 3
		lockUse{2, ex, 113_000, 117_200, 117_201, 0, 0}, // conflicts with node 4
		lockUse{2, pr, 114_000, 117_300, 117_301, 0, 0}, // waits behind that
		lockUse{3, pr, 113_000, 113_042, 113_043, 0, 0},
		lockUse{3, pr, 114_000, 114_043, 114_044, 0, 0},
		lockUse{4, pr, 113_000, 114_500, 114_501, 0, 0},
		lockUse{4, pr, 119_000, 120_501, 120_502, 0, 0},
		lockUse{4, pr, 105_000, 109_000, 109_001, 0, 0}) // before the failure
	failure, err := ParsePlannedFailure("3-4@112-112.5")
	requireNoError(t, err)
	result, err := Analyze(t.Context(), directory, []FaultRecord{failure})
	requireNoError(t, err)
	if count := result.Latency[classDuringFailure].Count; count != 204 || result.Delayed42Fraction != 3.0/204 || result.Delayed1500Fraction != 1.0/204 {
		t.Errorf("of %d requests, %g and %g were delayed, expected 3 and 1 of 204", count, result.Delayed42Fraction, result.Delayed1500Fraction)
	}
	expected := PhaseResult{NodeCount: 2, UnfinishedCount: 1, HalfSeconds: 5, MostSeconds: -1, LastSeconds: -1, LastNode: 4}
	if result.Phases[phaseFence] != expected || result.Err() == nil {
		t.Errorf("the fence phase is %+v with error %v, expected %+v and an error", result.Phases[phaseFence], result.Err(), expected)
	}
}
