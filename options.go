package loftlock

import (
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Option modifies a lock or conversion request. Creating one does not allocate.
// A conversion ignores the options that last as long as the lock.
type Option = session.Option

// QueuePosition reports that a request waits, at a position that survives faults.
type QueuePosition struct {
	// Tag is the request's [WithTag] value, or that of the converting lock.
	Tag  uint64
	Kind Kind
	// Ticket orders the waiters of one resource: of two conflicting requests,
	// the one with the lower ticket is granted first. A conversion that need not
	// wait has no ticket. It passes the waiters that its held mode blocks,
	// directly or behind other waiters.
	Ticket uint64
}

// NoWait fails the request with [ErrWouldBlock] instead of queueing it.
func NoWait() Option { return session.NoWait() }

// IgnoreWaiters makes a request with [NoWait] succeed if it is compatible with every granted lock, whatever waits.
// That is the rule of flock(2). Such requests can delay a waiter without limit.
func IgnoreWaiters() Option { return session.IgnoreWaiters() }

// WithValue returns the value block with each grant; see [Lock.Value]. It lasts
// as long as the lock.
func WithValue() Option { return session.WithValue() }

// AllowDelegation lets the connected node grant an NL, CR or PR lock without
// asking the master, if many nodes read the resource. In exchange, the grant may
// have the same [Lock.Sequence] as other compatible grants. The number still
// never goes down, and it rises between any two grants that conflict. The option
// has no effect on other modes, on conversions, or with WithOwner or WithValue.
func AllowDelegation() Option { return session.AllowDelegation() }

// WithOwner names the thread of control that waits for the request and holds the
// lock, for deadlock detection. Owners are local to the Client, and zero opts
// out. It lasts as long as the lock.
func WithOwner(owner uint32) Option { return session.WithOwner(owner) }

// WithTag attaches a number of the caller's choice to the request's [Result] and
// its locks, so that many requests can share one callback. It lasts as long as the lock.
func WithTag(tag uint64) Option { return session.WithTag(tag) }

// Labels describes a holder, for example by its job. Its method Map returns the values by key, and in JSON it is an object.
type Labels = wire.Labels

// NewLabels returns labels of at most 255 bytes, counted as lines of KEY=VALUE. A key has letters, digits and _./-,
// and a value is text without control characters.
func NewLabels(values map[string]string) (Labels, error) { return wire.NewLabels(values) }

// WithLabels shows labels beside the holder or waiter in listings, to operators and to its own user. It lasts as long as the lock.
func WithLabels(labels Labels) Option { return session.WithLabels(labels) }

// OnBlocking calls callback when the lock blocks a waiter for mode. The call may
// be repeated, and may start before [Client.Lock] returns. It lasts as long as the lock.
func OnBlocking(callback func(lock *Lock, mode Mode)) Option {
	return session.OnBlocking(castCallback[func(*session.Lock, session.Mode)](callback))
}

// OnContended calls callback when the lock has made a try-lock for mode fail. A
// cache then releases an idle lock, so that the next attempt succeeds. The call
// may be repeated. It lasts as long as the lock.
func OnContended(callback func(lock *Lock, mode Mode)) Option {
	return session.OnContended(castCallback[func(*session.Lock, session.Mode)](callback))
}

// OnReclaim marks the lock as reclaimable: under memory pressure or during a drain, callback is
// asked to release it if it is idle. It lasts as long as the lock.
func OnReclaim(callback func(lock *Lock)) Option {
	return session.OnReclaim(castCallback[func(*session.Lock)](callback))
}

// InlineNotifications runs the lock's OnBlocking, OnContended and OnReclaim callbacks
// like completion callbacks, which must not block. This saves a goroutine per
// notification and batches the releases. It lasts as long as the lock.
func InlineNotifications() Option { return session.InlineNotifications() }

// OnQueued calls callback, which must not block, when the request has a ticket.
func OnQueued(callback func(QueuePosition)) Option {
	return session.OnQueued(castCallback[func(session.QueuePosition)](callback))
}

// DemoteOnDeadlock makes a conversion that would deadlock drop to NL and ask
// again. The old mode protects nothing from the call on; see [Lock.WasDemoted].
func DemoteOnDeadlock() Option { return session.DemoteOnDeadlock() }
