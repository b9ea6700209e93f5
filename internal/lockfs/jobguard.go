package lockfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// The guard of an enforced lock is named after a directory entry. Its holder can give the file another entry, or replace
// a symbolic link or a directory of the path. Before such a change the mount takes that entry's guard for the holder, in a
// session with the holder's process ID, so that the job is exempt from it as from its own (journal/enforcement.md).

// jobGuardTimeout bounds one wait for a guard, during which the caller has the kernel's locks of its directories.
const jobGuardTimeout = 5 * time.Second

// errNeedsGuard ends a change before it has begun; see guardedChange.run. As after a restart, the state of its system call is kept.
var errNeedsGuard = fmt.Errorf("the change needs a further guard: %w", unix.ESTALE)

// savedJobGuard describes a jobGuard: the guard of Entry is held for process PID, for as long as any of Origins is.
type savedJobGuard struct {
	Entry   accesslock.Entry
	PID     int32
	Origins []accesslock.JobLock
	// MovedInode, if not zero, is the directory whose rename away from Entry has needed the guard.
	MovedInode uint64
}

// jobGuard is a guard that the mount holds for a job.
type jobGuard struct {
	holderWatch
	entry      accesslock.Entry
	movedInode uint64
	session    *session
	locks      []*loftlock.Lock
}

// jobGuardTable has the granted guards. It is safe for concurrent use.
type jobGuardTable struct {
	fs *fileSystem
	// byResource has the *jobGuard of each guard's loftlock.Resource.
	byResource sync.Map
}

// acquireGuard keeps the guard until its origins have ended. One that is inherited in a handover has passed its barrier.
func (t *jobGuardTable) acquireGuard(ctx context.Context, saved savedJobGuard, isInherited bool) error {
	fs, pid := t.fs, saved.PID
	summary, guard, barrier := fs.accessLocks.ListGuardLocks(saved.Entry)
	g := &jobGuard{
		holderWatch: holderWatch{fs: fs, proxied: guard.Resource, yieldMode: loftlock.PR, origins: slices.Clone(saved.Origins)},
		entry:       saved.Entry, movedInode: saved.MovedInode, session: fs.daemon.referenceSession(fs.lifetime, pid, fs.advisory.restoreHolders),
	}
	var err error
	if g.session.PID != pid { // The job would wait for a guard of the shared session.
		err = unix.EBUSY
	} else if !isInherited {
		err = g.session.waitUntilActive(ctx)
	}
	lock := func(member loftlock.SetMember, options ...loftlock.Option) (granted *loftlock.Lock) {
		if err == nil {
			granted, err = lockWithRetry(ctx, g.session.client, member.Resource, member.Mode, options...)
		}
		return granted
	}
	g.locks = []*loftlock.Lock{lock(summary), lock(guard, loftlock.InlineNotifications(), g.notifyOfBlocking())}
	if !isInherited {
		if passed := lock(barrier); err == nil {
			err = passed.Unlock(ctx)
		}
	}
	if err != nil {
		g.release()
		return err
	}
	t.byResource.Store(g.proxied, g)
	watchContext, cancel := context.WithCancel(fs.lifetime)
	go g.pollHolder(watchContext, func() {
		g.release() // No query that follows the deletion may show the guard.
		t.byResource.CompareAndDelete(g.proxied, g)
		cancel()
	})
	return nil
}

func (g *jobGuard) release() {
	for _, lock := range slices.Backward(g.locks) {
		if lock != nil {
			_ = lock.Unlock(g.fs.lifetime) // It fails only if the lock is lost.
		}
	}
	g.fs.daemon.dropSession(g.session)
}

// findGuard returns nil unless the mount holds the guard of entry.
func (t *jobGuardTable) findGuard(entry accesslock.Entry) *jobGuard {
	_, guard, _ := t.fs.accessLocks.ListGuardLocks(entry)
	value, _ := t.byResource.Load(guard.Resource)
	found, _ := value.(*jobGuard)
	return found
}

