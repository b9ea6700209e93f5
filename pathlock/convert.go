package pathlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// undoTimeout bounds the wait for the confirmations after a failed conversion.
const undoTimeout = 250 * time.Millisecond

// Mode returns the held mode.
func (l *Lock) Mode() loftlock.Mode { return l.locks[len(l.locks)-1].Mode() }

// Convert changes the mode of all names like [loftlock.Lock.Convert], without DemoteOnDeadlock. It must not overlap another
// call on l. A lock with a [Scope] cannot be converted.
//
// Before it gives up a part of the held mode, it writes the file's cached changes like [Lock.Unlock]. A conversion to a
// mode that the held one does not cover also locks, with options, the names that the file has gained.
func (l *Lock) Convert(ctx context.Context, mode loftlock.Mode, options ...loftlock.Option) error {
	if !mode.IsValid() {
		return session.NewModeError(session.Mode(mode))
	} else if l.guards != nil {
		return fmt.Errorf("%w: a tree lock or enforced lock cannot be converted", loftlock.ErrInvalid)
	}
	previous := l.Mode()
	if !mode.Covers(previous) && l.resolution.volume.isCached {
		if err := callStorage(ctx, func() error { return l.flushChanges(ctx) }); err != nil {
			return err
		}
	}
	if previous.Covers(mode) {
		return l.weakenNames(ctx, mode)
	}
	// Between PR and CW, each name keeps the old mode until all have the new one.
	if err := l.strengthenNames(ctx, previous.Join(mode), options); err != nil {
		undoContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), undoTimeout)
		defer cancel()
		_ = l.weakenNames(undoContext, previous) // It takes place also without a confirmation.
		return err
	}
	if err := l.weakenNames(ctx, mode); !errors.Is(err, ctx.Err()) { // The new mode is held even if ctx has ended.
		return err
	}
	return nil
}

// weakenNames converts down each name that has more than a lock in mode needs.
func (l *Lock) weakenNames(ctx context.Context, mode loftlock.Mode) (err error) {
	l.isWriter = mode.Covers(loftlock.CW)
	for index, lock := range slices.Backward(l.locks) {
		if target := l.resolution.Names[index].SelectMode(mode); lock.Mode().Covers(target) {
			if convertErr := lock.Convert(ctx, target); err == nil {
				err = convertErr
			}
		}
	}
	return err
}

// conversion has what a lock holds before its up-conversion.
type conversion struct {
	lock      *Lock
	kind      loftlock.Kind
	previous  loftlock.Mode
	heldLocks map[Name]*loftlock.Lock
	// skippedLinks has the names that have had errNameOfWaiter.
	skippedLinks []Name
}

// strengthenNames takes the names that the file has had and those that it has now, as an acquisition does.
func (l *Lock) strengthenNames(ctx context.Context, mode loftlock.Mode, options []loftlock.Option) error {
	held := l.resolution
	c := &conversion{lock: l, kind: l.locks[0].Kind(), previous: l.Mode(), heldLocks: map[Name]*loftlock.Lock{}}
	for index, name := range held.Names {
		c.heldLocks[name] = l.locks[index]
	}
	// A wait for an intention releases the others of its set, so the new ones have their own.
	next := &Lock{client: l.client, intentions: newIntentionSet(l.client), conversion: c}
	defer next.intentions.abandon()
	if err := next.acquireNames(ctx, loftlock.File{Lockspace: held.resolvedName.Lockspace, Path: held.Path}, c.kind, mode, options); err != nil {
		unlockAsync(slices.DeleteFunc(next.locks, c.isHeld))
		return err
	}
	l.intentions.moveFrom(next.intentions)
	l.watch.mutex.Lock()
	defer l.watch.mutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if r := next.resolution; len(next.locks) > len(l.locks) {
		if r.PrimaryIndex, r.earlier = slices.Index(r.Names, held.Names[held.PrimaryIndex]), held; r.Path == held.Path {
			r.directory = held.directory
		}
		l.pin.release()
		l.resolution, l.locks, l.pin, l.jobLockspaces = r, next.locks, r.pinPath(), next.jobLockspaces
	}
	l.isWriter, l.intentionSequence = mode.Covers(loftlock.CW), l.intentions.getSequence()
	l.addFlushers()
	return nil
}

