package eventloop

import (
	"io"

	"golang.org/x/sys/unix"
)

// Handler receives the events of one Connection during Loop.Dispatch. It may
// write to or close any connection.
type Handler interface {
	// HandleInput processes a prefix of data and returns its length. The rest is passed again
	// with the next input. A handler that leaves a complete message must pause the connection,
	// and continues with Connection.ReadInput. data is valid only during the call.
	HandleInput(data []byte) (consumedLength int)
	// HandleWritable is called after NotifyWritable, once all output is sent.
	HandleWritable()
	// HandleClose reports that the other side ended the connection, after all
	// of its input. err is io.EOF for an orderly end. The connection is closed.
	HandleClose(err error)
}

// SocketHandler is an optional interface of a Handler.
type SocketHandler interface {
	// PrepareClose precedes HandleClose. It may duplicate descriptor, which is valid during the call.
	PrepareClose(descriptor int)
}

// Options configures a Connection.
type Options struct {
	// ReadLength is the most input that is read in one loop iteration.
	ReadLength int
	// MaxBacklog suspends reading while the socket has refused more than this
	// many bytes of output. Zero never suspends it.
	MaxBacklog int
	// IsLimited subjects the connection to Loop.SetBufferLimit.
	IsLimited bool
}

// ClientOptions suits a local client: a read is a few hundred requests, and a
// client that does not read its replies holds little memory.
var ClientOptions = Options{ReadLength: 16 << 10, MaxBacklog: 4 << 10, IsLimited: true}

// SendCapacity is the output that a writable Unix socket takes at once. Linux
// reports one as writable while three quarters of its 208 KiB are free.
const SendCapacity = 128 << 10

const inputEvents = unix.EPOLLIN | unix.EPOLLRDHUP

// Connection is a buffered stream socket.
type Connection struct {
	loop       *Loop
	handler    Handler
	options    Options
	descriptor int
	events     uint32
	// sendCapacity is SendCapacity until LimitSendBuffer.
	sendCapacity int32

	input, output byteQueue
	// inputOffset and outputOffset count the bytes received and sent.
	inputOffset, outputOffset uint64
	rings                     *connectionRings // nil unless AttachRings has succeeded

	isDirty       bool
	isBlocked     bool // the socket is full
	isPaused      bool
	needsWritable bool
	// hasIncompleteInput says that the socket is readable, but holds no complete message.
	hasIncompleteInput bool
	hasHungUp          bool
	// isOutputBroken discards output. The input may still hold the other side's last messages.
	isOutputBroken bool
	isClosed       bool
}

