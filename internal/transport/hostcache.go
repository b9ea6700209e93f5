package transport

import (
	"encoding/json"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// hostCache has the last successful result of each host name. Its file lets a restarted daemon dial its peers
// while no name server answers. It is safe for concurrent use.
type hostCache struct {
	// fileMutex guards path, which is empty if no file is written, and is taken before mutex.
	fileMutex sync.Mutex
	path      string

	mutex   sync.Mutex
	results map[string][]netip.Addr
	// version counts the changes of results. savedVersion, which fileMutex guards, is that of the file.
	version, savedVersion uint64
}

// loadFile must be the first call. It ignores a file at path that is missing, malformed or another user's.
func (c *hostCache) loadFile(path string) {
	c.path, c.results = path, map[string][]netip.Addr{}
	var stat unix.Stat_t
	if unix.Lstat(path, &stat) != nil || int(stat.Uid) != os.Geteuid() {
		return
	}
	var loaded map[string][]netip.Addr
	if content, err := os.ReadFile(path); err != nil || json.Unmarshal(content, &loaded) != nil {
		return
	}
	for host, ips := range loaded {
		c.setResult(host, ips)
	}
}

// getResult returns the immutable IP addresses of host, or nil.
func (c *hostCache) getResult(host string) []netip.Addr {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.results[host]
}

func (c *hostCache) setResult(host string, ips []netip.Addr) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(ips) == 0 || slices.Equal(ips, c.results[host]) {
		return
	}
	if len(c.results) >= maxHostCount {
		clear(c.results)
	}
	c.results[host] = ips
	c.version++
}

// saveFile replaces the file if the results have changed. After a failure, the next call tries again.
func (c *hostCache) saveFile() {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	c.mutex.Lock()
	version := c.version
	if c.path == "" || version == c.savedVersion {
		c.mutex.Unlock()
		return
	}
	content, encodeError := json.Marshal(c.results)
	c.mutex.Unlock()
	file, err := os.CreateTemp(filepath.Dir(c.path), filepath.Base(c.path))
	if err != nil {
		return
	}
	_, err = file.Write(content)
	if errors.Join(encodeError, err, file.Close()) != nil || os.Rename(file.Name(), c.path) != nil {
		_ = os.Remove(file.Name())
		return
	}
	c.savedVersion = version
}

func (c *hostCache) stopSaving() {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	c.path = ""
}
