package lockfs

import "sync"

// Nearly each wait for a lock ends without a signal, and a goroutine that watched for one would wake a thread. So a wait is
// registered instead, and examined after each INTERRUPT request.

// interruptWatch runs onInterrupt on a new goroutine once interrupted is closed.
type interruptWatch struct {
	interrupted <-chan struct{}
	onInterrupt func()
}

// interruptTable has the watches that have not run. It is safe for concurrent use.
type interruptTable struct {
	mutex   sync.Mutex
	watches map[*interruptWatch]struct{}
}

// interrupts serves all callers, since a process has one mount.
var interrupts = interruptTable{watches: map[*interruptWatch]struct{}{}}

// addWatch precedes removeWatch.
func (t *interruptTable) addWatch(watch *interruptWatch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watches[watch] = struct{}{}
	t.runIfInterrupted(watch)
}

func (t *interruptTable) removeWatch(watch *interruptWatch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.watches, watch)
}

// runWatches follows each INTERRUPT request.
func (t *interruptTable) runWatches() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for watch := range t.watches {
		t.runIfInterrupted(watch)
	}
}

// runIfInterrupted needs the mutex.
func (t *interruptTable) runIfInterrupted(watch *interruptWatch) {
	select {
	case <-watch.interrupted:
		delete(t.watches, watch)
		go watch.onInterrupt()
	default:
	}
}
