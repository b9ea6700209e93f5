package unixsocket

import (
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/ring"
)

// The methods of this file follow the rules of TryRead. They need a DirectConn that has carried all bytes of its socket.

// checksPerClockRead keeps the clock from delaying the detection of input.
const checksPerClockRead = 256

// directRings is the state of a DirectConn's shared-memory rings.
type directRings struct {
	// mutex lets the reader replace pair beside the writer. Both use pair only in a callback, which Close waits for.
	mutex sync.Mutex
	pair  *ring.Pair
	// isExpected says that the input may carry the descriptor of a ring.Pair.
	isExpected bool

	// These are the callbacks for syscall.RawConn, with an argument and the results, so that no call allocates.
	open, spin       func(epoll uintptr)
	timeout          time.Duration
	isOpen, timedOut bool
	readError        error
}

func (r *directRings) replacePair(pair *ring.Pair) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pair != nil {
		r.pair.Unmap()
	}
	r.pair = pair
}

// tryWrite reports whether the ring has taken data, which starts at offset of the stream.
func (r *directRings) tryWrite(data []byte, offset uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pair != nil && r.pair.Output.TryWrite(data, offset)
}

// ExpectRings selects whether a descriptor in the input is mapped as the connection's rings, or discarded.
func (c *DirectConn) ExpectRings(isExpected bool) { c.rings.isExpected = isExpected }

// receiveInput returns false if the socket is not ready.
func (c *DirectConn) receiveInput() bool {
	d := &c.input
	if !c.rings.isExpected {
		return d.transferBytes(unix.SYS_RECVFROM, c.socket)
	}
	control := make([]byte, unix.CmsgSpace(4))
	length, controlLength, _, _, err := unix.Recvmsg(c.socket, d.buffer, control, unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
	errno, _ := err.(syscall.Errno) //nolint:errorlint // Recvmsg does not wrap it.
	if errno == 0 {
		c.mapRings(control[:controlLength])
	}
	return d.storeResult(length, errno)
}

// mapRings maps and closes the descriptors in control. After a failure the connection continues on the socket alone.
func (c *DirectConn) mapRings(control []byte) {
	messages, _ := unix.ParseSocketControlMessage(control)
	for index := range messages {
		descriptors, _ := unix.ParseUnixRights(&messages[index])
		for _, descriptor := range descriptors {
			if pair, err := ring.MapPair(descriptor); err == nil {
				c.rings.replacePair(pair)
			}
			_ = unix.Close(descriptor) // The mapping remains.
		}
	}
}

// OpenInputRing lets the other side write to the ring, and must then be followed by ReadInputRing.
// It returns false if the connection has no rings, or if they are revoked.
func (c *DirectConn) OpenInputRing() bool {
	return c.input.epoll.Control(c.rings.open) == nil && c.rings.isOpen
}

func (c *DirectConn) openRing(uintptr) {
	r := &c.rings
	if r.pair != nil && r.pair.Output.IsRevoked() {
		r.replacePair(nil)
	}
	if r.isOpen = r.pair != nil; r.isOpen {
		r.pair.Input.Open(c.input.offset)
	}
}

// ReadInputRing spins until the ring or the socket has input, for at most timeout. It then closes the ring, and moves
// its bytes into buffer, which has room for ring.Capacity.
func (c *DirectConn) ReadInputRing(buffer []byte, timeout time.Duration) (length int, timedOut bool, err error) {
	c.input.buffer, c.rings.timeout = buffer, timeout
	if err := c.input.epoll.Control(c.rings.spin); err != nil {
		return 0, false, err
	}
	return c.input.length, c.rings.timedOut, c.rings.readError
}

func (c *DirectConn) spinOnRing(uintptr) {
	r, d := &c.rings, &c.input
	input, startTime := r.pair.Input, time.Now()
	r.timedOut = false
	for checkCount := 1; !r.timedOut && !input.HasChanged(d.offset) && !input.HasSocketInput(d.offset); checkCount++ {
		if checkCount%checksPerClockRead != 0 {
			continue
		}
		if input.ShouldYield() {
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // cannot fail
		}
		r.timedOut = time.Since(startTime) > r.timeout
	}
	input.Close()
	d.length, r.readError = input.Read(d.buffer, d.offset)
	d.offset += uint64(d.length)
}
