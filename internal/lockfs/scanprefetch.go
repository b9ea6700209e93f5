package lockfs

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/scanorder"
)

// The first lookup of a file waits for its locks. If a program visits the files of a directory in order, as `ls -l`, rsync
// and git do, the mount requests those of the next files meanwhile. Outside the primary site that wait is much longer, so there the
// first lookup requests the locks of a whole directory.

const (
	// scanTimeout is how long the record of a directory outlasts its last lookup.
	scanTimeout = 2 * time.Second
	// These bound the memory of the records.
	maxScanCount          = 256
	maxScanEntryCount     = 1 << 17
	maxAllScansEntryCount = 2 * maxScanEntryCount
	// maxUnlistedScanBytes bounds the size of a directory that is read although no program has listed it.
	maxUnlistedScanBytes = 64 << 10
	// maxWholeDirectoryCount bounds the entries of a directory that a remote site prefetches as a whole.
	maxWholeDirectoryCount = 1024
	// maxFetchCount bounds the concurrent requests of prefetchAttributes.
	maxFetchCount = 8
	// scanBatchSize is the number of files for which the directory's lock stays pinned.
	scanBatchSize = 32
	// scanCacheDivisor keeps the prefetched files from evicting each other.
	scanCacheDivisor = 8
)

// scanPrefetcher finds the scans among the lookups.
type scanPrefetcher struct {
	fs           *fileSystem
	isRemoteSite atomic.Bool
	// fetchSemaphore has an element for each running prefetchAttributes.
	fetchSemaphore chan struct{}
	// mutex guards the fields below and the records. It is not held together with fileSystem.mutex.
	mutex       sync.Mutex
	byDirectory map[*node]*directoryScan
	entryCount  int
}

// directoryScan has the recent lookups in one directory of files that were not cached.
type directoryScan struct {
	samples [scanorder.SampleCount]string
	// lookupCount must reach nextAttemptCount before the next attempt to recognize an order, which reads the directory.
	lookupCount, nextAttemptCount int
	lookupTime                    time.Time
	// order is nil unless the last lookups have followed one, through entryCount entries.
	order      *scanorder.Scan
	entryCount int
	// previousChild is the file of the lookup before the last.
	previousChild, lastChild *node
	isRunning                bool
	// isComplete says that the locks of all entries have been requested.
	isComplete bool
}

// observeLookup follows the lookup of child, which has no locks or only prefetched ones. The caller has a reference to the parent.
func (p *scanPrefetcher) observeLookup(name entryName, child *node, user fuse.Caller) {
	p.mutex.Lock()
	scan := p.byDirectory[name.parent]
	if scan == nil && len(p.byDirectory) < maxScanCount {
		scan = &directoryScan{nextAttemptCount: scanorder.SampleCount}
		p.byDirectory[name.parent] = scan
	}
	if scan == nil || scan.lastChild == child || scan.isComplete {
		p.mutex.Unlock()
		return
	}
	copy(scan.samples[:], scan.samples[1:])
	scan.samples[len(scan.samples)-1], scan.lookupTime = name.name, time.Now()
	scan.previousChild, scan.lastChild = scan.lastChild, child
	if scan.lookupCount++; scan.order != nil && !scan.order.Advance(name.name) {
		p.setOrder(scan, nil, 0)
	}
	var names []string
	isWhole := scan.lookupCount == 1 && p.isRemoteSite.Load()
	mustRecognize := scan.order == nil && scan.lookupCount >= scan.nextAttemptCount
	if !scan.isRunning && scan.order != nil {
		names = scan.order.TakeNames(p.fs.maxIdleCount / scanCacheDivisor)
	}
	mustRun := !scan.isRunning && (isWhole || mustRecognize || len(names) > 0)
	scan.isRunning = scan.isRunning || mustRun
	p.mutex.Unlock()
	if mustRun {
		p.fs.startWithReference(name.parent, func() { p.fs.gate.runTask(func() { p.runScan(name.parent, scan, names, isWhole, user) }) })
	}
}

// setOrder needs the mutex.
func (p *scanPrefetcher) setOrder(scan *directoryScan, order *scanorder.Scan, entryCount int) {
	p.entryCount -= scan.entryCount
	if order == nil || p.entryCount+entryCount > maxAllScansEntryCount {
		order, entryCount, scan.nextAttemptCount = nil, 0, 4*scan.lookupCount
	}
	scan.order, scan.entryCount = order, entryCount
	p.entryCount += entryCount
}

