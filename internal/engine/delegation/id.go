package delegation

import (
	"crypto/sha256"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// fileID is a map key without a pointer, which the garbage collector need not visit. It holds a
// file's index, and then the length and bytes of a short leaf, or 255 and 168 bits of the SHA-256 of a long one.
type fileID [24]byte

func computeID(file resource.File) (id fileID) {
	const leafOffset, hashedLength = 3, 255
	id[0], id[1] = uint8(file.Index), uint8(file.Index>>8)
	if len(file.Leaf) <= len(id)-leafOffset {
		id[2] = uint8(len(file.Leaf))
		copy(id[leafOffset:], file.Leaf)
		return id
	}
	sum := sha256.Sum256(file.Leaf)
	id[2] = hashedLength
	copy(id[leafOffset:], sum[:])
	return id
}
