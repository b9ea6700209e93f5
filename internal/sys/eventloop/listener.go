package eventloop

import (
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sys/unix"
)

// acceptRetryDelay is the pause after accept fails for lack of descriptors or memory.
const acceptRetryDelay = 250 * time.Millisecond

// Listener accepts connections during Loop.Dispatch.
type Listener struct {
	loop             *Loop
	descriptor       int
	logger           *slog.Logger
	handleConnection func(descriptor int)
	isClosed         bool
}

// Listen takes ownership of the non-blocking listening socket descriptor, also
// on failure. handleConnection takes ownership of each accepted descriptor.
func (l *Loop) Listen(descriptor int, logger *slog.Logger, handleConnection func(descriptor int)) (*Listener, error) {
	listener := &Listener{loop: l, descriptor: descriptor, logger: logger, handleConnection: handleConnection}
	if err := l.addSource(descriptor, unix.EPOLLIN, listener.acceptConnection); err != nil {
		CloseDescriptor(descriptor)
		return nil, err
	}
	return listener, nil
}

// Close closes the listening socket.
func (l *Listener) Close() {
	if !l.isClosed {
		l.isClosed = true
		l.loop.closeSource(l.descriptor)
	}
}

func (l *Listener) acceptConnection(uint32) {
	descriptor, _, err := unix.Accept4(l.descriptor, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
	switch {
	case err == nil:
		l.handleConnection(descriptor)
	case !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ECONNABORTED):
		l.logger.Warn("cannot accept a connection", "error", err, "retry_delay", acceptRetryDelay)
		l.loop.modifySource(l.descriptor, 0)
		l.loop.PostAfter(acceptRetryDelay, func() {
			if !l.isClosed {
				l.loop.modifySource(l.descriptor, unix.EPOLLIN)
			}
		})
	}
}
