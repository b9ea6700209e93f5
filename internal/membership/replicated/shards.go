package replicated

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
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
