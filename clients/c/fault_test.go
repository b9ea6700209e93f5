package c

import (
	"bytes"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func testHostExit(f *fixture) {
	for _, prepare := range []func(*driver){
		func(*driver) {},
		func(d *driver) { d.expect(statusOK, "fork 0") },
		func(d *driver) { d.expect(statusOK, "clone 0") },
		(*driver).stopHelper,
	} {
		d := f.startDriver()
		d.expect(statusOK, "path 0 EX file")
		prepare(d)
		f.expectConflict("file", loftlock.EX, true)
		d.kill()
		requireSuccess(f, f.holdPath("file", loftlock.EX).Unlock(f.ctx))
		clustertest.WaitUntil(f, "the helper has exited", func() bool { return d.findHelper() == 0 })
	}
}

func testExec(f *fixture) {
	d := f.startDriver()
	d.expect(statusOK, "path 0 EX file")
	d.send("exec 0")
	f.holdPath("file", loftlock.EX)
}

func TestJobOfRunConnectsDuringARestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, localcluster.Options{}))
	requireSuccess(t, os.Mkdir(f.getPath("shot"), 0o755))
	d := f.startDriverCommand(f.newCommand(f.cluster.GetBinary(), "run", "--tree", "shot", "--", compileProgram(t, "tests/driver.c")))
	d.expect(statusOK, "chdir 0 shot")
	requireSuccess(t, f.cluster.TerminateNode(hostNode))
	d.send("connect 0")
	requireSuccess(t, f.cluster.RestartNode(f.ctx, hostNode))
	d.expectOutcome(statusOK)
	// The job's tree lock admits both.
	d.expect(statusOK, "path 0 PR comp")
	d.expect(statusOK, "convert 0 EX")
	d.expect(statusOK, "path 1 PR %s", f.getPath("shot"))
	d.expect(statusOK, "convert 1 EX")
}

func testSignaledHelper(f *fixture) {
	const firstRealTimeSignal = 34
	d := f.startDriver()
	d.expect(statusOK, "path 0 EX file")
	for _, signal := range []unix.Signal{
		unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGABRT, unix.SIGTSTP, unix.SIGUSR1, unix.SIGUSR2, unix.SIGALRM, unix.SIGXCPU, unix.SIGPIPE,
		firstRealTimeSignal, firstRealTimeSignal + 1,
	} {
		d.signalHelper(signal)
		d.waitUntil(statusOK, "check-paths 0")
	}
	d.expect(statusOK, "unlock 0")
}

func testKilledHelper(f *fixture) {
	for _, lastCall := range []struct {
		line   string
		status int
	}{{"unlock 1", statusLost}, {"close 0", statusOK}} {
		d := f.startDriver()
		d.expect(statusOK, "path 0 EX file")
		d.expect(statusOK, "path 1 EX other")
		d.send("path 2 EX file")
		clustertest.WaitUntil(f, "the request waits", func() bool {
			dump, err := f.observer.GetLocks(f.ctx, loftlock.Resource{Name: "file"})
			return err == nil && len(dump.Waiting) > 0
		})
		d.signalHelper(unix.SIGKILL)
		d.expectOutcome(statusLost)
		d.expect(statusLost, "check 0")
		d.expect(eventLost, "event 0")
		d.expect(eventNone, "event 0 timeout=0")
		d.expect(statusLost, "unlock 0")
		f.expectConflict("other", loftlock.EX, true)
		d.expect(lastCall.status, "%s", lastCall.line)
		requireSuccess(f, f.holdPath("other", loftlock.EX).Unlock(f.ctx))
	}
}

func testStoppedHelper(f *fixture) {
	d := f.startDriver()
	d.expect(statusOK, "name 0 EX %s", f.getPath("file"))
	d.stopHelper()
	d.expect(statusTimeout, "name 1 timeout=1 EX %s", f.getPath("other"))
	d.waitUntil(eventSuspended, "event 0")
	d.expect(statusSuspended, "check 0")
	f.expectConflict("file", loftlock.EX, true)
	d.signalHelper(unix.SIGCONT)
	d.expect(eventResumed, "event 0")
	d.waitUntil(statusOK, "check 0")
	f.holdPath("other", loftlock.EX)
}

func testEviction(f *fixture) {
	d := f.startDriver()
	d.expect(statusOK, "path 0 EX file")
	d.isKilled = true
	_, err := f.observer.Evict(f.ctx, hostNode, int32(d.pid), "test")
	requireSuccess(f, err)
	d.waitForExit()
	f.holdPath("file", loftlock.EX)
}

