package peer

import (
	"iter"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// ResourceKey names a resource without ranges within its group: its kind, its file's index and its leaf.
type ResourceKey []byte

const resourceKeyLeafOffset = 3

// AppendResourceKey appends the key of a resource to buffer.
func AppendResourceKey(buffer []byte, file resource.File, kind resource.Kind) ResourceKey {
	return append(order.AppendUint16(append(buffer, uint8(kind)), file.Index), file.Leaf...)
}

// GetLeaf returns the part of the key that is the file's leaf.
func (k ResourceKey) GetLeaf() []byte { return k[min(resourceKeyLeafOffset, len(k)):] }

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

// DelegatedResources is a list of resources. Each has the sequence number of its grants, the length of its key, and that key.
type DelegatedResources []byte

const delegatedKeyOffset = 8 + 1

// Append returns the list with one more resource.
func (r DelegatedResources) Append(key ResourceKey, sequence uint64) DelegatedResources {
	return append(append(order.AppendUint64(r, sequence), uint8(len(key))), key...)
}

// All returns the keys and the sequence numbers. It ignores an incomplete resource at the end.
func (r DelegatedResources) All() iter.Seq2[ResourceKey, uint64] {
	return func(yield func(ResourceKey, uint64) bool) {
		for rest := r; len(rest) >= delegatedKeyOffset; {
			end := delegatedKeyOffset + int(rest[delegatedKeyOffset-1])
			if end > len(rest) || !yield(ResourceKey(rest[delegatedKeyOffset:end]), order.Uint64(rest)) {
				return
			}
			rest = rest[end:]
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
