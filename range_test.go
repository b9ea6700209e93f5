package loftlock_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func newRange(start, last uint64) loftlock.Range { return loftlock.Range{Start: start, Last: last} }

func newRangeOwner(client *loftlock.Client, target loftlock.Resource, id uint32) *loftlock.RangeOwner {
	options := []loftlock.Option{loftlock.WithOwner(id)}
	return client.NewRangeOwner(target, loftlock.RangeOwnerConfig{ID: id, Options: options})
}

// enqueueRange returns the result of a request in EX, once that is queued.
func enqueueRange(ctx context.Context, t *testing.T, owner *loftlock.RangeOwner, bytes loftlock.Range) <-chan error {
	t.Helper()
	onQueued, queued := newCollector[loftlock.QueuePosition]()
	result := startCall(func() error { return owner.Lock(ctx, bytes, loftlock.EX, loftlock.OnQueued(onQueued)) })
	receiveValue(t, queued)
	return result
}

func TestRangesAreNotSentToAVersion1Daemon(t *testing.T) {
	daemon := fakedaemon.Listen(t)
	results := startCall(func() [2]error {
		client, err := loftlock.Dial(t.Context(), daemon.SocketPath)
		if err != nil {
			return [2]error{err}
		}
		defer client.Close()
		_, lockErr := client.Lock(t.Context(), testResource, loftlock.EX, loftlock.WithRange(newRange(0, 9), 0))
		_, queryErr := client.GetRangeLocks(t.Context(), testResource)
		return [2]error{lockErr, queryErr}
	})
	session := daemon.Accept()
	session.ExpectRequest(wire.RequestHello)
	session.SendEvents(wire.Event{Type: wire.EventWelcome, Version: 1})
	for _, err := range receiveValue(t, results) {
		requireError(t, err, errors.ErrUnsupported)
	}
}

func testRangeLock(t *testing.T, target loftlock.Resource, clients [3]*loftlock.Client) {
	ctx := clustertest.NewContext(t)
	lock := requireLock(t, clients[0], target, loftlock.EX, loftlock.WithRange(newRange(10, 19), 0))
	requireLock(t, clients[1], target, loftlock.EX, loftlock.NoWait(), loftlock.WithRange(newRange(20, 29), 0))
	requireLock(t, clients[1], target, loftlock.EX, loftlock.NoWait())
	_, err := clients[0].TryLock(ctx, target, loftlock.PR, loftlock.WithRange(newRange(0, 10), 0))
	requireError(t, err, loftlock.ErrWouldBlock)

	_, modeErr := clients[0].Lock(ctx, target, loftlock.CW, loftlock.WithRange(newRange(0, 1), 0))
	_, boundsErr := clients[0].Lock(ctx, target, loftlock.EX, loftlock.WithRange(newRange(1, 0), 0))
	for _, err := range []error{
		modeErr, boundsErr, lock.Convert(ctx, loftlock.NL), lock.SetValue(loftlock.Value{}),
		newRangeOwner(clients[0], target, 0).Lock(ctx, newRange(0, 1), loftlock.EX),
		newRangeOwner(clients[0], target, 1).Lock(ctx, newRange(0, 1), loftlock.NoMode),
		newRangeOwner(clients[0], target, 1).Unlock(ctx, newRange(1, 0)),
	} {
		requireError(t, err, loftlock.ErrInvalid)
	}
	requireError(t, lock.Convert(ctx, loftlock.PR), nil)
	next := requireLock(t, clients[2], target, loftlock.PR, loftlock.NoWait(), loftlock.WithRange(newRange(0, 10), 0))
	requireEqual(t, "the sequence number has increased", next.Sequence() > lock.Sequence(), true)
}

const modelByteCount = 16

// byteModel has the mode of each byte of one owner.
type byteModel [modelByteCount]loftlock.Mode

// listRanges returns the maximal runs of one mode, with index 0 at offset.
func (m *byteModel) listRanges(offset uint64) (ranges []loftlock.HeldRange) {
	for index, mode := range m {
		switch position := offset + uint64(index); {
		case mode == loftlock.NoMode:
		case index > 0 && m[index-1] == mode:
			ranges[len(ranges)-1].Last = position
		default:
			ranges = append(ranges, loftlock.HeldRange{Range: newRange(position, position), Mode: mode})
		}
	}
	return ranges
}

