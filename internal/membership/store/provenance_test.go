package store

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
)

// provenanceCase is a data directory in which a daemon has saved a state twice.
type provenanceCase struct {
	*testing.T
	storage *File
}

func (c provenanceCase) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// runShell runs script beside the data directory, in a later tick of the file system's clock.
func (c provenanceCase) runShell(script string) {
	c.Helper()
	time.Sleep(20 * time.Millisecond)
	command := exec.CommandContext(c.Context(), "sh", "-ec", script)
	command.Dir = filepath.Join(c.storage.path, "../..")
	c.requireNoError(command.Run())
}

func (c provenanceCase) saveState(epoch uint32, provenance Provenance) {
	c.requireNoError(c.storage.Save(&State{ClusterID: "test", Node: 1, Generation: 1, Epoch: epoch, Provenance: provenance}))
}

func (c provenanceCase) interruptWrite(isCommitted bool) {
	data := codec.EncodeJSON(&State{ClusterID: "test", Node: 1, Generation: 1, Epoch: 9})
	c.requireNoError(announceWrite(c.storage.path, c.storage.bootRecordPath, c.storage.version, stateVersion{computeChecksum(data), ProvenanceCurrent}))
	if isCommitted {
		c.requireNoError(writeDatabase(c.storage.database, data))
	}
}

func TestEveryCopyIsDetected(t *testing.T) {
	const reboot = `sed -i 's/"boot_id":"/&earlier/' data/*.stamp`
	for stopName, stop := range map[string]struct {
		apply    func(provenanceCase)
		expected Provenance
	}{
		"kill":                   {func(provenanceCase) {}, ProvenanceCurrent},
		"kill before the commit": {func(c provenanceCase) { c.interruptWrite(false) }, ProvenanceCurrent},
		"kill after the commit":  {func(c provenanceCase) { c.interruptWrite(true) }, ProvenanceCurrent},
		"power loss":             {func(c provenanceCase) { c.runShell(reboot) }, ProvenanceUnknown},
		"kill before a copy's catch-up is stored": {func(c provenanceCase) {
			c.saveState(3, ProvenanceCopied)
			c.interruptWrite(false)
		}, ProvenanceCopied},
	} {
		for restoreName, restore := range map[string]string{
			"none":           "",
			"new directory":  "cp -a data copy; rm -r data; mv copy data",
			"reused inodes":  "tar cf copy data; rm -r data; tar xf copy",
			"in place":       "cp -a data copy; cp -a copy/. data",
			"database alone": "cp data/membership.db copy; rm data/*; cp copy data/membership.db",
			"old state":      "cat old.db >data/membership.db",
		} {
			t.Run(stopName+","+restoreName, func(t *testing.T) {
				t.Parallel()
				storage, err := OpenFile(filepath.Join(t.TempDir(), "data"))
				c := provenanceCase{t, storage}
				c.requireNoError(err)
				defer storage.Close()
				c.saveState(1, ProvenanceCurrent)
				c.runShell("cp data/membership.db old.db")
				c.saveState(2, ProvenanceCurrent)
				stop.apply(c)
				c.requireNoError(storage.database.Close())
				expected := stop.expected
				_, hasRecord := readBootRecord(storage.bootRecordPath)
				isLastWrite := stopName == "kill" && restoreName == "in place" && hasRecord // It leaves the same as chown.
				if c.runShell(restore); restore != "" && !isLastWrite {
					expected = ProvenanceCopied
				}
				stored, err := storage.Load()
				if c.requireNoError(err); stored.Provenance != expected {
					t.Errorf("provenance = %d, expected %d", stored.Provenance, expected)
				}
			})
		}
	}
}

