package resource

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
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

	// A group key is: lockspace length (1 byte), offset of the removed digits
	// in the name (2 bytes), lockspace, name without the removed digits.
	keyHeaderLength = 3
	noDigitOffset   = 0xFFFF

	// MaxKeyLength is the largest group key in bytes.
	MaxKeyLength = keyHeaderLength + MaxLockspaceLength + MaxNameLength
)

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

// AppendGroupKey appends the group key of (lockspace, name) to key and returns
// it with the file's index in the group. The index is the value of the last
// digitCount digits of the last run of at least digitCount digits in the final
// path component. Distinct names never share both key and index.
func AppendGroupKey(key, lockspace, name []byte, digitCount int) ([]byte, uint16) {
	if string(lockspace) == DefaultLockspace {
		lockspace = nil
	}
	offset := findDigitOffset(name, digitCount)
	key = append(key, byte(len(lockspace)), byte(offset), byte(offset>>8))
	key = append(key, lockspace...)
	if offset == noDigitOffset {
		return append(key, name...), 0
	}
	var fileIndex uint16
	for _, digit := range name[offset : offset+digitCount] {
		fileIndex = fileIndex*10 + uint16(digit-'0')
	}
	key = append(key, name[:offset]...)
	return append(key, name[offset+digitCount:]...), fileIndex
}

func findDigitOffset(name []byte, digitCount int) int {
	if digitCount == 0 {
		return noDigitOffset
	}
	runLength := 0
	for index := len(name) - 1; index >= 0 && name[index] != '/'; index-- {
		if name[index]-'0' > 9 {
			runLength = 0
		} else if runLength++; runLength == digitCount {
			return index
		}
	}
	return noDigitOffset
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
// each of the digitCount removed digits.
func FormatGroupKey(key []byte, digitCount int) (lockspace, pattern string) {
	lockspaceBytes, stem := SplitGroupKey(key)
	lockspace = string(lockspaceBytes)
	if lockspace == "" {
		lockspace = DefaultLockspace
	}
	if stem == nil {
		return lockspace, ""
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

// HasDigits reports whether digits were removed from the names of the group
// with the given key. If not, the group has one file, with index zero.
func HasDigits(key []byte) bool { return binary.LittleEndian.Uint16(key[1:]) != noDigitOffset }

// GetParent returns the directory part of the name in key.
func GetParent(key []byte) []byte {
	_, stem := SplitGroupKey(key)
	return stem[:max(bytes.LastIndexByte(stem, '/'), 0)]
}
