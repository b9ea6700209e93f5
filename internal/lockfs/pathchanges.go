package lockfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// A change of names can bring one file under two path locks, or take a file from under the only name that its holder
// has for it. The mount refuses the first with EBUSY. For the second it takes another name on behalf of a holder
// whose job makes the change, and refuses otherwise (journal/path-changes.md).

// pathChange is one check. Its methods need the locks of the change, which keep path lookups of other nodes waiting.
type pathChange struct {
	fs   *fileSystem
	from caller
	// guarded is nil for a new symbolic link.
	guarded *guardedChange
	// processes caches the result of listProcesses.
	processes []int32
	// passedBarriers has the results of passBarriers.
	passedBarriers map[string]bool

	// The fields below belong to one attempt.
	changeLocks
	// proxies are taken before the change, and abandoned if it fails.
	proxies []*proxyLock
	// outdated has the proxies that the change makes unnecessary.
	outdated []*proxyLock
	// waitingRuns has the holders for which isWaitingRun has returned true.
	waitingRuns []loftlock.LockEntry
}

// move is a file that gets a name. source has no parent for a new link, and file is nil for a new symbolic link.
// destination has none for the removal of a directory, or of one of a file's several links.
type move struct {
	file                *node
	source, destination entryName
	// replaced is the file that had the name, or nil.
	replaced *node
}

// errUncovered refuses a change that would take a file from its writer. That may only be between two of its names.
var errUncovered = fmt.Errorf("the writer of a path lacks a name of the file: %w", unix.EBUSY)

const (
	// uncoveredTimeout ends the attempts after errUncovered. It is short, since the writer's next lookup waits for the change.
	uncoveredTimeout = 50 * time.Millisecond
	// maxAttemptDelay bounds the time between two attempts of a change.
	maxAttemptDelay = 100 * time.Millisecond
)

// run calls change unless one of moves, or the removal of one of removed, would give a file two holders.
// Elements of removed may be nil.
func (c *pathChange) run(moves []move, removed []*node, change func() error) (err error) {
	fs := c.fs
	if len(moves) == 0 && !slices.ContainsFunc(removed, func(target *node) bool { return isSymlink(target) || len(fs.proxies.listOfFile(target)) > 0 }) {
		return change()
	}
	ctx, cancel := c.from.newContext(fs.lifetime, false)
	defer cancel()
	c.passedBarriers = map[string]bool{}
	for startTime, delay := time.Now(), pathPollInterval; ; delay = min(2*delay, maxAttemptDelay) {
		c.changeLocks, c.proxies, c.outdated, c.waitingRuns = newChangeLocks(ctx, fs), nil, nil, nil
		err = c.checkChange(moves, removed)
		if err == nil {
			break
		}
		if c.endAttempt(false); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if errors.Is(err, unix.EBUSY) && c.passBarriers(c.passedBarriers) {
			continue
		} else if !errors.Is(err, unix.EBUSY) || !c.hasDoubt && (!errors.Is(err, errUncovered) || time.Since(startTime) > uncoveredTimeout) {
			return err
		}
		if sleepContext(ctx, delay/2+rand.N(delay/2)) != nil {
			return context.Cause(ctx)
		}
	}
	err = change()
	for _, target := range removed {
		var stat unix.Statx_t
		if proxies := fs.proxies.listOfFile(target); len(proxies) > 0 && (readStat(target.descriptor, "", &stat) != nil || stat.Nlink == 0) {
			c.outdated = append(c.outdated, proxies...)
		}
	}
	c.endAttempt(err == nil)
	return err
}

func (c *pathChange) checkChange(moves []move, removed []*node) error {
	for _, target := range removed {
		if !isSymlink(target) {
			continue
		} else if err := c.checkSymlinkRemoval(target); err != nil {
			return err
		}
	}
	for _, next := range moves {
		if err := c.checkMove(next); err != nil {
			return err
		} else if err := c.guarded.coverMove(c.ctx, next); err != nil {
			return err
		}
	}
	return nil
}

