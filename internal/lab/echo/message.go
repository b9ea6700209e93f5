package echo

import (
	"encoding/binary"
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// MaxLegs is the longest path of a Message.
	MaxLegs = 3
	// MaxFrameLength is the largest frame body. Frames are split with wire.SplitFrame.
	MaxFrameLength = 8 << 10

	headerLength = 16
)

// Message is a request from a client, or its reply.
type Message struct {
	// ID returns unchanged in the reply.
	ID uint64
	// Legs selects the path. 1: the local daemon answers. 2: a random peer
	// answers. 3: a random peer forwards it to a second one, which answers. A
	// cluster that is too small for a path uses the longest that it has.
	Legs uint8
	// NoReply ends the message at the node that would answer it.
	NoReply bool
	// PaddingLength is the number of extra bytes that travel as far as the node that answers.
	PaddingLength int

	// origin and client identify the sender on the way between daemons.
	origin uint16
	client uint32
}

// Append appends the message to buffer as one frame.
func (m *Message) Append(buffer []byte) []byte {
	var noReply byte
	if m.NoReply {
		noReply = 1
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(headerLength+m.PaddingLength))
	buffer = append(binary.LittleEndian.AppendUint64(buffer, m.ID), m.Legs, noReply)
	buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(buffer, m.origin), m.client)
	return append(buffer, make([]byte, m.PaddingLength)...)
}

// Decode fills m from a frame body.
func (m *Message) Decode(body []byte) error {
	reader := wire.NewReader(body)
	m.ID, m.Legs, m.NoReply = reader.ReadUint64(), reader.ReadUint8(), reader.ReadUint8() != 0
	m.origin, m.client, m.PaddingLength = reader.ReadUint16(), reader.ReadUint32(), reader.Len()
	if !reader.IsValid() || m.Legs > MaxLegs {
		return fmt.Errorf("%w: echo message of %d bytes with %d legs", wire.ErrMalformed, len(body), m.Legs)
	}
	return nil
}

// decodeMessages calls handle for each complete frame of data and returns the rest.
func decodeMessages(data []byte, handle func(Message)) (rest []byte, err error) {
	for {
		var body []byte
		if body, data, err = wire.SplitFrame(data, MaxFrameLength); body == nil {
			return data, err
		}
		var message Message
		if err := message.Decode(body); err != nil {
			return data, err
		}
		handle(message)
	}
}
