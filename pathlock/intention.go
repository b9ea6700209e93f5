package pathlock

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// A path lock holds an intention lock on each directory above it, which conflicts with a tree lock there. It never waits
// for one while it holds anything else, so intentions are outside the locking order (journal/trees.md).

// The kinds of a tree name or an access name.
const (
	guardKind = loftlock.Open
	// nestedKind is held in place of guardKind by the job of the guard's holder. The next holder waits for it.
	nestedKind = loftlock.Meta
	// anchorKind is held in CR by a lock with a scope, at and above its directory. Only a mount's queries use it.
	anchorKind = loftlock.Write
)

// recheckInterval bounds a wait for an intention whose holders are not all known.
const recheckInterval = time.Second

// listIntentions returns the intention locks for a lock on the path in mode, and those that keep its symbolic links from being replaced.
func (r *Resolution) listIntentions(mode loftlock.Mode) (intentions []loftlock.SetMember) {
	if mode == loftlock.NL {
		return nil
	}
	intention := loftlock.SetMember{Mode: loftlock.CR}
	if mode.Covers(loftlock.CW) {
		intention.Mode = loftlock.PR
	}
	for _, name := range r.listTreeNames().above {
		intention.Resource = name.Resource(guardKind)
		intentions = append(intentions, intention)
	}
	for _, link := range r.symlinks {
		name := Name{Lockspace: link.lockspace, Name: resource.FormatLinkName(link.number)}
		intention.Resource, intention.Mode = name.Resource(guardKind), loftlock.PR
		if link.isLast && mode.Covers(loftlock.CW) {
			intention.Mode = loftlock.NL
		} else if link.isLast {
			intention.Mode = loftlock.CR
		}
		intentions = append(intentions, intention)
	}
	return intentions
}

// sharedIntention is a granted intention. The mutex of its intentionTable guards the fields.
type sharedIntention struct {
	// locks has one element, or more within a job.
	locks     []*loftlock.Lock
	userCount int
	// waiterMode is that of the waiter that has ended its sharing, or NoMode.
	waiterMode loftlock.Mode
}

// intentionTable lets the path locks of one client share their intentions.
type intentionTable struct {
	client *loftlock.Client
	mutex  sync.Mutex
	// shared omits the intentions that have blocked a tree lock, so that overlapping locks cannot starve that.
	shared map[loftlock.SetMember]*sharedIntention
	// guards has the client's guards that are granted.
	guards map[*loftlock.Lock]loftlock.Resource
	// watchers has the callbacks of OnScopeBlocking.
	watchers map[*intentionSet]func(loftlock.Mode)
}

// intentionTables has the *intentionTable of each open *loftlock.Client.
var intentionTables sync.Map

func getIntentionTable(client *loftlock.Client) *intentionTable {
	value, isFound := intentionTables.Load(client)
	if !isFound {
		value, isFound = intentionTables.LoadOrStore(client, &intentionTable{
			client: client, shared: map[loftlock.SetMember]*sharedIntention{}, guards: map[*loftlock.Lock]loftlock.Resource{},
			watchers: map[*intentionSet]func(loftlock.Mode){},
		})
	}
	if !isFound {
		go func() {
			<-client.Done()
			intentionTables.Delete(client)
		}()
	}
	table, _ := value.(*intentionTable)
	return table
}

// listOptions returns the options of a request for member.
func (t *intentionTable) listOptions(member loftlock.SetMember, extra ...loftlock.Option) []loftlock.Option {
	return append(extra, loftlock.AllowDelegation(), loftlock.InlineNotifications(), t.watchIntention(member))
}

// hasGuard reports whether holder, an entry of target, is a guard of this client.
func (t *intentionTable) hasGuard(target loftlock.Resource, holder loftlock.LockEntry) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for lock, guarded := range t.guards {
		if guarded == target && lock.Sequence() == holder.Sequence {
			return true
		}
	}
	return false
}

// intentionSet has the intentions of one path lock or set. Its methods are not safe for concurrent use.
type intentionSet struct {
	table *intentionTable
	// The mutex of table guards the fields below.
	held         map[loftlock.SetMember]*sharedIntention
	pendingCount int
	// answered is closed when pendingCount has reached zero.
	answered chan struct{}
	// failed is a member whose try-lock has had the error err.
	failed     loftlock.SetMember
	err        error
	isReleased bool
}

func newIntentionSet(client *loftlock.Client) *intentionSet {
	return &intentionSet{table: getIntentionTable(client), held: map[loftlock.SetMember]*sharedIntention{}}
}

