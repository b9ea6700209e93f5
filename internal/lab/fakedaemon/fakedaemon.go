// Package fakedaemon lets a test play the daemon's side of the client protocol,
// one frame at a time.
package fakedaemon

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// Timeout bounds a wait for something that must happen.
	Timeout = 30 * time.Second
	// Node is the node number in the welcome.
	Node = 3
)

// Daemon is a listening socket. Its methods and those of its sessions fail the
// test on an error, so only the test's goroutine may call them.
type Daemon struct {
	SocketPath string
	t          testing.TB
	listener   *net.UnixListener
}

// Listen returns a Daemon that is closed when the test ends.
func Listen(t testing.TB) *Daemon {
	t.Helper()
	d := &Daemon{SocketPath: filepath.Join(t.TempDir(), "loftlock.sock"), t: t}
	err := unixsocket.WithAddress(d.SocketPath, func(address string) (err error) {
		d.listener, err = net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: address})
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	d.listener.SetUnlinkOnClose(false)
	t.Cleanup(func() { _ = d.listener.Close() })
	return d
}

// Session is one client's connection.
type Session struct {
	Connection *net.UnixConn
	t          testing.TB
	input      []byte
	// intentionCount is the number of grants by answerIntention.
	intentionCount uint32
}

// Accept returns the next connection, before its hello has been read.
func (d *Daemon) Accept() *Session {
	d.t.Helper()
	_ = d.listener.SetDeadline(time.Now().Add(Timeout))
	connection, err := d.listener.AcceptUnix()
	if err != nil {
		d.t.Fatal(err)
	}
	d.t.Cleanup(func() { _ = connection.Close() })
	return &Session{Connection: connection, t: d.t}
}

// AcceptWithLease accepts the next client and welcomes it with a lease that lasts for duration.
func (d *Daemon) AcceptWithLease(duration time.Duration) *Session {
	d.t.Helper()
	session := d.Accept()
	session.ExpectRequest(wire.RequestHello)
	session.SendEvents(wire.Event{
		Type: wire.EventWelcome, Version: wire.MaxClientVersion, Node: Node,
		LeaseDeadline: int64(boottime.Now() + duration),
	})
	return session
}

func (s *Session) readRequest(timeout time.Duration) (request wire.Request, err error) {
	_ = s.Connection.SetReadDeadline(time.Now().Add(timeout))
	for {
		body, rest, err := wire.SplitFrame(s.input, wire.MaxRequestFrameLength)
		if err != nil {
			return request, err
		}
		if s.input = rest; body != nil {
			request = wire.Request{}
			if err := request.Decode(body); request.Type == wire.RequestRings {
				s.SendEvents(wire.Event{Type: wire.EventRings})
			} else if err != nil || !s.answerIntention(request) {
				return request, err
			}
			continue
		}
		buffer := make([]byte, wire.MaxRequestFrameLength)
		length, err := s.Connection.Read(buffer)
		if err != nil {
			return request, err
		}
		s.input = append(s.input, buffer[:length]...)
	}
}

// ExpectRequest returns the next request, which must have expectedType.
func (s *Session) ExpectRequest(expectedType wire.RequestType) wire.Request {
	s.t.Helper()
	request, err := s.readRequest(Timeout)
	if err != nil || request.Type != expectedType {
		s.t.Fatalf("read request %+v, error %v; expected type %d", request, err, expectedType)
	}
	return request
}

// ExpectSilence requires that the connection stays open and silent for duration.
func (s *Session) ExpectSilence(duration time.Duration) {
	s.t.Helper()
	if request, err := s.readRequest(duration); !errors.Is(err, os.ErrDeadlineExceeded) {
		s.t.Fatalf("read request %+v, error %v; expected silence for %v", request, err, duration)
	}
}

// ExpectClose skips requests until the client has closed the connection.
func (s *Session) ExpectClose() {
	s.t.Helper()
	_ = s.Connection.SetReadDeadline(time.Now().Add(Timeout))
	if _, err := io.Copy(io.Discard, s.Connection); errors.Is(err, os.ErrDeadlineExceeded) {
		s.t.Fatal("the client did not close the connection")
	}
}

// SendEvents sends events in one write.
func (s *Session) SendEvents(events ...wire.Event) {
	s.t.Helper()
	var data []byte
	for index := range events {
		data = events[index].Append(data)
	}
	if _, err := s.Connection.Write(data); err != nil {
		s.t.Fatal(err)
	}
}

// SetLease sends a lease that lasts for duration, and returns its deadline.
func (s *Session) SetLease(duration time.Duration) time.Duration {
	s.t.Helper()
	deadline := boottime.Now() + duration
	s.SendEvents(wire.Event{Type: wire.EventLease, LeaseDeadline: int64(deadline)})
	return deadline
}

// NewGrant returns the event that answers request with grants.
func NewGrant(request wire.Request, grants ...wire.Grant) wire.Event {
	event := wire.Event{Type: wire.EventGranted, ID: request.ID, GrantCount: uint8(len(grants))}
	copy(event.Grants[:], grants)
	return event
}

// NewFailure returns the event that fails request with status.
func NewFailure(request wire.Request, status wire.Status) wire.Event {
	return wire.Event{Type: wire.EventFailed, ID: request.ID, Status: status}
}

// firstIntentionHandle is above the handles that scripts choose.
const firstIntentionHandle = 1 << 10

// answerIntention grants or releases a path lock's intention lock, which no script sees. It reports whether request was one.
func (s *Session) answerIntention(request wire.Request) bool {
	event := wire.Event{Type: wire.EventReleased, Handle: request.Handle}
	if request.Type == wire.RequestLock && bytes.HasPrefix(request.Name, []byte(resource.TreePrefix)) {
		event = NewGrant(request, wire.Grant{Handle: firstIntentionHandle + s.intentionCount, Sequence: 1})
		s.intentionCount++
	} else if request.Type != wire.RequestUnlock || request.Handle-firstIntentionHandle >= s.intentionCount {
		return false
	}
	_, _ = s.Connection.Write(event.Append(nil)) // The client may have exited.
	return true
}
