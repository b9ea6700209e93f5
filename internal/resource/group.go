package resource

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	// MaxNameLength is the largest resource name in bytes.
	MaxNameLength = 4096
	// MaxLockspaceLength is the largest lockspace name in bytes.
	MaxLockspaceLength = 64
	// DefaultLockspace is the lockspace that an empty lockspace name selects.
	DefaultLockspace = "default"

	// DefaultGroupDigits is the number of digits that grouping removes by default.
	DefaultGroupDigits = 2
	// MaxGroupDigits is the largest number of digits that grouping can remove.
	MaxGroupDigits = 3

	// A group key is: lockspace length (1 byte), layout (2 bytes), lockspace and stem. The layout of a
	// sequence is the offset of the removed digits in the name, and its stem is the name without them.
	// The stem of a fragment is the directory with its last slash, and one byte for each level below it.
	keyHeaderLength = 3
	singleLayout    = 0xFFFF
	fragmentLayout  = 0xFFFE

	// MaxKeyLength is the largest group key in bytes.
	MaxKeyLength = keyHeaderLength + MaxLockspaceLength + MaxNameLength + MaxFragmentDepth
)

// Shape says which names a group holds.
type Shape uint8

// The shapes of groups.
const (
	Single   Shape = iota // one name
	Sequence              // the names that differ only in the last digits of a frame or inode number
	Fragment              // some or all of the other names of one directory
)

// The file indexes of names are below MaxFileCount. The higher ones name a group's internal resources.
const (
	MaxFileCount = 1000
	// SealFileIndex has the locks that keep a fragment sealed.
	SealFileIndex = 1022
	// DelegationFileIndex has the locks of a group's delegates.
	DelegationFileIndex = 1023
	FileIndexLimit      = 2048
)

// File names a file within its group.
type File struct {
	// Index is the value of the removed digits in a sequence, and a hash of Leaf in a fragment.
	Index uint16
	// Leaf is the last path component in a fragment, and else empty.
	Leaf []byte
}

// IsInternal reports whether the file holds a group's internal locks, and so has no name.
func (f File) IsInternal() bool { return f.Index == SealFileIndex || f.Index == DelegationFileIndex }

// IsEqual reports whether f and other name the same file of a group.
func (f File) IsEqual(other File) bool {
	return f.Index == other.Index && bytes.Equal(f.Leaf, other.Leaf)
}

// CheckName returns an error if a lockspace of lockspaceLength bytes or a name
// of nameLength bytes is outside the limits.
func CheckName(lockspaceLength, nameLength int) error {
	switch {
	case nameLength == 0:
		return errors.New("resource name is empty")
	case nameLength > MaxNameLength:
		return fmt.Errorf("resource name has %d bytes: the limit is %d", nameLength, MaxNameLength)
	case lockspaceLength > MaxLockspaceLength:
		return fmt.Errorf("lockspace name has %d bytes: the limit is %d", lockspaceLength, MaxLockspaceLength)
	}
	return nil
}

// Parse is the result of parsing a name, with which its key can be built again at the cost of a copy.
// The zero value stands for a name that has not been parsed.
type Parse struct {
	// Hash is that of the key.
	Hash                          uint32
	layout, leafOffset, fileIndex uint16
	isSet                         bool
}

// AppendGroupKey appends the group key of (lockspace, name) to key and returns it with the name's File. A
// sequence holds the names that differ in digitCount digits; with zero, each name is a group. A fragment's key
// is that of the whole directory. Distinct names never share both key and File, whose Leaf is a part of name.
func AppendGroupKey(key, lockspace, name []byte, digitCount int) ([]byte, File) {
	return new(Parse).AppendGroupKey(key, lockspace, name, digitCount)
}

// AppendGroupKey is the function of that name. It sets p, unless an earlier call with the same name has done so.
func (p *Parse) AppendGroupKey(key, lockspace, name []byte, digitCount int) ([]byte, File) {
	if !p.isSet {
		p.parseName(name, digitCount)
	}
	start, layout, file := len(key), int(p.layout), File{Index: p.fileIndex}
	key = append(key, 0, byte(layout), byte(layout>>8))
	if len(lockspace) > 0 && string(lockspace) != DefaultLockspace {
		key = append(key, lockspace...)
		key[start] = byte(len(lockspace))
	}
	switch layout {
	case singleLayout:
		key = append(key, name...)
	case fragmentLayout:
		key, file.Leaf = append(key, name[:p.leafOffset]...), name[p.leafOffset:]
	default:
		key = append(append(key, name[:layout]...), name[layout+digitCount:]...)
	}
	if !p.isSet {
		p.Hash, p.isSet = HashKey(key[start:]), true
	}
	return key, file
}