func TestLocksAndWaitersOutlastRestarts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, localcluster.Options{}))
	d, waiter := f.startDriver(), f.startDriver()
	d.expect(statusOK, "path 0 flags=1 EX %s", f.getPath("file"))
	sequence := f.getLocks("file").Granted[0].Sequence
	d.expect(statusOK, "paths 1 EX first second")
	waiter.send("path 0 PR %s", f.getPath("file"))
	f.waitForWaiter("file")
	for _, stopNode := range []func(int) error{f.cluster.TerminateNode, f.cluster.KillNode} {
		closing := f.startDriver()
		closing.expect(statusOK, "path 0 EX closed")
		requireSuccess(t, stopNode(hostNode))
		closing.send("close 0")
		requireSuccess(t, f.cluster.RestartNode(f.ctx, hostNode))
		closing.expectOutcome(statusOK)
		d.expect(statusOK, "name 2 EX after")
		d.expect(statusOK, "unlock 2")
		if holders := f.getLocks("file").Granted; len(holders) != 1 || int(holders[0].PID) != d.pid || holders[0].Sequence != sequence {
			t.Fatalf("the holders are %+v, expected process %d with sequence %d", holders, d.pid, sequence)
		}
		f.expectConflict("second", loftlock.PR, true)
		requireSuccess(t, f.holdPath("closed", loftlock.EX).Unlock(f.ctx))
	}
	d.expect(statusOK, "unlock 0")
	waiter.expectOutcome(statusOK)

	// The host also has the connection to the last daemon.
	d.signalHelper(unix.SIGKILL)
	d.waitUntil(eventLost, "event 0")
	f.expectConflict("second", loftlock.PR, true)
	d.expect(statusLost, "unlock 1")
	f.holdPath("second", loftlock.EX)
}

func (f *fixture) waitUntilSaved(leaf string) {
	f.Helper()
	clustertest.WaitUntil(f, "the daemon has saved the locks", func() bool {
		content, _ := os.ReadFile(f.cluster.GetSocketPath(hostNode) + ".locks")
		return bytes.Contains(content, []byte(f.getPath(leaf)))
	})
}

func TestStoppedHostKeepsItsLocksThroughACrash(t *testing.T) {
	t.Parallel()
	clustertest.RequireSocketDiagnostics(t)
	f := newFixture(t, startCluster(t, localcluster.Options{Directory: clustertest.CreateMemoryDirectory(t)}))
	d := f.startDriver()
	d.expect(statusOK, "path 0 EX file")
	requireSuccess(t, unix.Kill(d.pid, unix.SIGSTOP))
	f.waitUntilSaved("file")
	requireSuccess(t, f.cluster.KillNode(hostNode), f.cluster.RestartNode(f.ctx, hostNode))
	_, err := clustertest.Dial(t, f.cluster, hostNode).Lock(f.ctx, loftlock.Resource{Name: "after the replay"}, loftlock.EX)
	requireSuccess(t, err)
	f.expectConflict("file", loftlock.EX, true)
	requireSuccess(t, unix.Kill(d.pid, unix.SIGCONT))
	d.waitUntil(statusOK, "check 0")
	d.expect(statusOK, "unlock 0")
	f.expectConflict("file", loftlock.EX, false)
}

// With lease fencing nothing kills the host, so only the shared deadline protects the next holder.
func TestLockIsInvalidBeforeTheNextGrant(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, localcluster.Options{FenceMethod: "lease", FailureTimeout: 3 * time.Second}))
	running, stopped := f.startDriver(), f.startDriver()
	running.expect(statusOK, "path 0 PR file")
	stopped.expect(statusOK, "path 0 PR file")
	stopped.stopHelper()
	requireSuccess(t, f.cluster.PauseNode(hostNode))
	f.holdPath("file", loftlock.EX)
	running.expect(statusSuspended, "check 0")
	stopped.expect(statusSuspended, "check 0")
	requireSuccess(t, f.cluster.KillNode(hostNode))
	stopped.signalHelper(unix.SIGCONT)
	for _, d := range []*driver{running, stopped} {
		d.waitUntil(eventLost, "event 0")
		d.expect(statusLost, "check 0")
		d.expect(statusLost, "name 1 EX name")
	}
}
