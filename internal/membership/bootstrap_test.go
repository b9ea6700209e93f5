package membership

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

func newBootstrapConfig() BootstrapConfig {
	return BootstrapConfig{ClusterID: testClusterID, Node: 1, Voters: []replicated.Peer{
		{Node: 1, Address: "a"}, {Node: 2, Address: "b"}, {Node: 3, Address: "c"},
	}}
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
	info, err := os.Stat(filepath.Join(directory, store.FileName))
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

func TestRecoverRaisesEpoch(t *testing.T) {
	directory := t.TempDir()
	config := RecoverConfig{ClusterID: testClusterID, Self: replicated.Peer{Node: 1, Address: "a"}, MinEpoch: view.MaxEpoch / 2}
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

	running, err := store.OpenFile(directory)
	requireNoError(t, err)
	_, err = Recover(directory, config)
	checkErrorText(t, err, "in use by another process")
	requireNoError(t, running.Close())
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
