package names

import (
	"sync"
	"time"
)

// replyTimeout bounds the time from a reply until its receiver has processed it.
const replyTimeout = 50 * time.Millisecond

// AttributeGate decides when the kernel may cache a directory's attributes again after a local change. It is safe for concurrent use.
//
// The kernel marks attributes valid before it stores them, so a stat beside the reply to another thread would get the previous ones.
// A reply without a timeout stores them and leaves them invalid. The kernel discards the first such reply if its request is older
// than the change, so the third is the first cacheable one.
type AttributeGate struct {
	mutex sync.Mutex
	// lastReplyTime is that of the last reply that has counted, or zero.
	lastReplyTime time.Duration
	lastThreadID  uint32
	// remainingCount includes the first cacheable reply.
	remainingCount    uint8
	hasSeveralThreads bool
}

// RecordChange precedes the invalidation of the attributes, and also follows it.
func (g *AttributeGate) RecordChange() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.hasSeveralThreads {
		g.remainingCount, g.lastReplyTime = 3, 0
	}
}

// AdmitReply reports whether the reply to threadID at now, a positive monotonic time, may be cacheable. Zero is an unknown thread.
func (g *AttributeGate) AdmitReply(threadID uint32, now time.Duration) (isCacheable bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.remainingCount == 0 {
		g.hasSeveralThreads = g.hasSeveralThreads || g.lastThreadID != 0 && g.lastThreadID != threadID
		g.lastThreadID = threadID
		return true
	}
	if g.lastReplyTime == 0 || threadID != 0 && threadID == g.lastThreadID || now-g.lastReplyTime > replyTimeout {
		g.remainingCount--
		g.lastThreadID, g.lastReplyTime = threadID, now
	}
	return g.remainingCount == 0
}
