package test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// fullNodeLockCount is the number of locks of one of a studio's nodes.
const fullNodeLockCount = 1_250_000

// lockPattern names the files on which a node holds one kind in PR, or with hasAllKinds all three as a studio's reader does.
type lockPattern struct {
	getPath     func(index int) string
	hasAllKinds bool
}

// fillNode has client take fullNodeLockCount locks, rounded up to whole files, and returns their number.
func fillNode(t testing.TB, client *loftlock.Client, pattern lockPattern) (lockCount int) {
	const maxPendingCount = 4096
	var grants sync.WaitGroup
	slots := make(chan struct{}, maxPendingCount)
	modes, kindCount := loftlock.FileModes{loftlock.Write: loftlock.PR}, 1
	if pattern.hasAllKinds {
		modes[loftlock.Meta], modes[loftlock.Open], kindCount = loftlock.PR, loftlock.CR, 3
	}
	for ; lockCount < fullNodeLockCount; lockCount += kindCount {
		slots <- struct{}{}
		grants.Add(1)
		_, err := client.LockFileAsync(loftlock.File{Path: pattern.getPath(lockCount / kindCount)}, modes, func(result loftlock.Result) {
			if <-slots; result.Err != nil {
				t.Error(result.Err)
			}
			grants.Done()
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	grants.Wait()
	return lockCount
}

func getFramePath(index int) string {
	const framesPerShot = 250
	return fmt.Sprintf("/shows/a/shot%d/beauty.%04d.exr", index/framesPerShot, index%framesPerShot)
}

// getTexturePath returns a file without a frame number.
func getTexturePath(index, filesPerDirectory int) string {
	return fmt.Sprintf("/shows/a/assets/set%d/texture-%xq.tx", index/filesPerDirectory, index)
}

// BenchmarkRestart measures how long a call waits, from the signal on, if the daemon of a full node is restarted. SIGTERM and SIGKILL
// alternate. In the rows with a round trip, two of the four other nodes are that far away, and so is one of the three voters.
func BenchmarkRestart(b *testing.B) {
	for _, row := range []struct {
		name string
		lockPattern
	}{
		{"three-kinds", lockPattern{getPath: getFramePath, hasAllKinds: true}},
		{"frames", lockPattern{getPath: getFramePath}},
		{"shuffled", lockPattern{getPath: func(index int) string { return getFramePath(index * 7919 % fullNodeLockCount) }}},
		{"directories", lockPattern{getPath: func(index int) string { return getTexturePath(index, 30) }}},
		{"one-directory", lockPattern{getPath: func(index int) string { return getTexturePath(index, fullNodeLockCount) }}},
	} {
		for _, roundTrip := range []time.Duration{0, 40 * time.Millisecond} {
			b.Run(fmt.Sprint(row.name, "/", roundTrip), func(b *testing.B) { measureRestart(b, row.lockPattern, roundTrip) })
		}
	}
}

func measureRestart(b *testing.B, pattern lockPattern, roundTrip time.Duration) {
	const node = 5
	require := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	cluster := clustertest.Start(b, selectBinary(localcluster.Options{NodeCount: node, MemoryCap: 1500 << 20, UseProxies: roundTrip > 0}))
	client := clustertest.Dial(b, cluster, node)
	lockCount := fillNode(b, client, pattern)
	if roundTrip > 0 {
		require(cluster.SetRoundTrip(3, node, roundTrip))
		require(cluster.SetRoundTrip(4, node, roundTrip))
	}
	var waits []float64
	var cpuSeconds float64
	for b.Loop() {
		time.Sleep(4 * time.Second) // A restart takes two epochs, and a new cluster may get only one every 2 s.
		startTime := time.Now()
		require([]func(int) error{cluster.TerminateNode, cluster.KillNode}[len(waits)%2](node))
		require(cluster.StartNode(node))
		probe, err := client.Lock(b.Context(), newResource("/probe"), loftlock.EX)
		require(err)
		waits = append(waits, time.Since(startTime).Seconds())
		require(probe.Unlock(b.Context()))
		status, err := cluster.GetNodeStatus(b.Context(), node)
		require(err)
		if cpuSeconds += status.Process.CPUSeconds; status.Engine.HeldLocks != int64(lockCount) {
			b.Fatalf("the node holds %d locks, expected %d", status.Engine.HeldLocks, lockCount)
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(slices.Min(waits), "min-s")
	b.ReportMetric(slices.Max(waits), "max-s")
	b.ReportMetric(cpuSeconds/float64(len(waits)), "daemon-cpu-s")
}
