package test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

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

	notifications, err := net.ListenPacket("unixgram", fmt.Sprint("@loftlock-test-", rand.Uint64()))
	requireNoError(t, err)
	defer notifications.Close()
	requireNoError(t, notifications.SetDeadline(time.Now().Add(clustertest.Timeout)))
	waitForNotification := func(expected string) {
		t.Helper()
		for message := ""; !strings.Contains(message, expected); {
			buffer := make([]byte, 256)
			length, _, err := notifications.ReadFrom(buffer)
			requireNoError(t, err)
			message = string(buffer[:length])
		}
	}
	startCommand := func(arguments ...string) *exec.Cmd {
		command := exec.CommandContext(clustertest.NewContext(t), clustertest.BuildBinary(t), arguments...)
		command.Env, command.Stderr = append(os.Environ(), "NOTIFY_SOCKET="+notifications.LocalAddr().String()), t.Output()
		requireNoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The end of the context has killed it.
		return command
	}

	// The second round needs the first to have left, because the fence agent always fails.
	for range 2 {
		daemon := startCommand("serve", "--config", configPath)
		waitForNotification("READY=1")
		requireNoError(t, daemon.Process.Signal(syscall.SIGHUP))
		holder := startCommand("run", "--socket", socketPath, "name", "--", "sleep", "600")
		clustertest.WaitUntil(t, "the lock is held", func() bool {
			return strings.Contains(requireCommand(t, "locks", "--json", "--socket", socketPath, "name"), `"sequence"`)
		})
		requireNoError(t, daemon.Process.Signal(syscall.SIGTERM))
		waitForNotification("STOPPING=1")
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
