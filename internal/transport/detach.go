package transport

import (
	"context"
	"io"

	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

// detachedConn is a connection on its way from a goroutine to the loop.
type detachedConn struct {
	// plaintext is the *tls.Conn over stream. It may hold input that it has read ahead.
	plaintext  io.ReadWriter
	stream     *stream
	descriptor int
}

// detachConn runs exchange, which may block on conn, and then takes the socket
// from the Go runtime. It closes conn in any case.
func detachConn(ctx context.Context, conn *Conn, exchange func() error) (*detachedConn, error) {
	ctx, cancel := context.WithTimeout(ctx, lockAndAdminLimits.timeout)
	defer cancel()
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := exchange(); err != nil {
		return nil, err
	}
	descriptor, err := eventloop.TakeDescriptor(conn.socket)
	if err != nil {
		return nil, err
	}
	return &detachedConn{plaintext: conn.Conn, stream: conn.stream, descriptor: descriptor}, nil
}
