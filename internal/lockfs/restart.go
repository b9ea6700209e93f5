package lockfs

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/scanorder"
)

// The kernel splits a system call into lookups and a final request, and decides part of the result in between. Another
// node can change a name meanwhile. ESTALE makes the kernel release its locks and restart the call, but only once: a
// second ESTALE reaches the program. This file tracks the calls by thread ID (journal/mount-names.md).

const (
	// callRetention is how long the record of an idle thread is kept, at least.
	callRetention = 30 * time.Second
	// restartTimeout is how long a restart is assumed to last.
	restartTimeout = time.Second
	// maxWalkLookupCount is the number of lookups for which a restart is assumed to last if it is slower than that.
	maxWalkLookupCount = 32
	// maxRestartLookupCount is the number of lookups of one name after which a restart must have ended. The kernel
	// sends up to two for each of the two paths of a rename.
	maxRestartLookupCount = 4
)

// lookupResult is what the kernel was told about a name.
type lookupResult struct {
	entryName
	child   *node // nil if the name did not exist
	isAlias bool
}

// restart describes a request that was answered with ESTALE.
type restart struct {
	// names has one name, or the two of a rename.
	names []entryName
	// isCreation is set for an open with O_CREAT, and removesLast if the request unlinks the last of names.
	isCreation, removesLast bool
	// hidesLast makes the lookup of the last of names fail, so that the kernel leaves the check of its existence to
	// the source.
	hidesLast bool
	// isGuessed is set if the call may instead be a rename of the last of names to any other.
	isGuessed bool
	// isFromLookup is set if the request was a lookup, until the kernel repeats that at once, as it does after a revalidation.
	isFromLookup bool
	// prepare, if set, runs before the next request of the thread, if the thread then holds no lock of the kernel.
	prepare     func(from caller)
	lookupCount int
}

// systemCall is what is known about the current call of one thread. Only that thread's requests use it. FUSE does not
// report the end of a call, so it may describe an earlier one.
type systemCall struct {
	mutex sync.Mutex
	// lookups has the last two distinct names, the latest first.
	lookups [2]lookupResult
	// lookupTime is the start of the latest.
	lookupTime time.Time
	restart    *restart
	// staleTarget and retainedAccess are set by retainAccess.
	staleTarget    *node
	retainedAccess *retainedAccess
	// staleTime is when the thread last got an ESTALE that restart does not describe.
	staleTime time.Time
	// remainingLookupCount counts down from maxWalkLookupCount after staleTime.
	remainingLookupCount int
	// unpinRetained ends the pins that last until the final request.
	unpinRetained []func()
	isUsed        atomic.Bool
	detector      scanorder.Detector
}

// callTable has the systemCall of each thread.
type callTable struct{ byThreadID sync.Map }

// findCall returns nil if the thread has no record.
func (t *callTable) findCall(threadID uint32) *systemCall {
	value, _ := t.byThreadID.Load(threadID)
	call, _ := value.(*systemCall)
	return call
}

func (t *callTable) getCall(threadID uint32) *systemCall {
	if threadID == 0 { // Threads outside this PID namespace cannot be told apart, and so are never restarted.
		return &systemCall{remainingLookupCount: 1}
	}
	call := t.findCall(threadID)
	if call == nil {
		call = new(systemCall)
		t.byThreadID.Store(threadID, call)
	}
	call.isUsed.Store(true)
	return call
}

// deleteIdleCalls deletes the records of the threads that have had no request since the previous call.
func (t *callTable) deleteIdleCalls(isWaiting map[uint32]bool) {
	for key := range t.byThreadID.Range {
		if threadID, _ := key.(uint32); !isWaiting[threadID] && !t.findCall(threadID).isUsed.Swap(false) {
			t.byThreadID.Delete(key)
		}
	}
}

// listReceivers returns the threads whose last lookup is selected.
func (t *callTable) listReceivers(isSelected func(lookupResult) bool) (replies []entryReply) {
	for key, value := range t.byThreadID.Range {
		threadID, _ := key.(uint32)
		if call, _ := value.(*systemCall); isSelected(call.getState().lastLookup) {
			replies = append(replies, entryReply{threadID: threadID})
		}
	}
	return replies
}

func (c *systemCall) recordLookup(result lookupResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if result.child != nil && !result.child.isDirectory() {
		c.detector.ObserveLookup(result.parent.id)
	}
	if c.lookups[0].entryName != result.entryName {
		c.lookups[1] = c.lookups[0]
	}
	c.lookups[0], c.remainingLookupCount = result, max(c.remainingLookupCount-1, 0)
	if c.restart == nil {
		return
	}
	c.restart.hidesLast = c.restart.hidesLast && result.child != nil // A missing name can end the call.
	if c.restart.isFirstName(result.entryName) {
		if c.restart.lookupCount++; c.restart.lookupCount > maxRestartLookupCount {
			c.restart = nil
		}
	}
}

// restoreLastLookup precedes the second search of one request, which must again see the thread's previous lookup.
func (c *systemCall) restoreLastLookup(previous lookupResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lookups[0] = previous
}

