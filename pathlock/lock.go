package pathlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"
	"weak"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Lock is a granted lock on all names of a file. It is safe for concurrent use.
type Lock struct {
	client     *loftlock.Client
	resolution *Resolution
	locks      []*loftlock.Lock // one for each of resolution.Names
	intentions *intentionSet
	guards     *guardSet
	// intentionSequence orders the lock after the tree locks above it, even if all its names are delegated.
	intentionSequence uint64
	// jobLockspaces replace the lockspaces of the names that an enclosing job holds.
	jobLockspaces map[string]string
	// conversion is set if this Lock only takes the names for the up-conversion of another.
	conversion *conversion
	// pin is guarded by the mutex of watch.
	pin      *inodePin
	watch    pathWatch
	isWriter bool

	mutex sync.Mutex
	// flushers write the holder's changes to a network file system before the release.
	flushers     []flusher
	flushedPath  string
	hasPublisher bool
}

// Acquire waits until it holds every name of file. After an error it keeps none.
// The options apply to each name. On a network file system it then discards this
// machine's stale data and attributes of the file, and entries of its directory.
func Acquire(
	ctx context.Context, client *loftlock.Client, file loftlock.File, kind loftlock.Kind, mode loftlock.Mode,
	options ...loftlock.Option,
) (*Lock, error) {
	lock := &Lock{client: client, isWriter: mode.Covers(loftlock.CW), intentions: newIntentionSet(client)}
	if err := lock.acquireNames(ctx, file, kind, mode, options); err != nil {
		lock.intentions.abandon()
		_ = lock.releaseNames(ctx, 0) // err is the one to report.
		return nil, err
	}
	lock.pin = lock.resolution.pinPath()
	lock.addFlushers()
	lock.startWatch(ctx, file.Path)
	return lock, nil
}

// pinPath pins the file, or else its directory.
func (r *Resolution) pinPath() *inodePin {
	if r.exists {
		return pinInode(r.Path, r.deepest)
	} else if r.directory != "/" && r.directory == path.Dir(r.Path) {
		return pinInode(r.directory, r.deepest)
	}
	return nil
}

// addFlushers makes the release write the file's changes, and a writer on NFS 3 publish its directory entry.
func (l *Lock) addFlushers() {
	resolution := l.resolution
	if resolution.volume.isCached && resolution.Path != l.flushedPath {
		l.flushers = append(l.flushers, func(recordLocks *recordLockIndex) error { return flushFile(resolution.Path, recordLocks) })
		l.flushedPath, l.hasPublisher = resolution.Path, false
	}
	if resolution.volume.isNFS3 && l.isWriter && !l.hasPublisher {
		state := readDirectoryState(resolution.directory)
		l.flushers, l.hasPublisher = append(l.flushers, func(*recordLockIndex) error { return resolution.publishEntry(state) }), true
	}
}

// acquireNames resolves file again after the grants, since the previous holder
// may have created or replaced it, until the names no longer change.
func (l *Lock) acquireNames(
	ctx context.Context, file loftlock.File, kind loftlock.Kind, mode loftlock.Mode, options []loftlock.Option,
) error {
	var links lockedLinks
	for searched := (inode{}); ; {
		resolution, err := ResolveForClient(ctx, l.client, file)
		if err == nil && resolution.file != searched { // A renamed link changes only the change time.
			searched = resolution.file
			links, err = resolution.waitForLockedLinks(ctx, l.client, kind, mode, !session.HasNoWait(options))
		}
		if err != nil {
			return err
		}
		resolution = l.conversion.addHeldNames(resolution.withLinks(links))
		if err := l.adoptJob(ctx, resolution, kind, mode); err != nil {
			return err
		}
		if err := l.adoptResolution(ctx, resolution); err != nil {
			return err
		}
		intentions, hasAllNames := l.conversion.listIntentions(resolution, mode), len(l.locks) == len(resolution.Names)
		if hasAllNames && l.intentions.hasAll(intentions) {
			l.intentionSequence = l.intentions.getSequence()
			return nil
		}
		l.intentions.sendRequests(intentions)
		// The first name is requested before the answers arrive, which saves their round trip. That of an opaque path
		// follows them, so that its sequence number, which listings show, is the lock's.
		isPipelined := !hasAllNames && !resolution.isOpaque
		if isPipelined {
			if err := l.acquireNextName(ctx, kind, mode, links, options); err != nil {
				return err
			}
		}
		err = l.intentions.waitForAnswers(ctx)
		if errors.Is(err, loftlock.ErrWouldBlock) && isPipelined && l.locks[len(l.locks)-1].Path()&loftlock.PathQueued != 0 {
			l.intentions.sendRequests(intentions) // The conflict may have ended during the wait.
			err = l.intentions.waitForAnswers(ctx)
		}
		if errors.Is(err, loftlock.ErrWouldBlock) {
			if err = l.releaseNames(ctx, 0); err == nil {
				err = l.intentions.resolveConflict(ctx, !session.HasNoWait(options))
			}
			if err == nil {
				continue
			}
		}
		for err == nil && len(l.locks) < len(resolution.Names) {
			err = l.acquireNextName(ctx, kind, mode, links, options)
		}
		if err != nil {
			return err
		}
		if err := callStorage(ctx, resolution.revalidateCaches); err != nil {
			return err
		}
	}
}

