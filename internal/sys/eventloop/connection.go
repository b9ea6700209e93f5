package eventloop

import (
	"fmt"
	"io"

	"golang.org/x/sys/unix"
)

// Handler receives the events of one Connection during Loop.Dispatch. It may
// write to or close any connection.
type Handler interface {
	// HandleInput processes a prefix of data and returns its length. The rest,
	// at most MaxUnconsumedLength bytes, is passed again with the next input.
	// data is valid only during the call.
	HandleInput(data []byte) (consumedLength int)
	// HandleWritable is called after NotifyWritable, once all output is sent.
	HandleWritable()
	// HandleClose reports that the other side ended the connection, after all
	// of its input. err is io.EOF for an orderly end. The connection is closed.
	HandleClose(err error)
}

// Options configures a Connection.
type Options struct {
	// ReadLength is the most input that is read in one loop iteration.
	ReadLength int
	// MaxBacklog suspends reading while the socket has refused more than this
	// many bytes of output. Zero never suspends it.
	MaxBacklog int
}

// ClientOptions suits a local client: a read is a few hundred requests, and a
// client that does not read its replies holds little memory.
var ClientOptions = Options{ReadLength: 16 << 10, MaxBacklog: chunkSize}

// Connection is a buffered stream socket.
type Connection struct {
	loop       *Loop
	handler    Handler
	options    Options
	descriptor int
	events     uint32

	input, output byteQueue

	isDirty       bool
	isBlocked     bool // the last send left output behind
	isPaused      bool
	needsWritable bool
	// isOutputBroken discards output. The input may still hold the other side's last messages.
	isOutputBroken bool
	isClosed       bool
}

// Attach takes ownership of the stream socket descriptor, also on failure.
func (l *Loop) Attach(descriptor int, handler Handler, options Options) (*Connection, error) {
	connection := &Connection{loop: l, handler: handler, options: options, descriptor: descriptor, events: unix.EPOLLIN}
	if err := l.addSource(descriptor, connection.events, connection.handleEvents); err != nil {
		CloseDescriptor(descriptor)
		return nil, err
	}
	return connection, nil
}

// Send queues a copy of data for the next Loop.Flush.
func (c *Connection) Send(data []byte) {
	if !c.isOutputBroken {
		c.output.appendBytes(&c.loop.pool, data)
		c.markDirty()
	}
}

// IsBlocked reports whether the socket has refused output that is still queued,
// or accepts no more at all.
func (c *Connection) IsBlocked() bool { return c.isBlocked || c.isOutputBroken }

// NotifyWritable asks for one call of HandleWritable in a later iteration.
func (c *Connection) NotifyWritable() {
	c.needsWritable = !c.isOutputBroken
	c.markDirty()
}

// SetPaused suspends or resumes reading. A connection that the other side has
// closed is read to its end regardless.
func (c *Connection) SetPaused(isPaused bool) {
	c.isPaused = isPaused
	c.markDirty()
}

// Close sends as much output as the socket takes at once and closes it. The
// handler is not called again.
func (c *Connection) Close() {
	if c.isClosed {
		return
	}
	c.sendOutput()
	c.isClosed = true
	c.breakOutput()
	c.input.discardBytes(&c.loop.pool, c.input.length)
	c.loop.closeSource(c.descriptor)
}

// Flush sends the output without waiting for Loop.Flush.
func (c *Connection) Flush() {
	if c.isClosed {
		return
	}
	if !c.isBlocked {
		c.sendOutput()
	}
	var events uint32
	if !c.isPaused && (c.options.MaxBacklog == 0 || c.output.length <= c.options.MaxBacklog) {
		events |= unix.EPOLLIN
	}
	if c.isBlocked || c.needsWritable {
		events |= unix.EPOLLOUT
	}
	if events != c.events {
		c.events = events
		c.loop.modifySource(c.descriptor, events)
	}
}

func (c *Connection) markDirty() {
	if !c.isDirty {
		c.isDirty = true
		c.loop.dirtyConnections = append(c.loop.dirtyConnections, c)
	}
}

func (c *Connection) sendOutput() {
	if c.output.length == 0 {
		return
	}
	switch c.output.sendBytes(&c.loop.pool, c.descriptor) {
	case 0, unix.EAGAIN, unix.EINTR, unix.ENOBUFS, unix.ENOMEM:
		c.isBlocked = c.output.length > 0
	default:
		c.breakOutput()
	}
}

func (c *Connection) breakOutput() {
	c.isOutputBroken, c.isBlocked, c.needsWritable = true, false, false
	c.output.discardBytes(&c.loop.pool, c.output.length)
}

func (c *Connection) handleEvents(events uint32) {
	if events&unix.EPOLLOUT != 0 {
		c.markDirty()
		if c.isBlocked {
			c.sendOutput()
		}
		if c.needsWritable && !c.isBlocked {
			c.needsWritable = false
			c.handler.HandleWritable()
		}
	}
	if events&^unix.EPOLLOUT != 0 && !c.isClosed {
		c.readInput()
	}
}

// readInput reads once. Epoll is level-triggered, so it reports what is left.
func (c *Connection) readInput() {
	buffer, pool := c.loop.readBuffer, &c.loop.pool
	offset := c.input.moveBytes(pool, buffer)
	count, errno := receiveBytes(c.descriptor, buffer[offset:offset+c.options.ReadLength])
	data := buffer[:offset+count]
	switch {
	case count > 0:
		data = data[c.handler.HandleInput(data):]
	case errno == 0:
		c.Close()
		c.handler.HandleClose(io.EOF)
	case errno != unix.EAGAIN && errno != unix.EINTR:
		c.Close()
		c.handler.HandleClose(errno)
	}
	if c.isClosed {
		return
	}
	if len(data) > MaxUnconsumedLength {
		panic(fmt.Sprintf("handler left %d bytes unconsumed: the limit is %d", len(data), MaxUnconsumedLength))
	}
	c.input.appendBytes(pool, data)
}
