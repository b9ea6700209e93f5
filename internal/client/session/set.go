package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A set is taken in rounds of pipelined try-locks. After a conflict it keeps only the members that precede the
// conflicting one in the locking order, and queues for that. So no two sets deadlock, and since the held prefix only
// grows, none starves. journal/sets.md has the alternatives.

const (
	// MaxSetSize is the most members that a caller may request.
	MaxSetSize = 100_000
	// A round has up to maxRoundLength try-locks. After a conflict it has minRoundLength, and then doubles, so that
	// a set sends a bounded number of requests for each member, however many of them conflict.
	minRoundLength = 4
	maxRoundLength = 8192
	// A set that may not wait repeats a conflicting try-lock for tryGraceFactor times the duration of its round, within
	// these limits. The holder may be another such set that is about to fail, and one of the two should succeed.
	tryGraceFactor           = 4
	minTryGrace, maxTryGrace = time.Millisecond, 250 * time.Millisecond
	tryAttemptCount          = 4
)

// SetMember is one lock of a set.
type SetMember struct {
	Lockspace, Name string
	Kind            Kind
	Mode            Mode
	// MayBeMountName is the argument of resource.GetRank.
	MayBeMountName bool
}

type setEntry struct {
	SetMember
	rank resource.Rank
	// index is that of the first requested member with this resource.
	index int32
	lock  *Lock
}

func compareEntries(first, second *setEntry) int {
	if first.rank != second.rank {
		return cmp.Compare(first.rank, second.rank)
	}
	if order := strings.Compare(first.Name, second.Name); order != 0 {
		return order
	}
	return cmp.Or(
		strings.Compare(cmp.Or(first.Lockspace, resource.DefaultLockspace), cmp.Or(second.Lockspace, resource.DefaultLockspace)),
		cmp.Compare(first.Kind.ToProtocol(), second.Kind.ToProtocol()))
}

// SetError is the failure of the member at Index.
type SetError struct {
	Index int
	Name  string
	Err   error
}

func (e *SetError) Error() string { return fmt.Sprintf("name %q: %v", e.Name, e.Err) }

func (e *SetError) Unwrap() error { return e.Err }

// MemberRequest requests a member after a conflict. member has the resource of the requested one at index, in a mode
// that covers all duplicates.
type MemberRequest func(ctx context.Context, index int, member SetMember) (*Lock, error)

// Set acquires several locks. It is not safe for concurrent use.
type Set struct {
	Client  *Client
	Options []Option
	// RequestMember, unless it is nil, replaces the request with Options that follows a conflict.
	RequestMember MemberRequest

	// entries is in locking order. None from heldEnd on has a lock.
	entries []setEntry
	heldEnd int
	// releases collects the confirmations of the releases before Abandon. It is nil without one.
	releases *answerRound
}

// CheckSetSize returns an error that wraps ErrInvalid unless a caller may request memberCount members.
func CheckSetSize(memberCount int) error {
	if memberCount < 1 || memberCount > MaxSetSize {
		return fmt.Errorf("%w: the set has %d members: expected 1 to %d", ErrInvalid, memberCount, MaxSetSize)
	}
	return nil
}

// Acquire makes the set hold exactly members, and returns the lock of each. It keeps the locks of an earlier call that
// are still needed, if the locking order allows that. After an error the set holds nothing.
func (s *Set) Acquire(ctx context.Context, members []SetMember) ([]*Lock, error) {
	if s.RequestMember == nil {
		s.RequestMember, _ = ctx.Value(memberRequestKey{}).(MemberRequest)
	}
	entries, positions, err := sortMembers(members)
	if err == nil {
		s.adoptEntries(entries)
		err = s.acquireEntries(ctx)
	}
	if err != nil {
		s.Abandon(ctx)
		return nil, err
	}
	locks := make([]*Lock, len(members))
	for index, position := range positions {
		locks[index] = entries[position].lock
	}
	return locks, nil
}

// Abandon releases the set's locks, and waits briefly for the confirmations, also if ctx has ended.
func (s *Set) Abandon(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
	defer cancel()
	if s.releaseFrom(0); s.releases != nil {
		s.releases.addResult(nil, 0, Result{})
		select {
		case <-s.releases.done:
		case <-ctx.Done(): // The releases take place in any case.
		}
	}
	s.entries, s.releases = nil, nil
}

