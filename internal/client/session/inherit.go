package session

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Inheritance continues a [FrozenSession].
type Inheritance struct {
	Client  *Client
	session *FrozenSession

	// mutex guards the fields below.
	mutex     sync.Mutex
	unclaimed map[lockIdentity][]frozenLock
	// output has the other requests, and notifications the events that Commit repeats.
	output, notifications []byte
}

// InheritSession returns the continuation of session, and owns socket.
func InheritSession(session *FrozenSession, socket net.Conn, resumption Resumption) (*Inheritance, error) {
	connection, err := newDirectConn(socket)
	if err != nil {
		return nil, err
	}
	c := allocateClient(resumption)
	inheritance := &Inheritance{Client: c, session: session, unclaimed: map[lockIdentity][]frozenLock{}}
	for _, lock := range session.Locks {
		inheritance.unclaimed[lock.Key] = append(inheritance.unclaimed[lock.Key], lock)
	}
	c.connection, c.output.nonblocking = connection, (*inheritanceWriter)(inheritance)
	// No renewal is read before Commit, and an expired lease would delay the grants.
	err = c.reader.handleWelcome(&wire.Event{
		Version: wire.ReplayVersion, Node: session.Node, Token: session.Token, LeaseDeadline: int64(boottime.Now() + time.Hour),
		RetryMilliseconds: session.TimeoutMilliseconds,
	})
	c.session.mayBeRegistered, c.session.isInherited, c.supportsLabels = true, true, session.SupportsLabels
	return inheritance, err
}

// Commit begins to use the socket, and releases the locks that were not requested again.
func (i *Inheritance) Commit() {
	c, r := i.Client, &i.Client.reader
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for c.mutex.Lock(); c.output.isWriting; c.mutex.Lock() {
		c.mutex.Unlock()
		time.Sleep(writerPollInterval)
	}
	c.setConnection(c.connection)
	c.setLeaseDeadline(int64(i.session.LeaseDeadline))
	c.clockOffset = i.session.ClockOffset
	c.output.pending = append(i.output, c.output.pending...)
	for _, locks := range i.unclaimed {
		for _, lock := range locks {
			c.output.append(&wire.Request{Type: wire.RequestUnlock, Handle: lock.Handle})
		}
	}
	c.flushAndUnlock()
	input := slices.Concat(i.notifications, i.session.Input)
	r.buffer = make([]byte, len(input)+readBufferBytes)
	if err := r.dispatchInput(copy(r.buffer, input)); err != nil {
		c.terminateAfterRead(err)
	}
	go c.readEvents()
}

// inheritanceWriter answers the requests in place of the daemon.
type inheritanceWriter Inheritance

func (w *inheritanceWriter) TryWrite(frames []byte) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var answers []byte
	for message := range decodeRequests(frames) {
		if message.Type == wire.RequestLock {
			answers = w.claimLock(message).Append(answers)
		} else if message.Type != wire.RequestCancel {
			w.output = message.Append(w.output)
		}
	}
	// The caller may hold a mutex that a callback takes.
	go func() {
		r := &w.Client.reader
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if _, err := r.dispatchFrames(answers); err != nil {
			w.Client.terminate(fmt.Errorf("%w: %w", ErrClosed, err))
		}
	}()
	return len(frames)
}

// claimLock returns the answer to message, which is for one kind.
func (w *inheritanceWriter) claimLock(message *wire.Request) *wire.Event {
	index := slices.IndexFunc(message.Modes[:], func(mode resource.Mode) bool { return mode != resource.NoMode })
	key := getLockIdentity(message, protocolKinds[index], DecodeMode(message.Modes[index]))
	if len(w.unclaimed[key]) == 0 {
		return &wire.Event{Type: wire.EventFailed, ID: message.ID, Status: wire.StatusWouldBlock}
	}
	lock := w.unclaimed[key][0]
	w.unclaimed[key] = w.unclaimed[key][1:]
	if lock.WasBlocking {
		w.notifications = (&wire.Event{Type: wire.EventBlocking, Handle: lock.Handle, Mode: resource.EX}).Append(w.notifications)
	}
	if lock.WasReclaimed {
		w.notifications = (&wire.Event{Type: wire.EventReclaim, Handle: lock.Handle}).Append(w.notifications)
	}
	granted := &wire.Event{Type: wire.EventGranted, ID: message.ID, GrantCount: 1}
	granted.Grants[0] = wire.Grant{Handle: lock.Handle, Sequence: lock.Sequence}
	return granted
}
