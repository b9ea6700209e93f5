package session

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Mode is a VMS lock mode.
type Mode uint8

// NoMode is the absence of a mode.
const NoMode Mode = 0

// firstMode is above every mode number of the protocol, so that such a number,
// converted to Mode by mistake, is invalid instead of a weaker mode.
const firstMode = 8

// The lock modes.
const (
	NL Mode = firstMode + iota // null: conflicts with nothing, and keeps the value block
	CR                         // concurrent read: conflicts with EX
	CW                         // concurrent write: conflicts with PR, PW and EX
	PR                         // protected read (shared): conflicts with CW, PW and EX
	PW                         // protected write: compatible with NL and CR
	EX                         // exclusive: compatible with NL
)

// IsValid reports whether m is one of the six modes.
func (m Mode) IsValid() bool { return NL <= m && m <= EX }

// Covers reports whether m excludes every mode that other excludes, so that a conversion from m to other is a down-
// conversion or changes nothing.
func (m Mode) Covers(other Mode) bool { return m.ToProtocol().Covers(other.ToProtocol()) }

// CanWriteValue reports whether a holder of m may set the value block.
func (m Mode) CanWriteValue() bool { return m.ToProtocol().CanWriteValue() }

// String returns the mode's two-letter name.
func (m Mode) String() string {
	if !m.IsValid() {
		return fmt.Sprintf("Mode(%d)", uint8(m))
	}
	return m.ToProtocol().String()
}

// ToProtocol returns the number of m in the client protocol.
func (m Mode) ToProtocol() resource.Mode {
	if !m.IsValid() {
		return resource.NoMode
	}
	return resource.Mode(m - NL)
}

// DecodeMode undoes [Mode.ToProtocol].
func DecodeMode(mode resource.Mode) Mode {
	if !mode.IsValid() {
		return NoMode
	}
	return NL + Mode(mode)
}
