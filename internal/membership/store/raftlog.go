package store

import (
	"cmp"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// Log is everything that a voter keeps on disk. It is immutable.
type Log struct {
	VoterID uint64 `json:"voter_id"`
	Term    uint64 `json:"term"`
	Vote    uint64 `json:"vote"`
	Commit  uint64 `json:"commit"`
	// State results from the entries up to Index, the last of which has
	// IndexTerm. It is nil until a new voter receives its first snapshot.
	Index     uint64            `json:"index"`
	IndexTerm uint64            `json:"index_term"`
	State     *replicated.State `json:"state"`
	Entries   []LogEntry        `json:"entries,omitempty"` // from Index+1
}

// LogEntry is a raftpb.Entry without its index.
type LogEntry struct {
	Term         uint64 `json:"term"`
	IsConfChange bool   `json:"conf_change,omitempty"`
	Data         []byte `json:"data,omitempty"`
}

// NewLogEntry returns the stored form of entry.
func NewLogEntry(entry *raftpb.Entry) LogEntry {
	return LogEntry{Term: entry.GetTerm(), IsConfChange: entry.GetType() != raftpb.EntryNormal, Data: entry.GetData()}
}

// Decode returns nil values for the empty entry with which a leader starts its term.
func (e LogEntry) Decode() (*replicated.Change, *raftpb.ConfChange, error) {
	if !e.IsConfChange && len(e.Data) == 0 {
		return nil, nil, nil
	}
	data := e.Data
	var confChange *raftpb.ConfChange
	if e.IsConfChange {
		confChange = &raftpb.ConfChange{}
		if err := proto.Unmarshal(data, confChange); err != nil {
			return nil, nil, err
		}
		data = confChange.GetContext()
	}
	c, err := codec.DecodeJSON[replicated.Change](data)
	return c, confChange, err
}

// GetLastIndex returns the index of the last entry.
func (l *Log) GetLastIndex() uint64 { return l.Index + uint64(len(l.Entries)) }

func (l *Log) getLastTerm() uint64 {
	if len(l.Entries) == 0 {
		return l.IndexTerm
	}
	return l.Entries[len(l.Entries)-1].Term
}

// GetPosition returns the position of the last entry. The log must have a state.
func (l *Log) GetPosition() Position {
	headers, err := l.ListHeaders()
	requireSuccess(err) // The log was validated when it was decoded.
	return Position{Term: l.getLastTerm(), Version: headers[len(headers)-1].Version}
}

// GetLastState returns the result of all entries, committed or not.
func (l *Log) GetLastState() (*replicated.State, error) {
	last := l.State
	for offset, entry := range l.Entries {
		c, _, err := entry.Decode()
		if err == nil && c != nil {
			last, err = last.ApplyChange(c)
		}
		if err != nil {
			return nil, fmt.Errorf("log entry %d: %w", l.Index+1+uint64(offset), err)
		}
	}
	return last, nil
}

// IsAheadOf is Raft's comparison of logs, with the commit index as a tiebreaker.
func (l *Log) IsAheadOf(other *Log) bool {
	return cmp.Or(
		cmp.Compare(l.getLastTerm(), other.getLastTerm()),
		cmp.Compare(l.GetLastIndex(), other.GetLastIndex()),
		cmp.Compare(l.Commit, other.Commit)) > 0
}

// ListHeaders returns the header of the committed state, followed by those of
// the uncommitted changes. It returns nil if the log has no state.
func (l *Log) ListHeaders() ([]replicated.Header, error) {
	if l.State == nil {
		return nil, nil
	}
	headers := []replicated.Header{l.State.Header}
	for offset, entry := range l.Entries {
		index := l.Index + 1 + uint64(offset)
		c, _, err := entry.Decode()
		switch {
		case err != nil:
			return nil, fmt.Errorf("log entry %d: %w", index, err)
		case c != nil && index <= l.Commit:
			headers[0] = c.Header
		case c != nil:
			headers = append(headers, c.Header)
		}
	}
	return headers, nil
}

// Validate returns an error if a decoded value is inconsistent.
func (l *Log) Validate() error {
	isEmpty := l.GetLastIndex() == 0
	if l.VoterID == 0 || l.Commit < l.Index || l.Commit > l.GetLastIndex() || l.Term < l.getLastTerm() ||
		isEmpty != (l.State == nil) || isEmpty != (l.Index == 0) {
		return fmt.Errorf("log of voter ID %d with term %d, index %d, commit index %d and %d entries is inconsistent",
			l.VoterID, l.Term, l.Index, l.Commit, len(l.Entries))
	}
	if isEmpty {
		return nil
	}
	if err := l.State.Validate(); err != nil {
		return err
	}
	_, err := l.GetLastState()
	return err
}

// retainedEntryCount applied entries stay in memory, so that a follower that
// lags a little needs no snapshot.
const retainedEntryCount = 32

// LogStorage is the raft.Storage of a running voter. Its snapshot is always the applied state.
type LogStorage struct {
	*raft.MemoryStorage
	HardState    *raftpb.HardState
	State        *replicated.State
	AppliedIndex uint64
	AppliedTerm  uint64
}

// NewLogStorage returns a storage with the contents of log.
func NewLogStorage(log *Log) *LogStorage {
	s := &LogStorage{MemoryStorage: raft.NewMemoryStorage()}
	s.UpdateHardState(&raftpb.HardState{Term: new(log.Term), Vote: new(log.Vote), Commit: new(log.Commit)})
	if log.State == nil {
		return s
	}
	s.RestoreState(log.State, log.Index, log.IndexTerm)
	entries := make([]*raftpb.Entry, len(log.Entries))
	for offset, entry := range log.Entries {
		entries[offset] = &raftpb.Entry{
			Term: new(entry.Term), Index: new(log.Index + 1 + uint64(offset)), Data: entry.Data,
		}
		if entry.IsConfChange {
			entries[offset].Type = raftpb.EntryConfChange.Enum()
		}
	}
	requireSuccess(s.Append(entries))
	return s
}

// UpdateHardState replaces the term, the vote and the commit index.
func (s *LogStorage) UpdateHardState(hardState *raftpb.HardState) {
	s.HardState = hardState
	requireSuccess(s.SetHardState(hardState))
}

// RestoreState replaces the whole log.
func (s *LogStorage) RestoreState(restored *replicated.State, index, term uint64) {
	s.State, s.AppliedIndex, s.AppliedTerm = restored, index, term
	requireSuccess(s.ApplySnapshot(&raftpb.Snapshot{Metadata: s.newSnapshotMetadata()}))
}

func (s *LogStorage) newSnapshotMetadata() *raftpb.SnapshotMetadata {
	confState := &raftpb.ConfState{}
	for _, v := range s.State.Voters {
		confState.Voters = append(confState.Voters, v.ID)
	}
	return &raftpb.SnapshotMetadata{Index: new(s.AppliedIndex), Term: new(s.AppliedTerm), ConfState: confState}
}

// Snapshot implements raft.Storage.
func (s *LogStorage) Snapshot() (*raftpb.Snapshot, error) {
	if s.State == nil {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: s.newSnapshotMetadata(), Data: codec.EncodeJSON(s.State)}, nil
}

// CompactLog drops all but the last retainedEntryCount applied entries.
func (s *LogStorage) CompactLog() {
	firstIndex, err := s.FirstIndex()
	requireSuccess(err)
	if s.AppliedIndex > firstIndex+retainedEntryCount {
		requireSuccess(s.Compact(s.AppliedIndex - retainedEntryCount))
	}
}

// ExportLog returns what the voter voterID must store.
func (s *LogStorage) ExportLog(voterID uint64) *Log {
	log := &Log{
		VoterID: voterID, Term: s.HardState.GetTerm(), Vote: s.HardState.GetVote(), Commit: s.HardState.GetCommit(),
		Index: s.AppliedIndex, IndexTerm: s.AppliedTerm, State: s.State,
	}
	lastIndex, err := s.LastIndex()
	requireSuccess(err)
	if lastIndex > s.AppliedIndex {
		entries, err := s.Entries(s.AppliedIndex+1, lastIndex+1, math.MaxUint64)
		requireSuccess(err)
		for _, entry := range entries {
			log.Entries = append(log.Entries, NewLogEntry(entry))
		}
	}
	return log
}

// requireSuccess panics on an error that only a violated invariant can cause.
func requireSuccess(err error) {
	if err != nil {
		panic(fmt.Sprintf("the Raft log is inconsistent: %v", err))
	}
}
