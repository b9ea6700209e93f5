package delegation

import "math/bits"

const wordBits = 64

// bitSet is a set of small indexes.
type bitSet []uint64

func (s *bitSet) countBytes() int { return cap(*s) * wordBits / 8 }

func (s *bitSet) contains(index int) bool {
	return index/wordBits < len(*s) && (*s)[index/wordBits]>>(index%wordBits)&1 != 0
}

func (s *bitSet) add(index int) {
	for index/wordBits >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[index/wordBits] |= 1 << (index % wordBits)
}

// remove takes an element of the set.
func (s *bitSet) remove(index int) { (*s)[index/wordBits] &^= 1 << (index % wordBits) }

// findNext returns the lowest element from firstIndex on, or -1.
func (s *bitSet) findNext(firstIndex int) int {
	for index := firstIndex; index/wordBits < len(*s); index += wordBits - index%wordBits {
		if word := (*s)[index/wordBits] >> (index % wordBits); word != 0 {
			return index + bits.TrailingZeros64(word)
		}
	}
	return -1
}
