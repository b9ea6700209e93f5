// Package linksearch finds the path locks that can cover a file without holding the name of its inode. Those are the
// locks that were granted before the file got to their path (journal/path-locks.md). It also decides whether a dump
// is complete, for all who look for holders.
package linksearch

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// maxClockOffset is how far the clock of a file server may be behind this machine's.
	maxClockOffset = 24 * time.Hour
	// usualClockOffset is what MayHaveLinked assumes instead.
	usualClockOffset = 10 * time.Second
	// maxListedCount is the highest value of loftlock.LockFilter.Limit.
	maxListedCount = 4096
	retryInterval  = 100 * time.Millisecond
)

// Search describes the file whose holders are searched.
type Search struct {
	Client *loftlock.Client
	// ChangeTime is st_ctime of the file, which each link and rename advances.
	ChangeTime time.Time
	// MayBeIncomplete omits the locks of a node that does not answer, instead of waiting for it.
	MayBeIncomplete bool
	// Roots holds the names of the directories from which ReadDirectory can descend, the most important first.
	Roots []string
	// ReadDirectory returns the entries of the directory with the given resource name. It serves a caller that is no
	// operator, and so gets only digests of other users' names. It may be called on another goroutine.
	ReadDirectory func(name string) (entries []string, isKnown bool)
}

// ListHolders returns the granted locks that match filter, which selects one family, and can be older than ChangeTime.
// Another user's lock appears once for each existing path that it may have, and with a ConcealedCount above zero if
// it may be in a directory that the caller cannot read.
func (s Search) ListHolders(ctx context.Context, filter loftlock.LockFilter) ([]loftlock.ListedLock, error) {
	filter.KnownDirectories = s.selectKnownDirectories(filter.Directories[0])
	holders, err := s.listOldHolders(ctx, filter)
	if err != nil || !slices.ContainsFunc(holders, isConcealed) {
		return holders, err
	}
	result := make(chan []loftlock.ListedLock, 1)
	go func() { result <- s.expandDigests(holders) }() // A file server that does not answer blocks system calls.
	select {
	case holders = <-result:
		return holders, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s Search) listOldHolders(ctx context.Context, filter loftlock.LockFilter) ([]loftlock.ListedLock, error) {
	locks, err := s.listOldLocks(ctx, filter)
	if err != nil {
		return nil, fmt.Errorf("search for locks on the file's other hard links: %w", err)
	}
	return slices.DeleteFunc(locks, func(lock loftlock.ListedLock) bool { return lock.IsWaiting }), nil
}

// ListAllLocks returns every holder and waiter that matches filter and that the caller may see. It waits while a node is silent.
func ListAllLocks(ctx context.Context, client *loftlock.Client, filter loftlock.LockFilter) ([]loftlock.ListedLock, error) {
	return Search{Client: client, ChangeTime: time.Now()}.listOldLocks(ctx, filter)
}

// listOldLocks returns the waiters, and the holders that can be older than ChangeTime.
func (s Search) listOldLocks(ctx context.Context, filter loftlock.LockFilter) ([]loftlock.ListedLock, error) {
	filter.Limit = maxListedCount
	listing, err := s.listLocks(ctx, filter)
	if err != nil {
		return nil, err
	}
	minAge := time.Since(s.ChangeTime) - maxClockOffset
	isYoungHolder := func(lock loftlock.ListedLock) bool {
		return !lock.IsWaiting && !lock.WasReplayed && time.Duration(lock.AgeSeconds)*time.Second < minAge
	}
	// A listing omits its youngest holders.
	if listing.OmittedCount == 0 || s.MayBeIncomplete || slices.ContainsFunc(listing.Locks, isYoungHolder) {
		return slices.DeleteFunc(listing.Locks, isYoungHolder), nil
	}
	if filter.Node != 0 && max(filter.PartCount, 1) < wire.MaxPartCount {
		return s.listHoldersByPart(ctx, filter, 1+listing.OmittedCount/max(len(listing.Locks), 1))
	}
	if filter.Node != 0 {
		return nil, fmt.Errorf("%w: node %d has too many path locks to list them", loftlock.ErrUnavailable, filter.Node)
	}
	return s.listHoldersByNode(ctx, filter)
}

// MayHaveLinked reports whether a holder whose path cannot be examined must be taken for one of the file's links.
func (s Search) MayHaveLinked(holder loftlock.ListedLock) bool {
	isOld := time.Duration(holder.AgeSeconds)*time.Second >= time.Since(s.ChangeTime)-usualClockOffset
	return (isOld || holder.WasReplayed) && !IsEnclosingHolder(holder.Name, holder.Sequence, holder.Node, holder.PID)
}

func (s Search) listLocks(ctx context.Context, filter loftlock.LockFilter) (loftlock.LockListing, error) {
	for {
		listing, err := s.Client.ListLocks(ctx, filter)
		if s.MayBeIncomplete || len(listing.SilentNodes) == 0 && !errors.Is(err, loftlock.ErrUnavailable) {
			return listing, err
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return listing, ctx.Err()
		}
	}
}

// listHoldersByPart divides the part of filter, which has over overflowFactor listings' worth of locks.
func (s Search) listHoldersByPart(ctx context.Context, filter loftlock.LockFilter, overflowFactor int) (all []loftlock.ListedLock, err error) {
	partCount := max(filter.PartCount, 1)
	filter.PartCount = min(partCount<<bits.Len(uint(overflowFactor)), wire.MaxPartCount)
	for ; filter.PartIndex < filter.PartCount; filter.PartIndex += partCount {
		holders, err := s.listOldLocks(ctx, filter)
		if err != nil {
			return nil, err
		}
		all = append(all, holders...)
	}
	return all, nil
}

func (s Search) listHoldersByNode(ctx context.Context, filter loftlock.LockFilter) (all []loftlock.ListedLock, err error) {
	status, err := s.Client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	for _, node := range status.Nodes {
		if node.State == loftlock.NodeJoining {
			continue
		}
		filter.Node = node.Node
		holders, err := s.listOldLocks(ctx, filter)
		if err != nil {
			return nil, err
		}
		all = append(all, holders...)
	}
	return all, nil
}