// ListLocks returns each held lock once, in locking order.
func (s *Set) ListLocks() []*Lock {
	locks := make([]*Lock, 0, s.heldEnd)
	for index := range s.entries[:s.heldEnd] {
		if lock := s.entries[index].lock; lock != nil {
			locks = append(locks, lock)
		}
	}
	return locks
}

// sortMembers returns an entry for each resource, and the position among them of each member.
func sortMembers(members []SetMember) (entries []setEntry, positions []int32, err error) {
	unsorted, order := make([]setEntry, len(members)), make([]int32, len(members))
	for index, member := range members {
		if err = CheckName(member.Lockspace, member.Name); member.Kind > Open {
			err = fmt.Errorf("%w: kind %d is not Meta, Write or Open", ErrInvalid, uint8(member.Kind))
		} else if !member.Mode.IsValid() {
			err = NewModeError(member.Mode)
		}
		if err != nil {
			return nil, nil, &SetError{Index: index, Name: member.Name[:min(len(member.Name), 256)], Err: err}
		}
		unsorted[index] = setEntry{SetMember: member, rank: resource.GetRank(member.Name, member.MayBeMountName), index: int32(index)}
		order[index] = int32(index)
	}
	slices.SortFunc(order, func(first, second int32) int { return compareEntries(&unsorted[first], &unsorted[second]) })
	entries, positions = make([]setEntry, 0, len(members)), make([]int32, len(members))
	for _, index := range order {
		if next, last := &unsorted[index], len(entries)-1; last >= 0 && compareEntries(&entries[last], next) == 0 {
			entries[last].Mode = DecodeMode(entries[last].Mode.ToProtocol().Join(next.Mode.ToProtocol()))
			entries[last].index = min(entries[last].index, index)
		} else {
			entries = append(entries, *next)
		}
		positions[index] = int32(len(entries) - 1)
	}
	return entries, positions, nil
}

// adoptEntries moves the held locks to entries, and releases those that it does not need.
func (s *Set) adoptEntries(entries []setEntry) {
	position, heldEnd := 0, 0
	for index := range s.entries[:s.heldEnd] {
		held := &s.entries[index]
		for position < len(entries) && compareEntries(&entries[position], held) < 0 {
			position++
		}
		if position < len(entries) && compareEntries(&entries[position], held) == 0 && held.lock.Mode().Covers(entries[position].Mode) {
			entries[position].lock, held.lock, heldEnd = held.lock, nil, position+1
		}
	}
	s.releaseFrom(0)
	s.entries, s.heldEnd = entries, heldEnd
}

// releaseFrom releases the entries from position on, without waiting.
func (s *Set) releaseFrom(position int) {
	s.Client.BeginBatch()
	defer s.Client.EndBatch()
	for ; s.heldEnd > position; s.heldEnd-- {
		if entry := &s.entries[s.heldEnd-1]; entry.lock != nil {
			s.releaseLock(entry.lock)
			entry.lock = nil
		}
	}
}

func (s *Set) releaseLock(lock *Lock) {
	if s.releases == nil {
		s.releases = &answerRound{done: make(chan struct{}), unansweredCount: 1}
	}
	releases := s.releases
	releases.mutex.Lock()
	releases.unansweredCount++
	releases.mutex.Unlock()
	confirm := func(Result) { releases.addResult(nil, 0, Result{}) }
	if lock.UnlockWithCallback(confirm) != nil { // After a loss the next request fails too.
		confirm(Result{})
	}
}

func (s *Set) acquireEntries(ctx context.Context) error {
	for position, roundLength := 0, maxRoundLength; position < len(s.entries); {
		if err := ctx.Err(); err != nil {
			return err
		}
		startTime, end := time.Now(), min(position+roundLength, len(s.entries))
		failed, err := s.tryEntries(ctx, position, end)
		if err == nil {
			position, roundLength = end, min(2*roundLength, maxRoundLength)
			continue
		}
		entry := &s.entries[failed]
		if errors.Is(err, ErrWouldBlock) {
			s.releaseFrom(failed)
			entry.lock, err = s.requestEntry(ctx, entry, min(max(tryGraceFactor*time.Since(startTime), minTryGrace), maxTryGrace))
		}
		if err != nil {
			return &SetError{Index: int(entry.index), Name: entry.Name, Err: err}
		}
		s.heldEnd, position, roundLength = failed+1, failed+1, minRoundLength
	}
	return nil
}

