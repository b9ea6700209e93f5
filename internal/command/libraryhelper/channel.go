package libraryhelper

import (
	"bufio"
	"context"
	"os"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// channel is a socket on which one thread of the host at a time sends a request and waits for the reply.
type channel struct {
	socket      *blockingSocket
	policy      spinPolicy
	requestTime time.Duration // the arrival of the last request
	input       *bufio.Reader
	output      []byte

	// mutex guards the fields below. A cancellation can arrive before its request.
	mutex                        sync.Mutex
	requestCount, canceledNumber uint64
	cancel                       context.CancelFunc
}

// maxThreadedChannelCount bounds the threads that wait for requests. Each takes address space and counts against the job's limit of tasks.
const maxThreadedChannelCount = 16

// blockingSocket is read without the runtime's poller if it has a thread, so that a request wakes the thread that executes it.
type blockingSocket struct {
	descriptor int
	// file owns descriptor, and uses the poller if that is nonblocking.
	file *os.File
	// shouldSpin makes the next Read poll first, and hasSpinTimedOut is the outcome.
	shouldSpin, hasSpinTimedOut bool
}

func (s *blockingSocket) Read(buffer []byte) (int, error) {
	for startTime := boottime.Now(); s.shouldSpin; {
		length := s.transferBytes(unix.SYS_RECVFROM, buffer)
		s.hasSpinTimedOut = boottime.Now()-startTime > spinTimeout
		if s.shouldSpin = length < 0 && !s.hasSpinTimedOut; length > 0 {
			return length, nil
		}
	}
	return s.file.Read(buffer)
}

// transferBytes does not block, so it bypasses the scheduler, whose monitor thread it would wake. It returns -1 after an error.
func (s *blockingSocket) transferBytes(trap uintptr, buffer []byte) int {
	//nolint:gosec // The kernel accesses only buffer.
	length, _, _ := unix.RawSyscall6(trap, uintptr(s.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)),
		unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	return int(length)
}

func newChannel(descriptor int, hasThread bool) *channel {
	_ = unix.SetNonblock(descriptor, !hasThread) // It cannot fail for an open socket.
	socket := &blockingSocket{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "channel")}
	return &channel{socket: socket, input: bufio.NewReader(socket)}
}

// readRequest returns false at the end of the channel.
func (c *channel) readRequest() (next request, isRead bool) {
	hasSpun := c.socket.shouldSpin
	header, err := c.input.Peek(requestLength)
	if err != nil {
		return next, false
	}
	if next, c.requestTime = decodeRequest(header), boottime.Now(); hasSpun || next.hasFlag(flagSpinTimedOut) {
		c.policy.recordSpins(hasSpun && c.socket.hasSpinTimedOut || next.hasFlag(flagSpinTimedOut))
	}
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

// sendReply returns false if the host no longer waits for reply. For isLocal, see spinPolicy.finishCall.
// A reply always fits into the socket, and arrives whole.
func (c *channel) sendReply(reply message, isLocal bool) bool {
	if c.socket.shouldSpin = c.policy.finishCall(c.requestTime, boottime.Now(), isLocal); c.socket.shouldSpin {
		reply.messageType |= replySpin
	}
	c.output = reply.append(c.output[:0])
	return c.socket.transferBytes(unix.SYS_SENDTO, c.output) > 0
}
