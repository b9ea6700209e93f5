package store

import (
	"encoding/json"
	"os"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
)

const (
	// pendingSuffix turns the path of the database into that of its pendingWrite.
	pendingSuffix = ".pending"
	// maxWriteDuration bounds the time from the start of a write to the change time that it leaves.
	maxWriteDuration = 10 * time.Second
)

// pendingWrite exists from before a write of the database until its stamp is written.
// It distinguishes a crash in that interval from the restore of a copy.
type pendingWrite struct {
	StateChecksum uint32     `json:"state_checksum"`
	StartTime     int64      `json:"start_time"`
	Provenance    Provenance `json:"provenance"`
}

func (p pendingWrite) write(path string) error {
	return os.WriteFile(path+pendingSuffix, codec.EncodeJSON(p), 0o600)
}

// classifyChange returns the provenance of the database at path, whose identity differs from the recorded one.
// An interrupted write counts as a power loss.
func classifyChange(path string, recorded, actual fileIdentity) Provenance {
	var pending pendingWrite
	if content, err := os.ReadFile(path + pendingSuffix); err != nil || json.Unmarshal(content, &pending) != nil {
		return ProvenanceCopied
	}
	isLatestState := actual.StateChecksum == pending.StateChecksum || actual.StateChecksum == recorded.StateChecksum
	if !isLatestState || time.Duration(actual.ChangeTime-pending.StartTime).Abs() > maxWriteDuration {
		return ProvenanceCopied
	}
	return min(pending.Provenance, ProvenanceUnknown)
}
