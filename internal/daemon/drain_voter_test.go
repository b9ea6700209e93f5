package daemon

import (
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A coordinator of release 23c630f acts as if the vote had not been offered.
func TestDrainedVoterAsksToLeaveIfItsOfferIsIgnored(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 3))[2]
	offerCount, drained := 0, make(chan struct{})
	var err error
	go func() {
		defer close(drained)
		err = node.waitUntilDrained(false, func() { offerCount++ })
	}()
	waitForClose(t, "the voter asks to leave", drained)
	if checkError(t, err); offerCount == 0 || !node.runner.GetLocalStatus().IsVoter {
		t.Fatalf("the node made %d offers, expected at least one, and that it still votes", offerCount)
	}
}

func TestVoterWithAnIgnoredOfferStaysBesideADrainingVoter(t *testing.T) {
	t.Parallel()
	nodes := startDaemons(t, createConfigs(t, 3))
	offerTime := time.Now().Add(-time.Hour)
	waitUntil(t, "the voter can leave", func() bool { return nodes[2].canLeaveVoters(offerTime) })
	nodes[1].runner.Drain()
	waitUntil(t, "the other voter drains", func() bool {
		return slices.ContainsFunc(nodes[2].runner.GetLocalStatus().Nodes, func(node wire.NodeStatus) bool { return node.State == wire.NodeDraining })
	})
	if nodes[2].canLeaveVoters(offerTime) {
		t.Fatal("the voter can leave, expected it to wait")
	}
}
