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

// fillNode has client take fullNodeLockCount locks in PR.
func fillNode(t testing.TB, client *loftlock.Client, getResource func(index int) loftlock.Resource) {
	const maxPendingCount = 4096
	var grants sync.WaitGroup
	slots := make(chan struct{}, maxPendingCount)
	for index := range fullNodeLockCount {
		slots <- struct{}{}
		grants.Add(1)
		_, err := client.LockAsync(getResource(index), loftlock.PR, func(result loftlock.Result) {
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
}

func getFrame(index int) loftlock.Resource {
	const framesPerShot = 250
	return newResource(fmt.Sprintf("/shows/a/shot%d/beauty.%04d.exr", index/framesPerShot, index%framesPerShot))
}

// getTexture returns a file without a frame number.
func getTexture(index, filesPerDirectory int) loftlock.Resource {
	return newResource(fmt.Sprintf("/shows/a/assets/set%d/texture-%xq.tx", index/filesPerDirectory, index))
}

// BenchmarkRestart measures how long a call waits, from the signal on, if the daemon of a full node is restarted. SIGTERM and SIGKILL
// alternate. In the rows with a round trip, two of the four other nodes are that far away, and so is one of the three voters.
func BenchmarkRestart(b *testing.B) {
	for _, names := range []struct {
		name        string
		getResource func(int) loftlock.Resource
	}{
		{"frames", getFrame},
		{"shuffled", func(index int) loftlock.Resource { return getFrame(index * 7919 % fullNodeLockCount) }},
		{"directories", func(index int) loftlock.Resource { return getTexture(index, 30) }},
		{"one-directory", func(index int) loftlock.Resource { return getTexture(index, fullNodeLockCount) }},
	} {
		for _, roundTrip := range []time.Duration{0, 40 * time.Millisecond} {
			b.Run(fmt.Sprint(names.name, "/", roundTrip), func(b *testing.B) { measureRestart(b, names.getResource, roundTrip) })
		}
	}
}

func measureRestart(b *testing.B, getResource func(int) loftlock.Resource, roundTrip time.Duration) {
	const node = 5
	require := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	cluster := clustertest.Start(b, selectBinary(localcluster.Options{NodeCount: node, MemoryCap: 1500 << 20, UseProxies: roundTrip > 0}))
	client := clustertest.Dial(b, cluster, node)
	if fillNode(b, client, getResource); roundTrip > 0 {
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
		if cpuSeconds += status.Process.CPUSeconds; status.Engine.HeldLocks != fullNodeLockCount {
			b.Fatalf("the node holds %d locks, expected %d", status.Engine.HeldLocks, fullNodeLockCount)
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(slices.Min(waits), "min-s")
	b.ReportMetric(slices.Max(waits), "max-s")
	b.ReportMetric(cpuSeconds/float64(len(waits)), "daemon-cpu-s")
}
