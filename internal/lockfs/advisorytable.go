package lockfs

import (
	"context"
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

// advisoryLock is one owner's lock on one file. Each has its own cluster lock,
// so local and remote owners wait in one queue.
type advisoryLock struct {
	node    *node
	owner   advisoryOwner
	session *session
	// semaphore serializes the owner's requests. A release does not take it.
	semaphore chan struct{}

	// The fields below are guarded by advisoryTable.mutex.
	lock     *loftlock.Lock // nil if none is held
	handleID uint64
	// useCount is the number of requests and unconfirmed releases.
	useCount int
}

// advisoryFile holds the advisory locks of one node.
type advisoryFile struct {
	locks map[advisoryOwner]*advisoryLock
	// closeAnnounced and cancelAnnouncement are nil before announceClose.
	closeAnnounced     <-chan struct{}
	cancelAnnouncement context.CancelFunc
}

// advisoryTable holds the files that have advisory locks or requests.
type advisoryTable struct {
	// mutex also orders the messages that tell the daemon who holds which lock.
	mutex     sync.Mutex
	files     map[*node]*advisoryFile
	heldCount int
}

func (t *advisoryTable) getHeldCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.heldCount
}

func (t *advisoryTable) listLockedInodes() (inodes []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for target, file := range t.files {
		for _, state := range file.locks {
			if state.lock != nil {
				inodes = append(inodes, target.inode)
				break
			}
		}
	}
	return inodes
}

// getHeldLock returns the lock of owner on target, or nil, and the handle through which it was last changed.
func (t *advisoryTable) getHeldLock(target *node, owner advisoryOwner) (lock *loftlock.Lock, handleID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if file := t.files[target]; file != nil && file.locks[owner] != nil {
		return file.locks[owner].lock, file.locks[owner].handleID
	}
	return nil, 0
}

// referenceAdvisoryLock returns the state of the request's owner, which the caller passes to dropAdvisoryLock.
func (fs *fileSystem) referenceAdvisoryLock(request advisoryRequest) *advisoryLock {
	table := &fs.advisory
	table.mutex.Lock()
	defer table.mutex.Unlock()
	file := table.files[request.node]
	if file == nil {
		file = &advisoryFile{locks: map[advisoryOwner]*advisoryLock{}}
		table.files[request.node] = file
	}
	state := file.locks[request.owner]
	if state == nil {
		state = &advisoryLock{
			node: request.node, owner: request.owner, handleID: request.handleID,
			session: fs.daemon.referenceSession(fs.lifetime, request.pid), semaphore: make(chan struct{}, 1),
		}
		file.locks[request.owner] = state
	}
	state.useCount++
	return state
}

func (fs *fileSystem) dropAdvisoryLock(state *advisoryLock) {
	table := &fs.advisory
	table.mutex.Lock()
	defer table.mutex.Unlock()
	state.useCount--
	if state.useCount > 0 || state.lock != nil {
		return
	}
	fs.daemon.dropSession(state.session)
	file := table.files[state.node]
	delete(file.locks, state.owner)
	if len(file.locks) > 0 {
		return
	}
	delete(table.files, state.node)
	if file.cancelAnnouncement != nil {
		file.cancelAnnouncement()
	}
}

// recordGrant makes lock, which replaces previous, the lock of state. It tells the daemon, which keeps the lock if this
// process ends. It returns ErrReleased if previous was released meanwhile.
func (fs *fileSystem) recordGrant(state *advisoryLock, previous, lock *loftlock.Lock, handleID uint64) error {
	fs.advisory.mutex.Lock()
	defer fs.advisory.mutex.Unlock()
	switch {
	case state.lock != previous:
		return loftlock.ErrReleased
	case previous == nil:
		fs.advisory.heldCount++
	case state.handleID == handleID:
		return nil
	}
	state.lock, state.handleID = lock, handleID
	return fs.daemon.link.Send(mountlink.Message{Retain: &mountlink.Holder{
		Lock: mountlink.LockID{Session: state.session.ID, Handle: lock.Handle()},
		Owner: fusedev.LockOwner{NodeID: state.node.id, FileHandle: handleID, ID: state.owner.id,
			IsFlock: state.owner.isFlock},
		Inode: state.node.inode,
	}})
}

func (fs *fileSystem) releaseOwnerLock(from caller, target *node, owner advisoryOwner) {
	fs.releaseAdvisoryLocks(from, target, func(state *advisoryLock) bool { return state.owner == owner })
}

// releaseAdvisoryLocks releases the selected locks on target, and returns once other nodes would see that.
func (fs *fileSystem) releaseAdvisoryLocks(from caller, target *node, isSelected func(*advisoryLock) bool) {
	released := map[*advisoryLock]*loftlock.Lock{}
	fs.advisory.mutex.Lock()
	if file := fs.advisory.files[target]; file != nil {
		for _, state := range file.locks {
			if state.lock == nil || !isSelected(state) {
				continue
			}
			forgotten := mountlink.LockID{Session: state.session.ID, Handle: state.lock.Handle()}
			_ = fs.daemon.link.Send(mountlink.Message{Forget: &forgotten}) // It fails if the lock is lost.
			released[state], state.lock = state.lock, nil
			state.useCount++
			fs.advisory.heldCount--
		}
	}
	fs.advisory.mutex.Unlock()
	for state, lock := range released {
		ctx, cancel := from.newContext(fs.lifetime, false)
		_ = lock.Unlock(ctx) // After any error the lock is released or lost.
		cancel()
		fs.dropAdvisoryLock(state)
	}
}
