package membership

import (
	"bytes"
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

// readFrame returns the body of the next frame. It allocates only as the bytes arrive.
func readFrame(reader io.Reader, maxLength uint32) ([]byte, error) {
	var lengthField [frameHeaderLength]byte
	if _, err := io.ReadFull(reader, lengthField[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(lengthField[:])
	if length > maxLength {
		return nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d", length, maxLength)
	}
	if length <= maxHelloLength {
		body := make([]byte, length)
		_, err := io.ReadFull(reader, body)
		return body, err
	}
	var body bytes.Buffer
	if _, err := io.CopyN(&body, reader, int64(length)); err != nil {
		return nil, err
	}
	return body.Bytes(), nil
}
