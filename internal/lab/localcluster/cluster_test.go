package localcluster_test

import (
	"errors"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestOptionsReachTheDaemons(t *testing.T) {
	t.Parallel()
	settings, err := localcluster.ParseSettings([]string{"name = render7", "socket.max_connections=9"})
	if err != nil {
		t.Fatal(err)
	}
	exits := make(chan localcluster.Exit, 2)
	cluster := clustertest.Start(t, localcluster.Options{
		NodeCount: 2, NodeMemoryCaps: map[int]int64{2: 16 << 20}, NodeSettings: map[int]map[string]any{2: settings},
		OnExit: func(exit localcluster.Exit) { exits <- exit },
	})
	status, err := cluster.GetClusterStatus(clustertest.NewContext(t), 1)
	if err != nil || len(status.Nodes) != 2 || status.Nodes[0].CapBytes != clustertest.DefaultMemoryCap || status.Nodes[1].CapBytes != 16<<20 || status.Nodes[1].Name != "render7" {
		t.Fatalf("status = %+v with error %v, expected the second node's own cap and name", status, err)
	}
	pid := cluster.GetPID(2)
	if err := cluster.KillNode(2); err != nil {
		t.Fatal(err)
	}
	if exit := <-exits; exit.Node != 2 || exit.PID != pid || !exit.IsRequested {
		t.Errorf("exit = %+v, expected the requested exit of node 2 with pid %d", exit, pid)
	}
	clustertest.WaitUntil(t, "node 2 is fenced", func() bool {
		_, isFenced := cluster.GetFenceTime(2)
		return isFenced
	})
}

func TestStartReportsTheOutputOfAFailedDaemon(t *testing.T) {
	t.Parallel()
	_, err := localcluster.Start(clustertest.NewContext(t), localcluster.Options{
		Directory: t.TempDir(), Binary: clustertest.BuildBinary(t), NodeSettings: map[int]map[string]any{3: {"key_file": "missing.key"}},
	})
	if err == nil || !strings.Contains(err.Error(), "node 3 exited") || !strings.Contains(err.Error(), "missing.key") {
		t.Errorf("error = %v, expected node 3's own message", err)
	}
}

func TestRestartWithNewAddressesFindsVotersThatAreNoSeeds(t *testing.T) {
	t.Parallel()
	ctx, options := clustertest.NewContext(t), localcluster.Options{Directory: t.TempDir(), NodeCount: 10}
	cluster := clustertest.Start(t, options)
	for node := 1; node <= 5; node++ { // Nodes 6 to 10 become the voters.
		if err := errors.Join(clustertest.Dial(t, cluster, node).Drain(ctx), cluster.WaitForExit(ctx, node)); err != nil {
			t.Fatal(err)
		}
	}
	status, err := cluster.GetClusterStatus(ctx, 10)
	if err != nil || len(status.Nodes) != 5 || slices.ContainsFunc(status.Nodes, func(node loftlock.NodeStatus) bool { return !node.IsVoter }) {
		t.Fatalf("status = %+v with error %v, expected five voters", status, err)
	}
	if err := cluster.Close(); err != nil {
		t.Fatal(err)
	}
	for node := 1; node <= options.NodeCount; node++ {
		listener, err := net.Listen("tcp", cluster.GetListenAddress(node))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
	}
	clustertest.Start(t, options)
}

func TestKernelMemoryLimit(t *testing.T) {
	t.Parallel()
	const capBytes = 512 << 20 // It leaves room for the race detector.
	cluster, err := localcluster.Start(clustertest.NewContext(t), localcluster.Options{
		Directory: t.TempDir(), Binary: clustertest.BuildBinary(t), NodeCount: 1, MemoryCap: capBytes, LimitMemory: true,
	})
	if errors.Is(err, localcluster.ErrNoCgroup) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	memory, err := cluster.GetKernelMemory(1)
	if err != nil || memory.LimitBytes != capBytes+localcluster.IdleDaemonBytes || memory.PeakBytes < 1<<20 || memory.OOMKillCount != 0 {
		t.Errorf("memory = %+v with error %v, expected the limit and the daemon's use", memory, err)
	}
	if err := cluster.Close(); err != nil {
		t.Error(err)
	}
}
