package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/forkwait"
)

const (
	// peekLength covers the ALPN extension of another node's ClientHello.
	peekLength = 1 << 10
	// firstInputTimeoutSeconds is how long the kernel holds a connection that has sent no ClientHello.
	firstInputTimeoutSeconds = 5

	acceptRetryDelay   = 100 * time.Millisecond
	refusalLogInterval = 10 * time.Second
)

// Handler takes ownership of an accepted connection. It runs in the
// connection's own goroutine and must return once ctx is done.
type Handler func(ctx context.Context, conn *Conn)

// server accepts the connections of a Transport.
type server struct {
	transport *Transport
	protocols []string
	// handlers is indexed by ALPN name.
	handlers   map[string]Handler
	peekBuffer [peekLength]byte
}

func listenTCP(address *net.TCPAddr) (*net.TCPListener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, conn syscall.RawConn) error {
		return setSocketOption(conn, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, firstInputTimeoutSeconds)
	}}
	// Go's default listener is Multipath TCP, which lacks TCP_USER_TIMEOUT.
	config.SetMultipathTCP(false)
	listener, err := forkwait.ListenTCP(context.Background(), config, address.String())
	tcpListener, _ := listener.(*net.TCPListener)
	return tcpListener, err
}

// Serve starts to accept connections for the channels in handlers.
func (t *Transport) Serve(handlers map[Channel]Handler) {
	s := &server{transport: t, handlers: make(map[string]Handler)}
	for channel, handler := range handlers {
		for _, protocol := range listProtocols(channel) {
			s.protocols, s.handlers[protocol] = append(s.protocols, protocol), handler
		}
	}
	t.goroutines.Go(func() {
		for {
			socket, err := t.listener.AcceptTCP()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				t.logRefusal(t.Addr(), err)
				time.Sleep(acceptRetryDelay)
			default:
				s.queueHandshake(socket)
			}
		}
	})
}

func (s *server) queueHandshake(socket *net.TCPConn) {
	t, acceptTime := s.transport, time.Now()
	scheduler := t.selectScheduler(s.offersMembership(socket))
	maxWaitingCount := waitingCountPerSlot * scheduler.inbound.getMaxRunningCount()
	if scheduler.inbound.countWaitingTasks() >= maxWaitingCount {
		s.refuseSocket(socket, fmt.Errorf("%d other connections wait for a handshake", maxWaitingCount))
		return
	}
	t.goroutines.Add(1)
	t.inboundBytes.Add(waitingSocketBytes)
	scheduler.inbound.submitTask(t.ctx, func(ctx context.Context) {
		defer t.goroutines.Done()
		t.inboundBytes.Add(-waitingSocketBytes)
		if time.Since(acceptTime) > scheduler.maxWaitingTime || ctx.Err() != nil {
			s.refuseSocket(socket,
				fmt.Errorf("its handshake waited behind others for over %v", scheduler.maxWaitingTime))
			return
		}
		conn, protocol, err := t.runHandshake(ctx,
			handshake{socket: socket, scheduler: scheduler, protocols: s.protocols})
		if err != nil {
			t.logRefusal(socket.RemoteAddr(), err)
			return
		}
		// A new goroutine, because the handshake has grown this one's stack.
		handler := s.handlers[protocol]
		t.goroutines.Go(func() { handler(t.ctx, conn) })
	})
}

func (s *server) refuseSocket(socket *net.TCPConn, reason error) {
	s.transport.logRefusal(socket.RemoteAddr(), reason)
	_ = socket.Close()
}

// offersMembership looks for the channel's ALPN name in the unread ClientHello.
// The result selects only the queue: the handshake decides the channel.
func (s *server) offersMembership(socket *net.TCPConn) bool {
	length := 0
	if rawConn, err := socket.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) { // A failure recurs in the handshake.
			length, _, _ = unix.Recvfrom(int(descriptor), s.peekBuffer[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
		})
	}
	return bytes.Contains(s.peekBuffer[:max(length, 0)], []byte(getProtocolPrefix(ChannelMembership)))
}

func (t *Transport) logRefusal(address net.Addr, err error) {
	// A peer that stops, or a port check, closes its connection without a TLS alert.
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		return
	}
	t.logMutex.Lock()
	defer t.logMutex.Unlock()
	if t.ctx.Err() == nil && time.Since(t.lastRefusalTime) >= refusalLogInterval {
		t.lastRefusalTime = time.Now()
		t.options.Logger.Warn("incoming peer connection failed", "address", address, "error", err)
	}
}
