package membership

import (
	"cmp"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// raftLog is everything that a voter keeps on disk. It is immutable.
type raftLog struct {
	VoterID uint64 `json:"voter_id"`
	Term    uint64 `json:"term"`
	Vote    uint64 `json:"vote"`
	Commit  uint64 `json:"commit"`
	// State results from the entries up to Index, the last of which has
	// IndexTerm. It is nil until a new voter receives its first snapshot.
	Index     uint64     `json:"index"`
	IndexTerm uint64     `json:"index_term"`
	State     *state     `json:"state"`
	Entries   []logEntry `json:"entries,omitempty"` // from Index+1
}

// logEntry is a raftpb.Entry without its index.
type logEntry struct {
	Term         uint64 `json:"term"`
	IsConfChange bool   `json:"conf_change,omitempty"`
	Data         []byte `json:"data,omitempty"`
}

func newLogEntry(entry *raftpb.Entry) logEntry {
	return logEntry{Term: entry.GetTerm(), IsConfChange: entry.GetType() != raftpb.EntryNormal, Data: entry.GetData()}
}

// decode returns nil values for the empty entry with which a leader starts its term.
func (e logEntry) decode() (*change, *raftpb.ConfChange, error) {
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
	c, err := decodeJSON[change](data)
	return c, confChange, err
}

func (l *raftLog) getLastIndex() uint64 { return l.Index + uint64(len(l.Entries)) }

func (l *raftLog) getLastTerm() uint64 {
	if len(l.Entries) == 0 {
		return l.IndexTerm
	}
	return l.Entries[len(l.Entries)-1].Term
}

// getPosition returns the position of the last entry. The log must have a state.
func (l *raftLog) getPosition() position {
	headers, err := l.listHeaders()
	requireSuccess(err) // The log was validated when it was decoded.
	return position{Term: l.getLastTerm(), Version: headers[len(headers)-1].Version}
}

// getLastState returns the result of all entries, committed or not.
func (l *raftLog) getLastState() (*state, error) {
	last := l.State
	for offset, entry := range l.Entries {
		c, _, err := entry.decode()
		if err == nil && c != nil {
			last, err = last.applyChange(c)
		}
		if err != nil {
			return nil, fmt.Errorf("log entry %d: %w", l.Index+1+uint64(offset), err)
		}
	}
	return last, nil
}

// isAheadOf is Raft's comparison of logs, with the commit index as a tiebreaker.
func (l *raftLog) isAheadOf(other *raftLog) bool {
	return cmp.Or(
		cmp.Compare(l.getLastTerm(), other.getLastTerm()),
		cmp.Compare(l.getLastIndex(), other.getLastIndex()),
		cmp.Compare(l.Commit, other.Commit)) > 0
}

// listHeaders returns the header of the committed state, followed by those of
// the uncommitted changes. It returns nil if the log has no state.
func (l *raftLog) listHeaders() ([]header, error) {
	if l.State == nil {
		return nil, nil
	}
	headers := []header{l.State.header}
	for offset, entry := range l.Entries {
		index := l.Index + 1 + uint64(offset)
		c, _, err := entry.decode()
		switch {
		case err != nil:
			return nil, fmt.Errorf("log entry %d: %w", index, err)
		case c != nil && index <= l.Commit:
			headers[0] = c.header
		case c != nil:
			headers = append(headers, c.header)
		}
	}
	return headers, nil
}

func (l *raftLog) validate() error {
	isEmpty := l.getLastIndex() == 0
	if l.VoterID == 0 || l.Commit < l.Index || l.Commit > l.getLastIndex() || l.Term < l.getLastTerm() ||
		isEmpty != (l.State == nil) || isEmpty != (l.Index == 0) {
		return fmt.Errorf("log of voter ID %d with term %d, index %d, commit index %d and %d entries is inconsistent",
			l.VoterID, l.Term, l.Index, l.Commit, len(l.Entries))
	}
	if isEmpty {
		return nil
	}
	if err := l.State.validate(); err != nil {
		return err
	}
	_, err := l.getLastState()
	return err
}

// retainedEntryCount applied entries stay in memory, so that a follower that
// lags a little needs no snapshot.
const retainedEntryCount = 32

// logStorage is the raft.Storage of a running voter. Its snapshot is always the applied state.
type logStorage struct {
	*raft.MemoryStorage
	hardState    *raftpb.HardState
	state        *state
	appliedIndex uint64
	appliedTerm  uint64
}

func newLogStorage(log *raftLog) *logStorage {
	s := &logStorage{MemoryStorage: raft.NewMemoryStorage()}
	s.setHardState(&raftpb.HardState{Term: new(log.Term), Vote: new(log.Vote), Commit: new(log.Commit)})
	if log.State == nil {
		return s
	}
	s.restoreState(log.State, log.Index, log.IndexTerm)
	entries := make([]*raftpb.Entry, len(log.Entries))
	for offset, entry := range log.Entries {
		entries[offset] = &raftpb.Entry{Term: new(entry.Term), Index: new(log.Index + 1 + uint64(offset)), Data: entry.Data}
		if entry.IsConfChange {
			entries[offset].Type = raftpb.EntryConfChange.Enum()
		}
	}
	requireSuccess(s.Append(entries))
	return s
}

func (s *logStorage) setHardState(hardState *raftpb.HardState) {
	s.hardState = hardState
	requireSuccess(s.SetHardState(hardState))
}

// restoreState replaces the whole log.
func (s *logStorage) restoreState(restored *state, index, term uint64) {
	s.state, s.appliedIndex, s.appliedTerm = restored, index, term
	requireSuccess(s.ApplySnapshot(&raftpb.Snapshot{Metadata: s.newSnapshotMetadata()}))
}

func (s *logStorage) newSnapshotMetadata() *raftpb.SnapshotMetadata {
	confState := &raftpb.ConfState{}
	for _, v := range s.state.Voters {
		confState.Voters = append(confState.Voters, v.ID)
	}
	return &raftpb.SnapshotMetadata{Index: new(s.appliedIndex), Term: new(s.appliedTerm), ConfState: confState}
}

// Snapshot implements raft.Storage.
func (s *logStorage) Snapshot() (*raftpb.Snapshot, error) {
	if s.state == nil {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: s.newSnapshotMetadata(), Data: encodeJSON(s.state)}, nil
}

func (s *logStorage) compactLog() {
	firstIndex, err := s.FirstIndex()
	requireSuccess(err)
	if s.appliedIndex > firstIndex+retainedEntryCount {
		requireSuccess(s.Compact(s.appliedIndex - retainedEntryCount))
	}
}

func (s *logStorage) exportLog(voterID uint64) *raftLog {
	log := &raftLog{
		VoterID: voterID, Term: s.hardState.GetTerm(), Vote: s.hardState.GetVote(), Commit: s.hardState.GetCommit(),
		Index: s.appliedIndex, IndexTerm: s.appliedTerm, State: s.state,
	}
	lastIndex, err := s.LastIndex()
	requireSuccess(err)
	if lastIndex > s.appliedIndex {
		entries, err := s.Entries(s.appliedIndex+1, lastIndex+1, math.MaxUint64)
		requireSuccess(err)
		for _, entry := range entries {
			log.Entries = append(log.Entries, newLogEntry(entry))
		}
	}
	return log
}

// requireSuccess panics on an error that only a violated invariant can cause.
func requireSuccess(err error) {
	if err != nil {
		panic(fmt.Sprintf("membership: %v", err))
	}
}
