package lockfs

import (
	"context"
	"sync"

	"github.com/lofthouse-pictures/loftlock"
)

// barrier is a resource that nodes hold in PR. A node passes it by taking EX, before which each holder runs a callback.
type barrier struct {
	client   *loftlock.Client
	resource loftlock.Resource
	gate     *gate
}

// hold keeps a request granted or queued, from the close of the returned channel until ctx ends. It calls onPass
// before it lets a node pass. If onLoss is set, the barrier gives way to a lack of memory and to a drain: it calls
// onLoss, which must end ctx unless the lock is still held.
func (b barrier) hold(ctx context.Context, onPass func(), onLoss func(isHeld bool)) (isQueued <-chan struct{}) {
	queued := make(chan struct{})
	signalQueued := sync.OnceFunc(func() { close(queued) })
	lockCtx, release := context.WithCancel(ctx)
	giveWay := sync.OnceFunc(func() {
		defer release()
		// The successor is queued first, so each waiter that the release admits was queued before onPass.
		<-b.hold(ctx, onPass, onLoss)
		onPass()
	})
	options := []loftlock.Option{
		loftlock.OnQueued(func(loftlock.QueuePosition) { signalQueued() }),
		loftlock.OnBlocking(func(*loftlock.Lock, loftlock.Mode) { go b.gate.runTask(giveWay) }), loftlock.InlineNotifications(),
	}
	go func() {
		defer signalQueued()
		var lock *loftlock.Lock
		var err error
		if onLoss == nil {
			lock, err = lockWithRetry(ctx, b.client, b.resource, loftlock.PR, options...)
		} else if lock, err = b.client.Lock(ctx, b.resource, loftlock.PR,
			append(options, loftlock.OnReclaim(func(*loftlock.Lock) { go onLoss(true) }))...); err != nil {
			onLoss(false)
		}
		if err == nil {
			context.AfterFunc(lockCtx, func() { _ = lock.UnlockAsync() }) // It fails only if the lock is lost.
		}
	}()
	return queued
}

// pass returns once each node that held the barrier before the call has run its callback.
func (b barrier) pass(ctx context.Context) error {
	lock, err := lockWithRetry(ctx, b.client, b.resource, loftlock.EX, notifyDaemonOfBlocking,
		loftlock.InlineNotifications())
	if err != nil {
		return err
	}
	return lock.UnlockAsync()
}
