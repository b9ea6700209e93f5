package loftlock

import (
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Mode is a VMS lock mode. The zero value is [NoMode]. Store and exchange a mode
// as text: its number is not that of the client protocol.
type Mode uint8

// NoMode is the absence of a mode. It omits a kind from [FileModes].
const NoMode Mode = 0

// The lock modes. They are consecutive from NL to EX.
const (
	NL Mode = Mode(session.NL) + iota // null: conflicts with nothing, and keeps the value block
	CR                                // concurrent read: conflicts with EX
	CW                                // concurrent write: conflicts with PR, PW and EX
	PR                                // protected read (shared): conflicts with CW, PW and EX
	PW                                // protected write: compatible with NL and CR
	EX                                // exclusive: compatible with NL
)

// ParseMode returns the mode that text names, in any letter case.
func ParseMode(text string) (Mode, error) {
	mode, err := resource.ParseMode(text)
	return decodeMode(mode), err
}

// IsValid reports whether m is one of the six modes.
func (m Mode) IsValid() bool { return session.Mode(m).IsValid() }

// ConflictsWith reports whether m and other cannot be held at the same time.
func (m Mode) ConflictsWith(other Mode) bool { return m.toProtocol().ConflictsWith(other.toProtocol()) }

// Covers reports whether m excludes every mode that other excludes, so that a
// conversion from m to other is a down-conversion or changes nothing.
func (m Mode) Covers(other Mode) bool { return session.Mode(m).Covers(session.Mode(other)) }

// Join returns the weakest mode that covers both m and other. The join of
// NoMode and a mode is that mode.
func (m Mode) Join(other Mode) Mode {
	if m == NoMode {
		return other
	}
	return decodeMode(m.toProtocol().Join(other.toProtocol()))
}

// CanWriteValue reports whether a holder of m may set the value block.
func (m Mode) CanWriteValue() bool { return session.Mode(m).CanWriteValue() }

// String returns the mode's two-letter name.
func (m Mode) String() string { return session.Mode(m).String() }

// MarshalText implements [encoding.TextMarshaler].
func (m Mode) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (m *Mode) UnmarshalText(text []byte) (err error) {
	*m, err = ParseMode(string(text))
	return err
}

func (m Mode) toProtocol() resource.Mode { return session.Mode(m).ToProtocol() }

func decodeMode(mode resource.Mode) Mode { return Mode(session.DecodeMode(mode)) }