// adoptJob releases all names if next belongs to another enclosing job than they do.
func (l *Lock) adoptJob(ctx context.Context, next *Resolution, kind loftlock.Kind, mode loftlock.Mode) error {
	if l.resolution != nil && slices.Equal(l.resolution.Names, next.Names) {
		return nil
	}
	lockspaces, err := next.findJobLockspaces(ctx, l.client, kind, mode)
	if err == nil {
		err = l.conversion.checkJob(lockspaces, mode)
	}
	if err != nil || maps.Equal(lockspaces, l.jobLockspaces) {
		return err
	}
	l.jobLockspaces = lockspaces
	return l.releaseNames(ctx, 0)
}

func (l *Lock) getTarget(name Name, kind loftlock.Kind) loftlock.Resource {
	name.Lockspace = cmp.Or(l.jobLockspaces[name.Name], name.Lockspace)
	return name.Resource(kind)
}

func (l *Lock) acquireNextName(ctx context.Context, kind loftlock.Kind, mode loftlock.Mode, links lockedLinks, options []loftlock.Option) (err error) {
	name := l.resolution.Names[len(l.locks)]
	isKnown, isLink := links[name.Name]
	request := func(ctx context.Context) (*loftlock.Lock, error) {
		if isLink && !isKnown {
			return l.requestPossibleLink(ctx, l.getTarget(name, kind), name.SelectMode(mode), options)
		}
		return l.requestName(ctx, l.getTarget(name, kind), name.SelectMode(mode), options)
	}
	var granted *loftlock.Lock
	if l.conversion == nil {
		granted, err = request(ctx)
	} else {
		granted, err = l.convertNextName(ctx, mode, isLink, options, request)
	}
	if errors.Is(err, errNameOfWaiter) {
		l.conversion.skippedLinks = append(l.conversion.skippedLinks, name)
		l.resolution.Names = slices.Delete(l.resolution.Names, len(l.locks), len(l.locks)+1)
		return nil
	} else if err != nil {
		return fmt.Errorf("name %q: %w", name.Name, err)
	}
	l.locks = append(l.locks, granted)
	return nil
}

// releaseNames keeps only the first keptCount names.
func (l *Lock) releaseNames(ctx context.Context, keptCount int) error {
	outdated := l.locks[keptCount:]
	l.locks = l.locks[:keptCount]
	return releaseLocks(ctx, l.client, l.conversion.weakenHeldLocks(ctx, outdated))
}

func (l *Lock) requestName(
	ctx context.Context, target loftlock.Resource, mode loftlock.Mode, options []loftlock.Option,
) (*loftlock.Lock, error) {
	granted, err := l.client.Lock(ctx, target, mode, options...)
	if resolution := l.resolution; resolution.IsOnMount() && errors.Is(err, loftlock.ErrWouldBlock) {
		// The holder may be a closed file, which the kernel reports to its mount asynchronously.
		if err := callStorage(ctx, func() error { return resolution.waitForCloses(target.Name) }); err != nil {
			return nil, err
		}
		granted, err = l.client.Lock(ctx, target, mode, options...)
	}
	if errors.Is(err, loftlock.ErrWouldBlock) && session.HasIgnoreWaiters(options) {
		return l.passPartialWaiters(ctx, target, mode, options)
	}
	return granted, err
}

// possibleLinkTimeout bounds the wait for a holder that may have nothing to do with the file, and may wait for the caller.
const possibleLinkTimeout = 10 * time.Second

func (l *Lock) requestPossibleLink(
	ctx context.Context, target loftlock.Resource, mode loftlock.Mode, options []loftlock.Option,
) (*loftlock.Lock, error) {
	limited, cancel := context.WithTimeout(ctx, possibleLinkTimeout)
	defer cancel()
	granted, err := l.requestName(limited, target, mode, options)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return nil, linksearch.ErrUnexamined
	}
	return granted, err
}

// waitForCloses passes the barriers of the file and of failedName, unless their objects are missing.
func (r *Resolution) waitForCloses(failedName string) error {
	if strings.HasPrefix(failedName, "entry/") { // After an error, the next try-lock still reports the conflict.
		_, _ = readMountAttribute(path.Dir(r.Path), barrierAttribute+"."+resource.FormatLeafChecksum(path.Base(r.Path)))
	}
	if _, err := readMountAttribute(r.Path, barrierAttribute); !isMissing(err) {
		return err
	}
	return nil
}

// adoptResolution keeps the leading locks that next also needs, in their modes, and releases the others.
func (l *Lock) adoptResolution(ctx context.Context, next *Resolution) error {
	keptCount := 0
	for ; keptCount < min(len(l.locks), len(next.Names)); keptCount++ {
		held, needed := l.resolution.Names[keptCount], next.Names[keptCount]
		if held.Name != needed.Name || held.Lockspace != needed.Lockspace {
			break
		}
		next.Names[keptCount] = held
	}
	if next.Names[0].IsIntention {
		next.PrimaryIndex = slices.Index(next.Names, next.resolvedName)
	} else if keptCount > 0 && l.resolution.PrimaryIndex < keptCount {
		next.PrimaryIndex = l.resolution.PrimaryIndex
	}
	l.resolution = next
	return l.releaseNames(ctx, keptCount)
}

