package pathlock_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestOtherUserFindsHardLinksWithoutReadingNames(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	f := newFixture(t, clustertest.Start(t, localcluster.Options{NodeCount: 2}))
	// The user cannot enter the directories of the program and the socket.
	program, err := os.ReadFile(f.binaryPath)
	f.requireSuccess(err, os.Chmod(filepath.Dir(f.root), 0o711), os.Chmod(f.root, 0o755), os.Chmod(f.socketPath, 0o666),
		os.Link(f.socketPath, "socket"), os.Mkdir("private", 0o700))
	syscall.ForkLock.RLock() // A child that inherits the open file would cause ETXTBSY.
	err = os.WriteFile("program", program, 0o755)
	syscall.ForkLock.RUnlock()
	f.requireSuccess(err)
	expectExitCode := func(expected int, arguments ...string) {
		t.Helper()
		command := exec.CommandContext(f.ctx, f.root+"/program", arguments...)
		command.Env = append(os.Environ(), loftlock.SocketVariable+"="+f.root+"/socket")
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 4321, Gid: 4321}}
		output, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() != expected || strings.Contains(string(output), "secret") {
			t.Errorf("%q: error %v with output %q, expected status %d and no secret name", arguments, err, output, expected)
		}
	}

	f.holdPath("a/v2/secret", loftlock.EX)
	f.requireSuccess(createFile("a/v2/secret"), os.Link("a/v2/secret", "b/link"), os.Link("b/comp", "b/unrelated"))
	expectExitCode(0, "locks", "--node=1")
	expectExitCode(0, "locks", "--directory=a")
	expectExitCode(conflictExitCode, "run", "-n", "-E9", "b/link", "true")
	expectExitCode(0, "run", "-n", "-E9", "b/unrelated", "true")

	holder := f.holdPath("private/secret", loftlock.EX)
	f.requireSuccess(createFile("private/secret"), os.Link("private/secret", "b/second"))
	expectExitCode(conflictExitCode, "run", "-n", "-E9", "b/second", "true")
	expectExitCode(conflictExitCode, "run", "-w0.3", "-E9", "b/second", "true")
	f.requireSuccess(holder.Unlock(f.ctx))
	expectExitCode(0, "run", "-n", "-E9", "b/second", "true")
}
