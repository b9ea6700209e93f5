package lockrun_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/command/lockrun"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

const testFailureTimeout = 3 * time.Second

var testResource = loftlock.Resource{Name: "name", Kind: loftlock.Write}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEightLoopsLoseNoUpdateWhileMasterIsKilled(t *testing.T) {
	const loopCount, iterationCount, masterNode = 8, 20, 9
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: masterNode})
	ctx, client := clustertest.NewContext(t), clustertest.Dial(t, cluster, 1)
	_, err := client.Lock(ctx, testResource, loftlock.NL)
	requireSuccess(t, errors.Join(err, client.PinGroup(ctx, testResource, masterNode)))
	counterPath := filepath.Join(t.TempDir(), "counter")
	requireSuccess(t, os.WriteFile(counterPath, []byte("0 0\n"), 0o644))
	readCounter := func() (count int) {
		content, _ := os.ReadFile(counterPath)
		_, _ = fmt.Sscan(string(content), &count)
		return count
	}

	const increment = `read count sequence < "$0"; [ "$LOFTLOCK_SEQUENCE" -gt "$sequence" ] || exit 99; sleep 0.005; echo $((count + 1)) $LOFTLOCK_SEQUENCE > "$0"`
	var loops []*job
	for node := 1; node <= loopCount; node++ {
		loops = append(loops, newJob(t, cluster.GetSocketPath(node), "sh", "-c",
			`for i in $(seq $0); do "$LOFTLOCK" run name -- sh -c "$1" "$2" 2>>notices || exit; done`, strconv.Itoa(iterationCount), increment, counterPath).start())
	}
	clustertest.WaitUntil(t, "the loops have made progress", func() bool { return readCounter() >= loopCount })
	requireSuccess(t, cluster.KillNode(masterNode))
	if count := readCounter(); count == loopCount*iterationCount {
		t.Fatal("the loops had finished before the kill")
	}
	for _, loop := range loops {
		loop.expectExit(0, "")
	}
	if count := readCounter(); count != loopCount*iterationCount {
		t.Fatalf("the counter is %d, expected %d", count, loopCount*iterationCount)
	}
}

// With lease fencing nothing kills the writers, so only `run` can stop them.
func TestFrozenDaemonStopsCommandBeforeNextGrant(t *testing.T) {
	for _, fenceMethod := range []string{"lease", "agent"} {
		t.Run(fenceMethod, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Options{NodeCount: 4, FenceMethod: fenceMethod, FailureTimeout: testFailureTimeout})
			j := newRunJob(t, cluster.GetSocketPath(4), "name", "-c", writerScript).start()
			pids := j.waitForWriters()
			requireSuccess(t, cluster.PauseNode(4))
			_, err := clustertest.Dial(t, cluster, 1).Lock(clustertest.NewContext(t), testResource, loftlock.EX)
			requireSuccess(t, err)
			sizeAtGrant := len(j.readFile("writes"))
			j.expectNoWrites()

			if fenceMethod == "lease" {
				requireSuccess(t, cluster.ResumeNode(4))
			}
			j.expectExit(lockrun.ExitLockLost, "lock lost")
			requireGone(t, pids)
			if size := len(j.readFile("writes")); size != sizeAtGrant {
				t.Fatalf("the file of writes grew from %d to %d bytes after the next grant", sizeAtGrant, size)
			}
		})
	}
}

func TestLockOutlastsKilledFrontend(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3})
	j := newRunJob(t, cluster.GetSocketPath(1), "name", "-c", writerScript).start()
	pids := j.waitForWriters()
	requireSuccess(t, j.Process.Kill())
	j.expectExit(-1, "")
	newRunJob(t, cluster.GetSocketPath(2), "-n", "name", "--", "true").start().expectExit(1, "")

	waiter := newRunJob(t, cluster.GetSocketPath(3), "./name", "--", "true").start()
	clustertest.WaitUntil(t, "`locks` shows the holder and the waiter", func() bool {
		dump := newJob(t, cluster.GetSocketPath(2), cluster.GetBinary(), "locks", "name").start()
		dump.expectExit(0, "")
		return strings.Contains(dump.readFile("stdout"), "granted, blocking") && strings.Contains(dump.readFile("stdout"), "waiting #1")
	})
	j.waitForWrites()
	j.createFile("finish")
	waiter.expectExit(0, "")
	requireGone(t, pids)
}

func TestStoppingDaemonKeepsLockOfDescendantsThatInheritedTheSocket(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3, Settings: map[string]any{"drain_timeout": "100ms"}})
	requireSuccess(t, cluster.SetFenceFault(1, localcluster.FenceFails))
	j := newRunJob(t, cluster.GetSocketPath(1), "name", "-c", "echo $PPID > supervisor; "+writerScript).start()
	for _, pid := range j.waitForWriters() { // The daemon would kill descendants that have kept their mark.
		requireSuccess(t, unix.Prlimit(pid, unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: 1 << 20, Max: 1 << 20}, nil))
	}
	supervisorPID, err := strconv.Atoi(strings.TrimSpace(j.readFile("supervisor")))
	requireSuccess(t, errors.Join(err, j.Process.Kill()))
	j.expectExit(-1, "")
	killWatchdog(t, supervisorPID)
	requireSuccess(t, unix.Kill(supervisorPID, unix.SIGKILL))

	requireSuccess(t, cluster.StopNode(1))
	j.waitForWrites()
	// Node 1 may have been the master, so the request is refused or waits for the fence.
	newRunJob(t, cluster.GetSocketPath(2), "-w", "1", "name", "--", "true").start().expectExit(1, "")
	j.createFile("finish")
}

func TestCommandInAnotherTimeNamespaceRunsOnlyUnderLease(t *testing.T) {
	unshareArguments := []string{"--map-root-user", "--time", "--fork"}
	if output, err := exec.Command("unshare", append(unshareArguments, "true")...).CombinedOutput(); err != nil {
		t.Skipf("cannot create a time namespace: %v: %s", err, output)
	}
	for _, offsetSeconds := range []string{"-20", "20"} {
		t.Run(offsetSeconds, func(t *testing.T) {
			t.Parallel()
			options := localcluster.Options{NodeCount: 4, FenceMethod: "lease", FailureTimeout: testFailureTimeout}
			cluster := clustertest.Start(t, options)
			arguments := []string{"--boottime", offsetSeconds, cluster.GetBinary(), "run", "name", "-c", writerScript}
			j := newJob(t, cluster.GetSocketPath(4), "unshare", slices.Concat(unshareArguments, arguments)...).start()
			j.waitForWriters()
			requireSuccess(t, cluster.PauseNode(4))
			_, err := clustertest.Dial(t, cluster, 1).Lock(clustertest.NewContext(t), testResource, loftlock.EX)
			requireSuccess(t, err)
			j.expectNoWrites()
			requireSuccess(t, cluster.ResumeNode(4))
			j.expectExit(lockrun.ExitLockLost, "lock lost")
		})
	}
}
