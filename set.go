package loftlock

import (
	"context"
	"errors"

	"github.com/lofthouse-pictures/loftlock/internal/client/session"
)

// MaxSetSize is the most members that one call of [Client.LockAll] takes.
const MaxSetSize = session.MaxSetSize

// SetMember is one lock of a set.
type SetMember struct {
	Resource Resource
	Mode     Mode
}

// SetError says at which member a set has failed. Its field Index, an int, selects the member,
// Name is the name of the resource, and Err is the cause, which it wraps.
type SetError = session.SetError

// LockSet is the granted locks of one call of [Client.LockAll]. It is safe for concurrent use.
type LockSet struct {
	client *Client
	// locks has an element for each member, and distinct one for each resource.
	locks, distinct []*session.Lock
}

// LockAll waits until it holds all of members, which may be in any order. After an error it keeps none. The options apply
// to each member, and [NoWait] makes the call a try-lock. A resource that occurs several times is locked once, in the
// weakest mode that covers them all. Otherwise LockAll is like [Client.Lock].
//
// While it waits for a member, it holds those that precede it in an order that all clients share. So two sets never
// deadlock, and a large set does not starve. Locks that the caller holds from other calls are not part of that order.
func (c *Client) LockAll(ctx context.Context, members []SetMember, options ...Option) (*LockSet, error) {
	if err := session.CheckSetSize(len(members)); err != nil {
		return nil, err
	}
	requested := make([]session.SetMember, len(members))
	for index, member := range members {
		requested[index] = session.SetMember{
			Lockspace: member.Resource.Lockspace, Name: member.Resource.Name,
			Kind: session.Kind(member.Resource.Kind), Mode: session.Mode(member.Mode),
		}
	}
	set := session.Set{Client: c.getSession(), Options: options}
	locks, err := set.Acquire(ctx, requested)
	if err != nil {
		return nil, err
	}
	return &LockSet{client: c, locks: locks, distinct: set.ListLocks()}, nil
}

// Len returns the number of members.
func (s *LockSet) Len() int { return len(s.locks) }

// Lock returns the lock of the member at index. It may be converted or released by itself.
func (s *LockSet) Lock(index int) *Lock { return (*Lock)(s.locks[index]) }

// Sequence returns the highest sequence number of the members. It is a fencing token for each of them.
func (s *LockSet) Sequence() (sequence uint64) {
	// A release carries its node's Lamport clock, which has passed all these numbers, to the master of each member.
	for _, lock := range s.distinct {
		sequence = max(sequence, lock.Sequence())
	}
	return sequence
}

// Valid reports whether every member is valid; see [Lock.Valid].
func (s *LockSet) Valid() bool { return !session.HasReleasedLock(s.distinct) && !s.client.Suspended() }

// Lost is like [Lock.Lost].
func (s *LockSet) Lost() <-chan struct{} { return s.client.Done() }

// InvalidateValue makes Unlock mark the value block of each member in PW or EX invalid.
func (s *LockSet) InvalidateValue() error {
	for _, lock := range s.distinct {
		if !lock.Mode().CanWriteValue() {
			continue
		}
		if err := lock.InvalidateValue(); err != nil && !errors.Is(err, ErrReleased) {
			return err
		}
	}
	return nil
}

// Unlock releases the members like [Lock.Unlock]. It skips those that are released already, and
// returns [ErrReleased] only if all are.
func (s *LockSet) Unlock(ctx context.Context) error {
	return s.client.getSession().UnlockAll(ctx, s.distinct)
}
