package resource

// Range is the bytes that a range lock covers, with the lock's owner.
type Range struct {
	// Start and Last are the offsets of the first and the last byte.
	Start uint64 `json:"start"`
	Last  uint64 `json:"last"`
	// The locks of one connection with the same Owner never conflict with each other, unless it is zero.
	Owner uint32 `json:"owner,omitempty"`
	// Session names that connection. The lock's node sets it.
	Session uint16 `json:"-"`
}

// RangeIndexBit is set in the index of the file that holds the range locks of a name.
// They share the name's group, and never conflict with its other locks.
const RangeIndexBit = 1024

// HasRanges reports whether the file holds range locks.
func (f File) HasRanges() bool { return f.Index&RangeIndexBit != 0 }
