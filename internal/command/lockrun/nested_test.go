package lockrun_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
)

func TestNestedSharedRunPassesWriter(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 2})
	for name, testCase := range map[string]struct{ launcher, innerName string }{
		"OtherSpelling": {"", "link"},
		"PIDNamespace":  {"unshare --map-root-user --pid --fork --mount-proc", "target"},
	} {
		t.Run(name, func(t *testing.T) {
			if output, err := exec.Command("sh", "-c", testCase.launcher+" true").CombinedOutput(); err != nil {
				t.Skipf("cannot create a PID namespace: %v: %s", err, output)
			}
			directory := t.TempDir()
			outerPath, innerPath := filepath.Join(directory, "target"), filepath.Join(directory, testCase.innerName)
			requireSuccess(t, os.WriteFile(outerPath, nil, 0o644))
			requireSuccess(t, os.Symlink("target", filepath.Join(directory, "link")))
			const inner = `echo started; until [ -e continue ]; do sleep 0.01; done; "$LOFTLOCK" run -s -w 20 "$0" true`
			outer := newJob(t, cluster.GetSocketPath(1), "sh", "-c", testCase.launcher+` "$LOFTLOCK" run -s "$0" sh -c "$1" "$2"`,
				outerPath, inner, innerPath).start()
			outer.waitForText("stdout", "started")
			writer := newRunJob(t, cluster.GetSocketPath(2), innerPath, "true").start()
			ctx, client := clustertest.NewContext(t), clustertest.Dial(t, cluster, 2)
			clustertest.WaitUntil(t, "the writer waits", func() bool {
				dump, _ := client.GetLocks(ctx, loftlock.Resource{Name: outerPath, Kind: loftlock.Write})
				return len(dump.Waiting) == 1
			})
			outer.createFile("continue")
			outer.expectExit(0, "")
			writer.expectExit(0, "")
		})
	}
}

// startNestedJob returns a job that runs script under a run with outerArguments, once writerArguments wait for that.
func startNestedJob(t *testing.T, outerArguments, writerArguments, script string) (outer, writer *job) {
	t.Helper()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 2})
	outer = newJob(t, cluster.GetSocketPath(1), "sh", "-c", `mkdir shot && touch shot/plate.1 && ln -s shot link && exec "$LOFTLOCK" run `+
		outerArguments+` -c "$0"`, `echo started; until [ -e continue ]; do sleep 0.01; done; `+script).start()
	outer.waitForText("stdout", "started")
	writer = newJob(t, cluster.GetSocketPath(2), "sh", "-c", `cd "$0" && exec "$LOFTLOCK" run `+writerArguments+" true", outer.Dir).start()
	ctx, client := clustertest.NewContext(t), clustertest.Dial(t, cluster, 2)
	clustertest.WaitUntil(t, "the writer waits", func() bool {
		listing, _ := client.ListLocks(ctx, loftlock.LockFilter{WaitingOnly: true})
		return len(listing.Locks) == 1
	})
	outer.createFile("continue")
	return outer, writer
}

func TestNestedSharedSetsPassWriter(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ outer, writer, inner string }{
		"LargeOuterSet": {"--read shot/plate.# --frames 1-600", "shot/plate.1", "-s shot/plate.1"},
		"InnerSet":      {"-s shot/plate.1", `"$PWD/link/plate.1"`, `--read "$PWD/link/plate.1" --write other`},
		"OpaqueSets":    {"--exact --read plate --read matte", "--exact plate", "--exact --read plate --write other"},
	} {
		t.Run(name, func(t *testing.T) {
			outer, writer := startNestedJob(t, test.outer, test.writer, `"$LOFTLOCK" run -w 20 `+test.inner+" true")
			outer.expectExit(0, "")
			writer.expectExit(0, "")
		})
	}
}

func TestNestedReaderThatPassesWriterHoldsItsPath(t *testing.T) {
	t.Parallel()
	outer, writer := startNestedJob(t, "-s --close shot/plate.1", `"$PWD/link/plate.1"`,
		`"$LOFTLOCK" run -s "$PWD/link/plate.1" -c 'echo held; until [ -e finish ]; do sleep 0.01; done' & until grep -q held stdout; do sleep 0.01; done`)
	outer.expectExit(0, "")
	requireSuccess(t, writer.Process.Signal(unix.SIGTERM))
	writer.expectExit(128+int(unix.SIGTERM), "")
	probe := newJob(t, "", "sh", "-c", `cd "$0"; "$LOFTLOCK" run -n --tree shot true || { rm shot/plate.1; "$LOFTLOCK" run -n link/plate.1 true; }`, outer.Dir)
	probe.Env = writer.Env
	probe.start().expectExit(1, "")
	outer.createFile("finish")
}

func TestNestedSetsExportShortVariable(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 1})
	newJob(t, cluster.GetSocketPath(1), "sh", "-c", `touch $(seq -f plate.%g 500) $(seq -f beauty.%g 500) &&
		"$LOFTLOCK" run --read plate.# --frames 1-500 "$LOFTLOCK" run --write beauty.# --frames 1-500 true &&
		"$LOFTLOCK" run --read plate.# --frames 1-600 -c 'test -n "$`+linksearch.EnclosingVariable+`"'`).start().expectExit(0, "")
}

func TestNestedRunStartsDuringRestart(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3, FailureTimeout: 30 * time.Second})
	j := newRunJob(t, cluster.GetSocketPath(1), "outer", "-c",
		`echo started; until [ -e continue ]; do sleep 0.01; done; "$LOFTLOCK" run inner true`).start()
	j.waitForText("stdout", "started")
	requireSuccess(t, cluster.KillNode(1))
	j.createFile("continue")
	time.Sleep(silenceDuration)
	requireSuccess(t, cluster.StartNode(1))
	j.expectExit(0, "")
}

func TestNestedRunRepeatsGreeting(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newJob(t, daemon.SocketPath, "sh", "-c", linksearch.EnclosingVariable+`=1:1 "$LOFTLOCK" run /name true`).start()
	requireSuccess(t, daemon.Accept().Connection.Close())
	session, _ := grantLock(daemon)
	confirmUnlock(session)
	j.expectExit(0, "")
}

func TestDeadlockAmongRunsIsDetected(t *testing.T) {
	knownissue.ExpectFailure(t, "both jobs still wait")
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 1, Settings: map[string]any{"deadlock_timeout": "1s"}})
	const script = `touch "$0/$1"; until [ -e "$0/$2" ]; do sleep 0.01; done; "$LOFTLOCK" run -w 10 --exact "$2" true`
	directory := t.TempDir()
	first := newRunJob(t, cluster.GetSocketPath(1), "--exact", "a", "sh", "-c", script, directory, "a", "b").start()
	second := newRunJob(t, cluster.GetSocketPath(1), "--exact", "b", "sh", "-c", script, directory, "b", "a").start()
	select {
	case <-first.exited:
	case <-second.exited:
	case <-time.After(5 * time.Second):
		t.Error("both jobs still wait after five times deadlock_timeout")
	}
}
