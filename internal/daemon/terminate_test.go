package daemon

import "testing"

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
