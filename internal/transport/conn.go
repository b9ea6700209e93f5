package transport

import (
	"net"
	"slices"
	"sync/atomic"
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
