package daemon

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// connectAsUser returns a client that the daemon takes for one of userID, who is no operator.
func connectAsUser(t *testing.T, node *Daemon, userID uint32) *testClient {
	t.Helper()
	connected := connectClient(t, node)
	checkError(t, node.runInline(func() {
		for client := range node.clients {
			if client.isOperator {
				client.isOperator, client.userID = false, userID
			}
		}
	}))
	return connected
}

func (c *testClient) listNames(filter wire.LockFilter) (names []string) {
	c.t.Helper()
	var listing wire.LockListing
	c.callAdmin(wire.AdminRequest{Command: wire.AdminList, Filter: &filter}, &listing)
	for _, lock := range listing.Locks {
		names = append(names, string(lock.Name))
	}
	slices.Sort(names)
	return append(names, fmt.Sprint(listing.OmittedCount, listing.SilentNodes))
}

func TestUserListsOnlyItsOwnNames(t *testing.T) {
	nodes := startDaemons(t, createConfigs(t, 3))
	connectAsUser(t, nodes[1], 1001).acquireLock("path/own")
	connectAsUser(t, nodes[1], 1002).acquireLock("path/secret")
	user, family := connectAsUser(t, nodes[0], 1001), [][]byte{[]byte("path/")}
	for _, test := range []struct {
		client   *testClient
		filter   wire.LockFilter
		expected string
	}{
		{user, wire.LockFilter{}, "[path/own 0 []]"},
		{user, wire.LockFilter{ViewerID: new(uint32(1002))}, "[path/own 0 []]"},
		{user, wire.LockFilter{Directories: family, KnownDirectories: family}, "[path/" + wire.DigestComponent("secret") + " path/own 0 []]"},
		{connectClient(t, nodes[0]), wire.LockFilter{}, "[path/own path/secret 0 []]"},
	} {
		if actual := fmt.Sprint(test.client.listNames(test.filter)); actual != test.expected {
			t.Errorf("filter %+v lists %s, expected %s", test.filter, actual, test.expected)
		}
	}
	// A client that knows no digests must not take its search for complete.
	user.sendAdmin(wire.AdminRequest{Command: wire.AdminList, Filter: &wire.LockFilter{Directories: family}})
	user.expectFailure(wire.StatusDenied)
}

func TestStatusOfUserHasNoGroupNames(t *testing.T) {
	node := wire.NodeStatus{Engine: &wire.EngineStatistics{HotGroups: []wire.HotGroup{{Pattern: "secret"}}}}
	clusterAnswer, err := encodeWithoutNames(wire.ClusterStatus{Nodes: []wire.NodeStatus{node}})
	checkError(t, err)
	nodeAnswer, err := json.Marshal(new(client).restrictStatus(node))
	checkError(t, err)
	if answers := string(clusterAnswer) + string(nodeAnswer); strings.Contains(answers, "secret") {
		t.Errorf("a user reads %s", answers)
	}
	if len((&client{isOperator: true}).restrictStatus(node).Engine.HotGroups) != 1 {
		t.Error("an operator gets no hot groups")
	}
}

func TestNameQuotaCountsDifferentDirectories(t *testing.T) {
	var quota nameQuota
	admit := func(userID uint32, index int) bool {
		return quota.admitDirectories(userID, [][]byte{fmt.Append(nil, index)}, 0)
	}
	for index := range 2 * nameQuotaCount {
		if !admit(1, index%nameQuotaCount) {
			t.Fatalf("query %d is refused", index)
		}
	}
	if admit(1, -1) || !admit(2, -1) || !quota.admitDirectories(1, [][]byte{nil}, nameQuotaInterval) {
		t.Error("expected a refusal only for user 1, and only within the interval")
	}
}

func TestUserListsItsLocksOnAMountOfRoot(t *testing.T) {
	node := startDaemons(t, createConfigs(t, 1))[0]
	connectAsUser(t, node, 0).acquireLock("own")
	checkError(t, node.runInline(func() {
		for client := range node.clients {
			client.displayUserID = 1001
		}
	}))
	for userID, expected := range map[uint32]string{1001: "[own 0 []]", 1002: "[0 []]"} {
		if actual := fmt.Sprint(connectAsUser(t, node, userID).listNames(wire.LockFilter{})); actual != expected {
			t.Errorf("user %d lists %s, expected %s", userID, actual, expected)
		}
	}
}
