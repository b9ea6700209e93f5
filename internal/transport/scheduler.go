package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxHandshakeCount bounds the running handshakes of one queue.
const maxHandshakeCount = 256

// handshakeLimits applies to each direction of one class of channels.
type handshakeLimits struct {
	// timeout runs from the start of a handshake.
	timeout time.Duration
	// maxWaitingTime in the inbound queue leaves the dialer enough of its timeout to
	// finish. Without it an overloaded node would answer only dialers that have given up.
	maxWaitingTime time.Duration
}

var (
	// Every node dials the coordinator at once after an election.
	membershipLimits = handshakeLimits{timeout: 10 * time.Second, maxWaitingTime: 6 * time.Second}
	// A lock connection must be redialed before its peer is reported unreachable.
	lockAndAdminLimits = handshakeLimits{timeout: 5 * time.Second, maxWaitingTime: 2 * time.Second}
)

// handshakeScheduler paces the handshakes of one class of channels.
type handshakeScheduler struct {
	handshakeLimits
	compute           *computeLock
	inbound, outbound *taskQueue
}

func newHandshakeScheduler(limits handshakeLimits) *handshakeScheduler {
	compute := new(computeLock)
	return &handshakeScheduler{
		handshakeLimits: limits,
		compute:         compute,
		// A stalled handshake is evicted before those that wait for it are refused.
		inbound: newHandshakeQueue(compute, limits.maxWaitingTime*3/4),
		// An outbound handshake includes the wait in the peer's queue.
		outbound: newHandshakeQueue(compute, limits.maxWaitingTime*3/2),
	}
}

// computeLock lets one handshake compute at a time; it is released for every
// socket call. However many handshakes run, the Go scheduler then has only one
// of them in front of a lease renewal.
type computeLock struct {
	mutex       sync.Mutex
	waiterCount atomic.Int32
}

func (l *computeLock) Lock() {
	l.waiterCount.Add(1)
	l.mutex.Lock()
	l.waiterCount.Add(-1)
}

func (l *computeLock) Unlock() { l.mutex.Unlock() }

// isOverloaded reports more waiters than the active inbound and outbound handshakes account for.
func (l *computeLock) isOverloaded() bool { return l.waiterCount.Load() >= 2*maxActiveCount }
