package membership

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
)

func newBootstrapConfig() BootstrapConfig {
	return BootstrapConfig{ClusterID: testClusterID, Node: 1, Voters: []Peer{{1, "a"}, {2, "b"}, {3, "c"}}}
}

func newValidConfig() Config {
	return Config{ClusterID: testClusterID, Node: 1, Incarnation: 1, Address: "a", CapBytes: 1, Fence: fence.Config{Method: fence.MethodLease}}
}

func checkErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected one that contains %q", err, expected)
	}
}

func TestBootstrapNeverOverwritesState(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, Bootstrap(directory, newBootstrapConfig()))
	if err := Bootstrap(directory, newBootstrapConfig()); !errors.Is(err, ErrStateExists) {
		t.Errorf("second Bootstrap = %v, expected ErrStateExists", err)
	}
	info, err := os.Stat(filepath.Join(directory, FileName))
	requireNoError(t, err)
	if info.Mode().Perm() != 0o600 {
		t.Errorf("file mode = %v, expected 0600", info.Mode())
	}
}

func TestBootstrapRejectsBadConfig(t *testing.T) {
	for expected, modify := range map[string]func(*BootstrapConfig){
		"voter count 2":       func(c *BootstrapConfig) { c.Voters = c.Voters[:2] },
		"listed twice":        func(c *BootstrapConfig) { c.Voters[1].Node = 1 },
		"exceed the voter":    func(c *BootstrapConfig) { c.VoterCount = 1 },
		"shard count 100":     func(c *BootstrapConfig) { c.ShardCount = 100 },
		"group digit count 9": func(c *BootstrapConfig) { c.GroupDigits = 9 },
		"cluster ID is empty": func(c *BootstrapConfig) { c.ClusterID = "" },
	} {
		config := newBootstrapConfig()
		modify(&config)
		checkErrorText(t, Bootstrap(t.TempDir(), config), expected)
	}
}

func TestNewMachineRejectsBadConfig(t *testing.T) {
	stored, err := NewInitialState(newBootstrapConfig())
	requireNoError(t, err)
	for expected, modify := range map[string]func(*Config){
		"no fence method":     func(c *Config) { c.Fence = fence.Config{} },
		"node number is 0":    func(c *Config) { c.Node = 0 },
		"failure timeout 1ms": func(c *Config) { c.FailureTimeout = time.Millisecond },
		"control character":   func(c *Config) { c.Name = "a\nb" },
		"belongs to node 1":   func(c *Config) { c.Node = 2 },
	} {
		config := newValidConfig()
		modify(&config)
		_, err := NewMachine(config, stored, 0, 0)
		checkErrorText(t, err, expected)
	}
}

func loadDirectory(t *testing.T, directory string) (*StoredState, error) {
	t.Helper()
	storage, err := openFileStorage(directory)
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
	for expected, key := range map[string][]byte{`format version "3"`: formatKey, "checksum does not match": stateKey} {
		directory := t.TempDir()
		requireNoError(t, Bootstrap(directory, newBootstrapConfig()))
		updateBucket(t, directory, func(bucket *bbolt.Bucket) error { return bucket.Put(key, []byte("3")) })
		_, err := loadDirectory(t, directory)
		checkErrorText(t, err, expected)
		if errors.Is(err, errDamaged) == bytes.Equal(key, formatKey) {
			t.Errorf("error = %v: expected that only a later format does not count as damage", err)
		}
	}
}

func TestRecoverRaisesEpoch(t *testing.T) {
	directory := t.TempDir()
	config := RecoverConfig{ClusterID: testClusterID, Self: Peer{1, "a"}, MinEpoch: view.MaxEpoch / 2}
	first, err := Recover(directory, config)
	requireNoError(t, err)
	config.MinEpoch = 0
	second, err := Recover(directory, config)
	requireNoError(t, err)
	if first <= view.MaxEpoch/2 || second <= first {
		t.Errorf("epochs = %d, then %d, expected rising ones above %d", first, second, view.MaxEpoch/2)
	}
	_, err = NewRecoveredState(nil, config, time.Unix(0, 0))
	checkErrorText(t, err, "wall clock")

	running, err := openFileStorage(directory)
	requireNoError(t, err)
	_, err = Recover(directory, config)
	checkErrorText(t, err, "in use by another process")
	requireNoError(t, running.Close())
}

// The file is that of a voter of commit b575e8e, after one of four nodes had left. Never regenerate it.
func TestFirstFormatOpensWhole(t *testing.T) {
	compressed, err := os.ReadFile("testdata/format1.db.gz")
	requireNoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	requireNoError(t, err)
	content, err := io.ReadAll(reader)
	directory := t.TempDir()
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, FileName), content, 0o600)))
	storage, err := openFileStorage(directory)
	requireNoError(t, err)
	stored, err := storage.Load()
	requireNoError(t, err)

	database, err := bbolt.Open(storage.path, 0, &bbolt.Options{ReadOnly: true})
	requireNoError(t, err)
	var original, reencoded any
	requireNoError(t, errors.Join(json.Unmarshal(encodeJSON(stored), &reencoded), database.View(func(transaction *bbolt.Tx) error {
		return json.Unmarshal(transaction.Bucket(bucketName).Get(stateKey), &original)
	}), database.Close()))
	if stored.Log == nil || !reflect.DeepEqual(reencoded, original) {
		t.Errorf("the loaded state is not a voter's, or lacks part of the file: %.500s", encodeJSON(stored))
	}

	requireNoError(t, errors.Join(storage.Save(stored), storage.Close()))
	migrated, err := loadDirectory(t, directory)
	requireNoError(t, err)
	if !reflect.DeepEqual(migrated, stored) {
		t.Errorf("the migration changed the state to %.500s", encodeJSON(migrated))
	}
	updateBucket(t, directory, func(bucket *bbolt.Bucket) error {
		if format := string(bucket.Get(formatKey)); format != "2" {
			t.Errorf("format version = %q after a write, expected 2", format)
		}
		return nil
	})
}
