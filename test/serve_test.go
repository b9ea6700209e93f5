package test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// fakeSystemd starts commands and receives their sd_notify messages.
type fakeSystemd struct {
	t             *testing.T
	notifications net.PacketConn
}

func newFakeSystemd(t *testing.T) fakeSystemd {
	t.Helper()
	notifications, err := net.ListenPacket("unixgram", fmt.Sprint("@loftlock-test-", rand.Uint64()))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, notifications.Close()) })
	requireNoError(t, notifications.SetDeadline(time.Now().Add(clustertest.Timeout)))
	return fakeSystemd{t, notifications}
}

func (s fakeSystemd) waitForNotification(expected string) {
	s.t.Helper()
	for message := ""; !strings.Contains(message, expected); {
		buffer := make([]byte, 256)
		length, _, err := s.notifications.ReadFrom(buffer)
		requireNoError(s.t, err)
		message = string(buffer[:length])
	}
}

func (s fakeSystemd) startCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(clustertest.NewContext(s.t), clustertest.BuildBinary(s.t), arguments...)
	command.Env = append(os.Environ(), "NOTIFY_SOCKET="+s.notifications.LocalAddr().String())
	command.Stderr = s.t.Output()
	requireNoError(s.t, command.Start())
	s.t.Cleanup(func() { _ = command.Wait() }) // The end of the context has killed it.
	return command
}

// TestInitAndServe follows an operator from `init` to a daemon under systemd.
func TestInitAndServe(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.1:0", 1+rand.N(250), rand.N(250)))
	requireNoError(t, err)
	requireNoError(t, listener.Close())
	templatePath, clusterPath := filepath.Join(directory, "settings.toml"), filepath.Join(directory, "cluster")
	requireNoError(t, os.WriteFile(templatePath, fmt.Appendf(nil, "listen = %q\r\ndrain_timeout = \"100ms\"\r\n", listener.Addr()), 0o600))
	initArguments := []string{"init", "--dir", clusterPath, "--in-place", "--template", templatePath, "only=" + listener.Addr().String()}
	requireFailure(t, "no fence method", initArguments...)
	requireContains(t, requireCommand(t, append(initArguments, "--fence-agent", "false")...), "voter")
	requireFailure(t, "--memory-cap does not apply", "init", "--dir", clusterPath, "--add", "--memory-cap", "1GB", "second")
	configPath, socketPath := filepath.Join(clusterPath, "only", "loftlock.toml"), filepath.Join(clusterPath, "only", "loftlock.sock")
	requireCommand(t, "serve", "--check", "--config", configPath)
	requireFailure(t, "--all-stopped", "recover", "--config", configPath)

	systemd := newFakeSystemd(t)

	// The second round needs the first to have left, because the fence agent always fails.
	for range 2 {
		daemon := systemd.startCommand("serve", "--config", configPath)
		systemd.waitForNotification("READY=1")
		requireNoError(t, daemon.Process.Signal(syscall.SIGHUP))
		holder := systemd.startCommand("run", "--socket", socketPath, "name", "--", "sleep", "600")
		clustertest.WaitUntil(t, "the lock is held", func() bool {
			return strings.Contains(requireCommand(t, "locks", "--json", "--socket", socketPath, "name"), `"sequence"`)
		})
		requireNoError(t, daemon.Process.Signal(syscall.SIGTERM))
		systemd.waitForNotification("STOPPING=1")
		if holder.Wait() == nil {
			t.Error("`run` succeeded although its lock was lost")
		}
		requireNoError(t, daemon.Wait())
	}
}

func TestServeCheckFindsWhatTheHostLacks(t *testing.T) {
	t.Parallel()
	for key, template := range map[string]string{
		"socket.group":             "socket.group = 'no-such-group'\nfence.method = 'lease'",
		"fence.device.agent":       "fence = { method = 'agent', device = [{ agent = 'no-such-agent' }] }",
		"fence.post_fence_command": "fence = { method = 'lease', post_fence_command = ['no-such-command'] }",
	} {
		directory := t.TempDir()
		templatePath, clusterPath := filepath.Join(directory, "template.toml"), filepath.Join(directory, "cluster")
		requireNoError(t, os.WriteFile(templatePath, []byte(template), 0o600))
		requireCommand(t, "init", "--dir", clusterPath, "--template", templatePath, "only=127.0.0.1")
		requireFailure(t, key, "serve", "--check", "--config", filepath.Join(clusterPath, "only", "loftlock.toml"))
	}
}

func TestInitAsksForAQuorumFile(t *testing.T) {
	t.Parallel()
	const request = "No quorum file is set"
	if output := requireCommand(t, "init", "--dir", t.TempDir(), "--fence", "lease", "only"); !strings.Contains(output, request) {
		t.Errorf("init printed %q, expected %q in it", output, request)
	}
	directory := t.TempDir()
	output := requireCommand(t, "init", "--dir", directory, "--fence", "lease", "--quorum-file", "/mnt/show/quorum", "only")
	settings, err := os.ReadFile(filepath.Join(directory, "only", "loftlock.toml"))
	if err != nil || !strings.Contains(string(settings), `quorum_file = "/mnt/show/quorum"`) || strings.Contains(output, request) {
		t.Errorf("init printed %q and wrote %q, %v, expected quorum_file and no request for it", output, settings, err)
	}
	requireFailure(t, "is in data_directory", "init", "--dir", t.TempDir(), "--fence", "lease", "--quorum-file", "/var/lib/loftlock/quorum", "only")
}

func TestServeStartsWithoutQuorum(t *testing.T) {
	t.Parallel()
	directory, templatePath := filepath.Join(t.TempDir(), "cluster"), filepath.Join(t.TempDir(), "settings.toml")
	arguments := []string{"init", "--dir", directory, "--in-place", "--fence", "lease", "--template", templatePath}
	for _, name := range []string{"started", "silent1", "silent2"} {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.1:0", 1+rand.N(250), rand.N(250)))
		requireNoError(t, err)
		arguments = append(arguments, name+"="+listener.Addr().String())
		if name == "started" {
			requireNoError(t, os.WriteFile(templatePath, fmt.Appendf(nil, "listen = %q", listener.Addr()), 0o600))
			requireNoError(t, listener.Close())
		} else {
			defer listener.Close()
		}
	}
	requireCommand(t, arguments...)
	systemd := newFakeSystemd(t)
	daemon := systemd.startCommand("serve", "--config", filepath.Join(directory, "started", "loftlock.toml"))
	systemd.waitForNotification("READY=1")
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", daemon.Process.Pid))
	requireNoError(t, err)
	if os.Geteuid() == 0 && !regexp.MustCompile(`VmLck:\s+[1-9]`).Match(status) {
		t.Errorf("the daemon has locked no memory:\n%s", status)
	}
}

func TestInitRefusesSeveralVotersWithoutAQuorumFile(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "cluster")
	arguments := []string{"init", "--fence", "lease", "a", "b", "c", "--dir"}
	requireFailure(t, "--no-quorum-file", append(arguments, directory)...)
	if _, err := os.Stat(directory); err == nil {
		t.Error("the refused command has created its directory")
	}
	requireFailure(t, "contradicts", append(arguments, directory, "--no-quorum-file", "--quorum-file=/mnt/show/quorum")...)
	for _, flag := range []string{"--no-quorum-file", "--quorum-file=/mnt/show/quorum", "--voters=1", "--in-place"} {
		requireCommand(t, append(arguments, t.TempDir(), flag)...)
	}
}
