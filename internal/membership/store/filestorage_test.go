package store

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// damageContent truncates content, overwrites a part of it, or flips a bit near the start of a page.
func damageContent(content []byte, random *rand.Rand) []byte {
	content = slices.Clone(content)
	pageSize := os.Getpagesize()
	page := content[random.IntN(len(content)/pageSize)*pageSize:][:pageSize]
	switch random.IntN(6) {
	case 0:
		return content[:random.IntN(len(content))]
	case 1:
		return content[:random.IntN(len(content)/pageSize)*pageSize]
	case 2:
		clear(page)
	case 3:
		for index := random.IntN(64); index < len(page); index++ {
			page[index] = byte(random.Uint32())
		}
	default:
		page[random.IntN(160)] ^= 1 << random.IntN(8)
	}
	return content
}

func TestDamagedFileIsReportedOrReadWhole(t *testing.T) {
	directory := t.TempDir()
	saveVoterState(t, directory)
	path := filepath.Join(directory, FileName)
	content, readError := os.ReadFile(path)
	expected, err := loadDirectory(t, directory)
	requireNoError(t, errors.Join(readError, err))
	damagedCount := 0
	for seed := range uint64(1000) {
		requireNoError(t, os.Remove(path))
		requireNoError(t, os.WriteFile(path, damageContent(content, rand.New(rand.NewPCG(seed, 0))), 0o600))
		switch stored, err := loadDirectory(t, directory); {
		case errors.Is(err, ErrDamaged):
			damagedCount++
		case err != nil:
			t.Fatalf("seed %d: error = %v, expected errDamaged", seed, err)
		case stored == nil: // bbolt went back to the transaction before the first Save.
		case !bytes.Equal(codec.EncodeJSON(stored), codec.EncodeJSON(expected)):
			t.Fatalf("seed %d: the state changed to %.300s", seed, codec.EncodeJSON(stored))
		}
	}
	if damagedCount == 0 {
		t.Error("no seed damaged the file")
	}
}

func TestSaveReplacesAFileThatWasDamagedWhileOpen(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"truncated": func(path string) error { return os.Truncate(path, 0) },
		"deleted":   os.Remove,
	} {
		directory := t.TempDir()
		storage, err := OpenFile(directory)
		requireNoError(t, err)
		requireNoError(t, errors.Join(storage.Save(&State{Epoch: 1}), damage(storage.path)))
		requireNoError(t, errors.Join(storage.Save(&State{Epoch: 2}), storage.Close()))
		if stored, err := loadDirectory(t, directory); err != nil || stored == nil || stored.Epoch != 2 {
			t.Errorf("%s file: state = %+v and error = %v, expected epoch 2", name, stored, err)
		}
	}
}

func TestProvenanceOfStoredState(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(*stamp)
		expected Provenance
	}{
		"orderly stop":        {func(*stamp) {}, ProvenanceCurrent},
		"daemon crash":        {func(s *stamp) { s.IsClosed = false }, ProvenanceCurrent},
		"reboot":              {func(s *stamp) { s.BootID = "earlier" }, ProvenanceClosed},
		"power loss":          {func(s *stamp) { s.BootID, s.IsClosed = "earlier", false }, ProvenanceUnknown},
		"copy":                {func(s *stamp) { s.File.Inode++ }, ProvenanceCopied},
		"copy in place":       {func(s *stamp) { s.File.ChangeTime-- }, ProvenanceCopied},
		"copy and reboot":     {func(s *stamp) { s.BootID, s.File.ChangeTime = "earlier", 0 }, ProvenanceCopied},
		"earlier transaction": {func(s *stamp) { s.File.StateChecksum++ }, ProvenanceCopied},
		"rewritten copy":      {func(s *stamp) { s.Provenance = ProvenanceCopied }, ProvenanceCopied},
	} {
		directory := t.TempDir()
		saveVoterState(t, directory)
		path := filepath.Join(directory, FileName)
		var recorded stamp
		content, err := os.ReadFile(path + stampSuffix)
		requireNoError(t, errors.Join(err, json.Unmarshal(content, &recorded)))
		test.modify(&recorded)
		requireNoError(t, recorded.write(path))
		stored, err := loadDirectory(t, directory)
		requireNoError(t, err)
		if stored.Provenance != test.expected {
			t.Errorf("%s: provenance = %d, expected %d", name, stored.Provenance, test.expected)
		}
	}
}

func loadDirectory(t *testing.T, directory string) (*State, error) {
	t.Helper()
	storage, err := OpenFile(directory)
	requireNoError(t, err)
	defer func() { requireNoError(t, storage.Close()) }()
	return storage.Load()
}

