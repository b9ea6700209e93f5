package daemon

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/config"
)

// A lock request between the decision to skip the handover and the start of the drain would cause an exit without either.
func TestTerminationWithoutLocksDrainsInTheSameIteration(t *testing.T) {
	node := startRestartableDaemon(t, createConfigs(t, 1)[0])
	node.terminator.runTermination()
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
		node.drain.drainState = drainState{releaseDeadline: node.now + time.Second, progressTime: stallTime, pollTime: stallTime}
		node.engine.SetLease(0)
		_ = node.drain.advanceDrain(false) // Without holders it has no error.
		isLeaving, node.drain.drainState = node.drain.awaitsVote, drainState{}
	}))
	if isLeaving {
		t.Error("the node leaves without a handover, although its next renewal may succeed")
	}
}

func TestSuccessorDoesNotWaitForTheMetricsPort(t *testing.T) {
	node := startDaemon(t, createConfigs(t, 1)[0])
	successor := &Daemon{config: config.Default(), ctx: t.Context(), transport: node.transport}
	successor.config.Metrics.Listen = node.config.Listen
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		if _, err := successor.listenForMetrics(true); err == nil || time.Since(startTime) > 0 {
			t.Errorf("the occupied port gave %v after %v, expected an error at once", err, time.Since(startTime))
		}
	})
}
