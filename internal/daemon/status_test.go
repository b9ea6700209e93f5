package daemon

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestLargeStatusAsksTheAbnormalAndBusiestMembers(t *testing.T) {
	members := makeMembers(2000, 400)
	members[1998].DemotedEpoch = 1
	reports := make([]wire.NodeStatus, len(members))
	for index := range 400 {
		reports[index] = wire.NodeStatus{Node: uint32(index + 1), Load: view.LoadReport{MasterRate: int64(index)}}
	}
	reports[0].Load.RecoveringCount, reports[399].State, reports[1999] = 1, wire.NodeDead, wire.NodeStatus{Node: 2000, State: wire.NodeDraining}
	answers, others := separateSilentWorkers(members)
	var actual []uint32
	for _, member := range selectQueriedMembers(others, reports) {
		actual = append(actual, member.Node)
	}
	expected := []uint32{1, 2000}
	for node := uint32(399); len(expected) < maxQueriedCount; node-- {
		expected = append(expected, node)
	}
	if !slices.Equal(actual, expected) || len(answers) != 1 || answers[0].Node != 1999 {
		t.Errorf("the status asks %v and assumes %+v, expected %v and the silence of node 1999", actual, answers, expected)
	}
}

func TestReadinessFollowsTheState(t *testing.T) {
	configs := createConfigs(t, 3)
	node := startDaemon(t, configs[0])
	hasAnswer := func(code int, state string) bool {
		response := httptest.NewRecorder()
		node.serveReadiness(response, nil)
		return response.Code == code && response.Body.String() == state+"\n"
	}
	if !hasAnswer(http.StatusServiceUnavailable, wire.NodeJoining) {
		t.Error("a node without a quorum does not report that it is joining")
	}
	startDaemon(t, configs[1])
	startDaemon(t, configs[2])
	waitUntil(t, "the node is ready", func() bool { return hasAnswer(http.StatusOK, wire.NodeActive) })
	if node.Close(); !hasAnswer(http.StatusServiceUnavailable, "stopped") {
		t.Error("a stopped node does not report that")
	}
}