func (c *pathChange) endAttempt(isApplied bool) {
	c.unlockAll()
	c.fs.startProxies(c.proxies, isApplied)
	for _, proxy := range c.outdated {
		if isApplied {
			proxy.release()
		}
	}
}

// applyBesidePathLocks is apply within pathChange.run.
func (c *entryChange) applyBesidePathLocks() error {
	first, last := c.entries[0], c.getLast()
	var moves []move
	removed := []*node{c.getVictim()}
	if c.isRename() && first.child != nil && first.child != last.child {
		moves, removed = append(moves, move{first.child, first.entryName, last.entryName, last.child}), append(removed, first.child)
		if c.isExchange() && last.child != nil {
			moves, removed = append(moves, move{last.child, last.entryName, first.entryName, first.child}), append(removed, last.child)
		}
	}
	var stat unix.Statx_t
	if victim := removed[0]; victim != nil && !isSymlink(victim) && (victim.isDirectory() ||
		unix.Statx(victim.descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_NLINK, &stat) == nil && stat.Nlink > 1) {
		moves = append(moves, move{file: victim, source: last.entryName})
	}
	change := pathChange{fs: c.fs, from: c.from, guarded: c.guarded}
	return change.run(moves, removed, c.apply)
}

// addLink is run for change, which gives file another name. A nil file is a new symbolic link.
func (c *pathChange) addLink(file *node, name entryName, change func() error) error {
	return c.run([]move{{file: file, destination: name}}, nil, change)
}

func isSymlink(target *node) bool { return target != nil && target.fileType == unix.S_IFLNK }

func (c *pathChange) getResource(name string, kind loftlock.Kind) loftlock.Resource {
	return loftlock.Resource{Lockspace: c.fs.lockspace, Name: name, Kind: kind}
}

// getPathNames returns the names of the path of name in both families.
func (c *pathChange) getPathNames(name entryName) []string {
	c.fs.mutex.Lock()
	pathInMount := name.parent.buildPath() + "/" + name.name
	c.fs.mutex.Unlock()
	return []string{pathFamily + pathInMount, sourceFamily + path.Join("/", c.fs.source.pathInFileSystem, pathInMount)}
}

// isOwn reports whether holder is the caller's process or one of its ancestors.
func (c *pathChange) isOwn(holder loftlock.LockEntry) bool {
	if c.processes == nil {
		c.processes = listProcesses(c.from.threadID)
	}
	return holder.Node == c.fs.client.Node() && slices.Contains(c.processes, holder.PID)
}

func (c *pathChange) isSameJob(first, second loftlock.LockEntry) bool {
	return first.PID != 0 && first.Node == second.Node && first.PID == second.PID || c.isOwn(first) && c.isOwn(second)
}

// hasConflict reports whether one of first conflicts with one of second that belongs to another job.
func (c *pathChange) hasConflict(first, second []loftlock.LockEntry) bool {
	return slices.ContainsFunc(first, func(holder loftlock.LockEntry) bool {
		return slices.ContainsFunc(second, func(other loftlock.LockEntry) bool {
			return holder.Mode.ConflictsWith(other.Mode) && !c.isSameJob(holder, other)
		})
	})
}

// checkSymlinkRemoval admits only a writer's change of the link that is the last component of its path.
func (c *pathChange) checkSymlinkRemoval(link *node) error {
	target := c.getResource(resource.FormatLinkName(link.inode), loftlock.Open)
	if err := c.lockOrList(target); err != nil {
		return err
	}
	if _, isListed := c.dumps[target]; !isListed { // Such a writer holds NL, which only a dump shows.
		if err := c.queryDumps([]loftlock.Resource{target}); err != nil {
			return err
		} else if dump := c.dumps[target]; dump.DemotedNode != 0 || dump.OmittedCount > 0 {
			c.addUnknownHolder(target)
		}
	}
	holders := c.dumps[target].Granted
	if len(holders) == 0 {
		return nil
	}
	// Beside that writer, the other holders of the last component are waiters.
	index := slices.IndexFunc(holders, func(holder loftlock.LockEntry) bool { return holder.Mode == loftlock.NL && c.isOwn(holder) })
	if index < 0 || slices.ContainsFunc(holders, func(holder loftlock.LockEntry) bool {
		return holder.Mode == loftlock.PR || holder == unknownHolder && c.granted[target] == nil
	}) {
		return unix.EBUSY
	}
	return c.guarded.coverRemovedSymlink(c.ctx, link, accesslock.JobLock{Resource: target, Holder: holders[index]})
}

