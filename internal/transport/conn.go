package transport

import (
	"net"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Conn is an authenticated connection. It is safe for concurrent use, and must be closed.
type Conn struct {
	// Conn is a *tls.Conn over stream.
	net.Conn
	stream     *stream
	socket     *net.TCPConn
	transport  *Transport
	isReleased atomic.Bool
}

// Close implements net.Conn. It never blocks, because it sends no close_notify
// alert: every channel's messages have their own framing, which shows a truncation.
func (c *Conn) Close() error {
	if !c.isReleased.Swap(true) {
		c.transport.usedBytes.Add(-connBytes)
	}
	return c.socket.Close()
}

// appendArrivedInput appends to input what can be read without a wait, until the result has about maxLength bytes.
// Only the goroutine that reads c may call it. An error recurs in the next Read.
func (c *Conn) appendArrivedInput(input []byte, maxLength int) []byte {
	c.stream.pollSocket = c.socket
	defer func() { c.stream.pollSocket = nil }()
	for err := error(nil); err == nil && len(input) < maxLength; {
		var count int
		input = slices.Grow(input, readBufferLength)
		count, err = c.Read(input[len(input):cap(input)])
		input = input[:len(input)+count]
	}
	return input
}

// hasUnacknowledgedData reports whether the peer's kernel has yet to confirm written bytes, or that is unknown.
func (c *Conn) hasUnacknowledgedData() bool { return readQueueLength(c.socket, unix.SIOCOUTQ) != 0 }

// Write implements net.Conn. Its records are short, which bounds the receiver's buffer.
func (c *Conn) Write(data []byte) (writtenLength int, err error) {
	for content := range slices.Chunk(data, sendRecordLength) {
		count, err := c.Conn.Write(content)
		writtenLength += count
		if err != nil {
			return writtenLength, err
		}
	}
	return writtenLength, nil
}
