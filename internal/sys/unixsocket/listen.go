package unixsocket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Permissions holds the mode and ownership of a socket. An ID of -1 keeps the process's own.
type Permissions struct {
	Mode            fs.FileMode
	UserID, GroupID int
}

// Listen returns the non-blocking descriptor of a listening socket at path. It
// replaces a socket on which nothing listens, and no other file. No client can
// connect before permissions apply.
func Listen(path string, permissions Permissions) (descriptor int, err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return 0, err
	}
	if err := removeStaleSocket(path); err != nil {
		return 0, err
	}
	descriptor, err = unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	err = WithAddress(path, func(address string) error {
		return unix.Bind(descriptor, &unix.SockaddrUnix{Name: address})
	})
	if err == nil {
		err = errors.Join(os.Chown(path, permissions.UserID, permissions.GroupID), os.Chmod(path, permissions.Mode))
	}
	if err == nil {
		err = unix.Listen(descriptor, unix.SOMAXCONN)
	}
	if err != nil {
		_ = unix.Close(descriptor)
		return 0, fmt.Errorf("listen on %s: %w", path, err)
	}
	return descriptor, nil
}

func removeStaleSocket(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().Type() != fs.ModeSocket:
		return fmt.Errorf("%s exists and is not a socket", path)
	}
	connection, err := Dial(context.Background(), path)
	switch {
	case err == nil:
		_ = connection.Close()
		return fmt.Errorf("another process listens on %s", path)
	case errors.Is(err, unix.ECONNREFUSED):
		return os.Remove(path)
	}
	return err
}
