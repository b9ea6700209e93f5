package daemon

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func waitForExit(t *testing.T, node *Daemon) error {
	t.Helper()
	waitForClose(t, "the daemon has stopped", node.Done())
	return node.Wait()
}

func TestDrainWaitsForHoldersAndKeepsOtherNodesLocks(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 3)
	configs[0].DrainTimeout = time.Millisecond // an operator's drain ignores it
	nodes := startDaemons(t, configs)
	local, remote, operator := connectClient(t, nodes[0]), connectClient(t, nodes[1]), connectClient(t, nodes[0])
	const groupCount = 20
	for index := range groupCount {
		name := fmt.Sprintf("shot%d/frame", index)
		remote.acquireLock(name)
		operator.callAdmin(wire.AdminRequest{Command: wire.AdminRemaster, Action: wire.RemasterMove, Name: []byte(name), Node: 1}, new(any))
	}
	held := local.acquireLock("local")

	operator.sendAdmin(wire.AdminRequest{Command: wire.AdminDrain})
	waitUntil(t, "the groups are handed over", func() bool { return getStatus(t, nodes[0]).Engine.MasteredResources <= 1 })
	local.sendRequest(wire.Request{Type: wire.RequestUnlock, Handle: local.acquireLock("new").Handle})
	// A conversion still works, and does not count as a second lock.
	local.sendRequest(wire.Request{Type: wire.RequestDowngrade, Handle: held.Handle, Mode: resource.NL})
	local.sendRequest(wire.Request{Type: wire.RequestConvert, ID: 99, Handle: held.Handle, Mode: resource.EX})
	local.expectEvent(wire.EventGranted)
	remote.sendLock("local", wire.FlagTry)
	remote.expectFailure(wire.StatusWouldBlock)

	local.sendRequest(wire.Request{Type: wire.RequestUnlock, Handle: held.Handle})
	operator.expectEvent(wire.EventAdmin)
	checkError(t, waitForExit(t, nodes[0]))
	if count := countRecords(t, nodes[0]); count != 0 {
		t.Errorf("%d records remain after a drain", count)
	}
	third := connectClient(t, nodes[2])
	third.acquireLock("local")
	for index := range groupCount {
		third.sendLock(fmt.Sprintf("shot%d/frame", index), wire.FlagTry)
		third.expectFailure(wire.StatusWouldBlock)
	}
}

func TestShutdownRefusesAHoldersNewLocks(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 1))[0]
	holder := connectClient(t, node)
	held := holder.acquireLock("name")
	node.Shutdown()
	waitUntil(t, "the node drains", func() bool { return getStatus(t, node).State == wire.NodeDraining })
	holder.sendLock("new", 0)
	holder.expectFailure(wire.StatusUnavailable)
	holder.sendRequest(wire.Request{Type: wire.RequestUnlock, Handle: held.Handle})
	checkError(t, waitForExit(t, node))
}

func TestShutdownNeverReleasesTheLockOfARunningProcess(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 3)
	configs[0].DrainTimeout = 100 * time.Millisecond
	nodes := startDaemons(t, configs)
	holder, other := connectClient(t, nodes[0]), connectClient(t, nodes[1])
	holder.acquireLock("name")
	other.sendLock("name", 0)
	nodes[0].Shutdown()
	holder.expectEvent(wire.EventFatal)
	checkError(t, holder.conn.Close())
	if err := waitForExit(t, nodes[0]); err == nil || !strings.Contains(err.Error(), "still hold locks") {
		t.Fatalf("Wait = %v", err)
	}
	// A grant would fail the calls, as an unexpected event.
	waitUntil(t, "the node is declared dead", func() bool {
		var status wire.ClusterStatus
		other.callAdmin(wire.AdminRequest{Command: wire.AdminStatus}, &status)
		return len(status.Fences) == 1
	})
	if count := countRecords(t, nodes[0]); count != 1 {
		t.Errorf("%d records remain for the fence; expected 1", count)
	}
}

func TestShutdownEndsAWaiterAndLeaves(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 3)
	configs[0].DrainTimeout = 100 * time.Millisecond
	nodes := startDaemons(t, configs)
	waiter, holder := connectClient(t, nodes[0]), connectClient(t, nodes[1])
	holder.acquireLock("name")
	waiter.sendLock("name", wire.FlagReportQueued)
	waiter.expectEvent(wire.EventQueued)
	nodes[0].Shutdown()
	waiter.expectEvent(wire.EventFatal)
	checkError(t, waitForExit(t, nodes[0]))
	var status wire.ClusterStatus
	holder.callAdmin(wire.AdminRequest{Command: wire.AdminStatus}, &status)
	if len(status.Nodes) != 2 || len(status.Fences) != 0 {
		t.Fatalf("status = %+v; expected two members and no fence", status)
	}
}

func TestWholeClusterStopsAndRestarts(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 3)
	var lastSequence uint64
	for _, isSequential := range []bool{false, true, false} {
		nodes := startDaemons(t, configs)
		client := connectClient(t, nodes[0])
		grant := client.acquireLock("name")
		if grant.Sequence <= lastSequence {
			t.Fatalf("sequence %d follows %d", grant.Sequence, lastSequence)
		}
		lastSequence = grant.Sequence
		client.sendRequest(wire.Request{Type: wire.RequestUnlock, Handle: grant.Handle})
		for _, node := range nodes {
			if node.Shutdown(); isSequential {
				checkError(t, waitForExit(t, node))
			}
		}
		for _, node := range nodes {
			checkError(t, waitForExit(t, node))
		}
	}
}

func TestShutdownWithoutQuorum(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 3)
	unjoined := startDaemon(t, configs[0])
	unjoined.Shutdown()
	checkError(t, waitForExit(t, unjoined))

	nodes := startDaemons(t, configs)
	nodes[1].Close()
	nodes[2].Close()
	nodes[0].Shutdown()
	checkError(t, waitForExit(t, nodes[0]))
}
