package membership

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	// minProtocolVersion and maxProtocolVersion bound the versions that this release speaks.
	minProtocolVersion = 1
	maxProtocolVersion = 1

	frameHeaderLength = 4
	maxFrameLength    = 64 << 20
	maxHelloLength    = 4 << 10
)

// hello is the first frame that each side sends. Its fields never change.
type hello struct {
	MinVersion int    `json:"min_version"`
	MaxVersion int    `json:"max_version"`
	ClusterID  string `json:"cluster_id"`
	From       Peer   `json:"from"`
}

func (h *hello) validate() error {
	if h.From.Address == "" {
		return errors.New("the peer's address is empty")
	}
	return checkLabel("address", h.From.Address)
}

// checkPeer returns an error unless h and peer are in one cluster and have a
// protocol version in common. Both sides then speak the highest such version.
func (h *hello) checkPeer(peer *hello) error {
	if min(h.MaxVersion, peer.MaxVersion) < max(h.MinVersion, peer.MinVersion) {
		return fmt.Errorf("the peer speaks membership protocol versions %d to %d, and this node %d to %d",
			peer.MinVersion, peer.MaxVersion, h.MinVersion, h.MaxVersion)
	}
	if peer.ClusterID != h.ClusterID {
		return fmt.Errorf("the peer belongs to cluster %q, not to %q", peer.ClusterID, h.ClusterID)
	}
	return nil
}

// appendFrame appends the length and the encoding of value to buffer.
func appendFrame(buffer []byte, value any) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, frameHeaderLength)...)
	if message, isMessage := value.(*Message); isMessage {
		buffer = appendMessage(buffer, message)
	} else {
		buffer = appendJSON(buffer, value)
	}
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-frameHeaderLength))
	return buffer
}

func decodeBodyLength(header []byte, maxLength uint32) (int, error) {
	length := binary.LittleEndian.Uint32(header)
	if length > maxLength {
		return 0, fmt.Errorf("frame of %d bytes exceeds the limit of %d", length, maxLength)
	}
	return int(length), nil
}

// readHelloFrame returns the body of the first frame, and reads nothing beyond it.
func readHelloFrame(reader io.Reader) ([]byte, error) {
	var header [frameHeaderLength]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	length, err := decodeBodyLength(header[:], maxHelloLength)
	if err != nil {
		return nil, err
	}
	body := make([]byte, length)
	_, err = io.ReadFull(reader, body)
	return body, err
}

// frameSplitter finds the frames of a stream. It holds memory only for the bytes of an incomplete one.
type frameSplitter struct{ partial []byte }

// splitFrames passes handleBody each frame that data completes. body is valid only during that call.
func (s *frameSplitter) splitFrames(data []byte, handleBody func(body []byte) error) error {
	if len(s.partial) > 0 {
		s.partial = append(s.partial, data...)
		data = s.partial
	}
	for len(data) >= frameHeaderLength {
		length, err := decodeBodyLength(data, maxFrameLength)
		if err != nil {
			return err
		}
		if len(data) < frameHeaderLength+length {
			break
		}
		if err := handleBody(data[frameHeaderLength:][:length]); err != nil {
			return err
		}
		data, s.partial = data[frameHeaderLength+length:], nil
	}
	if len(s.partial) == 0 {
		s.partial = append([]byte(nil), data...)
	}
	return nil
}
