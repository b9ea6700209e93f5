package replicated

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// ShardTable is encoded as tabletext.go describes, like the other tables of this file.
type ShardTable []view.Shard

var shardCodec = tableCodec[view.Shard]{
	limits:  []uint32{math.MaxUint16, math.MaxUint32},
	toRow:   func(shard view.Shard) row { return row{uint32(shard.Owner), shard.Epoch} },
	fromRow: func(r row) view.Shard { return view.Shard{Owner: view.MemberID(r[0]), Epoch: r[1]} },
}

// MarshalText implements encoding.TextMarshaler.
func (t ShardTable) MarshalText() ([]byte, error) { return shardCodec.encodeTable(t), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Up to stored format 5, text is hexadecimal, with six bytes for each shard.
func (t *ShardTable) UnmarshalText(text []byte) (err error) {
	const encodedShardLength = 6
	if bytes.HasPrefix(text, []byte(tablePrefix)) {
		*t, err = shardCodec.decodeTable(text)
		return err
	}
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

// BackupTable is empty, or has the length of the ShardTable.
type BackupTable []view.Backup

var backupCodec = tableCodec[view.Backup]{
	limits: []uint32{math.MaxUint16, math.MaxUint16, math.MaxUint16, math.MaxUint16, math.MaxUint16, view.MaxEpoch, view.MaxEpoch},
	toRow: func(b view.Backup) row {
		return row{
			uint32(b.Member), uint32(b.Arbiter), uint32(b.PreviousOwner), uint32(b.Previous.Member), uint32(b.Previous.Arbiter), b.Epoch, b.PreviousEpoch,
		}
	},
	fromRow: func(r row) view.Backup {
		return view.Backup{
			Replicas: view.Replicas{Member: view.MemberID(r[0]), Arbiter: view.MemberID(r[1])}, Epoch: r[5],
			Previous: view.Replicas{Member: view.MemberID(r[3]), Arbiter: view.MemberID(r[4])}, PreviousEpoch: r[6],
			PreviousOwner: view.MemberID(r[2]),
		}
	},
}

// MarshalText implements encoding.TextMarshaler.
func (t BackupTable) MarshalText() ([]byte, error) { return backupCodec.encodeTable(t), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *BackupTable) UnmarshalText(text []byte) (err error) {
	*t, err = backupCodec.decodeTable(text)
	return err
}

// MoveList holds pairs of a shard index and its new owner, which may be the previous one.
type MoveList [][2]uint16

var moveCodec = tableCodec[[2]uint16]{
	limits:  []uint32{math.MaxUint16, math.MaxUint16},
	toRow:   func(move [2]uint16) row { return row{uint32(move[0]), uint32(move[1])} },
	fromRow: func(r row) [2]uint16 { return [2]uint16{uint16(r[0]), uint16(r[1])} },
}

// MarshalText implements encoding.TextMarshaler.
func (l MoveList) MarshalText() ([]byte, error) { return encodeMoves(&moveCodec, l), nil }

// UnmarshalJSON implements json.Unmarshaler. Up to stored format 5, data is an array.
func (l *MoveList) UnmarshalJSON(data []byte) (err error) {
	var text string
	if data[0] != '"' {
		return json.Unmarshal(data, (*[][2]uint16)(l))
	} else if err = json.Unmarshal(data, &text); err == nil {
		*l, err = decodeMoves(&moveCodec, []byte(text))
	}
	return err
}

// BackupMoveList holds triples of a shard index and its new view.Replicas.
type BackupMoveList [][3]uint16

var backupMoveCodec = tableCodec[[3]uint16]{
	limits:  []uint32{math.MaxUint16, math.MaxUint16, math.MaxUint16},
	toRow:   func(move [3]uint16) row { return row{uint32(move[0]), uint32(move[1]), uint32(move[2])} },
	fromRow: func(r row) [3]uint16 { return [3]uint16{uint16(r[0]), uint16(r[1]), uint16(r[2])} },
}

// MarshalText implements encoding.TextMarshaler.
func (l BackupMoveList) MarshalText() ([]byte, error) { return encodeMoves(&backupMoveCodec, l), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *BackupMoveList) UnmarshalText(text []byte) (err error) {
	*l, err = decodeMoves(&backupMoveCodec, text)
	return err
}

// encodeMoves makes each shard index relative to the one before, modulo 2^16, so that the rows repeat.
func encodeMoves[T [2]uint16 | [3]uint16](codec *tableCodec[T], moves []T) []byte {
	relative := slices.Clone(moves)
	for index := 1; index < len(moves); index++ {
		relative[index][0] -= moves[index-1][0]
	}
	return codec.encodeTable(relative)
}

func decodeMoves[T [2]uint16 | [3]uint16](codec *tableCodec[T], text []byte) ([]T, error) {
	moves, err := codec.decodeTable(text)
	if bytes.HasPrefix(text, []byte(tablePrefix)) { // Stored format 5 has absolute indexes.
		for index := 1; index < len(moves); index++ {
			moves[index][0] += moves[index-1][0]
		}
	}
	return moves, err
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