func (t *jobGuardTable) save() (saved []savedJobGuard) {
	for _, value := range t.byResource.Range {
		g, _ := value.(*jobGuard)
		saved = append(saved, savedJobGuard{g.entry, g.session.PID, g.listOrigins(), g.movedInode})
	}
	return saved
}

// restore needs sessions that have inherited the locks of saved.
func (t *jobGuardTable) restore(saved []savedJobGuard) error {
	for _, next := range saved {
		if err := t.acquireGuard(t.fs.lifetime, next, true); err != nil {
			return fmt.Errorf("the guard of %q in inode %d for process %d: %w", next.Entry.Name, next.Entry.Inode, next.PID, err)
		}
	}
	return nil
}

// guardedChange is one rename, link or removal.
type guardedChange struct {
	// source is the call whose access locks include those of the file's present names.
	source *accessCall
	// missing is set with errNeedsGuard.
	missing *savedJobGuard
}

// run runs operation under the access locks of source, and repeats it with each guard that it has lacked. It waits for a
// guard without any other lock, since the users of that entry may need those to finish.
func (c *guardedChange) run(operation func() fuse.Status) fuse.Status {
	for {
		c.missing = nil
		if status := c.source.run(nil, operation); c.missing == nil {
			return status
		}
		if err := c.waitForMissingGuard(); err != nil {
			return toStatus(err)
		}
	}
}

// waitForMissingGuard returns no error after a timeout, unless the entry is a directory that is in use.
func (c *guardedChange) waitForMissingGuard() error {
	fs := c.source.fileSystem
	fs.calls.getCall(c.source.from.threadID).releaseRetained() // A restarted call has the access lock of the entry.
	ctx, cancel := c.source.from.newContext(fs.lifetime, false)
	defer cancel()
	limited, cancelLimited := context.WithTimeout(ctx, jobGuardTimeout)
	defer cancelLimited()
	if err := fs.jobGuards.acquireGuard(limited, *c.missing, false); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	_, guard, barrier := fs.accessLocks.ListGuardLocks(c.missing.Entry)
	for _, member := range []loftlock.SetMember{guard, barrier} {
		dump, err := fs.queryLocks(ctx, member.Resource)
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if slices.ContainsFunc(dump.Granted, func(holder loftlock.LockEntry) bool {
			return !isSilentHolder(holder) && !holder.Mode.ConflictsWith(loftlock.PR) && holder.AgeSeconds > 0
		}) {
			return unix.EBUSY
		}
	}
	return nil // The next attempt finds another job's guard, or waits again for a silent node.
}

func getAccessEntry(name entryName) accesslock.Entry {
	return accesslock.Entry{Inode: name.parent.inode, Name: name.name}
}

// requireGuard returns errNeedsGuard unless the caller's job has a guard on name, or origins is empty.
func (c *guardedChange) requireGuard(ctx context.Context, name entryName, origins ...accesslock.JobLock) error {
	if len(origins) == 0 {
		return nil
	}
	entry := getAccessEntry(name)
	if held := c.source.jobGuards.findGuard(entry); held == nil {
		if found, err := c.source.accessLocks.FindJobGuard(ctx, c.source.from.threadID, entry); found != nil || err != nil {
			return err
		}
	} else if held.addOrigins(origins) { // It may be left from an earlier lock of the same process.
		return nil
	}
	c.missing = &savedJobGuard{Entry: entry, PID: origins[0].Holder.PID, Origins: origins}
	return errNeedsGuard
}

// coverMove requires a guard on the destination of m if the caller's job has one on its source.
func (c *guardedChange) coverMove(ctx context.Context, m move) error {
	if c == nil || c.source.hold == nil || m.destination.parent == nil {
		return nil
	}
	if m.source.parent != nil && m.file.isDirectory() {
		if err := c.coverRenamedDirectory(ctx, m); err != nil {
			return err
		}
	}
	sources := c.source.access.Files // A link does not say from which name it is made.
	if m.source.parent != nil {
		sources = []accesslock.Entry{getAccessEntry(m.source)}
	}
	for _, entry := range sources {
		if !c.source.hold.MayHaveJobGuard(entry) {
			continue
		}
		if held := c.source.jobGuards.findGuard(entry); held != nil && held.movedInode == m.file.inode {
			return nil // That guard is for the directory's successor.
		} else if held != nil {
			return c.requireGuard(ctx, m.destination, held.listOrigins()...)
		}
		if origin, err := c.source.accessLocks.FindJobGuard(ctx, c.source.from.threadID, entry); err != nil {
			return err
		} else if origin != nil {
			return c.requireGuard(ctx, m.destination, *origin)
		}
	}
	return nil
}

