package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/quorumfile"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// recoveryEpochMargin is the number of lost views that Recover allows for if the known epoch is ahead of the wall
// clock.
const recoveryEpochMargin = 1 << 16

// ErrStateExists is returned by Bootstrap for a data directory that already belongs to a cluster.
var ErrStateExists = errors.New("the data directory already holds cluster state")

// BootstrapConfig describes a new cluster. Except for Node, it must be the same on every initial voter.
type BootstrapConfig struct {
	ClusterID string
	// Node owns the data directory.
	Node   uint32
	Voters []replicated.Peer
	// VoterCount is 1, 3 or 5; the default is len(Voters). If it is higher,
	// the coordinator appoints further voters as members join.
	VoterCount  int
	GroupDigits int
	// ShardCount is a power of two; the default is view.DefaultShardCount.
	ShardCount int
}

// NewInitialState returns the disk contents with which config.Node starts. It
// returns nil for a node that is not one of config.Voters.
func NewInitialState(config BootstrapConfig) (*store.State, error) {
	initial, err := newStoredState(config, 1, 0)
	if initial != nil {
		initial.Provenance = store.ProvenanceCurrent
	}
	return initial, err
}

func newStoredState(config BootstrapConfig, generation, epoch uint32) (*store.State, error) {
	shardCount := cmp.Or(config.ShardCount, view.DefaultShardCount)
	if err := replicated.CheckShardCount(shardCount); err != nil {
		return nil, err
	}
	peers := slices.SortedFunc(slices.Values(config.Voters), func(a, b replicated.Peer) int {
		return cmp.Compare(a.Node, b.Node)
	})
	initial := &replicated.State{
		Header: replicated.Header{
			Version: 1, Epoch: epoch, GroupDigits: config.GroupDigits,
			VoterCount: cmp.Or(config.VoterCount, len(peers)),
		},
		Shards: make(replicated.ShardTable, shardCount),
	}
	for _, peer := range peers {
		initial.Voters = append(initial.Voters,
			replicated.Voter{Peer: peer, ID: replicated.NewVoterID(initial.Version, peer.Node)})
	}
	switch err := initial.Validate(); {
	case err != nil:
		return nil, err
	case config.ClusterID == "":
		return nil, errors.New("cluster ID is empty")
	case len(peers) > initial.VoterCount:
		return nil, fmt.Errorf("%d initial voters exceed the voter count of %d", len(peers), initial.VoterCount)
	}
	self := replicated.FindVoterOfNode(initial.Voters, config.Node)
	if self == nil {
		return nil, nil
	}
	return &store.State{
		ClusterID: config.ClusterID, Node: config.Node, Generation: generation, Epoch: epoch, Voters: peers,
		Log: &store.Log{VoterID: self.ID, Term: 1, Commit: 1, Index: 1, IndexTerm: 1, State: initial},
	}, nil
}

// Bootstrap creates the state of an initial voter in dataDirectory. Nothing
// else creates a cluster. It does nothing for a node that is not a voter.
func Bootstrap(dataDirectory string, config BootstrapConfig) error {
	initial, err := NewInitialState(config)
	if initial == nil {
		return err
	}
	return replaceStoredState(dataDirectory, func(stored *store.State, isDamaged bool) (*store.State, error) {
		if stored != nil || isDamaged {
			return nil, fmt.Errorf("%s: %w", dataDirectory, ErrStateExists)
		}
		return initial, nil
	})
}

// RecoverConfig describes the cluster that Recover creates.
type RecoverConfig struct {
	// ClusterID applies only if the disk has none.
	ClusterID string
	// Self becomes the only voter. Further ones are appointed up to VoterCount, which defaults to 3.
	Self        replicated.Peer
	VoterCount  int
	GroupDigits int
	ShardCount  int
	// MinEpoch is an epoch that the new one must exceed, if the operator knows one.
	MinEpoch uint32
	// QuorumFile is the path of the quorum file, or empty.
	QuorumFile string
}

// NewRecoveredState returns the disk contents with which config.Self starts a
// new generation of the cluster. stored is the node's present state, or nil.
func NewRecoveredState(stored *store.State, config RecoverConfig, wallTime time.Time) (*store.State, error) {
	floor, isPlausible := getEpochFloor(wallTime)
	if !isPlausible {
		return nil, fmt.Errorf("the wall clock reads %s, which gives no safe epoch: set it first",
			wallTime.Format(time.RFC3339))
	}
	epoch, offset := config.MinEpoch, uint32(0)
	if stored != nil {
		if err := stored.CheckOwner(config.Self.Node); err != nil {
			return nil, err
		}
		config.ClusterID = cmp.Or(stored.ClusterID, config.ClusterID)
		epoch, offset = max(epoch, stored.Epoch, stored.Generation+1), stored.EpochOffset
		if stored.Log != nil && stored.Log.State != nil {
			epoch = max(epoch, stored.Log.State.Epoch)
		}
	}
	if max(epoch, floor+offset) >= maxEpochFloor {
		return nil, fmt.Errorf("epoch %d is too close to the limit of %d", max(epoch, floor+offset), view.MaxEpoch)
	}
	limit, isUsable := getEpochLimit(wallTime, offset, epoch)
	if epoch = max(epoch, limit); !isUsable {
		epoch += recoveryEpochMargin
		offset += epoch - limit
	}
	recovered, err := newStoredState(BootstrapConfig{
		ClusterID: config.ClusterID, Node: config.Self.Node, Voters: []replicated.Peer{config.Self},
		VoterCount: cmp.Or(config.VoterCount, 3), GroupDigits: config.GroupDigits, ShardCount: config.ShardCount,
	}, epoch, epoch)
	if err == nil {
		recovered.EpochOffset, recovered.RecoveredNode = offset, config.Self.Node
	}
	return recovered, err
}

