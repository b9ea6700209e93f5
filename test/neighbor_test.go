package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

const (
	// scannerVariable makes the test binary act as a scanner with that pipeline depth.
	scannerVariable = "LOFTLOCK_TEST_SCANNER"
	// scannedFileCount files are in groups on all nodes, which the scanners and their neighbor share.
	scannedFileCount = 100_000
	neighborInterval = 2 * time.Millisecond
	// Short phases with and without scanners alternate, so that both see the same machine load.
	neighborPhaseTime = 500 * time.Millisecond
)

func getScannedResource(index int) loftlock.Resource {
	return newResource(fmt.Sprintf("/shows/demo/shots/sq010/render/beauty.%06d.exr", index%scannedFileCount))
}

// runScanner keeps depth requests unanswered, and releases each lock at once. Each byte
// of input starts or stops that, and is echoed once the pipeline is full or empty.
func runScanner(depth int) error {
	client, err := loftlock.Dial(context.Background(), "")
	if err != nil {
		return err
	}
	var isScanning atomic.Bool
	var nextIndex atomic.Int64
	nextIndex.Store(rand.Int64N(scannedFileCount))
	results := make(chan error, depth)
	var handleResult func(loftlock.Result)
	sendRequest := func() {
		if _, err := client.LockAsync(getScannedResource(int(nextIndex.Add(1))), loftlock.PR, handleResult); err != nil {
			results <- err
		}
	}
	handleResult = func(result loftlock.Result) {
		if result.Err == nil {
			result.Err = result.Lock.UnlockAsync()
		}
		if result.Err == nil && isScanning.Load() {
			sendRequest()
		} else {
			results <- result.Err
		}
	}
	for command := make([]byte, 1); err == nil; {
		if _, err := os.Stdin.Read(command); err != nil {
			return client.Close()
		}
		isScanning.Store(!isScanning.Load())
		for range depth {
			if isScanning.Load() {
				sendRequest()
			} else if err := <-results; err != nil {
				return err
			}
		}
		_, err = os.Stdout.Write(command)
	}
	return err
}

// startScanners returns a function that starts or stops the scanning of all processes.
func startScanners(b *testing.B, socketPath string, count, depth int) (toggle func()) {
	var inputs []io.Writer
	var outputs []io.Reader
	for range count {
		command := exec.CommandContext(b.Context(), os.Args[0])
		command.Env = append(os.Environ(), scannerVariable+"="+strconv.Itoa(depth), loftlock.SocketVariable+"="+socketPath,
			"GOMAXPROCS=1")
		command.Stderr = os.Stderr
		input, inputError := command.StdinPipe()
		output, outputError := command.StdoutPipe()
		if err := errors.Join(inputError, outputError, command.Start()); err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = command.Wait() }) // The end of the context has killed it.
		inputs, outputs = append(inputs, input), append(outputs, output)
	}
	return func() {
		_, err := io.WriteString(io.MultiWriter(inputs...), "\n")
		for _, output := range outputs {
			_, readError := output.Read(make([]byte, 1))
			err = errors.Join(err, readError)
		}
		if err != nil {
			b.Fatalf("a scanner has failed: %v", err)
		}
	}
}

// measureNeighbor sends requests for one phase without waiting for the answers, and returns their wait times.
func measureNeighbor(b *testing.B, client *loftlock.Client) []time.Duration {
	waits := make([]time.Duration, neighborPhaseTime/neighborInterval)
	var answers sync.WaitGroup
	for index := range waits {
		time.Sleep(neighborInterval)
		answers.Add(1)
		start := time.Now()
		_, err := client.LockAsync(getScannedResource(rand.N(scannedFileCount)), loftlock.PR, func(result loftlock.Result) {
			defer answers.Done()
			waits[index] = time.Since(start)
			if result.Err != nil || result.Lock.UnlockAsync() != nil {
				b.Errorf("the neighbor's request failed: %v", result.Err)
			}
		})
		if err != nil {
			b.Fatal(err)
		}
	}
	answers.Wait()
	return waits
}

func reportWaits(b *testing.B, name string, waits []time.Duration) (p99 float64) {
	slices.Sort(waits)
	p99 = float64(waits[len(waits)*99/100].Microseconds())
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), name+"-p50-µs")
	b.ReportMetric(p99, name+"-p99-µs")
	return p99
}

// BenchmarkNeighbor measures a light client beside pipelining scanners on its node. Run it with -benchtime 10x.
func BenchmarkNeighbor(b *testing.B) {
	for _, scanners := range []struct{ count, depth int }{{16, 16384}, {16, 256}, {16, 24}, {1, 16384}} {
		b.Run(fmt.Sprintf("scanners=%d/depth=%d", scanners.count, scanners.depth), func(b *testing.B) {
			cluster := clustertest.Start(b, selectBinary(localcluster.Options{NodeCount: 4, MemoryCap: 256 << 20}))
			neighbor := clustertest.Dial(b, cluster, 1)
			toggleScanners := startScanners(b, cluster.GetSocketPath(1), scanners.count, scanners.depth)
			measureNeighbor(b, neighbor) // The cluster and the scanner processes are still starting.
			var quietWaits, busyWaits []time.Duration
			var busyTime time.Duration
			for b.Loop() {
				start := time.Now()
				toggleScanners()
				busyWaits = append(busyWaits, measureNeighbor(b, neighbor)...)
				toggleScanners()
				busyTime += time.Since(start)
				measureNeighbor(b, neighbor) // The last releases are still on their way.
				quietWaits = append(quietWaits, measureNeighbor(b, neighbor)...)
			}
			status, err := cluster.GetNodeStatus(b.Context(), 1)
			if err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(reportWaits(b, "busy", busyWaits)/reportWaits(b, "quiet", quietWaits), "p99-ratio")
			b.ReportMetric(float64(status.Engine.OperationCount)/busyTime.Seconds(), "scanner-ops/s")
		})
	}
}
