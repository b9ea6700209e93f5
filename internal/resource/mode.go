// Package resource defines lock modes, resource kinds, names and groups.
package resource

import (
	"fmt"
	"strings"
)

// Mode is a VMS lock mode. The numeric values match Linux DLM.
type Mode uint8

// The six lock modes, and NoMode for the absence of one.
const (
	NL     Mode = iota // null
	CR                 // concurrent read
	CW                 // concurrent write
	PR                 // protected read
	PW                 // protected write
	EX                 // exclusive
	NoMode Mode = 7
)

var modeNames = [...]string{"NL", "CR", "CW", "PR", "PW", "EX"}

// conflictSets[mode] is the set of modes that are incompatible with mode.
var conflictSets = [8]ModeSet{
	CR: 1 << EX,
	CW: 1<<PR | 1<<PW | 1<<EX,
	PR: 1<<CW | 1<<PW | 1<<EX,
	PW: 1<<CW | 1<<PR | 1<<PW | 1<<EX,
	EX: 1<<CR | 1<<CW | 1<<PR | 1<<PW | 1<<EX,
}

// ParseMode returns the mode named by text, in any letter case.
func ParseMode(text string) (Mode, error) {
	for index, name := range modeNames {
		if strings.EqualFold(strings.TrimSpace(text), name) {
			return Mode(index), nil
		}
	}
	return NoMode, fmt.Errorf("unknown lock mode %q: expected NL, CR, CW, PR, PW or EX", text)
}

// IsValid reports whether m is one of the six modes.
func (m Mode) IsValid() bool { return m <= EX }

// ConflictsWith reports whether m and other cannot be held at the same time.
func (m Mode) ConflictsWith(other Mode) bool { return conflictSets[m&7].Contains(other) }

// Covers reports whether m excludes every mode that other excludes, so that a
// conversion from m to other is a down-conversion or changes nothing.
func (m Mode) Covers(other Mode) bool { return conflictSets[other&7]&^conflictSets[m&7] == 0 }

// Join returns the weakest mode that covers both m and other.
func (m Mode) Join(other Mode) Mode {
	switch {
	case m.Covers(other):
		return m
	case other.Covers(m):
		return other
	default: // PR and CW are the only incomparable pair.
		return PW
	}
}

// CanWriteValue reports whether a holder of m may set the value block.
func (m Mode) CanWriteValue() bool { return m == PW || m == EX }

func (m Mode) String() string {
	if !m.IsValid() {
		return fmt.Sprintf("Mode(%d)", uint8(m))
	}
	return modeNames[m]
}

// MarshalText implements encoding.TextMarshaler.
func (m Mode) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Mode) UnmarshalText(text []byte) (err error) {
	*m, err = ParseMode(string(text))
	return err
}

// ModeSet is a bit set of modes.
type ModeSet uint8

// Add inserts mode into the set.
func (s *ModeSet) Add(mode Mode) { *s |= 1 << mode }

// Contains reports whether mode is in the set.
func (s ModeSet) Contains(mode Mode) bool { return s>>(mode&7)&1 != 0 }

// ConflictsWith reports whether any mode in the set conflicts with mode.
func (s ModeSet) ConflictsWith(mode Mode) bool { return s&conflictSets[mode&7] != 0 }
