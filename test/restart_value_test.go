package test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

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

func TestRestartKeepsValueAfterEarlierStoreWithoutCallback(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 3})
	target := newResource("/held/file")
	c.storeKeptValue(target, 3, loftlock.Value{1})
	writer := c.lock(2, target, loftlock.EX)
	c.require(writer.SetValue(loftlock.Value{2}))
	_, err := writer.ConvertAsync(loftlock.PW, nil)
	c.require(err)
	c.require(writer.Convert(c.newContext(), loftlock.EX))
	c.require(writer.SetValue(loftlock.Value{3}))
	c.require(writer.Convert(c.newContext(), loftlock.PW))
	c.restartDaemon(2, false)
	c.unlock(writer)
	if value, isValid := c.lock(1, target, loftlock.PR, loftlock.WithValue()).Value(); !isValid || value[0] != 3 {
		t.Errorf("the value is %d with validity %t, expected a valid 3", value[0], isValid)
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

func TestExitBesideAStalledNodeKeepsValueBlocks(t *testing.T) {
	t.Parallel()
	t.Run("stop", func(t *testing.T) { checkExitBesideStall(t, false) })
	t.Run("restart", func(t *testing.T) { checkExitBesideStall(t, true) })
}

func checkExitBesideStall(t *testing.T, hasLock bool) {
	const failureTimeout = 12 * time.Second
	c := startCluster(t, localcluster.Options{
		NodeCount: 5, FailureTimeout: failureTimeout, Settings: map[string]any{"drain_timeout": "30s", "demotion": false},
	})
	var targets []loftlock.Resource
	for index := range 40 {
		targets = append(targets, newResource(fmt.Sprintf("/job%d/state", index)))
		c.storeKeptValue(targets[index], 5, loftlock.Value{42})
	}
	if hasLock {
		c.lock(5, newResource("/held"), loftlock.EX)
	}
	c.require(c.PauseNode(4))
	c.require(syscall.Kill(c.GetPID(5), syscall.SIGTERM)) // TerminateNode would kill it during the stall.
	time.Sleep(failureTimeout / 2)
	c.require(c.ResumeNode(4))
	c.waitUntil("the daemon has exited", func() bool { return !c.IsRunning(5) })
	c.require(c.RestartNode(c.newContext(), 5))
	for _, target := range targets {
		if _, isValid := c.lock(1, target, loftlock.PR, loftlock.WithValue()).Value(); !isValid {
			t.Fatalf("the value block of %s is invalid", target.Name)
		}
	}
}
