package store

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestChangeWithPendingWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	for name, test := range map[string]struct {
		actual             fileIdentity
		previous, expected Provenance
	}{
		"before the commit":       {fileIdentity{StateChecksum: 2}, ProvenanceCurrent, ProvenanceUnknown},
		"after the commit":        {fileIdentity{StateChecksum: 3}, ProvenanceCurrent, ProvenanceUnknown},
		"write to a copy":         {fileIdentity{StateChecksum: 3}, ProvenanceCopied, ProvenanceCopied},
		"restore of an old state": {fileIdentity{StateChecksum: 1}, ProvenanceCurrent, ProvenanceCopied},
		"restore of a copy from during the write": {
			fileIdentity{StateChecksum: 3, ChangeTime: int64(time.Minute)}, ProvenanceCurrent, ProvenanceCopied,
		},
	} {
		if err := (pendingWrite{StateChecksum: 3, Provenance: test.previous}).write(path); err != nil {
			t.Fatal(err)
		}
		if actual := classifyChange(path, fileIdentity{StateChecksum: 2}, test.actual); actual != test.expected {
			t.Errorf("%s: provenance = %d, expected %d", name, actual, test.expected)
		}
	}
}

// saveUntilKilled prints one byte after its first Save.
func saveUntilKilled(t *testing.T, directory string) {
	storage, err := OpenFile(directory)
	for epoch := uint32(1); err == nil; epoch++ {
		err = storage.Save(&State{ClusterID: "test", Node: 1, Generation: 1, Epoch: epoch, Provenance: ProvenanceCurrent})
		if err == nil && epoch == 1 {
			_, err = os.Stdout.WriteString("\n")
		}
	}
	t.Fatal(err)
}

func TestKillDuringSaveIsNotARestore(t *testing.T) {
	const variable = "LOFTLOCK_TEST_SAVE_DIRECTORY"
	if directory := os.Getenv(variable); directory != "" {
		saveUntilKilled(t, directory)
	}
	for trial := range 20 {
		directory := t.TempDir()
		writer := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		writer.Env = append(os.Environ(), variable+"="+directory)
		output, err := writer.StdoutPipe()
		if err := errors.Join(err, writer.Start()); err != nil {
			t.Fatal(err)
		}
		_, err = output.Read(make([]byte, 1))
		time.Sleep(time.Duration(trial) * time.Millisecond)
		if err := errors.Join(err, writer.Process.Kill()); err != nil {
			t.Fatal(err)
		}
		_ = writer.Wait() // It reports the signal.
		stored, err := readDatabase(filepath.Join(directory, FileName))
		if err != nil {
			t.Fatal(err)
		}
		if stored.Provenance == ProvenanceCopied {
			t.Errorf("trial %d: the database of a killed writer counts as a copy", trial)
		}
	}
}
