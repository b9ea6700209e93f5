package test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

func TestKeyRotationKeepsLocks(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 3})
	c.waitUntilMembers(1, 2, 3)
	target := newResource("/held")
	var locks []*loftlock.Lock
	for _, node := range c.listNodes() {
		locks = append(locks, c.lock(node, target, loftlock.PR))
	}
	oldKey, err := config.ReadKey(c.GetKeyPath())
	c.require(err)
	newKey := config.NewKey()
	writeKeys := func(keys config.Keyring) {
		c.require(errors.Join(os.Remove(c.GetKeyPath()), keys.Write(c.GetKeyPath())))
	}
	checkArguments := []string{"serve", "--check", "--config", c.GetConfigPath(1)}
	for _, keys := range []config.Keyring{{oldKey, newKey}, {newKey, oldKey}, {newKey}} {
		writeKeys(keys)
		c.waitUntil("a check that accepts the round's file", func() bool {
			_, exitCode := runCommand(t, checkArguments...)
			return exitCode == 0
		})
		for _, node := range c.listNodes() {
			c.restartDaemon(node, false)
		}
		c.waitUntil("the round's key IDs on every node", func() bool {
			return !slices.ContainsFunc(c.getStatus(1).Nodes, func(node loftlock.NodeStatus) bool { return node.KeyIDs != keys.FormatIDs() })
		})
	}
	c.waitUntilMembers(1, 2, 3)
	for _, lock := range locks {
		c.requireRetained(lock, target, 2)
	}
	writeKeys(config.Keyring{oldKey, newKey})
	requireFailure(t, "could not join the cluster of the running daemon", checkArguments...)
}
