package peer

import "github.com/lofthouse-pictures/loftlock/internal/resource"

// Replay gives the sender the locks that its predecessor held or awaited. Answer answers it.
type Replay struct {
	// PreviousIDs holds the predecessor's lock ID for each item.
	PreviousIDs [resource.KindCount]uint32
	// Ticket is zero for held locks. Otherwise the item of WaitingKind had it, and those before that were granted.
	Ticket      uint64
	WaitingKind resource.Kind
	// IsConverting keeps the conversion of the one held lock, whether it waits or has been granted.
	IsConverting bool
	// AreValuesConfirmed is that of wire.Replay.
	AreValuesConfirmed bool
	// HasSavedSeal lets the master ask for a SavedSeal, by OutcomeWouldBlock.
	HasSavedSeal bool
	Reference
	Acquisition Acquisition
	// Batch holds further replays of held locks in the group. The master takes them in order after a grant of the first, and
	// sends Adopted before its Answer.
	Batch []byte
}

// Code implements Message.
func (m Replay) Code(c *Coder) Replay {
	c.begin(TypeReplay)
	m.code(c)
	m.Acquisition.code(c)
	for index := range m.PreviousIDs {
		code32(c, &m.PreviousIDs[index])
	}
	code64(c, &m.Ticket)
	codeEnum(c, &m.WaitingKind, resource.KindCount)
	codeFlags(c, &m.IsConverting, &m.AreValuesConfirmed, &m.HasSavedSeal)
	codeBytes(c, &m.Batch)
	return m
}

// A replay in a batch has a file index (2 bytes), options, flags and the length of the leaf (1 each). The leaf follows,
// and for each item its kind and mode (1), its ID and its previous ID (4 each).
const batchedHeaderLength, batchedItemLength = 5, 9

// AppendToBatch appends the replay of held locks that have no range, value block or conversion.
func (m *Replay) AppendToBatch(batch []byte) []byte {
	held := &m.Acquisition
	batch = append(order.AppendUint16(batch, held.File.Index), byte(held.Options), held.ItemCount<<1|toBit(m.AreValuesConfirmed), byte(len(held.File.Leaf)))
	batch = append(batch, held.File.Leaf...)
	for index := range held.ItemCount {
		item := &held.Items[index]
		batch = order.AppendUint32(order.AppendUint32(append(batch, item.pack()), item.LockID), m.PreviousIDs[index])
	}
	return batch
}

// ReadFromBatch sets the fields that AppendToBatch has encoded at the start of batch, and returns the bytes after them.
func (m *Replay) ReadFromBatch(batch []byte) (rest []byte, isValid bool) {
	if len(batch) < batchedHeaderLength {
		return nil, false
	}
	held, leafEnd := &m.Acquisition, batchedHeaderLength+int(batch[4])
	held.File.Index, held.Options, held.ItemCount, m.AreValuesConfirmed = order.Uint16(batch), LockOptions(batch[2]), batch[3]>>1, batch[3]&1 != 0
	if held.ItemCount == 0 || held.ItemCount > resource.KindCount || len(batch) < leafEnd+int(held.ItemCount)*batchedItemLength {
		return nil, false
	}
	held.File.Leaf, rest = batch[batchedHeaderLength:leafEnd:leafEnd], batch[leafEnd:]
	isValid = held.File.Index < resource.MaxFileCount && held.Options&OptionValue == 0
	for index := range held.ItemCount {
		item := &held.Items[index]
		isValid = item.unpack(rest[0]) && isValid
		item.LockID, m.PreviousIDs[index], rest = order.Uint32(rest[1:]), order.Uint32(rest[5:]), rest[batchedItemLength:]
	}
	return rest, isValid
}

// Adopted grants the first Count replays in the batch of the addressed lock's Replay.
type Adopted struct {
	LockAddress
	Count uint16
}

// Code implements Message.
func (m Adopted) Code(c *Coder) Adopted {
	c.begin(TypeAdopted)
	m.code(c)
	code16(c, &m.Count)
	return m
}

// SavedSeal carries the filter of a seal lock that the sender's predecessor held at its exit.
type SavedSeal struct {
	Reference
	Filter resource.Filter
	// WorkerVersion is the latest version of the worker table that the predecessor had heard of when it saved the seal.
	WorkerVersion uint32
}

// Code implements Message.
func (m SavedSeal) Code(c *Coder) SavedSeal {
	c.begin(TypeSavedSeal)
	m.code(c)
	code32(c, &m.WorkerVersion)
	codeFilter(c, &m.Filter)
	return m
}
