package wire

import (
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/view"
)

// Entry is the complete state of one lock, as a migration or a rebuild carries it.
type Entry struct {
	Owner  view.MemberID
	LockID uint32
	File   uint16
	Kind   resource.Kind
	Mode   resource.Mode
	// RequestedMode is NoMode unless the lock waits, with Ticket.
	RequestedMode resource.Mode
	// Options is the master's locktable.Options.
	Options uint8
	// IsUnacknowledged is set if the requester has not confirmed the ticket or the grant.
	IsUnacknowledged bool
	Ticket           uint64
	// Value, if not nil, is the current value block of the resource.
	Value *resource.Value
}

// MinEntryLength is the encoded size of a granted lock without a value block.
const MinEntryLength = 10

// The bits of an entry's last fixed byte above its options.
const (
	entryOptionMask     = 1<<6 - 1
	entryUnacknowledged = 1 << 6
	entryHasValue       = 1 << 7
)

// Append appends the entry to the payload of a MessageEntries or MessageHolding.
func (e *Entry) Append(buffer []byte) []byte {
	flags := e.Options
	if e.IsUnacknowledged {
		flags |= entryUnacknowledged
	}
	if e.Value != nil {
		flags |= entryHasValue
	}
	buffer = appendUint64(buffer, uint64(e.LockID)<<32|uint64(e.Owner)<<16|uint64(e.File)<<2|uint64(e.Kind))
	buffer = append(buffer, byte(e.Mode)|byte(e.RequestedMode)<<4, flags)
	if e.RequestedMode != resource.NoMode {
		buffer = appendUint64(buffer, e.Ticket)
	}
	if e.Value != nil {
		buffer = append(buffer, e.Value[:]...)
	}
	return buffer
}

// Decode fills e with the next entry of reader and reports whether there was a valid one.
func (e *Entry) Decode(reader *Reader) bool {
	identity, modes, flags := reader.ReadUint64(), resource.Mode(reader.ReadUint8()), reader.ReadUint8()
	*e = Entry{
		LockID: uint32(identity >> 32), Owner: view.MemberID(identity >> 16), File: uint16(identity) >> 2, Kind: resource.Kind(identity & 3),
		Mode: modes & 15, RequestedMode: modes >> 4, Options: flags & entryOptionMask, IsUnacknowledged: flags&entryUnacknowledged != 0,
	}
	reader.Require(e.Kind.IsValid() && e.Mode.IsValid() && (e.RequestedMode.IsValid() || e.RequestedMode == resource.NoMode))
	if e.RequestedMode != resource.NoMode {
		e.Ticket = reader.ReadUint64()
	}
	if flags&entryHasValue != 0 {
		if field := reader.ReadBytes(resource.ValueSize); len(field) == resource.ValueSize {
			e.Value = (*resource.Value)(field)
		}
	}
	return reader.IsValid()
}
