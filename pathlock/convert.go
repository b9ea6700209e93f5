package pathlock

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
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

func (l *Lock) strengthenNames(ctx context.Context, mode loftlock.Mode, options []loftlock.Option) error {
	lockspaces, err := l.resolution.findJobLockspaces(ctx, l.client, l.locks[0].Kind(), mode)
	if err != nil {
		return err
	} else if !maps.Equal(lockspaces, l.jobLockspaces) {
		return fmt.Errorf("%w: the lock of the enclosing job does not cover %v", loftlock.ErrDeadlock, mode)
	}
	// A wait for an intention releases the others of its set, so the new ones have their own.
	intentions := newIntentionSet(l.client)
	defer intentions.abandon()
	if err := intentions.acquire(ctx, l.intentions.listMissing(l.resolution.listIntentions(mode)), !session.HasNoWait(options)); err != nil {
		return err
	}
	for index, lock := range l.locks {
		name := l.resolution.Names[index]
		if target := name.SelectMode(mode); !lock.Mode().Covers(target) {
			if err := lock.Convert(ctx, lock.Mode().Join(target), options...); err != nil {
				return fmt.Errorf("name %q: %w", name.Name, err)
			}
		}
	}
	extension := &Lock{client: l.client, resolution: l.resolution, locks: slices.Clone(l.locks), jobLockspaces: lockspaces}
	if err := extension.acquireGainedNames(ctx, mode, options); err != nil {
		unlockAsync(extension.locks[len(l.locks):])
		return err
	}
	l.intentions.moveFrom(intentions)
	l.intentionSequence = l.intentions.getSequence()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(extension.locks) > len(l.locks) {
		l.pin.release()
		l.resolution, l.locks, l.pin = extension.resolution, extension.locks, extension.resolution.pinPath()
		l.jobLockspaces = extension.jobLockspaces
	}
	l.isWriter = mode.Covers(loftlock.CW)
	l.addPublisher()
	return nil
}

// acquireGainedNames appends the names that the file has now and that l lacks, until there are none.
func (l *Lock) acquireGainedNames(ctx context.Context, mode loftlock.Mode, options []loftlock.Option) error {
	for kind := l.locks[0].Kind(); ; {
		held := l.resolution
		if err := callStorage(ctx, held.revalidateCaches); err != nil {
			return err
		}
		current, err := ResolveForClient(ctx, l.client, loftlock.File{Lockspace: held.resolvedName.Lockspace, Path: held.Path})
		var links lockedLinks
		if err == nil && !slices.Contains(held.Names, current.inodeName) { // A waiter for a held inode has the name of its own link.
			links, err = current.waitForLockedLinks(ctx, l.client, kind, mode, !session.HasNoWait(options))
		}
		if err != nil {
			return err
		}
		current = current.withLinks(links)
		gained := slices.DeleteFunc(current.Names, func(name Name) bool { return slices.Contains(held.Names, name) })
		if len(gained) == 0 {
			return nil
		}
		current.Names, current.PrimaryIndex = slices.Concat(held.Names, gained), held.PrimaryIndex
		current.directory, current.symlinks = held.directory, held.symlinks
		l.resolution = current
		l.jobLockspaces, err = current.findJobLockspaces(ctx, l.client, kind, mode)
		for err == nil && len(l.locks) < len(current.Names) {
			err = l.acquireNextName(ctx, kind, mode, links, options)
		}
		if err != nil {
			return err
		}
	}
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
