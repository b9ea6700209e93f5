package independent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// reclaimableLimit is the number of reclaimable locks that each Go client keeps.
const reclaimableLimit = 8

// buildNotificationOptions asks for reclaim notifications if call is reclaimable, and otherwise for blocking
// notifications. Every second lock gets them inline, so onNotified must not block.
func (w *worker) buildNotificationOptions(call event, onNotified func(event)) []loftlock.Option {
	notify := func(notification event) {
		w.recordEvent(notification)
		onNotified(notification)
	}
	options := []loftlock.Option{loftlock.OnBlocking(func(_ *loftlock.Lock, mode loftlock.Mode) {
		notify(event{Type: eventBlocking, ID: call.ID, Mode: mode.String()})
	})}
	if call.Reclaimable {
		options[0] = loftlock.OnReclaim(func(*loftlock.Lock) { notify(event{Type: eventReclaim, ID: call.ID}) })
	}
	if w.requestCount.Load()%2 == 0 {
		options = append(options, loftlock.InlineNotifications())
	}
	return options
}

// startNotifiedLoops takes locks as a cache does. It gives one up only when notified,
// so a missing blocking notification leaves a waiter without an answer.
func (w *worker) startNotifiedLoops() {
	w.startLoop(60*time.Millisecond, func(random *rand.Rand) {
		isTry, timeout := drawWait(random)
		if random.IntN(4) == 0 {
			timeout = drawDuration(random, 20*time.Millisecond)
		}
		w.cacheLock(random, event{Resource: drawElement(random, cachedResources), Mode: drawElement(random, modeNames[1:]), Try: isTry}, timeout)
	})
	w.startLoop(100*time.Millisecond, func(random *rand.Rand) {
		if w.reclaimableCount.Load() < reclaimableLimit {
			w.cacheLock(random, event{Resource: fmt.Sprintf("/reclaimable/frame.%d.exr", 1000+random.IntN(400)), Mode: "PR", Reclaimable: true}, 0)
		}
	})
	w.loopMutexes = append(w.loopMutexes, &w.notifiedMutex)
}

// cacheLock returns after the answer, and holds the lock in the background until a notification or the worker's end.
func (w *worker) cacheLock(random *rand.Rand, call event, timeout time.Duration) {
	notifications := make(chan event)
	released := make(chan struct{})
	held := w.acquireWithNotifications(call, timeout, func(notification event) {
		go func() {
			select {
			case notifications <- notification:
			case <-released:
			}
		}()
	})
	if held == nil {
		close(released)
		return
	}
	holderRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
	if call.Reclaimable {
		w.reclaimableCount.Add(1)
	}
	w.group.Go(func() {
		defer close(released)
		if call.Reclaimable {
			defer w.reclaimableCount.Add(-1)
		}
		for isHeld := true; isHeld; {
			select {
			case notification := <-notifications:
				isHeld = w.downgradeLock(holderRandom, held, notification)
			case <-w.stopped.Done():
				w.releaseLock(held)
				return
			}
		}
	})
}

// downgradeLock releases the lock, or converts it down to a mode that admits the waiter, so that the
// next waiter needs another notification. It returns whether the lock is still held.
func (w *worker) downgradeLock(random *rand.Rand, held *heldLock, notification event) bool {
	w.notifiedMutex.RLock()
	defer w.notifiedMutex.RUnlock()
	if notification.Type == eventBlocking {
		if !modesConflict(held.call.Mode, notification.Mode) {
			return true // It is a repetition, or it crossed a down-conversion.
		}
		sleepRandomly(random, 20*time.Millisecond) // Meanwhile a queue forms, whose first waiter may time out.
		modes := slices.DeleteFunc(slices.Clone(modeNames), func(mode string) bool {
			return !modeCovers(held.call.Mode, mode) || modesConflict(mode, notification.Mode)
		})
		if mode := drawElement(random, modes); mode != "NL" {
			return w.convertLock(held, mode, false, 0)
		}
	}
	w.releaseLock(held)
	return false
}
