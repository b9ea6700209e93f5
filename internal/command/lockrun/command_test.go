package lockrun_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/command/lockrun"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/lab/ptytest"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestCommandGetsInputDescriptorsAndSequence(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newRunJob(t, daemon.SocketPath, "-xs", "--kind", "OPEN", "--lockspace", "show", "/a//./b", "--",
		"sh", "-c", `cat; echo "$LOFTLOCK_SEQUENCE$LOFTLOCK_SUPERVISOR $1"; echo extra >&3; exit 7`, "sh", "-n")
	j.Stdin, j.ExtraFiles = strings.NewReader("input "), []*os.File{j.createFile("extra")}
	j.start()
	session, request := grantLock(daemon)
	if string(request.Lockspace)+string(request.Name) != "show/a/b" || request.Modes != [3]resource.Mode{resource.NoMode, resource.NoMode, resource.PR} {
		t.Fatalf("request is %+v", request)
	}
	confirmUnlock(session)
	j.expectExit(7, "")
	if actual := j.readFile("stdout") + j.readFile("extra"); actual != "input 77 -n\nextra\n" {
		t.Fatalf("output is %q", actual)
	}
}

func TestCommandGetsCallersGOMAXPROCS(t *testing.T) {
	t.Parallel()
	for expected, assignments := range map[string][]string{"unset": nil, "": {"GOMAXPROCS="}, "7": {"GOMAXPROCS=7"}} {
		daemon := fakedaemon.Listen(t)
		j := newRunJob(t, daemon.SocketPath, "/a", "--", "sh", "-c", `printf %s "${GOMAXPROCS-unset}$LOFTLOCK_SUPERVISOR_GOMAXPROCS"`)
		j.Env = append(slices.DeleteFunc(j.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "GOMAXPROCS=") }), assignments...)
		j.start()
		session, _ := grantLock(daemon)
		confirmUnlock(session)
		j.expectExit(0, "")
		if actual := j.readFile("stdout"); actual != expected {
			t.Errorf("the command's GOMAXPROCS is %q; expected %q", actual, expected)
		}
	}
}

func TestBadInputIsRefusedWithFlockExitCodes(t *testing.T) {
	t.Parallel()
	socketPath := filepath.Join(t.TempDir(), "missing.sock")
	for expectedMessage, arguments := range map[string][]string{
		`unknown lock mode "XX"`:     {"--mode", "XX", "/a", "--", "true"},
		`unknown resource kind "x"`:  {"--kind", "x", "/a", "--", "true"},
		"name has 4097 bytes":        {strings.Repeat("a", 4097), "--", "true"},
		"name is empty":              {"", "--", "true"},
		"COMMAND is missing":         {"/a"},
		"cannot lock descriptor 9":   {"9"},
		"-u is not supported":        {"-u", "/a", "true"},
		`invalid timeout "-1"`:       {"-w", "-1", "/a", "--", "true"},
		"exit code 256 is outside":   {"-E", "256", "/a", "--", "true"},
		"unknown shorthand flag":     {"-q", "/a", "--", "true"},
		"-c needs NAME as the only ": {"-c", "true", "/a", "--", "true"},
	} {
		newRunJob(t, socketPath, arguments...).start().expectExit(lockrun.ExitUsage, expectedMessage)
	}
	newRunJob(t, socketPath, "/a", "--", "true").start().expectExit(lockrun.ExitNoDaemon, socketPath)
}