// pathKinds has the kinds of a path lock, which are independent of each other.
var pathKinds = []loftlock.Kind{loftlock.Write, loftlock.Meta, loftlock.Open}

// lockedPath has the names by which a path lock holds one entry. One whose directory was missing lacks the entry name, and one
// whose directory has been renamed the path. The zero value stands for no entry.
type lockedPath struct{ entryName, pathName string }

func (c *pathChange) getLockedPath(name entryName) lockedPath {
	if name.parent == nil {
		return lockedPath{}
	}
	return lockedPath{formatEntryName(name.parent.inode, name.name), c.getPathNames(name)[1]}
}

func (c *pathChange) checkMove(m move) error {
	if m.destination.parent == nil && m.file.isDirectory() {
		hasOwnAnchor, err := c.checkAnchors(m.source)
		if err != nil || !hasOwnAnchor {
			return err
		}
		return c.guarded.coverRemovedDirectory(c.ctx, m.source, m.file)
	}
	isSymlinkMove := m.file == nil || isSymlink(m.file)
	source, destination := c.getLockedPath(m.source), c.getLockedPath(m.destination)
	if isSymlinkMove {
		source = lockedPath{}
	} else if m.source.parent == nil { // A link does not say from which name it is made.
		c.fs.mutex.Lock()
		lastName := entryName{m.file.parent, m.file.name}
		c.fs.mutex.Unlock()
		source = c.getLockedPath(lastName)
	}
	var targets []loftlock.Resource
	for _, name := range []string{source.entryName, source.pathName, destination.entryName, destination.pathName} {
		for _, kind := range pathKinds {
			targets = append(targets, c.getResource(name, kind))
		}
	}
	if err := c.lockOrList(targets...); err != nil {
		return err
	}
	if isSymlinkMove {
		return c.checkSymlinkArrival(m, destination)
	} else if m.file.isDirectory() {
		if err := c.checkDirectoryMove(m); err != nil {
			return err
		}
	}
	for _, kind := range pathKinds {
		if err := c.compareHolders(m, kind, source, destination); err != nil {
			return err
		}
	}
	return c.checkEnteredTrees(m, source)
}

// pathHolder is a holder of one or both names of a lockedPath.
type pathHolder struct {
	loftlock.LockEntry
	// heldName is the name of LockEntry.
	heldName string
	hasPath  bool
	// isWaiting is set if it waits for a later name. It may get that during the change, and still find the old state.
	isWaiting bool
}

func isWaitingHolder(holder pathHolder) bool { return holder.isWaiting }

