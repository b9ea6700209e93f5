package membership

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	// maxDepartureCount bounds the history of removed members.
	maxDepartureCount = 256
	maxShardCount     = 1 << 16
	// maxVoterCount allows for one replacement beside five voters.
	maxVoterCount = 6
)

// stage is the committed progress of a member's removal. It only advances.
type stage uint8

const (
	stageAlive  stage = iota
	stageDead         // declared dead; waits for the fence
	stageFenced       // waits for post_fence_command
)

// record is the replicated state of one member.
type record struct {
	view.Member
	FailureTimeout time.Duration `json:"failure_timeout"`
	JoinVersion    uint64        `json:"join_version"`
	JoinEpoch      uint32        `json:"join_epoch,omitempty"`
	Stage          stage         `json:"stage,omitempty"`
	// IsIdle says that the member holds no lock and accepts no lease; see shutdown.go.
	IsIdle bool `json:"idle,omitempty"`
	// Cause says why the member was declared dead.
	Cause string `json:"cause,omitempty"`
	// History is set with Cause, unless it is empty.
	History *failureHistory `json:"history,omitempty"`
	// AgentTimeout is not zero if a fence agent may have been started against the member.
	AgentTimeout time.Duration `json:"agent_timeout,omitempty"`
	// Fence may hold secrets. It is nil in what the coordinator sends to members.
	Fence *fence.Config `json:"fence,omitempty"`
}

func (r *record) getPeer() Peer { return Peer{Node: r.Node, Address: r.Address} }

// departure describes a removed member.
type departure struct {
	ID          view.MemberID `json:"id"`
	Node        uint32        `json:"node"`
	Incarnation uint64        `json:"incarnation"`
	Name        string        `json:"name,omitempty"`
	// JoinEpoch and Epoch are those of the first views with and without the member.
	JoinEpoch uint32 `json:"join_epoch,omitempty"`
	Epoch     uint32 `json:"epoch,omitempty"`
	// Cause is empty if the member left after a drain.
	Cause        string          `json:"cause,omitempty"`
	AgentTimeout time.Duration   `json:"agent_timeout,omitempty"`
	History      *failureHistory `json:"history,omitempty"`
}

// voter is one appointment of a node to the Raft group.
type voter struct {
	Peer
	// ID is the Raft ID. Each appointment has a new and higher one.
	ID uint64 `json:"id"`
	// Incarnation was appointed. It alone knows that ID has no history, and may
	// start with an empty log. It is zero for an initial voter.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// IsStopped is set from an orderly stop of the daemon until it joins again. Its silence is no failure.
	IsStopped bool `json:"stopped,omitempty"`
}

// newVoterID returns the ID of the voter that the given state version appoints.
func newVoterID(version uint64, discriminator uint32) uint64 {
	return version<<32 | uint64(discriminator)
}

func getAppointmentVersion(voterID uint64) uint64 { return voterID >> 32 }

func findVoter(voters []voter, id uint64) *voter {
	return findFirst(voters, func(v *voter) bool { return v.ID == id })
}

func findVoterOfNode(voters []voter, node uint32) *voter {
	return findFirst(voters, func(v *voter) bool { return v.Node == node })
}

func findFirst[T any](items []T, matches func(*T) bool) *T {
	for index := range items {
		if matches(&items[index]) {
			return &items[index]
		}
	}
	return nil
}

// header is the part of the state that every change carries in full.
type header struct {
	// Version counts changes. Epoch rises only with those that alter the view.
	Version uint64 `json:"version"`
	Epoch   uint32 `json:"epoch"`
	// RestartVersion is the version of the first join after the whole cluster was down.
	RestartVersion uint64        `json:"restart_version"`
	LastMemberID   view.MemberID `json:"last_member_id"`
	GroupDigits    int           `json:"group_digits"`
	PolicyPaused   bool          `json:"policy_paused,omitempty"`
	// VoterCount is the number of voters that the coordinator maintains.
	VoterCount int     `json:"voter_count"`
	Voters     []voter `json:"voters"`
	// PreviousVoters is set from a change of Voters until the next change.
	// Until that one commits, a voter may still act on the previous list.
	PreviousVoters []voter `json:"previous_voters,omitempty"`
}

// hasRetired reports whether voterID was appointed and can no longer be part of a quorum.
func (h *header) hasRetired(voterID uint64) bool {
	return h.Version >= getAppointmentVersion(voterID) &&
		findVoter(h.Voters, voterID) == nil && findVoter(h.PreviousVoters, voterID) == nil
}

// state is what Raft replicates. A state and its slices are immutable.
type state struct {
	header
	Members    []record    `json:"members"` // sorted by ID
	Shards     shardTable  `json:"shards"`
	Departures []departure `json:"departures,omitempty"` // oldest first
}

// change leads from the state with Version-1 to the one with Version. It holds
// results, not commands, so that different releases cannot apply it differently.
type change struct {
	header
	Members    []record    `json:"members,omitempty"` // added or modified
	Departures []departure `json:"departures,omitempty"`
	// Moves holds pairs of a shard index and its new owner.
	Moves [][2]uint16 `json:"moves,omitempty"`
}

func searchMember(members []record, id view.MemberID) (index int, found bool) {
	return slices.BinarySearchFunc(members, id, func(r record, id view.MemberID) int { return cmp.Compare(r.ID, id) })
}

func (s *state) findMember(id view.MemberID) *record {
	if index, found := searchMember(s.Members, id); found {
		return &s.Members[index]
	}
	return nil
}

