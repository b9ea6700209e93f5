package delegation

import (
	"crypto/sha256"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// resourceID is a map key without a pointer, which the garbage collector need not visit. It holds the kind, and then
// the length and bytes of a short file name, or zero and 176 bits of the SHA-256 of a long one.
type resourceID [24]byte

func computeID(key peer.ResourceKey) (id resourceID) {
	const nameOffset = 2
	if len(key) == 0 {
		return id
	}
	name := key[1:]
	if id[0] = key[0]; len(name) <= len(id)-nameOffset {
		id[1] = uint8(len(name))
		copy(id[nameOffset:], name)
		return id
	}
	sum := sha256.Sum256(name)
	copy(id[nameOffset:], sum[:])
	return id
}

func (id resourceID) withKind(kind resource.Kind) resourceID {
	id[0] = uint8(kind)
	return id
}
