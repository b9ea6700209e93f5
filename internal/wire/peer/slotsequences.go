package peer

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// SlotSequences holds the numbers of the slots that have been delegated again after a recall. The zero value is empty.
type SlotSequences struct {
	// slots holds each slot's position plus one, or zero.
	slots     [maxSlotSequenceCount]uint16
	sequences [maxSlotSequenceCount]uint64
}

const maxSlotSequenceCount = 8

func toSlotNumber(fileIndex uint16, kind resource.Kind) uint16 {
	return 1 + uint16(kind)*SlotsPerKind + fileIndex%SlotsPerKind
}

// Get returns the number of a resource's slot, or zero.
func (s *SlotSequences) Get(fileIndex uint16, kind resource.Kind) uint64 {
	if s.slots[0] != 0 {
		if index := slices.Index(s.slots[:], toSlotNumber(fileIndex, kind)); index >= 0 {
			return s.sequences[index]
		}
	}
	return 0
}

// Set stores the number of a resource's slot, and reports false if there is no room.
func (s *SlotSequences) Set(fileIndex uint16, kind resource.Kind, sequence uint64) bool {
	number := toSlotNumber(fileIndex, kind)
	index := slices.IndexFunc(s.slots[:], func(slot uint16) bool { return slot == number || slot == 0 })
	if index >= 0 {
		s.slots[index], s.sequences[index] = number, sequence
	}
	return index >= 0
}

// RemoveFrom removes the slots that have a number from slots.
func (s *SlotSequences) RemoveFrom(slots *Slots) {
	for _, number := range s.slots {
		if number != 0 {
			slots.Remove((number-1)%SlotsPerKind, resource.Kind((number-1)/SlotsPerKind))
		}
	}
}