func (s *state) findNode(node uint32) *record {
	return findFirst(s.Members, func(r *record) bool { return r.Node == node })
}

func (s *state) findDeparture(node uint32, incarnation uint64) *departure {
	return findFirst(s.Departures, func(d *departure) bool { return d.Node == node && d.Incarnation == incarnation })
}

// applyChange returns the state that follows s.
func (s *state) applyChange(c *change) (*state, error) {
	if c.Version != s.Version+1 || c.Epoch < s.Epoch {
		return nil, fmt.Errorf("change to version %d, epoch %d does not follow version %d, epoch %d", c.Version, c.Epoch, s.Version, s.Epoch)
	}
	next := &state{header: c.header, Members: slices.Clone(s.Members), Shards: s.Shards, Departures: s.Departures}
	for _, departed := range c.Departures {
		if index, found := searchMember(next.Members, departed.ID); found {
			next.Members = slices.Delete(next.Members, index, index+1)
		}
	}
	if len(c.Departures) > 0 {
		all := slices.Concat(s.Departures, c.Departures)
		next.Departures = all[max(0, len(all)-maxDepartureCount):]
	}
	for _, member := range c.Members {
		if index, found := searchMember(next.Members, member.ID); found {
			next.Members[index] = member
		} else {
			next.Members = slices.Insert(next.Members, index, member)
		}
	}
	if len(c.Moves) > 0 {
		next.Shards = slices.Clone(s.Shards)
	}
	for _, move := range c.Moves {
		if int(move[0]) >= len(next.Shards) {
			return nil, fmt.Errorf("change moves shard %d of %d", move[0], len(next.Shards))
		}
		next.Shards[move[0]] = view.Shard{Owner: view.MemberID(move[1]), Epoch: c.Epoch}
	}
	return next, nil
}

func listViewMembers(records []record) []view.Member {
	members := make([]view.Member, len(records))
	for index := range records {
		members[index] = records[index].Member
	}
	return members
}

func (s *state) newView() *view.View {
	return &view.View{Epoch: s.Epoch, GroupDigits: s.GroupDigits, Members: listViewMembers(s.Members), Shards: s.Shards}
}

func removeSecrets(records []record) []record {
	records = slices.Clone(records)
	for index := range records {
		records[index].Fence = nil
	}
	return records
}

func (h *header) validate() error {
	switch {
	case h.Epoch > view.MaxEpoch:
		return fmt.Errorf("epoch %d is above %d", h.Epoch, view.MaxEpoch)
	case h.GroupDigits < 0 || h.GroupDigits > resource.MaxGroupDigits:
		return fmt.Errorf("group digit count %d is outside 0 to %d", h.GroupDigits, resource.MaxGroupDigits)
	case h.VoterCount != 1 && h.VoterCount != 3 && h.VoterCount != 5:
		return fmt.Errorf("voter count %d is not 1, 3 or 5", h.VoterCount)
	case len(h.Voters) == 0 || len(h.Voters) > maxVoterCount:
		return fmt.Errorf("%d voters are outside 1 to %d", len(h.Voters), maxVoterCount)
	}
	for index, v := range h.Voters {
		earlier := h.Voters[:index]
		if v.ID == 0 || v.Node == 0 || v.Address == "" || findVoter(earlier, v.ID) != nil || findVoterOfNode(earlier, v.Node) != nil {
			return fmt.Errorf("voter with node number %d and address %q is incomplete or listed twice", v.Node, v.Address)
		}
	}
	return nil
}

func validateRecords(records []record) error {
	var previousID view.MemberID
	for _, r := range records {
		if r.ID <= previousID || r.Node == 0 || r.Stage > stageFenced {
			return fmt.Errorf("member with ID %d, node number %d and stage %d is invalid or out of order", r.ID, r.Node, r.Stage)
		}
		previousID = r.ID
	}
	return nil
}

func checkShardCount(count int) error {
	if count <= 0 || count > maxShardCount || count&(count-1) != 0 {
		return fmt.Errorf("shard count %d is not a power of two up to %d", count, maxShardCount)
	}
	return nil
}

func (s *state) validate() error {
	if err := errors.Join(s.header.validate(), validateRecords(s.Members), checkShardCount(len(s.Shards))); err != nil {
		return err
	}
	for index, shard := range s.Shards {
		if len(s.Members) > 0 && s.findMember(shard.Owner) == nil {
			return fmt.Errorf("owner %d of shard %d is not a member", shard.Owner, index)
		}
	}
	return nil
}

func (c *change) validate() error {
	return errors.Join(c.header.validate(), validateRecords(c.Members))
}

// shardTable is encoded as hexadecimal text with six bytes for each shard.
type shardTable []view.Shard

const encodedShardLength = 6

// MarshalText implements encoding.TextMarshaler.
func (t shardTable) MarshalText() ([]byte, error) {
	data := make([]byte, 0, len(t)*encodedShardLength)
	for _, shard := range t {
		data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(data, uint16(shard.Owner)), shard.Epoch)
	}
	return hex.AppendEncode(nil, data), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *shardTable) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err != nil || len(data)%encodedShardLength != 0 {
		return fmt.Errorf("shard table of %d characters is malformed", len(text))
	}
	*t = make(shardTable, 0, len(data)/encodedShardLength)
	for field := range slices.Chunk(data, encodedShardLength) {
		*t = append(*t, view.Shard{Owner: view.MemberID(binary.BigEndian.Uint16(field)), Epoch: binary.BigEndian.Uint32(field[2:])})
	}
	return nil
}