func TestRenamedDirectoryIsNotCurrent(t *testing.T) {
	for script, expected := range map[string]Provenance{
		"touch sibling data/clients ../sibling":                   ProvenanceCurrent,
		"chmod 750 data .":                                        ProvenanceCurrent,
		"mv data old; mkdir data; rmdir data; mv old data":        ProvenanceUnknown,
		"cd ..; mv node old; mkdir node; rmdir node; mv old node": ProvenanceUnknown,
		"cd ..; ln -sfn other link; ln -sfn node link":            ProvenanceUnknown,
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			storage, err := OpenFile(filepath.Join(root, "node/data"))
			c := provenanceCase{t, storage}
			c.requireNoError(errors.Join(err, os.Symlink("node", filepath.Join(root, "link"))))
			c.runShell("") // The write gets a later change time than the link.
			c.saveState(1, ProvenanceCurrent)
			c.requireNoError(storage.Close())
			c.runShell(script)
			c.requireNoError(DetectRename(filepath.Join(root, "link/data")))
			stored, err := storage.Load()
			if c.requireNoError(err); stored.Provenance != expected {
				t.Errorf("provenance = %d, expected %d", stored.Provenance, expected)
			}
		})
	}
}

// The file that is created after the rename hides it, so the directory looks as after a mount.
func TestOldDirectoryWithIntactStampIsNotCurrent(t *testing.T) {
	for hasRecord, expected := range map[bool]Provenance{true: ProvenanceCopied, false: ProvenanceClosed} {
		directory := filepath.Join(t.TempDir(), "data")
		var c provenanceCase
		for epoch, script := range []string{"mv data old", "mv data new; mv old data; touch data/created"} {
			storage, err := OpenFile(directory)
			c = provenanceCase{t, storage}
			c.requireNoError(err)
			c.saveState(uint32(epoch+1), ProvenanceCurrent)
			c.requireNoError(storage.Close())
			c.runShell(script)
			if _, err := os.Lstat(storage.bootRecordPath); err != nil || !hasRecord {
				_, expected = os.Remove(storage.bootRecordPath), ProvenanceClosed
			}
		}
		c.requireNoError(DetectRename(directory))
		stored, err := c.storage.Load()
		if c.requireNoError(err); stored.Provenance != expected {
			t.Errorf("provenance = %d, expected %d", stored.Provenance, expected)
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
		stored, err := (&File{path: filepath.Join(directory, FileName)}).Load()
		if err != nil {
			t.Fatal(err)
		}
		if stored.Provenance == ProvenanceCopied {
			t.Errorf("trial %d: the database of a killed writer counts as a copy", trial)
		}
	}
}

func TestOldDirectoryWithInterruptedWriteIsNotCurrent(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	var c provenanceCase
	for _, script := range []string{"mv data old", "mv data new; mv old data"} {
		storage, err := OpenFile(directory)
		c = provenanceCase{t, storage}
		c.requireNoError(err)
		c.saveState(1, ProvenanceCurrent)
		c.interruptWrite(true)
		storage.stamp = nil // Close must not replace the stamp.
		c.requireNoError(storage.Close())
		c.runShell(script)
	}
	stored, err := c.storage.Load()
	if c.requireNoError(err); stored.Provenance > ProvenanceUnknown {
		t.Errorf("provenance = %d, expected at most %d", stored.Provenance, ProvenanceUnknown)
	}
}

func TestClosedStampIsReplacedDurably(t *testing.T) {
	for name, replaceStamp := range map[string]func(provenanceCase){
		"write":      func(c provenanceCase) { c.interruptWrite(false) },
		"MarkAsCopy": func(c provenanceCase) { c.requireNoError(MarkAsCopy(filepath.Dir(c.storage.path))) },
	} {
		t.Run(name, func(t *testing.T) {
			storage, err := OpenFile(t.TempDir())
			c := provenanceCase{t, storage}
			c.requireNoError(err)
			c.saveState(1, ProvenanceCurrent)
			c.requireNoError(storage.Close())
			file, err := os.Open(storage.path + stampSuffix)
			c.requireNoError(err)
			defer file.Close()
			var pages unix.Cachestat_t
			if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil || pages.Dirty != 0 {
				t.Skipf("cachestat does not show that a synced file is clean: %+v, %v", pages, err)
			}
			replaceStamp(c)
			if c.requireNoError(unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0)); pages.Dirty != 0 {
				t.Error("the stamp has a dirty page, so a power loss would restore the closed stamp")
			}
		})
	}
}
