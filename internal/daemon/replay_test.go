package daemon

import (
	"log/slog"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestRefusedReplayHasTheTimeoutOfTheCluster(t *testing.T) {
	loop, err := eventloop.New()
	checkError(t, err)
	defer loop.Close()
	d := &Daemon{config: config.Default(), logger: slog.New(slog.DiscardHandler), loop: loop, ctx: t.Context()}
	d.connectComponents()
	d.isStopped = true // The result of the eviction is dropped.
	defer d.goroutines.Wait()
	session := &inheritedSession{Session: registry.Session{Process: registry.Process{PID: registry.UnknownPID}}}
	c := &client{daemon: d, isOutputClosed: true, resumption: resumption{session: session, phase: resumptionReplaying}}
	session.client, d.replay.sessions, d.isReady = c, []*inheritedSession{session}, true
	for ; !session.isEvicted && d.now < time.Minute; d.checkAwaitedSessions(nil) {
		d.now += time.Second
		c.pending.addRequest(&wire.Request{}, pendingRequest{arrivalTime: d.now})
		c.deliverEvent(&wire.Event{Type: wire.EventFailed, Status: wire.StatusMemoryLimit})
	}
	if timeout := d.config.FailureTimeout; d.now <= 2*timeout || d.now > stalledReplayTimeoutFactor*timeout {
		t.Fatalf("the client was evicted after %v, expected just before the replay fails", d.now)
	}
}

func TestUnansweredReplaysOfHeldLocksAreLimitedByTheCap(t *testing.T) {
	node := new(Daemon)
	node.capBytes.Store(16 << 20)
	node.scheduler.pressure = fakePressure(true)
	replayer := &client{daemon: node, connection: new(eventloop.Connection)}
	replayer.hasSession, replayer.pipeliningEndTime, replayer.resumption.phase = true, activityTimeout, resumptionReplaying
	for unansweredCount, expected := range map[int]int{0: 256, 200: 56, 256: 0} {
		replayer.pending.heldReplayCount, node.scheduler.heldReplayCount = unansweredCount, unansweredCount
		if allowance := replayer.getLockAllowance(replayLimits.windowCount); allowance != expected {
			t.Errorf("with %d unanswered replays the allowance is %d, expected %d", unansweredCount, allowance, expected)
		}
	}
	node.scheduler.pressure = fakePressure(false)
	if replayer.pending.heldReplayCount, node.scheduler.heldReplayCount = 256, 256; replayer.getLockAllowance(replayLimits.windowCount) != 3840 {
		t.Errorf("below the shed watermark the allowance is %d, expected 3840", replayer.getLockAllowance(replayLimits.windowCount))
	}
	replayer.pending.count, replayer.resumption.ticketCount = 1000, 1000
	if replayer.getLockAllowance(replayLimits.windowCount) == 0 {
		t.Error("the allowance is 0 for requests with a ticket, which are answered only after the last one")
	}
}

func TestUnansweredReplaysOfAllClientsShareOneLimit(t *testing.T) {
	node := new(Daemon)
	node.capBytes.Store(16 << 20)
	node.scheduler.pressure = fakePressure(true)
	const clientCount = 100
	for index := range clientCount {
		replayer := &client{daemon: node, connection: new(eventloop.Connection)}
		replayer.hasSession, replayer.resumption.phase = true, resumptionReplaying
		replayer.pipeliningEndTime = activityTimeout * time.Duration(index%2)
		allowance := replayer.getLockAllowance(replayLimits.windowCount)
		if allowance == 0 {
			t.Fatalf("client %d may send no replay, and would look stalled", index)
		}
		node.scheduler.heldReplayCount += min(allowance, 1000)
	}
	if count, maxCount := node.scheduler.heldReplayCount, node.computeReplayLimit()+clientCount*minWindowCount; count > maxCount {
		t.Errorf("the clients may have %d unanswered replays, expected at most %d", count, maxCount)
	}
}