// acquire waits until it holds members. The caller must hold no name that a tree's job may need.
func (s *intentionSet) acquire(ctx context.Context, members []loftlock.SetMember, mayWait bool) error {
	for {
		s.sendRequests(members)
		if err := s.waitForAnswers(ctx); !errors.Is(err, loftlock.ErrWouldBlock) {
			return err
		}
		if err := s.resolveConflict(ctx, mayWait); err != nil {
			return err
		}
	}
}

func (s *intentionSet) hasAll(members []loftlock.SetMember) bool {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	return !slices.ContainsFunc(members, func(member loftlock.SetMember) bool { return s.held[member] == nil })
}

// getSequence returns the highest sequence number of the held intentions, which is above that of each earlier tree lock.
func (s *intentionSet) getSequence() (sequence uint64) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	for _, held := range s.held {
		for _, lock := range held.locks {
			sequence = max(sequence, lock.Sequence())
		}
	}
	return sequence
}

func (s *intentionSet) getFailedMember() loftlock.SetMember {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	return s.failed
}

// sendRequests sends a try-lock for each of members that the client lacks. waitForAnswers must follow before the next call.
func (s *intentionSet) sendRequests(members []loftlock.SetMember) {
	t := s.table
	var missing []loftlock.SetMember
	t.mutex.Lock()
	for _, member := range members {
		if _, isKnown := s.held[member]; isKnown {
			continue
		}
		if s.held[member] = t.shared[member]; s.held[member] != nil {
			s.held[member].userCount++
		} else {
			missing = append(missing, member)
		}
	}
	if s.pendingCount, s.answered, s.err = len(missing), nil, nil; len(missing) > 0 {
		s.answered = make(chan struct{})
	}
	t.mutex.Unlock()
	if len(missing) == 0 {
		return
	}
	t.client.BeginBatch()
	defer t.client.EndBatch()
	for _, member := range missing {
		handleResult := func(result loftlock.Result) { s.handleResult(member, result) }
		if _, err := t.client.LockAsync(member.Resource, member.Mode, handleResult, t.listOptions(member, loftlock.NoWait())...); err != nil {
			handleResult(loftlock.Result{Err: err})
		}
	}
}

func (s *intentionSet) handleResult(member loftlock.SetMember, result loftlock.Result) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	switch {
	case result.Err != nil:
		// The outermost directory comes first, since its job may hold the others too.
		if delete(s.held, member); s.err == nil || len(member.Resource.Name) < len(s.failed.Resource.Name) {
			s.failed, s.err = member, result.Err
		}
	case s.isReleased:
		_ = result.Lock.UnlockAsync() // It fails only if the lock is lost.
	default:
		s.held[member] = &sharedIntention{locks: []*loftlock.Lock{result.Lock}, userCount: 1}
		s.table.shared[member] = s.held[member]
	}
	if s.pendingCount--; s.pendingCount == 0 {
		close(s.answered)
	}
}

