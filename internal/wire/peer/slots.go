package peer

import (
	"math"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Slots is a set of the resources of a group, by kind and by file index modulo 128.
// Each file of a sequence of 100 has slots of its own.
type Slots [resource.KindCount][2]uint64

// SlotsPerKind is that modulus.
const SlotsPerKind = 128

// AllSlots returns the set of all resources.
func AllSlots() (all Slots) {
	for kind := range all {
		all[kind] = [2]uint64{math.MaxUint64, math.MaxUint64}
	}
	return all
}

// Contains reports whether the set has the slot of a resource.
func (s *Slots) Contains(fileIndex uint16, kind resource.Kind) bool {
	return s[kind][fileIndex/64%2]>>(fileIndex%64)&1 != 0
}

// Add adds the slot of a resource.
func (s *Slots) Add(fileIndex uint16, kind resource.Kind) {
	s[kind][fileIndex/64%2] |= 1 << (fileIndex % 64)
}

// Remove removes the slot of a resource.
func (s *Slots) Remove(fileIndex uint16, kind resource.Kind) {
	s[kind][fileIndex/64%2] &^= 1 << (fileIndex % 64)
}

// Intersect removes the slots that other lacks, and reports whether there was one.
func (s *Slots) Intersect(other *Slots) bool {
	previous := *s
	for kind := range s {
		s[kind][0] &= other[kind][0]
		s[kind][1] &= other[kind][1]
	}
	return *s != previous
}

// Invert replaces the set by its complement.
func (s *Slots) Invert() {
	for kind := range s {
		s[kind] = [2]uint64{^s[kind][0], ^s[kind][1]}
	}
}

// Unite adds the slots of other.
func (s *Slots) Unite(other *Slots) {
	for kind := range s {
		s[kind][0] |= other[kind][0]
		s[kind][1] |= other[kind][1]
	}
}

func (s *Slots) code(c *Coder) {
	for kind := range s {
		code64(c, &s[kind][0])
		code64(c, &s[kind][1])
	}
}
