// Package link turns a sequence of unreliable connections between two node
// incarnations into one reliable, ordered stream of frames in each direction.
// It does no I/O.
//
// A connection starts with the 8-byte stream offset of its first byte. The
// sender retains every byte until it is acknowledged and starts each connection
// at the first retained one; the receiver skips the bytes that it already has.
//
// A frame is: body length (2 bytes), the sender's Lamport clock (8), a status (8), and the body. From its lowest bit, the
// status has the number of stream bytes that the sender has processed, its worker version and its window. The first
// two are truncated, and the receiver completes them from its own values.
package link

import (
	"encoding/binary"
	"fmt"
)

const (
	frameHeaderLength = 18
	// The positions of the worker version and of the window in a frame's status.
	versionShift, windowShift = 32, 62
	windowBits                = 64 - windowShift
	// PreambleLength is the number of bytes before the first frame of a connection.
	PreambleLength = 8
	chunkSize      = 2 << 10

	// MaxMessageLength is the largest message that Append accepts.
	MaxMessageLength = 1<<16 - 1
	// AcknowledgeBytes is the amount of processed input that calls for an
	// acknowledgement of its own.
	AcknowledgeBytes = 4 << 10
)

// Node is the state that all links of one node share.
type Node struct {
	// Clock is the node's Lamport clock. Each frame carries its value.
	Clock uint64
	// WorkerVersion is the latest version of the worker table that the node has heard of. Each frame carries it.
	WorkerVersion uint32
	// Window, which is below 4, is what the node advertises in each frame. The links do not interpret it.
	Window uint8
	// BufferBytes is the memory that the links hold.
	BufferBytes int
	// MaxFreeBytes bounds the part of BufferBytes that is kept for reuse.
	MaxFreeBytes int
	freeChunks   [][]byte
}

func (n *Node) allocateChunk(minSize int) []byte {
	if last := len(n.freeChunks) - 1; last >= 0 && minSize <= chunkSize {
		chunk := n.freeChunks[last]
		n.freeChunks = n.freeChunks[:last]
		return chunk
	}
	size := max(minSize, chunkSize)
	n.BufferBytes += size
	return make([]byte, 0, size)
}

func (n *Node) freeChunk(chunk []byte) {
	if cap(chunk) == chunkSize && len(n.freeChunks)*chunkSize < n.MaxFreeBytes {
		n.freeChunks = append(n.freeChunks, chunk[:0])
	} else {
		n.BufferBytes -= cap(chunk)
	}
}

// completeWorkerVersion returns the later of WorkerVersion and the version whose low bits a frame has carried.
func (n *Node) completeWorkerVersion(lowBits uint32) uint32 {
	lead := int32((lowBits-n.WorkerVersion)<<windowBits) >> windowBits
	return n.WorkerVersion + uint32(max(lead, 0))
}

// Trim releases the chunks that are kept for reuse.
func (n *Node) Trim() {
	n.BufferBytes -= len(n.freeChunks) * chunkSize
	n.freeChunks = nil
}

// Receiver consumes the frames of a Link.
type Receiver interface {
	// CanReceive reports whether a frame with the given clock and worker version can be processed
	// now. If not, it and all later frames wait for Link.Resume.
	CanReceive(clock uint64, workerVersion uint32) bool
	// ReceiveFrame processes a body of whole messages.
	ReceiveFrame(clock uint64, body []byte) error
}

// Link is one end of the stream pair to one peer.
type Link struct {
	// PeerWindow is the Node.Window of the peer's last frame.
	PeerWindow uint8

	node     *Node
	receiver Receiver

	// chunks holds the output stream from firstOffset to sealedOffset. No frame spans two chunks.
	chunks             [][]byte
	firstOffset        uint64
	sealedOffset       uint64
	messageEndOffset   uint64 // the end of the last message; acknowledgement-only frames may follow
	readLimitOffset    uint64 // Read has returned no byte from this offset on
	acknowledgedOffset uint64
	openFrame          []byte // the frame that Extend adds to, in the spare capacity of the last chunk, or nil
	// The next byte for the connection is chunks[readChunk][readIndex].
	readChunk, readIndex int
	needsPreamble        bool

	input            []byte // received bytes from processedOffset on
	processedOffset  uint64
	advertisedOffset uint64 // the last processedOffset that Read returned in a frame
	hasNewMessages   bool   // a message was processed after advertisedOffset
	preamble         []byte // the part of the connection's preamble received so far
	duplicateCount   uint64 // bytes of the connection that are still to be skipped
}

// New returns a link whose frames go to receiver.
func New(node *Node, receiver Receiver) *Link {
	return &Link{node: node, receiver: receiver, needsPreamble: true}
}

// Close releases the buffers.
func (l *Link) Close() {
	for _, chunk := range l.chunks {
		l.node.freeChunk(chunk)
	}
	l.freeInput()
	l.chunks, l.openFrame, l.readChunk, l.readIndex = nil, nil, 0, 0
}