// waitForAnswers returns ErrWouldBlock if resolveConflict must follow.
func (s *intentionSet) waitForAnswers(ctx context.Context) error {
	if s.answered == nil {
		return nil
	}
	select {
	case <-s.answered:
		return s.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// resolveConflict takes the intention that has failed. If it has to wait for that, it first releases all others.
func (s *intentionSet) resolveConflict(ctx context.Context, mayWait bool) error {
	member := s.failed
	locks, err := s.table.acquireIntention(ctx, member, mayWait, func() { unlockAsync(s.takeLocks()) })
	if err != nil {
		return fmt.Errorf("name %q: %w", member.Resource.Name, err)
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.held[member] = &sharedIntention{locks: locks, userCount: 1}
	if len(locks) > 1 { // The job's other locks then need no query.
		s.table.shared[member] = s.held[member]
	}
	return nil
}

// acquireIntention follows a failed try-lock of member. It calls prepareWait before each wait.
func (t *intentionTable) acquireIntention(
	ctx context.Context, member loftlock.SetMember, mayWait bool, prepareWait func(),
) ([]*loftlock.Lock, error) {
	for {
		found, err := queryRelatives(ctx, t.client, member.Resource)
		if err != nil {
			return nil, err
		}
		var lock *loftlock.Lock
		if holder, isFound := t.findJobGuard(member, found); isFound {
			locks, err := t.acquireNestedIntention(ctx, member, holder, mayWait, prepareWait)
			if locks != nil || err != nil {
				return locks, err
			}
		} else if found.holdsBackWaiters() {
			lock, err = t.client.TryLock(ctx, member.Resource, member.Mode, loftlock.IgnoreWaiters(), t.watchIntention(member))
		} else if !mayWait {
			lock, err = t.client.TryLock(ctx, member.Resource, member.Mode, t.watchIntention(member))
		}
		if lock == nil && err == nil || errors.Is(err, loftlock.ErrWouldBlock) {
			if !mayWait {
				return nil, loftlock.ErrWouldBlock
			}
			prepareWait()
			waitContext, cancel := ctx, func() {}
			if !found.isComplete {
				waitContext, cancel = context.WithTimeout(ctx, recheckInterval)
			}
			lock, err = t.client.Lock(waitContext, member.Resource, member.Mode, t.watchIntention(member))
			if cancel(); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
				continue
			}
		}
		return []*loftlock.Lock{lock}, err
	}
}

// holdsBackWaiters reports whether the first waiter waits for one of the holders that preceded it. Later ones do not
// count, since they could overlap without end.
func (r relatives) holdsBackWaiters() bool {
	return slices.ContainsFunc(slices.Concat(r.ownHolders, r.ancestorHolders), func(holder loftlock.LockEntry) bool {
		return len(r.waiters) == 0 || holder.Mode.ConflictsWith(r.waiters[0].Mode) && holder.Sequence <= r.waiters[0].Ticket
	})
}

// findJobGuard returns the guard of this client or of an ancestor that conflicts with member, and may admit it.
func (t *intentionTable) findJobGuard(member loftlock.SetMember, found relatives) (guard loftlock.LockEntry, isFound bool) {
	own := slices.DeleteFunc(slices.Clone(found.ownHolders), func(holder loftlock.LockEntry) bool { return !t.hasGuard(member.Resource, holder) })
	for _, holder := range slices.Concat(own, found.ancestorHolders) {
		if holder.Mode == loftlock.EX || holder.Mode.ConflictsWith(member.Mode) && isExportedJob(holder.PID) {
			return holder, true
		}
	}
	return guard, false
}

// acquireNestedIntention returns neither locks nor an error if guard has ended.
func (t *intentionTable) acquireNestedIntention(
	ctx context.Context, member loftlock.SetMember, guard loftlock.LockEntry, mayWait bool, prepareWait func(),
) (locks []*loftlock.Lock, err error) {
	if guard.Mode != loftlock.EX {
		return nil, newJobDeadlockError(guard)
	}
	nested, inJob := member.Resource, member
	nested.Kind, inJob.Resource.Lockspace = nestedKind, formatJobLockspace(guard)
	// A tree lock of the same directory within the job has its guard there.
	lock, err := t.client.TryLock(ctx, inJob.Resource, inJob.Mode, t.listOptions(member)...)
	if locks = []*loftlock.Lock{lock}; errors.Is(err, loftlock.ErrWouldBlock) {
		locks, err = t.acquireIntention(ctx, inJob, mayWait, prepareWait)
	}
	if err != nil {
		return nil, err
	}
	// A guard that is still there after this grant precedes any that has waited for nested.
	if lock, err = t.client.TryLock(ctx, nested, member.Mode, t.listOptions(member)...); err == nil {
		locks = append(locks, lock)
		var found relatives
		if found, err = queryRelatives(ctx, t.client, member.Resource); slices.ContainsFunc(slices.Concat(found.ownHolders, found.ancestorHolders),
			func(holder loftlock.LockEntry) bool { return holder.Sequence == guard.Sequence }) && err == nil {
			return locks, nil
		}
	}
	if unlockAsync(locks); err != nil && !errors.Is(err, loftlock.ErrWouldBlock) {
		return nil, err
	}
	// The holders may have been unknown for a moment, and a wait in the queue could then be one for the own job.
	if err := sleepContext(ctx, holderQueryInterval); err != nil {
		return nil, err
	}
	return t.acquireIntention(ctx, member, mayWait, prepareWait)
}

// takeLocks ends the use of the granted intentions, and returns the locks that the caller must release.
func (s *intentionSet) takeLocks() (locks []*loftlock.Lock) {
	t := s.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for member, held := range s.held {
		if held == nil {
			continue
		}
		if held.userCount--; held.userCount > 0 {
			continue
		}
		if locks = append(locks, held.locks...); t.shared[member] == held {
			delete(t.shared, member)
		}
	}
	clear(s.held)
	return locks
}

// release is takeLocks, and also has any later grant released. s may be nil.
func (s *intentionSet) release() []*loftlock.Lock {
	if s == nil {
		return nil
	}
	s.table.mutex.Lock()
	s.isReleased = true
	delete(s.table.watchers, s)
	s.table.mutex.Unlock()
	return s.takeLocks()
}

// abandon releases the intentions without waiting.
func (s *intentionSet) abandon() { unlockAsync(s.release()) }

func unlockAsync(locks []*loftlock.Lock) {
	for _, lock := range locks {
		_ = lock.UnlockAsync() // It fails only if the lock is lost.
	}
}
