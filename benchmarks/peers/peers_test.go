package main

import (
	"context"
	"errors"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

func newTestOptions() *options {
	return &options{
		Systems: "loftlock", Distributions: allDistributions, NodeCount: 4, ConnectionCount: 4, Depth: 8, NameCount: 10_000,
		Rate: 2000, Seed: 1, RoundCount: 1, Duration: time.Second,
	}
}

// fakeConnection answers each request with the result of handle.
type fakeConnection struct {
	client *client
	handle func(*request) bool
}

func (f fakeConnection) send(r *request) error {
	go func() { f.client.complete(r, f.handle(r), nil) }()
	return nil
}

func (fakeConnection) BeginBatch()  {}
func (fakeConnection) EndBatch()    {}
func (fakeConnection) Close() error { return nil }

func measureFake(
	t *testing.T, o *options, sharedFraction, acquireRate float64, handle func(*request) bool,
) (measurement, error) {
	s := &system{options: o, names: newNameTable(o.NameCount)}
	s.connect = func(_ context.Context, c *client) (connection, error) { return fakeConnection{c, handle}, nil }
	return s.measure(t.Context(), drawSequences(o, 0.99, 0), sharedFraction, acquireRate)
}

// newLockTable returns a correct server that answers after delay.
func newLockTable(table *sync.Map, delay time.Duration) func(*request) bool {
	return func(r *request) bool {
		time.Sleep(delay)
		if r.isRelease {
			return table.CompareAndDelete(r.nameIndex, r.token)
		}
		_, isHeld := table.LoadOrStore(r.nameIndex, r.token)
		return !isHeld
	}
}

func TestDoubleGrantFailsMeasurement(t *testing.T) {
	for sharedFraction, expected := range map[float64]error{0: errExclusion, 0.95: errExclusion, 1: nil} {
		_, err := measureFake(t, newTestOptions(), sharedFraction, 0, func(*request) bool { return true })
		if !errors.Is(err, expected) {
			t.Errorf("error is %v with sharedFraction %v: expected %v", err, sharedFraction, expected)
		}
	}
}

func TestCorrectServerEndsWithoutLocks(t *testing.T) {
	var table sync.Map
	result, err := measureFake(t, newTestOptions(), 0, 0, newLockTable(&table, 0))
	if err != nil || result.RefusedFraction == 0 {
		t.Fatalf("result is %+v and error is %v: expected refusals and no error", result, err)
	}
	for nameIndex := range table.Range {
		t.Errorf("name %v is still locked", nameIndex)
	}
}

func TestLatencyIncludesWaitForSlot(t *testing.T) {
	const delay = 5 * time.Millisecond
	o := newTestOptions()
	o.Depth = 1
	// Each client is offered 200 acquires a second, and with their releases can serve 100.
	result, err := measureFake(t, o, 0, 800, newLockTable(new(sync.Map), delay))
	if minimum := float64(20 * delay.Microseconds()); err != nil || result.AcquireP50 < minimum {
		t.Fatalf("p50 is %.0f µs and error is %v: expected at least %.0f µs", result.AcquireP50, err, minimum)
	}
}

func TestSequencesFollowSeedAndExponent(t *testing.T) {
	o := newTestOptions()
	sequences := drawSequences(o, 0.99, 0)
	if !slices.Equal(sequences[1], drawSequences(o, 0.99, 0)[1]) || slices.Equal(sequences[0], sequences[1]) {
		t.Error("sequences must repeat for one seed and differ between clients")
	}
	counts := make([]int, o.NameCount)
	for _, nameIndex := range slices.Concat(sequences...) {
		counts[nameIndex]++
	}
	const expected = 0.0978 // 1 / the sum of rank^-0.99 over 10,000 ranks
	if share := float64(slices.Max(counts)) / float64(o.NameCount*drawsPerName); math.Abs(share-expected) > 0.005 {
		t.Errorf("the most popular name has share %.4f: expected %.4f", share, expected)
	}
	if name := newNameTable(1)[0].text; len(name) != 130 {
		t.Errorf("%s has %d bytes: expected 130", name, len(name))
	}
}

func TestLoftlockIsMeasuredAndReported(t *testing.T) {
	directory := t.TempDir()
	if output, err := exec.Command("go", "-C", "../..", "build", "-o", directory, "./cmd/loftlock").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v: %s", err, output)
	}
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	allowed, err := listAllowedCPUs(0)
	if err != nil {
		t.Fatal(err)
	}
	o := newTestOptions()
	o.ServerCPUs = strings.Join(allowed, ",")
	result, err := measureSystems(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	// The supervisor alone is idle, so this needs the CPU time of its children.
	if saturated := result.Samples[0].Saturated; saturated.OpsPerServerCPUSecond > 1e7 {
		t.Errorf("result is %+v: expected the daemons' CPU time to count", saturated)
	}
	var output strings.Builder
	if err := result.write(&output); err != nil {
		t.Fatal(err)
	}
	if text := output.String(); strings.Count(text, "| loftlock |") != 8 || !strings.Contains(text, `"acquire_p999_us"`) {
		t.Errorf("expected 8 table rows and the JSON in:\n%s", text)
	}
}

func TestListChildrenFindsChildProcess(t *testing.T) {
	child := exec.Command("sleep", "60")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = child.Process.Kill(), child.Wait() }()
	if children := listChildren()[os.Getpid()]; !slices.Contains(children, child.Process.Pid) {
		t.Fatalf("children are %v: expected process %d among them", children, child.Process.Pid)
	}
}
