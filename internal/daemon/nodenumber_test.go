package daemon

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func createAutomaticWorkerConfig(t *testing.T, server *config.Config) *config.Config {
	t.Helper()
	settings := *server
	settings.Seeds = slices.Clone(settings.Seeds) // Each daemon normalizes its own.
	settings.Node, settings.IsNodeAutomatic, settings.Role = 0, true, view.RoleWorker
	settings.Address, settings.Listen, settings.DataDirectory = config.Automatic, "127.0.0.1:0", t.TempDir()
	settings.Socket.Path = filepath.Join(settings.DataDirectory, "socket")
	return &settings
}

func TestClientsOfAnAutomaticWorkerLearnItsFinalNumber(t *testing.T) {
	configs := createConfigs(t, 3)
	worker := startDaemon(t, createAutomaticWorkerConfig(t, configs[0]))
	early := dialDaemon(t, worker)
	early.sendRequest(wire.Request{Type: wire.RequestHello, MinVersion: 1, MaxVersion: 9})
	for _, refused := range []*testClient{early, dialMount(t, worker).testClient} {
		if refusal := refused.expectEvent(wire.EventFatal); !strings.Contains(string(refusal.Payload), "none of the seeds") {
			t.Errorf("refusal = %q, expected the reason for which the worker has not joined", refusal.Payload)
		}
	}

	server := connectClient(t, startDaemons(t, configs)[0])
	waitForClose(t, "the worker is ready", worker.Ready())
	client := dialDaemon(t, worker)
	client.sendRequest(wire.Request{Type: wire.RequestHello, MinVersion: 1, MaxVersion: 9})
	if welcome := client.expectEvent(wire.EventWelcome); welcome.Node != membership.FirstAutomaticNode {
		t.Errorf("the welcome has node %d, expected %d", welcome.Node, membership.FirstAutomaticNode)
	}
	client.acquireLock("frame")
	server.sendLock("frame", wire.FlagTry)
	server.expectFailure(wire.StatusWouldBlock)
}

func TestAutomaticAddressNeedsNoSeedUntilTheWorkerLeaves(t *testing.T) {
	configs := createConfigs(t, 3)
	settings := createAutomaticWorkerConfig(t, configs[0])
	startDaemons(t, configs)
	next := *settings
	next.Listen, next.Seeds = "", []string{"a seed without a port"} // Its dial fails at once.
	worker := startDaemon(t, settings)
	waitUntil(t, "the next daemon finds the worker's address", func() bool {
		resolved, err := next.ResolveHost(t.Context())
		return err == nil && strings.HasPrefix(resolved.Address, "127.0.0.1:")
	})
	worker.Shutdown()
	checkError(t, worker.Wait())
	if _, err := next.ResolveHost(t.Context()); err == nil {
		t.Error("the address is still recorded after the worker has left")
	}
}