// repeatRecovery handles a message of a higher generation, and reports whether this node has moved above that one.
// A recovery on an empty disk misses the epoch offset of an earlier one, so its generation can be lower. Without its
// offset, a generation is the wall time of its recovery. Only a recovered state that has never served is replaced.
func (m *Machine) repeatRecovery(message *Message) bool {
	log, wallTime := m.idleLog, m.config.GetWallTime()
	if log == nil || log.State == nil || log.GetLastIndex() != 1 || m.generation == 1 || message.provesCluster() {
		return false
	}
	recoveryLimit := m.generation - m.epochOffset
	if _, isUsable := getEpochLimit(wallTime, 0, recoveryLimit); !isUsable ||
		recoveryLimit <= message.Generation-message.EpochOffset {
		return false
	}
	recovered, err := NewRecoveredState(&store.State{
		Node: m.config.Node, Generation: message.Generation, EpochOffset: message.EpochOffset, Epoch: m.member.savedEpoch,
	}, RecoverConfig{
		ClusterID: m.clusterID, Self: m.getPeer(), VoterCount: log.State.VoterCount,
		GroupDigits: log.State.GroupDigits, ShardCount: len(log.State.Shards),
	}, wallTime)
	if err != nil {
		return false
	}
	m.logger.Warn("raised the recovered epoch above that of an earlier recovery", "epoch", recovered.Epoch)
	m.adoptGeneration(recovered.Generation, recovered.RecoveredNode, recovered.EpochOffset)
	m.raiseSavedEpoch(recovered.Epoch)
	m.idleLog, m.provenance = recovered.Log, recovered.Provenance
	m.startCatchUp(recovered.Log.State.Voters[0], nil)
	return true
}

// Recover restores service after the voters' state is lost for good. It makes
// the stopped node in dataDirectory the only voter of a cluster without
// members, and returns the epoch that all new views exceed. It fences nobody:
// the operator must have stopped every daemon and every lock holder.
func Recover(dataDirectory string, config RecoverConfig) (epoch uint32, err error) {
	err = replaceStoredState(dataDirectory, func(stored *store.State, _ bool) (*store.State, error) {
		recovered, err := NewRecoveredState(stored, config, time.Now())
		if err == nil && config.QuorumFile != "" {
			recovered, err = recordRecovery(recovered, config)
		}
		if err == nil {
			epoch = recovered.Epoch
		}
		return recovered, err
	})
	return epoch, err
}

// recordRecovery writes the generation of recovered to the quorum file, where the earlier voters find it. If the file
// has that generation or a later one, it uses and returns the state of a recovery above that.
func recordRecovery(recovered *store.State, config RecoverConfig) (*store.State, error) {
	file := quorumfile.New(config.QuorumFile, DefaultFailureTimeout, false)
	records, err := file.ReadRecords(context.Background(), []uint32{quorumfile.GenerationNode, 1, 2, 3, 4, 5, config.Self.Node})
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		if record.KeyID == recovered.ClusterID { // The disk was empty, and the key has been rotated.
			recovered.ClusterID = record.ClusterID
		}
	}
	for _, record := range records {
		if record.Serial != 0 && record.ClusterID != recovered.ClusterID {
			return nil, fmt.Errorf("quorum_file %q has the records of another cluster or cluster key: "+
				"correct the path or, if the file is this cluster's, replace it with an empty one", config.QuorumFile)
		}
	}
	if latest := records[quorumfile.GenerationNode].Generation; latest >= recovered.Generation {
		config.MinEpoch = latest + 1
		if recovered, err = NewRecoveredState(recovered, config, time.Now()); err != nil {
			return nil, err
		}
	}
	record := quorumfile.Record{ClusterID: recovered.ClusterID, Generation: recovered.Generation, Epoch: recovered.Epoch}
	return recovered, file.WriteGeneration(context.Background(), record)
}

// replaceStoredState saves the result of replace, which gets nil for an empty or damaged disk.
func replaceStoredState(
	dataDirectory string, replace func(stored *store.State, isDamaged bool) (*store.State, error),
) (err error) {
	storage, err := store.OpenFile(dataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, storage.Close()) }()
	stored, err := storage.Load()
	isDamaged := errors.Is(err, store.ErrDamaged)
	if err != nil && !isDamaged {
		return err
	}
	if stored, err = replace(stored, isDamaged); err != nil {
		return err
	}
	return storage.Save(stored)
}
