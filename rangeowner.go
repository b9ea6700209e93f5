package loftlock

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// HeldRange is a range that a [RangeOwner] holds.
type HeldRange struct {
	Range
	Mode Mode
	// Lock has the range's sequence number and validity. Only the RangeOwner may convert or release it.
	Lock *Lock
}

// RangeOwnerConfig describes a [RangeOwner].
type RangeOwnerConfig struct {
	// ID must be nonzero, and differ from that of the Client's other owners of the resource.
	ID uint32
	// Options apply to every lock of the owner, for example [WithOwner] and [OnBlocking].
	Options []Option
	// OnChange, if set, is called after the locks of added are granted, and before those of removed are released
	// or converted. A lock that stays may be in both. It must not call the RangeOwner or keep the slices.
	OnChange func(added, removed []HeldRange)
}

// RangeOwner holds byte ranges of one resource by the rules of fcntl(2): each
// byte has one mode, a call replaces that mode, and adjacent ranges in the same
// mode merge. A call that returns an error has changed nothing.
//
// A range that is split or merged gets a new lock, with a higher sequence number,
// before its old lock is released. Such a change can fail like any lock request,
// for example with a [*MemoryLimitError].
//
// It is safe for concurrent use. A call that waits for another owner delays no other call.
type RangeOwner struct {
	client   *Client
	target   Resource
	id       uint32
	options  Option
	onChange func(added, removed []HeldRange)

	// semaphore guards the fields below. It is held across requests, but only those that cannot queue.
	semaphore chan struct{}
	held      btree.Map[uint64, HeldRange] // disjoint ranges by their last byte
	// unconfirmed has the releases that no call has waited for yet.
	unconfirmed []<-chan struct{}
}

// NewRangeOwner returns an owner that holds no byte of target.
func (c *Client) NewRangeOwner(target Resource, config RangeOwnerConfig) *RangeOwner {
	owner := &RangeOwner{
		client: c, target: target, id: config.ID, onChange: config.OnChange, semaphore: make(chan struct{}, 1),
	}
	owner.options = session.MergeOptions(Option{}, config.Options...)
	return owner
}

// Lock waits until the owner holds bytes in mode, which is PR or EX. The owner
// keeps what it holds while it waits. Lock accepts the options [NoWait],
// [IgnoreWaiters] and [OnQueued]. Cancellation works as in [Client.Lock].
func (o *RangeOwner) Lock(ctx context.Context, bytes Range, mode Mode, options ...Option) error {
	if err := o.checkArguments(bytes, mode); err != nil {
		return err
	}
	if o.client.Suspended() { // The change may need no grant, which would wait for the lease.
		if err := o.client.WaitUntilActive(ctx); err != nil {
			return err
		}
	}
	change := HeldRange{Range: bytes, Mode: mode}
	err := o.acquireSemaphore(ctx)
	if err == nil && !session.HasNoWait(options) && !o.covers(change) {
		o.releaseSemaphore()
		if change.Lock, err = o.requestLock(ctx, change, 0, options); err != nil {
			return err
		}
		if err = o.acquireSemaphore(ctx); err != nil {
			discardLocks(ctx, []*Lock{change.Lock})
		}
	}
	if err != nil {
		return err
	}
	defer o.releaseSemaphore()
	return o.applyChange(ctx, change, options)
}

// Unlock releases the bytes that the owner holds within bytes, and returns once a
// TryLock on any node would see that, or ctx has ended. Unless it splits a range,
// it takes place even if ctx has ended, and fails only if the locks are lost.
func (o *RangeOwner) Unlock(ctx context.Context, bytes Range) error {
	if err := o.checkArguments(bytes, EX); err != nil {
		return err
	}
	o.semaphore <- struct{}{}
	defer o.releaseSemaphore()
	return o.applyChange(ctx, HeldRange{Range: bytes, Mode: NoMode}, nil)
}

