package lockfs

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	clientsession "github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A change of names can bring one file under two path locks, or take a file from under the only name that its holder
// has for it. The mount refuses the first with EBUSY. For the second it takes the file's flock resource on the holder's
// behalf (journal/path-changes.md).

// pathChange is one check. Its methods need the locks of the change, which keep path lookups of other nodes waiting.
type pathChange struct {
	fs   *fileSystem
	ctx  context.Context
	from caller
	// guarded is nil for a new symbolic link.
	guarded *guardedChange
	// changeLocks are held until the change has ended.
	changeLocks []*loftlock.Lock
	// proxies are taken before the change, and abandoned if it fails.
	proxies []*proxyLock
	// outdated has the proxies that the change makes unnecessary.
	outdated []*proxyLock
}

// move is a file that gets a name. source has no parent for a new link, and file is nil for a new symbolic link.
// destination has none for the removal of a directory, or of one of a file's several links.
type move struct {
	file                *node
	source, destination entryName
	// replaced is the file that had the name, or nil.
	replaced *node
}

// run calls change unless one of moves, or the removal of one of removed, would give a file two holders.
// Elements of removed may be nil.
func (c *pathChange) run(moves []move, removed []*node, change func() error) (err error) {
	fs := c.fs
	if len(moves) == 0 && !slices.ContainsFunc(removed, func(target *node) bool { return isSymlink(target) || fs.findProxy(target) != nil }) {
		return change()
	}
	ctx, cancel := c.from.newContext(fs.lifetime, false)
	defer cancel()
	c.ctx = ctx
	for _, target := range removed {
		if isSymlink(target) && err == nil {
			err = c.checkSymlinkRemoval(target)
		}
	}
	for _, next := range moves {
		if err == nil {
			err = c.checkMove(next)
		}
		if err == nil {
			err = c.guarded.coverMove(ctx, next)
		}
	}
	if err == nil {
		err = change()
	} else if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	for _, lock := range c.changeLocks {
		_ = lock.Unlock(ctx) // It is released in any case.
	}
	for _, proxy := range c.proxies {
		proxy.start(err == nil)
	}
	for _, target := range removed {
		var stat unix.Statx_t
		if proxy := fs.findProxy(target); proxy != nil && (readStat(target.descriptor, "", &stat) != nil || stat.Nlink == 0) {
			c.outdated = append(c.outdated, proxy)
		}
	}
	for _, proxy := range c.outdated {
		if err == nil {
			proxy.release()
		}
	}
	return err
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

// listPathHolders returns the holders of each of targets, apart from those in NL unless the kind is Open. If a silent master hides
// them, it returns one without a process.
func (c *pathChange) listPathHolders(targets ...loftlock.Resource) ([][]loftlock.LockEntry, error) {
	dumps, err := c.queryResources(targets)
	holders := make([][]loftlock.LockEntry, len(targets))
	for index, dump := range dumps {
		if err == nil && dump.DemotedNode != 0 && dump.DemotedNode == dump.MasterNode { // Only a request can tell.
			if err = c.probeResource(targets[index]); errors.Is(err, loftlock.ErrWouldBlock) {
				dump.Granted, err = []loftlock.LockEntry{{Mode: loftlock.EX}}, nil
			}
		}
		holders[index] = slices.DeleteFunc(dump.Granted, func(holder loftlock.LockEntry) bool {
			return holder.Mode == loftlock.NL && targets[index].Kind != loftlock.Open || isChangeLock(holder)
		})
	}
	return holders, err
}

// queryResources sends its queries in one write. The dump of a name that no lock can have is empty.
func (c *pathChange) queryResources(targets []loftlock.Resource) (dumps []loftlock.LockDump, err error) {
	err = c.fs.runQuery(c.ctx, func() error {
		dumps = make([]loftlock.LockDump, len(targets))
		var calls []clientsession.AdminCall
		for index, target := range targets {
			if target.Name != "" && len(target.Name) <= loftlock.MaxNameLength {
				calls = append(calls, clientsession.AdminCall{Answer: &dumps[index], Command: wire.AdminRequest{
					Command: wire.AdminLocks, Lockspace: []byte(target.Lockspace), Name: []byte(target.Name), Kind: clientsession.Kind(target.Kind).ToProtocol(),
				}})
			}
		}
		return (*clientsession.Client)(c.fs.client).CallAdminBatch(c.ctx, calls...)
	})
	return dumps, err
}

func (c *pathChange) probeResource(target loftlock.Resource) error {
	lock, err := lockWithRetry(c.ctx, c.fs.client, target, loftlock.EX, tryOptions...)
	if err != nil {
		return err
	}
	return lock.Unlock(c.ctx)
}

func (c *pathChange) getResource(name string, kind loftlock.Kind) loftlock.Resource {
	return loftlock.Resource{Lockspace: c.fs.lockspace, Name: name, Kind: kind}
}

// getEntryResource has no name for the zero entryName.
func (c *pathChange) getEntryResource(name entryName) loftlock.Resource {
	if name.parent == nil {
		return loftlock.Resource{}
	}
	return c.getResource(formatEntryName(name.parent.inode, name.name), loftlock.Write)
}

// getPathResource has no name for the zero entryName.
func (c *pathChange) getPathResource(name entryName) loftlock.Resource {
	if name.parent == nil {
		return loftlock.Resource{}
	}
	return c.getResource(c.getPathNames(name)[1], loftlock.Write)
}

// getPathNames returns the names of the path of name in both families.
func (c *pathChange) getPathNames(name entryName) []string {
	c.fs.mutex.Lock()
	pathInMount := name.parent.buildPath() + "/" + name.name
	c.fs.mutex.Unlock()
	return []string{pathFamily + pathInMount, sourceFamily + path.Join("/", c.fs.source.pathInFileSystem, pathInMount)}
}

// listHoldersBelow returns the holders of the intention locks of name: CR for a reader, and PR for a writer.
func (c *pathChange) listHoldersBelow(name entryName) ([]loftlock.LockEntry, error) {
	var targets []loftlock.Resource
	for _, pathName := range c.getPathNames(name) {
		targets = append(targets, c.getResource(resource.FormatTreeName(pathName), loftlock.Open))
	}
	holders, err := c.listPathHolders(targets...)
	// The other modes are those of tree locks, which also hold the entry.
	return slices.DeleteFunc(slices.Concat(holders...), func(holder loftlock.LockEntry) bool {
		return holder.PID != 0 && holder.Mode != loftlock.CR && holder.Mode != loftlock.PR
	}), err
}

// isOwn reports whether holder is the caller's process or one of its ancestors.
func (c *pathChange) isOwn(holder loftlock.LockEntry) bool {
	return holder.Node == c.fs.client.Node() && slices.Contains(listProcesses(c.from.threadID), holder.PID)
}

func (c *pathChange) isSameJob(first, second loftlock.LockEntry) bool {
	return first.PID != 0 && first.Node == second.Node && first.PID == second.PID || c.isOwn(first) && c.isOwn(second)
}

// checkSymlinkRemoval admits only a writer's change of the link that is the last component of its path.
func (c *pathChange) checkSymlinkRemoval(link *node) error {
	target := c.getResource(resource.FormatLinkName(link.inode), loftlock.Open)
	holders, err := c.listPathHolders(target)
	if err != nil || len(holders[0]) == 0 {
		return err
	}
	// Beside that writer, the other holders of the last component are waiters.
	index := slices.IndexFunc(holders[0], func(holder loftlock.LockEntry) bool { return holder.Mode == loftlock.NL && c.isOwn(holder) })
	if index < 0 || slices.ContainsFunc(holders[0], func(holder loftlock.LockEntry) bool { return holder.Mode == loftlock.PR }) {
		return unix.EBUSY
	}
	return c.guarded.coverRemovedSymlink(c.ctx, link, accesslock.JobLock{Resource: target, Holder: holders[0][index]})
}

// checkMove repeats its check while the locks on the two names change.
func (c *pathChange) checkMove(m move) error {
	if m.destination.parent == nil && m.file.isDirectory() {
		hasOwnAnchor, err := c.checkAnchors(m.source)
		if err != nil || !hasOwnAnchor {
			return err
		}
		return c.guarded.coverRemovedDirectory(c.ctx, m.source, m.file)
	}
	for attemptCount := 1; ; attemptCount++ {
		if err := c.compareHolders(m, attemptCount < maxComparisonCount); !errors.Is(err, errNewHolder) {
			return err
		}
	}
}

// compareHolders returns errNewHolder only if mayRepeat.
func (c *pathChange) compareHolders(m move, mayRepeat bool) error {
	// A holder whose directory was missing lacks the entry, and one whose directory has been renamed the path.
	targets := []loftlock.Resource{
		c.getEntryResource(m.destination), c.getPathResource(m.destination), c.getEntryResource(m.source), c.getPathResource(m.source),
	}
	holders, err := c.listPathHolders(targets...)
	if err != nil {
		return err
	}
	arriving, leaving := mergeHolders(holders[0], holders[1]), mergeHolders(holders[2], holders[3])
	isArrivingAtPath, leftName := len(holders[1]) > 0, targets[2]
	if len(holders[2]) == 0 {
		leftName = targets[3]
	}
	if m.file == nil || isSymlink(m.file) {
		return c.checkSymlinkArrival(m, arriving)
	}
	if m.file.isDirectory() {
		if err := c.checkDirectoryMove(m); err != nil {
			return err
		}
	}
	if len(arriving)+len(leaving) == 0 {
		return nil
	}
	flock := c.fs.locks.getResource(flockFamily, m.file, loftlock.Write)
	if holders, err = c.listPathHolders(flock); err != nil {
		return err
	}
	fileHolders, proxy := holders[0], c.fs.findProxy(m.file)
	if proxy != nil {
		fileHolders = []loftlock.LockEntry{proxy.Holder}
	}
	if arriving, err = c.removeWaiters(arriving, m.replaced); err != nil {
		return err
	}
	if leaving, err = c.removeWaiters(leaving, m.file); err != nil {
		return err
	}
	for _, first := range arriving {
		if slices.ContainsFunc(slices.Concat(leaving, fileHolders), func(second loftlock.LockEntry) bool {
			return first.Mode.ConflictsWith(second.Mode) && !c.isSameJob(first, second)
		}) {
			return unix.EBUSY
		}
	}
	if mayRepeat && m.destination.parent != nil {
		var err error
		if present := slices.Concat(leaving, fileHolders); !isArrivingAtPath && len(arriving) == 0 {
			err = c.lockOtherName(targets[1], present)
		} else if len(present) == 0 && (m.source.parent != nil || isArrivingAtPath) { // Otherwise the proxy below holds flock.
			err = c.lockOtherName(flock, arriving)
		}
		if err != nil {
			return err
		}
	}
	switch {
	case proxy != nil && len(arriving) > 0: // The holder has the new path, and would take the proxy for another holder.
		c.outdated = append(c.outdated, proxy)
	case len(fileHolders) > 0:
	case len(arriving) == 0:
		return c.addProxy(m.file.inode, leftName, leaving)
	case m.source.parent == nil && !isArrivingAtPath: // The search for hard links misses a holder whose directory has been renamed.
		return c.addProxy(m.file.inode, targets[0], arriving)
	}
	return nil
}

// A path lock that is granted between the queries and the change can still see the old state of its path. So if only one
// of the two names has holders, the change holds the other one as they would.

// maxComparisonCount ends the repetitions for a name whose holders come and go, or are hidden by a silent master.
const maxComparisonCount = 4

var errNewHolder = errors.New("a lock was granted after the query")

// changeLabels mark a lock of lockOtherName, which is no path lock.
var changeLabels, _ = loftlock.NewLabels(map[string]string{"mount": "rename"}) // They are valid.

func isChangeLock(holder loftlock.LockEntry) bool { return holder.Labels == changeLabels }

// lockOtherName keeps the locks that would conflict with holders away from target.
func (c *pathChange) lockOtherName(target loftlock.Resource, holders []loftlock.LockEntry) error {
	mode := loftlock.NL
	for _, holder := range holders {
		mode = mode.Join(holder.Mode)
	}
	if mode == loftlock.NL || len(target.Name) > loftlock.MaxNameLength {
		return nil
	}
	lock, err := lockWithRetry(c.ctx, c.fs.client, target, mode, loftlock.NoWait(), loftlock.IgnoreWaiters(), loftlock.WithLabels(changeLabels))
	switch {
	case errors.Is(err, loftlock.ErrWouldBlock):
		return errNewHolder
	case errors.Is(err, errors.ErrUnsupported): // The connection was made by, or to, a release without labels.
		return nil
	case err == nil:
		c.changeLocks = append(c.changeLocks, lock)
	}
	return err
}

// mergeHolders adds the holders of a second name that do not hold the first.
func mergeHolders(first, second []loftlock.LockEntry) []loftlock.LockEntry {
	second = slices.Clone(second)
	for _, holder := range first {
		second = removeMatchingHolder(second, holder)
	}
	return slices.Concat(first, second)
}

// removeWaiters removes the holders of an entry that wait for its file, which may be nil. They resolve their paths again.
func (c *pathChange) removeWaiters(holders []loftlock.LockEntry, file *node) ([]loftlock.LockEntry, error) {
	if len(holders) == 0 || file == nil {
		return holders, nil
	}
	dump, err := c.fs.queryLocks(c.ctx, c.fs.locks.getResource(flockFamily, file, loftlock.Write))
	for _, waiter := range dump.Waiting {
		holders = removeMatchingHolder(holders, waiter)
	}
	return holders, err
}

// checkSymlinkArrival admits a symbolic link only at a path that no lock traverses, and that only the caller's job holds.
func (c *pathChange) checkSymlinkArrival(m move, arriving []loftlock.LockEntry) error {
	below, err := c.listHoldersBelow(m.destination)
	if err == nil {
		arriving, err = c.removeWaiters(arriving, m.replaced)
	}
	if err == nil && (len(below) > 0 || slices.ContainsFunc(arriving, func(holder loftlock.LockEntry) bool { return !c.isOwn(holder) })) {
		return unix.EBUSY
	}
	return err
}

// checkAnchors refuses to take a directory from another job's tree lock or enforced lock at or below it.
func (c *pathChange) checkAnchors(directory entryName) (hasOwnAnchor bool, err error) {
	var anchors []loftlock.Resource
	for _, pathName := range c.getPathNames(directory) {
		anchors = append(anchors, c.getResource(resource.FormatTreeName(pathName), loftlock.Write))
	}
	holders, err := c.listPathHolders(anchors...)
	if err == nil && slices.ContainsFunc(slices.Concat(holders...), func(holder loftlock.LockEntry) bool { return !c.isOwn(holder) }) {
		return false, unix.EBUSY
	}
	return len(slices.Concat(holders...)) > 0, err
}

// checkDirectoryMove compares the locks below the two paths.
func (c *pathChange) checkDirectoryMove(m move) error {
	if _, err := c.checkAnchors(m.source); err != nil {
		return err
	}
	leaving, err := c.listHoldersBelow(m.source)
	if err != nil || len(leaving) == 0 {
		return err
	}
	arriving, err := c.listHoldersBelow(m.destination)
	for _, first := range arriving {
		if slices.ContainsFunc(leaving, func(second loftlock.LockEntry) bool {
			return (first.Mode != loftlock.CR || second.Mode != loftlock.CR) && !c.isSameJob(first, second)
		}) {
			return unix.EBUSY
		}
	}
	nodes := map[uint32]bool{}
	for _, holder := range leaving {
		if err == nil && holder.Mode == loftlock.PR && !nodes[holder.Node] {
			nodes[holder.Node], err = true, c.coverMovedFiles(m.source, holder.Node)
		}
	}
	return err
}

// maxListedCount is the highest value of loftlock.LockFilter.Limit.
const maxListedCount = 4096

// coverMovedFiles adds a proxy for each file that a client of node has locked below directory, unless the holder's entry
// name still covers it. That fails for a file with several links, whose holders are searched by their paths.
func (c *pathChange) coverMovedFiles(directory entryName, node uint32) error {
	var listing loftlock.LockListing
	pathName := c.getPathNames(directory)[1]
	if err := c.fs.runQuery(c.ctx, func() (err error) {
		listing, err = c.fs.client.ListLocks(c.ctx, loftlock.LockFilter{
			Node: node, Lockspace: c.fs.lockspace, Kind: new(loftlock.Write), Directories: []string{pathName}, Limit: maxListedCount,
		})
		return err
	}); err != nil {
		return err
	}
	for _, held := range listing.Locks {
		var stat unix.Statx_t
		relativePath, isBelow := strings.CutPrefix(held.Name, pathName)
		if held.IsWaiting || !isBelow || readStat(directory.parent.descriptor, directory.name+relativePath, &stat) != nil ||
			stat.Mode&unix.S_IFMT == unix.S_IFDIR {
			continue
		}
		var parent unix.Statx_t
		if stat.Nlink == 1 && readStat(directory.parent.descriptor, path.Dir(directory.name+relativePath), &parent) == nil {
			holders, err := c.listPathHolders(c.getResource(formatEntryName(parent.Ino, path.Base(relativePath)), loftlock.Write))
			if err != nil {
				return err
			} else if len(holders[0]) > 0 {
				continue
			}
		}
		if err := c.addProxy(stat.Ino, c.getResource(held.Name, loftlock.Write), []loftlock.LockEntry{held.LockEntry}); err != nil {
			return err
		}
	}
	return nil
}

// addProxy takes the flock resource of inode for the exclusive holder of name among holders, unless it has a holder.
func (c *pathChange) addProxy(inode uint64, name loftlock.Resource, holders []loftlock.LockEntry) error {
	index := slices.IndexFunc(holders, func(holder loftlock.LockEntry) bool { return holder.Mode.Covers(loftlock.PW) && holder.Sequence != 0 })
	if index < 0 {
		return nil
	}
	proxy, err := c.fs.newProxy(c.ctx, savedProxy{Inode: inode, HeldName: name.Name, Holder: holders[index]})
	if errors.Is(err, loftlock.ErrWouldBlock) {
		return nil
	} else if err == nil {
		c.proxies = append(c.proxies, proxy)
	}
	return err
}
