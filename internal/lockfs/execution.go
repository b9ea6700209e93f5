package lockfs

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// Linux fails the execution of a file that is open for writing, and the reverse, with ETXTBSY. Across nodes, an execution pins
// the open lock in PR and a writer in CW. A wait for that lock proves nothing, since the holder may only cache it, or be slow.
// So a node whose lock blocks another while the file is in use takes a marker, and only that fails the waiter
// (journal/mount-running-programs.md).

const (
	// useFamily has the two markers of a file, and the barrier at which their holders handle their queued RELEASE requests.
	useFamily = "use"
	// A waiter looks for the marker after an interval that doubles between these.
	minMarkerInterval, maxMarkerInterval = 10 * time.Millisecond, time.Second
)

// useTable counts the executions and the writers of each file.
type useTable struct {
	fs    *fileSystem
	mutex sync.Mutex
	// uses has keys with executionSlot or openWriteSlot.
	uses map[lockKey]*fileUse
}

type fileUse struct {
	pinCount int
	// endMarker is nil without a marker.
	endMarker context.CancelFunc
}

// getOpposingKey returns the lock that conflicts with key. A reader's open lock has none.
func getOpposingKey(key lockKey) (opposing lockKey, hasOpposing bool) {
	if key.slot == executionSlot {
		return lockKey{key.node, openWriteSlot}, true
	}
	return lockKey{key.node, executionSlot}, key.slot == openWriteSlot
}

// openPin is the pin of an open lock. Its zero value has none.
type openPin struct {
	lockcache.Pin
	lockKey
}

// pinOpenLock pins required, which is a claim on an open lock. It returns ETXTBSY if the opposing lock is in use on any node.
func (t *useTable) pinOpenLock(from caller, required claim) (openPin, error) {
	pin, isPinned := t.fs.locks.tryPin(required)
	if !isPinned {
		var err error
		if pin, err = t.waitForPin(from, required); err != nil {
			return openPin{}, err
		}
	}
	return t.addPin(pin, required.lockKey), nil
}

// addPin precedes unpin.
func (t *useTable) addPin(pin lockcache.Pin, key lockKey) openPin {
	if _, hasOpposing := getOpposingKey(key); hasOpposing {
		t.mutex.Lock()
		if t.uses[key] == nil {
			t.uses[key] = &fileUse{}
		}
		t.uses[key].pinCount++
		t.mutex.Unlock()
		t.updateMarker(key)
	}
	return openPin{pin, key}
}

func (t *useTable) unpin(pin openPin) {
	if pin.node == nil {
		return
	}
	defer pin.Unpin()
	if _, hasOpposing := getOpposingKey(pin.lockKey); !hasOpposing {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	use := t.uses[pin.lockKey]
	if use.pinCount--; use.pinCount > 0 {
		return
	}
	if delete(t.uses, pin.lockKey); use.endMarker != nil {
		use.endMarker()
	}
}

func (t *useTable) waitForPin(from caller, required claim) (lockcache.Pin, error) {
	ctx, cancel := from.newContext(t.fs.lifetime, false)
	defer cancel()
	opposing, hasOpposing := getOpposingKey(required.lockKey)
	if !hasOpposing {
		return t.fs.locks.waitForPin(ctx, required)
	}
	ctx, failWait := context.WithCancelCause(ctx)
	searchEnded := make(chan struct{})
	search := time.AfterFunc(minMarkerInterval, func() {
		defer close(searchEnded)
		for interval := minMarkerInterval; !t.isInUse(ctx, opposing); interval = min(2*interval, maxMarkerInterval) {
			if sleepContext(ctx, interval) != nil {
				return
			}
		}
		failWait(unix.ETXTBSY)
	})
	pin, err := t.fs.locks.waitForPin(ctx, required)
	if failWait(nil); !search.Stop() {
		<-searchEnded
	}
	return pin, err
}

// isInUse reports whether a node had a pin of key during the call, other than for a file that had been closed before it.
func (t *useTable) isInUse(ctx context.Context, key lockKey) bool {
	hasMarker := func() bool {
		lock, err := t.fs.client.TryLock(ctx, t.getMarker(key), loftlock.PR, notifyDaemonOfBlocking)
		if err == nil {
			_ = lock.UnlockAsync() // It fails only if the lock is lost.
		}
		return errors.Is(err, loftlock.ErrWouldBlock)
	}
	return hasMarker() && t.getBarrier(key.node).pass(ctx) == nil && hasMarker()
}

// getMarker returns the resource that the users of key hold in CW, and that a waiter tries in PR.
func (t *useTable) getMarker(key lockKey) loftlock.Resource {
	if key.slot == executionSlot {
		return t.fs.locks.getResource(useFamily, key.node, loftlock.Meta)
	}
	return t.fs.locks.getResource(useFamily, key.node, loftlock.Open)
}

func (t *useTable) getBarrier(target *node) barrier {
	return barrier{t.fs.client, t.fs.locks.getResource(useFamily, target, loftlock.Write), &t.fs.gate}
}

// updateMarker takes the marker of key if that lock is in use and blocks a request.
func (t *useTable) updateMarker(key lockKey) {
	if !t.fs.locks.getLock(key).IsBlocking() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if use := t.uses[key]; use != nil && use.endMarker == nil {
		var ctx context.Context
		ctx, use.endMarker = context.WithCancel(t.fs.lifetime)
		go t.holdMarker(ctx, key)
	}
}

// holdMarker holds the marker of key until ctx ends, and the barrier for longer.
func (t *useTable) holdMarker(ctx context.Context, key lockKey) {
	fs := t.fs
	barrierContext, endBarrier := context.WithCancel(fs.lifetime)
	defer endBarrier()
	<-t.getBarrier(key.node).hold(barrierContext, func() {
		// The kernel queues a RELEASE only after the reply to the last readahead of its open file.
		_ = fs.lifecycle.waitForRequests(ctx, func(request fusedev.Summary) bool {
			return request.NodeID == key.node.id && (request.Opcode == fusedev.OpcodeRead || request.IsWriteback)
		})
		if _ = fs.advisory.waitForReleases(ctx, key.node); ctx.Err() != nil {
			<-barrierContext.Done()
		}
	}, nil)
	// A canceled request could be granted after the barrier has ended. Both calls fail only if the locks are lost.
	_ = retryAfterRefusal(ctx, func() error {
		marker, err := fs.client.Lock(fs.lifetime, t.getMarker(key), loftlock.CW)
		if err != nil {
			return err
		}
		<-ctx.Done()
		return marker.Unlock(fs.lifetime)
	})
}