func (c *conversion) isHeld(lock *loftlock.Lock) bool { return slices.Contains(c.lock.locks, lock) }

// addHeldNames returns current with the names that the lock holds, in locking order. c may be nil.
func (c *conversion) addHeldNames(current *Resolution) *Resolution {
	if c == nil {
		return current
	}
	held, extended := c.lock.resolution.Names, *current
	extended.Names = slices.Clone(held)
	for _, name := range current.Names {
		if c.heldLocks[name] == nil && !slices.Contains(c.skippedLinks, name) {
			extended.Names = append(extended.Names, name)
		}
	}
	// Only the first name can be a relative path, and the others can look like one.
	getRank := func(name Name) resource.Rank { return resource.GetRank(name.Name, name != held[0]) }
	slices.SortStableFunc(extended.Names, func(first, second Name) int {
		return cmp.Or(cmp.Compare(getRank(first), getRank(second)), cmp.Compare(first.Name, second.Name))
	})
	return &extended
}

// listIntentions returns the intentions that a lock on r needs in mode, without those that it has. c may be nil.
func (c *conversion) listIntentions(r *Resolution, mode loftlock.Mode) []loftlock.SetMember {
	if c == nil {
		return r.listIntentions(mode)
	}
	intentions := r.listIntentions(mode)
	for r = c.lock.resolution; r != nil; r = r.earlier {
		intentions = append(intentions, r.listIntentions(mode)...)
	}
	return c.lock.intentions.listMissing(intentions)
}

// checkJob returns an error if a held name would need another of lockspaces. c may be nil.
func (c *conversion) checkJob(lockspaces map[string]string, mode loftlock.Mode) error {
	if c != nil && slices.ContainsFunc(c.lock.resolution.Names, func(name Name) bool { return lockspaces[name.Name] != c.lock.jobLockspaces[name.Name] }) {
		return fmt.Errorf("%w: the lock of the enclosing job does not cover %v", loftlock.ErrDeadlock, mode)
	}
	return nil
}

// convertNextName converts the next name if the lock holds it, and otherwise calls request.
func (l *Lock) convertNextName(
	ctx context.Context, mode loftlock.Mode, isLink bool, options []loftlock.Option, request func(context.Context) (*loftlock.Lock, error),
) (*loftlock.Lock, error) {
	name := l.resolution.Names[len(l.locks)]
	lock, isHeld := l.conversion.heldLocks[name]
	if isHeld && lock.Mode().Covers(name.SelectMode(mode)) {
		return lock, nil
	}
	err := l.watchWaiters(ctx, mode, isLink && !isHeld, func(ctx context.Context) (err error) {
		if isHeld {
			return lock.Convert(ctx, lock.Mode().Join(name.SelectMode(mode)), options...)
		}
		lock, err = request(ctx)
		return err
	})
	return lock, err
}

// weakenHeldLocks gives those of locks that the lock holds their previous mode, and returns the others. c may be nil.
func (c *conversion) weakenHeldLocks(ctx context.Context, locks []*loftlock.Lock) (gained []*loftlock.Lock) {
	if c == nil {
		return locks
	}
	for name, lock := range c.heldLocks {
		if slices.Contains(locks, lock) {
			_ = lock.Convert(ctx, name.SelectMode(c.previous)) // It takes place also without a confirmation.
		}
	}
	return slices.DeleteFunc(locks, c.isHeld)
}

// listMissing returns the members that s does not hold.
func (s *intentionSet) listMissing(members []loftlock.SetMember) []loftlock.SetMember {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	return slices.DeleteFunc(members, func(member loftlock.SetMember) bool { return s.held[member] != nil })
}

// moveFrom takes over the intentions of other, none of which s has.
func (s *intentionSet) moveFrom(other *intentionSet) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	maps.Copy(s.held, other.held)
	clear(other.held)
}
