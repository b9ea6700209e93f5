package daemon

import (
	"os"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// LocalSession is a client in the daemon's own process. It speaks the client
// protocol, from RequestHello on, and is safe for concurrent use.
type LocalSession struct{ client *client }

// OpenLocalSession returns a session whose events go to deliver. deliver runs
// with the daemon's mutex held, often within Submit: it must not block, call the
// daemon or keep the event.
func (d *Daemon) OpenLocalSession(deliver func(*wire.Event)) (*LocalSession, error) {
	opened := &client{daemon: d, deliverLocal: deliver, pid: int32(os.Getpid()), isOperator: true}
	if err := d.runInline(func() { d.clients[opened] = struct{}{} }); err != nil {
		return nil, err
	}
	return &LocalSession{client: opened}, nil
}

// Submit runs whole request frames through the engine on the calling goroutine,
// and returns the engine's time. A locally mastered lock is granted before it
// returns, without a system call. Requests after EventFatal or Close are dropped.
func (s *LocalSession) Submit(frames []byte) (now time.Duration, err error) {
	d := s.client.daemon
	err = d.runInline(func() {
		now = d.now
		s.client.HandleInput(frames)
	})
	return now, err
}

// Close releases the session's locks. deliver is not called after it returns.
func (s *LocalSession) Close() error { return s.client.daemon.runInline(s.client.close) }
