package lockfs

import (
	"context"
	"slices"
	"sync"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// advisoryOwner is an open file for flock and OFD locks, and a process for POSIX
// locks. As on a local file system, flock and fcntl locks do not interact.
//
// The kernel's ID for an open file is derived from its address, which the next open
// may reuse before the mount has heard of the close. flock therefore uses the handle's
// ID. An OFD lock cannot, because FUSE does not tell it from a POSIX lock.
type advisoryOwner struct {
	id      uint64
	isFlock bool
}

func (o advisoryOwner) owns(state *advisoryLock) bool { return state.owner == o }

// advisoryLock is what one owner holds on one file. Each has its own cluster locks,
// so local and remote owners wait in one queue.
type advisoryLock struct {
	node    *node
	owner   advisoryOwner
	session *session
	// semaphore serializes the flock requests. A release does not take it.
	semaphore chan struct{}
	// preemptions is read by the blocking request that has the semaphore, which then gives it up and starts again.
	preemptions chan struct{}
	// rangeOwnerID is unique among the file's owners.
	rangeOwnerID uint32

	// The fields below are guarded by advisoryTable.mutex.
	usesWALIndex bool
	lock         *loftlock.Lock       // the flock lock, if one is held
	lockspace    string               // of lock
	ranges       *loftlock.RangeOwner // set once, by the first fcntl request
	// upgrades has the upgrade lock of each call in waitForUpgrade.
	upgrades []*loftlock.Lock
	// requestedMode is that of the last flock request, until its release.
	requestedMode loftlock.Mode
	// handleID is the open file whose RELEASE ends the locks: that of the last granted request.
	handleID uint64
	// linkErr is set if the daemon could not be told of a range.
	linkErr error
	// heldCount is the number of cluster locks, and useCount that of requests and unconfirmed releases.
	heldCount, useCount int
}

// advisoryFile holds the advisory locks of one node.
type advisoryFile struct {
	locks []*advisoryLock // in ascending order of rangeOwnerID
	// recordIndex and recordErr are the constant results of lockRecord.addInode.
	recordIndex int
	recordErr   error
	// closeAnnounced and cancelAnnouncement are nil before announceClose.
	closeAnnounced     <-chan struct{}
	cancelAnnouncement context.CancelFunc
	// waitAnnounced and cancelWaitAnnouncement are valid while waiterCount is positive.
	waiterCount            int
	waitAnnounced          <-chan struct{}
	cancelWaitAnnouncement context.CancelFunc
}

// advisoryTable takes and releases the advisory locks, and holds the files that have such locks or requests.
type advisoryTable struct {
	fs *fileSystem
	// mutex also orders the messages that tell the daemon who holds which lock.
	mutex     sync.Mutex
	files     map[*node]*advisoryFile
	heldCount int
	record    lockRecord
	// interrupted has its own mutex.
	interrupted interruptedCalls
}

func (t *advisoryTable) getHeldCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.heldCount
}

// findHolder reports whether owner has a lock on target, and returns its handleID.
func (t *advisoryTable) findHolder(target *node, owner advisoryOwner) (isHolder bool, handleID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if file := t.files[target]; file != nil {
		if index := slices.IndexFunc(file.locks, owner.owns); index >= 0 {
			return file.locks[index].heldCount > 0, file.locks[index].handleID
		}
	}
	return false, 0
}

// addLock gives state the lowest unused rangeOwnerID, and returns its index.
func (f *advisoryFile) addLock(state *advisoryLock) (index int) {
	for index < len(f.locks) && f.locks[index].rangeOwnerID == uint32(index+1) {
		index++
	}
	state.rangeOwnerID = uint32(index + 1)
	f.locks = slices.Insert(f.locks, index, state)
	return index
}

// referenceAdvisoryLock returns the state of the request's owner, which the caller passes to dropAdvisoryLock
// even after an error.
func (t *advisoryTable) referenceAdvisoryLock(request advisoryRequest) (*advisoryLock, error) {
	fs := t.fs
	table := &fs.advisory
	table.mutex.Lock()
	defer table.mutex.Unlock()
	file := table.files[request.node]
	if file == nil {
		file = &advisoryFile{}
		file.recordIndex, file.recordErr = table.record.addInode(request.node.inode)
		table.files[request.node] = file
	}
	index := slices.IndexFunc(file.locks, request.owner.owns)
	if index < 0 {
		index = file.addLock(&advisoryLock{
			node: request.node, owner: request.owner,
			session: fs.daemon.referenceSession(fs.lifetime, request.pid, table.restoreHolders),
		})
		if request.owner.isFlock {
			file.locks[index].semaphore, file.locks[index].preemptions = make(chan struct{}, 1), make(chan struct{})
		}
	}
	state := file.locks[index]
	state.useCount++
	if state.heldCount == 0 {
		state.handleID = request.handleID // for sendRetain, which precedes the end of the request
	}
	return state, file.recordErr
}

