package replicated

import (
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

func TestBackupTableFollowsMovesAndSurvivesEncoding(t *testing.T) {
	const epoch = 500_000_000
	first := &State{Shards: slices.Repeat(ShardTable{{Owner: 1, Epoch: 1}}, 2)}
	last, err := first.ApplyChange(
		&Change{Header: Header{Version: 1, Epoch: epoch}, BackupMoves: [][3]uint16{{0, 2, 3}, {1, 3, 60_000}}},
		&Change{Header: Header{Version: 2, Epoch: epoch + 1}, Moves: [][2]uint16{{0, 2}}, BackupMoves: [][3]uint16{{0, 3, 0}}},
	)
	expected := BackupTable{
		{Replicas: view.Replicas{Member: 3}, Epoch: epoch + 1, PreviousOwner: 1, Previous: view.Replicas{Member: 2, Arbiter: 3}, PreviousEpoch: epoch},
		{Replicas: view.Replicas{Member: 3, Arbiter: 60_000}, Epoch: epoch},
	}
	if err != nil || !slices.Equal(last.Backups, expected) || first.Shards[0].Owner != 1 {
		t.Fatalf("the changes give %+v and the error %v, expected the backups %+v", last, err, expected)
	}
	text, _ := expected.MarshalText()
	var decoded BackupTable
	if err := decoded.UnmarshalText(text); err != nil || !slices.Equal(decoded, expected) {
		t.Errorf("%s decodes as %+v with the error %v", text, decoded, err)
	}
	moves, decodedMoves := BackupMoveList{{7, 60_000, 0}, {4095, 1, 2}}, BackupMoveList(nil)
	if movesText, _ := moves.MarshalText(); decodedMoves.UnmarshalText(movesText) != nil || !slices.Equal(decodedMoves, moves) {
		t.Errorf("the moves %v decode as %v", moves, decodedMoves)
	}
	for _, malformed := range []string{string(text[:4]), "!", "AQEBAQEBAQ=="} {
		if err := decoded.UnmarshalText([]byte(malformed)); err == nil {
			t.Errorf("%q decodes as %+v", malformed, decoded)
		}
	}
	if _, err := last.ApplyChange(&Change{Header: Header{Version: 3, Epoch: epoch + 2}, BackupMoves: [][3]uint16{{2, 1, 0}}}); err == nil {
		t.Error("a change has moved the backup of shard 2 of 2")
	}
}
