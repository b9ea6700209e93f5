package lockrun_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestCommandCannotGainPrivilegesUnderLeaseFencing(t *testing.T) {
	t.Parallel()
	if status, _ := os.ReadFile("/proc/self/status"); !strings.Contains(string(status), "NoNewPrivs:\t0") {
		t.Skip("the test has inherited no_new_privs")
	}
	for method, expected := range map[string]string{"lease": "NoNewPrivs:\t1\n", "agent": "NoNewPrivs:\t0\n"} {
		cluster := clustertest.Start(t, localcluster.Options{NodeCount: 1, FenceMethod: method})
		j := newRunJob(t, cluster.GetSocketPath(1), "--exact", "name", "grep", "NoNewPrivs", "/proc/self/status")
		if os.Geteuid() == 0 { // The other user cannot enter the directories of the program and the socket.
			program, err := os.Open(j.Path)
			requireSuccess(t, err)
			defer program.Close()
			socketPath := filepath.Join(j.Dir, "socket")
			requireSuccess(t, errors.Join(os.Chmod(filepath.Dir(j.Dir), 0o711), os.Chmod(j.Dir, 0o711),
				os.Link(cluster.GetSocketPath(1), socketPath), os.Chmod(socketPath, 0o666)))
			j.Path, j.ExtraFiles, j.Env = "/proc/self/fd/3", []*os.File{program}, append(j.Env, "LOFTLOCK_SOCKET="+socketPath)
			j.SysProcAttr.Credential = &syscall.Credential{Uid: 4321, Gid: 4321}
		}
		j.start().expectExit(0, "")
		if actual := j.readFile("stdout"); actual != expected {
			t.Errorf("under %s fencing the command has %q, expected %q", method, actual, expected)
		}
	}
}

func TestDescendantsEndWithRunInItsOwnPIDNamespace(t *testing.T) {
	t.Parallel()
	isolate := []string{"--pid", "--fork", "--mount-proc", "--kill-child"}
	if err := exec.CommandContext(t.Context(), "unshare", append(isolate, "true")...).Run(); err != nil {
		t.Skipf("needs a PID namespace: %v", err)
	}
	daemon := fakedaemon.Listen(t)
	j := newJob(t, daemon.SocketPath, "unshare", append(isolate, clustertest.BuildBinary(t), "run", "/name", "sh", "-c", writerScript)...).start()
	session, _ := grantLock(daemon)
	j.waitForWriters()
	requireSuccess(t, j.Process.Kill())
	session.ExpectClose() // Each writer has the connection.
	j.expectNoWrites()
}
