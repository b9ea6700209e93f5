package lockrun_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lab/testprocess"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// silenceDuration is how long a test watches for something that must not happen.
	silenceDuration = 200 * time.Millisecond

	// writerScript appends to the file "writes" from the command, from a child
	// and from an orphan in another session, until the file "finish" exists or
	// the directory is gone. Each records its PID.
	writerScript = `loop='echo $$ >> pids; while [ ! -e finish ] && echo x >> writes; do sleep 0.01; done'
sh -c "$loop" & (setsid sh -c "$loop" &); eval "$loop"`
	writerCount = 3
)

// job is a process that runs in its own session, in a temporary directory.
type job struct {
	*exec.Cmd
	t      *testing.T
	exited <-chan struct{}
}

// newJob returns a job whose standard output and error go to the files "stdout"
// and "stderr". It has the binary in $LOFTLOCK.
func newJob(t *testing.T, socketPath, program string, arguments ...string) *job {
	t.Helper()
	j := &job{Cmd: exec.Command(program, arguments...), t: t}
	j.Dir, j.SysProcAttr = t.TempDir(), &syscall.SysProcAttr{Setsid: true}
	j.Env = append(os.Environ(), "LOFTLOCK_SOCKET="+socketPath, "LOFTLOCK="+clustertest.BuildBinary(t), "SHELL=/bin/sh", "GORACE=atexit_sleep_ms=0")
	j.Stdout, j.Stderr = j.createFile("stdout"), j.createFile("stderr")
	return j
}

func newRunJob(t *testing.T, socketPath string, arguments ...string) *job {
	t.Helper()
	return newJob(t, socketPath, clustertest.BuildBinary(t), append([]string{"run"}, arguments...)...)
}

// killWatchdog kills the parent of supervisorPID.
func killWatchdog(t *testing.T, supervisorPID int) {
	t.Helper()
	stat, err := procfs.ReadStat(supervisorPID)
	requireSuccess(t, err)
	clustertest.WaitUntil(t, "the supervisor's parent is the watchdog", func() bool {
		name, _ := os.ReadFile("/proc/" + strconv.Itoa(stat.ParentPID) + "/comm")
		return string(name) == "run-watchdog\n"
	})
	requireSuccess(t, unix.Kill(stat.ParentPID, unix.SIGKILL))
	clustertest.WaitUntil(t, "the watchdog has exited", func() bool { return getProcessState(stat.ParentPID) == "Z" })
}

func (j *job) start() *job {
	j.t.Helper()
	j.t.Cleanup(func() {
		if j.t.Failed() {
			_, _ = fmt.Fprintf(j.t.Output(), "standard error of %q:\n%s\n", j.Args, j.readFile("stderr"))
		}
	})
	j.exited = testprocess.Start(j.t, j.Cmd)
	return j
}

func (j *job) createFile(name string) *os.File {
	j.t.Helper()
	file, err := os.Create(filepath.Join(j.Dir, name))
	if err != nil {
		j.t.Fatal(err)
	}
	j.t.Cleanup(func() { _ = file.Close() })
	return file
}

func (j *job) readFile(name string) string {
	content, _ := os.ReadFile(filepath.Join(j.Dir, name))
	return string(content)
}

func (j *job) waitForText(name, text string) {
	j.t.Helper()
	clustertest.WaitUntil(j.t, "file "+name+" contains "+text, func() bool { return strings.Contains(j.readFile(name), text) })
}

// expectExit waits for the job. expectedCode is -1 for a death by a signal.
func (j *job) expectExit(expectedCode int, expectedMessage string) {
	j.t.Helper()
	select {
	case <-j.exited:
	case <-time.After(clustertest.Timeout):
		j.t.Fatal("timeout while waiting until the job exits")
	}
	message := j.readFile("stderr")
	if j.ProcessState.ExitCode() != expectedCode || !strings.Contains(message, expectedMessage) || expectedMessage == "" && message != "" {
		j.t.Fatalf("%v with message %q; expected exit code %d and message %q", j.ProcessState, message, expectedCode, expectedMessage)
	}
}

