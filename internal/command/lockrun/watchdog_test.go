package lockrun_test

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/command/lockrun"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestDescendantsDieWithSupervisorAfterCommandExit(t *testing.T) {
	j, session := startScript(t, "("+writerScript+") & exit 3")
	pids := j.waitForWriters()
	j.expectExit(3, "")
	requireSuccess(t, unix.Kill(getPeerPID(t, session), unix.SIGKILL))
	session.ExpectClose()
	requireGone(t, pids)
}

func TestWatchdogReportsKilledSupervisor(t *testing.T) {
	j, session := startScript(t, writerScript)
	pids := j.waitForWriters()
	requireSuccess(t, unix.Kill(getPeerPID(t, session), unix.SIGKILL))
	session.ExpectClose()
	requireGone(t, pids)
	j.expectExit(lockrun.ExitLockLost, "the supervisor process was killed")
}

func TestCommandThatIsKilledWithoutLeaseHasLostLock(t *testing.T) {
	j, session := startScript(t, "echo $$; exec sleep 100")
	j.waitForText("stdout", "\n")
	pid, err := strconv.Atoi(strings.TrimSpace(j.readFile("stdout")))
	requireSuccess(t, err)
	expireLease(session)
	requireSuccess(t, unix.Kill(pid, unix.SIGKILL))
	j.expectExit(lockrun.ExitLockLost, "lock lost")
}

func TestStoppedSupervisorStillEnforcesLease(t *testing.T) {
	j, session := startScript(t, writerScript)
	j.waitForWriters()
	supervisorPID := getPeerPID(t, session)
	clustertest.WaitUntil(t, "the supervisor has left the job's group", func() bool {
		groupID, _ := unix.Getpgid(supervisorPID)
		return groupID == supervisorPID
	})
	requireSuccess(t, unix.Kill(supervisorPID, unix.SIGSTOP))
	defer func() { _ = unix.Kill(supervisorPID, unix.SIGCONT) }()
	expireLease(session)
	j.expectNoWrites()
}

// tracedWriterProgram has 256 threads that append to the file "writes". Its parent traces each and never waits.
const tracedWriterProgram = `
import ctypes, os, threading, time
def append_lines():
    while os.write(output, b"x"):
        time.sleep(0.05)
output = os.open("writes", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
if (pid := os.fork()) == 0:
    for _ in range(256):
        threading.Thread(target=append_lines, daemon=True).start()
else:
    while len(threads := os.listdir(f"/proc/{pid}/task")) <= 256:
        time.sleep(0.01)
    PTRACE_SEIZE = 0x4206
    is_denied = any(ctypes.CDLL(None).ptrace(PTRACE_SEIZE, int(thread), None, None) for thread in threads)
    print("ptrace denied" if is_denied else "ptrace succeeded", flush=True)
time.sleep(200)`

func TestTracedThreadsStop(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	j, session := startScript(t, "exec python3 -c '"+tracedWriterProgram+"'")
	if j.waitForText("stdout", "ptrace"); j.readFile("stdout") == "ptrace denied\n" {
		t.Skip("cannot trace a child")
	}
	j.waitForWrites()
	expireLease(session)
	j.expectNoWrites()
	requireSuccess(t, session.Connection.Close())
	j.expectExit(lockrun.ExitLockLost, "lock lost")
}

func TestHiddenCommandStops(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	// A process that has executed a file without read permission is hidden even from its own user.
	const script = `mount -t proc -o hidepid=2,gid=1 proc /proc && install -m 111 /bin/sh hidden-sh &&
exec setpriv --bounding-set=-all "$LOFTLOCK" run /a ./hidden-sh -c "$0"`
	j := newJob(t, daemon.SocketPath, "unshare", "--mount", "sh", "-c", script,
		`loop='while [ ! -e finish ] && echo x >> writes; do sleep 0.01; done'; sh -c "$loop" & eval "$loop"`).start()
	defer j.createFile("finish")
	session, _ := grantLock(daemon)
	j.waitForWrites()
	expireLease(session)
	j.expectNoWrites()
	requireSuccess(t, session.Connection.Close())
	j.expectExit(lockrun.ExitLockLost, "lock lost")
}

func TestProcfsOfOtherNamespaceIsRefused(t *testing.T) {
	t.Parallel()
	arguments := []string{"--map-root-user", "--pid", "--fork"}
	if output, err := exec.Command("unshare", append(arguments, "true")...).CombinedOutput(); err != nil {
		t.Skipf("cannot create a PID namespace: %v: %s", err, output)
	}
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 1})
	j := newJob(t, cluster.GetSocketPath(1), "unshare", append(arguments, cluster.GetBinary(), "run", "name", "true")...)
	j.start().expectExit(lockrun.ExitSystemError, "another PID namespace")
}