// FindConflict returns the lowest range of another owner that conflicts with
// bytes in mode, or nil. Like F_GETLK, it ignores waiters and has no effect.
func (o *RangeOwner) FindConflict(ctx context.Context, bytes Range, mode Mode) (*LockEntry, error) {
	if err := o.checkArguments(bytes, mode); err != nil {
		return nil, err
	}
	dump, err := o.client.getRangeConflicts(ctx, o.target, bytes.toProtocol(o.id), mode)
	if err != nil || len(dump.Granted) == 0 {
		return nil, err
	}
	// A lock that is being replaced sorts after a replacement that covers it.
	return new(slices.MinFunc(dump.Granted, func(first, second LockEntry) int {
		return cmp.Or(cmp.Compare(first.Range.Start, second.Range.Start),
			cmp.Compare(second.Range.Last, first.Range.Last), cmp.Compare(second.Mode, first.Mode))
	})), nil
}

// ListRanges returns the held ranges in ascending order, and none once the client's locks are lost.
func (o *RangeOwner) ListRanges() []HeldRange {
	o.semaphore <- struct{}{}
	defer o.releaseSemaphore()
	if o.client.Err() != nil {
		return nil
	}
	return o.held.Values()
}

func (o *RangeOwner) checkArguments(bytes Range, mode Mode) error {
	switch {
	case o.id == 0:
		return fmt.Errorf("%w: RangeOwnerConfig.ID is 0: expected a nonzero number", ErrInvalid)
	case bytes.Start > bytes.Last:
		return fmt.Errorf("%w: the range has Start %d > Last %d", ErrInvalid, bytes.Start, bytes.Last)
	case mode != PR && mode != EX:
		return fmt.Errorf("%w: the mode of a range is %v: expected PR or EX", ErrInvalid, mode)
	}
	return nil
}