// waitForWriters returns the PIDs of writerScript's processes once all run.
func (j *job) waitForWriters() (pids []int) {
	j.t.Helper()
	clustertest.WaitUntil(j.t, "the writers run", func() bool { return strings.Count(j.readFile("pids"), "\n") == writerCount })
	for field := range strings.FieldsSeq(j.readFile("pids")) {
		pid, _ := strconv.Atoi(field)
		pids = append(pids, pid)
	}
	return pids
}

func (j *job) expectNoWrites() {
	j.t.Helper()
	before := len(j.readFile("writes"))
	time.Sleep(silenceDuration)
	if after := len(j.readFile("writes")); after != before {
		j.t.Fatalf("the file of writes grew from %d to %d bytes", before, after)
	}
}

func (j *job) waitForWrites() {
	j.t.Helper()
	before := len(j.readFile("writes"))
	clustertest.WaitUntil(j.t, "the writers write", func() bool { return len(j.readFile("writes")) > before })
}

// getProcessState returns the state letter of pid; "Z" also if it does not exist.
func getProcessState(pid int) string {
	if stat, err := procfs.ReadStat(pid); err == nil {
		return string(stat.State)
	}
	return "Z"
}

func requireGone(t *testing.T, pids []int) {
	t.Helper()
	for _, pid := range pids {
		if state := getProcessState(pid); state != "Z" {
			t.Fatalf("process %d is in state %s, expected it to be gone", pid, state)
		}
	}
}

// grantLock accepts the job's connection and grants its request.
func grantLock(daemon *fakedaemon.Daemon) (*fakedaemon.Session, wire.Request) {
	session := daemon.AcceptWithLease(time.Hour)
	request := session.ExpectRequest(wire.RequestLock)
	grantNames(session, request)
	return session, request
}

// grantCounts maps each session of grantNames to its number of grants.
var grantCounts sync.Map

// grantNames grants request and, if that is for an absolute path, the following one for its name within the volume.
// The second grant has the higher sequence number, which the command must not get.
func grantNames(session *fakedaemon.Session, request wire.Request) {
	session.SendEvents(fakedaemon.NewGrant(request, wire.Grant{Handle: 1, Sequence: 77}))
	if request.Name[0] != '/' {
		return
	}
	expectedSuffix := "/path" + string(request.Name)
	next := session.ExpectRequest(wire.RequestLock)
	if !strings.HasSuffix(string(next.Name), expectedSuffix) || next.Modes != request.Modes || next.Flags != request.Flags {
		panic(fmt.Sprintf("request %+v follows %+v", next, request))
	}
	session.SendEvents(fakedaemon.NewGrant(next, wire.Grant{Handle: 2, Sequence: 78}))
	grantCounts.Store(session, 2)
}

// confirmUnlock confirms and returns the releases of all grants, which must come in reverse order.
func confirmUnlock(session *fakedaemon.Session) (unlocks []wire.Request) {
	stored, _ := grantCounts.LoadAndDelete(session)
	grantCount, _ := stored.(int)
	for handle := max(grantCount, 1); handle > 0; handle-- {
		unlock := session.ExpectRequest(wire.RequestUnlock)
		if int(unlock.Handle) != handle {
			panic(fmt.Sprintf("handle %d is released; expected %d", unlock.Handle, handle))
		}
		session.SendEvents(wire.Event{Type: wire.EventReleased, Handle: unlock.Handle})
		unlocks = append(unlocks, unlock)
	}
	return unlocks
}

// getPeerPID returns the process that a fence would kill.
func getPeerPID(t *testing.T, session *fakedaemon.Session) (pid int) {
	t.Helper()
	raw, err := session.Connection.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			if credentials, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				pid = int(credentials.Pid)
			}
		})
	}
	if pid <= 0 {
		t.Fatalf("peer PID is %d: %v", pid, err)
	}
	return pid
}

// startScript runs script under a granted lock of a scripted daemon.
func startScript(t *testing.T, script string) (*job, *fakedaemon.Session) {
	t.Helper()
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newRunJob(t, daemon.SocketPath, "/name", "-c", script).start()
	session, _ := grantLock(daemon)
	return j, session
}
