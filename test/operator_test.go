package test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestDrainOfAnotherNode(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 4})
	runDrain := func(expectedOutput string, expectedCode int, arguments ...string) {
		t.Helper()
		output, exitCode := runCommand(t, append([]string{"drain", "--socket", cluster.GetSocketPath(1)}, arguments...)...)
		requireContains(t, output, expectedOutput)
		if exitCode != expectedCode {
			t.Fatalf("drain %q exited with %d, expected %d", arguments, exitCode, expectedCode)
		}
	}
	runDrain("node 9 is not a member", 1, "9")
	runDrain("node 4: the node is not draining", 1, "--cancel", "4")

	lock := cluster.lock(4, newResource("held"), loftlock.EX)
	cluster.waitUntil("the command shows the holder", func() bool {
		output, _ := runCommand(t, "drain", "--socket", cluster.GetSocketPath(1), "--timeout", "1s", "4")
		return strings.Contains(output, fmt.Sprint(os.Getpid()))
	})
	runDrain("node 4 accepts locks again", 0, "--cancel", "4")
	cluster.unlock(cluster.lock(4, newResource("other"), loftlock.EX))
	cluster.unlock(lock)
	runDrain("node 4 has left the cluster", 0, cluster.getNodeStatus(4).Name)
	cluster.require(cluster.WaitForExit(cluster.newContext(), 4))
	cluster.waitUntilMembers(1, 2, 3)
	if _, isFenced := cluster.GetFenceTime(4); isFenced {
		t.Error("the drained node was fenced")
	}
}

func TestDrainOfAnotherNodeFailsIfThatNodeDies(t *testing.T) {
	// Under this fence method the frozen daemon stays, and closes no connection.
	cluster := startCluster(t, localcluster.Options{NodeCount: 4, FenceMethod: "lease", FailureTimeout: shortFailureTimeout})
	cluster.lock(4, newResource("held"), loftlock.EX)
	operator, ctx, result := cluster.dial(1), cluster.newContext(), make(chan error, 1)
	go func() { result <- operator.DrainNode(ctx, 4) }()
	cluster.waitUntil("node 4 drains", func() bool { return cluster.getNodeStatus(4).State == wire.NodeDraining })
	cluster.require(cluster.PauseNode(4))
	requireContains(t, fmt.Sprint(receive(t, result)), "node 4: it was removed without confirming the drain")
	cluster.require(cluster.KillNode(4))
}
