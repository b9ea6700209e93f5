package daemon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Each node scans the locks of its own clients for a listing. The operator's daemon merges the results. In a large
// cluster it asks some servers instead, each of which merges those of a part of the members.

// maxRunningListingCount bounds the scans and the merges of a node, and so their memory.
const maxRunningListingCount = 2

var errReplaying = errors.New("its daemon has restarted, and its clients have yet to replay their locks")

// lister answers the listings of the node's clients and of other nodes, and finds the blockers of waiters (blockers.go).
type lister struct {
	daemon *Daemon
	// Each level of a listing has its own semaphore. With one, two nodes could each wait for the other's lower level.
	scanSlots, relaySlots, mergeSlots chan struct{}
	// nameQuota is guarded by Daemon.mutex.
	nameQuota nameQuota
}

func newLister(daemon *Daemon) lister {
	makeSlots := func() chan struct{} { return make(chan struct{}, maxRunningListingCount) }
	return lister{daemon: daemon, scanSlots: makeSlots(), relaySlots: makeSlots(), mergeSlots: makeSlots()}
}

// lockScan is the listing of this node's locks. It runs in the loop, one step in each iteration.
type lockScan struct {
	lockSelection
	daemon    *Daemon
	filter    *wire.LockFilter
	cursor    int
	startTime time.Duration
	done      chan struct{}
	// err is set before done is closed.
	err error
}

// GetWaitTime implements requester.LockCollector. One reference time keeps the node's waiters in order.
func (s *lockScan) GetWaitTime(session engine.SessionID, requestID uint32) time.Duration {
	request, isPending := s.daemon.sessions[session].pending.findRequest(requestID)
	if !isPending {
		return 0
	}
	return max(s.startTime-request.arrivalTime, 0)
}

func (s *lockScan) runStep(ctx context.Context) {
	d := s.daemon
	s.startTime = cmp.Or(s.startTime, d.now)
	if d.replay.mayHaveMissingLocks() {
		s.err = errReplaying
	} else if d.engine != nil { // A member that has not yet received its first view has no locks.
		s.cursor = d.engine.ListLocks(s.cursor, s.filter, s)
	}
	if s.cursor == 0 {
		close(s.done)
	} else if ctx.Err() == nil {
		d.post(func() { s.runStep(ctx) })
	}
}

// scanLocks runs outside the loop. It calls consume with the sorted result, unless ctx ends first.
func (l *lister) scanLocks(
	ctx context.Context, filter *wire.LockFilter, consume func(matchCount int, locks []*wire.ListedLock),
) error {
	select {
	case l.scanSlots <- struct{}{}:
		defer func() { <-l.scanSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	scan := &lockScan{daemon: l.daemon, filter: filter, done: make(chan struct{})}
	scan.limit = filter.Limit
	l.daemon.post(func() { scan.runStep(ctx) })
	select {
	case <-scan.done:
		if scan.err == nil {
			if len(filter.KnownDirectories) == 0 { // A search for hard links has no use for them.
				addPaths(scan.locks)
			}
			consume(scan.matchCount, scan.sortLocks())
		}
		return scan.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// lockMerge combines the scans of several nodes.
type lockMerge struct {
	mutex       sync.Mutex
	selection   lockSelection
	silentNodes []wire.SilentNode
	// latestView is that of the best-informed node that has answered.
	latestView viewPosition
}

// viewPosition orders the views, in each field by itself.
type viewPosition struct {
	Epoch         uint32 `json:"epoch,omitempty"`
	WorkerVersion uint32 `json:"worker_version,omitempty"`
}

func (p viewPosition) join(other viewPosition) viewPosition {
	return viewPosition{max(p.Epoch, other.Epoch), max(p.WorkerVersion, other.WorkerVersion)}
}

// getViewPosition needs Daemon.mutex.
func (d *Daemon) getViewPosition() viewPosition {
	if d.view == nil {
		return viewPosition{}
	}
	return viewPosition{d.view.Epoch, d.view.Workers.Version()}
}

func (m *lockMerge) addMatches(matchCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.selection.matchCount += matchCount
}

func (m *lockMerge) addView(position viewPosition) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latestView = m.latestView.join(position)
}

// addLock takes the next of the sorted locks of member or of its relay, and reports whether the later ones may still be needed.
func (m *lockMerge) addLock(member *view.Member, lock *wire.ListedLock) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if getRank(lock) <= m.selection.omittedRank {
		return false
	}
	if lock.Node == 0 {
		lock.Node, lock.Host = member.Node, member.Name
	}
	m.selection.AddLock(lock)
	return true
}

func (m *lockMerge) addSilentNodes(nodes ...wire.SilentNode) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.silentNodes = append(m.silentNodes, nodes...)
}

// addFailure reports members as silent because their query with ctx has failed with err.
func (m *lockMerge) addFailure(ctx context.Context, err error, members ...view.Member) {
	if ctx.Err() != nil {
		err = fmt.Errorf("its scan did not end within %v", coordinatorTimeout)
	} else if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded) {
		err = fmt.Errorf("it did not answer within %v", listingIdleTimeout)
	}
	for _, member := range members {
		m.addSilentNodes(wire.SilentNode{Node: member.Node, Host: member.Name, Error: err.Error()})
	}
}

