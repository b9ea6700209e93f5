package daemon

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestStartErrorsLeaveTheRunningDaemonAlone(t *testing.T) {
	t.Parallel()
	running := startDaemons(t, createConfigs(t, 1))[0]
	for expected, change := range map[string]func(*config.Config){
		"in use by another daemon": func(c *config.Config) { c.DataDirectory = running.config.DataDirectory },
		"another process listens":  func(c *config.Config) { c.Socket.Path = running.config.Socket.Path },
		"listen for peers":         func(c *config.Config) { c.Listen = running.config.Listen },
		"metrics.listen":           func(c *config.Config) { c.Metrics.Listen = running.config.Listen },
		"socket.group":             func(c *config.Config) { c.Socket.Group = "no-such-group" },
		"memory_cap":               func(c *config.Config) { c.MemoryCap = 1000 },
		"cluster key":              func(c *config.Config) { c.KeyFile += ".missing" },
	} {
		settings := createConfigs(t, 1)[0]
		changed := *settings
		change(&changed)
		if _, err := Start(&changed, Options{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Start = %v; expected an error with %q", err, expected)
		}
		startDaemon(t, settings).Close() // fails if the first attempt kept a resource
	}
	connectClient(t, running).acquireLock("name")
}

func TestStoppedHolderKeepsItsLockUntilTheFence(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 3)
	nodes := startDaemons(t, configs)
	holder, waiter, operator := connectClient(t, nodes[2]), connectClient(t, nodes[0]), connectClient(t, nodes[1])
	var status wire.ClusterStatus
	waitUntil(t, "each node is active", func() bool {
		status = wire.ClusterStatus{}
		operator.callAdmin(wire.AdminRequest{Command: wire.AdminStatus}, &status)
		return !slices.ContainsFunc(status.Nodes, func(node wire.NodeStatus) bool { return node.State != wire.NodeActive })
	})
	for index, node := range status.Nodes {
		if int(node.Node) != index+1 || node.Engine == nil || node.Process.ResidentBytes == 0 {
			t.Errorf("status of a healthy node: %+v", node)
		}
	}
	if len(status.Nodes) != 3 || status.Node != 2 || status.CoordinatorNode == 0 {
		t.Errorf("status = %+v", status)
	}
	holder.acquireLock("name")
	waiter.sendLock("name", wire.FlagReportQueued)
	waiter.expectEvent(wire.EventQueued)

	nodes[2].Close()
	holder.expectEvent(wire.EventFatal)
	if count := countRecords(t, nodes[2]); count != 1 {
		t.Fatalf("%d records remain for the fence; expected 1", count)
	}
	// The holder is this process, so the new incarnation has no proof.
	restarted := startDaemon(t, configs[2])
	waitUntil(t, "the fence has failed", func() bool {
		status = wire.ClusterStatus{}
		operator.callAdmin(wire.AdminRequest{Command: wire.AdminStatus}, &status)
		return len(status.Fences) == 1 && status.Fences[0].LastError != ""
	})
	if status.Nodes[2].State != wire.NodeDead || status.Nodes[0].Engine.HeldLocks != 0 || getStatus(t, restarted).State != wire.NodeJoining {
		t.Fatalf("status before the fence = %+v", status)
	}

	watcher := connectClient(t, nodes[0])
	watcher.callAdmin(wire.AdminRequest{Command: wire.AdminWatch}, new(any))
	operator.callAdmin(wire.AdminRequest{Command: wire.AdminFenceAck, Node: 3}, new(any))
	waiter.expectEvent(wire.EventGranted)
	for _, expected := range []string{"fenced", "joined"} {
		var event wire.MembershipEvent
		checkError(t, json.Unmarshal(watcher.expectEvent(wire.EventMembership).Payload, &event))
		if event.Type != expected || event.Node != 3 {
			t.Errorf("event = %+v; expected %s", event, expected)
		}
	}
}

func TestRestartWithoutClientsNeedsNoFence(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 3)
	startDaemons(t, configs)[1].Close()
	connectClient(t, startDaemon(t, configs[1])).acquireLock("name")
}

func TestMergeStatusShowsTheLastReportOfASilentNode(t *testing.T) {
	t.Parallel()
	reported := wire.NodeStatus{Node: 2, Incarnation: 20, State: wire.NodeActive, LoadAgeSeconds: 3}
	reported.Load.UsedBytes = 77
	own := wire.NodeStatus{Node: 1, Incarnation: 10, State: wire.NodeSuspended, Process: &wire.ProcessStatus{}}
	summary := wire.ClusterStatus{Nodes: []wire.NodeStatus{reported, {Node: 1, Incarnation: 10, IsVoter: true}}}
	nodes := mergeStatus(summary, own, []wire.NodeStatus{{Node: 2, Incarnation: 20, Error: "timeout"}}).Nodes
	if len(nodes) != 2 || nodes[0].State != wire.NodeSuspended || !nodes[0].IsVoter ||
		nodes[1].State != wire.NodeSilent || nodes[1].Load.UsedBytes != 77 || nodes[1].Error != "timeout" {
		t.Fatalf("nodes = %+v", nodes)
	}
}

func TestMetricsCoverTheAlertRules(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 1)
	configs[0].Metrics.Listen = reserveAddress(t)
	connectClient(t, startDaemons(t, configs)[0]).acquireLock("name")
	response, err := (&http.Client{Transport: &http.Transport{}}).Get("http://" + configs[0].Metrics.Listen + "/metrics")
	checkError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	checkError(t, err)

	expected := []string{"\nloftlock_held_locks 1\n", "\nloftlock_state{state=\"active\"} 1\n", "\nloftlock_memory_cap_bytes 67108864\n"}
	rules, err := os.ReadFile("../../packaging/prometheus/alerts.yml")
	checkError(t, err)
	for _, name := range regexp.MustCompile(`loftlock_\w+`).FindAllString(string(rules), -1) {
		expected = append(expected, "\n# TYPE "+name+" ")
	}
	for _, text := range expected {
		if !strings.Contains(string(body), text) {
			t.Errorf("the metrics lack %q", text)
		}
	}
}