func testRangeOwnersMatchByteModel(t *testing.T, target loftlock.Resource, clients [3]*loftlock.Client) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	owners := []*loftlock.RangeOwner{
		newRangeOwner(clients[0], target, 1), newRangeOwner(clients[0], target, 2), newRangeOwner(clients[1], target, 1),
	}
	for _, offset := range []uint64{0, math.MaxUint64 - (modelByteCount - 1)} {
		models := make([]byteModel, len(owners))
		for range 600 {
			compareRangeStep(t, random, owners, models, offset)
		}
		for _, owner := range owners {
			requireError(t, owner.Unlock(t.Context(), loftlock.AllBytes()), nil)
		}
		dump, err := clients[2].GetRangeLocks(t.Context(), target)
		requireError(t, err, nil)
		requireEqual(t, "remaining lock count", len(dump.Granted)+len(dump.Waiting), 0)
	}
}

// compareRangeStep makes one random change to an owner and to its model.
func compareRangeStep(
	t *testing.T, random *rand.Rand, owners []*loftlock.RangeOwner, models []byteModel, offset uint64,
) {
	ctx, ownerIndex, start := clustertest.NewContext(t), random.IntN(len(owners)), random.Uint64N(modelByteCount)
	last := min(start+random.Uint64N(6), modelByteCount-1)
	owner, bytes := owners[ownerIndex], newRange(offset+start, offset+last)
	mode := []loftlock.Mode{loftlock.PR, loftlock.EX}[random.IntN(2)]
	var conflicts []loftlock.HeldRange
	for index := range models {
		for _, held := range models[index].listRanges(offset) {
			if index != ownerIndex && held.Overlaps(bytes) && held.Mode.ConflictsWith(mode) {
				conflicts = append(conflicts, held)
			}
		}
	}
	found, err := owner.FindConflict(ctx, bytes, mode)
	requireError(t, err, nil)
	if (found == nil) != (conflicts == nil) ||
		found != nil && !slices.Contains(conflicts, loftlock.HeldRange{Range: found.Range.Bytes(), Mode: found.Mode}) {
		t.Fatalf("the conflict of %v in %v is %+v: expected one of %v", bytes, mode, found, conflicts)
	}
	switch {
	case random.IntN(3) == 0:
		mode = loftlock.NoMode
		requireError(t, owner.Unlock(ctx, bytes), nil)
	case conflicts != nil:
		requireError(t, owner.Lock(ctx, bytes, mode, loftlock.NoWait()), loftlock.ErrWouldBlock)
		start = last + 1 // No byte changes.
	case random.IntN(2) == 0:
		requireError(t, owner.Lock(ctx, bytes, mode, loftlock.NoWait()), nil)
	default:
		requireError(t, owner.Lock(ctx, bytes, mode), nil)
	}
	for index := start; index <= last; index++ {
		models[ownerIndex][index] = mode
	}
	actual := owner.ListRanges()
	for index, held := range actual {
		requireEqual(t, fmt.Sprint("the lock of ", held, " is valid"), held.Lock.Valid(), true)
		requireEqual(t, fmt.Sprint("the mode of ", held), held.Lock.Mode(), held.Mode)
		actual[index].Lock = nil
	}
	if expected := models[ownerIndex].listRanges(offset); !slices.Equal(actual, expected) {
		t.Fatalf("after %v in %v the ranges are %#v: expected %#v", bytes, mode, actual, expected)
	}
}

func testRangeOwnerChangesDuringWait(t *testing.T, target loftlock.Resource, clients [3]*loftlock.Client) {
	ctx := clustertest.NewContext(t)
	owner, other := newRangeOwner(clients[0], target, 1), newRangeOwner(clients[1], target, 1)
	requireError(t, other.Lock(ctx, newRange(10, 19), loftlock.PR), nil)
	requireError(t, owner.Lock(ctx, newRange(0, 14), loftlock.PR), nil)
	canceledContext, cancel := context.WithCancel(ctx)
	canceled := enqueueRange(canceledContext, t, owner, newRange(10, 19))
	cancel()
	requireError(t, receiveValue(t, canceled), context.Canceled)
	requireEqual(t, "ranges after the cancellation", fmt.Sprint(owner.ListRanges()), "[0-14]")

	upgrade := enqueueRange(ctx, t, owner, newRange(10, 19))
	requireError(t, owner.Unlock(ctx, newRange(3, 12)), nil)
	requireError(t, owner.Lock(ctx, newRange(20, 29), loftlock.EX), nil)
	requireError(t, other.Unlock(canceledContext, loftlock.AllBytes()), nil)
	requireError(t, receiveValue(t, upgrade), nil)
	requireEqual(t, "ranges after the grant", fmt.Sprint(owner.ListRanges()), "[0-2 10-29]")
}

