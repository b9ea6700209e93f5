package daemon

import (
	"testing"
	"time"
)

// A lock request between the decision to skip the handover and the start of the drain would cause an exit without either.
func TestTerminationWithoutLocksDrainsInTheSameIteration(t *testing.T) {
	node := startRestartableDaemon(t, createConfigs(t, 1)[0])
	node.runTermination()
	node.mutex.Lock()
	isDraining := node.drain.isDraining
	node.mutex.Unlock()
	if !isDraining {
		t.Error("the daemon has skipped the handover, and still accepts lock requests")
	}
	checkError(t, node.Wait())
}

func TestShutdownAfterAnOwnStallContinuesTheHandover(t *testing.T) {
	node := startDaemons(t, createConfigs(t, 3))[0]
	isLeaving := false
	checkError(t, node.runInline(func() {
		stallTime := node.now - 2*handoverTimeout
		node.drain = drainState{releaseDeadline: node.now + time.Second, progressTime: stallTime, pollTime: stallTime}
		node.engine.SetLease(0)
		_ = node.advanceDrain(false) // Without holders it has no error.
		isLeaving, node.drain = node.drain.awaitsVote, drainState{}
	}))
	if isLeaving {
		t.Error("the node leaves without a handover, although its next renewal may succeed")
	}
}