// findLookup returns what the thread was told about name. It has no result if the kernel used a cached entry.
func (c *systemCall) findLookup(name entryName) (result lookupResult, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, result := range c.lookups {
		if result.entryName == name {
			return result, true
		}
	}
	return result, false
}

// hasAliasOf reports whether one of the thread's last lookups has given an alias of target.
func (c *systemCall) hasAliasOf(target *node) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.lookups[:], func(result lookupResult) bool { return result.isAlias && result.child == target })
}

// callState is a copy of what a lookup needs from a systemCall.
type callState struct {
	// restart has no names unless the call may be restarting.
	restart    restart
	lastLookup lookupResult
	lookupTime time.Time
	wasStale   bool
	// hasRetainedAccess says that the restarted walk has run under the access locks of the request for staleTarget.
	hasRetainedAccess bool
	staleTarget       *node
}

// wasStale needs the mutex.
func (c *systemCall) wasStale() bool {
	return c.remainingLookupCount > 0 || time.Since(c.staleTime) < restartTimeout
}

func (c *systemCall) getState() callState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := callState{lastLookup: c.lookups[0], lookupTime: c.lookupTime, wasStale: c.wasStale(), staleTarget: c.staleTarget}
	state.hasRetainedAccess = c.retainedAccess != nil && c.retainedAccess.hold.Load() != nil
	if c.restart != nil {
		state.restart = *c.restart
	}
	return state
}

func (r restart) isFirstName(name entryName) bool { return len(r.names) > 0 && r.names[0] == name }

func (r restart) isLastName(name entryName) bool {
	return len(r.names) > 0 && r.names[len(r.names)-1] == name
}

// canRestart reports whether the kernel has certainly not restarted the call whose final request is for names.
func (s callState) canRestart(names ...entryName) bool {
	// The restarted walk can reach other directories. Once it has reached the same first one, another means a new call.
	isRepeated := slices.EqualFunc(s.restart.names, names, func(a, b entryName) bool { return a.name == b.name }) &&
		(s.restart.lookupCount == 0 || s.restart.isFirstName(names[0]))
	return !s.wasStale && !isRepeated && (!s.restart.isGuessed || !s.restart.isLastName(names[0]))
}

// startRestart returns the error with which the request must fail.
func (c *systemCall) startRestart(started restart) error {
	c.finish()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.restart = &started
	return unix.ESTALE
}

// recordStaleReply notes an ESTALE reply, and reports whether the call may have had one before.
func (c *systemCall) recordStaleReply() (isRepeated bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.restart != nil && c.restart.lookupCount == 0 {
		return false // It is the reply of startRestart.
	}
	isRepeated = c.wasStale() || c.restart != nil && c.restart.isCreation
	c.staleTime, c.remainingLookupCount = time.Now(), maxWalkLookupCount
	return isRepeated
}

// takePreparation returns restart.prepare, or nil, and clears it.
func (c *systemCall) takePreparation() (prepare func(caller)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.restart != nil {
		prepare, c.restart.prepare = c.restart.prepare, nil
	}
	return prepare
}

// prepareRestart is for a request that is part of a path walk if the call has just restarted.
func (t *callTable) prepareRestart(from caller) {
	if call := t.findCall(from.threadID); call != nil {
		if prepare := call.takePreparation(); prepare != nil {
			prepare(from)
		}
	}
}

// retainPins keeps pins until finish. The kernel may end the call without a final request, hence the timeout.
func (c *systemCall) retainPins(pins pinSet, timeout time.Duration) {
	c.retainUntilFinish(pins.unpinAll, timeout)
}

func (c *systemCall) retainUntilFinish(release func(), timeout time.Duration) {
	unpin := sync.OnceFunc(release)
	time.AfterFunc(timeout, unpin)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unpinRetained = append(c.unpinRetained, unpin); len(c.unpinRetained) > maxRestartLookupCount {
		c.unpinRetained[0]()
		c.unpinRetained = c.unpinRetained[1:]
	}
}

// retainedAccess is a hold that lasts through a restarted walk.
type retainedAccess struct {
	access accesslock.Access
	// hold is nil once it is released or taken.
	hold atomic.Pointer[accesslock.Hold]
}

// retainAccess keeps hold, which is for the present access of request, until finish or timeout.
func (c *systemCall) retainAccess(request *accessCall, hold *accesslock.Hold, timeout time.Duration) {
	retained := &retainedAccess{access: request.access}
	retained.hold.Store(hold)
	c.retainUntilFinish(func() {
		if hold := retained.hold.Swap(nil); hold != nil {
			hold.Release()
		}
	}, timeout)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.staleTarget, c.retainedAccess = cmp.Or(request.walked.target, c.staleTarget), retained
}

// takeAccess returns the hold of retainAccess if that is for access, and else nil.
func (c *systemCall) takeAccess(access *accesslock.Access) *accesslock.Hold {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.retainedAccess == nil || !c.retainedAccess.access.HasSameLocks(access) {
		return nil
	}
	return c.retainedAccess.hold.Swap(nil)
}

