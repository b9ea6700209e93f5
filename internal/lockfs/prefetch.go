package lockfs

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// prefetchFrameCount is how many frames ahead of a reader the locks are requested.
const prefetchFrameCount = 2

// prefetchNextFrames requests the read locks of the files that follow name in
// parent, so that playback does not wait for a round trip per frame. It uses
// try-locks, which do not disturb a node that is writing those frames.
func (p *scanPrefetcher) prefetchNextFrames(parent *node, name string) {
	name, isFrame := getNextFrameName(name)
	if !isFrame || p.isScanning(parent) || p.fs.nodes.referenceWithDescriptor(parent, 0) != nil {
		return
	}
	defer p.fs.nodes.dropReference(parent)
	var names []string
	for range prefetchFrameCount {
		names = append(names, name)
		name, _ = getNextFrameName(name)
	}
	p.prefetchFiles(parent, names, true, nil)
}

// prefetchFiles sends try-locks for the lookups of names in parent, and if willOpen also for reading the files. It stops at
// a missing name, or if the lock of parent is not cached. The caller has a reference to parent. user is set in a scan, whose thread acts as that user.
func (p *scanPrefetcher) prefetchFiles(parent *node, names []string, willOpen bool, user *credentials) (isComplete bool) {
	fs := p.fs
	pins, isPinned := fs.locks.tryPinLocks(claimMeta(parent, loftlock.CR))
	if !isPinned {
		return false
	}
	defer pins.unpinAll()
	var claims []claim
	var children []*node
	isComplete = true
	for _, name := range names {
		if fs.source.isHiddenName(name) {
			continue
		}
		child, err := fs.nodes.peekChild(parent, name, new(unix.Statx_t))
		if isComplete = err == nil; !isComplete {
			break
		}
		defer fs.nodes.dropReference(child)
		if child.isDirectory() && user != nil {
			fs.moves.startWatch(child, *user) // Its first lookup would wait for that.
		}
		if claims = p.appendLookupClaims(claims, parent, child); willOpen && child.isRegular() {
			claims = append(claims, claimOpen(child, false))
		}
		children = append(children, child)
	}
	fs.locks.requestLocks(claims, (*lockcache.Entry).Prefetch)
	for _, child := range children {
		switch {
		case user == nil:
		case child.isDirectory() && (willOpen || p.isRemoteSite.Load()):
			go fs.gate.runTask(func() { p.prefetchAccessLocks(child) })
		case !child.isDirectory() && fs.source.isNFS:
			fs.advisory.startWithReference(child, func() { p.prefetchAttributes(child, *user) })
		}
	}
	return isComplete
}

// appendLookupClaims appends the locks that a lookup of child would request, and keeps child cached until that lookup.
func (p *scanPrefetcher) appendLookupClaims(claims []claim, parent, child *node) []claim {
	p.fs.mutex.Lock()
	defer p.fs.mutex.Unlock()
	if child.isPrefetched = child.lookupCount == 0; !isEntryContended(parent, child) {
		claims = append(claims, claimName(child, loftlock.PR))
	}
	return append(claims, claimAttributes(child)...)
}

// prefetchAccessLocks caches the access locks with which a program lists directory and reads its files.
func (p *scanPrefetcher) prefetchAccessLocks(directory *node) {
	fs := p.fs
	call := accessCall{enforcer: &enforcer{fileSystem: fs}}
	fs.mutex.Lock()
	call.addFile(entryName{directory, "."})
	fs.mutex.Unlock()
	ctx, cancel := context.WithTimeout(fs.lifetime, scanTimeout)
	defer cancel()
	if hold, err := fs.accessLocks.TryHold(ctx, call.access); err == nil {
		hold.Release()
	}
}

// prefetchAttributes fetches from an NFS server what the lookup and the permission check of file need, once its locks have arrived.
func (p *scanPrefetcher) prefetchAttributes(file *node, user credentials) {
	fs := p.fs
	if file.getTrust() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(fs.lifetime, scanTimeout)
	defer cancel()
	select {
	case p.fetchSemaphore <- struct{}{}:
		defer func() { <-p.fetchSemaphore }()
	case <-ctx.Done():
		return
	}
	claims := claimAttributes(file)
	for _, required := range claims {
		fs.locks.getLock(required.lockKey).WaitForRequest(ctx)
	}
	fs.gate.runTask(func() {
		_ = user.run(func() error { // The program's own requests report any failure.
			pins, isPinned := fs.locks.tryPinLocks(claims...)
			defer pins.unpinAll()
			if !isPinned || !file.isRegular() {
				return nil
			}
			return fs.withAbsentAttributes(file, accessACLName, func() (isAbsent bool, err error) {
				_, err = fs.source.readExtendedAttribute(file, accessACLName, nil)
				return errors.Is(err, unix.ENODATA), err
			})
		})
	})
}

// getNextFrameName increments the last run of two or more digits in name.
func getNextFrameName(name string) (nextName string, isFrame bool) {
	isDigit := func(index int) bool { return index >= 0 && name[index] >= '0' && name[index] <= '9' }
	index := len(name) - 1
	for index > 0 && (!isDigit(index) || !isDigit(index-1)) {
		index--
	}
	if index <= 0 {
		return "", false
	}
	next := []byte(name)
	for ; isDigit(index); index-- {
		if next[index] != '9' {
			next[index]++
			return string(next), true
		}
		next[index] = '0'
	}
	return name[:index+1] + "1" + string(next[index+1:]), true
}
