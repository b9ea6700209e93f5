package lockrun_test

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// The job has its own session, so its process group is orphaned, as under cron.
func TestCommandExitSparesStoppedProcessInOrphanedGroup(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newJob(t, daemon.SocketPath, "sh", "-c", `sleep 100 & echo $! > sibling; "$LOFTLOCK" run /a -- true`).start()
	j.waitForText("sibling", "\n")
	siblingPID, err := strconv.Atoi(strings.TrimSpace(j.readFile("sibling")))
	if err != nil {
		t.Fatal(err)
	}
	sibling, err := unix.PidfdOpen(siblingPID, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = unix.PidfdSendSignal(sibling, unix.SIGKILL, nil, 0), unix.Close(sibling) }()
	_ = unix.PidfdSendSignal(sibling, unix.SIGSTOP, nil, 0)
	clustertest.WaitUntil(t, "the sibling is stopped", func() bool { return getProcessState(siblingPID) == "T" })

	session, _ := grantLock(daemon)
	confirmUnlock(session)
	j.expectExit(0, "")
	if state := getProcessState(siblingPID); state != "T" {
		t.Fatalf("the sibling is in state %s, expected T", state)
	}
}

// The job has its own group in the test's session, as under a job-control shell.
func TestFrontendDeathLeavesSuspendedCommandStopped(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newRunJob(t, daemon.SocketPath, "/a", "-c", writerScript)
	j.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	j.start()
	session, _ := grantLock(daemon)
	pids := j.waitForWriters()
	expireLease(session)
	j.expectNoWrites()
	clustertest.WaitUntil(t, "the frontend has printed the notice", func() bool { return j.readFile("stderr") != "" })
	_ = j.Process.Kill()
	j.expectExit(-1, "the command is stopped")
	j.expectNoWrites()
	for _, pid := range pids {
		if state := getProcessState(pid); !strings.ContainsAny(state, "TD") {
			t.Fatalf("process %d is in state %s, expected it to be stopped", pid, state)
		}
	}
	_ = session.Connection.Close()
	clustertest.WaitUntil(t, "the command is killed", func() bool { return getProcessState(pids[0]) == "Z" })
}

func TestCommandExitSparesStoppedProcessAfterShellExit(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newJob(t, daemon.SocketPath, "bash", "-c", `set -m
sh -c 'echo $$ > sibling; exec sleep 100' | "$LOFTLOCK" run /a -c "$0" &
until [ -e pids ]; do sleep 0.01; done`, writerScript).start()
	session, _ := grantLock(daemon)
	j.expectExit(0, "")
	j.waitForText("sibling", "\n")
	siblingPID, err := strconv.Atoi(strings.TrimSpace(j.readFile("sibling")))
	requireSuccess(t, err)
	sibling, err := os.FindProcess(siblingPID)
	requireSuccess(t, errors.Join(err, sibling.Signal(unix.SIGSTOP)))
	defer func() { _ = sibling.Kill() }()
	clustertest.WaitUntil(t, "the sibling is stopped", func() bool { return getProcessState(siblingPID) == "T" })
	session.ExpectSilence(time.Second)

	j.createFile("finish")
	confirmUnlock(session)
	session.ExpectClose()
	if state := getProcessState(siblingPID); state != "T" {
		t.Fatalf("the sibling is in state %s, expected T", state)
	}
}
