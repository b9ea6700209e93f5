package test

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

func TestPlannedRestartKeepsValueBlocks(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 3})
	mastered, held := newResource("/mastered/file"), newResource("/held/file")
	masters := map[loftlock.Resource]int{mastered: 2, held: 3}
	for target, master := range masters {
		c.storeKeptValue(target, master, loftlock.Value{42})
	}
	writer := c.lock(2, held, loftlock.EX)
	c.restartDaemon(2, false)
	c.unlock(writer)
	for target := range masters {
		if value, isValid := c.lock(1, target, loftlock.PR, loftlock.WithValue()).Value(); !isValid || value[0] != 42 {
			t.Errorf("%s has the value %d with validity %t, expected a valid 42", target.Name, value[0], isValid)
		}
	}
}

func TestLostDownConversionInvalidatesTheValueBlock(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 3})
	target := newResource("/held/file")
	c.storeKeptValue(target, 3, loftlock.Value{1})
	writer := c.lock(2, target, loftlock.EX)
	c.require(writer.SetValue(loftlock.Value{2}))
	c.require(c.PauseNode(2))
	converted := startCall(func() error { return writer.Convert(c.newContext(), loftlock.PW) })
	c.waitUntil("the conversion is sent", func() bool { return writer.Mode() == loftlock.PW })
	c.restartDaemon(2, true)
	c.require(receive(t, converted))
	c.unlock(writer)
	if value, isValid := c.lock(1, target, loftlock.PR, loftlock.WithValue()).Value(); isValid && value[0] != 2 {
		t.Errorf("the outdated value %d is valid", value[0])
	}
}

// storeKeptValue stores a value block at master, and keeps it with an NL lock of node 1.
func (c *testCluster) storeKeptValue(target loftlock.Resource, master int, value loftlock.Value) {
	c.t.Helper()
	c.lock(1, target, loftlock.NL)
	c.pin(target, master)
	writer := c.lock(1, target, loftlock.EX)
	c.require(writer.SetValue(value))
	c.unlock(writer)
}
