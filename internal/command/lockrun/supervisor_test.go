package lockrun_test

import (
	"io"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/command/lockrun"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// expireLease lets a short lease run out and returns at its deadline.
func expireLease(session *fakedaemon.Session) {
	time.Sleep(session.SetLease(time.Second) - boottime.Now())
}

func TestDescendantsStopBeforeDeadlineAndContinueOnRenewal(t *testing.T) {
	j, session := startScript(t, writerScript)
	pids := j.waitForWriters()
	expireLease(session)
	j.expectNoWrites()

	// A process that someone else continues is stopped again. A shell that waits
	// in vfork for its stopped child is in state D.
	_ = unix.Kill(pids[0], unix.SIGCONT)
	clustertest.WaitUntil(t, "the process is stopped again", func() bool { return strings.ContainsAny(getProcessState(pids[0]), "TD") })

	session.SetLease(time.Hour)
	j.waitForWrites()
	j.createFile("finish")
	confirmUnlock(session)
	requireGone(t, pids)
	j.expectExit(0, "the command continues")
}

func TestCommandDoesNotStartOnExpiringLease(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newRunJob(t, daemon.SocketPath, "/a", "-c", "echo x >> writes").start()
	session := daemon.AcceptWithLease(time.Hour)
	request := session.ExpectRequest(wire.RequestLock)
	session.SetLease(40 * time.Millisecond)
	grantNames(session, request)
	j.expectNoWrites()
	session.SetLease(time.Hour)
	confirmUnlock(session)
	j.expectExit(0, "")
}

func TestLossKillsDescendants(t *testing.T) {
	j, session := startScript(t, "trap '' TERM HUP INT;"+writerScript)
	pids := j.waitForWriters()
	_ = session.Connection.Close()
	j.expectExit(lockrun.ExitLockLost, "lock lost")
	requireGone(t, pids)
}

func TestLossKillsDescendantsThatKeepForking(t *testing.T) {
	j, session := startScript(t, `echo '[ -e stdout ] && echo x >> writes && { setsid sh ./chain & }' > chain; sh ./chain; sleep 100`)
	j.waitForWrites()
	j.waitForWrites()
	_ = session.Connection.Close()
	j.expectExit(lockrun.ExitLockLost, "lock lost")
	j.expectNoWrites()
}

func TestSupervisorCoversDescendantsOfKilledFrontend(t *testing.T) {
	j, session := startScript(t, writerScript)
	pids := j.waitForWriters()
	_ = unix.Kill(-j.Process.Pid, unix.SIGKILL) // The whole job dies, except for the orphan in another session.
	j.expectExit(-1, "")
	session.ExpectSilence(silenceDuration)
	j.waitForWrites()
	expireLease(session)
	j.expectNoWrites()
	session.SetLease(time.Hour)
	j.waitForWrites()
	j.createFile("finish")
	confirmUnlock(session)
	requireGone(t, pids)
}

func TestSupervisorCoversDescendantsOfStoppedFrontend(t *testing.T) {
	j, session := startScript(t, writerScript)
	j.waitForWriters()
	_ = unix.Kill(-j.Process.Pid, unix.SIGSTOP)
	expireLease(session)
	j.expectNoWrites()
	_ = session.Connection.Close()
	_ = j.Process.Signal(unix.SIGCONT)
	j.expectExit(lockrun.ExitLockLost, "lock lost")
}

func TestFrontendKeepsLockUntilItHasKilledDescendantsOfKilledSupervisor(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	// The first sleep becomes the frontend's child, but is no descendant of the command.
	j := newJob(t, daemon.SocketPath, "sh", "-c", `sleep 100 & echo $! > unrelated; exec "$LOFTLOCK" run /a -c "$0"`, writerScript).start()
	session, _ := grantLock(daemon)
	pids := j.waitForWriters()
	unrelatedPID, err := strconv.Atoi(strings.TrimSpace(j.readFile("unrelated")))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Kill(unrelatedPID, unix.SIGKILL) }()

	killWatchdog(t, getPeerPID(t, session))
	_ = unix.Kill(getPeerPID(t, session), unix.SIGKILL)
	session.ExpectClose()
	requireGone(t, pids)
	j.expectExit(lockrun.ExitLockLost, "the supervisor process was killed")
	if state := getProcessState(unrelatedPID); state != "S" {
		t.Fatalf("the unrelated process is in state %s", state)
	}
}

func TestInheritedSocketKeepsLockIfFrontendAndSupervisorAreKilled(t *testing.T) {
	j, session := startScript(t, writerScript)
	j.waitForWriters()
	supervisorPID := getPeerPID(t, session)
	_ = j.Process.Kill()
	j.expectExit(-1, "")
	killWatchdog(t, supervisorPID)
	_ = unix.Kill(supervisorPID, unix.SIGKILL)
	session.ExpectSilence(silenceDuration)
	j.createFile("finish")
	session.ExpectClose()
}

func TestBackgroundDescendantKeepsLockButNotOutput(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newRunJob(t, daemon.SocketPath, "/a", "-c", "("+writerScript+") >/dev/null 2>&1 & echo started; exit 3")
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	j.Stdout = writer
	j.start()
	_ = writer.Close()
	session, _ := grantLock(daemon)
	j.expectExit(3, "")
	_ = reader.SetReadDeadline(time.Now().Add(fakedaemon.Timeout))
	if output, err := io.ReadAll(reader); err != nil || string(output) != "started\n" {
		t.Fatalf("output is %q, error %v", output, err)
	}
	pids := j.waitForWriters()
	session.ExpectSilence(silenceDuration)
	j.createFile("finish")
	confirmUnlock(session)
	requireGone(t, pids)
}

func TestTerminationDuringSuspensionKillsDescendants(t *testing.T) {
	j, session := startScript(t, writerScript)
	pids := j.waitForWriters()
	expireLease(session)
	_ = j.Process.Signal(unix.SIGTERM)
	j.expectNoWrites()
	j.expectExit(128+int(unix.SIGTERM), "the command is stopped")
	requireGone(t, pids)
}
