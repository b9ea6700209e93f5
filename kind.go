package loftlock

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Kind selects one of the three independent resources that share a name.
type Kind uint8

// The resource kinds. Write is the zero value, so that every client has the same default.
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

// IsValid reports whether k is Meta, Write or Open.
func (k Kind) IsValid() bool { return k <= Open }

func (k Kind) toProtocol() resource.Kind {
	if !k.IsValid() {
		return resource.Kind(k)
	}
	return resource.Kind(slices.Index(protocolKinds[:], k))
}

func (k Kind) String() string { return k.toProtocol().String() }

// MarshalText implements [encoding.TextMarshaler].
func (k Kind) MarshalText() ([]byte, error) { return k.toProtocol().MarshalText() }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (k *Kind) UnmarshalText(text []byte) (err error) {
	*k, err = ParseKind(string(text))
	return err
}

// ParseKind returns the kind that text names, in any letter case.
func ParseKind(text string) (Kind, error) {
	kind, err := resource.ParseKind(text)
	if err != nil {
		return 0, err
	}
	return protocolKinds[kind], nil
}

// toProtocol returns the modes by the protocol's kinds.
func (m FileModes) toProtocol() (modes [resource.KindCount]resource.Mode) {
	for index, kind := range protocolKinds {
		modes[index] = m[kind].toProtocol()
	}
	return modes
}
