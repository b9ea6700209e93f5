package linksearch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// A dump can lack holders. Whoever concludes from one that a lock does not exist must check it with one of these functions.

// HasAllHolders reports whether dump lists every lock that is granted in a mode above NL.
func HasAllHolders(dump loftlock.LockDump) bool {
	return dump.DemotedNode == 0 && dump.OmittedCount == 0 ||
		slices.ContainsFunc(dump.Granted, func(holder loftlock.LockEntry) bool { return holder.Mode == loftlock.EX })
}

// HasLocalHolders reports whether dump lists the granted locks of localNode, which has requested it, with their processes.
// It ignores the size limit of a dump, which only shared locks can exceed, and which no wait would end.
func HasLocalHolders(dump loftlock.LockDump, localNode uint32) bool {
	isUndescribed := func(holder loftlock.LockEntry) bool { return holder.Node == localNode && holder.Sequence == 0 }
	return !slices.ContainsFunc(dump.Granted, isUndescribed) &&
		(dump.DemotedNode == 0 || dump.DemotedNode != localNode && dump.DemotedNode != dump.MasterNode)
}

// WaitForLocalHolders repeats query, which dumps one resource through client, until HasLocalHolders is true.
func WaitForLocalHolders(ctx context.Context, client *loftlock.Client, query func() (loftlock.LockDump, error)) (loftlock.LockDump, error) {
	for {
		dump, err := query()
		if err == nil && HasLocalHolders(dump, client.Node()) || err != nil && !errors.Is(err, loftlock.ErrUnavailable) {
			return dump, err
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return loftlock.LockDump{}, ctx.Err()
		}
	}
}
