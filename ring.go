package loftlock

import (
	"context"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/sharedring"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// ringVariable, if set to 1, makes Dial ask for shared-memory rings. They save a pipelining client's
// daemon some system calls, but slow a synchronous client down; see journal/kernel-time.md.
const ringVariable = "LOFTLOCK_RING"

// ringConnection carries the client protocol through shared memory.
type ringConnection struct {
	ring        *sharedring.Pair
	socket      *unixsocket.DirectConn
	wakeupMutex sync.Mutex
	// woken passes the daemon's wake-ups from Read to Write. It is closed when the socket ends.
	woken     chan struct{}
	readError error
}

// requestRing returns a ringConnection over socket, or socket if the daemon declines. It closes socket on an error.
func requestRing(ctx context.Context, socket *net.UnixConn) (io.ReadWriteCloser, error) {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	answer, control := make([]byte, 1), make([]byte, unix.CmsgSpace(4))
	_, writeError := socket.Write((&wire.Request{Type: wire.RequestRing}).Append(nil))
	_, controlLength, _, _, err := socket.ReadMsgUnix(answer, control)
	if err = errors.Join(writeError, err); err != nil || answer[0] != 0 {
		return nil, errors.Join(errors.ErrUnsupported, err, socket.Close())
	}
	messages, _ := unix.ParseSocketControlMessage(control[:controlLength])
	if len(messages) == 0 {
		return socket, nil
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	c := &ringConnection{woken: make(chan struct{}, 1)}
	c.ring, err = sharedring.Open(descriptors[0])
	if err = errors.Join(err, unix.Close(descriptors[0])); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	runtime.AddCleanup(c, func(ring *sharedring.Pair) { _ = ring.Close() }, c.ring)
	c.socket, err = unixsocket.NewDirectConn(socket)
	return c, err
}

func (c *ringConnection) wakeDaemon() {
	c.wakeupMutex.Lock()
	defer c.wakeupMutex.Unlock()
	c.socket.TryWrite(aliasBytes("\x00")) // A full socket already holds a wake-up.
}

func (c *ringConnection) Read(buffer []byte) (int, error) {
	defer runtime.KeepAlive(c)
	for !c.ring.HasInput() {
		if c.readError != nil {
			return 0, c.readError
		}
		if c.ring.RequestWakeup(); c.ring.HasInput() {
			break
		}
		if _, c.readError = c.socket.Read(buffer); c.readError != nil {
			close(c.woken)
		} else if len(c.woken) == 0 {
			c.woken <- struct{}{}
		}
	}
	length, err := c.ring.Peek(buffer)
	if c.ring.Discard(length) {
		c.wakeDaemon()
	}
	return length, err
}

func (c *ringConnection) TryWrite(data []byte) int {
	defer runtime.KeepAlive(c)
	length, _ := c.ring.Write(data) // The daemon closes a corrupt ring.
	if c.ring.TakeWakeupRequest() {
		c.wakeDaemon()
	}
	return length
}

func (c *ringConnection) Write(data []byte) (length int, err error) {
	for length = c.TryWrite(data); length < len(data); length += c.TryWrite(data[length:]) {
		if _, isOpen := <-c.woken; !isOpen {
			return length, io.ErrClosedPipe
		}
	}
	return length, nil
}

func (c *ringConnection) Close() error { return c.socket.Close() }
