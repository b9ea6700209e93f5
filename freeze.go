package loftlock

import (
	"net"

	"github.com/lofthouse-pictures/loftlock/internal/client/session"
)

// FrozenSession is the state of a [Client], which another process can continue with [InheritSession]. Its fields are
// exported only for encoding/gob. The daemon permits this only for a mount, which names its successor.
type FrozenSession = session.FrozenSession

// Freeze stops all use of the connection until [Client.Thaw], and returns the session with a duplicate of its socket.
// It fails, without effect, while a request is unanswered. It needs a client that can resume, and GOMAXPROCS above 1.
// Value blocks are not included.
func (c *Client) Freeze() (*FrozenSession, *net.UnixConn, error) { return c.getSession().Freeze() }

// Thaw undoes a successful [Client.Freeze], after which no other process has called [Inheritance.Commit].
func (c *Client) Thaw() { c.getSession().Thaw() }

// Inheritance continues a [FrozenSession]. Until Commit, Client does not use its socket: a request for one of the
// session's locks is granted with that lock, the lowest [Lock.Handle] first, and any other fails with [ErrWouldBlock].
// So a program rebuilds its state with its ordinary calls.
type Inheritance struct {
	Client    *Client
	inherited *session.Inheritance
}

// InheritSession returns the continuation of frozen, and owns socket.
func InheritSession(frozen *FrozenSession, socket net.Conn, resumption Resumption) (*Inheritance, error) {
	inherited, err := session.InheritSession(frozen, socket, session.Resumption(resumption))
	if inherited == nil {
		return nil, err
	}
	return &Inheritance{Client: (*Client)(inherited.Client), inherited: inherited}, err
}

// Commit begins to use the socket, and releases the locks that were not requested again. All requests must have been
// answered, and the frozen Client must never be thawed.
func (i *Inheritance) Commit() { i.inherited.Commit() }
