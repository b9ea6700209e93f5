package session

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Kind selects one of the three independent resources that share a name.
type Kind uint8

// The resource kinds.
const (
	Write Kind = iota // a file's content
	Meta              // a file's attributes, or a directory's entries
	Open              // held while a file is open
)

// KindCount is the number of kinds.
const KindCount = 3

// protocolKinds is indexed by the protocol's kinds, which are numbered in the order in which a file's locks are taken.
// Released clients fix both numberings: the protocol's by their bytes, and Kind's by its zero value.
var protocolKinds = [resource.KindCount]Kind{resource.Meta: Meta, resource.Write: Write, resource.Open: Open}

// DecodeKind undoes [Kind.ToProtocol] for a valid kind.
func DecodeKind(kind resource.Kind) Kind { return protocolKinds[kind] }

// ToProtocol returns the number of k in the client protocol.
func (k Kind) ToProtocol() resource.Kind {
	if k > Open {
		return resource.Kind(k)
	}
	return resource.Kind(slices.Index(protocolKinds[:], k))
}

// FileModes holds one mode per Kind.
type FileModes [KindCount]Mode

// ToProtocol returns the modes by the protocol's kinds.
func (m FileModes) ToProtocol() (modes [resource.KindCount]resource.Mode) {
	for index, kind := range protocolKinds {
		modes[index] = m[kind].ToProtocol()
	}
	return modes
}
