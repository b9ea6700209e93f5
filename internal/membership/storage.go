package membership

import "fmt"

// StoredState is everything that a node keeps on disk. It is immutable and is always replaced as a whole.
type StoredState struct {
	// ClusterID is empty until the node has met a cluster.
	ClusterID  string `json:"cluster_id"`
	Node       uint32 `json:"node"`
	Generation uint32 `json:"generation"`
	// Epoch is the highest epoch that the node has seen.
	Epoch uint32 `json:"epoch"`
	// Voters are the last known voters, which the node contacts beside the seeds.
	Voters []Peer `json:"voters"`
	// RetiredVersion is the latest state version known to have no use for the node as a voter.
	RetiredVersion uint64 `json:"retired_version,omitempty"`
	// Witness lets an only voter check its disk against this one.
	Witness witnessRecord `json:"witness,omitzero"`
	// Log is nil on a node that is not a voter and has not recently been one.
	Log *raftLog `json:"log,omitempty"`

	// provenance is kept outside the database, so that a copy does not inherit it.
	provenance provenance
}

func (s *StoredState) validate() error {
	if s.Log == nil {
		return nil
	}
	return s.Log.validate()
}

func (s *StoredState) checkOwner(node uint32) error {
	if s.Node != node {
		return fmt.Errorf("the data directory belongs to node %d, not to node %d", s.Node, node)
	}
	return nil
}

// Storage holds one StoredState.
type Storage interface {
	// Load returns nil if nothing has been saved. An error that wraps errDamaged counts as an empty disk.
	Load() (*StoredState, error)
	// Save replaces the state atomically, and returns once it is durable.
	Save(*StoredState) error
	Close() error
}
