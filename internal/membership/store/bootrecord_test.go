package store

import (
	"path/filepath"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

const changeAttributes = `chown -R "$(id -u)" data`

// requireProvenanceAfter runs script beside a closed data directory and "old", its copy from before the last write.
func requireProvenanceAfter(t *testing.T, script string, expected Provenance) {
	storage, err := OpenFile(filepath.Join(t.TempDir(), "data"))
	c := provenanceCase{t, storage}
	c.requireNoError(err)
	c.saveState(1, ProvenanceCurrent)
	c.runShell("cp -a data old")
	c.saveState(2, ProvenanceCurrent)
	c.requireNoError(storage.Close())
	if _, hasRecord := readBootRecord(storage.bootRecordPath); !hasRecord && expected == ProvenanceCurrent {
		t.Skipf("the test needs a writable %s", bootRecordDirectory)
	}
	c.runShell(script)
	stored, err := storage.Load()
	if c.requireNoError(err); stored.Provenance != expected {
		t.Errorf("after %q, provenance = %d, expected %d", script, stored.Provenance, expected)
	}
}

func TestChownInTheSameBootIsNoRestore(t *testing.T) {
	requireProvenanceAfter(t, changeAttributes, ProvenanceCurrent)
	requireProvenanceAfter(t, "cp -a old/. data", ProvenanceCopied)
}

func TestChownAcrossARebootIsNoRestore(t *testing.T) {
	knownissue.ExpectFailure(t, "provenance = -1")
	requireProvenanceAfter(t, `sed -i 's/"boot_id":"/&earlier/' data/*.stamp; `+changeAttributes, ProvenanceClosed)
}
