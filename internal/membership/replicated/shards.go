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

// Half of the shards can get other replicas in one view, and the voters keep many changes in memory. So these tables
// are Base64 text of varints, each of which is the difference from the same field of the row before.

func encodeRows(rowCount int, getRow func(index int) []uint32) []byte {
	var data []byte
	var previous []uint32
	for index := range rowCount {
		row := getRow(index)
		if previous == nil {
			previous = make([]uint32, len(row))
		}
		for column, value := range row {
			data = binary.AppendVarint(data, int64(value)-int64(previous[column]))
		}
		copy(previous, row)
	}
	return base64.StdEncoding.AppendEncode(nil, data)
}

// decodeRows passes each row to addRow. limits has the largest value of each field.
func decodeRows(text []byte, limits []uint32, addRow func(row []uint32)) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("table of %d characters is malformed: %w", len(text), err)
	}
	for row := make([]uint32, len(limits)); len(data) > 0; addRow(row) {
		for column, limit := range limits {
			difference, length := binary.Varint(data)
			value := int64(row[column]) + difference
			if length <= 0 || value < 0 || value > int64(limit) {
				return fmt.Errorf("table of %d characters is malformed in field %d of a row", len(text), column)
			}
			row[column], data = uint32(value), data[length:]
		}
	}
	return nil
}

// BackupTable is empty, or has the length of the ShardTable.
type BackupTable []view.Backup

// MarshalText implements encoding.TextMarshaler.
func (t BackupTable) MarshalText() ([]byte, error) {
	var row [7]uint32
	return encodeRows(len(t), func(index int) []uint32 {
		b := &t[index]
		row = [...]uint32{
			uint32(b.Member), uint32(b.Arbiter), uint32(b.PreviousOwner), uint32(b.Previous.Member), uint32(b.Previous.Arbiter), b.Epoch, b.PreviousEpoch,
		}
		return row[:]
	}), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *BackupTable) UnmarshalText(text []byte) error {
	*t = nil
	return decodeRows(text, append(slices.Repeat([]uint32{math.MaxUint16}, 5), view.MaxEpoch, view.MaxEpoch), func(row []uint32) {
		*t = append(*t, view.Backup{
			Replicas: view.Replicas{Member: view.MemberID(row[0]), Arbiter: view.MemberID(row[1])}, Epoch: row[5],
			Previous: view.Replicas{Member: view.MemberID(row[3]), Arbiter: view.MemberID(row[4])}, PreviousEpoch: row[6],
			PreviousOwner: view.MemberID(row[2]),
		})
	})
}

// BackupMoveList holds triples of a shard index and its new view.Replicas.
type BackupMoveList [][3]uint16

// MarshalText implements encoding.TextMarshaler.
func (l BackupMoveList) MarshalText() ([]byte, error) {
	var row [3]uint32
	return encodeRows(len(l), func(index int) []uint32 {
		row = [...]uint32{uint32(l[index][0]), uint32(l[index][1]), uint32(l[index][2])}
		return row[:]
	}), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *BackupMoveList) UnmarshalText(text []byte) error {
	*l = nil
	return decodeRows(text, slices.Repeat([]uint32{math.MaxUint16}, 3), func(row []uint32) {
		*l = append(*l, [3]uint16{uint16(row[0]), uint16(row[1]), uint16(row[2])})
	})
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