func (p *Parse) parseName(name []byte, digitCount int) {
	leafOffset := findLeaf(name)
	layout := chooseLayout(name, leafOffset, digitCount)
	p.layout, p.leafOffset = uint16(layout), uint16(leafOffset)
	switch layout {
	case singleLayout:
	case fragmentLayout:
		p.fileIndex = NewLeafFile(name[leafOffset:]).Index
	default:
		for _, digit := range name[layout : layout+digitCount] {
			p.fileIndex = p.fileIndex*10 + uint16(digit-'0')
		}
	}
}

// findLeaf returns the offset after the last slash of name, or zero. It skips
// eight bytes at a time, because bytes.LastIndexByte is not vectorized.
func findLeaf(name []byte) int {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	for ; len(name) >= 8; name = name[:len(name)-8] {
		word := binary.LittleEndian.Uint64(name[len(name)-8:]) ^ '/'*lowBits
		if slashes := highBits &^ (word | ((word | highBits) - lowBits)); slashes != 0 {
			return len(name) - bits.LeadingZeros64(slashes)>>3
		}
	}
	return bytes.LastIndexByte(name, '/') + 1
}

func chooseLayout(name []byte, leafOffset, digitCount int) int {
	leaf := name[leafOffset:]
	offset, fallback := -1, singleLayout
	switch {
	case digitCount == 0:
	case leafOffset > 0 && len(leaf) > 0 && len(leaf) <= MaxLeafLength:
		offset, fallback = findFrameDigits(leaf, digitCount), fragmentLayout
	default:
		offset = findLastDigits(leaf, digitCount)
	}
	if offset < 0 {
		return fallback
	}
	return leafOffset + offset
}

// SplitGroupKey returns the lockspace of key and its name without the removed
// digits. The default lockspace is returned as an empty slice.
func SplitGroupKey(key []byte) (lockspace, stem []byte) {
	if !IsGroupKey(key) {
		return nil, nil
	}
	end := keyHeaderLength + int(key[0])
	return key[keyHeaderLength:end], key[end:]
}

// FormatGroupKey returns the lockspace of key and its name with one '#' for
// each of the digitCount removed digits, or with '*' for a fragment's leaves.
func FormatGroupKey(key []byte, digitCount int) (lockspace, pattern string) {
	lockspaceBytes, stem := SplitGroupKey(key)
	lockspace = string(lockspaceBytes)
	if lockspace == "" {
		lockspace = DefaultLockspace
	}
	if stem == nil {
		return lockspace, ""
	}
	if GetShape(key) == Fragment {
		return lockspace, string(GetParent(key)) + "/*"
	}
	offset := int(binary.LittleEndian.Uint16(key[1:]))
	if offset > len(stem) {
		return lockspace, string(stem)
	}
	return lockspace, string(stem[:offset]) + strings.Repeat("#", digitCount) + string(stem[offset:])
}

// IsGroupKey reports whether key has the layout that AppendGroupKey produces.
func IsGroupKey(key []byte) bool {
	return len(key) >= keyHeaderLength && len(key) <= MaxKeyLength && len(key) >= keyHeaderLength+int(key[0])
}

// GetShape returns the shape of the group with the given key.
func GetShape(key []byte) Shape {
	switch binary.LittleEndian.Uint16(key[1:]) {
	case singleLayout:
		return Single
	case fragmentLayout:
		return Fragment
	}
	return Sequence
}

// HashKey returns the hash of a group key, which selects its directory shard.
func HashKey(key []byte) uint32 { return uint32(xxh3.Hash(key)) }

// GetParent returns the directory part of the name in key.
func GetParent(key []byte) []byte {
	_, stem := SplitGroupKey(key)
	return stem[:max(bytes.LastIndexByte(stem, '/'), 0)]
}

// AppendName appends the name for which AppendGroupKey has returned file and key, or an ancestor of key.
func AppendName(name, key []byte, file File, digitCount int) []byte {
	_, stem := SplitGroupKey(key)
	switch GetShape(key) {
	case Single:
		return append(name, stem...)
	case Fragment:
		return append(append(name, stem[:len(stem)-GetDepth(key)]...), file.Leaf...)
	}
	offset := binary.LittleEndian.Uint16(key[1:])
	return fmt.Appendf(name, "%s%0*d%s", stem[:offset], digitCount, file.Index&^RangeIndexBit, stem[offset:])
}
