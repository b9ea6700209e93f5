package lockfs

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// An NFS client asks its server again after a timeout, and at each open. But a file cannot change while this node holds its
// meta and write locks in PR. So the mount trusts the answers that it has got under those locks (journal/mount-speed.md).

const (
	// trustTimeout bounds the time for which a change that has bypassed the mounts stays invisible.
	trustTimeout = 10 * time.Minute
	// maxTrustedReaderCount bounds sourceTrust.readerHashes.
	maxTrustedReaderCount = 8
)

// commonAttributeNames are the extended attributes that permission checks and `ls -l` request.
var commonAttributeNames = []string{accessACLName, aclNamePrefix + "default", "security.selinux"}

var credentialSeed = maphash.MakeSeed()

// sourceTrust has the server's answers for a file since a fetch of its attributes. fileSystem.mutex guards the fields after
// deadline. A record is never trusted again once it is no longer that of its node.
type sourceTrust struct {
	// deadline is in boot time.
	deadline time.Duration
	// absentAttributes has a bit for each of commonAttributeNames that the file lacks.
	absentAttributes uint8
	// readerHashes identify the credentials with which an open for reading has succeeded.
	readerHashes []uint64
	// deferredHandles have not opened the source.
	deferredHandles []*handle
}

// getTrust returns nil unless the server's earlier answers are current.
func (n *node) getTrust() *sourceTrust {
	if n.source == nil {
		return nil
	}
	if trust := n.source.trust.Load(); trust != nil && boottime.Now() < trust.deadline {
		return trust
	}
	return nil
}

// getStatFlags keeps NFS from asking its server for attributes that are trusted.
func (n *node) getStatFlags() int {
	if n.getTrust() != nil {
		return unix.AT_STATX_DONT_SYNC
	}
	return 0
}

// getTrustedSize returns unknownSize unless the NFS client's size is current.
func (n *node) getTrustedSize() int64 {
	var stat unix.Statx_t
	if n.getTrust() == nil || readStatWithFlags(n.descriptor, "", unix.AT_STATX_DONT_SYNC, &stat) != nil {
		return unknownSize
	}
	return int64(stat.Size)
}

// canTrust reports whether the node's lock modes rule out a change of target. A directory keeps the client's own timeouts, and
// so shows the files that another program has added on the server.
func canTrust(target *node) bool {
	return !target.isDirectory() && !slices.ContainsFunc(claimAttributes(target), func(required claim) bool {
		entry := target.locks[required.slot].Load()
		return entry == nil || entry.Mode() != loftlock.PR
	})
}

// startTrust follows a fetch of the attributes of target, during which the caller has pinned claimAttributes.
func (fs *fileSystem) startTrust(target *node) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if !canTrust(target) {
		return
	}
	trust := &sourceTrust{deadline: boottime.Now() + trustTimeout}
	if expired := target.source.trust.Swap(trust); expired != nil {
		trust.deferredHandles = expired.deferredHandles
	}
}

// endTrust precedes each use of an attribute lock of target in EX, and each release. The deferred handles then open the source,
// which a new mode or name could prevent later.
func (fs *fileSystem) endTrust(target *node) {
	if target.source == nil {
		return
	}
	var handles []*handle
	fs.mutex.Lock()
	if trust := target.source.trust.Swap(nil); trust != nil {
		handles = trust.deferredHandles
	}
	fs.mutex.Unlock()
	if len(handles) == 0 {
		return
	}
	finished := make(chan struct{})
	go fs.gate.runCounted(true, func() {
		defer close(finished)
		for _, opened := range handles {
			_, _ = fs.getHandleDescriptor(opened) // The next read repeats the open, and reports its failure.
		}
	})
	select {
	case <-finished:
	case <-time.After(reopenTimeout):
	}
}

// withAbsentAttributes runs read for the extended attribute name of target, unless the server has already answered ENODATA.
// read reports whether that error holds for every caller. The caller has pinned the meta lock.
func (fs *fileSystem) withAbsentAttributes(target *node, name string, read func() (isAbsent bool, err error)) error {
	trust, index := target.getTrust(), slices.Index(commonAttributeNames, name)
	if trust == nil || index < 0 {
		_, err := read()
		return err
	}
	fs.mutex.Lock()
	isAbsent := trust.absentAttributes&(1<<index) != 0
	fs.mutex.Unlock()
	if isAbsent {
		return unix.ENODATA
	}
	isAbsent, err := read()
	if isAbsent {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		trust.absentAttributes |= 1 << index
	}
	return err
}

func (c credentials) computeHash() uint64 {
	encoded := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, c.Uid), c.Gid)
	for _, groupID := range c.groupIDs {
		encoded = binary.NativeEndian.AppendUint32(encoded, uint32(groupID))
	}
	return maphash.Bytes(credentialSeed, encoded)
}

// openUnlessTrusted sets the descriptor of opened, which is read-only, or defers that if the server has let user read the file.
func (fs *fileSystem) openUnlessTrusted(opened *handle, trust *sourceTrust, user credentials) (err error) {
	target, hash := opened.node, user.computeHash()
	fs.mutex.Lock()
	isDeferred := target.source.trust.Load() == trust && target.cache.hasPages && slices.Contains(trust.readerHashes, hash)
	if isDeferred {
		opened.deferred = &deferredOpen{flags: unix.O_RDONLY | fs.source.getOpenFlags(), user: user}
		target.addDeferredHandle(opened)
	}
	fs.mutex.Unlock()
	if isDeferred {
		return nil
	}
	if opened.descriptor, err = fs.openDescriptor(target, unix.O_RDONLY); err != nil {
		return err
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if len(trust.readerHashes) < maxTrustedReaderCount && !slices.Contains(trust.readerHashes, hash) {
		trust.readerHashes = append(trust.readerHashes, hash)
	}
	return nil
}

// addDeferredHandle needs fileSystem.mutex.
func (n *node) addDeferredHandle(opened *handle) {
	n.source.trust.CompareAndSwap(nil, new(sourceTrust)) // A successor has no trust yet.
	trust := n.source.trust.Load()
	trust.deferredHandles = append(trust.deferredHandles, opened)
}

// removeDeferredHandle needs fileSystem.mutex.
func (n *node) removeDeferredHandle(opened *handle) {
	if n.source == nil {
		return
	}
	if trust := n.source.trust.Load(); trust != nil {
		trust.deferredHandles = slices.DeleteFunc(trust.deferredHandles, func(other *handle) bool { return other == opened })
	}
}
