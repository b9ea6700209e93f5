package store

import "cmp"

// VoterClaim records which daemon has last caught up as a voter.
type VoterClaim struct {
	VoterID uint64 `json:"voter_id"`
	// Term is the one that the catch-up had the other voters store.
	Term        uint64 `json:"term"`
	Incarnation uint64 `json:"incarnation"`
	// DiskID is the State.DiskID with which that daemon serves.
	DiskID uint64 `json:"disk_id,omitempty"`
}

// Supersedes reports whether c is a later claim than other, which has the same VoterID.
func (c VoterClaim) Supersedes(other VoterClaim) bool {
	return cmp.Or(cmp.Compare(c.Term, other.Term), cmp.Compare(c.Incarnation, other.Incarnation)) > 0
}
