package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	// A frame is a little-endian 32-bit length and that many bytes.
	frameHeaderLength = 4
	maxFrameLength    = 64 << 20
	// readBufferLength holds a renewal. It is small because a coordinator has one buffer for each member.
	readBufferLength = 1 << 10
	// maxReadAheadLength holds the renewals of over a lease, and bounds the work of one turn.
	maxReadAheadLength = 16 << 10
)

var errInvalidFrame = errors.New("invalid frame")

// readFrame returns the body of the next frame, in buffer if it fits.
func readFrame(reader io.Reader, buffer []byte, maxLength int) ([]byte, error) {
	if _, err := io.ReadFull(reader, buffer[:frameHeaderLength]); err != nil {
		return nil, err
	}
	length := int(binary.LittleEndian.Uint32(buffer))
	if length > maxLength {
		return nil, fmt.Errorf("%w: %d bytes exceed the limit of %d", errInvalidFrame, length, maxLength)
	}
	if length > len(buffer) {
		buffer = make([]byte, length)
	}
	_, err := io.ReadFull(reader, buffer[:length])
	return buffer[:length], err
}

// frameReader reads the frames of a Conn, for one goroutine.
type frameReader struct {
	conn   *Conn
	buffer []byte
	// unread is the input that appendArrivedFrames has read and not returned.
	unread []byte
}

func newFrameReader(conn *Conn) *frameReader {
	return &frameReader{conn: conn, buffer: make([]byte, readBufferLength)}
}

// Read implements io.Reader.
func (r *frameReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		r.unread = nil
		return r.conn.Read(buffer)
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// readFrame waits for the next frame. Its body is valid until the next call.
func (r *frameReader) readFrame() ([]byte, error) { return readFrame(r, r.buffer, maxFrameLength) }

// appendArrivedFrames appends the bodies of the whole frames that need no wait. It leaves any error to readFrame.
func (r *frameReader) appendArrivedFrames(bodies [][]byte) [][]byte {
	r.unread = r.conn.appendArrivedInput(r.unread, maxReadAheadLength)
	for len(r.unread) >= frameHeaderLength {
		length, rest := int(binary.LittleEndian.Uint32(r.unread)), r.unread[frameHeaderLength:]
		if length > len(rest) {
			break
		}
		bodies, r.unread = append(bodies, rest[:length]), rest[length:]
	}
	return bodies
}