// listPathHolders returns the holders of locked, except those that wait for the entry or for file, which may be nil, until after
// the change. They resolve their paths again.
func (c *pathChange) listPathHolders(locked lockedPath, kind loftlock.Kind, file *node) (holders []pathHolder, err error) {
	entry := c.getResource(locked.entryName, kind)
	ofEntry, ofPath := c.getHolders(entry), c.getHolders(c.getResource(locked.pathName, kind))
	for _, waiter := range c.dumps[entry].Waiting {
		previousCount := len(ofPath)
		if ofPath = removeMatchingHolder(ofPath, waiter); len(ofPath) < previousCount && !c.isBlockedByCaller(entry, waiter) {
			holders = append(holders, pathHolder{waiter, locked.pathName, true, true})
		}
	}
	for _, holder := range ofEntry {
		previousCount := len(ofPath)
		ofPath = removeMatchingHolder(ofPath, holder)
		holders = append(holders, pathHolder{holder, locked.entryName, len(ofPath) < previousCount, false})
	}
	for _, holder := range ofPath {
		holders = append(holders, pathHolder{holder, locked.pathName, true, false})
	}
	if len(holders) == 0 || file == nil {
		return holders, nil
	}
	flock := c.getResource(formatFlockName(file.inode), kind)
	if err = c.lockOrList(flock); len(c.dumps[flock].Waiting) > 0 {
		c.attributeFlocks(file, c.dumps[flock].Granted)
	}
	for _, waiter := range c.dumps[flock].Waiting {
		index := slices.IndexFunc(holders, func(holder pathHolder) bool { return !holder.isWaiting && isSameRequest(holder.LockEntry, waiter) })
		if index >= 0 && c.isBlockedByCaller(flock, waiter) {
			holders = slices.Delete(holders, index, index+1)
		} else if index >= 0 {
			holders[index].isWaiting = true
		}
	}
	return holders, err
}

// isBlockedByCaller reports whether the caller's job keeps waiter from target. Until the barrier of target is passed, the job's
// lock may be that of a closed file, or the proxy of a finished writer.
func (c *pathChange) isBlockedByCaller(target loftlock.Resource, waiter loftlock.LockEntry) bool {
	return c.passedBarriers[target.Name] && slices.ContainsFunc(c.getHolders(target), func(holder loftlock.LockEntry) bool {
		return holder.Mode.ConflictsWith(waiter.Mode) && c.isOwn(holder)
	})
}

func getLockEntries(holders []pathHolder) (entries []loftlock.LockEntry) {
	for _, holder := range holders {
		entries = append(entries, holder.LockEntry)
	}
	return entries
}

// compareHolders checks the move of a file or directory for the locks of one kind.
func (c *pathChange) compareHolders(m move, kind loftlock.Kind, source, destination lockedPath) error {
	leaving, leavingErr := c.listPathHolders(source, kind, m.file)
	arriving, arrivingErr := c.listPathHolders(destination, kind, m.replaced)
	if err := errors.Join(leavingErr, arrivingErr); err != nil || len(leaving)+len(arriving) == 0 {
		return err
	}
	var stat unix.Statx_t
	if err := readStatWithFlags(m.file.descriptor, "", c.fs.source.getStatFlags(), &stat); err != nil {
		return err
	}
	isLink, hasOtherLinks := m.source.parent == nil, stat.Nlink > 1 && !m.file.isDirectory()
	flock := c.getResource(formatFlockName(m.file.inode), kind)
	fileNames := []loftlock.Resource{flock}
	if hasOtherLinks && len(arriving) > 0 {
		links, err := c.findLinks(kind, map[uint64]string{m.file.inode: source.entryName}, time.Unix(stat.Ctime.Sec, 0))
		if err != nil {
			return err
		}
		fileNames = append(fileNames, links(m.file.inode)...)
	}
	if isLink && stat.Nlink != 1 { // The last name may be outdated. A writer with a second link has its path or flock.
		leaving = nil
	}
	if err := c.lockOrList(fileNames...); err != nil {
		return err
	}
	c.attributeFlocks(m.file, c.dumps[flock].Granted)
	if c.hasConflict(getLockEntries(arriving), slices.Concat(getLockEntries(leaving), c.getHolders(fileNames...))) {
		return unix.EBUSY
	}
	leaving, arriving = slices.DeleteFunc(leaving, isWaitingHolder), slices.DeleteFunc(arriving, isWaitingHolder) // They take the file's names.
	// The search for hard links finds a holder only by its path.
	var uncovered []pathHolder
	if isLink || hasOtherLinks {
		uncovered = slices.DeleteFunc(slices.Clone(arriving), func(holder pathHolder) bool { return holder.hasPath })
	}
	switch {
	case isLink:
		uncovered = append(uncovered, slices.DeleteFunc(leaving, func(holder pathHolder) bool { return holder.hasPath && holder.LockEntry != unknownHolder })...)
	case len(uncovered) == 0 && slices.ContainsFunc(getLockEntries(arriving), isWriter): // The job passes the file to another of its locks.
		c.outdated = append(c.outdated, slices.DeleteFunc(c.fs.proxies.listOfFile(m.file), func(proxy *proxyLock) bool { return proxy.Kind != kind })...)
	default:
		uncovered = append(uncovered, leaving...)
	}
	return c.coverWriters(m.file, flock, uncovered)
}

