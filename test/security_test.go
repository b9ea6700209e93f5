package test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestPeerWithoutTheKeyIsRefused(t *testing.T) {
	otherKeyPath := filepath.Join(t.TempDir(), "other.key")
	requireNoError(t, config.NewKey().Write(otherKeyPath))
	c := startCluster(t, localcluster.Options{NodeCount: 4, SpareNodeCount: 1, NodeSettings: map[int]map[string]any{4: {"key_file": otherKeyPath}}})
	load := c.startLoad()

	for description, wrap := range map[string]func(net.Conn) net.Conn{
		"without TLS": func(connection net.Conn) net.Conn { return connection },
		"without a certificate": func(connection net.Conn) net.Conn {
			return tls.Client(connection, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // This client has no key to verify with.
		},
	} {
		socket, err := net.Dial("tcp", c.GetListenAddress(1))
		c.require(err)
		c.require(socket.SetDeadline(time.Now().Add(clustertest.Timeout)))
		connection := wrap(socket)
		_, _ = io.WriteString(connection, "GET / HTTP/1.1\r\n\r\n") // The daemon may already have refused.
		if answer, err := io.ReadAll(connection); len(answer) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a peer %s read %q with error %v, expected a closed connection", description, answer, err)
		}
		c.require(socket.Close())
	}

	c.require(c.StartNode(4))
	c.waitUntil("node 4 names the key as the cause", func() bool {
		status, err := c.GetNodeStatus(c.newContext(), 4)
		return err == nil && strings.Contains(status.Error, "key")
	})
	ctx, cancel := context.WithTimeout(c.newContext(), observationTime)
	defer cancel()
	requireErrorIs(t, c.WaitUntilServing(ctx, 4), context.DeadlineExceeded)
	c.require(c.KillNode(4))
	c.waitUntilMembers(1, 2, 3)
	load.check(4)
}

func TestSocketAccessAndOperatorCommands(t *testing.T) {
	requireRoot(t)
	const userID, otherGroupID, clientGroupID, operatorGroupID = 60001, 60002, 60003, 60004
	directory := t.TempDir()
	requireNoError(t, errors.Join(os.Chmod(directory, 0o755), os.Chmod(filepath.Dir(directory), 0o755)))
	c := startCluster(t, localcluster.Options{Directory: directory, NodeCount: 1, Settings: map[string]any{
		"socket.group": fmt.Sprint(clientGroupID), "socket.operator_group": fmt.Sprint(operatorGroupID),
	}})
	for _, test := range []struct {
		groupIDs  []uint32
		command   string
		isAllowed bool
	}{
		{nil, "status", false},
		{[]uint32{clientGroupID}, "status", true},
		{[]uint32{clientGroupID}, "run /name -- true", true},
		{[]uint32{clientGroupID}, "remaster pause", false},
		{[]uint32{clientGroupID}, "fence node 1", false},
		{[]uint32{clientGroupID}, "fence ack 1", false},
		{[]uint32{clientGroupID}, "drain", false},
		{[]uint32{clientGroupID, operatorGroupID}, "remaster pause", true},
	} {
		command := exec.CommandContext(c.newContext(), c.GetBinary(), strings.Fields(test.command)...)
		command.Env = append(os.Environ(), loftlock.SocketVariable+"="+c.GetSocketPath(1))
		command.Dir = directory
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: otherGroupID, Groups: test.groupIDs}}
		output, exitCode := runProcess(t, command)
		if isDenied := exitCode != 0 && strings.Contains(output, "permission denied"); test.isAllowed && exitCode != 0 || !test.isAllowed && !isDenied {
			t.Errorf("%q with groups %v: exit code %d and output %q, expected allowed = %v", test.command, test.groupIDs, exitCode, output, test.isAllowed)
		}
	}
}

func TestSecretsStayOutOfLogsStatusAndArguments(t *testing.T) {
	const password = "correct-horse-battery"
	recordPath := filepath.Join(t.TempDir(), "arguments")
	// The agent records its arguments and environment, prints its input and fails.
	agent := writeScript(t, `{ echo "$@"; env; } > "$1"; cat; exit 1`)
	device := map[string]any{"agent": agent, "arguments": []string{recordPath}, "parameters": map[string]string{"passwd": password}}
	c := startCluster(t, localcluster.Options{Settings: map[string]any{"fence.device": []any{device}, "log.level": "debug"}})
	c.failHolder()
	c.waitForFence(1, 3, func(fence loftlock.FenceStatus) bool { return strings.Contains(fence.LastError, "passwd=") })

	key, err := os.ReadFile(c.GetKeyPath())
	c.require(err)
	texts := map[string]string{"status": requireCommand(t, "status", "--json", "--socket", c.GetSocketPath(1))}
	for _, path := range []string{recordPath, c.GetLogPath(1), c.GetLogPath(2), c.GetLogPath(3), fmt.Sprintf("/proc/%d/cmdline", c.GetPID(1))} {
		content, err := os.ReadFile(path)
		c.require(err)
		texts[path] = string(content)
	}
	for source, text := range texts {
		if strings.Contains(text, password) || strings.Contains(text, strings.TrimSpace(string(key))) {
			t.Errorf("%s contains a secret", source)
		}
	}
}
