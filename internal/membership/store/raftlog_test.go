package store

import (
	"reflect"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

func TestLogSurvivesLogStorage(t *testing.T) {
	directory := t.TempDir()
	saveVoterState(t, directory)
	stored, err := loadDirectory(t, directory)
	requireNoError(t, err)
	change := replicated.Change{Header: stored.Log.State.Header}
	change.Version++
	log := *stored.Log
	log.Term, log.Entries = 2, []LogEntry{{Term: 2}, {Term: 2, Data: codec.EncodeJSON(&change)}}
	requireNoError(t, log.Validate())

	exported := NewLogStorage(&log).ExportLog(log.VoterID)
	if !reflect.DeepEqual(exported, &log) {
		t.Errorf("exported log = %+v, expected %+v", exported, log)
	}
	if position := exported.GetPosition(); position != (Position{Term: 2, Version: 2}) || !exported.IsAheadOf(stored.Log) {
		t.Errorf("the log with uncommitted entries has the position %+v, or is not ahead of the one without", position)
	}
	log.Commit = 4
	if log.Validate() == nil {
		t.Error("a commit index beyond the last entry was accepted")
	}
}
