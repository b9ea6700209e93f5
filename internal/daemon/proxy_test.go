package daemon

import (
	"context"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func startRestartableDaemon(t *testing.T, settings *config.Config) *Daemon {
	t.Helper()
	node, err := Start(settings, Options{Logger: NewLogger(t.Output(), settings.Log), IsRestartable: true})
	checkError(t, err)
	t.Cleanup(node.Close)
	waitForClose(t, "the node is ready", node.Ready())
	return node
}

// A successor would await the proxy's session, which no client can resume, and then evict its process.
func TestClaimIsConfirmedAfterTheRemovalOfTheProxyRecord(t *testing.T) {
	settings := createConfigs(t, 1)[0]
	node := startRestartableDaemon(t, settings)
	first := dialDaemon(t, node)
	first.sendRequest(wire.Request{Type: wire.RequestHello, MinVersion: 1, MaxVersion: wire.MaxClientVersion})
	token := first.expectEvent(wire.EventWelcome).Token
	grant := first.acquireLock("/held")
	hasSocket := false
	checkError(t, node.runInline(func() { hasSocket = node.hasClient(func(c *client) bool { return c.socket.Inode != 0 }) }))
	if !hasSocket {
		t.Skip("the kernel lacks unix_diag")
	}
	node.Terminate()
	checkError(t, node.Wait())

	node = startRestartableDaemon(t, settings)
	second := connectClient(t, node)
	second.sendRequest(wire.Request{Type: wire.RequestResume, Token: token})
	second.expectEvent(wire.EventResuming)
	replay := newLockRequest(1, "/held", 0)
	replay.Replay = &wire.Replay{AreValuesConfirmed: true}
	replay.Replay.Handles[1], replay.Replay.Sequences[1] = grant.Handle, grant.Sequence
	second.sendRequest(replay)
	second.expectEvent(wire.EventGranted)

	stall, endStall := context.WithCancel(t.Context())
	defer endStall()
	node.updateRegistryQueue(func(queue *registryQueue) {
		queue.removals = append(queue.removals, func() error { <-stall.Done(); return nil })
	})
	second.sendRequest(wire.Request{Type: wire.RequestEndReplay})
	waitUntil(t, "the client has the proxy's session", func() (isTransferred bool) {
		checkError(t, node.runInline(func() { isTransferred = len(node.proxies) == 0 }))
		return isTransferred
	})
	second.callAdmin(wire.AdminRequest{Command: wire.AdminNode}, new(wire.NodeStatus)) // An earlier EventResumed fails it.
	endStall()
	second.expectEvent(wire.EventResumed)
}
