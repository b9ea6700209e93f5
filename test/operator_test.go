package test

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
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

func TestHangupReloadsTheConfiguration(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 3, NodeMemoryCaps: map[int]int64{1: 2 << 20}})
	path := cluster.GetConfigPath(1)
	original, err := os.ReadFile(path)
	requireNoError(t, err)
	reload := func(key, value, expectedLog string) {
		t.Helper()
		changed := regexp.MustCompile(key+" = .*").ReplaceAllLiteral(original, []byte(key+" = "+value))
		requireNoError(t, os.WriteFile(path, changed, 0o644))
		requireNoError(t, syscall.Kill(cluster.GetPID(1), syscall.SIGHUP))
		cluster.waitUntil("the log has "+expectedLog, func() bool {
			log, _ := os.ReadFile(cluster.GetLogPath(1))
			return regexp.MustCompile(expectedLog).Match(log)
		})
	}
	lock := cluster.lock(1, newResource("held"), loftlock.EX)
	reload("memory_cap", `"much"`, `cannot reload the configuration.*much`)
	reload("max_connections", "99", `need a restart.* keys=socket.max_connections\n`)
	reload("memory_cap", `"100GiB"`, `memory_cap needs a restart.*100GiB`)

	client, lockCount := cluster.dial(1), 0
	lockUntilRefused := func() int {
		for ctx := cluster.newContext(); ; lockCount++ {
			name := fmt.Sprintf("%x%s", lockCount, strings.Repeat("n", 4000))
			if _, err := client.Lock(ctx, newResource(name+"/file"), loftlock.EX); err != nil {
				if _, isRefusal := errors.AsType[*loftlock.MemoryLimitError](err); !isRefusal {
					t.Fatal(err)
				}
				return lockCount
			}
		}
	}
	firstCount := lockUntilRefused()
	reload("memory_cap", `"512KiB"`, `memory_cap needs a restart.*512KiB`)
	reload("memory_cap", `"12MiB"`, `reloaded the configuration.*memory_cap=12MiB`)
	cluster.waitUntil("the node holds twice as many locks", func() bool { return lockUntilRefused() > 2*firstCount })
	if status := cluster.getNodeStatus(1); status.CapBytes != 12<<20 || status.Engine.CapBytes != 12<<20 {
		t.Errorf("the caps are %d and %d bytes, expected 12 MiB", status.CapBytes, status.Engine.CapBytes)
	}
	cluster.requireRetained(lock, newResource("held"), 2)
}