// attributeFlocks gives each of holders that is a flock of this mount the process that has opened the file, if that belongs to the
// caller's job. The process that has called flock(2) may have exited, as flock(1) does with a descriptor.
func (c *pathChange) attributeFlocks(file *node, holders []loftlock.LockEntry) {
	fs, handleIDs := c.fs, map[uint64]uint64{}
	fs.advisory.mutex.Lock()
	if locked := fs.advisory.files[file]; locked != nil {
		for _, state := range locked.locks {
			if state.lock != nil {
				handleIDs[state.lock.Sequence()] = state.handleID
			}
		}
	}
	fs.advisory.mutex.Unlock()
	for index, holder := range holders {
		fs.mutex.Lock()
		opened := fs.handles[handleIDs[holder.Sequence]]
		fs.mutex.Unlock()
		if opened == nil || holder.Node != fs.client.Node() {
			continue
		}
		if holder.PID = listProcessesOfThreads([]uint32{opened.threadID})[0]; c.isOwn(holder) {
			holders[index] = holder
		}
	}
}

// coverWriters adds a proxy of flock for each writer among holders whose job lacks that.
func (c *pathChange) coverWriters(file *node, flock loftlock.Resource, holders []pathHolder) error {
	for _, holder := range holders {
		isCovering := func(other loftlock.LockEntry) bool {
			return other.Mode.Covers(holder.Mode) && other != unknownHolder &&
				(other.Node == holder.Node && other.PID == holder.PID || c.isSameJob(holder.LockEntry, other))
		}
		if !isWriter(holder.LockEntry) || slices.ContainsFunc(c.getHolders(flock), isCovering) {
			continue
		}
		if err := c.addProxy(flock, file.inode, holder.heldName, holder.LockEntry); err != nil {
			return err
		}
	}
	return nil
}

// maxAskedNodeCount is the number of nodes up to which a search asks one after another, instead of all members at once.
const maxAskedNodeCount = 16

// listNodesWithPathLocks returns the nodes that hold the intention lock above all paths, or nil if they are unknown or too many.
// The change then need not wait for a silent node that has none.
func (c *pathChange) listNodesWithPathLocks() (nodes []uint32, err error) {
	for _, kind := range []loftlock.Kind{loftlock.Open, loftlock.Meta} { // The job of a tree lock on the root has the second kind.
		dump, err := c.fs.queryLocks(c.ctx, c.getResource(resource.FormatTreeName(sourceFamily), kind))
		if err != nil || dump.DemotedNode != 0 || dump.OmittedCount > 0 {
			return nil, err
		}
		for _, holder := range dump.Granted {
			nodes = append(nodes, holder.Node)
		}
	}
	if nodes = slices.Compact(slices.Sorted(slices.Values(nodes))); len(nodes) > maxAskedNodeCount {
		return nil, nil
	}
	return nodes, nil
}

// findLinks returns a function that returns the locked names that may lead to one of files; see linkFinder.findLockedLinks.
func (c *pathChange) findLinks(kind loftlock.Kind, files map[uint64]string, changeTime time.Time) (func(inode uint64) []loftlock.Resource, error) {
	nodes, err := c.listNodesWithPathLocks()
	if err != nil {
		return nil, err
	}
	names, err := linkFinder{c.fs, true}.findLockedLinks(c.ctx, kind, files, changeTime, nodes...)
	if errors.Is(err, loftlock.ErrInvalid) { // One of nodes has left, or this one has yet to learn of its join.
		names, err = linkFinder{c.fs, true}.findLockedLinks(c.ctx, kind, files, changeTime)
	}
	if errors.Is(err, linksearch.ErrUnexamined) {
		err = unix.EBUSY
	}
	return func(inode uint64) (links []loftlock.Resource) {
		for _, name := range slices.Concat(names[inode], names[unknownInode]) {
			links = append(links, c.getResource(name, kind))
		}
		return links
	}, err
}

