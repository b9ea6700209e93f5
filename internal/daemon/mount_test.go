package daemon

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// testMount plays a mount whose source does not report unfinished requests.
type testMount struct {
	*testClient // takes the I/O locks
	socket      *net.UnixConn
	changes     *mountlink.ChangeCounter
}

func connectMount(t *testing.T, node *Daemon) *testMount {
	t.Helper()
	connected := dialMount(t, node)
	connected.expectEvent(wire.EventWelcome)
	return connected
}

// dialMount is connectMount without the wait for the welcome.
func dialMount(t *testing.T, node *Daemon) *testMount {
	t.Helper()
	socket, err := unixsocket.Dial(t.Context(), node.config.Socket.Path+mountlink.SocketSuffix)
	checkError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	changes, descriptor, err := mountlink.NewChangeCounter()
	checkError(t, err)
	defer unix.Close(descriptor)
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	checkError(t, err)
	defer unix.Close(pair[1])
	link, file := mountlink.NewConn(socket), os.NewFile(uintptr(pair[0]), "session")
	defer file.Close()
	checkError(t, link.Send(mountlink.Message{Source: &mountlink.Source{}}, descriptor, openDescriptor(t, "/", unix.O_PATH)))
	checkError(t, link.Send(mountlink.Message{Session: &mountlink.Session{ID: mountlink.IOSession}}, pair[1]))
	connection, err := net.FileConn(file)
	checkError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	client := &testClient{t: t, reader: bufio.NewReader(connection)}
	client.conn, _ = connection.(*net.UnixConn)
	client.sendRequest(wire.Request{Type: wire.RequestHello, MinVersion: 1, MaxVersion: wire.MaxClientVersion})
	return &testMount{client, socket, changes}
}

func TestMountKeepsLocksThatAChangeMayUse(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 1))[0]
	mounts := map[string]*testMount{}
	for _, name := range []string{"idle", "changing", "disconnected"} {
		mounts[name] = connectMount(t, node)
		mounts[name].acquireLock(name)
	}
	mounts["changing"].changes.Begin()
	mounts["disconnected"].sendRequest(wire.Request{Type: wire.RequestHello})
	mounts["disconnected"].expectEvent(wire.EventFatal)
	for _, name := range []string{"changing", "idle"} {
		checkError(t, mounts[name].socket.Close())
		checkError(t, mounts[name].conn.Close())
	}
	client := connectClient(t, node)
	client.acquireLock("idle")
	time.Sleep(mountlink.MaxCacheTimeout)
	for _, name := range []string{"changing", "disconnected"} {
		client.sendLock(name, wire.FlagTry)
		client.expectFailure(wire.StatusWouldBlock)
	}
	waitUntil(t, "the registry has a record of the change", func() bool {
		snapshot, err := registry.Read(node.config.DataDirectory)
		return err == nil && slices.Contains(snapshot.Clients, registry.Process{PID: registry.UnknownPID})
	})
	checkError(t, mounts["disconnected"].socket.Close())
	client.acquireLock("disconnected")
}

// An eviction also closes the sessions of a killed mount, perhaps before the daemon has read their end.
func TestMountEndsWhenDaemonClosesItsLastSession(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 1))[0]
	ended := connectMount(t, node)
	ended.acquireLock("name")
	checkError(t, ended.socket.Close())
	waitUntil(t, "the daemon has seen the end of the link", func() bool {
		node.mutex.Lock()
		defer node.mutex.Unlock()
		for m := range node.mounts {
			return m.isLinkClosed
		}
		return false
	})
	ended.sendRequest(wire.Request{Type: wire.RequestHello})
	ended.expectEvent(wire.EventFatal)
	connectClient(t, node).acquireLock("name")
}

// The old daemon has had no time to see a change hang.
func TestExitedMountOfNetworkSourceNeedsFence(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 1))[0]
	dataDirectory := t.TempDir()
	killed, err := registry.Open(dataDirectory, 1)
	checkError(t, err)
	exited, _ := registry.IdentifyProcess(int32(os.Getpid()))
	exited.StartTicks++
	_, err = killed.AddMount(exited, killed.NewToken())
	checkError(t, errors.Join(err, killed.Close()))
	next := &Daemon{config: node.config}
	next.connectComponents()
	next.registry, err = registry.Open(dataDirectory, 2)
	checkError(t, err)
	defer next.registry.Close()
	if stopped := next.listStoppedIncarnations(); !slices.Equal(stopped, []uint64{1}) {
		t.Errorf("the stopped incarnations are %v without a network source: expected [1]", stopped)
	}
	connectMount(t, node).acquireLock("changing")
	if stopped, err := next.listStoppedIncarnations(), next.fencing.checkPredecessorStopped(); stopped != nil || err == nil {
		t.Errorf("the stopped incarnations are %v, with error %v: expected none, and an error", stopped, err)
	}
}

func TestAdvisoryLocksOfAMountAreCharged(t *testing.T) {
	t.Parallel()
	const lockCount, sessionID = 2000, mountlink.IOSession + 1
	node := startDaemons(t, createConfigs(t, 1))[0]
	connected := connectMount(t, node)
	var session *client
	checkError(t, node.runInline(func() {
		for m := range node.mounts {
			session = m.sessions[mountlink.IOSession]
			session.mount.id = sessionID
		}
	}))
	for index := range lockCount {
		connected.acquireLock(fmt.Sprint("file.", index))
	}
	var chargedBytes int64
	checkError(t, node.runInline(func() {
		for handle := range session.mount.handles {
			session.mount.holders[mountlink.LockID{Session: sessionID, Handle: handle}] = mountlink.Holder{}
		}
		node.chargeBuffers()
		chargedBytes = node.buffers.chargedBytes
		clear(session.mount.holders)
	}))
	entryBytes := unsafe.Sizeof(mountlink.LockID{}) + unsafe.Sizeof(mountlink.Holder{}) + 2*unsafe.Sizeof(uint64(0))
	if minBytes := 2 * lockCount * int64(entryBytes); chargedBytes < minBytes {
		t.Errorf("%d advisory locks are charged %d bytes, expected at least the %d of maps that have just grown", lockCount, chargedBytes, minBytes)
	}
}