// Reset starts a new connection in both directions.
func (l *Link) Reset() {
	l.readChunk, l.readIndex, l.needsPreamble = 0, 0, true
	l.preamble, l.duplicateCount = l.preamble[:0], 0
}

// GetBacklog returns the number of bytes up to the last message that the peer has not acknowledged.
func (l *Link) GetBacklog() int {
	return int(l.messageEndOffset - min(l.messageEndOffset, l.acknowledgedOffset))
}

// GetAcknowledgedOffset returns the number of stream bytes that the peer has processed.
func (l *Link) GetAcknowledgedOffset() uint64 { return l.acknowledgedOffset }

// GetMessageEndOffset returns the stream offset after the last message.
func (l *Link) GetMessageEndOffset() uint64 { return l.messageEndOffset }

// IsUnsent reports whether no connection has carried the message that ends at offset.
func (l *Link) IsUnsent(offset uint64) bool { return offset > l.readLimitOffset }

// CountUnadvertised returns the number of processed bytes that the peer has not
// been told of, or zero if they hold no message.
func (l *Link) CountUnadvertised() int {
	if !l.hasNewMessages {
		return 0
	}
	return int(l.processedOffset - l.advertisedOffset)
}

// Append adds message to the output. An empty message only makes sure that a
// frame, and with it an acknowledgement, is sent.
func (l *Link) Append(message []byte) {
	if len(message) > 0 {
		copy(l.Extend(len(message)), message)
	} else if l.openFrame == nil {
		l.startFrame(0)
	}
}

// Extend adds a message of length bytes to the output. The caller must fill the result before the next Read.
func (l *Link) Extend(length int) []byte {
	if !l.HasFrameCapacity(length) {
		l.startFrame(length)
	}
	return l.ExtendFrame(length)
}

// HasFrameCapacity reports whether length more bytes fit into the open frame, which has its chunk's spare capacity.
func (l *Link) HasFrameCapacity(length int) bool { return cap(l.openFrame)-len(l.openFrame) >= length }

// ExtendFrame is Extend for a length for which HasFrameCapacity holds. It can be inlined.
func (l *Link) ExtendFrame(length int) []byte {
	start := len(l.openFrame)
	l.openFrame = l.openFrame[:start+length]
	l.messageEndOffset = l.sealedOffset + uint64(start+length)
	return l.openFrame[start:]
}

// startFrame opens a frame with capacity for messageLength bytes.
func (l *Link) startFrame(messageLength int) {
	l.sealFrame()
	last := len(l.chunks) - 1
	if size := frameHeaderLength + messageLength; last < 0 || cap(l.chunks[last])-len(l.chunks[last]) < size {
		l.chunks = append(l.chunks, l.node.allocateChunk(size))
		last++
	}
	start := len(l.chunks[last])
	l.openFrame = l.chunks[last][start : start+frameHeaderLength]
}

func (l *Link) sealFrame() {
	if l.openFrame == nil {
		return
	}
	binary.LittleEndian.PutUint16(l.openFrame, uint16(len(l.openFrame)-frameHeaderLength))
	binary.LittleEndian.PutUint64(l.openFrame[2:], l.node.Clock)
	status := uint64(uint32(l.processedOffset)) | uint64(l.node.WorkerVersion<<windowBits)<<(versionShift-windowBits)
	binary.LittleEndian.PutUint64(l.openFrame[10:], status|uint64(l.node.Window)<<windowShift)
	chunk := &l.chunks[len(l.chunks)-1]
	*chunk = (*chunk)[:len(*chunk)+len(l.openFrame)]
	l.sealedOffset += uint64(len(l.openFrame))
	l.openFrame = nil
}

// Read copies the next bytes for the connection into buffer, which must hold at
// least 8 bytes, and returns their number.
func (l *Link) Read(buffer []byte) int {
	// A frame that is sealed because it is full may wait for other traffic, and so acknowledges nothing yet.
	if l.openFrame != nil {
		l.advertisedOffset, l.hasNewMessages = l.processedOffset, false
	}
	l.sealFrame()
	l.readLimitOffset = l.sealedOffset
	length := 0
	if l.needsPreamble {
		if len(l.chunks) == 0 {
			return 0
		}
		binary.LittleEndian.PutUint64(buffer, l.firstOffset)
		length, l.needsPreamble = PreambleLength, false
	}
	for l.readChunk < len(l.chunks) {
		copied := copy(buffer[length:], l.chunks[l.readChunk][l.readIndex:])
		length += copied
		l.readIndex += copied
		if l.readIndex < len(l.chunks[l.readChunk]) || l.readChunk == len(l.chunks)-1 {
			break
		}
		l.readChunk, l.readIndex = l.readChunk+1, 0
	}
	return length
}

