package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/quorumfile"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// With a quorum file, a voter's write is durable only once that file has its record too. So a failing file is a
// failing disk, and a starting voter learns from its record whether its disk is old:
//
//   - A stale log is set aside, and the voter catches up as on an empty disk.
//   - A current one among several voters counts as after an orderly stop, so a majority is enough. Epochs are still
//     skipped, since the storage may have been restored too.
//
// A node without a log never accesses the file.

// quorumRecord is a node's state for its record in the quorum file.
type quorumRecord struct {
	// marks is on the disk. confirmed is the Mark that was last read from the file or written to it.
	marks     quorumfile.Marks
	confirmed quorumfile.Mark
	// storedVoterID is that of the log on the disk at the start, until the record has been compared with it.
	storedVoterID uint64

	// wasDiskCurrent says that the record has vouched for that log.
	wasDiskCurrent bool
	// isRecovered says that the file had a later generation than this node at the last read.
	isRecovered bool

	isRead, isReading bool
	readError         error
	retryTime         time.Duration
	// isActive is set once another node may rely on this one's writes. Until then the record stays as it is,
	// so that a clone which waits for its original does not replace that one's.
	isActive bool
	// pendingUpdate follows the disk write in progress, or is nil.
	pendingUpdate *quorumfile.Update
	// staleLog stays on the disk until the node has joined, so that an operator can still decide to use it.
	staleLog *store.Log
}

func newQuorumRecord(hasQuorumFile bool, stored *store.State) quorumRecord {
	q := quorumRecord{marks: stored.QuorumMarks}
	if !hasQuorumFile {
		q.marks = q.marks.Detach()
	} else if stored.Log != nil {
		q.storedVoterID = stored.Log.VoterID
	}
	return q
}

// superviseQuorumRecord precedes every answer that needs a clean disk.
func (m *Machine) superviseQuorumRecord() {
	q := &m.quorumRecord
	if !m.config.HasQuorumFile {
		return
	}
	hasLog := m.replica != nil || m.idleLog != nil
	if q.staleLog != nil && (hasLog || m.HasJoined()) {
		q.staleLog = nil
		m.disk.requestWrite()
	}
	if !hasLog && m.catchUp == nil { // Another daemon may write the record before this one's next appointment.
		q.isRead, q.isActive, q.readError = false, false, nil
		return
	}
	if !q.isActive && hasLog && (m.replica != nil || len(m.logQueries) > 0 || m.catchUp.awaitsWrite()) {
		q.isActive = true
		m.disk.requestWrite()
	}
	switch {
	case q.isRead || q.isReading:
	case m.now < q.retryTime:
		m.wakeAt(q.retryTime)
	default:
		q.isReading, m.output.QuorumReads = true, []uint32{quorumfile.GenerationNode, m.config.Node}
		for _, peer := range m.member.voterHints {
			if !slices.Contains(m.output.QuorumReads, peer.Node) {
				m.output.QuorumReads = append(m.output.QuorumReads, peer.Node)
			}
		}
	}
}

// awaitsWrite reports whether c, which may be nil, has a claim or a reservation to send after a disk write.
func (c *catchUp) awaitsWrite() bool {
	return c != nil && (c.claimSerial != 0 || c.diskCheck != nil && c.diskCheck.reservationSerial != 0)
}

