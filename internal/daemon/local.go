package daemon

import (
	"os"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// LocalReceiver takes the events of a LocalSession. Its methods run with the
// daemon's mutex held: they must not block, call the daemon or keep the event.
type LocalReceiver interface {
	DeliverEvent(event *wire.Event)
	// BeginSubmit and EndSubmit enclose the events that one Submit delivers on its own goroutine.
	BeginSubmit()
	EndSubmit()
}

// LocalSession is a client in the daemon's own process. It speaks the client
// protocol, from RequestHello on, and is safe for concurrent use.
type LocalSession struct{ client *client }

// OpenLocalSession returns a session whose events go to receiver.
func (d *Daemon) OpenLocalSession(receiver LocalReceiver) (*LocalSession, error) {
	opened := &client{daemon: d, receiver: receiver, pid: int32(os.Getpid()), userID: d.access.daemonUserID, isOperator: true}
	if err := d.runInline(func() { d.clients[opened] = struct{}{} }); err != nil {
		return nil, err
	}
	return &LocalSession{client: opened}, nil
}

// Submit runs whole request frames through the engine on the calling goroutine,
// and returns the engine's time. A locally mastered lock is granted before it
// returns, without a system call. Requests after EventFatal or Close are dropped.
func (s *LocalSession) Submit(frames []byte) (now time.Duration, err error) {
	c, d := s.client, s.client.daemon
	d.mutex.Lock()
	defer d.mutex.Unlock()
	c.receiver.BeginSubmit()
	err = d.runIteration(func() { c.handleLocalInput(frames) })
	c.receiver.EndSubmit()
	return d.now, err
}

func (c *client) handleLocalInput(frames []byte) {
	if len(c.localInput) > 0 {
		frames = append(c.localInput, frames...)
		c.localInput = frames[c.HandleInput(frames):]
	} else {
		c.localInput = append([]byte(nil), frames[c.HandleInput(frames):]...)
	}
	if !c.hasUnhandledInput {
		c.localInput = nil
	}
}

// Close releases the session's locks. No event is delivered after it returns.
//
// After EventFatal it releases nothing, like the close of a socket that the daemon has
// closed: the client library then calls it by itself, while the holder may still run.
func (s *LocalSession) Close() error {
	return s.client.daemon.runInline(func() {
		if !s.client.isDisconnected {
			s.client.close()
		}
	})
}
