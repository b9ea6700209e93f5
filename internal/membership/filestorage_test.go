package membership

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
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
	directory, config := t.TempDir(), newBootstrapConfig()
	config.ShardCount = 64
	requireNoError(t, Bootstrap(directory, config))
	path := filepath.Join(directory, FileName)
	content, readError := os.ReadFile(path)
	expected, err := loadDirectory(t, directory)
	requireNoError(t, errors.Join(readError, err))
	damagedCount := 0
	for seed := range uint64(1000) {
		requireNoError(t, os.Remove(path))
		requireNoError(t, os.WriteFile(path, damageContent(content, rand.New(rand.NewPCG(seed, 0))), 0o600))
		switch stored, err := loadDirectory(t, directory); {
		case errors.Is(err, errDamaged):
			damagedCount++
		case err != nil:
			t.Fatalf("seed %d: error = %v, expected errDamaged", seed, err)
		case stored == nil: // bbolt went back to the transaction before the first Save.
		case !bytes.Equal(encodeJSON(stored), encodeJSON(expected)):
			t.Fatalf("seed %d: the state changed to %.300s", seed, encodeJSON(stored))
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
		storage, err := openFileStorage(directory)
		requireNoError(t, err)
		requireNoError(t, errors.Join(storage.Save(&StoredState{Epoch: 1}), damage(storage.path)))
		requireNoError(t, errors.Join(storage.Save(&StoredState{Epoch: 2}), storage.Close()))
		if stored, err := loadDirectory(t, directory); err != nil || stored == nil || stored.Epoch != 2 {
			t.Errorf("%s file: state = %+v and error = %v, expected epoch 2", name, stored, err)
		}
	}
}

func TestProvenanceOfStoredState(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(*stamp)
		expected provenance
	}{
		"orderly stop":        {func(*stamp) {}, provenanceCurrent},
		"daemon crash":        {func(s *stamp) { s.IsClosed = false }, provenanceCurrent},
		"reboot":              {func(s *stamp) { s.BootID = "earlier" }, provenanceClosed},
		"power loss":          {func(s *stamp) { s.BootID, s.IsClosed = "earlier", false }, provenanceUnknown},
		"copy":                {func(s *stamp) { s.File.Inode++ }, provenanceCopied},
		"copy in place":       {func(s *stamp) { s.File.ChangeTime-- }, provenanceCopied},
		"copy and reboot":     {func(s *stamp) { s.BootID, s.File.ChangeTime = "earlier", 0 }, provenanceCopied},
		"earlier transaction": {func(s *stamp) { s.File.StateChecksum++ }, provenanceCopied},
		"rewritten copy":      {func(s *stamp) { s.Provenance = provenanceCopied }, provenanceCopied},
	} {
		directory := t.TempDir()
		requireNoError(t, Bootstrap(directory, newBootstrapConfig()))
		path := filepath.Join(directory, FileName)
		var recorded stamp
		content, err := os.ReadFile(path + stampSuffix)
		requireNoError(t, errors.Join(err, json.Unmarshal(content, &recorded)))
		test.modify(&recorded)
		requireNoError(t, recorded.write(path))
		stored, err := loadDirectory(t, directory)
		requireNoError(t, err)
		if stored.provenance != test.expected {
			t.Errorf("%s: provenance = %d, expected %d", name, stored.provenance, test.expected)
		}
	}
}
