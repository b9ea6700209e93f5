package peer

import "github.com/lofthouse-pictures/loftlock/internal/resource"

// This file holds the messages from a requester to a master.

// LockOptions holds the properties of a lock that last as long as the lock.
type LockOptions uint8

// The lock options.
const (
	OptionNotify    LockOptions = 1 << iota // report when the lock blocks a waiter
	OptionNotifyTry                         // report when the lock fails a try-lock
	OptionValue                             // the holder reads the value block
	OptionOwner                             // the lock takes part in deadlock searches
)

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
	// HeadroomBits is the bit length of the number of bytes that the request must leave free for smaller connections.
	HeadroomBits uint8
}

// valueMessageLength is the encoded size of a Value.
const valueMessageLength = headerLength + 16 + 1 + resource.ValueSize

func (a *Acquisition) code(c *Coder) {
	code32(c, &a.Items[0].LockID)
	codeFile(c, &a.File)
	codeRange(c, &a.Range, a.File.HasRanges())
	code8(c, &a.Options)
	code8(c, &a.HeadroomBits)
	codeFlags(c, &a.IsTry, &a.IgnoresWaiters, &a.AllowsDelegation, &a.HasSeal)
	codeEnum(c, &a.ItemCount, resource.KindCount+1)
	for index := range min(a.ItemCount, resource.KindCount) {
		item := &a.Items[index]
		if index > 0 {
			code32(c, &item.LockID)
		}
		codeEnum(c, &item.Kind, resource.KindCount)
		codeMode(c, &item.Mode)
		if a.Options&OptionValue != 0 {
			codePadding(c, valueMessageLength)
		}
	}
	switch a.File.Index {
	case resource.SealFileIndex:
		codePadding(c, MaxSealLength)
	case resource.DelegationFileIndex:
		codePadding(c, delegationLength)
	}
}

// Acquire carries an Acquisition. Answer or NotMaster answers it.
type Acquire struct {
	Reference
	Acquisition
}

// Code implements Message.
func (m Acquire) Code(c *Coder) Acquire {
	c.begin(TypeAcquire)
	m.Reference.code(c)
	m.Acquisition.code(c)
	c.require(m.ItemCount > 0)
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

// Code implements Message.
func (m Release) Code(c *Coder) Release {
	c.begin(TypeRelease)
	m.code(c)
	codeFlags(c, &m.IsChanged, &m.IsAwaited)
	if m.IsChanged {
		codeValue(c, &m.Value)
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
