package peer

import (
	"encoding/binary"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Entry is the complete state of one lock, as a migration or a rebuild carries it.
type Entry struct {
	Owner  view.MemberID
	LockID uint32
	File   resource.File
	Kind   resource.Kind
	Mode   resource.Mode
	// RequestedMode is NoMode unless the lock waits, with Ticket.
	RequestedMode resource.Mode
	Options       LockOptions
	// IsUnacknowledged is set if the requester has not confirmed the ticket or the grant.
	IsUnacknowledged bool
	Ticket           uint64
	// Value, if not nil, is the current value block of the resource.
	Value *resource.Value
	// Range is nil unless File has ranges.
	Range *resource.Range
}

// The payload of an Entries or a CollectEnd is empty, or a count of one
// byte and that many entries. An entry holds only what differs from the one before
// it, so that a lock of a frame sequence takes 2 to 6 bytes (journal/recovery-speed.md):
//
//	header    mode (3 bits), kind (2), and the three bits below
//	lock ID   difference, as a signed varint
//	file      with entryHasFile, twice the difference as a signed varint; 1 more if a length and a leaf follow
//	owner     2 bytes, with entryHasOwner
//	details   requested mode, flags, a waiter's ticket and the value block, with entryHasDetails
//	range     if the file has ranges
const (
	entryHasFile = 1 << (5 + iota)
	entryHasOwner
	entryHasDetails
)

// The flags of an entry's details. Only the options carry over to the next entry.
const (
	entryOptionMask     = 1<<6 - 1
	entryUnacknowledged = 1 << 6
	entryHasValue       = 1 << 7
)

// A payload is full at either limit, so that a message is a short step for its receiver.
const (
	maxEntryCount    = 128
	maxEntriesLength = 950
)

// entryBase holds the fields to which an entry is relative. It is zero for the first.
type entryBase struct {
	lockID  uint32
	owner   view.MemberID
	file    resource.File // its leaf is a part of the payload
	options LockOptions
}

// EntryWriter builds payloads of entries. The zero value is empty.
type EntryWriter struct {
	payload []byte
	base    entryBase
}

// IsFull reports whether the payload must be taken before the next Append.
func (w *EntryWriter) IsFull() bool {
	return len(w.payload) >= maxEntriesLength || CountEntries(w.payload) == maxEntryCount
}

// TakePayload returns the payload, which is valid until the next Append, and starts a new one.
func (w *EntryWriter) TakePayload() []byte {
	payload := w.payload
	*w = EntryWriter{payload: payload[:0]}
	return payload
}

// Append adds entry to the payload.
func (w *EntryWriter) Append(entry *Entry) {
	buffer, base := w.payload, w.base
	if len(buffer) == 0 {
		buffer = append(buffer, 0)
	}
	buffer[0]++
	header, headerIndex := byte(entry.Mode)|byte(entry.Kind)<<3, len(buffer)
	buffer = binary.AppendVarint(append(buffer, 0), int64(int32(entry.LockID-base.lockID)))
	if !entry.File.IsEqual(base.file) {
		header |= entryHasFile
		buffer = appendFile(buffer, entry.File, base.file.Index)
		base.file = resource.File{Index: entry.File.Index, Leaf: buffer[len(buffer)-len(entry.File.Leaf):]}
	}
	if entry.Owner != base.owner {
		header |= entryHasOwner
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(entry.Owner))
	}
	if entry.Options != base.options || entry.IsWaiting() || entry.IsUnacknowledged || entry.Value != nil {
		header |= entryHasDetails
		buffer = entry.appendDetails(buffer)
	}
	if entry.Range != nil {
		buffer = appendRange(buffer, entry.Range)
	}
	buffer[headerIndex] = header
	w.payload, w.base = buffer, entryBase{entry.LockID, entry.Owner, base.file, entry.Options}
}

// IsWaiting reports whether the lock is in the wait queue.
func (e *Entry) IsWaiting() bool { return e.RequestedMode != resource.NoMode }

func appendFile(buffer []byte, file resource.File, previousIndex uint16) []byte {
	difference := 2 * int64(int16(file.Index-previousIndex))
	if len(file.Leaf) == 0 {
		return binary.AppendVarint(buffer, difference)
	}
	buffer = append(binary.AppendVarint(buffer, difference+1), byte(len(file.Leaf)))
	return append(buffer, file.Leaf...)
}

func (e *Entry) appendDetails(buffer []byte) []byte {
	flags := byte(e.Options)
	if e.IsUnacknowledged {
		flags |= entryUnacknowledged
	}
	if e.Value != nil {
		flags |= entryHasValue
	}
	buffer = append(buffer, byte(e.RequestedMode), flags)
	if e.RequestedMode != resource.NoMode {
		buffer = binary.LittleEndian.AppendUint64(buffer, e.Ticket)
	}
	if e.Value != nil {
		buffer = append(buffer, e.Value[:]...)
	}
	return buffer
}

// CountEntries returns the most entries that an EntryReader gets from payload.
func CountEntries(payload []byte) int {
	if len(payload) == 0 {
		return 0
	}
	return int(payload[0])
}

// EntryReader decodes a payload of entries.
type EntryReader struct {
	// Entry is the result of the last successful Next.
	Entry          Entry
	reader         wire.Reader
	remainingCount int
}

// NewEntryReader returns a reader that is positioned before the first entry of payload.
func NewEntryReader(payload []byte) EntryReader {
	return EntryReader{reader: wire.NewReader(payload[min(len(payload), 1):]), remainingCount: CountEntries(payload)}
}

// Next decodes the next entry and reports whether there was a valid one.
func (r *EntryReader) Next() bool {
	if r.remainingCount == 0 {
		return false
	}
	r.remainingCount--
	reader, entry := &r.reader, &r.Entry
	header := reader.ReadUint8()
	entry.Mode, entry.Kind = resource.Mode(header&7), resource.Kind(header>>3&3)
	entry.LockID += uint32(reader.ReadVarint())
	if header&entryHasFile != 0 {
		difference := reader.ReadVarint()
		entry.File = resource.File{Index: entry.File.Index + uint16(difference>>1)}
		if difference&1 != 0 {
			entry.File.Leaf = reader.ReadBytes(int(reader.ReadUint8()))
		}
	}
	if header&entryHasOwner != 0 {
		entry.Owner = view.MemberID(reader.ReadUint16())
	}
	entry.RequestedMode, entry.IsUnacknowledged, entry.Ticket, entry.Value = resource.NoMode, false, 0, nil
	if header&entryHasDetails != 0 {
		entry.readDetails(reader)
	}
	entry.Range = nil
	if entry.File.HasRanges() {
		entry.Range = readRange(reader)
	}
	reader.Require(entry.Kind.IsValid() && entry.Mode.IsValid() && entry.File.Index < resource.FileIndexLimit)
	return reader.IsValid()
}

func (e *Entry) readDetails(reader *wire.Reader) {
	e.RequestedMode = resource.Mode(reader.ReadUint8())
	flags := reader.ReadUint8()
	e.Options, e.IsUnacknowledged = LockOptions(flags&entryOptionMask), flags&entryUnacknowledged != 0
	if e.RequestedMode != resource.NoMode {
		reader.Require(e.RequestedMode.IsValid())
		e.Ticket = reader.ReadUint64()
	}
	if flags&entryHasValue != 0 {
		if field := reader.ReadBytes(resource.ValueSize); len(field) == resource.ValueSize {
			e.Value = (*resource.Value)(field)
		}
	}
}
