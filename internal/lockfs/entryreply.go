package lockfs

import (
	"context"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// The kernel starts the timeout of an entry when the receiver of a lookup's reply has applied the attributes. If the size
// or the modification time is new, that thread first drops the file's pages, and so can wait for a cluster lock. Until
// then it also undoes an expiry. So an entry's deadline counts from the time at which its receiver is seen to be done.

// receiverPollInterval separates the checks of a thread that has not processed its reply.
const receiverPollInterval = 2 * time.Millisecond

// entryReply is a reply about a name, which the thread may not have processed yet.
type entryReply struct {
	threadID uint32
	// pending is set if the reply lets the kernel cache an entry.
	pending *pendingEntry
}

// pendingEntry is an entry whose timeout may not have started.
type pendingEntry struct {
	request fusedev.Summary
	// child is the directory if the entry is negative, or if the reply is a listing of listedNames.
	child       *node
	listedNames []string
	timeouts    []pendingTimeout
	// timer starts watchReceiver, which the thread's next lookup usually makes unnecessary.
	timer *time.Timer
	// processed is closed under fileSystem.mutex.
	processed chan struct{}
}

type pendingTimeout struct {
	expiry  *entryExpiry
	timeout time.Duration
}

// addTimeout lets the reply add an entry to expiry. It needs fileSystem.mutex.
func (p *pendingEntry) addTimeout(expiry *entryExpiry, timeout time.Duration) {
	expiry.extendDeadline(timeout)
	if !p.isProcessed() { // The mount may be stopping.
		p.timeouts, expiry.replies = append(p.timeouts, pendingTimeout{expiry, timeout}), append(expiry.replies, entryReply{p.request.ThreadID, p})
	}
}

func (p *pendingEntry) isProcessed() bool {
	select {
	case <-p.processed:
		return true
	default:
		return false
	}
}

// addPendingEntry precedes the reply to header that lets the kernel cache child. It needs the mutex.
func (c *entryCache) addPendingEntry(header *fuse.InHeader, child *node) *pendingEntry {
	pending := &pendingEntry{
		request: fusedev.Summary{Opcode: fusedev.Opcode(header.Opcode), NodeID: header.NodeId, ThreadID: header.Pid},
		child:   child, processed: make(chan struct{}),
	}
	pending.timer = time.AfterFunc(mountlink.CacheTimeoutMargin, func() { c.watchReceiver(pending) })
	if c.pendingEntries == nil {
		c.pendingEntries = map[uint32]*pendingEntry{}
	}
	if header.Pid != 0 { // Threads outside this PID namespace cannot be told apart.
		c.pendingEntries[header.Pid] = pending
	}
	return pending
}

// observeRequest notes that from has sent another lookup or listing, and so has processed the reply to its previous one.
func (c *entryCache) observeRequest(from caller) {
	c.fs.mutex.Lock()
	defer c.fs.mutex.Unlock()
	if pending := c.pendingEntries[from.threadID]; pending != nil {
		c.startTimeout(pending)
	}
}

// startTimeout follows the kernel's start of the timeout of pending. It needs the mutex.
func (c *entryCache) startTimeout(pending *pendingEntry) {
	if pending.isProcessed() {
		return
	}
	close(pending.processed)
	pending.timer.Stop()
	if c.pendingEntries[pending.request.ThreadID] == pending {
		delete(c.pendingEntries, pending.request.ThreadID)
	}
	for _, next := range pending.timeouts {
		next.expiry.replies = slices.DeleteFunc(next.expiry.replies, func(reply entryReply) bool { return reply.pending == pending })
		next.expiry.extendDeadline(next.timeout)
	}
	if pending.listedNames != nil {
		c.pendingListings = slices.DeleteFunc(c.pendingListings, func(other *pendingEntry) bool { return other == pending })
	}
}

// watchReceiver calls startTimeout once the thread has processed its reply.
func (c *entryCache) watchReceiver(pending *pendingEntry) {
	fs, threadID := c.fs, pending.request.ThreadID
	_, startUserTicks, startSystemTicks := callerinfo.ReadTimes(threadID)
	for busyTime := time.Now(); !pending.isProcessed() && fs.lifetime.Err() == nil; time.Sleep(receiverPollInterval) {
		// The thread waits for the reply itself, or may wait for a page or, in a listing, for another thread's lookup.
		isWaiting := fs.writeCalls.hasRequest(pending.request)
		hasDataRequests := fs.pages.countDataRequests(pending.child) > 0
		fs.mutex.Lock()
		hasPages, isListing := pending.child.cache.hasPages, pending.listedNames != nil
		fs.mutex.Unlock()
		state, userTicks, systemTicks := callerinfo.ReadTimes(threadID)
		ticks := userTicks - startUserTicks
		if !hasPages { // Dropping them takes any amount of system time.
			ticks += systemTicks - startSystemTicks
		}
		isBlocked := state == "D" || threadID == 0
		if isWaiting || isBlocked && (hasDataRequests || isListing && fs.hasLookups(pending.child.id)) || state == "R" && ticks < callEndTicks {
			busyTime = time.Now()
		} else if !isBlocked || !hasPages && !isListing || time.Since(busyTime) > blockedCallTimeout {
			break
		}
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	c.startTimeout(pending)
}

// waitForReceivers reports whether replies, which are pending entries, have been processed before ctx has ended.
func (c *entryCache) waitForReceivers(ctx context.Context, replies []entryReply) (areProcessed bool) {
	for _, reply := range replies {
		if reply.pending.timer.Stop() {
			go c.watchReceiver(reply.pending)
		}
	}
	for _, reply := range replies {
		select {
		case <-reply.pending.processed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
