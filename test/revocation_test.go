package test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

const (
	revokedReaderCount = 95
	// maxReadCount bounds the requests after which a reader must have become a delegate.
	maxReadCount    = 1000
	readerPauseTime = 100 * time.Millisecond
)

type revocationCase struct {
	name string
	// Readers with isHeld keep their lock until it blocks the writer. With isPaused, the last one's daemon is paused.
	isDelegated, isHeld, isPaused bool
}

func (c revocationCase) prepareReader(b *testing.B, reader *loftlock.Client, target loftlock.Resource) error {
	options := []loftlock.Option{
		loftlock.OnBlocking(func(lock *loftlock.Lock, _ loftlock.Mode) { _ = lock.UnlockAsync() }),
	}
	if c.isDelegated {
		options = append(options, loftlock.AllowDelegation())
	}
	for range maxReadCount {
		lock, err := reader.Lock(b.Context(), target, loftlock.PR, options...)
		if err != nil {
			return err
		}
		isPrepared := !c.isDelegated || lock.Path() == 0
		if isPrepared && c.isHeld {
			return nil
		}
		if err := lock.Unlock(b.Context()); err != nil || isPrepared {
			return err
		}
	}
	return fmt.Errorf("none of %d grants of %s was local", maxReadCount, target.Name)
}

func (c revocationCase) measureWriter(
	b *testing.B, cluster *localcluster.Cluster, clients []*loftlock.Client, target loftlock.Resource,
) time.Duration {
	var group sync.WaitGroup
	reportError := func(err error) {
		if err != nil {
			b.Error(err)
		}
	}
	reportError(revocationCase{}.prepareReader(b, clients[0], target)) // The writer's node learns the master.
	for _, reader := range clients[1:] {
		group.Go(func() { reportError(c.prepareReader(b, reader, target)) })
	}
	group.Wait()
	if c.isPaused {
		reportError(cluster.PauseNode(len(clients)))
		defer group.Wait()
		group.Go(func() {
			time.Sleep(readerPauseTime)
			reportError(cluster.ResumeNode(len(clients)))
		})
	}
	start := time.Now()
	lock, err := clients[0].Lock(b.Context(), target, loftlock.EX)
	wait := time.Since(start)
	if err != nil {
		b.Fatal(err)
	}
	reportError(lock.Unlock(b.Context()))
	return wait
}

// BenchmarkRevocation measures the wait of a writer whose resource 95 nodes have read. Run it with -benchtime 100x.
func BenchmarkRevocation(b *testing.B) {
	cluster := clustertest.Start(b, selectBinary(localcluster.Options{NodeCount: 1 + revokedReaderCount}))
	var clients []*loftlock.Client
	for index := range cluster.GetNodeCount() {
		clients = append(clients, clustertest.Dial(b, cluster, index+1))
	}
	for _, tested := range []revocationCase{
		{name: "holders", isHeld: true},
		{name: "holding-delegates", isHeld: true, isDelegated: true},
		{name: "past-readers"},
		{name: "idle-delegates", isDelegated: true},
		{name: "paused-delegate", isDelegated: true, isPaused: true},
	} {
		b.Run(tested.name, func(b *testing.B) {
			var waits []time.Duration
			for b.Loop() {
				target := loftlock.Resource{Name: fmt.Sprintf("/assets/%d/texture.tx", time.Now().UnixNano())}
				waits = append(waits, tested.measureWriter(b, cluster, clients, target))
			}
			b.ReportMetric(0, "ns/op")
			reportWaits(b, "writer", waits)
		})
	}
}
