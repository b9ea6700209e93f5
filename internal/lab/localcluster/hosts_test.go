package localcluster_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestSupervisorsOfTwoHostsFormOneCluster(t *testing.T) {
	t.Parallel()
	// No other test and no outgoing connection uses these ports, and two runs of this test have different hosts.
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), 16+rand.IntN(200))
	first, second := subnet+"1", subnet+"2"
	hosts := localcluster.Hosts{
		Servers: []string{first, second}, Workers: []string{second}, FirstPort: 18_731, KeyFile: filepath.Join(t.TempDir(), "key"),
	}
	if err := config.NewKey().Write(hosts.KeyFile); err != nil {
		t.Fatal(err)
	}
	var clusters [2]*localcluster.Cluster
	var errs [2]error
	var starts sync.WaitGroup
	for index, host := range hosts.Servers {
		options := localcluster.Options{
			Directory: t.TempDir(), Binary: clustertest.BuildBinary(t), NodeCount: 5, WorkerCount: 2, RackCount: 3, Hosts: hosts,
		}
		options.Hosts.Local = host
		ctx := clustertest.NewContext(t)
		t.Cleanup(func() {
			if clusters[index] != nil {
				_ = clusters[index].Close() // It fails only if a daemon cannot be signaled.
			}
			clustertest.CheckLogs(t, options.Directory)
		})
		starts.Go(func() { clusters[index], errs[index] = localcluster.Start(ctx, options) })
	}
	starts.Wait()
	if err := errors.Join(errs[:]...); err != nil {
		t.Fatal(err)
	}
	if nodes := clusters[1].ListLocalNodes(); !slices.Equal(nodes, []int{3, 4, 5}) {
		t.Errorf("the second host has the nodes %v, expected 3 to 5", nodes)
	}
	expected := []string{"server rack-1", "server rack-2", "server rack-3", "worker ", "worker "}
	clustertest.WaitUntil(t, fmt.Sprintf("the first host sees the active nodes %q", expected), func() bool {
		status, _ := clusters[0].GetClusterStatus(clustertest.NewContext(t), 1) // After an error it has no nodes.
		return slices.EqualFunc(status.Nodes, expected, func(node loftlock.NodeStatus, description string) bool {
			return node.State == loftlock.NodeActive && node.Role+" "+node.Rack == description
		})
	})
}