// startLookup precedes a lookup of name. It reports whether that repeats one whose ESTALE has not restarted the call yet.
func (c *systemCall) startLookup(name entryName) (isRepeated bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lookupTime = time.Now()
	if isRepeated = c.restart != nil && c.restart.isFromLookup && c.restart.prepare != nil && c.restart.isFirstName(name); isRepeated {
		c.restart.isFromLookup = false
	}
	return isRepeated
}

// forgetRestartedRequest keeps only the fact of the restart, after which the call may send other requests than before.
func (c *systemCall) forgetRestartedRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.restart, c.staleTime, c.remainingLookupCount = nil, time.Now(), maxWalkLookupCount
}

// releaseRetained ends the locks of retainUntilFinish early.
func (c *systemCall) releaseRetained() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, unpin := range c.unpinRetained {
		unpin()
	}
	c.unpinRetained, c.retainedAccess = nil, nil
}

// finish follows the final request of a call.
func (c *systemCall) finish() {
	c.releaseRetained()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lookups, c.restart, c.staleTarget = [2]lookupResult{}, nil, nil
	c.staleTime, c.remainingLookupCount = time.Time{}, 0
}

// callType classifies the system call in which a thread waits.
type callType uint8

const (
	// callUnknown is for io_uring, and for a thread that this process may not trace.
	callUnknown callType = iota
	callOther
	callChdir
	// callOpen is an open without O_CREAT.
	callOpen
	// callCreate is an open with O_CREAT.
	callCreate
	callRemove
	callRename
	callRenameNoReplace
)

// The numbers of x86-64. Other architectures lack these calls, and use the numbers for calls that look up no name.
const legacyRename, legacyRmdir, legacyUnlink = 82, 84, 87

// The opens of x86-64, and of its 32-bit programs. The 64-bit calls with the latter numbers have no path.
const legacyOpen, legacyCreat, i386Open, i386Creat, i386Openat = 2, 85, 5, 8, 295

// i386Renames are the calls of 32-bit programs. No 64-bit call with one of these numbers has a path, except a rename.
var i386Renames = []int{38, 302, 353}

// legacyCreations are the other calls of x86-64 that add a name.
var legacyCreations = []int{legacyMkdir, legacyLink, legacySymlink, legacyMknod}

// mayCreateName is false if the thread, which waits for a reply, is known to be in a call that adds no name to a directory.
func mayCreateName(threadID uint32) bool {
	number, arguments, isKnown := callerinfo.ReadCallArguments(threadID)
	kind := classifyCall(threadID, number, arguments)
	return !isKnown || !slices.Contains([]callType{callOther, callChdir, callOpen}, kind) ||
		slices.Contains([]int{unix.SYS_MKDIRAT, unix.SYS_LINKAT, unix.SYS_SYMLINKAT, unix.SYS_MKNODAT, unix.SYS_BIND}, number) ||
		runtime.GOARCH == "amd64" && slices.Contains(legacyCreations, number)
}

// readCallType examines a thread that waits for a reply.
func readCallType(threadID uint32) callType {
	number, arguments, isKnown := callerinfo.ReadCallArguments(threadID)
	if !isKnown {
		return callUnknown
	}
	return classifyCall(threadID, number, arguments)
}

func classifyCall(threadID uint32, number int, arguments [6]uint64) callType {
	const openFlagsIndex, legacyOpenFlagsIndex, renameFlagsIndex = 2, 1, 4
	hasFlag := func(index int, flag uint64) bool { return arguments[index]&flag != 0 }
	getOpenType := func(flags uint64) callType {
		if flags&unix.O_CREAT != 0 {
			return callCreate
		}
		return callOpen
	}
	if runtime.GOARCH == "amd64" {
		switch number {
		case legacyOpen, i386Open:
			return getOpenType(arguments[legacyOpenFlagsIndex])
		case legacyCreat, i386Creat:
			return callCreate
		case i386Openat:
			number = unix.SYS_OPENAT
		}
	}
	switch number {
	case unix.SYS_CHDIR:
		return callChdir
	case unix.SYS_OPENAT:
		return getOpenType(arguments[openFlagsIndex])
	case unix.SYS_OPENAT2:
		if flags := (callerinfo.TransferCall{}).ReadWords(threadID, arguments[openFlagsIndex], 1); len(flags) == 1 {
			return getOpenType(flags[0])
		}
		return callUnknown
	case unix.SYS_RENAMEAT2:
		if hasFlag(renameFlagsIndex, unix.RENAME_NOREPLACE) {
			return callRenameNoReplace
		}
		return callRename
	case unix.SYS_RENAMEAT, legacyRename:
		return callRename
	case unix.SYS_UNLINKAT, legacyRmdir, legacyUnlink:
		return callRemove
	case unix.SYS_IO_URING_ENTER, unix.SYS_IO_URING_SETUP:
		return callUnknown
	}
	if slices.Contains(i386Renames, number) {
		return callRename
	}
	return callOther
}
