package test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The load of runSharedTests shows that bad input disturbs no other lock.
func TestBadInput(t *testing.T) {
	runSharedTests(t, localcluster.Options{}, map[string]func(*testCluster, loftlock.Resource){
		"ClientArguments":      checkClientArguments,
		"CommandArguments":     checkCommandArguments,
		"Configuration":        checkConfiguration,
		"MalformedFrames":      checkMalformedFrames,
		"InvalidRequests":      checkInvalidRequests,
		"AnotherClientsHandle": checkAnotherClientsHandle,
		"ClientThatNeverReads": checkClientThatNeverReads,
	})
}

// rawClient speaks the client protocol without the checks of the client library.
type rawClient struct {
	net.Conn
	t     *testing.T
	input []byte
	token uint64 // of the welcome, once readAnswer has skipped that
}

var helloFrame = (&wire.Request{Type: wire.RequestHello, MinVersion: wire.MinClientVersion, MaxVersion: wire.MaxClientVersion}).Append(nil)

// dialRaw connects to node 1 and sends frames.
func (c *testCluster) dialRaw(frames ...[]byte) *rawClient {
	c.t.Helper()
	connection, err := unixsocket.Dial(c.newContext(), c.GetSocketPath(1))
	c.require(err)
	c.t.Cleanup(func() { _ = connection.Close() })
	c.require(connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
	_, err = connection.Write(bytes.Join(frames, nil))
	c.require(err)
	return &rawClient{Conn: connection, t: c.t}
}

// readAnswer returns the next event that is not about the connection's setup or lease.
func (r *rawClient) readAnswer() (event wire.Event) {
	r.t.Helper()
	for event.Type == 0 || event.Type == wire.EventWelcome || event.Type == wire.EventLease {
		body, rest, err := wire.SplitFrame(r.input, wire.MaxEventFrameLength)
		requireNoError(r.t, err)
		if r.input = rest; body != nil {
			requireNoError(r.t, event.Decode(body))
			r.token = max(r.token, event.Token)
			continue
		}
		buffer := make([]byte, 4096)
		length, err := r.Read(buffer)
		requireNoError(r.t, err)
		r.input = append(r.input, buffer[:length]...)
	}
	return event
}

// requireFatal checks that the daemon gives a reason and closes the connection.
func (r *rawClient) requireFatal(description string) {
	r.t.Helper()
	if event := r.readAnswer(); event.Type != wire.EventFatal || len(event.Payload) == 0 {
		r.t.Fatalf("%s: answer = %+v, expected a fatal error with a reason", description, event)
	}
	if _, err := io.Copy(io.Discard, r); errors.Is(err, os.ErrDeadlineExceeded) {
		r.t.Fatalf("%s: the connection stayed open", description)
	}
}

func encodeLockRequest(id uint32, name string, mode resource.Mode) []byte {
	return (&wire.Request{
		Type: wire.RequestLock, ID: id, Lockspace: []byte("default"), Name: []byte(name),
		Modes: [...]resource.Mode{resource.NoMode, mode, resource.NoMode},
	}).Append(nil)
}

func checkClientArguments(c *testCluster, target loftlock.Resource) {
	client := c.dial(1)
	for _, invalid := range []loftlock.Resource{
		{},
		{Name: strings.Repeat("x", loftlock.MaxNameLength+1)},
		{Name: "x", Lockspace: strings.Repeat("x", loftlock.MaxLockspaceLength+1)},
		{Name: "x", Kind: 3},
	} {
		_, err := client.Lock(c.newContext(), invalid, loftlock.EX)
		requireErrorIs(c.t, err, loftlock.ErrInvalid)
	}
	_, err := client.Lock(c.newContext(), target, loftlock.EX+1)
	requireErrorIs(c.t, err, loftlock.ErrInvalid)
	_, err = client.Lock(c.newContext(), target, loftlock.EX)
	c.require(err)
}

// requireFailure checks that a command fails with a message that contains expected.
func requireFailure(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	if output, exitCode := runCommand(t, arguments...); exitCode == 0 || !strings.Contains(output, expected) {
		t.Errorf("loftlock %.200s: exit code %d and output %.300q, expected a failure that names %q", strings.Join(arguments, " "), exitCode, output, expected)
	}
}

func checkCommandArguments(c *testCluster, target loftlock.Resource) {
	socketFlag, missingPath := "--socket="+c.GetSocketPath(1), filepath.Join(c.t.TempDir(), "missing.sock")
	requireFailure(c.t, `"XX"`, "run", socketFlag, "--mode", "XX", target.Name, "--", "true")
	requireFailure(c.t, `"size"`, "locks", socketFlag, "--kind", "size", target.Name)
	requireFailure(c.t, "4096", "locks", socketFlag, strings.Repeat("x", loftlock.MaxNameLength+1))
	requireFailure(c.t, missingPath, "status", "--socket", missingPath)
}

func checkConfiguration(c *testCluster, _ loftlock.Resource) {
	content, err := os.ReadFile(c.GetConfigPath(1))
	c.require(err)
	path := filepath.Join(filepath.Dir(c.GetConfigPath(1)), "changed.toml")
	for expected, changed := range map[string]string{
		"memory_capp":  "memory_capp = 1\n" + string(content),
		"fence method": strings.Replace(string(content), `method = "agent"`, "", 1),
		// The unchanged file names the data directory of a running daemon.
		c.GetDataDirectory(1): string(content),
	} {
		c.require(os.WriteFile(path, []byte(changed), 0o600))
		requireFailure(c.t, expected, "serve", "--config", path)
	}
}

func checkMalformedFrames(c *testCluster, target loftlock.Resource) {
	for description, frames := range map[string][][]byte{
		"text":             {[]byte("GET / HTTP/1.1\r\n\r\n")},
		"no hello":         {encodeLockRequest(1, target.Name, resource.EX)},
		"unknown version":  {(&wire.Request{Type: wire.RequestHello, MinVersion: 999, MaxVersion: 999}).Append(nil)},
		"empty frame":      {helloFrame, {0, 0, 0, 0}},
		"oversized frame":  {helloFrame, {0xff, 0xff, 0xff, 0xff}},
		"unknown type":     {helloFrame, {1, 0, 0, 0, 0xee}},
		"truncated fields": {helloFrame, {2, 0, 0, 0, byte(wire.RequestLock), 1}},
	} {
		c.dialRaw(frames...).requireFatal(description)
	}
	// The daemon releases the locks of a connection that it closes.
	client := c.dialRaw(helloFrame, encodeLockRequest(1, target.Name, resource.EX))
	client.readAnswer()
	next := c.enqueue(2, target, loftlock.EX)
	_, err := client.Write([]byte{0, 0, 0, 0})
	c.require(err)
	next.waitForGrant()
}

func checkInvalidRequests(c *testCluster, target loftlock.Resource) {
	for description, frame := range map[string][]byte{
		"unknown mode":    encodeLockRequest(1, target.Name, resource.EX+1),
		"no mode":         encodeLockRequest(1, target.Name, resource.NoMode),
		"empty name":      encodeLockRequest(1, "", resource.EX),
		"oversized name":  encodeLockRequest(1, strings.Repeat("x", loftlock.MaxNameLength+1), resource.EX),
		"invalid JSON":    (&wire.Request{Type: wire.RequestAdmin, ID: 1, Payload: []byte("{")}).Append(nil),
		"unknown command": (&wire.Request{Type: wire.RequestAdmin, ID: 1, Payload: []byte(`{"command":"x"}`)}).Append(nil),
	} {
		if event := c.dialRaw(helloFrame, frame).readAnswer(); event.Status != wire.StatusInvalid || len(event.Payload) == 0 {
			c.t.Errorf("%s: answer = %+v, expected StatusInvalid with a reason", description, event)
		}
	}
}

func checkAnotherClientsHandle(c *testCluster, target loftlock.Resource) {
	grant := c.dialRaw(helloFrame, encodeLockRequest(1, target.Name, resource.PW)).readAnswer()
	if grant.Type != wire.EventGranted {
		c.t.Fatalf("answer = %+v, expected a grant", grant)
	}
	handle := grant.Grants[0].Handle
	for description, request := range map[string]wire.Request{
		"unlock":         {Type: wire.RequestUnlock, Handle: handle},
		"downgrade":      {Type: wire.RequestDowngrade, Handle: handle, Mode: resource.NL},
		"convert":        {Type: wire.RequestConvert, ID: 1, Handle: handle, Mode: resource.EX},
		"unknown handle": {Type: wire.RequestUnlock, Handle: ^uint32(0)},
	} {
		c.dialRaw(helloFrame, request.Append(nil)).requireFatal(description)
	}
	if dump := c.getLocks(2, target); len(dump.Granted) != 1 || dump.Granted[0].Mode != loftlock.PW {
		c.t.Errorf("dump = %+v, expected the unchanged PW lock", dump)
	}
}

func checkClientThatNeverReads(c *testCluster, target loftlock.Resource) {
	client := c.dialRaw(helloFrame, encodeLockRequest(0, target.Name, resource.EX))
	c.waitUntilEntryCounts(1, target, 1, 0)
	// Each request is invalid, so its answer is its only cost.
	var batch []byte
	for index := range 1000 {
		batch = append(batch, encodeLockRequest(uint32(index+1), "", resource.EX)...)
	}
	var err error
	for sentBytes := int64(0); err == nil; sentBytes += int64(len(batch)) {
		if sentBytes > c.GetMemoryCap(1) {
			c.t.Fatalf("the daemon read %d bytes from a client that reads nothing", sentBytes)
		}
		c.require(client.SetWriteDeadline(time.Now().Add(observationTime)))
		_, err = client.Write(batch)
	}
	requireErrorIs(c.t, err, os.ErrDeadlineExceeded)
	c.requireBlocked(1, target) // The client is stalled and not disconnected.
	c.require(client.Close())
	c.lock(1, target, loftlock.EX)
}

func TestConnectionLimit(t *testing.T) {
	const maxConnectionCount = 4
	c := startCluster(t, localcluster.Options{NodeCount: 1, Settings: map[string]any{"socket.max_connections": maxConnectionCount}})
	var clients []*loftlock.Client
	dial := func() bool {
		client, err := loftlock.Dial(c.newContext(), c.GetSocketPath(1))
		if err == nil {
			clients = append(clients, client)
			t.Cleanup(func() { _ = client.Close() })
		}
		return err == nil
	}
	for range maxConnectionCount {
		c.waitUntil("a connection within the limit is accepted", dial)
	}
	_, err := loftlock.Dial(c.newContext(), c.GetSocketPath(1))
	requireContains(t, fmt.Sprint(err), "max_connections")
	c.require(clients[0].Close())
	c.waitUntil("a connection is accepted again", dial)
}
