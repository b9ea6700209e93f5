package transport

import (
	"context"
	"errors"
	"net"

	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

// detachedConn is a connection on its way from a goroutine to the loop.
type detachedConn struct {
	records    recordLayer
	descriptor int
}

// detachConn runs exchange, which may block on conn, and then takes the socket
// from the Go runtime. It closes conn on failure.
func detachConn(ctx context.Context, conn *Conn, exchange func() error) (*detachedConn, error) {
	ctx, cancel := context.WithTimeout(ctx, lockAndAdminLimits.timeout)
	defer cancel()
	socket, _ := conn.Conn.(*net.TCPConn)
	defer conn.releaseCharge()
	defer socket.Close()
	conn.isDetaching = true
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if err := exchange(); err != nil {
		return nil, err
	}
	if len(conn.unread) > 0 || len(conn.partialRecord) > 0 || conn.readError != nil {
		return nil, errors.Join(errors.New("more input follows the hello or its answer"), conn.readError)
	}
	descriptor, err := eventloop.TakeDescriptor(socket)
	if err != nil {
		return nil, err
	}
	return &detachedConn{records: conn.records, descriptor: descriptor}, nil
}
