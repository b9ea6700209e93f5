package replicated

import (
	"encoding/base64"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

func requireRoundTrip[T any](t *testing.T, value T) (length int) {
	t.Helper()
	text, err := json.Marshal(value)
	var decoded T
	if err != nil || json.Unmarshal(text, &decoded) != nil || !reflect.DeepEqual(decoded, value) {
		t.Fatalf("%v is encoded as %s with the error %v, and decoded as %v", value, text, err, decoded)
	}
	return len(text)
}

func TestRandomTablesSurviveEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var state State
		var change Change
		limit := 1 + random.Uint32N(1<<random.IntN(17))
		draw := func() uint16 { return uint16(random.Uint32N(limit)) }
		for range 1 + random.IntN(200) {
			state.Shards = append(state.Shards, view.Shard{Owner: view.MemberID(draw()), Epoch: view.MaxEpoch - uint32(draw())})
			state.Backups = append(state.Backups, view.Backup{Replicas: view.Replicas{Member: view.MemberID(draw())}, PreviousEpoch: uint32(draw())})
			change.Moves = append(change.Moves, [2]uint16{draw(), draw()})
			change.BackupMoves = append(change.BackupMoves, [3]uint16{draw(), draw(), draw()})
		}
		requireRoundTrip(t, state)
		requireRoundTrip(t, change)
	}
}

// Each restart of a voter encodes or decodes the state about 40 times.
func TestTablesOfSmallClusterAreShort(t *testing.T) {
	const maxLength = 1000
	previous := &view.View{Shards: make([]view.Shard, view.DefaultShardCount)}
	for id := range view.MemberID(3) {
		next := &view.View{Epoch: previous.Epoch + 1, Members: append(previous.Members, view.Member{ID: id + 1, CapBytes: 1 << 30})}
		next.Shards = view.AssignShards(previous.Shards, next.Members, nil, next.Epoch)
		next.AssignBackups(previous)
		previous = next
	}
	if length := requireRoundTrip(t, State{Shards: previous.Shards, Backups: previous.Backups}); length > maxLength {
		t.Errorf("the state has %d bytes, expected at most %d", length, maxLength)
	}
}

func TestMovesOfFormat5AreDecoded(t *testing.T) {
	expected := Change{Moves: MoveList{{3, 1}, {9, 2}}, BackupMoves: BackupMoveList{{7, 60_000, 0}, {4095, 1, 2}}}
	var decoded Change
	err := json.Unmarshal([]byte(`{"moves":[[3,1],[9,2]],"backup_moves":"DsCpBwDwP72pBwQ="}`), &decoded)
	if err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("change = %+v with the error %v, expected %+v", decoded, err, expected)
	}
}

func TestMalformedTableIsRejected(t *testing.T) {
	for name, data := range map[string][]byte{
		"truncated row":        {0, 2},
		"negative field":       {0, 1, 0},
		"distance before row":  {0, 2, 2, 2, 1},
		"missing count":        {0, 2, 2, 1},
		"truncated distance":   {0, 2, 2, 0x81},
		"count above limit":    {0, 2, 2, 1, 0x80, 0x80, 4},
		"row beyond the limit": {0, 2, 2, 1, 0xff, 0xff, 3, 0, 0, 0},
	} {
		var decoded ShardTable
		if err := decoded.UnmarshalText(base64.StdEncoding.AppendEncode([]byte(tablePrefix), data)); err == nil {
			t.Errorf("%s: the text decodes as %d rows", name, len(decoded))
		}
	}
}
