// Package quorumfile keeps a record of each voter's last write in one file on the shared storage. A restore of the
// voter's machine leaves that file alone, so the record tells a power loss from a restore.
//
// A voter stores Marks with its state, then writes the same Mark to its Record, and only then relies on the write.
//
// # Format
//
// The record of node N is in the 4,096 bytes at offset 65,536 × N: the line "loftlock quorum 1", a line with the
// hexadecimal CRC-32 of the JSON object that follows, and zeros. It fits in the first 512 bytes, which a disk writes
// atomically. Zeros or the end of the file stand for no record, so an empty file is valid. Offset 0 has the record
// of GenerationNode.
package quorumfile

// GenerationNode is no node. Its record has the latest generation that a recovery has started, which may have none of the earlier voters.
const GenerationNode = 0

// Mark identifies one write of a voter's disk. The zero Mark is that of no write.
type Mark struct {
	// Incarnation made the write. It is zero if that daemon had no quorum file.
	Incarnation uint64 `json:"incarnation"`
	// Serial exceeds that of every earlier write which the daemon knew of.
	Serial uint64 `json:"serial"`
}

// Marks is stored on the voter's disk. The file has Confirmed, or a later Mark of the daemon that made Written.
type Marks struct {
	Confirmed Mark `json:"confirmed"`
	Written   Mark `json:"written"`
	// IsVerified says that the disk was known to be current at that write.
	IsVerified bool `json:"verified,omitempty"`
}

// Record is one voter's entry in the file.
type Record struct {
	Mark
	ClusterID  string `json:"cluster_id"`
	Generation uint32 `json:"generation"`
	// KeyID is the cluster ID that derives from the writer's present key, unless that is ClusterID.
	KeyID string `json:"key_id,omitempty"`
	// Epoch is the highest one on the disk.
	Epoch uint32 `json:"epoch"`
}

// Verdict is what a Record shows about a disk.
type Verdict int

const (
	// VerdictUnknown means that the record is absent or older than the disk, or that the disk was in doubt before.
	VerdictUnknown Verdict = iota
	// VerdictCurrent means that the disk has every write on which its voter has relied.
	VerdictCurrent
	// VerdictStale means that the record is of a write that the disk lacks.
	VerdictStale
)

// Compare returns what record shows about the disk of generation that has m.
func (m Marks) Compare(generation uint32, record Record) Verdict {
	isUnconfirmed := record.Incarnation == m.Written.Incarnation && record.Serial <= m.Written.Serial
	switch {
	case record.Serial == 0 || record.Serial < m.Confirmed.Serial || record.Generation < generation:
		return VerdictUnknown
	case record.Mark != m.Confirmed && !isUnconfirmed:
		return VerdictStale
	case m.IsVerified:
		return VerdictCurrent
	}
	return VerdictUnknown
}

// Advance returns the Marks of the next write of incarnation, which has last read or written confirmed in the file.
func (m Marks) Advance(incarnation uint64, confirmed Mark) Marks {
	return Marks{Confirmed: confirmed, Written: Mark{Incarnation: incarnation, Serial: max(m.Written.Serial, confirmed.Serial) + 1}}
}

// Detach returns the Marks of a daemon without a quorum file, for which no earlier record can vouch.
func (m Marks) Detach() Marks {
	if m.Written.Incarnation == 0 {
		return m
	}
	detached := Mark{Serial: m.Written.Serial + 1}
	return Marks{Confirmed: detached, Written: detached}
}
