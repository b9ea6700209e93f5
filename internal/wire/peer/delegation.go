package peer

import (
	"math"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Slots is a set of the resources of a group, by kind and by file index modulo 128.
// Each file of a sequence of 100 has slots of its own.
type Slots [resource.KindCount][2]uint64

// SlotsPerKind is that modulus.
const SlotsPerKind = 128

// AllSlots returns the set of all resources.
func AllSlots() (all Slots) {
	for kind := range all {
		all[kind] = [2]uint64{math.MaxUint64, math.MaxUint64}
	}
	return all
}

// Contains reports whether the set has the slot of a resource.
func (s *Slots) Contains(fileIndex uint16, kind resource.Kind) bool {
	return s[kind][fileIndex/64%2]>>(fileIndex%64)&1 != 0
}

// Add adds the slot of a resource.
func (s *Slots) Add(fileIndex uint16, kind resource.Kind) {
	s[kind][fileIndex/64%2] |= 1 << (fileIndex % 64)
}

// Remove removes the slot of a resource.
func (s *Slots) Remove(fileIndex uint16, kind resource.Kind) {
	s[kind][fileIndex/64%2] &^= 1 << (fileIndex % 64)
}

// Intersect removes the slots that other lacks, and reports whether there was one.
func (s *Slots) Intersect(other *Slots) bool {
	previous := *s
	for kind := range s {
		s[kind][0] &= other[kind][0]
		s[kind][1] &= other[kind][1]
	}
	return *s != previous
}

// Invert replaces the set by its complement.
func (s *Slots) Invert() {
	for kind := range s {
		s[kind] = [2]uint64{^s[kind][0], ^s[kind][1]}
	}
}

// Unite adds the slots of other.
func (s *Slots) Unite(other *Slots) {
	for kind := range s {
		s[kind][0] |= other[kind][0]
		s[kind][1] |= other[kind][1]
	}
}

func (s *Slots) code(c *Coder) {
	for kind := range s {
		code64(c, &s[kind][0])
		code64(c, &s[kind][1])
	}
}

// Delegation precedes the grant of a delegation lock. It lets the receiver grant NL, CR and PR on Slots, with Sequence.
type Delegation struct {
	LockAddress
	Sequence uint64
	Slots    Slots
}

// delegationLength is the encoded size of a Delegation.
const delegationLength = headerLength + 16 + 8 + 48

// Code implements Message.
func (m Delegation) Code(c *Coder) Delegation {
	c.begin(TypeDelegation)
	m.code(c)
	code64(c, &m.Sequence)
	m.Slots.code(c)
	return m
}

// Redelegation adds the slot of a resource to a delegation, with a number of its own.
type Redelegation struct {
	LockAddress
	Sequence  uint64
	FileIndex uint16
	Kind      resource.Kind
}

// Code implements Message.
func (m Redelegation) Code(c *Coder) Redelegation {
	c.begin(TypeRedelegation)
	m.code(c)
	code64(c, &m.Sequence)
	code16(c, &m.FileIndex)
	codeEnum(c, &m.Kind, resource.KindCount)
	return m
}

// Recall takes all slots but Kept from a delegation. Recalled, or the release of the delegation lock, answers it.
type Recall struct {
	LockAddress
	Kept Slots
}

// Code implements Message.
func (m Recall) Code(c *Coder) Recall {
	c.begin(TypeRecall)
	m.code(c)
	m.Kept.code(c)
	return m
}

// Recalled says that the delegate grants nothing outside Kept, and that the master knows all of its locks there.
type Recalled struct {
	LockAddress
	Kept Slots
	// RefusalCount counts the delegation's refused registrations. The message is void if the master has refused more.
	RefusalCount uint32
}

// Code implements Message.
func (m Recalled) Code(c *Coder) Recalled {
	c.begin(TypeRecalled)
	m.code(c)
	code32(c, &m.RefusalCount)
	m.Kept.code(c)
	return m
}

// Register tells the master of a lock that a delegate has granted, or that a carrier has stood for.
// Updated or RegistrationRefused answers it.
type Register struct {
	LockAddress
	File    resource.File
	Kind    resource.Kind
	Mode    resource.Mode
	Options LockOptions
	// CarrierID is zero for the lock of a delegate.
	CarrierID uint32
}

// Code implements Message.
func (m Register) Code(c *Coder) Register {
	c.begin(TypeRegister)
	m.code(c)
	codeFile(c, &m.File)
	codeEnum(c, &m.Kind, resource.KindCount)
	codeMode(c, &m.Mode)
	code8(c, &m.Options)
	code32(c, &m.CarrierID)
	return m
}

// RegistrationRefused says that the master has no memory for a Register now.
type RegistrationRefused struct{ LockAddress }

// Code implements Message.
func (m RegistrationRefused) Code(c *Coder) RegistrationRefused {
	c.begin(TypeRegistrationRefused)
	m.code(c)
	return m
}
