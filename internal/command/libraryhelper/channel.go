package libraryhelper

import (
	"bufio"
	"context"
	"errors"
	"io"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// channel is a socket on which one thread of the host at a time sends a request and waits for the reply.
type channel struct {
	socket blockingSocket
	input  *bufio.Reader
	output []byte

	// mutex guards the fields below. A cancellation can arrive before its request.
	mutex                        sync.Mutex
	requestCount, canceledNumber uint64
	cancel                       context.CancelFunc
}

// blockingSocket is read without the runtime's poller, so that a request wakes the thread that executes it.
type blockingSocket int

func (s blockingSocket) Read(buffer []byte) (int, error) {
	for {
		switch length, err := unix.Read(int(s), buffer); {
		case length > 0:
			return length, nil
		case !errors.Is(err, unix.EINTR):
			return 0, io.EOF
		}
	}
}

func newChannel(descriptor int) *channel {
	return &channel{socket: blockingSocket(descriptor), input: bufio.NewReader(blockingSocket(descriptor))}
}

// readRequest returns false at the end of the channel.
func (c *channel) readRequest() (next request, isRead bool) {
	header, err := c.input.Peek(requestLength)
	if err != nil {
		return next, false
	}
	next = decodeRequest(header)
	_, _ = c.input.Discard(requestLength) // The bytes are buffered.
	if next.payloadLength > maxPayloadLength {
		return next, false
	}
	var payload strings.Builder
	payload.Grow(int(next.payloadLength))
	for payload.Len() < int(next.payloadLength) {
		part, err := c.input.Peek(min(int(next.payloadLength)-payload.Len(), c.input.Size()))
		if err != nil {
			return next, false
		}
		payload.Write(part)
		_, _ = c.input.Discard(len(part))
	}
	next.payload = payload.String()
	return next, true
}

// startRequest returns the context of next. It has no Done channel unless it needs one, which saves pathlock a goroutine for each call.
func (c *channel) startRequest(next *request) (ctx context.Context, cancel context.CancelFunc) {
	ctx, cancel = context.Background(), func() {}
	if next.deadline != noDeadline {
		ctx, cancel = context.WithTimeout(ctx, next.deadline-boottime.Now())
	} else if next.hasFlag(flagCancelable) {
		ctx, cancel = context.WithCancel(ctx)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestCount++
	if c.cancel = cancel; c.canceledNumber == c.requestCount {
		cancel()
	}
	return ctx, cancel
}

func (c *channel) cancelRequest(number uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.canceledNumber = number; number == c.requestCount {
		c.cancel()
	}
}

// sendReply returns false if the host no longer waits for reply. A reply always fits into the socket, and arrives whole.
func (c *channel) sendReply(reply message) bool {
	c.output = reply.append(c.output[:0])
	return unix.Sendto(int(c.socket), c.output, unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT, nil) == nil
}
