package wire

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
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
	PeerOrphans                           // some directory has a group without a master
)

// PeerMakingRoom in an answer says that the master is close to refusing locks and is shedding groups.
const PeerMakingRoom = PeerTry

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

	// rareFields are not in the messages of an uncontended lock. They follow the others, in code of their own.
	rareFields = fieldMode | fieldMember | fieldToken | fieldEpoch | fieldCount | fieldKey | fieldPayload
)

// IsSelfContained reports whether the message has only the common fields and
// refers to no other memory, so that a copy can stand for its encoding.
func (m *Message) IsSelfContained() bool { return m.Value == nil && layouts[m.Type]&rareFields == 0 }

// Append appends the encoded message to buffer.
func (m *Message) Append(buffer []byte) []byte {
	fields := layouts[m.Type]
	buffer = append(buffer, byte(m.Type))
	if fields&fieldReference != 0 {
		buffer = appendUint64(appendUint32(buffer, m.Hash), m.Generation)
	}
	if fields&fieldLockID != 0 {
		buffer = appendUint32(buffer, m.LockID)
	}
	if fields&fieldFlags != 0 {
		buffer = append(buffer, byte(m.Flags))
	}
	if fields&fieldCode != 0 {
		buffer = append(buffer, m.Code)
	}
	if fields&fieldFile != 0 {
		buffer = appendUint16(buffer, m.File<<2|uint16(m.Kind))
	}
	if fields&fieldStamp != 0 {
		buffer = appendUint64(buffer, m.Stamp)
	}
	if fields&fieldItems != 0 {
		buffer = append(buffer, m.ItemCount)
		for _, item := range m.Items[:m.ItemCount] {
			buffer = append(appendUint32(buffer, item.LockID), byte(item.Mode)|byte(item.Kind)<<4)
		}
	}
	if fields&fieldValue != 0 {
		buffer = appendValue(buffer, m.Value)
	}
	if fields&rareFields != 0 {
		buffer = m.appendRareFields(buffer, fields)
	}
	return buffer
}

func (m *Message) appendRareFields(buffer []byte, fields fieldSet) []byte {
	if fields&fieldMode != 0 {
		buffer = append(buffer, byte(m.Mode)|byte(m.RequestedMode)<<4)
	}
	if fields&fieldMember != 0 {
		buffer = appendUint16(buffer, uint16(m.Member))
	}
	if fields&fieldToken != 0 {
		buffer = appendUint32(buffer, m.Token)
	}
	if fields&fieldEpoch != 0 {
		buffer = appendUint32(buffer, m.Epoch)
	}
	if fields&fieldCount != 0 {
		buffer = appendUint32(buffer, m.Count)
	}
	if fields&fieldKey != 0 {
		buffer = append(appendUint16(buffer, uint16(len(m.Key))), m.Key...)
	}
	if fields&fieldPayload != 0 {
		buffer = append(appendUint16(buffer, uint16(len(m.Payload))), m.Payload...)
	}
	return buffer
}

// Decode fills m with the next message of reader.
func (m *Message) Decode(reader *Reader) error {
	*m = Message{}
	m.Type = MessageType(reader.ReadUint8())
	if int(m.Type) >= len(layouts) || layouts[m.Type] == 0 {
		return fmt.Errorf("%w: unknown peer message type %d", ErrMalformed, m.Type)
	}
	fields := layouts[m.Type]
	if fields&fieldReference != 0 {
		m.Hash = reader.ReadUint32()
		m.Generation = reader.ReadUint64()
	}
	if fields&fieldLockID != 0 {
		m.LockID = reader.ReadUint32()
	}
	if fields&fieldFlags != 0 {
		m.Flags = PeerFlags(reader.ReadUint8())
	}
	if fields&fieldCode != 0 {
		m.Code = reader.ReadUint8()
	}
	if fields&fieldFile != 0 {
		position := reader.ReadUint16()
		m.File, m.Kind = position>>2, resource.Kind(position&3)
		reader.Require(m.Kind.IsValid())
	}
	if fields&fieldStamp != 0 {
		m.Stamp = reader.ReadUint64()
	}
	if fields&fieldItems != 0 {
		m.decodeItems(reader)
	}
	if fields&fieldValue != 0 {
		m.Value = reader.readValue()
	}
	if fields&rareFields != 0 {
		m.decodeRareFields(reader, fields)
	}
	if !reader.IsValid() {
		return fmt.Errorf("%w: peer message of type %d is truncated or has an invalid field", ErrMalformed, m.Type)
	}
	return nil
}

func (m *Message) decodeRareFields(reader *Reader, fields fieldSet) {
	if fields&fieldMode != 0 {
		modes := resource.Mode(reader.ReadUint8())
		m.Mode, m.RequestedMode = modes&15, modes>>4
		reader.Require(m.Mode.IsValid() && (m.RequestedMode.IsValid() || m.RequestedMode == resource.NoMode))
	}
	if fields&fieldMember != 0 {
		m.Member = view.MemberID(reader.ReadUint16())
	}
	if fields&fieldToken != 0 {
		m.Token = reader.ReadUint32()
	}
	if fields&fieldEpoch != 0 {
		m.Epoch = reader.ReadUint32()
	}
	if fields&fieldCount != 0 {
		m.Count = reader.ReadUint32()
	}
	if fields&fieldKey != 0 {
		m.Key = reader.ReadBytes(int(reader.ReadUint16()))
		reader.Require(resource.IsGroupKey(m.Key))
	}
	if fields&fieldPayload != 0 {
		m.Payload = reader.ReadBytes(int(reader.ReadUint16()))
	}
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