// setHandle sets the handleID of owner on target, if it has a lock or a request there.
func (t *advisoryTable) setHandle(target *node, owner advisoryOwner, handleID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if file := t.files[target]; file != nil {
		if index := slices.IndexFunc(file.locks, owner.owns); index >= 0 {
			file.locks[index].handleID = handleID
		}
	}
}

// referenceHolders returns the selected states that have a lock on target. The caller passes each to dropAdvisoryLock.
func (t *advisoryTable) referenceHolders(target *node, isSelected func(*advisoryLock) bool) (holders []*advisoryLock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if file := t.files[target]; file != nil {
		for _, state := range file.locks {
			if state.heldCount > 0 && isSelected(state) {
				state.useCount++
				holders = append(holders, state)
			}
		}
	}
	return holders
}

func (t *advisoryTable) dropAdvisoryLock(state *advisoryLock) {
	table := &t.fs.advisory
	table.mutex.Lock()
	defer table.mutex.Unlock()
	state.useCount--
	if state.useCount > 0 || state.heldCount > 0 {
		return
	}
	t.fs.daemon.dropSession(state.session)
	file := table.files[state.node]
	file.locks = slices.DeleteFunc(file.locks, state.owner.owns)
	if len(file.locks) > 0 {
		return
	}
	delete(table.files, state.node)
	table.record.removeInode(file.recordIndex)
	if file.cancelAnnouncement != nil {
		file.cancelAnnouncement()
	}
}

func (t *advisoryTable) recordFlock(state *advisoryLock, lock *loftlock.Lock, lockspace string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state.lock, state.lockspace, state.heldCount = lock, lockspace, 1
	t.heldCount++
	return t.sendRetain(state, lock)
}

// takeFlock returns the flock lock of state, which the caller releases, or nil.
func (t *advisoryTable) takeFlock(state *advisoryLock) *loftlock.Lock {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lock := state.lock
	if lock != nil {
		state.session.sendForget(lock)
		state.lock, state.heldCount, state.requestedMode = nil, 0, loftlock.NoMode
		t.heldCount--
	}
	return lock
}

// sendForget undoes sendRetain. The caller holds advisoryTable.mutex.
func (s *session) sendForget(lock *loftlock.Lock) {
	forgotten := mountlink.LockID{Session: s.ID, Handle: lock.Handle()}
	delete(s.holders, lock)
	_ = s.link.Send(mountlink.Message{Forget: &forgotten}) // It fails if that daemon has exited.
}

// sendRetain makes the daemon keep lock if this process ends. The caller holds the mutex.
func (t *advisoryTable) sendRetain(state *advisoryLock, lock *loftlock.Lock) error {
	state.session.holders[lock] = mountlink.Holder{
		Owner: fusedev.LockOwner{NodeID: state.node.id, FileHandle: state.handleID, ID: state.owner.id,
			IsFlock: state.owner.isFlock},
		Inode: state.node.inode,
	}
	return ignoreClosedLink(state.session.sendHolder(lock))
}

// sendHolder sends the holder of lock with its current handle. The caller holds advisoryTable.mutex.
func (s *session) sendHolder(lock *loftlock.Lock) error {
	holder := s.holders[lock]
	holder.Lock = mountlink.LockID{Session: s.ID, Handle: lock.Handle()}
	return s.link.Send(mountlink.Message{Retain: &holder})
}

// restoreHolders sets the link of connected. After a resumption, it tells the new daemon of the holders.
func (t *advisoryTable) restoreHolders(connected *session, link *linkConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isNew := connected.link == nil
	if connected.link = link; isNew {
		return
	}
	for lock := range connected.holders {
		if connected.sendHolder(lock) != nil {
			return // The daemon then has the node fenced if this process ends.
		}
	}
	_ = link.Send(mountlink.Message{RestoredSession: &connected.ID}) // A failure has the same effect.
}

func (t *advisoryTable) releaseOwnerLock(from caller, target *node, owner advisoryOwner) {
	t.releaseAdvisoryLocks(from, target, owner.owns)
}

// releaseProcessLocks ends the POSIX locks of the process lockOwner, which has closed a descriptor of target. A lock
// that is granted later is for another descriptor, and must outlive the RELEASE of this one.
func (t *advisoryTable) releaseProcessLocks(from caller, target *node, lockOwner uint64) {
	owner := advisoryOwner{id: lockOwner}
	t.setHandle(target, owner, 0)
	t.releaseOwnerLock(from, target, owner)
}

// releaseAdvisoryLocks releases the selected locks on target, and returns once other nodes would see that.
func (t *advisoryTable) releaseAdvisoryLocks(from caller, target *node, isSelected func(*advisoryLock) bool) {
	for _, state := range t.referenceHolders(target, isSelected) {
		ctx, cancel := from.newContext(t.fs.lifetime, false)
		// After any error the locks are released or lost.
		if state.owner.isFlock {
			_ = t.takeFlock(state).Unlock(ctx)
		} else {
			_ = t.unlockRange(ctx, state, wholeFile)
		}
		cancel()
		t.dropAdvisoryLock(state)
	}
}