func testRangeOwnersDeadlock(t *testing.T, target loftlock.Resource, clients [3]*loftlock.Client) {
	ctx := clustertest.NewContext(t)
	owners := []*loftlock.RangeOwner{newRangeOwner(clients[0], target, 1), newRangeOwner(clients[1], target, 1)}
	for _, owner := range owners {
		requireError(t, owner.Lock(ctx, newRange(0, 9), loftlock.PR), nil)
	}
	var results []<-chan error
	for _, owner := range owners {
		results = append(results, startCall(func() error {
			return errors.Join(owner.Lock(ctx, newRange(5, 5), loftlock.EX), owner.Unlock(ctx, loftlock.AllBytes()))
		}))
	}
	firstErr, secondErr := receiveValue(t, results[0]), receiveValue(t, results[1])
	requireError(t, errors.Join(firstErr, secondErr), loftlock.ErrDeadlock)
	requireEqual(t, "one upgrade has succeeded", firstErr == nil || secondErr == nil, true)
}

// The daemon has memory for only the first of the two remainders.
func TestRefusedSplitChangesNothing(t *testing.T) {
	f := newFixture(t)
	ctx, owner := t.Context(), newRangeOwner(f.client, testResource, 1)
	confirmUnlock := func(expectedHandle uint32) {
		request := f.ExpectRequest(wire.RequestUnlock)
		requireEqual(t, "the released handle", request.Handle, expectedHandle)
		f.SendEvents(wire.Event{Type: wire.EventReleased, Handle: request.Handle})
	}
	result := startCall(func() error { return owner.Lock(ctx, newRange(0, 9), loftlock.EX) })
	f.grantRequest(f.ExpectRequest(wire.RequestLock), testSequence)
	requireError(t, receiveValue(t, result), nil)

	result = startCall(func() error { return owner.Unlock(ctx, newRange(5, 5)) })
	f.SendEvents(fakedaemon.NewGrant(f.ExpectRequest(wire.RequestLock), wire.Grant{Handle: testHandle + 1}))
	f.SendEvents(fakedaemon.NewFailure(f.ExpectRequest(wire.RequestLock), wire.StatusMemoryLimit))
	confirmUnlock(testHandle + 1)
	_, isRefusal := errors.AsType[*loftlock.MemoryLimitError](receiveValue(t, result))
	requireEqual(t, "the split is refused", isRefusal, true)
	requireEqual(t, "ranges", fmt.Sprint(owner.ListRanges()), "[0-9]")
	f.ExpectSilence(silenceDuration)

	result = startCall(func() error { return owner.Unlock(ctx, newRange(0, 9)) })
	confirmUnlock(testHandle)
	requireError(t, receiveValue(t, result), nil)
}

func TestLostRangesAreNotListed(t *testing.T) {
	f := newFixture(t)
	owner := newRangeOwner(f.client, testResource, 1)
	result := startCall(func() error { return owner.Lock(t.Context(), newRange(0, 9), loftlock.EX) })
	f.grantRequest(f.ExpectRequest(wire.RequestLock), testSequence)
	requireError(t, receiveValue(t, result), nil)
	f.SendEvents(wire.Event{Type: wire.EventFatal})
	receiveValue(t, f.client.Done())
	requireEqual(t, "the number of ranges", len(owner.ListRanges()), 0)
}

func testSplitAndMergeKeepBytesLocked(t *testing.T, target loftlock.Resource, clients [3]*loftlock.Client) {
	other := newRangeOwner(clients[1], target, 1)
	repeatDuringSplits(t, newRangeOwner(clients[0], target, 1), func(ctx context.Context) {
		requireError(t, other.Lock(ctx, newRange(9, 9), loftlock.PR, loftlock.NoWait()), loftlock.ErrWouldBlock)
	})
}

func testQueryFindsHolderDuringSplit(t *testing.T, target loftlock.Resource, clients [3]*loftlock.Client) {
	other := newRangeOwner(clients[1], target, 1)
	repeatDuringSplits(t, newRangeOwner(clients[0], target, 1), func(ctx context.Context) {
		found, err := other.FindConflict(ctx, newRange(9, 9), loftlock.PR)
		requireError(t, err, nil)
		requireEqual(t, "byte 9 has a holder", found != nil, true)
	})
}

// repeatDuringSplits calls check while owner splits and merges bytes 0 to 9 at byte 5.
func repeatDuringSplits(t *testing.T, owner *loftlock.RangeOwner, check func(context.Context)) {
	ctx := clustertest.NewContext(t)
	requireError(t, owner.Lock(ctx, newRange(0, 9), loftlock.EX), nil)
	var isStopped atomic.Bool
	changes := startCall(func() (err error) {
		for err == nil && !isStopped.Load() {
			err = errors.Join(owner.Unlock(ctx, newRange(5, 5)), owner.Lock(ctx, newRange(5, 5), loftlock.EX))
		}
		return err
	})
	for range 300 {
		check(ctx)
	}
	isStopped.Store(true)
	requireError(t, receiveValue(t, changes), nil)
}
