package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
)

// barrierResource is outside the names of every workload.
var barrierResource = loftlock.Resource{Name: "loftlock-bench-finish"}

// finishBarrier tells a machine when the load processes of all machines have ended, however long they work off their
// queues. Each machine holds barrierResource in CW while its own run, and then requests PR. A fence releases the
// lock of a lost machine. A nil barrier waits for nothing.
type finishBarrier struct {
	client *loftlock.Client
	lock   *loftlock.Lock
}

// enterFinishBarrier returns nil on a machine that is to lose all of its nodes.
func (r *runner) enterFinishBarrier(ctx context.Context) (*finishBarrier, error) {
	nodes := r.listUnaffectedNodes()
	if len(nodes) == 0 && r.Failure == FailureStall {
		nodes = r.cluster.ListLocalNodes()
	}
	if len(nodes) == 0 {
		return nil, nil //nolint:nilnil // A nil barrier is valid.
	}
	client, err := loftlock.Dial(ctx, r.cluster.GetSocketPath(nodes[0]))
	if err != nil {
		return nil, err
	}
	barrier := &finishBarrier{client: client}
	if err := barrier.acquireLock(ctx, loftlock.CW); err != nil {
		barrier.close()
		return nil, fmt.Errorf("lock %q on node %d: %w", barrierResource.Name, nodes[0], err)
	}
	return barrier, nil
}

// waitForMachines returns once every live machine has called it.
func (b *finishBarrier) waitForMachines(ctx context.Context) error {
	if b == nil {
		return nil
	}
	if err := b.lock.Unlock(ctx); err != nil {
		return err
	}
	return b.acquireLock(ctx, loftlock.PR)
}

// acquireLock fails if the node is suspended for clusterTimeout, since the cluster may have lost its quorum.
func (b *finishBarrier) acquireLock(ctx context.Context, mode loftlock.Mode) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for activeTime := time.Now(); load.Sleep(ctx, time.Second) == nil; {
			if !b.client.Suspended() {
				activeTime = time.Now()
			} else if time.Since(activeTime) > clusterTimeout {
				cancel(fmt.Errorf("node %d has been suspended for %v", b.client.Node(), clusterTimeout))
			}
		}
	}()
	for {
		b.lock, err = b.client.Lock(ctx, barrierResource, mode)
		refusal, isRefused := errors.AsType[*loftlock.MemoryLimitError](err)
		if !isRefused || load.Sleep(ctx, refusal.RetryAfter) != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
}

func (b *finishBarrier) close() {
	if b != nil {
		_ = b.client.Close() // The daemon is about to be killed.
	}
}
