package peer

import (
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file holds the messages from a requester to a master.

// LockOptions holds the properties of a lock that last as long as the lock.
type LockOptions uint8

// The lock options.
const (
	OptionNotify    LockOptions = 1 << iota // report when the lock blocks a waiter
	OptionNotifyTry                         // report when the lock fails a try-lock
	OptionValue                             // the holder reads the value block
	OptionOwner                             // the lock takes part in deadlock searches
	OptionCombined                          // the lock stands for several of its node, and each grant takes MaxCombinedCount sequence numbers
	OptionBackup                            // the lock's node accepts a ValueBackup, which earlier releases do not
)

// MaxCombinedCount is the most locks that one with OptionCombined stands for.
const MaxCombinedCount = 64

// CountSequences returns the number of sequence numbers that a grant of a lock takes.
func (o LockOptions) CountSequences() int {
	if o&OptionCombined != 0 {
		return MaxCombinedCount
	}
	return 1
}

// Item is one lock of an Acquisition.
type Item struct {
	LockID uint32
	Kind   resource.Kind
	Mode   resource.Mode
}

// Acquisition asks for locks of one file in order, or for the conversion of one.
type Acquisition struct {
	File      resource.File
	Range     *resource.Range // nil unless File has ranges
	Items     [resource.KindCount]Item
	ItemCount uint8
	Options   LockOptions
	IsTry     bool
	// IgnoresWaiters makes a try-lock fail only on a conflict with a holder.
	IgnoresWaiters bool
	// AllowsDelegation lets an item for NL, CR or PR share its sequence number.
	AllowsDelegation bool
	// HasSeal says that the requester holds the seal lock of the fragment.
	HasSeal bool
	// ChecksMode asks for an Answer with HasMode, which a requester without it could not decode.
	ChecksMode bool
	// HeadroomBits is the bit length of the number of bytes that the request must leave free for smaller connections.
	HeadroomBits uint8
}

// valueMessageLength is the encoded size of a Value.
const valueMessageLength = headerLength + 16 + 1 + resource.ValueSize

// An Acquisition starts with these fields. The other lock IDs, the leaf, the range and the padding follow.
const (
	acquisitionFileOffset = 4 + iota // after the first lock ID
	_
	acquisitionLeafLengthOffset
	acquisitionOptionsOffset
	acquisitionHeadroomOffset
	acquisitionFlagsOffset // with the number of items in bits 4 and 5
	acquisitionItemsOffset // a kind and a mode in each byte

	acquisitionFixedLength = acquisitionItemsOffset + resource.KindCount
)

func (a *Acquisition) getLength() int {
	length := acquisitionFixedLength + 4*int(max(a.ItemCount, 1)-1) + len(a.File.Leaf)
	if a.Options&OptionValue != 0 || a.File.Index >= resource.MaxFileCount {
		length += a.getTailLength()
	}
	return length
}

// getTailLength returns the length of the range, and of the padding that makes the request as long as its answer.
func (a *Acquisition) getTailLength() (length int) {
	if a.Options&OptionValue != 0 {
		length = int(a.ItemCount) * valueMessageLength
	}
	switch {
	case a.File.HasRanges():
		return length + rangeLength
	case a.File.Index == resource.SealFileIndex:
		return length + MaxSealLength
	}
	return length
}

func (a *Acquisition) put(buffer []byte) {
	fixed, rest := (*[acquisitionFixedLength]byte)(buffer), buffer[acquisitionFixedLength:]
	order.PutUint32(fixed[:], a.Items[0].LockID)
	order.PutUint16(fixed[acquisitionFileOffset:], a.File.Index)
	fixed[acquisitionLeafLengthOffset] = uint8(len(a.File.Leaf))
	fixed[acquisitionOptionsOffset], fixed[acquisitionHeadroomOffset] = uint8(a.Options), a.HeadroomBits
	fixed[acquisitionFlagsOffset] = toBit(a.ChecksMode)<<6 | a.ItemCount<<4 |
		toBit(a.IsTry) | toBit(a.IgnoresWaiters)<<1 | toBit(a.AllowsDelegation)<<2 | toBit(a.HasSeal)<<3
	items := fixed[acquisitionItemsOffset:]
	items[0], items[1], items[2] = a.Items[0].pack(), a.Items[1].pack(), a.Items[2].pack()
	if len(rest) == 0 {
		return
	}
	for index := 1; index < int(a.ItemCount); index++ {
		order.PutUint32(rest, a.Items[index].LockID)
		rest = rest[4:]
	}
	if rest = rest[copy(rest, a.File.Leaf):]; len(rest) > 0 {
		if clear(rest); a.File.HasRanges() {
			appendRange(rest[:0], a.Range)
		}
	}
}

// get decodes the start of data, and returns the number of bytes that it has read, or -1 if they are invalid.
func (a *Acquisition) get(data []byte) int {
	if len(data) < acquisitionFixedLength {
		return -1
	}
	flags, items := data[acquisitionFlagsOffset], data[acquisitionItemsOffset:acquisitionFixedLength]
	a.File, a.Range = resource.File{Index: order.Uint16(data[acquisitionFileOffset:])}, nil
	a.Options, a.HeadroomBits = LockOptions(data[acquisitionOptionsOffset]), data[acquisitionHeadroomOffset]
	a.IsTry, a.IgnoresWaiters, a.AllowsDelegation, a.HasSeal = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0
	a.ChecksMode, a.ItemCount, a.Items = flags&64 != 0, flags>>4&3, [resource.KindCount]Item{{LockID: order.Uint32(data)}}
	leafOffset := acquisitionFixedLength + 4*int(max(a.ItemCount, 1)-1)
	leafEnd := leafOffset + int(data[acquisitionLeafLengthOffset])
	length := a.getLength() + leafEnd - leafOffset
	if !a.Items[0].unpack(items[0]) || length > len(data) || a.File.Index >= resource.FileIndexLimit {
		return -1
	}
	for index := 1; index < int(a.ItemCount); index++ {
		a.Items[index].LockID = order.Uint32(data[acquisitionFixedLength+4*(index-1):])
		if !a.Items[index].unpack(items[index]) {
			return -1
		}
	}
	if leafEnd > leafOffset {
		a.File.Leaf = data[leafOffset:leafEnd:leafEnd]
	}
	if a.File.HasRanges() {
		a.Range = readRange(new(wire.NewReader(data[leafEnd:])))
	}
	return length
}

func (i *Item) pack() uint8 { return uint8(i.Kind)<<4 | uint8(i.Mode) }

func (i *Item) unpack(packed uint8) (isValid bool) {
	i.Kind, i.Mode = resource.Kind(packed>>4), resource.Mode(packed&15)
	return i.Kind.IsValid() && i.Mode.IsValid()
}

func (a *Acquisition) code(c *Coder) {
	if !c.isDecoding {
		a.put(c.extend(a.getLength()))
		return
	}
	length := a.get(c.data[c.offset:])
	c.require(length >= 0)
	c.offset += max(length, 0)
}

// Acquire carries an Acquisition. Answer or NotMaster answers it.
type Acquire struct {
	Reference
	Acquisition
}

// Len implements Frequent.
func (m *Acquire) Len() int { return headerLength + referenceLength + m.getLength() }

// Put implements Frequent.
func (m *Acquire) Put(buffer []byte) {
	m.putStart((*[headerLength + referenceLength]byte)(buffer), TypeAcquire, len(buffer))
	m.put(buffer[headerLength+referenceLength:])
}

func (m *Acquire) decode(body []byte) bool {
	if len(body) < referenceLength {
		return false
	}
	m.Reference = getReference((*[referenceLength]byte)(body))
	return m.get(body[referenceLength:]) == len(body)-referenceLength && m.ItemCount > 0
}

// Code implements Message.
func (m Acquire) Code(c *Coder) Acquire {
	if c.isDecoding {
		c.require(m.decode(c.readBytes(len(c.data))))
	} else {
		m.Put(c.restart(m.Len()))
	}
	return m
}

// ValueChange is what a downgrade or a release does to the value block.
type ValueChange struct {
	// IsChanged makes the master store Value, or invalidate the value block if Value is nil.
	IsChanged bool
	Value     *resource.Value
}

// Update withdraws a lock's conversion, if any, and weakens the lock to Mode. Updated answers it.
type Update struct {
	LockAddress
	ValueChange
	Mode resource.Mode
}

// Code implements Message.
func (m Update) Code(c *Coder) Update {
	c.begin(TypeUpdate)
	m.code(c)
	codeMode(c, &m.Mode)
	codeFlags(c, &m.IsChanged)
	codeValue(c, &m.Value)
	return m
}

// Release deletes a lock. Released answers it.
type Release struct {
	LockAddress
	ValueChange
	// IsAwaited says that a client waits for the answer.
	IsAwaited bool
}

// A Release has a byte of flags after its address, and then any value block.
const releaseLength = addressLength + 1

// Len implements Frequent.
func (m *Release) Len() int {
	return headerLength + releaseLength + int(toBit(m.Value != nil))*resource.ValueSize
}

// Put implements Frequent.
func (m *Release) Put(buffer []byte) {
	buffer[headerLength+addressLength] = toBit(m.IsChanged) | toBit(m.IsAwaited)<<1 | toBit(m.Value != nil)<<2
	m.putAddress(buffer, TypeRelease)
	if m.Value != nil {
		copy(buffer[headerLength+releaseLength:], m.Value[:])
	}
}

func (m *Release) decode(body []byte) bool {
	switch len(body) {
	case releaseLength:
		m.Value = nil
	case releaseLength + resource.ValueSize:
		m.Value = (*resource.Value)(body[releaseLength:])
	default:
		return false
	}
	m.getAddress((*[addressLength]byte)(body))
	m.IsChanged, m.IsAwaited = body[addressLength]&1 != 0, body[addressLength]&2 != 0
	return body[addressLength]>>2 == toBit(m.Value != nil)
}

// Code implements Message.
func (m Release) Code(c *Coder) Release {
	if c.isDecoding {
		c.require(m.decode(c.readBytes(len(c.data))))
	} else {
		m.Put(c.restart(m.Len()))
	}
	return m
}

// Acknowledge says that the requester has stored the lock's ticket or grant.
type Acknowledge struct{ LockAddress }

// Code implements Message.
func (m Acknowledge) Code(c *Coder) Acknowledge {
	c.begin(TypeAcknowledge)
	m.code(c)
	return m
}