// requestListing answers call with the locks of request.Node, or of all members if that is zero.
func (l *lister) requestListing(call adminCall, request *wire.AdminRequest) {
	d := l.daemon
	filter := cmp.Or(request.Filter, &wire.LockFilter{})
	if err := filter.Check(); err != nil {
		call.fail(wire.StatusInvalid, err)
		return
	}
	if !l.restrictFilter(call, filter) {
		return
	}
	filter.Limit = cmp.Or(filter.Limit, wire.DefaultListedCount)
	if len(filter.KnownDirectories) > 0 && request.Node != 0 && d.view != nil && d.view.FindNode(request.Node) == nil {
		call.finish(json.Marshal(wire.LockListing{})) // The node has left since the search for hard links began.
		return
	}
	member := d.findMember(call, cmp.Or(request.Node, d.getNode()))
	if member == nil {
		return
	}
	members, position := d.listNodes(), new(d.getViewPosition())
	if request.Node != 0 {
		members, position = []view.Member{*member}, nil
	}
	viewer := call.client.getViewer()
	call.finishAsync(func(ctx context.Context) (any, error) {
		listing, err := l.collectListing(ctx, members, position, filter)
		if err == nil && filter.NeedsBlockers {
			if l.addBlockers(ctx, listing.Locks); filter.ViewerID == nil {
				l.addPathsOfBlockers(ctx, listing.Locks)
			}
		}
		if err == nil {
			viewer.presentLocks(listing.Locks)
		}
		return listing, cmp.Or(err, checkConcealment(filter, listing))
	})
}

// collectListing asks members. If position is set, those are all of that view, and it also asks the later ones of which any node knows.
func (l *lister) collectListing(
	ctx context.Context, members []view.Member, position *viewPosition, filter *wire.LockFilter,
) (*wire.LockListing, error) {
	select {
	case l.mergeSlots <- struct{}{}:
		defer func() { <-l.mergeSlots }()
	case <-ctx.Done():
		return nil, errors.New("the daemon is busy with other listings: try again")
	}
	merge := &lockMerge{selection: lockSelection{limit: filter.Limit}}
	l.mergeManyLocks(ctx, merge, members, filter)
	if position != nil && position.join(merge.latestView) != *position {
		l.mergeManyLocks(ctx, merge, l.waitForLaterMembers(ctx, merge, members), filter)
	}
	slices.SortStableFunc(merge.silentNodes, func(first, second wire.SilentNode) int {
		return cmp.Compare(first.Node, second.Node)
	})
	merge.silentNodes = slices.CompactFunc(merge.silentNodes, func(first, second wire.SilentNode) bool { return first.Node == second.Node })
	locks := merge.selection.sortLocks()
	omittedCount := merge.selection.matchCount - len(locks)
	return &wire.LockListing{Locks: locks, OmittedCount: omittedCount, SilentNodes: merge.silentNodes}, nil
}

// viewPollInterval separates the checks of waitForLaterMembers, which ends after viewTimeout.
const viewPollInterval, viewTimeout = 10 * time.Millisecond, 10 * time.Second

// waitForLaterMembers returns the nodes that asked lacks, once the view has reached merge.latestView. A worker learns of
// another's join only with its next lease. After a timeout it reports this node as silent.
func (l *lister) waitForLaterMembers(ctx context.Context, merge *lockMerge, asked []view.Member) (members []view.Member) {
	d, isAsked := l.daemon, map[uint32]bool{}
	for _, member := range asked {
		isAsked[member.Node] = true
	}
	for startTime := time.Now(); ; time.Sleep(viewPollInterval) {
		err := d.runInline(func() {
			if position := d.getViewPosition(); position.join(merge.latestView) == position {
				members = d.listNodes()
			}
		})
		if members != nil {
			return slices.DeleteFunc(members, func(member view.Member) bool { return isAsked[member.Node] })
		} else if err != nil || ctx.Err() != nil || time.Since(startTime) > viewTimeout {
			merge.addSilentNodes(wire.SilentNode{Node: d.getNode(), Error: "it has yet to learn of the latest members, whose locks may be missing"})
			return nil
		}
	}
}

// mergeManyLocks is mergeLocks through relays if members are many.
func (l *lister) mergeManyLocks(ctx context.Context, merge *lockMerge, members []view.Member, filter *wire.LockFilter) {
	if parts := divideAmongRelays(members, l.daemon.getNode(), maxQueriedCount); parts != nil {
		l.mergeRelayedLocks(ctx, merge, parts, filter)
	} else {
		l.mergeLocks(ctx, merge, members, filter)
	}
}

// mergeLocks asks each of members for its own locks.
func (l *lister) mergeLocks(ctx context.Context, merge *lockMerge, members []view.Member, filter *wire.LockFilter) {
	forEachConcurrently(len(members), func(index int) {
		if err := l.mergeMemberLocks(ctx, merge, &members[index], filter); err != nil {
			merge.addFailure(ctx, err, members[index])
		}
	})
}

func (l *lister) mergeMemberLocks(
	ctx context.Context, merge *lockMerge, member *view.Member, filter *wire.LockFilter,
) error {
	if member.Node != l.daemon.getNode() {
		if isSilentWorker(*member) {
			return errWorkerSilent
		}
		_, err := l.mergeRemoteLocks(ctx, merge, member, remoteListing{Incarnation: member.Incarnation, Filter: *filter})
		return err
	}
	return l.scanLocks(ctx, filter, func(matchCount int, locks []*wire.ListedLock) {
		merge.addMatches(matchCount)
		for _, lock := range locks {
			merge.addLock(member, lock)
		}
	})
}
