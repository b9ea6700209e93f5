package store

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/membership/quorumfile"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// State is everything that a node keeps on disk. It is immutable and is always replaced as a whole.
type State struct {
	// ClusterID is empty until the node has met a cluster.
	ClusterID  string `json:"cluster_id"`
	Node       uint32 `json:"node"`
	Generation uint32 `json:"generation"`
	// RecoveredNode is the node on which `loftlock recover` has started this generation, or zero.
	RecoveredNode uint32 `json:"recovered_node,omitempty"`
	// Epoch is the highest epoch that the node has seen.
	Epoch uint32 `json:"epoch"`
	// EpochOffset is what this generation adds to the epoch limit that the wall clock gives.
	EpochOffset uint32 `json:"epoch_offset,omitempty"`
	// Voters are the last known voters, which the node contacts beside the seeds.
	Voters []replicated.Peer `json:"voters"`
	// RetiredVersion is the latest state version known to have no use for the node as a voter.
	RetiredVersion uint64 `json:"retired_version,omitempty"`
	// Witness lets an only voter check its disk against this one.
	Witness WitnessRecord `json:"witness,omitzero"`
	// Claims has the latest known claim of each voter ID. DiskID is that of the claim under which Log has served.
	Claims []VoterClaim `json:"claims,omitempty"`
	DiskID uint64       `json:"disk_id,omitempty"`
	// ClaimedTerm is the term of the last claim that a daemon has made with DiskID. It is stored before that is sent.
	ClaimedTerm uint64 `json:"claimed_term,omitempty"`
	// RestoredEpoch is the last epoch of the log with which several voters have last resumed on copied disks.
	RestoredEpoch uint32 `json:"restored_epoch,omitempty"`
	// Host is that of the last daemon that has joined.
	Host Host `json:"host,omitzero"`
	// QuorumMarks ties this state to the node's record in the quorum file.
	QuorumMarks quorumfile.Marks `json:"quorum_marks,omitzero"`
	// Log is nil on a node that is not a voter and has not recently been one.
	Log *Log `json:"log,omitempty"`

	// Provenance is kept outside the database, so that a copy does not inherit it.
	Provenance Provenance `json:"-"`
}

// Validate returns an error if a decoded value is inconsistent.
func (s *State) Validate() error {
	if s.Log == nil {
		return nil
	}
	return s.Log.Validate()
}

// CheckOwner returns an error unless the state belongs to node.
func (s *State) CheckOwner(node uint32) error {
	if s.Node != node && s.Node != 0 { // Zero is a worker that has not been numbered.
		return fmt.Errorf("the data directory belongs to node %d, not to node %d", s.Node, node)
	}
	return nil
}

// Storage holds one State.
type Storage interface {
	// Load returns nil if nothing has been saved. An error that wraps ErrDamaged counts as an empty disk.
	Load() (*State, error)
	// Save replaces the state atomically, and returns once it is durable.
	Save(*State) error
	Close() error
}