func (l *Link) acknowledge(offset uint64) error {
	if offset > l.sealedOffset {
		return fmt.Errorf("peer acknowledged stream offset %d beyond the end %d", offset, l.sealedOffset)
	}
	l.acknowledgedOffset = max(l.acknowledgedOffset, offset)
	freedCount := 0
	for _, chunk := range l.chunks {
		// A chunk that the connection is still to carry stays, or the connection would have a gap.
		isRead := freedCount < l.readChunk || freedCount == l.readChunk && l.readIndex == len(chunk)
		isOpen := l.openFrame != nil && freedCount == len(l.chunks)-1
		if isOpen || l.firstOffset+uint64(len(chunk)) > l.acknowledgedOffset || !isRead && !l.needsPreamble {
			break
		}
		l.firstOffset += uint64(len(chunk))
		l.node.freeChunk(chunk)
		freedCount++
	}
	if freedCount > 0 {
		remaining := copy(l.chunks, l.chunks[freedCount:])
		clear(l.chunks[remaining:])
		l.chunks = l.chunks[:remaining]
		l.readChunk -= freedCount
		if l.readChunk < 0 {
			l.readChunk, l.readIndex = 0, 0
		}
	}
	return nil
}

// Receive processes the next bytes of the connection. It does not retain data.
func (l *Link) Receive(data []byte) error {
	if missing := PreambleLength - len(l.preamble); missing > 0 {
		l.preamble = append(l.preamble, data[:min(missing, len(data))]...)
		if len(data) < missing {
			return nil
		}
		data = data[missing:]
		start, received := binary.LittleEndian.Uint64(l.preamble), l.processedOffset+uint64(len(l.input))
		if start > received {
			return fmt.Errorf("connection starts at stream offset %d, but only %d bytes were received", start, received)
		}
		l.duplicateCount = received - start
	}
	skipped := min(l.duplicateCount, uint64(len(data)))
	l.duplicateCount -= skipped
	data = data[skipped:]
	// Only the rest of an incomplete frame is copied, unless that frame has to wait.
	for len(l.input) > 0 && len(data) > 0 {
		missing := frameHeaderLength - len(l.input)
		if missing <= 0 {
			missing += int(binary.LittleEndian.Uint16(l.input))
		}
		if missing <= 0 || missing > len(data) {
			missing = len(data)
		}
		l.appendInput(data[:missing])
		data = data[missing:]
		if err := l.Resume(); err != nil {
			return err
		}
	}
	rest, err := l.processFrames(data)
	if len(rest) > 0 {
		l.appendInput(rest)
	}
	return err
}

// HasInput reports whether received bytes wait to be processed.
func (l *Link) HasInput() bool { return len(l.input) > 0 }

// Resume processes the frames that the Receiver could not take earlier.
func (l *Link) Resume() error {
	rest, err := l.processFrames(l.input)
	if len(rest) == 0 {
		l.freeInput()
	} else if len(rest) < len(l.input) {
		l.input = l.input[:copy(l.input, rest)]
	}
	return err
}

// appendInput starts with a chunk, which holds the incomplete frame that ends most large reads.
func (l *Link) appendInput(data []byte) {
	if l.input == nil {
		l.input = l.node.allocateChunk(len(data))
	}
	previousCapacity := cap(l.input)
	l.input = append(l.input, data...)
	l.node.BufferBytes += cap(l.input) - previousCapacity
}

func (l *Link) freeInput() {
	l.node.freeChunk(l.input)
	l.input = nil
}

func (l *Link) processFrames(data []byte) (rest []byte, err error) {
	for len(data) >= frameHeaderLength {
		length := frameHeaderLength + int(binary.LittleEndian.Uint16(data))
		clock, status := binary.LittleEndian.Uint64(data[2:]), binary.LittleEndian.Uint64(data[10:])
		workerVersion := l.node.completeWorkerVersion(uint32(status >> versionShift))
		if len(data) < length || !l.receiver.CanReceive(clock, workerVersion) {
			break
		}
		frame := data[:length]
		data = data[length:]
		l.processedOffset += uint64(length)
		l.hasNewMessages = l.hasNewMessages || length > frameHeaderLength
		l.PeerWindow, l.node.WorkerVersion = uint8(status>>windowShift), workerVersion
		if err := l.acknowledge(l.acknowledgedOffset + uint64(uint32(status)-uint32(l.acknowledgedOffset))); err != nil {
			return data, err
		}
		if err := l.receiver.ReceiveFrame(clock, frame[frameHeaderLength:]); err != nil {
			return data, err
		}
	}
	return data, nil
}

// SplitFrame returns the messages of the whole frame at the start of data, and the bytes after it.
func SplitFrame(data []byte) (body, rest []byte) {
	length := frameHeaderLength + int(binary.LittleEndian.Uint16(data))
	return data[frameHeaderLength:length], data[length:]
}
