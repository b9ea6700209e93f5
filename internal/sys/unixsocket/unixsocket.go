// Package unixsocket reaches Unix sockets whose paths may be longer than the
// 107 bytes of a socket address.
package unixsocket

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// DefaultPath is the daemon's socket in a default installation.
const DefaultPath = "/run/loftlock/loftlock.sock"

const maxAddressLength = len(unix.RawSockaddrUnix{}.Path) - 1

// WithAddress calls use with a socket address that names path during the call.
func WithAddress(path string, use func(address string) error) error {
	if len(path) <= maxAddressLength {
		return use(path)
	}
	directory := filepath.Dir(path)
	descriptor, err := unix.Open(directory, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return &fs.PathError{Op: "open", Path: directory, Err: err}
	}
	defer func() { _ = unix.Close(descriptor) }()
	return use("/proc/self/fd/" + strconv.Itoa(descriptor) + "/" + filepath.Base(path))
}

// Dial connects to the stream socket at path.
func Dial(ctx context.Context, path string) (connection *net.UnixConn, err error) {
	err = WithAddress(path, func(address string) error {
		connection, err = new(net.Dialer).DialUnix(ctx, "unix", nil, &net.UnixAddr{Net: "unix", Name: address})
		return err
	})
	if dialError, ok := errors.AsType[*net.OpError](err); ok {
		dialError.Addr = &net.UnixAddr{Net: "unix", Name: path}
	}
	return connection, err
}