func TestProgramIsFoundAsByExecvp(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newRunJob(t, daemon.SocketPath, "/a", "--", "no-such-program").start()
	session, _ := grantLock(daemon)
	confirmUnlock(session)
	j.expectExit(lockrun.ExitExecFailure, `cannot execute "no-such-program"`)

	j = newRunJob(t, daemon.SocketPath, "--exact", "--", "-a", "--", "./script", "9")
	if err := os.WriteFile(filepath.Join(j.Dir, "script"), []byte("exit $1\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	j.start()
	session, _ = grantLock(daemon)
	confirmUnlock(session)
	j.expectExit(9, "")
}

func TestRefusalsWithoutWaiting(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	for _, testCase := range []struct {
		flag            string
		status          wire.Status
		expectedCode    int
		expectedMessage string
	}{
		{"-n", wire.StatusWouldBlock, 1, ""},
		{"-nE42", wire.StatusWouldBlock, 42, ""},
		{"-w0", wire.StatusMemoryLimit, lockrun.ExitMemoryLimit, "memory limit"},
		{"-n", wire.StatusUnavailable, lockrun.ExitLockError, "unavailable"},
	} {
		j := newRunJob(t, daemon.SocketPath, testCase.flag, "/a", "--", "false").start()
		session := daemon.AcceptWithLease(time.Hour)
		request := session.ExpectRequest(wire.RequestLock)
		if request.Flags != wire.FlagTry {
			t.Fatalf("%s: request flags are %d", testCase.flag, request.Flags)
		}
		session.SendEvents(fakedaemon.NewFailure(request, testCase.status))
		j.expectExit(testCase.expectedCode, testCase.expectedMessage)
	}
	j := newRunJob(t, daemon.SocketPath, "-n", "/a", "--", "true").start()
	daemon.AcceptWithLease(-time.Second)
	j.expectExit(1, "suspended")
}

func TestMemoryRefusalIsRetriedAfterHint(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newRunJob(t, daemon.SocketPath, "/a", "--", "true").start()
	session := daemon.AcceptWithLease(time.Hour)
	refusal := fakedaemon.NewFailure(session.ExpectRequest(wire.RequestLock), wire.StatusMemoryLimit)
	refusal.RetryMilliseconds = 200
	startTime := time.Now()
	session.SendEvents(refusal)
	grantNames(session, session.ExpectRequest(wire.RequestLock))
	if delay := time.Since(startTime); delay < 200*time.Millisecond {
		t.Fatalf("the retry came after %v", delay)
	}
	confirmUnlock(session)
	j.expectExit(0, "")
}

func TestTimeoutEndsWaitAlthoughDaemonIsFrozen(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newRunJob(t, daemon.SocketPath, "-w", "0.5", "-E", "9", "/a", "--", "true").start()
	session := daemon.AcceptWithLease(time.Hour)
	j.expectExit(9, "")
	session.ExpectClose()
}

func TestSignalEndsWaitForLock(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	for _, number := range []unix.Signal{unix.SIGTERM, unix.SIGKILL} {
		j := newRunJob(t, daemon.SocketPath, "/a", "--", "true").start()
		session := daemon.AcceptWithLease(time.Hour)
		session.ExpectRequest(wire.RequestLock)
		_ = j.Process.Signal(number)
		session.ExpectClose()
	}
}

func TestSignalsReachCommand(t *testing.T) {
	j, session := startScript(t, `trap 'echo usr1' USR1; echo ready; while :; do sleep 0.01; done`)
	j.waitForText("stdout", "ready")
	_ = j.Process.Signal(unix.SIGUSR1)
	j.waitForText("stdout", "usr1")
	_ = j.Process.Signal(unix.SIGTERM)
	confirmUnlock(session)
	j.expectExit(128+int(unix.SIGTERM), "")
}

func TestIgnoredHangupStaysIgnored(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newJob(t, daemon.SocketPath, "sh", "-c", `trap '' HUP; exec "$LOFTLOCK" run /a -c 'kill -HUP $$; exit 5'`).start()
	session, _ := grantLock(daemon)
	confirmUnlock(session)
	j.expectExit(5, "")
}

func TestCommandReadsTerminalAndGetsOneInterrupt(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	keyboard, terminal := ptytest.Open(t)
	j := newRunJob(t, daemon.SocketPath, "/a", "-c", `trap 'echo interrupt' INT; read -r line; echo "$line"; until read -r line; do :; done`)
	j.Stdin, j.SysProcAttr.Setctty = terminal, true
	j.start()
	session, _ := grantLock(daemon)
	_, _ = keyboard.WriteString("typed\n")
	j.waitForText("stdout", "typed")
	_, _ = keyboard.WriteString("\x03")
	j.waitForText("stdout", "interrupt")
	_ = syscall.Kill(getPeerPID(t, session), syscall.SIGINT) // The terminal does so until the supervisor has left the group.
	session.ExpectSilence(silenceDuration)
	_, _ = keyboard.WriteString("done\n")
	confirmUnlock(session)
	j.expectExit(0, "")
	if actual := j.readFile("stdout"); actual != "typed\ninterrupt\n" {
		t.Fatalf("output is %q", actual)
	}
}
