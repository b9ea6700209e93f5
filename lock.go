package loftlock

import (
	"context"

	"github.com/lofthouse-pictures/loftlock/internal/client/session"
)

// Lock is a granted lock. It is safe for concurrent use. It takes 48 bytes and has no
// goroutine. For a restart of the daemon, its client also keeps 64 bytes and the encoded request.
type Lock session.Lock

func (l *Lock) toSession() *session.Lock { return (*session.Lock)(l) }

// Sequence returns the fencing token of the last grant. It is higher than that
// of every earlier grant on the resource, except as [AllowDelegation] describes.
// A down-conversion keeps it.
func (l *Lock) Sequence() uint64 { return l.toSession().Sequence() }

// Mode returns the held mode, or after a release the last held one.
func (l *Lock) Mode() Mode { return Mode(l.toSession().Mode()) }

// Kind returns the kind of the locked resource.
func (l *Lock) Kind() Kind { return Kind(l.toSession().Kind()) }

// Path says how the last grant was served. It is a diagnostic.
func (l *Lock) Path() Path { return Path(l.toSession().Path()) }

// Tag returns the number given to [WithTag].
func (l *Lock) Tag() uint64 { return l.toSession().Tag() }

// WasDemoted reports whether the last up-conversion passed through NL because of
// [DemoteOnDeadlock], so that what the old mode protected may have changed.
func (l *Lock) WasDemoted() bool { return l.toSession().WasDemoted() }

// Valid reports whether the lock protects its resource now: it is not released
// or lost, and the node's lease has not expired. After a suspension it can
// become true again. It needs no answer from the daemon.
func (l *Lock) Valid() bool { return l.toSession().Valid() }

// Lost returns a channel that is closed when the connection ends for good, which is the
// only way to lose a held lock. All locks of a Client share it, and Unlock does
// not close it.
func (l *Lock) Lost() <-chan struct{} { return l.toSession().Lost() }

// Handle returns the number by which the daemon knows the lock on this connection, as in docs/protocol.md. A later
// lock may reuse it, and it changes when the daemon restarts. It is a diagnostic.
func (l *Lock) Handle() uint32 { return l.toSession().Handle() }

// Value returns the value block as of the last grant or SetValue. It needs the
// [WithValue] option. isValid is false if no PW or EX holder has stored a value
// since the resource last had no locks, or if the value was invalidated or lost
// in a failure.
func (l *Lock) Value() (value Value, isValid bool) { return l.toSession().Value() }

// InvalidateValue makes the next unlock or down-conversion mark the value block
// invalid. The lock must be held in PW or EX.
func (l *Lock) InvalidateValue() error { return l.toSession().InvalidateValue() }

// SetValue sets the value block that the next unlock or down-conversion stores.
// The lock must be held in PW or EX.
func (l *Lock) SetValue(value Value) error { return l.toSession().SetValue(value) }

// Convert changes the lock's mode. It accepts the options NoWait, OnQueued and
// DemoteOnDeadlock.
//
// A down-conversion, to a mode that the held mode covers, takes effect at once
// and stores a modified value block. Convert returns once a TryLock on any node
// would see it; if ctx ends first, it still takes place, unless the error wraps [ErrConversionPending].
//
// Any other conversion may wait, and is granted with a new sequence number. After
// an error the lock keeps its mode, unless [DemoteOnDeadlock] has made that NL.
//
// Neither of PR and CW covers the other, and a conversion between them ends the old mode before Convert returns.
// Another client may then be granted a lock that conflicts with the old mode, so stop relying on it before the call.
//
// Cancellation works as in [Client.Lock].
func (l *Lock) Convert(ctx context.Context, mode Mode, options ...Option) error {
	return l.toSession().Convert(ctx, session.Mode(mode), options...)
}

// ConvertAsync is the asynchronous form of Convert; see [Client.LockAsync].
// callback may be nil, which for a down-conversion saves the confirmation.
func (l *Lock) ConvertAsync(mode Mode, callback func(Result), options ...Option) (Request, error) {
	pending, err := l.toSession().ConvertAsync(session.Mode(mode), castCallback[func(session.Result)](callback), options...)
	return Request(pending), err
}

// Unlock releases the lock and returns once a TryLock on any node would see the
// release. An unanswered conversion fails with [ErrReleased]. If ctx ends first,
// Unlock returns its error and the release still takes place.
func (l *Lock) Unlock(ctx context.Context) error { return l.toSession().Unlock(ctx) }

// UnlockAsync releases the lock without waiting.
func (l *Lock) UnlockAsync() error { return l.toSession().UnlockAsync() }

// UnlockWithCallback releases the lock without waiting. Unless it returns an
// error, a non-nil callback is called once, when Unlock would have returned.
func (l *Lock) UnlockWithCallback(callback func(Result)) error {
	return l.toSession().UnlockWithCallback(castCallback[func(session.Result)](callback))
}

// FileLocks holds a file's locks by kind, all of one Client. A kind that was not
// requested is nil. Each lock may also be converted or released by itself.
type FileLocks [KindCount]*Lock

func wrapFileLocks(locks session.FileLocks) FileLocks {
	return FileLocks{(*Lock)(locks[0]), (*Lock)(locks[1]), (*Lock)(locks[2])}
}

func (f FileLocks) toSession() session.FileLocks {
	return session.FileLocks{f[0].toSession(), f[1].toSession(), f[2].toSession()}
}

// Unlock releases the locks in one write, like [Lock.Unlock]. It skips those
// that are released already, and returns [ErrReleased] only if all are.
func (f FileLocks) Unlock(ctx context.Context) error { return f.toSession().Unlock(ctx) }

// UnlockAsync is Unlock without the wait.
func (f FileLocks) UnlockAsync() error { return f.toSession().UnlockAsync() }