// Attach takes ownership of the stream socket descriptor, also on failure.
func (l *Loop) Attach(descriptor int, handler Handler, options Options) (*Connection, error) {
	connection := &Connection{loop: l, handler: handler, options: options, descriptor: descriptor, events: inputEvents, sendCapacity: SendCapacity}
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

// SendAndFlush is Send followed by Flush. It copies only what the socket does not take at once.
func (c *Connection) SendAndFlush(data []byte) {
	if c.output.length == 0 && !c.IsBlocked() {
		count, _ := sendBytes(c.descriptor, data) // Flush gets any error again.
		c.recordSocketWrite(count)
		if data = data[count:]; len(data) == 0 {
			return
		}
	}
	c.Send(data)
	c.Flush()
}

// IsBlocked reports whether the socket is full, or accepts no more output at all.
func (c *Connection) IsBlocked() bool { return c.isBlocked || c.isOutputBroken }

// HasSendCapacity reports whether Flush would leave nothing behind after a Send of length bytes.
func (c *Connection) HasSendCapacity(length int) bool {
	if length > int(c.sendCapacity) {
		return false
	}
	c.Flush()
	return !c.IsBlocked() && isWritable(c.descriptor)
}

// LimitSendBuffer lowers the kernel's memory for the unread output of a Unix socket to limitBytes, or to its minimum.
func (c *Connection) LimitSendBuffer(limitBytes int64) {
	const minBytes, defaultBytes = 4608, 208 << 10
	limitBytes = max(limitBytes, minBytes)
	// Linux doubles the value.
	if limitBytes < defaultBytes && unix.SetsockoptInt(c.descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, int(limitBytes/2)) == nil {
		c.sendCapacity = int32(limitBytes * SendCapacity / defaultBytes)
	}
}

// SetReadLength replaces Options.ReadLength. A length above MaxReadLength enlarges the loop's buffer permanently.
func (c *Connection) SetReadLength(length int) {
	if c.options.ReadLength = length; length > len(c.loop.readBuffer) {
		c.loop.readBuffer = make([]byte, length)
	}
}

// HasUnreadOutput reports whether the other side of a Unix socket has yet to read some of what was sent.
func (c *Connection) HasUnreadOutput() bool {
	length, err := unix.IoctlGetInt(c.descriptor, unix.SIOCOUTQ)
	return err == nil && length > 0 || c.rings != nil && c.rings.Output.HasUnreadBytes()
}

// GetOutputLength returns the number of bytes that wait to be sent.
func (c *Connection) GetOutputLength() int { return c.output.length }

// HasHungUp reports whether the other side has ended its output. Some of it may still be unread.
func (c *Connection) HasHungUp() bool { return c.hasHungUp }

// CloseOutput discards all present and future output. The other side reads what was sent, and then the end of file.
func (c *Connection) CloseOutput() {
	if !c.isClosed {
		c.breakOutput()
		c.markDirty()
		_ = unix.Shutdown(c.descriptor, unix.SHUT_WR) // It fails only if the other side has closed.
	}
}

// NotifyWritable asks for one call of HandleWritable in a later iteration.
func (c *Connection) NotifyWritable() {
	c.needsWritable = !c.isOutputBroken
	c.markDirty()
}

// SetPaused suspends or resumes reading. A connection that the other side has
// closed is read to its end regardless.
func (c *Connection) SetPaused(isPaused bool) {
	if c.isPaused != isPaused {
		c.isPaused = isPaused
		c.markDirty()
	}
}

// Close sends as much output as the socket takes at once and closes it. The
// handler is not called again.
func (c *Connection) Close() {
	if c.isClosed {
		return
	}
	c.sendOutput()
	c.isClosed = true
	c.releaseRings()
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
	if events := c.selectEvents(); events != c.events {
		c.events = events
		c.loop.modifySource(c.descriptor, events)
	}
}

func (c *Connection) selectEvents() (events uint32) {
	if c.isBlocked || c.needsWritable {
		events = unix.EPOLLOUT
	}
	switch {
	case c.isPaused || c.IsBacklogged():
		return events
	case !c.hasIncompleteInput || !c.isAboveLimit():
		return events | inputEvents
	case events == 0:
		return inputEvents | unix.EPOLLET // Only further input is of interest.
	}
	return events
}

func (c *Connection) isAboveLimit() bool {
	return c.options.IsLimited && c.loop.GetBufferBytes() > c.loop.bufferLimitBytes
}

// IsBacklogged reports whether reading is suspended until the other side reads.
func (c *Connection) IsBacklogged() bool {
	return c.isBlocked && (c.isAboveLimit() || c.options.MaxBacklog > 0 && c.output.length > c.options.MaxBacklog)
}

func (c *Connection) markDirty() {
	if !c.isDirty {
		c.isDirty = true
		c.loop.dirtyConnections = append(c.loop.dirtyConnections, c)
	}
}

func (c *Connection) sendOutput() {
	length := c.output.length
	if length == 0 || c.tryWriteRing() {
		c.isBlocked = false
		return
	}
	errno := c.output.sendBytes(&c.loop.pool, c.descriptor)
	c.recordSocketWrite(length - c.output.length)
	switch errno {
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
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.hasHungUp = true
	}
	if events&^unix.EPOLLOUT != 0 {
		c.ReadInput()
		c.openRing()
	}
}

// ReadInput reads at most once, even if the connection is paused, and passes all unconsumed input to
// the handler. It does nothing if the connection IsBacklogged. It must not be called by a Handler.
func (c *Connection) ReadInput() {
	if c.closeRing(); c.isClosed {
		return
	}
	isPeeking := c.isAboveLimit()
	if isPeeking && !c.isOutputBroken && !c.HasSendCapacity(0) {
		c.isBlocked = true
		c.markDirty()
	}
	if c.IsBacklogged() && !c.hasHungUp {
		return
	}
	buffer, pool := c.loop.readBuffer[:c.options.ReadLength], &c.loop.pool
	if isPeeking || c.input.length >= len(buffer) {
		buffer = buffer[:max(len(buffer), MaxUnconsumedLength)]
	}
	var flags uintptr
	if isPeeking {
		flags = unix.MSG_PEEK
	}
	offset := c.input.moveBytes(pool, buffer)
	if c.isPaused && offset > 0 && !c.hasHungUp {
		buffer = buffer[:offset] // The handler has enough for now.
	}
	count, err := c.receive(buffer[offset:], flags)
	consumedLength, end := 0, offset+count
	if end > 0 {
		consumedLength = c.handler.HandleInput(buffer[:end])
	}
	if c.isClosed {
		return
	}
	isHandlerBehind := c.isPaused && consumedLength < end
	c.hasIncompleteInput = isPeeking && count > 0 && consumedLength == 0 && !isHandlerBehind
	if c.hasIncompleteInput && c.hasHungUp {
		err = io.EOF
	}
	if isPeeking {
		end = max(offset, consumedLength)
		_, _ = c.receive(buffer[offset:end], 0) // These bytes are in the socket.
	}
	c.input.appendBytes(pool, buffer[consumedLength:end])
	c.markDirty()
	if err != nil && !isHandlerBehind {
		if handler, needsSocket := c.handler.(SocketHandler); needsSocket {
			handler.PrepareClose(c.descriptor)
		}
		c.Close()
		c.handler.HandleClose(err)
	}
}

// receive returns an error only if the input has ended.
func (c *Connection) receive(buffer []byte, flags uintptr) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	switch count, errno := receiveBytes(c.descriptor, buffer, flags); {
	case count > 0 || errno == unix.EAGAIN || errno == unix.EINTR:
		if flags&unix.MSG_PEEK == 0 {
			c.inputOffset += uint64(count)
		}
		return count, nil
	case errno == 0:
		return 0, io.EOF
	default:
		return 0, errno
	}
}
