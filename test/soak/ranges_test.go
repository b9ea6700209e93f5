package soak

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// rangeByteCount is small, so that ranges overlap often and the checker can treat each byte as a resource.
const rangeByteCount = 16

var rangeNames = []string{"/ranges/catalog.db", "/ranges/cache.0001.vdb"}

// byteModes holds the mode of each byte of one owner.
type byteModes [rangeByteCount]loftlock.Mode

func (m *byteModes) setMode(bytes loftlock.Range, mode loftlock.Mode) {
	for offset := bytes.Start; offset <= bytes.Last; offset++ {
		m[offset] = mode
	}
}

func chooseRange() loftlock.Range {
	start := rand.Uint64N(rangeByteCount)
	return loftlock.Range{Start: start, Last: min(start+rand.Uint64N(6), rangeByteCount-1)}
}

func runRanges(s *session) {
	s.repeatStep(2, scaleDelay(50*time.Millisecond), func() {
		request := s.newOperation(chooseElement(rangeNames...), chooseElement(loftlock.PR, loftlock.EX))
		request.Bytes = chooseRange()
		request.sendLock(loftlock.WithRange(request.Bytes, 0)).holdAndRelease(chooseHoldTime())
	})
}

// runRangeOwners splits, merges and converts ranges, and compares each result with the rules of fcntl(2).
func runRangeOwners(s *session) {
	const changeCount = 6
	var lastOwnerID atomic.Uint32
	s.repeatStep(2, scaleDelay(400*time.Millisecond), func() {
		name := chooseElement(rangeNames...)
		config := loftlock.RangeOwnerConfig{ID: lastOwnerID.Add(1)}
		owner := s.client.NewRangeOwner(loftlock.Resource{Name: name}, config)
		var expected byteModes
		var grantTimes [rangeByteCount]int64
		for range changeCount {
			previous := expected
			bytes := chooseRange()
			mode := chooseElement(loftlock.PR, loftlock.EX, loftlock.NoMode)
			err := changeRange(s.ctx, owner, bytes, mode)
			s.recordError(name, err)
			if err == nil {
				expected.setMode(bytes, mode)
			}
			for offset := range expected {
				if expected[offset] != previous[offset] {
					grantTimes[offset] = getTime()
				}
			}
			time.Sleep(chooseHoldTime())
			if actual := s.recordRanges(name, owner, grantTimes[:]); actual != expected && s.client.Err() == nil {
				s.recordError(name, fmt.Errorf("the owner holds %v, expected %v", actual, expected))
			}
		}
		s.recordError(name, owner.Unlock(s.ctx, loftlock.AllBytes()))
	})
}

// changeRange unlocks bytes if mode is NoMode. Owners lock in any order, so a timeout ends their deadlocks.
func changeRange(ctx context.Context, owner *loftlock.RangeOwner, bytes loftlock.Range, mode loftlock.Mode) error {
	if mode == loftlock.NoMode {
		return owner.Unlock(ctx, bytes)
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Millisecond)
	defer cancel()
	err := owner.Lock(ctx, bytes, mode)
	if errors.Is(err, context.DeadlineExceeded) {
		return errCanceledByCaller
	}
	return err
}

// recordRanges records each byte of owner as held since its entry of grantTimes, which it then advances.
// The intervals are contiguous, so a byte that is unprotected during a split or merge violates exclusion.
func (s *session) recordRanges(name string, owner *loftlock.RangeOwner, grantTimes []int64) (modes byteModes) {
	for _, held := range owner.ListRanges() {
		modes.setMode(held.Range, held.Mode)
		for offset := held.Start; offset <= held.Last; offset++ {
			hold := s.newRecord(name, held.Mode)
			hold.Bytes = loftlock.Range{Start: offset, Last: offset}
			hold.Outcome = granted
			hold.IsRetained = true
			hold.Sequence = held.Lock.Sequence()
			hold.AnswerTime = grantTimes[offset]
			hold.extendHold(held.Lock)
			grantTimes[offset] = max(hold.AnswerTime, hold.ValidTime)
			s.addRecord(hold)
		}
	}
	return modes
}
