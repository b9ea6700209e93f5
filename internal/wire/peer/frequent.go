package peer

import (
	"encoding/binary"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// Frequent is the constraint of the four messages of an uncontended lock and release. Their fields are
// at fixed offsets, and they are written directly to a link's buffer and passed to their handler by pointer.
type Frequent[M any] interface {
	*M
	// Len returns the length of the encoding.
	Len() int
	// Put encodes the message into a buffer of that length.
	Put(buffer []byte)
	// decode sets every field from body, and reports whether that is valid.
	decode(body []byte) bool
}

// HandleFrequent registers the handler of M, whose argument is valid only during the call.
func HandleFrequent[M Message[M], P Frequent[M]](r *Router, handle func(sender view.MemberID, message *M)) {
	message := new(M)
	r.handlers[getType[M]()] = func(sender view.MemberID, body []byte) bool {
		if !P(message).decode(body) {
			return false
		}
		handle(sender, message)
		return true
	}
}

const (
	referenceLength = 12
	addressLength   = referenceLength + 4
)

var order = binary.LittleEndian

func toBit(isSet bool) uint8 {
	if isSet {
		return 1
	}
	return 0
}

// putStart writes the header of a message of length bytes, and the reference.
func (r *Reference) putStart(buffer *[headerLength + referenceLength]byte, messageType Type, length int) {
	order.PutUint32(buffer[:], uint32(messageType)|uint32(length-headerLength)<<8)
	order.PutUint32(buffer[headerLength:], r.Hash)
	order.PutUint64(buffer[headerLength+4:], r.Generation)
}

func getReference(body *[referenceLength]byte) Reference {
	return Reference{order.Uint32(body[:]), order.Uint64(body[4:])}
}

// putAddress writes the header of the message that fills buffer, and the address.
func (a *LockAddress) putAddress(buffer []byte, messageType Type) {
	order.PutUint32(buffer[headerLength+referenceLength:headerLength+addressLength], a.LockID)
	a.putStart((*[headerLength + referenceLength]byte)(buffer), messageType, len(buffer))
}

func (a *LockAddress) getAddress(body *[addressLength]byte) {
	a.Reference, a.LockID = getReference((*[referenceLength]byte)(body[:])), order.Uint32(body[referenceLength:])
}
