package transport

import "encoding/binary"

// A TLS record's header ends with the length of its body.
const (
	recordHeaderLength = 5
	recordLengthOffset = 3
)

// recordCounter counts the complete TLS records that crypto/tls has read from its stream. Without
// one, a call of tls.Conn.Read that finds no new input would only allocate and fail.
type recordCounter struct {
	// completeCount is at least the number of complete records that crypto/tls has not returned.
	completeCount int

	header          [recordHeaderLength]byte
	headerLength    int
	remainingLength int
}

func (c *recordCounter) countRecords(data []byte) {
	for len(data) > 0 {
		if c.headerLength < recordHeaderLength {
			length := copy(c.header[c.headerLength:], data)
			if data, c.headerLength = data[length:], c.headerLength+length; c.headerLength < recordHeaderLength {
				return
			}
			c.remainingLength = int(binary.BigEndian.Uint16(c.header[recordLengthOffset:]))
		}
		length := min(c.remainingLength, len(data))
		if data, c.remainingLength = data[length:], c.remainingLength-length; c.remainingLength == 0 {
			c.headerLength = 0
			c.completeCount++
		}
	}
}
