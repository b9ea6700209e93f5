package registry

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	ownNamespacePath     = "/proc/thread-self/ns/net"
	maxNamespaceCacheAge = time.Second
)

// namespaceCache has the result of one search of /proc, which is too slow to repeat for each of thousands of sessions.
// It lacks no namespace of an earlier daemon's client, since that is older than this process.
type namespaceCache struct {
	mutex      sync.Mutex
	paths      map[uint32]string
	updateTime time.Time
}

var namespacePaths namespaceCache

// findPath returns a path of the network namespace with inode, or "" if it has no process.
func (c *namespaceCache) findPath(inode uint32) string {
	if readInode(ownNamespacePath) == inode {
		return ownNamespacePath
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if path := c.paths[inode]; path == "" && time.Since(c.updateTime) < maxNamespaceCacheAge || readInode(path) == inode {
		return path
	}
	c.paths = map[uint32]string{}
	for _, pid := range listPIDs() {
		c.paths[readInode(getNamespacePath(pid))] = getNamespacePath(pid)
	}
	c.updateTime = time.Now()
	return c.paths[inode]
}

func listPIDs() (pids []int) {
	entries, _ := os.ReadDir("/proc") // Open has read it.
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}

func getNamespacePath(pid int) string { return fmt.Sprintf("/proc/%d/ns/net", pid) }

// readInode returns zero if path does not exist or is hidden.
func readInode(path string) uint32 {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat)
	return uint32(stat.Ino)
}

// openNetlinkSocket returns a sock_diag socket of the network namespace at namespacePath.
func openNetlinkSocket(namespacePath string) (descriptor int, err error) {
	createSocket := func() (int, error) {
		return unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	}
	if readInode(namespacePath) == readInode(ownNamespacePath) {
		return createSocket()
	}
	own, err := os.Open(ownNamespacePath)
	if err != nil {
		return 0, err
	}
	defer own.Close()
	other, err := os.Open(namespacePath)
	if err != nil {
		return 0, err
	}
	defer other.Close()
	enterNamespace := func(namespace *os.File) error { return unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET) }
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		// The thread must be able to return, because its exit would send Pdeathsig to the fence agents that it has started.
		if err = enterNamespace(own); err != nil {
			return
		}
		runtime.LockOSThread()
		if err = enterNamespace(other); err == nil {
			descriptor, err = createSocket()
		}
		if enterNamespace(own) == nil {
			runtime.UnlockOSThread()
		}
	}()
	<-finished
	return descriptor, err
}
