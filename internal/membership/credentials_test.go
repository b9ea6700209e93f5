package membership

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

func TestVotersStoreNoFencePassword(t *testing.T) {
	s, directory := startSimulator(t, simOptions{nodeCount: 5, workerCount: 1, voterCount: 3, initialVoterCount: 1}), t.TempDir()
	file, err := store.OpenFile(directory)
	requireNoError(t, err)
	defer func() { requireNoError(t, file.Close()) }()
	loadWithKey := func(key string, otherKeys ...[]byte) *store.State {
		file.SetClusterKey([]byte(key), otherKeys...)
		loaded, err := file.Load()
		requireNoError(t, err)
		return loaded
	}
	var sealed *store.State
	for _, stored := range s.hosts[0].diskHistory {
		expected := codec.EncodeJSON(stored)
		file.SetClusterKey([]byte("first"))
		requireNoError(t, file.Save(stored))
		requireNoError(t, file.Close())
		file, err = store.OpenFile(directory)
		requireNoError(t, err)

		content, err := os.ReadFile(filepath.Join(directory, store.FileName))
		requireNoError(t, err)
		sealed = loadWithKey("second")
		for _, entry := range sealed.Log.Entries { // The file has them in Base64.
			content = append(content, entry.Data...)
		}
		if bytes.Contains(content, []byte(testSecret)) {
			t.Fatalf("the file with index %d has the fence password", stored.Log.GetLastIndex())
		}
		if actual := codec.EncodeJSON(loadWithKey("first")); !bytes.Equal(actual, expected) {
			t.Fatalf("loaded %s, expected %s", actual, expected)
		}
		if actual := codec.EncodeJSON(loadWithKey("second", []byte("first"))); !bytes.Equal(actual, expected) {
			t.Fatalf("loaded %s during a rotation, expected %s", actual, expected)
		}
	}
	err = fence.RunAgents(t.Context(), *sealed.Log.State.Members[0].Fence, fence.Target{})
	if err == nil || !strings.Contains(err.Error(), "another cluster key") {
		t.Errorf("a fence after a change of the key has the result %v, expected an error that names it", err)
	}
}

func TestFormerVoterStoresNoCredentials(t *testing.T) {
	s, directory := startSimulator(t, simOptions{nodeCount: 4, voterCount: 3}), t.TempDir()
	s.powerOff(s.hosts[0])
	s.waitUntil(time.Minute, "a substitute", func() bool { return s.getLastHost().process.machine.replica != nil })
	s.runFor(time.Second)
	s.startStoppedHosts()
	s.runFor(time.Minute)
	file, err := store.OpenFile(directory)
	requireNoError(t, err)
	file.SetClusterKey([]byte("key"))
	requireNoError(t, file.Save(s.getLastHost().disk.state.Load()))
	requireNoError(t, file.Close())
	content, err := os.ReadFile(filepath.Join(directory, store.FileName))
	requireNoError(t, err)
	if !bytes.Contains(content, []byte(`"devices"`)) || bytes.Contains(content, []byte("sealed_parameters")) || bytes.Contains(content, []byte(testSecret)) {
		t.Error("expected a file with the members' devices, and without their credentials")
	}
}
