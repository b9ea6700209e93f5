package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"

	"github.com/lofthouse-pictures/loftlock/internal/eventloop"
)

const (
	recordHeaderLength = 5
	// maxRecordBodyLength is the limit of RFC 8446, section 5.2.
	maxRecordBodyLength = 1<<14 + 256
	// sendRecordLength is the most plaintext that the mesh puts in one record.
	// crypto/tls keeps a receive buffer for the largest record that a connection
	// has carried, so small records keep connections small.
	sendRecordLength = 1000
)

// recordConn is the net.Conn under crypto/tls. It never hands over bytes beyond
// the current TLS record, so that crypto/tls buffers nothing between records and
// the socket can move into an event loop after the handshake. From then on Read
// and Write only copy memory.
type recordConn struct {
	net.Conn
	socket *net.TCPConn
	// isPassThrough is set on connections that never move into a loop.
	isPassThrough bool
	// connection is set once the socket is in a loop.
	connection *eventloop.Connection

	header [recordHeaderLength]byte
	// unread is the part of the current record that is in memory, and
	// socketLength the size of the part that is still in the socket.
	unread       []byte
	socketLength int
}

func (c *recordConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		switch {
		case c.connection != nil:
			return 0, syscall.EAGAIN // a temporary net.Error, after which tls.Conn stays usable
		case c.isPassThrough:
			return c.socket.Read(buffer)
		case c.socketLength > 0:
			count, err := c.socket.Read(buffer[:min(len(buffer), c.socketLength)])
			c.socketLength -= count
			return count, err
		}
		if _, err := io.ReadFull(c.socket, c.header[:]); err != nil {
			return 0, err
		}
		c.unread, c.socketLength = c.header[:], getRecordBodyLength(c.header[:])
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

func (c *recordConn) Write(data []byte) (int, error) {
	if c.connection == nil {
		return c.socket.Write(data)
	}
	c.connection.Send(data)
	return len(data), nil
}

func getRecordBodyLength(header []byte) int { return int(binary.BigEndian.Uint16(header[3:])) }

// decryptRecord decrypts the first record of data into plaintext, which must
// have maxRecordBodyLength bytes. recordLength is zero if the record is incomplete.
func (c *Conn) decryptRecord(plaintext, data []byte) (plaintextLength, recordLength int, err error) {
	if len(data) < recordHeaderLength {
		return 0, 0, nil
	}
	bodyLength := getRecordBodyLength(data)
	if bodyLength > maxRecordBodyLength {
		return 0, 0, fmt.Errorf("TLS record has %d bytes: the limit is %d", bodyLength, maxRecordBodyLength)
	}
	if recordLength = recordHeaderLength + bodyLength; len(data) < recordLength {
		return 0, 0, nil
	}
	c.records.unread = data[:recordLength]
	plaintextLength, err = c.Read(plaintext)
	if errors.Is(err, syscall.EAGAIN) { // the record held no application data
		err = nil
	}
	return plaintextLength, recordLength, err
}

// Write sends data in records of at most sendRecordLength bytes.
func (c *Conn) Write(data []byte) (writtenLength int, err error) {
	for writtenLength < len(data) && err == nil {
		var count int
		count, err = c.Conn.Write(data[writtenLength:min(len(data), writtenLength+sendRecordLength)])
		writtenLength += count
	}
	return writtenLength, err
}
