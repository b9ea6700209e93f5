package resource

import (
	"bytes"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// A directory starts as one fragment. A full fragment is sealed: it keeps the files that it
// has, as a Filter, and each other name belongs to one of its children. No lock ever moves.

const (
	// MaxLeafLength is the longest leaf in a fragment. With a prefix, its length still fits in a byte.
	MaxLeafLength = 252
	// MaxFragmentDepth is the number of levels below a directory's first fragment. The last is never sealed.
	MaxFragmentDepth = 8

	// childCount is below '/', so that a key's last slash is the directory's.
	childCount = 32
	// FilterBytesPerLeaf and filterProbeCount make a filter keep one in 5,000 of the other names.
	FilterBytesPerLeaf = 4
	filterProbeCount   = 4
)

// NewLeafFile returns the File of a leaf in any fragment of its directory.
func NewLeafFile(leaf []byte) File {
	return File{Index: uint16(xxh3.Hash(leaf) % MaxFileCount), Leaf: leaf}
}

// GetDepth returns the level of the fragment with the given key, which is zero for a directory's first.
func GetDepth(key []byte) int { return len(key) - 1 - bytes.LastIndexByte(key, '/') }

// AppendChild turns a fragment's key into that of the child for leaf.
func AppendChild(key, leaf []byte) []byte {
	return append(key, byte(xxh3.HashSeed(leaf, uint64(len(key)))%childCount))
}

// GetParentKey returns the key of the fragment of which key names a child.
func GetParentKey(key []byte) []byte { return key[:len(key)-1] }

// Filter is a Bloom filter of the leaves that a sealed fragment keeps. A false
// positive is one more leaf that it keeps, since all nodes use the same filter.
type Filter []byte

// findBit returns the byte and the mask of one of the bits for a leaf's hash.
func (f Filter) findBit(hash xxh3.Uint128, probe uint64) (*byte, byte) {
	position, _ := bits.Mul64(hash.Hi+probe*hash.Lo, 8*uint64(len(f)))
	return &f[position/8], 1 << (position % 8)
}

// Add makes the filter contain leaf.
func (f Filter) Add(leaf []byte) {
	hash := xxh3.Hash128(leaf)
	for probe := range uint64(filterProbeCount) {
		bitmap, mask := f.findBit(hash, probe)
		*bitmap |= mask
	}
}

// Contains reports whether leaf stays in the sealed fragment.
func (f Filter) Contains(leaf []byte) bool {
	hash := xxh3.Hash128(leaf)
	for probe := range uint64(filterProbeCount) {
		if bitmap, mask := f.findBit(hash, probe); *bitmap&mask == 0 {
			return false
		}
	}
	return true
}
