package soak

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

var (
	clockBound = flag.Duration("clock-bound", 0, "TestRecords: the largest difference between two nodes' clocks")
	faultsPath = flag.String("faults", "", "TestRecords: a file of lines 'NODE START END', in Unix seconds")
)

// faultMargin extends a fault, for the records that a killed worker loses and for clients that notice it late.
const faultMargin = int64(3 * time.Second)

// A fault lasts from its injection until its node serves again.
type fault struct {
	node               int
	startTime, endTime int64
}

// A resourceKey identifies a resource, or one byte of its ranges.
type resourceKey struct {
	name   string
	offset uint64
}

// A history is the input of the checks.
type history struct {
	records    []*record
	faults     []fault
	clockBound int64
	// grants is sorted by Sequence, and accesses by Value.
	grants, accesses map[resourceKey][]*record
}

func newHistory(records []*record, faults []fault, clockBound time.Duration) *history {
	h := &history{records: records, faults: faults, clockBound: int64(clockBound)}
	h.grants = groupRecords(records, granted, func(r *record) uint64 { return r.Sequence })
	h.accesses = groupRecords(records, observed, func(r *record) uint64 { return r.Value })
	return h
}

func groupRecords(records []*record, selected outcome, getNumber func(*record) uint64) map[resourceKey][]*record {
	groups := map[resourceKey][]*record{}
	for _, r := range records {
		for offset := r.Bytes.Start; offset <= r.Bytes.Last && r.Outcome == selected; offset++ {
			key := resourceKey{r.Name, offset}
			groups[key] = append(groups[key], r)
		}
	}
	for _, group := range groups {
		slices.SortFunc(group, func(a, b *record) int {
			return cmp.Or(cmp.Compare(getNumber(a), getNumber(b)), cmp.Compare(a.AnswerTime, b.AnswerTime))
		})
	}
	return groups
}

// isBefore reports whether firstTime on the node of first certainly precedes secondTime on the node of second.
func (h *history) isBefore(first *record, firstTime int64, second *record, secondTime int64) bool {
	if first.Node != second.Node {
		firstTime += h.clockBound
	}
	return firstTime < secondTime
}

const anyNode = 0

// hasFault reports whether a fault of node overlaps the interval from startTime to endTime.
func (h *history) hasFault(node int, startTime, endTime int64) bool {
	return slices.ContainsFunc(h.faults, func(f fault) bool {
		return (node == anyNode || node == f.node) &&
			f.startTime-faultMargin <= endTime && startTime <= f.endTime+faultMargin
	})
}

func readFaults(t *testing.T, path string) (faults []fault) {
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	for line := range strings.Lines(string(content)) {
		if strings.TrimSpace(line) == "" {
			continue
		}
		var node int
		var startSeconds, endSeconds float64
		if _, err := fmt.Sscan(line, &node, &startSeconds, &endSeconds); err != nil {
			t.Fatalf("%s: line %q is not 'NODE START END': %v", path, line, err)
		}
		faults = append(faults, fault{node, int64(startSeconds * 1e9), int64(endSeconds * 1e9)})
	}
	return faults
}

// TestRecords checks the records in -output-directory and in its direct subdirectories.
func TestRecords(t *testing.T) {
	if *faultsPath == "" {
		t.Skip("needs -output-directory and -faults")
	}
	checkDirectory(t, *outputDirectory, *faultsPath)
}

// checkDirectory runs every check, and returns the number of records of each class.
func checkDirectory(t *testing.T, directory, faultsPath string) map[string]int {
	var records []*record
	for _, pattern := range []string{"*.records", "*/*.records"} {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		requireSuccess(t, err)
		for _, path := range paths {
			fileRecords, err := readRecords(path)
			requireSuccess(t, err)
			records = append(records, fileRecords...)
		}
	}
	h := newHistory(records, readFaults(t, faultsPath), *clockBound)
	var checkers sync.WaitGroup
	for name, check := range checks {
		checkers.Go(func() {
			const maxPrintedCount = 8
			violationCount := 0
			check(h, func(description string, evidence ...*record) {
				violationCount++
				if violationCount <= maxPrintedCount {
					for _, r := range evidence {
						description += fmt.Sprintf("\n%+v", *r)
					}
					t.Errorf("%s: %s", name, description)
				}
			})
			t.Logf("%s: %d violations", name, violationCount)
		})
	}
	counts := h.countRecords()
	checkers.Wait()
	t.Logf("%d records, %d faults", len(records), len(h.faults))
	for _, class := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%9d %s", counts[class], class)
	}
	if counts["nodes with grants"] != *nodeCount {
		t.Errorf("%d nodes have recorded a grant, expected %d", counts["nodes with grants"], *nodeCount)
	}
	return counts
}

func (h *history) countRecords() map[string]int {
	counts := map[string]int{}
	hasGrant := map[int]bool{}
	for _, r := range h.records {
		counts[r.Workload+" "+string(r.Outcome)]++
		if r.Outcome == granted {
			hasGrant[r.Node] = true
		}
		if r.HasValidValue {
			counts["valid value blocks"]++
		}
		if r.QueueTime != 0 {
			counts["tickets"]++
		}
		waitTime := int(time.Duration(r.AnswerTime - r.SendTime).Milliseconds())
		longestWait := r.Workload + ": longest wait on a healthy node in ms"
		if waitTime > counts[longestWait] && !h.hasFault(r.Node, r.SendTime, r.AnswerTime) {
			counts[longestWait] = waitTime
		}
	}
	counts["nodes with grants"] = len(hasGrant)
	for _, grants := range h.grants {
		for index, r := range grants[1:] {
			if r.AllowsDelegation && r.Sequence == grants[index].Sequence {
				counts[r.Workload+" delegated"]++
			}
		}
	}
	return counts
}
