package quorumfile

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func newUpdate(node uint32, marks Marks) Update {
	return Update{Node: node, Marks: marks, Record: Record{Mark: marks.Written, ClusterID: "test", Generation: 1, Epoch: 7}}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v, expected %q", err, expected)
	}
}

func TestRecordsAreIndependentAndReplacedOnlyByTheirDisk(t *testing.T) {
	file := New(filepath.Join(t.TempDir(), "quorum"), time.Minute, true)
	first, other := newUpdate(1, Marks{}.Advance(10, Mark{})), newUpdate(4096, Marks{}.Advance(20, Mark{}))
	second := newUpdate(1, first.Marks.Advance(10, first.Record.Mark))
	for _, update := range []Update{first, other, second} {
		requireError(t, file.WriteRecord(t.Context(), update), "")
	}
	clone := newUpdate(1, first.Marks.Advance(11, first.Record.Mark))
	if err := file.WriteRecord(t.Context(), clone); !errors.Is(err, ErrConflict) {
		t.Errorf("the write of a clone returned %v, expected ErrConflict", err)
	}
	records, err := file.ReadRecords(t.Context(), []uint32{1, 2, 4096, 5000})
	if expected := (map[uint32]Record{1: second.Record, 2: {}, 4096: other.Record, 5000: {}}); err != nil || !maps.Equal(records, expected) {
		t.Errorf("ReadRecords = %v, %v, expected %v", records, err, expected)
	}
}

func TestUnusableFileIsLeftAlone(t *testing.T) {
	path, update := filepath.Join(t.TempDir(), "quorum"), newUpdate(1, Marks{}.Advance(10, Mark{}))
	requireError(t, New(path, time.Minute, false).WriteRecord(t.Context(), update), "does not exist")
	file := New(path, time.Minute, true)
	requireError(t, file.WriteRecord(t.Context(), update), "")

	content, err := os.ReadFile(path)
	requireError(t, err, "")
	for _, damaged := range []string{"a user's file\n", strings.Replace(string(content), `"epoch":7`, `"epoch":8`, 1)} {
		requireError(t, os.WriteFile(path, []byte(damaged), 0o600), "")
		requireError(t, file.WriteRecord(t.Context(), update), "no valid record")
		if content, _ := os.ReadFile(path); string(content) != damaged {
			t.Error("the file has changed")
		}
	}
	requireError(t, os.Remove(path), "")
	requireError(t, file.WriteRecord(t.Context(), update), "does not exist")
	requireError(t, New(os.DevNull, time.Minute, false).WriteRecord(t.Context(), update), "not a regular file")
}

func TestNoAccessOvertakesOneThatHangs(t *testing.T) {
	path := filepath.Join(t.TempDir(), "quorum")
	synctest.Test(t, func(t *testing.T) {
		file, resumed := New(path, time.Second, true), make(chan struct{})
		requireError(t, file.access(t.Context(), func(*os.File, []byte) error { <-resumed; return nil }), "has not answered for 1s")
		_, err := file.ReadRecords(t.Context(), []uint32{1})
		requireError(t, err, "has not answered for 1s")
		close(resumed)
		_, err = file.ReadRecords(t.Context(), []uint32{1})
		requireError(t, err, "")
	})
}