// coverRenamedDirectory requires a guard on the source of m if the caller's job has an enforced lock on a path below that.
func (c *guardedChange) coverRenamedDirectory(ctx context.Context, m move) error {
	fs := c.source.fileSystem
	fs.mutex.Lock()
	pathName := sourceFamily + path.Join("/", fs.source.pathInFileSystem, m.source.parent.buildPath(), m.source.name)
	fs.mutex.Unlock()
	if len(resource.FormatTreeName(pathName)) > loftlock.MaxNameLength {
		return nil
	}
	anchor, err := fs.accessLocks.FindJobAnchor(ctx, c.source.from.threadID, pathName)
	if anchor == nil {
		return err
	}
	if err = c.requireGuardIfEnforced(ctx, m.source, *anchor); c.missing != nil {
		c.missing.MovedInode = m.file.inode
	}
	return err
}

// finishRename follows change, which has succeeded, under its access locks.
func (c *guardedChange) finishRename(change *entryChange) {
	fs, moved, replaced := c.source.fileSystem, change.entries[0].child, change.getLast().child
	if isSymlink(moved) && c.source.hold != nil && c.source.hold.IsWithinJob() {
		fs.entries.revokeEntries(moved) // See checkSymlink.
	}
	if moved == nil || !moved.isDirectory() && (replaced == nil || !replaced.isDirectory()) {
		return
	}
	fs.accessLocks.FollowMoves(fs.lifetime)
	if g := fs.jobGuards.findGuard(getAccessEntry(change.getLast().entryName)); g != nil && g.movedInode == moved.inode {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if len(g.origins) == 1 { // The directory is back, and has brought the guards below it.
			g.origins = nil
		}
	}
}

// coverRemovedDirectory requires a guard on name if it leads to an empty directory, in which the caller's job has one.
func (c *guardedChange) coverRemovedDirectory(ctx context.Context, name entryName, directory *node) error {
	if _, hasVisible := c.source.source.listHiddenEntries(directory); hasVisible {
		return nil // The removal fails.
	}
	origin, err := c.source.accessLocks.FindJobGuardIn(ctx, c.source.from.threadID, directory.inode)
	if origin == nil {
		return err
	}
	return c.requireGuard(ctx, name, *origin)
}

// coverRemovedSymlink requires a guard on the name of link if the process of writer, whose path ends in link, has an enforced lock.
func (c *guardedChange) coverRemovedSymlink(ctx context.Context, link *node, writer accesslock.JobLock) error {
	c.source.mutex.Lock()
	name := entryName{link.parent, link.name}
	c.source.mutex.Unlock()
	return c.requireGuardIfEnforced(ctx, name, writer)
}

// requireGuardIfEnforced is requireGuard if the process that holds origin has an enforced lock.
func (c *guardedChange) requireGuardIfEnforced(ctx context.Context, name entryName, origin accesslock.JobLock) error {
	fs := c.source.fileSystem
	var listing loftlock.LockListing
	if err := fs.runQuery(ctx, func() (err error) {
		listing, err = fs.client.ListLocks(ctx, loftlock.LockFilter{
			Node: origin.Holder.Node, PID: origin.Holder.PID, Lockspace: fs.lockspace, Kind: new(loftlock.Open),
			Directories: []string{resource.AccessPrefix}, Limit: 1,
		})
		return err
	}); err != nil || len(listing.Locks) == 0 {
		return err
	}
	return c.requireGuard(ctx, name, origin)
}
