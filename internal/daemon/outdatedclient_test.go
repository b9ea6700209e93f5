package daemon

import (
	"bytes"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestPathLockWithoutIntentionIsRefused(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 1))[0]
	connect := func(version uint16) *testClient {
		client := dialDaemon(t, node)
		client.sendRequest(wire.Request{Type: wire.RequestHello, MinVersion: 1, MaxVersion: version})
		client.expectEvent(wire.EventWelcome)
		return client
	}
	expectRefusal := func(client *testClient, request wire.Request) {
		t.Helper()
		client.sendRequest(request)
		if event := client.expectEvent(wire.EventFailed); !bytes.Contains(event.Payload, []byte("rebuild it")) {
			t.Errorf("%+v has the answer %q", request, event.Payload)
		}
	}
	names := []string{"flock/12", "entry/12/frame", "source/./shot", "//nfs-1/path/shot", "//nfs-1/flock/12"}
	for _, version := range []uint16{2, 4} {
		client := connect(version)
		for _, name := range names {
			expectRefusal(client, newLockRequest(1, name, 0))
		}
		request := newLockRequest(1, names[0], 0)
		request.Modes[resource.Write] = resource.NL
		client.sendRequest(request)
		handle := client.expectEvent(wire.EventGranted).Grants[resource.Write].Handle
		expectRefusal(client, wire.Request{Type: wire.RequestConvert, ID: 2, Handle: handle, Mode: resource.EX})
	}
	client := connect(2)
	for _, name := range append([]string{"/shot/frame", "path/shot", "//tree/nfs-1/path"}, names...) {
		client.acquireLock(name)
	}
}

func TestNameWithMountRootIsDistinct(t *testing.T) {
	t.Parallel()
	client := connectClient(t, startDaemons(t, createConfigs(t, 1))[0])
	client.acquireLock("path/shot/scene")
	client.sendRequest(newLockRequest(99, "path/shot"+resource.MountRoot+"/scene", wire.FlagTry))
	client.expectEvent(wire.EventGranted)
}