// checkSymlinkArrival admits a symbolic link only at a path that no lock traverses, and that only the caller's job holds.
func (c *pathChange) checkSymlinkArrival(m move, destination lockedPath) error {
	if below, err := c.listHoldersBelow(m.destination); err != nil {
		return err
	} else if len(below) > 0 {
		return unix.EBUSY
	}
	for _, kind := range pathKinds {
		if arriving, err := c.listPathHolders(destination, kind, m.replaced); err != nil {
			return err
		} else if slices.ContainsFunc(arriving, func(holder pathHolder) bool { return !c.isOwn(holder.LockEntry) }) {
			return unix.EBUSY
		}
	}
	return nil
}

// isWaitingRun reports whether holder is a `run` that waits for another of its names. It has one request, and resolves
// that again before its command starts. Any other process may wait for one lock while it writes under another.
func (c *pathChange) isWaitingRun(holder loftlock.LockEntry, kind loftlock.Kind) (bool, error) {
	isOfProcess := func(entry loftlock.LockEntry) bool { return entry.Node == holder.Node && entry.PID == holder.PID }
	if slices.ContainsFunc(c.waitingRuns, isOfProcess) {
		return true, nil
	} else if !accesslock.IsRun(holder) {
		return false, nil
	}
	listing, err := c.fs.client.ListLocks(c.ctx, loftlock.LockFilter{
		Node: holder.Node, PID: holder.PID, Lockspace: c.fs.lockspace, Kind: &kind, WaitingOnly: true, Limit: 1,
		Directories: []string{pathFamily, sourceFamily, entryFamily, flockFamily},
	})
	if err != nil || len(listing.Locks) == 0 {
		return false, c.ctx.Err()
	}
	// A proxy has the same process, but waits only in a conversion.
	dump, err := c.fs.queryLocks(c.ctx, c.getResource(listing.Locks[0].Name, kind))
	if err != nil || dump.DemotedNode != 0 || dump.OmittedCount > 0 || slices.ContainsFunc(dump.Granted, isOfProcess) ||
		!slices.ContainsFunc(dump.Waiting, isOfProcess) {
		return false, err
	}
	c.waitingRuns = append(c.waitingRuns, holder)
	return true, nil
}

// addProxy takes target for the writer of heldName. inode is that of the file, or zero if it does not exist.
// Only the writer's job may need that. Another node's proxy would end with a drain or failure that leaves the writer its lock.
// And a writer that has yet to request target would wait for its proxy.
func (c *pathChange) addProxy(target loftlock.Resource, inode uint64, heldName string, writer loftlock.LockEntry) error {
	if !c.isOwn(writer) {
		if isWaiting, err := c.isWaitingRun(writer, target.Kind); err != nil || isWaiting {
			return err
		} else if writer.AgeSeconds > 1 {
			return unix.EBUSY
		}
		return errUncovered
	}
	mode := writer.Mode
	if mode == loftlock.PW && len(c.getHolders(target)) == 0 { // The writer may convert its lock.
		mode = loftlock.EX
	}
	if err := c.unlockResource(target); err != nil {
		return err
	}
	proxy, err := c.fs.newProxy(c.ctx, c.fs.describeProxy(target, inode, mode, heldName, writer))
	if errors.Is(err, loftlock.ErrWouldBlock) {
		return cmp.Or(c.lockOrList(target), errUncovered)
	} else if err == nil {
		c.proxies = append(c.proxies, proxy)
	}
	return err
}