// requestEntry waits for entry. If the set may not wait, it tries for tryGrace instead.
func (s *Set) requestEntry(ctx context.Context, entry *setEntry, tryGrace time.Duration) (lock *Lock, err error) {
	for attemptCount := 1; ; attemptCount++ {
		if s.RequestMember != nil {
			lock, err = s.RequestMember(ctx, int(entry.index), entry.SetMember)
		} else {
			result := s.Client.WaitForLocks(ctx, entry.Lockspace, entry.Name, entry.getModes(), 0, s.Options)
			lock, err = result.Lock, result.Err
		}
		if !errors.Is(err, ErrWouldBlock) || attemptCount == tryAttemptCount || entry == &s.entries[0] {
			return lock, err
		}
		select {
		case <-time.After(tryGrace / (tryAttemptCount - 1)):
		case <-ctx.Done():
			return nil, err
		}
	}
}

func (m *SetMember) getModes() (modes FileModes) {
	modes[m.Kind] = m.Mode
	return modes
}

// answerRound collects the answers to several requests.
type answerRound struct {
	mutex sync.Mutex
	// done is closed once unansweredCount, which also counts the sender, is zero.
	done            chan struct{}
	unansweredCount int
	// isAbandoned says that the entries belong to the set again, so a grant must be undone.
	isAbandoned bool
	// err is that of the lowest failed position.
	err            error
	failedPosition int
}

func (r *answerRound) addResult(entry *setEntry, position int, result Result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case result.Err != nil && (r.err == nil || position < r.failedPosition):
		r.err, r.failedPosition = result.Err, position
	case result.Lock != nil && r.isAbandoned:
		_ = result.Lock.UnlockAsync() // It fails only if the lock is lost.
	case result.Lock != nil:
		entry.lock = result.Lock
	}
	if r.unansweredCount--; r.unansweredCount == 0 {
		close(r.done)
	}
}

// tryEntries requests the entries from start to end that have no lock, and returns the first failure.
func (s *Set) tryEntries(ctx context.Context, start, end int) (failedPosition int, err error) {
	c, round := s.Client, &answerRound{done: make(chan struct{}), unansweredCount: 1}
	for position := start; position < end; position++ {
		if s.entries[position].lock == nil {
			round.unansweredCount++
		}
	}
	requests := make([]Request, 0, round.unansweredCount)
	s.heldEnd = max(s.heldEnd, end)
	c.BeginBatch()
	for position := start; position < end; position++ {
		entry := &s.entries[position]
		if entry.lock != nil {
			continue
		}
		callback := func(result Result) { round.addResult(entry, position, result) }
		pending, err := c.sendLock(entry.Lockspace, entry.Name, entry.getModes(), wire.FlagTry, s.Options, completion{callback: callback})
		if requests = append(requests, pending); err != nil {
			callback(Result{Err: err})
		}
	}
	c.EndBatch()
	round.addResult(nil, 0, Result{})
	select {
	case <-round.done:
		return round.failedPosition, round.err
	case <-ctx.Done():
	}
	c.BeginBatch()
	for _, pending := range requests {
		pending.Cancel()
	}
	c.EndBatch()
	select {
	case <-round.done:
	case <-time.After(cancelTimeout):
	}
	round.mutex.Lock()
	defer round.mutex.Unlock()
	round.isAbandoned = true
	return start + max(slices.IndexFunc(s.entries[start:end], func(entry setEntry) bool { return entry.lock == nil }), 0), ctx.Err()
}

// UnlockAll releases locks, the last one first, and returns once a TryLock on any node would see every release.
// It skips those that are released already, and returns ErrReleased only if all are.
func (c *Client) UnlockAll(ctx context.Context, locks []*Lock) error {
	round := &answerRound{done: make(chan struct{}), unansweredCount: len(locks) + 1}
	callback := func(result Result) { round.addResult(nil, 0, Result{Err: result.Err}) }
	releasedCount := 0
	c.BeginBatch()
	for _, lock := range slices.Backward(locks) {
		if err := lock.UnlockWithCallback(callback); errors.Is(err, ErrReleased) {
			releasedCount++
			callback(Result{})
		} else if err != nil {
			callback(Result{Err: err})
		}
	}
	c.EndBatch()
	if callback(Result{}); releasedCount == len(locks) {
		return ErrReleased
	}
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// HasReleasedLock reports whether one of locks is released.
func HasReleasedLock(locks []*Lock) bool {
	return slices.ContainsFunc(locks, func(lock *Lock) bool { return lock.hasState(stateReleased) })
}
