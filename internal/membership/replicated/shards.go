package replicated

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// ShardTable is encoded as hexadecimal text with six bytes for each shard.
type ShardTable []view.Shard

const encodedShardLength = 6

// MarshalText implements encoding.TextMarshaler.
func (t ShardTable) MarshalText() ([]byte, error) {
	data := make([]byte, 0, len(t)*encodedShardLength)
	for _, shard := range t {
		data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(data, uint16(shard.Owner)), shard.Epoch)
	}
	return hex.AppendEncode(nil, data), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *ShardTable) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err != nil || len(data)%encodedShardLength != 0 {
		return fmt.Errorf("shard table of %d characters is malformed", len(text))
	}
	*t = make(ShardTable, 0, len(data)/encodedShardLength)
	for field := range slices.Chunk(data, encodedShardLength) {
		*t = append(*t,
			view.Shard{Owner: view.MemberID(binary.BigEndian.Uint16(field)), Epoch: binary.BigEndian.Uint32(field[2:])})
	}
	return nil
}

// BackupTable is empty, or has the length of the ShardTable. It is encoded as Base64 text with seven varints for each shard.
type BackupTable []view.Backup

// MarshalText implements encoding.TextMarshaler. Epochs are large, so each is relative to that of the shard before.
func (t BackupTable) MarshalText() ([]byte, error) {
	var data []byte
	var last view.Backup
	for _, backup := range t {
		for _, field := range [...]int64{
			int64(backup.Member), int64(backup.Arbiter), int64(backup.PreviousOwner), int64(backup.Previous.Member), int64(backup.Previous.Arbiter),
			int64(backup.Epoch) - int64(last.Epoch), int64(backup.PreviousEpoch) - int64(last.PreviousEpoch),
		} {
			data = binary.AppendVarint(data, field)
		}
		last = backup
	}
	return base64.StdEncoding.AppendEncode(nil, data), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *BackupTable) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	isValid := err == nil
	readField := func(base uint32, limit int64) int64 {
		difference, length := binary.Varint(data)
		value := int64(base) + difference
		data, isValid = data[max(length, 0):], isValid && length > 0 && value >= 0 && value <= limit
		return value
	}
	readID := func() view.MemberID { return view.MemberID(readField(0, math.MaxUint16)) }
	readReplicas := func() view.Replicas { return view.Replicas{Member: readID(), Arbiter: readID()} }
	*t = nil
	for last := (view.Backup{}); isValid && len(data) > 0; *t = append(*t, last) {
		last = view.Backup{
			Replicas: readReplicas(), PreviousOwner: readID(), Previous: readReplicas(),
			Epoch: uint32(readField(last.Epoch, view.MaxEpoch)), PreviousEpoch: uint32(readField(last.PreviousEpoch, view.MaxEpoch)),
		}
	}
	if !isValid {
		return fmt.Errorf("backup table of %d characters is malformed", len(text))
	}
	return nil
}

// applyMoves replaces the tables that c changes. A cluster has no BackupTable before its first backup.
func (s *State) applyMoves(c *Change) error {
	if len(c.Moves)+len(c.BackupMoves) == 0 {
		return nil
	}
	previous, replicas := s.Shards, make([]view.Replicas, len(s.Shards))
	s.Shards = slices.Clone(previous)
	for _, move := range c.Moves {
		if int(move[0]) >= len(s.Shards) {
			return fmt.Errorf("change moves shard %d of %d", move[0], len(s.Shards))
		}
		s.Shards[move[0]] = view.Shard{Owner: view.MemberID(move[1]), Epoch: c.Epoch}
	}
	for index, backup := range s.Backups {
		replicas[index] = backup.Replicas
	}
	for _, move := range c.BackupMoves {
		if int(move[0]) >= len(s.Shards) {
			return fmt.Errorf("change moves the backup of shard %d of %d", move[0], len(s.Shards))
		}
		replicas[move[0]] = view.Replicas{Member: view.MemberID(move[1]), Arbiter: view.MemberID(move[2])}
	}
	if len(s.Backups)+len(c.BackupMoves) > 0 {
		s.Backups = view.AdvanceBackups(s.Backups, previous, s.Shards, replicas, c.Epoch)
	}
	return nil
}
