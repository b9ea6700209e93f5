package session

import (
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Option modifies a lock or conversion request.
type Option struct {
	flags              wire.Flags
	isInline           bool
	isDemotedOnFailure bool
	owner              uint32
	tag                uint64
	labels             wire.Labels
	byteRange          *resource.Range
	onBlocking         func(*Lock, Mode)
	onContended        func(*Lock, Mode)
	onReclaim          func(*Lock)
	onQueued           func(QueuePosition)
}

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
func NoWait() Option { return Option{flags: wire.FlagTry} }

// IgnoreWaiters makes a request with [NoWait] succeed if it is compatible with every granted lock, whatever waits.
func IgnoreWaiters() Option { return Option{flags: wire.FlagIgnoreWaiters} }

// WithValue returns the value block with each grant.
func WithValue() Option { return Option{flags: wire.FlagValue} }

// AllowDelegation lets the connected node grant an NL, CR or PR lock without asking the master, if many nodes read the
// resource.
func AllowDelegation() Option { return Option{flags: wire.FlagAllowDelegation} }

// WithOwner names the thread of control that waits for the request and holds the lock, for deadlock detection.
func WithOwner(owner uint32) Option { return Option{owner: owner} }

// WithTag attaches a number of the caller's choice to the request's [Result] and its locks, so that many requests can
// share one callback.
func WithTag(tag uint64) Option { return Option{tag: tag} }

// WithLabels attaches labels to the request and its locks.
func WithLabels(labels wire.Labels) Option { return Option{labels: labels} }

// OnBlocking calls callback when the lock blocks a waiter for mode.
func OnBlocking(callback func(lock *Lock, mode Mode)) Option { return Option{onBlocking: callback} }

// OnContended calls callback when the lock has made a try-lock for mode fail.
func OnContended(callback func(lock *Lock, mode Mode)) Option { return Option{onContended: callback} }

// OnReclaim marks the lock as reclaimable: under memory pressure or during a drain, callback is asked to release it if it
// is idle.
func OnReclaim(callback func(lock *Lock)) Option { return Option{onReclaim: callback} }

// InlineNotifications runs the lock's OnBlocking, OnContended and OnReclaim callbacks like completion callbacks, which
// must not block.
func InlineNotifications() Option { return Option{isInline: true} }

// OnQueued calls callback, which must not block, when the request has a ticket.
func OnQueued(callback func(QueuePosition)) Option { return Option{onQueued: callback} }

// DemoteOnDeadlock makes a conversion that would deadlock drop to NL and ask again.
func DemoteOnDeadlock() Option { return Option{isDemotedOnFailure: true} }

// WithRange makes a lock request cover only bytes.
func WithRange(bytes *resource.Range) Option { return Option{byteRange: bytes} }

// MergeOptions returns base with options added. A later value replaces an earlier one.
func MergeOptions(base Option, options ...Option) Option {
	base.merge(options)
	return base
}

// HasNoWait reports whether options include [NoWait].
func HasNoWait(options []Option) bool {
	return MergeOptions(Option{}, options...).flags&wire.FlagTry != 0
}

// HasIgnoreWaiters reports whether options include [IgnoreWaiters].
func HasIgnoreWaiters(options []Option) bool {
	return MergeOptions(Option{}, options...).flags&wire.FlagIgnoreWaiters != 0
}

// merge adds options to o. A later value replaces an earlier one.
func (o *Option) merge(options []Option) {
	for index := range options {
		option := &options[index]
		o.flags |= option.flags
		o.isInline = o.isInline || option.isInline
		o.isDemotedOnFailure = o.isDemotedOnFailure || option.isDemotedOnFailure
		if option.owner != 0 {
			o.owner = option.owner
		}
		if option.tag != 0 {
			o.tag = option.tag
		}
		if option.labels != "" {
			o.labels = option.labels
		}
		if option.byteRange != nil {
			o.byteRange = option.byteRange
		}
		if option.onBlocking != nil {
			o.onBlocking, o.flags = option.onBlocking, o.flags|wire.FlagNotify
		}
		if option.onContended != nil {
			o.onContended, o.flags = option.onContended, o.flags|wire.FlagNotifyTry
		}
		if option.onReclaim != nil {
			o.onReclaim, o.flags = option.onReclaim, o.flags|wire.FlagReclaimable
		}
		if option.onQueued != nil {
			o.onQueued, o.flags = option.onQueued, o.flags|wire.FlagReportQueued
		}
	}
}

// SelectLabels returns an option with only the labels of options.
func SelectLabels(options []Option) Option {
	return WithLabels(MergeOptions(Option{}, options...).labels)
}
