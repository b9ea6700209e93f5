package session

import (
	"cmp"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

var errSessionBusy = errors.New("the daemon has not answered a request")

// FrozenSession is the state of a [Client], which another process can continue with [InheritSession].
type FrozenSession struct {
	Node, TimeoutMilliseconds  uint32
	Token                      uint64
	LeaseDeadline, ClockOffset time.Duration
	SupportsLabels             bool
	// Input is the start of an event.
	Input []byte
	// Locks is in ascending order of Handle.
	Locks []frozenLock
}

type frozenLock struct {
	Key      lockIdentity
	Handle   uint32
	Sequence uint64
	// WasBlocking and WasReclaimed say which notifications the lock has had.
	WasBlocking, WasReclaimed bool
}

// lockIdentity is equal for the locks of one session that can replace each other.
type lockIdentity struct {
	Lockspace, Name   string
	Kind              Kind
	Mode              Mode
	Range             struct{ Start, Last uint64 }
	RangeOwner, Owner uint32
}

func getLockIdentity(message *wire.Request, kind Kind, mode Mode) lockIdentity {
	key := lockIdentity{
		Lockspace: string(message.Lockspace), Name: string(message.Name), Kind: kind, Mode: mode, Owner: message.Owner,
	}
	if bytes := message.Range; bytes != nil {
		key.Range.Start, key.Range.Last, key.RangeOwner = bytes.Start, bytes.Last, bytes.Owner
	}
	return key
}

// Freeze stops all use of the connection until [Client.Thaw], and returns the session with a duplicate of its socket.
func (c *Client) Freeze() (*FrozenSession, *net.UnixConn, error) {
	if !c.reader.mutex.TryLock() {
		return nil, nil, errSessionBusy
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var socket *net.UnixConn
	err := cmp.Or(c.err, errSessionBusy)
	if c.err == nil && c.socket != nil && c.session.token != 0 && c.requests.activeCount == 0 && !c.reader.rings.isRequested &&
		!c.output.isWriting && len(c.output.pending)+len(c.reader.deferred) == 0 {
		socket, err = c.socket.Duplicate()
	}
	if err != nil {
		c.reader.mutex.Unlock()
		return nil, nil, err
	}
	c.output.isWriting = true
	return &FrozenSession{
		Node: c.node, Token: c.session.token, LeaseDeadline: time.Duration(c.leaseDeadline.Load()),
		TimeoutMilliseconds: c.session.timeoutMilliseconds, SupportsLabels: c.supportsLabels,
		ClockOffset: c.clockOffset, Input: slices.Clone(c.reader.buffer[:c.reader.bufferLength]), Locks: c.listFrozenLocks(),
	}, socket, nil
}

// Thaw undoes a successful [Client.Freeze], after which no other process has called [Inheritance.Commit].
func (c *Client) Thaw() {
	c.reader.mutex.Unlock()
	c.mutex.Lock()
	c.output.isWriting = false
	c.flushAndUnlock()
}

func (c *Client) listFrozenLocks() (locks []frozenLock) {
	for index := range c.records.length {
		record := c.records.getRecord(index)
		for kind, lock := range record.locks {
			if lock == nil {
				continue
			}
			var message wire.Request
			decodeOwnRequest(record.frame, &message)
			locks = append(locks, frozenLock{
				Key: getLockIdentity(&message, lock.Kind(), lock.Mode()), Handle: record.handles[kind], Sequence: lock.Sequence(),
				WasBlocking: lock.hasState(stateWasBlocking), WasReclaimed: lock.hasState(stateWasReclaimed),
			})
		}
	}
	slices.SortFunc(locks, func(a, b frozenLock) int { return cmp.Compare(a.Handle, b.Handle) })
	return locks
}
