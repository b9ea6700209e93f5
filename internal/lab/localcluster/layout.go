package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/sys/forkwait"
)

// layout names the files of a cluster. Its value is the cluster's directory.
type layout string

func (l layout) getPath(name string) string { return filepath.Join(string(l), name) }

func (l layout) getManifestPath() string { return l.getPath("cluster.json") }

func (l layout) getControlPath() string { return l.getPath("supervisor.sock") }

func (l layout) getNodePath(number int, name string) string {
	return filepath.Join(string(l), formatNodeName(number), name)
}

func (l layout) getPIDPath(number int) string { return l.getNodePath(number, "pid") }

func (l layout) getFenceFaultPath(number int) string { return l.getNodePath(number, "fence-fault") }

func (l layout) getFenceTimePath(number int) string { return l.getNodePath(number, "fence-time") }

// GetKeyPath returns the path of the cluster key.
func (l layout) GetKeyPath() string { return l.getPath(config.KeyFileName) }

// GetDirectory returns the absolute path of the cluster's directory.
func (l layout) GetDirectory() string { return string(l) }

// GetSocketPath returns the path of the client socket of node number.
func (l layout) GetSocketPath(number int) string { return l.getNodePath(number, "loftlock.sock") }

// GetDataDirectory returns the data directory of node number.
func (l layout) GetDataDirectory(number int) string { return l.getNodePath(number, "data") }

// GetConfigPath returns the path of the configuration file of node number.
func (l layout) GetConfigPath(number int) string { return l.getNodePath(number, config.FileName) }

// GetLogPath returns the path of the file that collects the output of every
// incarnation of node number.
func (l layout) GetLogPath(number int) string { return l.getNodePath(number, "log") }

func formatNodeName(number int) string { return "node-" + strconv.Itoa(number) }

// manifest is the part of a cluster that outlives its supervisor.
type manifest struct {
	NodeCount   int   `json:"node_count"`
	MemoryCap   int64 `json:"memory_cap"`
	WorkerCount int   `json:"worker_count,omitempty"`
	RackCount   int   `json:"rack_count,omitempty"`
	// Addresses holds the nodes' advertised addresses, by node number minus 1.
	Addresses  []netip.AddrPort `json:"addresses"`
	Supervisor registry.Process `json:"supervisor"`
}

func (l layout) readManifest() (manifest, error) {
	var saved manifest
	content, err := os.ReadFile(l.getManifestPath())
	if err != nil {
		return saved, err
	}
	if err := json.Unmarshal(content, &saved); err != nil {
		return saved, fmt.Errorf("read %s: %w", l.getManifestPath(), err)
	}
	return saved, nil
}

func (l layout) writeManifest(saved manifest) error {
	content, err := json.MarshalIndent(saved, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(l.getManifestPath(), append(content, '\n'))
}

// lockDirectory creates the directory and excludes other supervisors until the
// returned file is closed.
func (l layout) lockDirectory() (*os.File, error) {
	if err := os.MkdirAll(string(l), 0o755); err != nil {
		return nil, err
	}
	directory, err := os.Open(string(l))
	if err != nil {
		return nil, err
	}
	err = forkwait.Retry(unix.EWOULDBLOCK, func() error { return unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB) })
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = errors.New("its cluster is already running")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock directory %s: %w", l, err), directory.Close())
	}
	return directory, nil
}

// replaceFile writes path so that a reader never sees partial content.
func replaceFile(path string, content []byte) error {
	if err := os.WriteFile(path+".new", content, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
