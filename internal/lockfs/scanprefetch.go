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
// first lookup requests the locks of a whole directory. It does so everywhere if the thread has visited most of its previous one.

const (
	// scanTimeout is how long the record of a directory outlasts its last lookup.
	scanTimeout = 2 * time.Second
	// These bound the memory of the records.
	maxScanCount          = 256
	maxScanEntryCount     = 1 << 17
	maxAllScansEntryCount = 2 * maxScanEntryCount
	// maxUnlistedScanBytes bounds the size of a directory that is read although no program has listed it.
	maxUnlistedScanBytes = 64 << 10
	// maxWholeDirectoryCount bounds the entries of a directory that is prefetched as a whole.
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
	// lastFileScan has the last lookup of a file, which was by lastThreadID.
	lastFileScan *directoryScan
	lastThreadID uint32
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
	// wholeCount is the number of entries if the locks of all have been requested, and else zero.
	wholeCount int
}

// isMostlyVisited needs the mutex. s may be nil.
func (s *directoryScan) isMostlyVisited() bool {
	if s == nil || s.lookupCount < scanorder.SampleCount {
		return false
	}
	knownCount := max(s.entryCount, s.wholeCount)
	return knownCount > 0 && 2*s.lookupCount >= knownCount
}

// observeLookup follows the lookup of child, which has no locks or only prefetched ones. The caller has a reference to the parent.
func (p *scanPrefetcher) observeLookup(name entryName, child *node, user fuse.Caller) {
	p.mutex.Lock()
	scan := p.byDirectory[name.parent]
	if scan == nil && len(p.byDirectory) < maxScanCount {
		scan = &directoryScan{nextAttemptCount: scanorder.SampleCount}
		p.byDirectory[name.parent] = scan
	}
	if scan == nil || scan.lastChild == child {
		p.mutex.Unlock()
		return
	}
	copy(scan.samples[:], scan.samples[1:])
	scan.samples[len(scan.samples)-1], scan.lookupTime = name.name, time.Now()
	scan.previousChild, scan.lastChild = scan.lastChild, child
	if scan.lookupCount++; scan.order != nil && !scan.order.Advance(name.name) {
		p.setOrder(scan, nil, 0)
	}
	next := scanStep{directory: name.parent, caller: user, previousChild: scan.previousChild}
	if previous := p.lastFileScan; scan.lookupCount == 1 && user.Pid == p.lastThreadID && previous.isMostlyVisited() {
		next.isWhole, next.previousChild = true, previous.previousChild
	}
	if scan.lookupCount == 1 && p.isRemoteSite.Load() {
		next.isWhole, next.previousChild = true, nil
	}
	if !child.isDirectory() {
		p.lastFileScan, p.lastThreadID = scan, user.Pid
	}
	mustRecognize := scan.order == nil && scan.wholeCount == 0 && scan.lookupCount >= scan.nextAttemptCount
	if !scan.isRunning && scan.order != nil {
		next.names = scan.order.TakeNames(p.fs.nodes.maxIdleCount / scanCacheDivisor)
	}
	mustRun := !scan.isRunning && (next.isWhole || mustRecognize || len(next.names) > 0)
	scan.isRunning = scan.isRunning || mustRun
	p.mutex.Unlock()
	if mustRun {
		p.fs.advisory.startWithReference(name.parent, func() { p.fs.gate.runTask(func() { p.runScan(scan, next) }) })
	}
}

// scanStep prefetches names. If there are none, it takes all of directory if isWhole, and otherwise tries to recognize the order.
type scanStep struct {
	directory *node
	names     []string
	isWhole   bool
	caller    fuse.Caller
	// previousChild shows whether the program opens its files. That is assumed if it is nil.
	previousChild *node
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

func (p *scanPrefetcher) runScan(scan *directoryScan, step scanStep) {
	fs, user, names, wholeCount := p.fs, credentials{}, step.names, 0
	if fs.source.isNFS {
		user = fs.readCredentials(step.caller)
	}
	_ = user.run(func() error { // The lookups report any failure.
		if step.isWhole {
			names = p.listSmallDirectory(step.directory)
			wholeCount = len(names)
		} else if len(names) == 0 {
			names = p.recognizeOrder(step.directory, scan)
		}
		fs.mutex.Lock()
		opensFiles := step.previousChild == nil || step.previousChild.wasOpened || step.previousChild.wasListed
		fs.mutex.Unlock()
		for len(names) > 0 && fs.scans.prefetchFiles(step.directory, names[:min(len(names), scanBatchSize)], opensFiles, &user) {
			names = names[min(len(names), scanBatchSize):]
		}
		return nil
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if scan.isRunning = false; len(names) == 0 {
		scan.wholeCount = wholeCount
	}
}

// listSmallDirectory returns the names in directory, or none if they are too many to prefetch.
func (p *scanPrefetcher) listSmallDirectory(directory *node) (names []string) {
	maxCount := min(maxWholeDirectoryCount, p.fs.nodes.maxIdleCount/scanCacheDivisor)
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
	pins, isPinned := fs.locks.tryPinLocks(required)
	defer pins.unpinAll()
	fs.mutex.Lock()
	isListed := directory.wasListed
	fs.mutex.Unlock()
	var stat unix.Statx_t
	if !isPinned || !isListed && (readStat(directory.descriptor, "", &stat) != nil || stat.Size > maxUnlistedScanBytes) {
		return nil
	}
	_ = visitDirectoryEntries(directory.getPath()+"/.", 0, func(entry fuse.DirEntry) (mustContinue bool) { // A part is useful too.
		entries = append(entries, scanorder.Entry{Name: entry.Name, Inode: entry.Ino})
		pin, isRetained := fs.locks.getLock(required.lockKey).PinCached(required.mode)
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
	return order.TakeNames(p.fs.nodes.maxIdleCount / scanCacheDivisor)
}

// isScanning reports whether the lookups in directory follow a recognized order, or need no further prefetch.
func (p *scanPrefetcher) isScanning(directory *node) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	scan := p.byDirectory[directory]
	return scan != nil && (scan.order != nil || scan.wholeCount > 0)
}

// deleteIdleScans applies scanTimeout.
func (p *scanPrefetcher) deleteIdleScans() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for directory, scan := range p.byDirectory {
		if !scan.isRunning && time.Since(scan.lookupTime) > scanTimeout {
			p.setOrder(scan, nil, 0)
			delete(p.byDirectory, directory)
			if p.lastFileScan == scan {
				p.lastFileScan = nil
			}
		}
	}
}

// isUncached reports whether a lookup of child would wait for its locks, or would have without a prefetch.
func (p *scanPrefetcher) isUncached(child *node) bool {
	p.fs.mutex.Lock()
	defer p.fs.mutex.Unlock()
	entry := child.locks[metaSlot].Load()
	return child.isPrefetched || entry == nil || entry.Mode() == loftlock.NoMode
}