// runScan prefetches names. If there are none, it takes all of directory if isWhole, and otherwise tries to recognize the order.
func (p *scanPrefetcher) runScan(directory *node, scan *directoryScan, names []string, isWhole bool, caller fuse.Caller) {
	fs, user := p.fs, credentials{}
	if fs.source.isNFS {
		user = fs.readCredentials(caller)
	}
	isComplete := false
	_ = user.run(func() error { // The lookups report any failure.
		if isWhole {
			names = p.listSmallDirectory(directory)
			isComplete = len(names) > 0
		} else if len(names) == 0 {
			names = p.recognizeOrder(directory, scan)
		}
		p.mutex.Lock()
		previous := scan.previousChild
		p.mutex.Unlock()
		fs.mutex.Lock()
		opensFiles := isWhole || previous.wasOpened
		fs.mutex.Unlock()
		for len(names) > 0 && fs.prefetchFiles(directory, names[:min(len(names), scanBatchSize)], opensFiles, &user) {
			names = names[min(len(names), scanBatchSize):]
		}
		return nil
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	scan.isRunning, scan.isComplete = false, isComplete && len(names) == 0
}

// listSmallDirectory returns the names in directory, or none if they are too many to prefetch.
func (p *scanPrefetcher) listSmallDirectory(directory *node) (names []string) {
	maxCount := min(maxWholeDirectoryCount, p.fs.maxIdleCount/scanCacheDivisor)
	if entries := p.listEntries(directory, maxCount+1); len(entries) <= maxCount {
		for _, entry := range entries {
			names = append(names, entry.Name)
		}
	}
	return names
}

// listEntries returns the first maxCount entries of directory, as far as it can read them under a cached lock that no other node needs.
// Without the lock, an NFS client could cache a listing from between two changes that leave the same change time.
func (p *scanPrefetcher) listEntries(directory *node, maxCount int) (entries []scanorder.Entry) {
	fs, required := p.fs, claimMeta(directory, loftlock.PR)
	pins, isPinned := fs.tryPinLocks(required)
	defer pins.unpinAll()
	fs.mutex.Lock()
	isListed := directory.wasListed
	fs.mutex.Unlock()
	var stat unix.Statx_t
	if !isPinned || !isListed && (readStat(directory.descriptor, "", &stat) != nil || stat.Size > maxUnlistedScanBytes) {
		return nil
	}
	_ = visitDirectoryEntries(directory.getPath()+"/.", func(entry fuse.DirEntry) (mustContinue bool) { // A part is useful too.
		entries = append(entries, scanorder.Entry{Name: entry.Name, Inode: entry.Ino})
		pin, isRetained := fs.getLock(required.lockKey).PinCached(required.mode)
		if isRetained {
			pin.Unpin()
		}
		return isRetained && len(entries) < maxCount
	})
	return entries
}

// recognizeOrder returns the first names to prefetch.
func (p *scanPrefetcher) recognizeOrder(directory *node, scan *directoryScan) (names []string) {
	entries := p.listEntries(directory, maxScanEntryCount)
	p.mutex.Lock()
	samples := scan.samples
	p.mutex.Unlock()
	order := scanorder.Recognize(entries, samples)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if order != nil && scan.samples != samples {
		order.SkipTo(scan.samples[len(samples)-1])
	}
	if p.setOrder(scan, order, len(entries)); scan.order == nil {
		return nil
	}
	return order.TakeNames(p.fs.maxIdleCount / scanCacheDivisor)
}

// isScanning reports whether the lookups in directory follow a recognized order, or need no further prefetch.
func (p *scanPrefetcher) isScanning(directory *node) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	scan := p.byDirectory[directory]
	return scan != nil && (scan.order != nil || scan.isComplete)
}

// deleteIdleScans applies scanTimeout.
func (p *scanPrefetcher) deleteIdleScans() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for directory, scan := range p.byDirectory {
		if !scan.isRunning && time.Since(scan.lookupTime) > scanTimeout {
			p.setOrder(scan, nil, 0)
			delete(p.byDirectory, directory)
		}
	}
}

// isUncached reports whether a lookup of child would wait for its locks, or would have without a prefetch.
func (fs *fileSystem) isUncached(child *node) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	entry := child.locks[metaSlot].Load()
	return child.isPrefetched || entry == nil || entry.Mode() == loftlock.NoMode
}
