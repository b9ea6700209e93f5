package unixsocket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// backlogRetryDelay is the wait after a connect that found the listen queue full.
const backlogRetryDelay = 5 * time.Millisecond

// Create returns the descriptor of a new non-blocking stream socket that is closed on exec.
func Create() (int, error) {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	return descriptor, os.NewSyscallError("socket", err)
}

// ConnectToDaemon connects a socket like that of Create to the daemon at path, waiting
// while its listen queue is full. The calling process becomes the peer that the
// daemon sees. It closes descriptor; the connection has its own.
func ConnectToDaemon(ctx context.Context, descriptor int, path string) (net.Conn, error) {
	file := os.NewFile(uintptr(descriptor), path)
	defer func() { _ = file.Close() }()
	err := WithAddress(path, func(address string) error {
		for {
			if err := unix.Connect(descriptor, &unix.SockaddrUnix{Name: address}); !errors.Is(err, unix.EAGAIN) {
				return err
			}
			select {
			case <-time.After(backlogRetryDelay):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	var hint string
	switch {
	case err == nil:
		return net.FileConn(file)
	case errors.Is(err, unix.ENOENT):
		hint = " (start the daemon, or name its socket with --socket or LOFTLOCK_SOCKET)"
	case errors.Is(err, unix.ECONNREFUSED):
		hint = " (no daemon listens on it)"
	case errors.Is(err, unix.EACCES):
		hint = " (only the socket's owner and group may connect)"
	}
	return nil, fmt.Errorf("cannot connect to the daemon at socket %q: %w%s", path, err, hint)
}
