package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// maxBlockerCount bounds the blockers that are listed for one waiter.
	maxBlockerCount = 8
	// blockerQueryCount dumps run at once for one search, which ends after blockerTimeout.
	blockerQueryCount = 4
	blockerTimeout    = 5 * time.Second
)

// blockerQuery identifies the dump that has a waiter's blockers. The mode is set only for a range.
type blockerQuery struct {
	lockspace, name string
	kind            resource.Kind
	mode            resource.Mode
	bytes           resource.Range
}

// addBlockers sets Blockers or BlockerError of each waiter in locks. It runs outside the loop.
func (l *lister) addBlockers(ctx context.Context, locks []*wire.ListedLock) {
	ctx, cancel := context.WithTimeout(ctx, blockerTimeout)
	defer cancel()
	waiters := map[blockerQuery][]*wire.ListedLock{}
	for _, lock := range locks {
		query := blockerQuery{lockspace: string(lock.Lockspace), name: string(lock.Name), kind: lock.Kind}
		if lock.Range != nil {
			query.mode, query.bytes = lock.Mode, resource.Range{Start: lock.Range.Start, Last: lock.Range.Last}
		}
		if lock.IsWaiting && lock.ConcealedCount == 0 {
			waiters[query] = append(waiters[query], lock)
		}
	}
	var queries sync.WaitGroup
	slots := make(chan struct{}, blockerQueryCount)
	for query, group := range waiters {
		slots <- struct{}{}
		queries.Go(func() {
			defer func() { <-slots }()
			dump, err := l.waitForDump(ctx, query)
			for _, waiter := range group {
				setBlockers(waiter, &dump, err)
			}
		})
	}
	queries.Wait()
}

func (l *lister) waitForDump(ctx context.Context, query blockerQuery) (dump wire.LockDump, err error) {
	d := l.daemon
	var result wire.LockDump
	done := make(chan error, 1)
	finish := func(dump wire.LockDump, err error) { result = dump; done <- err }
	if ctx.Err() == nil {
		d.post(func() {
			if query.mode == resource.NL {
				d.engine.DumpLocks([]byte(query.lockspace), []byte(query.name), query.kind, finish)
			} else {
				d.engine.DumpRanges(0, []byte(query.lockspace), []byte(query.name), query.kind, query.bytes, query.mode, finish)
			}
		})
	}
	select {
	case err = <-done:
		return result, err
	case <-ctx.Done():
		return dump, errors.New("the master has not answered in time")
	}
}

// setBlockers selects the conflicting holders of dump, or without one the conflicting waiters ahead.
func setBlockers(waiter *wire.ListedLock, dump *wire.LockDump, err error) {
	isIrrelevant := func(entry wire.LockEntry) bool {
		isOwn := entry.Node == waiter.Node && entry.PID == waiter.PID
		isOwnRange := isOwn && waiter.Range != nil && entry.Range != nil && waiter.Range.Owner != 0 && entry.Range.Owner == waiter.Range.Owner
		isConverting := isOwn && entry.Sequence != 0 && entry.Sequence == waiter.ConvertingSequence
		return !entry.Mode.ConflictsWith(waiter.Mode) || isOwnRange || isConverting
	}
	blockers := slices.DeleteFunc(slices.Clone(dump.Granted), isIrrelevant)
	if len(blockers) == 0 {
		blockers = slices.DeleteFunc(slices.Clone(dump.Waiting), func(entry wire.LockEntry) bool {
			return isIrrelevant(entry) || waiter.Ticket != 0 && entry.Ticket >= waiter.Ticket
		})
	}
	waiter.Blockers = slices.Clone(blockers[:min(len(blockers), maxBlockerCount)])
	waiter.OmittedBlockerCount = len(blockers) - len(waiter.Blockers)
	if err != nil {
		waiter.BlockerError = err.Error()
	} else if dump.DemotedNode != 0 {
		waiter.BlockerError = fmt.Sprintf("node %d is silent, and its locks are unknown", dump.DemotedNode)
	}
}

// addPathsOfBlockers gives a waiter for an inode, such as a path lock behind a flock(2), the path that its blocker has open.
// Only an operator may see that.
func (l *lister) addPathsOfBlockers(ctx context.Context, locks []*wire.ListedLock) {
	ctx, cancel := context.WithTimeout(ctx, blockerTimeout)
	defer cancel()
	queryCount := 0
	for _, waiter := range locks {
		if waiter.Path != "" || len(waiter.Blockers) == 0 || !inodeNamePattern.Match(waiter.Name) || queryCount == maxBlockerCount {
			continue
		}
		queryCount++
		var members []view.Member
		_ = l.daemon.runInline(func() { // A stopped daemon lists nothing.
			if member := l.daemon.view.FindNode(waiter.Blockers[0].Node); member != nil {
				members = append(members, *member)
			}
		})
		family := waiter.Name[:bytes.LastIndexByte(waiter.Name, '/')+1]
		merge := &lockMerge{selection: lockSelection{limit: wire.DefaultListedCount}}
		l.mergeLocks(ctx, merge, members, &wire.LockFilter{
			PID: waiter.Blockers[0].PID, Lockspace: waiter.Lockspace, Directories: [][]byte{family}, Limit: wire.DefaultListedCount,
		})
		for _, held := range merge.selection.locks {
			for _, other := range locks {
				if other.Path == "" && bytes.Equal(other.Name, held.Name) && bytes.Equal(other.Lockspace, held.Lockspace) {
					other.Path = held.Path
				}
			}
		}
	}
}
