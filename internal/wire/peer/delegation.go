package peer

import (
	"iter"
	"math/bits"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// ResourceKey names a resource without ranges within its group: its kind, its file's index and its leaf.
type ResourceKey []byte

const resourceKeyLeafOffset = 3

// AppendResourceKey appends the key of a resource to buffer.
func AppendResourceKey(buffer []byte, file resource.File, kind resource.Kind) ResourceKey {
	return append(order.AppendUint16(append(buffer, uint8(kind)), file.Index), file.Leaf...)
}

// Split returns the file and the kind of a key. The file of a malformed key is the internal one of the delegation locks.
func (k ResourceKey) Split() (resource.File, resource.Kind) {
	if len(k) < resourceKeyLeafOffset || k[0] >= resource.KindCount {
		return resource.File{Index: resource.DelegationFileIndex}, 0
	}
	return resource.File{Index: order.Uint16(k[1:]), Leaf: k[resourceKeyLeafOffset:]}, resource.Kind(k[0])
}

// DelegationRequest follows the request for a delegation lock, and asks for the resources whose grant has earned the offer.
type DelegationRequest struct {
	LockAddress
	File resource.File
	// Kinds has a bit for each kind.
	Kinds uint8
}

// Code implements Message.
func (m DelegationRequest) Code(c *Coder) DelegationRequest {
	c.begin(TypeDelegationRequest)
	m.code(c)
	codeFile(c, &m.File)
	code8(c, &m.Kinds)
	return m
}

// Delegation lets the holder of a delegation lock grant NL, CR and PR on further resources.
type Delegation struct {
	LockAddress
	Resources DelegatedResources
}

// Code implements Message.
func (m Delegation) Code(c *Coder) Delegation {
	c.begin(TypeDelegation)
	m.code(c)
	codeBytes(c, (*[]byte)(&m.Resources))
	return m
}

// DelegatedSequences has the sequence number of a delegate's grants for each kind of a file, or zero for one that it lacks.
type DelegatedSequences [resource.KindCount]uint64

// DelegatedResources is a list of files. Each has its index, a bit for each delegated kind, the length of its leaf, that leaf,
// and the sequence number of each of those kinds.
type DelegatedResources []byte

const delegatedLeafOffset, sequenceLength = 4, 8

// Append returns the list with one more file, or unchanged if no kind is delegated.
func (r DelegatedResources) Append(file resource.File, sequences DelegatedSequences) DelegatedResources {
	if sequences == (DelegatedSequences{}) {
		return r
	}
	kindsOffset := len(r) + 2
	r = append(append(order.AppendUint16(r, file.Index), 0, uint8(len(file.Leaf))), file.Leaf...)
	for kind, sequence := range sequences {
		if sequence != 0 {
			r = order.AppendUint64(r, sequence)
			r[kindsOffset] |= 1 << kind
		}
	}
	return r
}

// All returns the files and their sequence numbers. It ignores an incomplete file at the end.
func (r DelegatedResources) All() iter.Seq2[resource.File, DelegatedSequences] {
	return func(yield func(resource.File, DelegatedSequences) bool) {
		for rest := r; len(rest) >= delegatedLeafOffset; {
			kinds, leafEnd := rest[2], delegatedLeafOffset+int(rest[3])
			if leafEnd+sequenceLength*bits.OnesCount8(kinds) > len(rest) {
				return
			}
			file := resource.File{Index: order.Uint16(rest), Leaf: rest[delegatedLeafOffset:leafEnd]}
			var sequences DelegatedSequences
			rest = rest[leafEnd:]
			for kind := range sequences {
				if kinds>>kind&1 != 0 {
					sequences[kind], rest = order.Uint64(rest), rest[sequenceLength:]
				}
			}
			if !yield(file, sequences) {
				return
			}
		}
	}
}

// Recall takes a resource from a delegate, or all if Key is empty. Recalled, or the release of the delegation lock, answers it.
type Recall struct {
	LockAddress
	Key ResourceKey
}

// Code implements Message.
func (m Recall) Code(c *Coder) Recall {
	c.begin(TypeRecall)
	m.code(c)
	codeBytes(c, (*[]byte)(&m.Key))
	return m
}

// Recalled says that the delegate no longer grants a resource, and that the master knows all of its locks there.
type Recalled struct {
	LockAddress
	Key ResourceKey
	// RefusalCount counts the delegation's refused registrations. The message is void if the master has refused more.
	RefusalCount uint32
}

// Code implements Message.
func (m Recalled) Code(c *Coder) Recalled {
	c.begin(TypeRecalled)
	m.code(c)
	code32(c, &m.RefusalCount)
	codeBytes(c, (*[]byte)(&m.Key))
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