func updateBucket(t *testing.T, directory string, update func(*bbolt.Bucket) error) {
	t.Helper()
	database, err := bbolt.Open(filepath.Join(directory, FileName), 0, nil)
	requireNoError(t, err)
	err = database.Update(func(transaction *bbolt.Tx) error { return update(transaction.Bucket(bucketName)) })
	requireNoError(t, errors.Join(err, database.Close()))
}

func TestLoadRejectsUnreadableState(t *testing.T) {
	for expected, key := range map[string][]byte{`format version "7"`: formatKey, "checksum does not match": stateKey} {
		directory := t.TempDir()
		saveVoterState(t, directory)
		updateBucket(t, directory, func(bucket *bbolt.Bucket) error { return bucket.Put(key, []byte("7")) })
		_, err := loadDirectory(t, directory)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
		if errors.Is(err, ErrDamaged) == bytes.Equal(key, formatKey) {
			t.Errorf("error = %v: expected that only a later format does not count as damage", err)
		}
	}
}

// The files are those of a voter of commits b575e8e, a0055ae and twice da295f6, after one of four nodes had left.
// The last is of 0d8a3a3, after a restart. Never regenerate them, or the checksums of the tables that those commits read.
func TestEarlierFormatsOpenWhole(t *testing.T) {
	for name, tableChecksum := range map[string]uint32{
		"format1": 0x930bbc40, "format2": 0x63a6d891, "format3": 0x7ddd4702, "format4": 0xf769b7e8, "format5": 0x9129c5ca,
	} {
		t.Run(name, func(t *testing.T) { checkMigration(t, "testdata/"+name+".db.gz", tableChecksum) })
	}
}

func checkMigration(t *testing.T, compressedPath string, tableChecksum uint32) {
	compressed, err := os.ReadFile(compressedPath)
	requireNoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	requireNoError(t, err)
	content, err := io.ReadAll(reader)
	directory := t.TempDir()
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, FileName), content, 0o600)))
	storage, err := OpenFile(directory)
	requireNoError(t, err)
	stored, err := storage.Load()
	requireNoError(t, err)

	database, err := bbolt.Open(storage.path, 0, &bbolt.Options{ReadOnly: true})
	requireNoError(t, err)
	var original, reencoded map[string]any
	requireNoError(t, errors.Join(json.Unmarshal(codec.EncodeJSON(stored), &reencoded), database.View(func(transaction *bbolt.Tx) error {
		return json.Unmarshal(transaction.Bucket(bucketName).Get(stateKey), &original)
	}), database.Close()))
	if actual := computeChecksum(fmt.Append(nil, stored.Log.State.Shards, stored.Log.State.Backups)); actual != tableChecksum {
		t.Errorf("checksum of the loaded tables = %#x, expected %#x", actual, tableChecksum)
	}
	for _, document := range []map[string]any{original, reencoded} { // The tables have another text now.
		log, _ := document["log"].(map[string]any)
		state, _ := log["state"].(map[string]any)
		delete(state, "shards")
		delete(state, "backups")
	}
	if !reflect.DeepEqual(reencoded, original) {
		t.Errorf("the loaded state lacks part of the file: %.500s", codec.EncodeJSON(stored))
	}

	requireNoError(t, errors.Join(storage.Save(stored), storage.Close()))
	migrated, err := loadDirectory(t, directory)
	requireNoError(t, err)
	if !reflect.DeepEqual(migrated, stored) {
		t.Errorf("the migration changed the state to %.500s", codec.EncodeJSON(migrated))
	}
	updateBucket(t, directory, func(bucket *bbolt.Bucket) error {
		if format := string(bucket.Get(formatKey)); format != "6" {
			t.Errorf("format version = %q after a write, expected 6", format)
		}
		return nil
	})
}

// saveVoterState stores the state of an only voter in directory.
func saveVoterState(t *testing.T, directory string) {
	t.Helper()
	self := replicated.Voter{Peer: replicated.Peer{Node: 1, Address: "a"}, ID: replicated.NewVoterID(1, 1)}
	initial := &replicated.State{Header: replicated.Header{Version: 1, VoterCount: 1, Voters: []replicated.Voter{self}}, Shards: make(replicated.ShardTable, 64)}
	storage, err := OpenFile(directory)
	requireNoError(t, err)
	err = storage.Save(&State{
		ClusterID: "test", Node: 1, Generation: 1, Provenance: ProvenanceCurrent,
		Log: &Log{VoterID: self.ID, Term: 1, Commit: 1, Index: 1, IndexTerm: 1, State: initial},
	})
	requireNoError(t, errors.Join(err, storage.Close()))
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
