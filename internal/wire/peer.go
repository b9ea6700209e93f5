package wire

import (
	"fmt"
	"math/bits"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/view"
)

// PeerFlags modifies a peer message.
type PeerFlags uint8

// The peer flags.
const (
	PeerTry         PeerFlags = 1 << iota // fail instead of waiting
	PeerNotify                            // the lock takes blocking notifications
	PeerValue                             // the lock reads the value block
	PeerSetValue                          // store Value, or invalidate the value block if it is nil
	PeerAcknowledge                       // the receiver answers without delay
	PeerWilling                           // the requester offers to master a new group
	PeerPinned                            // the group is pinned
)

// Reference names one mastership of one group. Groups with equal hashes have the
// same directory, which never repeats a generation, so a Reference is exact.
type Reference struct {
	Hash       uint32
	Generation uint64
}

// Item is one lock of an acquisition.
type Item struct {
	LockID uint32
	Kind   resource.Kind
	Mode   resource.Mode
}

// Message is one peer message. layouts lists the fields that each type carries;
// the others are zero after decoding.
type Message struct {
	Type          MessageType
	Flags         PeerFlags
	Code          uint8
	Mode          resource.Mode
	RequestedMode resource.Mode
	Kind          resource.Kind
	ItemCount     uint8
	File          uint16
	Member        view.MemberID
	Reference
	LockID  uint32
	Token   uint32
	Epoch   uint32
	Count   uint32
	Stamp   uint64
	Items   [resource.KindCount]Item
	Value   *resource.Value
	Key     []byte
	Payload []byte
}

type fieldSet uint16

const (
	fieldReference fieldSet = 1 << iota
	fieldLockID
	fieldFlags
	fieldCode
	fieldMode // Mode and RequestedMode
	fieldFile // File and Kind
	fieldMember
	fieldToken
	fieldEpoch
	fieldCount
	fieldStamp
	fieldItems
	fieldValue
	fieldKey
	fieldPayload
)

// Append appends the encoded message to buffer.
func (m *Message) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(m.Type))
	for fields := layouts[m.Type]; fields != 0; fields &= fields - 1 {
		switch fieldSet(1) << bits.TrailingZeros16(uint16(fields)) {
		case fieldReference:
			buffer = appendUint64(appendUint32(buffer, m.Hash), m.Generation)
		case fieldLockID:
			buffer = appendUint32(buffer, m.LockID)
		case fieldFlags:
			buffer = append(buffer, byte(m.Flags))
		case fieldCode:
			buffer = append(buffer, m.Code)
		case fieldMode:
			buffer = append(buffer, byte(m.Mode)|byte(m.RequestedMode)<<4)
		case fieldFile:
			buffer = appendUint16(buffer, m.File<<2|uint16(m.Kind))
		case fieldMember:
			buffer = appendUint16(buffer, uint16(m.Member))
		case fieldToken:
			buffer = appendUint32(buffer, m.Token)
		case fieldEpoch:
			buffer = appendUint32(buffer, m.Epoch)
		case fieldCount:
			buffer = appendUint32(buffer, m.Count)
		case fieldStamp:
			buffer = appendUint64(buffer, m.Stamp)
		case fieldItems:
			buffer = append(buffer, m.ItemCount)
			for _, item := range m.Items[:m.ItemCount] {
				buffer = append(appendUint32(buffer, item.LockID), byte(item.Mode)|byte(item.Kind)<<4)
			}
		case fieldValue:
			buffer = appendValue(buffer, m.Value)
		case fieldKey:
			buffer = append(appendUint16(buffer, uint16(len(m.Key))), m.Key...)
		case fieldPayload:
			buffer = append(appendUint16(buffer, uint16(len(m.Payload))), m.Payload...)
		}
	}
	return buffer
}

// Decode fills m with the next message of reader.
func (m *Message) Decode(reader *Reader) error {
	*m = Message{Type: MessageType(reader.ReadUint8())}
	if int(m.Type) >= len(layouts) || layouts[m.Type] == 0 {
		return fmt.Errorf("%w: unknown peer message type %d", ErrMalformed, m.Type)
	}
	for fields := layouts[m.Type]; fields != 0; fields &= fields - 1 {
		switch fieldSet(1) << bits.TrailingZeros16(uint16(fields)) {
		case fieldReference:
			m.Hash, m.Generation = reader.ReadUint32(), reader.ReadUint64()
		case fieldLockID:
			m.LockID = reader.ReadUint32()
		case fieldFlags:
			m.Flags = PeerFlags(reader.ReadUint8())
		case fieldCode:
			m.Code = reader.ReadUint8()
		case fieldMode:
			modes := resource.Mode(reader.ReadUint8())
			m.Mode, m.RequestedMode = modes&15, modes>>4
			reader.Require(m.Mode.IsValid() && (m.RequestedMode.IsValid() || m.RequestedMode == resource.NoMode))
		case fieldFile:
			position := reader.ReadUint16()
			m.File, m.Kind = position>>2, resource.Kind(position&3)
			reader.Require(m.Kind.IsValid())
		case fieldMember:
			m.Member = view.MemberID(reader.ReadUint16())
		case fieldToken:
			m.Token = reader.ReadUint32()
		case fieldEpoch:
			m.Epoch = reader.ReadUint32()
		case fieldCount:
			m.Count = reader.ReadUint32()
		case fieldStamp:
			m.Stamp = reader.ReadUint64()
		case fieldItems:
			m.decodeItems(reader)
		case fieldValue:
			m.Value = reader.readValue()
		case fieldKey:
			m.Key = reader.ReadBytes(int(reader.ReadUint16()))
			reader.Require(resource.IsGroupKey(m.Key))
		case fieldPayload:
			m.Payload = reader.ReadBytes(int(reader.ReadUint16()))
		}
	}
	if !reader.IsValid() {
		return fmt.Errorf("%w: peer message of type %d is truncated or has an invalid field", ErrMalformed, m.Type)
	}
	return nil
}

func (m *Message) decodeItems(reader *Reader) {
	count := reader.ReadUint8()
	reader.Require(count <= resource.KindCount)
	m.ItemCount = min(count, resource.KindCount)
	for index := range m.ItemCount {
		lockID, packed := reader.ReadUint32(), reader.ReadUint8()
		item := Item{LockID: lockID, Mode: resource.Mode(packed & 15), Kind: resource.Kind(packed >> 4)}
		reader.Require(item.Mode.IsValid() && item.Kind.IsValid())
		m.Items[index] = item
	}
}