// releaseLocks releases locks in one write, and waits for the confirmations.
func releaseLocks(ctx context.Context, client *loftlock.Client, locks []*loftlock.Lock) (err error) {
	results := make(chan error, len(locks))
	client.BeginBatch()
	for _, lock := range slices.Backward(locks) {
		if err := lock.UnlockWithCallback(func(result loftlock.Result) { results <- result.Err }); err != nil {
			results <- err
		}
	}
	client.EndBatch()
	for range locks {
		select {
		case result := <-results:
			if err == nil {
				err = result
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

// Sequence returns the fencing token, which is higher than that of every earlier
// conflicting lock on the file, whatever its spelling.
func (l *Lock) Sequence() uint64 {
	// A release carries its node's Lamport clock, which has passed all these
	// numbers, to the master of each name. So the next grant of any name is higher.
	sequences := l.Sequences()
	maps.DeleteFunc(sequences, func(name Name, _ uint64) bool { return l.resolution.isExclusionOnly(name) })
	return max(slices.Max(slices.Collect(maps.Values(sequences))), l.intentionSequence, l.guards.getSequence())
}

// Sequences returns the sequence number of each name's grant, as listings show them.
func (l *Lock) Sequences() map[Name]uint64 {
	l.mutex.Lock() // The checks of other locks call this during a conversion.
	defer l.mutex.Unlock()
	sequences := map[Name]uint64{}
	for index, lock := range l.locks {
		sequences[l.resolution.Names[index]] = lock.Sequence()
	}
	return sequences
}

// Valid reports whether the lock protects its file now; see [loftlock.Lock.Valid] and [Lock.CheckPath].
func (l *Lock) Valid() bool { return l.CheckPath(context.Background()) == nil && l.locks[0].Valid() }

// Value returns the value block of the primary name; see [loftlock.Lock.Value].
// It can be invalid after a writer has used another link to the file, or another mount point.
func (l *Lock) Value() (value loftlock.Value, isValid bool) {
	r := l.resolution
	value, isValid = l.locks[r.PrimaryIndex].Value()
	// A writer with another spelling has changed only the names that both have.
	for index, name := range r.Names {
		if r.isExclusionOnly(name) {
			continue
		}
		other, isOtherValid := l.locks[index].Value()
		isRequired := name == r.resolvedName || r.hasOtherLinks() && name == r.inodeName || slices.Contains(r.pathNames, name)
		isOutdated := isOtherValid && other != value && !name.IsIntention
		isValid = isValid && !isOutdated && (isOtherValid || !isRequired)
	}
	return value, isValid
}

// SetValue sets the value block that Unlock stores. The lock must be held in PW or EX.
func (l *Lock) SetValue(value loftlock.Value) error {
	return l.modifyValues(func(lock *loftlock.Lock) error { return lock.SetValue(value) })
}

// InvalidateValue makes Unlock mark the value block invalid. The lock must be held in PW or EX.
func (l *Lock) InvalidateValue() error { return l.modifyValues((*loftlock.Lock).InvalidateValue) }

func (l *Lock) modifyValues(modify func(*loftlock.Lock) error) error {
	for index, lock := range l.locks {
		if l.resolution.Names[index].IsIntention {
			continue
		}
		if err := modify(lock); err != nil {
			return err
		}
	}
	return nil
}

// Unlock writes the file's cached changes to a network file system, and then
// releases the lock like [loftlock.Lock.Unlock], even if writing has failed. Writing waits for the end of a suspension.
// Its error includes that of [Lock.CheckPath], unless a writer's path is itself a link whose new target has no other holder.
// Unlike CheckPath, it also looks inside Loftlock mounts, for at most 500 ms.
func (l *Lock) Unlock(ctx context.Context) error {
	flushErr := l.flushChanges(ctx)
	pathErr := l.checkPath(ctx, true)
	heldLocks.Delete(weak.Make(l))
	l.watch.mutex.Lock()
	l.pin.release()
	l.pin, l.watch.isReleased = nil, true
	l.watch.mutex.Unlock()
	l.mutex.Lock()
	l.flushers = nil // A repeated call must not write.
	l.mutex.Unlock()
	session.StartConfirmation(ctx)
	return errors.Join(flushErr, pathErr, releaseLocks(ctx, l.client, slices.Concat(l.locks, l.guards.release(), l.intentions.release())))
}

func (l *Lock) flushChanges(ctx context.Context) (flushErr error) {
	l.mutex.Lock()
	flushers := l.flushers
	l.mutex.Unlock()
	recordLocks := new(recordLockIndex)
	for _, flush := range flushers {
		flushErr = errors.Join(flushErr, flush.runWhenActive(ctx, l.client, recordLocks))
	}
	return flushErr
}