func (o *RangeOwner) acquireSemaphore(ctx context.Context) error {
	select {
	case o.semaphore <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (o *RangeOwner) releaseSemaphore() { <-o.semaphore }

// listNeighbors returns the held ranges that overlap bytes or are adjacent to it, in ascending order.
func (o *RangeOwner) listNeighbors(bytes Range) (neighbors []HeldRange) {
	o.held.Ascend(max(bytes.Start, 1)-1, func(_ uint64, held HeldRange) bool {
		if max(held.Start, 1)-1 > bytes.Last {
			return false
		}
		neighbors = append(neighbors, held)
		return true
	})
	return neighbors
}

// covers reports whether the owner holds every byte of change in at least its mode.
func (o *RangeOwner) covers(change HeldRange) bool {
	for _, held := range o.listNeighbors(change.Range) {
		if held.covers(change) {
			return true
		}
		if held.Start <= change.Start && held.Mode.Covers(change.Mode) {
			change.Start = held.Last + 1
		}
	}
	return false
}

func (h HeldRange) covers(other HeldRange) bool {
	return h.Contains(other.Range) && h.Mode.Covers(other.Mode)
}

// planChange returns the at most three ranges that replace neighbors after change. Each has a lock if neighbors or
// change has one with its bounds and at least its mode.
func planChange(neighbors []HeldRange, change HeldRange) []HeldRange {
	parts := [3]HeldRange{1: {Range: change.Range, Mode: change.Mode}}
	for _, neighbor := range neighbors {
		if neighbor.Start < change.Start {
			parts[0] = HeldRange{Range: Range{neighbor.Start, change.Start - 1}, Mode: neighbor.Mode}
		}
		if neighbor.Last > change.Last {
			parts[2] = HeldRange{Range: Range{change.Last + 1, neighbor.Last}, Mode: neighbor.Mode}
		}
	}
	var planned []HeldRange
	for _, part := range parts {
		switch lastIndex := len(planned) - 1; {
		case part.Mode == NoMode:
		case lastIndex >= 0 && planned[lastIndex].Mode == part.Mode && planned[lastIndex].Last+1 == part.Start:
			planned[lastIndex].Last = part.Last
		default:
			planned = append(planned, part)
		}
	}
	for index := range planned {
		part := &planned[index]
		if part.Range == change.Range {
			part.Lock = change.Lock
		}
		for _, neighbor := range neighbors {
			if neighbor.Range == part.Range && neighbor.covers(*part) {
				part.Lock = neighbor.Lock
			}
		}
	}
	return planned
}

func (o *RangeOwner) requestLock(
	ctx context.Context, part HeldRange, flags wire.Flags, options []Option,
) (*Lock, error) {
	merged := session.MergeOptions(o.options, options...)
	return o.client.lockResource(ctx, o.target, part.Mode, flags, []Option{merged, WithRange(part.Range, o.id)})
}

// applyChange gives the bytes of change its mode, and owns its lock if it has one. The caller holds the semaphore.
func (o *RangeOwner) applyChange(ctx context.Context, change HeldRange, options []Option) (err error) {
	removed := o.listNeighbors(change.Range)
	added := planChange(removed, change)
	newLocks := [4]*Lock{change.Lock}
	for index := range added {
		part := &added[index]
		if part.Lock != nil {
			continue
		}
		partOptions := options
		if change.Lock != nil || o.covers(*part) {
			partOptions = []Option{IgnoreWaiters()}
		}
		if part.Lock, err = o.requestLock(ctx, *part, wire.FlagTry, partOptions); err != nil {
			discardLocks(ctx, newLocks[:])
			return err
		}
		newLocks[1+index] = part.Lock
	}
	if o.onChange != nil {
		o.onChange(added, removed)
	}
	o.releaseReplacedLocks(ctx, removed, added, change)
	for _, held := range removed {
		o.held.Delete(held.Last)
	}
	for _, held := range added {
		o.held.Set(held.Last, held)
	}
	if err := o.client.Err(); err != nil {
		return session.NewLossError(err)
	}
	return nil
}

// releaseReplacedLocks releases the locks of removed and change that are not in added, and converts those that have
// a weaker mode there.
func (o *RangeOwner) releaseReplacedLocks(ctx context.Context, removed, added []HeldRange, change HeldRange) {
	awaited := o.unconfirmed
	o.unconfirmed = nil
	isKept := func(lock *Lock) bool {
		return slices.ContainsFunc(added, func(part HeldRange) bool { return part.Lock == lock })
	}
	if change.Lock != nil && !isKept(change.Lock) {
		o.unconfirmed = append(o.unconfirmed, startUnlock(change.Lock))
	}
	// Each call takes place even if ctx ends, and applyChange reports a loss.
	for index, previous := range removed {
		isCovered := slices.ContainsFunc(added, func(part HeldRange) bool { return part.covers(previous) })
		switch {
		case isKept(previous.Lock) && isCovered:
		case isKept(previous.Lock):
			_ = previous.Lock.Convert(ctx, PR)
		case isCovered: // This release affects nobody before the next change.
			o.unconfirmed = append(o.unconfirmed, startUnlock(previous.Lock))
		case index < len(removed)-1:
			awaited = append(awaited, startUnlock(previous.Lock))
		default: // A synchronous caller reads its own answer, which saves waking a goroutine.
			_ = previous.Lock.Unlock(ctx)
		}
	}
	for _, confirmed := range awaited {
		select {
		case <-confirmed:
		case <-ctx.Done():
		}
	}
}

// startUnlock releases lock, and returns a channel that is closed when that is confirmed or the lock is lost.
func startUnlock(lock *Lock) <-chan struct{} {
	confirmed := make(chan struct{})
	if lock.UnlockWithCallback(func(Result) { close(confirmed) }) != nil {
		close(confirmed)
	}
	return confirmed
}

// discardLocks releases those of locks that are not nil.
func discardLocks(ctx context.Context, locks []*Lock) {
	for _, lock := range locks {
		_ = lock.Unlock(ctx) // After any error the lock is not held.
	}
}
