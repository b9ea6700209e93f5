package loftlock_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// repeatUntilRings locks and unlocks in a loop until the daemon of node 1 has rings, and then 1,000 times more.
func repeatUntilRings(t *testing.T, cluster *localcluster.Cluster, client *loftlock.Client) {
	t.Helper()
	target, lastSequence := loftlock.Resource{Name: "/rings/loop"}, uint64(0)
	ctx := clustertest.NewContext(t)
	for hadRings := false; !hadRings; {
		mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", cluster.GetPID(1)))
		requireError(t, err, nil)
		hadRings = bytes.Contains(mappings, []byte("loftlock-rings"))
		for range 1000 {
			lock, err := client.Lock(ctx, target, loftlock.EX)
			if err != nil || lock.Sequence() <= lastSequence {
				t.Fatalf("Lock returned error %v, or a sequence number up to %d", err, lastSequence)
			}
			lastSequence = lock.Sequence()
			requireError(t, lock.Unlock(ctx), nil)
		}
	}
}

func TestClientWithRings(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 1})
	client, observer := clustertest.Dial(t, cluster, 1), clustertest.Dial(t, cluster, 1)
	target := loftlock.Resource{Name: "/rings/held"}
	held := requireLock(t, client, target, loftlock.EX, loftlock.WithValue())
	requireLock(t, observer, target, loftlock.NL)
	repeatUntilRings(t, cluster, client)

	// The lock outlasts the daemon, and the next one provides new rings.
	requireError(t, cluster.KillNode(1), nil)
	requireError(t, cluster.StartNode(1), nil)
	repeatUntilRings(t, cluster, client)
	_, err := observer.TryLock(clustertest.NewContext(t), target, loftlock.PR)
	requireError(t, err, loftlock.ErrWouldBlock)

	// A release that directly precedes Close stores its value.
	repeatUntilRings(t, cluster, client)
	requireError(t, held.SetValue(loftlock.Value{7}), nil)
	requireError(t, held.UnlockAsync(), nil)
	requireError(t, client.Close(), nil)
	value, isValid := requireLock(t, observer, target, loftlock.PR, loftlock.WithValue()).Value()
	requireEqual(t, "the value's validity", isValid, true)
	requireEqual(t, "the value", value, loftlock.Value{7})
}

// BenchmarkLocalMaster locks and unlocks back to back through a real daemon.
func BenchmarkLocalMaster(b *testing.B) {
	client := clustertest.Dial(b, clustertest.Start(b, localcluster.Options{NodeCount: 1}), 1)
	b.ReportAllocs()
	defer reportCPUUse(b)()
	for b.Loop() {
		lockAndUnlock(b, client)
	}
}

func TestHotClientWorksWhenRingsAreRefused(t *testing.T) {
	f := newFixture(t) // Its daemon refuses them.
	done := startCall(func() error {
		for range 500 {
			lock, err := f.client.Lock(t.Context(), testResource, loftlock.EX)
			if err != nil {
				return err
			}
			_ = lock.UnlockAsync() // The next Lock gets the same error.
		}
		return nil
	})
	for sequence := range uint64(500) {
		f.grantRequest(f.ExpectRequest(wire.RequestLock), sequence)
		f.ExpectRequest(wire.RequestUnlock)
	}
	requireError(t, receiveValue(t, done), nil)
}