// FinishQuorumRead reports the result of Output.QuorumReads. A failed read is retried.
func (m *Machine) FinishQuorumRead(records map[uint32]quorumfile.Record, err error) {
	q, maxEpoch, maxGeneration := &m.quorumRecord, uint32(0), uint32(0)
	for _, record := range records {
		maxEpoch, maxGeneration = max(maxEpoch, record.Epoch), max(maxGeneration, record.Generation)
		if record.Serial != 0 && record.ClusterID != m.clusterID {
			err = errors.New("quorum_file belongs to another cluster: give each cluster a file of its own")
		}
	}
	if maxEpoch >= view.MaxEpoch {
		err = fmt.Errorf("quorum_file has epoch %d, which is not below %d", maxEpoch, view.MaxEpoch)
	}
	if err != nil && q.readError == nil {
		m.logger.Error("cannot vote without the quorum file; retrying", "error", err)
	}
	q.isReading, q.isRead, q.readError = false, err == nil, err
	if err != nil {
		q.retryTime = m.now + m.timing.renewal
		return
	}
	own := records[m.config.Node]
	verdict := q.marks.Compare(m.generation, own)
	if q.isRecovered = maxGeneration > m.generation; q.isRecovered {
		verdict = quorumfile.VerdictStale
	}
	if q.confirmed = own.Mark; verdict != quorumfile.VerdictCurrent {
		m.raiseSavedEpoch(maxEpoch)
	}
	if m.idleLog != nil && m.idleLog.VoterID == q.storedVoterID {
		m.applyQuorumVerdict(verdict)
	}
	if q.storedVoterID = 0; m.catchUp != nil {
		m.catchUp.queryNow()
	}
}

func (m *Machine) applyQuorumVerdict(verdict quorumfile.Verdict) {
	m.quorumRecord.wasDiskCurrent = verdict == quorumfile.VerdictCurrent && m.provenance != store.ProvenanceCopied
	switch {
	case verdict == quorumfile.VerdictStale:
		m.logger.Warn("the quorum file shows that this voter's disk is old; it counts as empty")
		m.quorumRecord.staleLog, m.provenance = m.idleLog, min(m.provenance, store.ProvenanceUnknown)
		m.idleLog, m.catchUp = nil, nil
		m.disk.requestWrite()
	case verdict == quorumfile.VerdictCurrent && m.provenance == store.ProvenanceUnknown &&
		m.catchUp != nil && !m.catchUp.wasOnlyVoter(): // No quorum would stop an only voter's clone.
		m.provenance = store.ProvenanceClosed
	}
}

// prepareQuorumUpdate completes stored for the next write, and reports whether that can start.
func (m *Machine) prepareQuorumUpdate(stored *store.State) bool {
	q := &m.quorumRecord
	if q.isActive && stored.Log != nil {
		if !q.isRead {
			return false
		}
		q.marks = q.marks.Advance(m.config.Incarnation, q.confirmed)
		q.marks.IsVerified = m.provenance >= store.ProvenanceClosed
		record := quorumfile.Record{
			Mark: q.marks.Written, ClusterID: m.clusterID, Generation: m.generation, Epoch: stored.Epoch,
		}
		if m.config.ClusterID != m.clusterID {
			record.KeyID = m.config.ClusterID
		}
		headers, err := stored.Log.ListHeaders()
		requireSuccess(err) // The log was validated when it was decoded.
		for _, h := range headers {
			record.Epoch = max(record.Epoch, h.Epoch)
		}
		q.pendingUpdate = &quorumfile.Update{Node: m.config.Node, Marks: q.marks, Record: record}
	} else if stored.Log == nil {
		stored.Log = q.staleLog
	}
	stored.QuorumMarks = q.marks
	return true
}

// FinishQuorumUpdate reports the result of Output.QuorumUpdate. After a failure, the disk write is retried too.
func (m *Machine) FinishQuorumUpdate(err error) {
	if err == nil {
		m.quorumRecord.confirmed = m.quorumRecord.marks.Written
	}
	m.FinishWrite(err)
}

// findQuorumFileWaitCondition returns why the quorum file keeps this node from voting, or "".
func (m *Machine) findQuorumFileWaitCondition() string {
	switch q := &m.quorumRecord; {
	case q.staleLog != nil && q.isRecovered:
		return "quorum_file shows that `loftlock recover` has replaced the cluster of this voter's disk, so it waits to join the new one"
	case q.staleLog != nil && m.catchUp == nil:
		return "quorum_file shows that this voter's disk is older than its last vote, so it needs the other voters" + RecoveryHint
	case !m.config.HasQuorumFile || q.isRead || m.catchUp == nil:
		return ""
	case q.readError != nil:
		return "this voter cannot check its disk: " + q.readError.Error()
	}
	return "this voter is reading quorum_file"
}
