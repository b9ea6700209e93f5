package store

import "cmp"

// Position orders the states of one generation, also across a lost part of the history.
type Position struct {
	Term    uint64 `json:"term"`
	Version uint64 `json:"version"`
}

// Compare orders p and other like cmp.Compare.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Version, other.Version))
}

// WitnessRecord is what every node stores about the history. Its fields only rise.
type WitnessRecord struct {
	// Position is the latest that the node has seen committed.
	Position Position `json:"position"`
	// ReservedTerm is the highest term with which a restarted only voter may have resumed.
	ReservedTerm uint64 `json:"reserved_term,omitempty"`
}

// Merge returns the higher value of each field of r and other.
func (r WitnessRecord) Merge(other WitnessRecord) WitnessRecord {
	if other.Position.Compare(r.Position) > 0 {
		r.Position = other.Position
	}
	r.ReservedTerm = max(r.ReservedTerm, other.ReservedTerm)
	return r
}
