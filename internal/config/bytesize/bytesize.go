// Package bytesize parses and formats sizes such as "1.5GB" and "64MiB".
package bytesize

import (
	"fmt"
	"math/big"
	"strconv"
	"strings"
)

// Size is a number of bytes. *Size implements pflag.Value, and its text form
// is exact.
type Size int64

// The decimal and binary units.
const (
	KB  Size = 1000
	MB       = 1000 * KB
	GB       = 1000 * MB
	TB       = 1000 * GB
	KiB Size = 1 << 10
	MiB Size = 1 << 20
	GiB Size = 1 << 30
	TiB Size = 1 << 40
)

type unit struct {
	name string
	size Size
}

const maxTextLength = 100

// units is in descending order of size.
var units = [...]unit{
	{"TiB", TiB}, {"TB", TB}, {"GiB", GiB}, {"GB", GB}, {"MiB", MiB}, {"MB", MB}, {"KiB", KiB}, {"kB", KB}, {"B", 1},
}

// Parse returns the size that text names: a decimal number and an optional unit
// in any letter case. A fraction of a byte is dropped. A bare K, M, G or T is
// refused, because programs disagree on whether it is decimal or binary.
func Parse(text string) (Size, error) {
	trimmed := strings.TrimSpace(text)
	if len(trimmed) > maxTextLength {
		return 0, fmt.Errorf("invalid size %.20q: it has more than %d characters", trimmed, maxTextLength)
	}
	suffix := strings.TrimLeft(trimmed, "0123456789.")
	number, isNumber := new(big.Rat).SetString(trimmed[:len(trimmed)-len(suffix)])
	if !isNumber {
		return 0, fmt.Errorf("invalid size %q: expected a non-negative number and a unit, such as 1.5GB or 64MiB", text)
	}
	if suffix = strings.TrimSpace(suffix); suffix == "" {
		suffix = "B"
	}
	for _, candidate := range units {
		if !strings.EqualFold(suffix, candidate.name) {
			continue
		}
		number.Mul(number, big.NewRat(int64(candidate.size), 1))
		byteCount := new(big.Int).Quo(number.Num(), number.Denom())
		if !byteCount.IsInt64() {
			return 0, fmt.Errorf("invalid size %q: it exceeds 2^63-1 bytes", text)
		}
		return Size(byteCount.Int64()), nil
	}
	return 0, fmt.Errorf("invalid size %q: unknown unit %q: expected B, kB, MB, GB, TB, KiB, MiB, GiB or TiB",
		text, suffix)
}

// Format returns byteCount in decimal units, rounded to three digits, for display.
func Format(byteCount int64) string {
	value, name := float64(byteCount), "B"
	for _, larger := range [...]string{"kB", "MB", "GB", "TB"} {
		if value > -999.5 && value < 999.5 {
			break
		}
		value, name = value/1000, larger
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 3, 64), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64) + name
}

// String returns the shortest text with at most two decimals that Parse maps back to s.
func (s Size) String() string {
	shortest := strconv.FormatInt(int64(s), 10) + "B"
	for _, candidate := range units {
		hundredths := s % candidate.size * 100
		if s < candidate.size || hundredths%candidate.size != 0 {
			continue
		}
		fraction := strings.TrimRight(fmt.Sprintf(".%02d", int64(hundredths/candidate.size)), ".0")
		text := strconv.FormatInt(int64(s/candidate.size), 10) + fraction + candidate.name
		if len(text) < len(shortest) {
			shortest = text
		}
	}
	return shortest
}

// Set implements pflag.Value. It leaves s unchanged on an error.
func (s *Size) Set(text string) error {
	size, err := Parse(text)
	if err == nil {
		*s = size
	}
	return err
}

// Type implements pflag.Value.
func (*Size) Type() string { return "size" }

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }
