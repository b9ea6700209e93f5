package test

import (
	"os"
	"regexp"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// configureLeaseFencing changes the method in the file of node, and returns a function that undoes that.
func (c *testCluster) configureLeaseFencing(node int) (restore func()) {
	original, err := os.ReadFile(c.GetConfigPath(node))
	c.require(err)
	withoutDevice := regexp.MustCompile(`(?m)^ *\[\[fence\.device\]\]\n( *\w+ = .*\n)*`).ReplaceAll(original, nil)
	c.require(os.WriteFile(c.GetConfigPath(node), withoutDevice, 0o600))
	c.changeSetting(node, "method", "lease")
	return func() { c.require(os.WriteFile(c.GetConfigPath(node), original, 0o600)) }
}

func TestLeaseFencingContinuesNoLockOfAgentFencing(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 1})
	lock := c.lock(1, newResource("/held"), loftlock.EX)
	restore := c.configureLeaseFencing(1)
	const expected = `have taken locks under "agent"`
	requireFailure(t, expected, "serve", "--check", "--config", c.GetConfigPath(1))
	c.stopDaemon(1, false)
	requireFailure(t, expected, "serve", "--config", c.GetConfigPath(1))
	restore()
	c.startNodes(1)
	c.requireRetained(lock, newResource("/held"), 1)
}

func TestClientWithoutLocksLearnsOfLeaseFencing(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 1})
	client := c.dial(1)
	c.configureLeaseFencing(1)
	c.restartDaemon(1, false)
	_, err := client.Lock(c.newContext(), newResource("/held"), loftlock.EX)
	if c.require(err); !client.IsFencedByLease() {
		t.Error(`IsFencedByLease is false for a lock of a daemon with the method "lease"`)
	}
	requireCommand(t, "serve", "--check", "--config", c.GetConfigPath(1))
}
