package session

import (
	"fmt"
	"sync/atomic"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Lock is a granted lock.
type Lock struct {
	client     *Client
	sequence   atomic.Uint64
	tag        uint64
	onBlocking func(*Lock, Mode)
	extension  *lockExtension // nil until a field is needed
	// reference is the daemon's handle or, with stateRecorded, the index of the lockRecord that has it.
	reference uint32
	// state is a lockState. It is written under the client's mutex and read without it.
	state atomic.Uint32
}

// Value is the content of a value block.
type Value = [64]byte

// lockExtension holds the fields that most locks do not need.
type lockExtension struct {
	onContended func(*Lock, Mode)
	onReclaim   func(*Lock)
	value       *Value     // nil if the value block is invalid
	members     *FileLocks // nil unless the lock has stateComposite
}

// lockState packs a lock's mode, path, kind and flags.
type lockState uint32

const (
	stateModeMask  lockState = 0xFF
	statePathShift           = 8
	statePathMask  lockState = 0xFF << statePathShift
	stateKindShift           = 16
	stateKindMask  lockState = 0xF << stateKindShift
)

const (
	stateReleased      lockState = 1 << (20 + iota)
	stateConverting              // a RequestConvert is unanswered
	stateDemoted                 // the last conversion passed through NL
	stateValueModified           // the next unlock or down-conversion stores or invalidates the value block
	stateInline                  // notifications run on the reading goroutine
	stateNotifiable              // the lock is in Client.notifiable while it is held
	stateComposite               // the lock has no grant of its own and represents lockExtension.members
	stateRange                   // the lock covers a byte range
	stateRecorded                // the lock is in Client.records
	stateWasBlocking             // the lock has had EventBlocking or EventContended
	stateWasReclaimed            // the lock has had EventReclaim
)

// newCompositeLock returns the Result.Lock of a request that was granted several locks.
func newCompositeLock(members FileLocks) *Lock {
	composite := &struct { // one allocation
		lock      Lock
		extension lockExtension
		members   FileLocks
	}{members: members}
	composite.extension.members = &composite.members
	first, lock := members.getFirst(), &composite.lock
	lock.client, lock.tag, lock.extension = first.client, first.tag, &composite.extension
	lock.state.Store(uint32(stateComposite))
	return lock
}

func (l *Lock) isComposite() bool { return lockState(l.state.Load())&stateComposite != 0 }

// getPrimary returns the first member of a composite lock, and otherwise l.
func (l *Lock) getPrimary() *Lock {
	if l.isComposite() {
		return l.extension.members.getFirst()
	}
	return l
}

func (l *Lock) getState() lockState { return lockState(l.getPrimary().state.Load()) }

func (l *Lock) hasState(flag lockState) bool { return l.getState()&flag != 0 }

func (l *Lock) updateState(cleared, set lockState) {
	l.state.Store(uint32(l.getState()&^cleared | set))
}

func (c *Client) newLock(kind Kind, entry *request, handle uint32) *Lock {
	options := &entry.options
	lock := &Lock{client: c, tag: options.tag, onBlocking: options.onBlocking, reference: handle}
	state := lockState(kind) << stateKindShift
	if c.session.token != 0 {
		state |= stateRecorded
		c.records.addLock(entry.recordIndex, lock, kind)
	}
	if options.onContended != nil || options.onReclaim != nil {
		lock.extension = &lockExtension{onContended: options.onContended, onReclaim: options.onReclaim}
	}
	if options.byteRange != nil {
		state |= stateRange
	}
	if options.isInline {
		state |= stateInline
	}
	if options.flags&(wire.FlagNotify|wire.FlagNotifyTry|wire.FlagReclaimable) != 0 {
		state |= stateNotifiable
		c.notifiable[handle] = lock
	}
	lock.state.Store(uint32(state))
	return lock
}

func (l *Lock) applyGrant(mode Mode, path wire.Path, grant *wire.Grant) {
	if !l.hasState(stateValueModified) {
		l.storeValue(grant.Value)
	}
	l.sequence.Store(grant.Sequence)
	l.updateState(stateModeMask|statePathMask, lockState(mode)|lockState(path)<<statePathShift)
}

// storeValue keeps a copy of value. nil marks the value block invalid.
func (l *Lock) storeValue(value *Value) {
	switch {
	case value == nil && l.extension == nil:
	case value == nil:
		l.extension.value = nil
	case l.extension == nil:
		l.extension = &lockExtension{value: new(*value)}
	case l.extension.value == nil:
		l.extension.value = new(*value)
	default:
		*l.extension.value = *value
	}
}

// attachValue adds a modified value block to an unlock or a down-conversion.
func (l *Lock) attachValue(message *wire.Request) {
	if !l.hasState(stateValueModified) {
		return
	}
	l.updateState(stateValueModified, 0)
	if l.extension != nil && l.extension.value != nil {
		message.Value = l.extension.value
	} else {
		message.Flags |= wire.FlagInvalidate
	}
}

// checkHeld returns an error if the lock is released or lost. The caller holds the mutex.
func (l *Lock) checkHeld() error {
	switch {
	case l.hasState(stateReleased):
		return ErrReleased
	case l.client.err != nil:
		return NewLossError(l.client.err)
	}
	return nil
}

// NewLossError returns the error for a lock that has ended with its connection.
func NewLossError(cause error) error { return fmt.Errorf("%w: %w", ErrLockLost, cause) }

// Sequence returns the fencing token of the last grant.
func (l *Lock) Sequence() uint64 { return l.getPrimary().sequence.Load() }

// Mode returns the held mode, or after a release the last held one.
func (l *Lock) Mode() Mode { return Mode(l.getState() & stateModeMask) }

// Kind returns the kind of the locked resource.
func (l *Lock) Kind() Kind { return Kind(l.getState() & stateKindMask >> stateKindShift) }

// Path says how the last grant was served.
func (l *Lock) Path() wire.Path { return wire.Path(l.getState() & statePathMask >> statePathShift) }

// Tag returns the number given to [WithTag].
func (l *Lock) Tag() uint64 { return l.tag }

// WasDemoted reports whether the last up-conversion passed through NL because of [DemoteOnDeadlock], so that what the old
// mode protected may have changed.
func (l *Lock) WasDemoted() bool { return l.hasState(stateDemoted) }

// Valid reports whether the lock protects its resource now: it is not released or lost, and the node's lease has not
// expired.
func (l *Lock) Valid() bool { return !l.hasState(stateReleased) && !l.client.Suspended() }

// Lost returns a channel that is closed when the connection ends for good, which is the only way to lose a held lock.
func (l *Lock) Lost() <-chan struct{} { return l.client.done }

// Value returns the value block as of the last grant or SetValue.
func (l *Lock) Value() (value Value, isValid bool) {
	l = l.getPrimary()
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	if l.extension == nil || l.extension.value == nil {
		return value, false
	}
	return *l.extension.value, true
}

// SetValue sets the value block that the next unlock or down-conversion stores.
func (l *Lock) SetValue(value Value) error { return l.modifyValue(&value) }

// InvalidateValue makes the next unlock or down-conversion mark the value block invalid.
func (l *Lock) InvalidateValue() error { return l.modifyValue(nil) }

func (l *Lock) modifyValue(value *Value) error {
	l = l.getPrimary()
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	if err := l.checkHeld(); err != nil {
		return err
	}
	if l.hasState(stateRange) {
		return fmt.Errorf("%w: a range lock has no value block", ErrInvalid)
	}
	if mode := l.Mode(); !mode.CanWriteValue() {
		return fmt.Errorf("%w: modifying the value block needs mode PW or EX, and the lock is held in %v",
			ErrInvalid, mode)
	}
	l.storeValue(value)
	l.updateState(0, stateValueModified)
	return nil
}

// Handle returns the number by which the daemon knows the lock on this connection, as in docs/protocol.md.
func (l *Lock) Handle() uint32 {
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	return l.getPrimary().getHandle()
}

// getHandle is Handle for a caller that holds the mutex.
func (l *Lock) getHandle() uint32 {
	if !l.hasState(stateRecorded) {
		return l.reference
	}
	return l.client.records.getRecord(l.reference).handles[l.Kind()]
}
