package test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestRestartOfAllNodesKeepsDirectorySplit(t *testing.T) {
	t.Parallel()
	const fileCount = 3000
	formatFile := func(index int) loftlock.Resource { // Digits would make the names a sequence.
		return newResource(fmt.Sprintf("/textures/%c%c%c", 'a'+index/676, 'a'+index/26%26, 'a'+index%26))
	}
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{Directory: clustertest.CreateMemoryDirectory(t)})
			clients := []*loftlock.Client{c.dial(1), c.dial(2)}
			var locks []*loftlock.Lock
			for index := range fileCount {
				lock, err := clients[index%2].Lock(c.newContext(), formatFile(index), loftlock.EX)
				c.require(err)
				locks = append(locks, lock)
			}
			for node := 1; node <= len(clients) && signal == syscall.SIGKILL; node++ {
				c.waitUntil("the daemon has saved its seal", func() bool {
					content, _ := os.ReadFile(c.GetSocketPath(node) + ".seals")
					return len(content) > 0
				})
			}
			for _, node := range c.listNodes() {
				c.require(syscall.Kill(c.GetPID(node), signal))
			}
			for _, node := range c.listNodes() {
				c.waitUntil("the daemon has exited", func() bool { return !c.IsRunning(node) })
			}
			for _, node := range c.listNodes() {
				c.require(c.StartNode(node))
			}
			for _, node := range c.listNodes() {
				c.require(c.WaitUntilServing(c.newContext(), node))
			}

			c.pin(formatFile(0), 3)
			for index := fileCount - 20; index < fileCount; index++ {
				c.requireRetained(locks[index], formatFile(index), 3)
				if c.getLocks(3, formatFile(index)).Pinned {
					t.Fatalf("file %d is in the first fragment, expected it in a child", index)
				}
			}
			c.requireNoFence()
		})
	}
}
