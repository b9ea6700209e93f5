package resource

import (
	"fmt"
	"strings"
)

// Kind selects one of a file's three independent resources. A request for
// several kinds takes them in ascending order.
type Kind uint8

// The resource kinds.
const (
	Meta Kind = iota
	Write
	Open
)

// KindCount is the number of kinds.
const KindCount = 3

// ValueSize is the size of a value block in bytes.
const ValueSize = 64

// Value is the content of a value block.
type Value = [ValueSize]byte

var kindNames = [KindCount]string{"meta", "write", "open"}

// ParseKind returns the kind named by text, in any letter case.
func ParseKind(text string) (Kind, error) {
	for index, name := range kindNames {
		if strings.EqualFold(strings.TrimSpace(text), name) {
			return Kind(index), nil
		}
	}
	return 0, fmt.Errorf("unknown resource kind %q: expected meta, write or open", text)
}

// IsValid reports whether k is one of the three kinds.
func (k Kind) IsValid() bool { return k < KindCount }

func (k Kind) String() string {
	if !k.IsValid() {
		return fmt.Sprintf("Kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Kind) UnmarshalText(text []byte) (err error) {
	*k, err = ParseKind(string(text))
	return err
}
