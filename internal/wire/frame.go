package wire

import (
	"encoding/binary"
	"fmt"
)

// The client protocol versions that this release speaks.
const (
	MinClientVersion = 1
	MaxClientVersion = 6

	// clockVersion is the first version whose EventWelcome has a Clock.
	clockVersion = 2
	// ReplayVersion is the first version whose sessions can outlast their daemon.
	ReplayVersion = 3
	// LabelVersion is the first version whose lock requests can have labels.
	LabelVersion = 5
	// RingVersion is the first version with RequestRings.
	RingVersion = 6
	// timeoutVersion is the first version whose EventWelcome has the daemon's failure_timeout.
	timeoutVersion = 4
	// fencingVersion is the first version whose EventWelcome has IsFencedByLease.
	fencingVersion = 5
	// TreeVersion is the first version of which all clients take the intention locks of their paths.
	TreeVersion = 5
	// RetiredClientVersion is refused, since its only clients miss other clients' locks on hard links.
	RetiredClientVersion = 3
)

// The limits of a client frame.
const (
	// MaxRequestFrameLength and MaxEventFrameLength are the largest frame
	// bodies that a client and a daemon may send.
	MaxRequestFrameLength = 16 << 10
	MaxEventFrameLength   = 64 << 20

	// FrameHeaderLength is the size of the length prefix of a client frame.
	FrameHeaderLength = 4
)

// SplitFrame returns the body of the first client frame in data and the bytes
// after it. body is nil if the frame is incomplete.
func SplitFrame(data []byte, maxLength int) (body, rest []byte, err error) {
	if len(data) < FrameHeaderLength {
		return nil, data, nil
	}
	length := int64(binary.LittleEndian.Uint32(data))
	if length == 0 || length > int64(maxLength) {
		return nil, data, fmt.Errorf("%w: frame length %d is outside 1 to %d", ErrMalformed, length, maxLength)
	}
	end := FrameHeaderLength + int(length)
	if len(data) < end {
		return nil, data, nil
	}
	return data[FrameHeaderLength:end], data[end:], nil
}

// finishFrame writes the length prefix of the frame that starts at buffer[start].
func finishFrame(buffer []byte, start int) []byte {
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-FrameHeaderLength))
	return buffer
}

func checkFrameEnd(reader *Reader) error {
	if reader.invalid || reader.offset != len(reader.data) {
		return newFrameError(reader.data)
	}
	return nil
}

func newFrameError(body []byte) error {
	reader := NewReader(body)
	return fmt.Errorf("%w: type %d is unknown or does not match the body of %d bytes", ErrMalformed, reader.ReadUint8(), len(body))
}
