package test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// openStalledConnection sends what the socket takes of input, and then neither reads nor writes.
func openStalledConnection(t *testing.T, address string, input []byte) net.Conn {
	t.Helper()
	var connection net.Conn
	var err error
	if strings.HasPrefix(address, "/") {
		descriptor, createError := unixsocket.Create()
		requireNoError(t, createError)
		connection, err = unixsocket.ConnectToDaemon(t.Context(), descriptor, address)
	} else {
		connection, err = net.Dial("tcp", address)
	}
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	requireNoError(t, connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
	_, _ = connection.Write(input) // The daemon may have refused the connection.
	return connection
}

func TestSocketQueuesStayWithinTheCap(t *testing.T) {
	const capBytes, connectionCount = 2 << 20, 140
	c := startCluster(t, localcluster.Options{NodeCount: 1, MemoryCap: capBytes})
	input := bytes.Clone(helloFrame)
	for id := range uint32(300) {
		input = (&wire.Request{Type: wire.RequestAdmin, ID: id, Payload: []byte(`{"command":"node"}`)}).Append(input)
	}
	var sockets []syscall.RawConn
	for range connectionCount {
		connection, _ := openStalledConnection(t, c.GetSocketPath(1), input).(syscall.Conn)
		socket, err := connection.SyscallConn()
		requireNoError(t, err)
		sockets = append(sockets, socket)
	}
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(observationTime) {
		queuedBytes := 0
		for _, socket := range sockets {
			requireNoError(t, socket.Control(func(descriptor uintptr) {
				length, _ := unix.IoctlGetInt(int(descriptor), unix.SIOCINQ)
				queuedBytes += length
			}))
		}
		if queuedBytes > capBytes {
			t.Fatalf("the kernel queues %d bytes of the daemon's events, expected at most %d", queuedBytes, capBytes)
		}
	}
}

func TestRestartBesideStalledHandshakesKeepsLocks(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	target := newResource("/held")
	lock := c.lock(3, target, loftlock.EX)
	c.pin(target, 2)
	for range 500 {
		openStalledConnection(t, c.GetListenAddress(2), []byte{22, 3, 1})
	}
	c.restartDaemon(3, true)
	c.requireRetained(lock, target, 1)
	c.waitUntilMembers(1, 2, 3)
	c.requireNoFence()
}

func TestStalledConnectionsTakeASmallPartOfTheCap(t *testing.T) {
	t.Parallel()
	hello := (&wire.Request{Type: wire.RequestHello, MinVersion: 1, MaxVersion: 1}).Append(nil)
	unfinishedFrame := binary.LittleEndian.AppendUint32(bytes.Clone(hello), wire.MaxRequestFrameLength)
	invalidLocks, adminRequests := bytes.Clone(hello), bytes.Clone(hello)
	unfinishedHeader := []byte("GET /metrics HTTP/1.1\r\n")
	for id := range uint32(4000) {
		invalidLocks = (&wire.Request{Type: wire.RequestLock, ID: id}).Append(invalidLocks)
		if id < 300 {
			request := wire.Request{Type: wire.RequestAdmin, ID: id, Payload: []byte(`{"command":"node"}`)}
			adminRequests = request.Append(adminRequests)
			unfinishedHeader = fmt.Appendf(unfinishedHeader, "Header-%d: value\r\n", id)
		}
	}
	// A TLS record of 16 KiB that starts a ClientHello.
	clientHello := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xf0, 0}, make([]byte, 5000)...)
	for name, test := range map[string]struct {
		listener string
		count    int
		input    []byte
	}{
		"unfinished_frames":     {"socket", 4000, append(unfinishedFrame, make([]byte, 16000)...)},
		"unread_failures":       {"socket", 1000, invalidLocks},
		"unread_admin_answers":  {"socket", 500, adminRequests},
		"unfinished_handshakes": {"peers", 2000, clientHello},
		"unfinished_scrapes":    {"metrics", 1000, unfinishedHeader},
	} {
		t.Run(name, func(t *testing.T) {
			reservation, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.1:0", 1+rand.N(250), rand.N(250)))
			requireNoError(t, err)
			requireNoError(t, reservation.Close())
			addresses := map[string]string{"metrics": reservation.Addr().String()}
			cluster := startCluster(t, selectBinary(localcluster.Options{
				NodeCount: 1, Settings: map[string]any{"metrics.listen": addresses["metrics"]},
			}))
			addresses["socket"], addresses["peers"] = cluster.GetSocketPath(1), cluster.GetListenAddress(1)
			checkService := func() {
				cluster.unlock(cluster.lock(1, newResource(strings.Repeat("n", 4000)), loftlock.EX))
				scrape := openStalledConnection(t, addresses["metrics"], []byte("GET /metrics HTTP/1.0\r\n\r\n"))
				metrics, err := io.ReadAll(scrape)
				requireNoError(t, err)
				requireContains(t, string(metrics), "loftlock_clients")
			}
			checkService()
			idle := cluster.getNodeStatus(1)
			for range test.count {
				openStalledConnection(t, addresses[test.listener], test.input)
			}
			status := idle
			cluster.waitUntil("the daemon is idle again", func() bool {
				previousSeconds := status.Process.CPUSeconds
				time.Sleep(observationTime)
				status = cluster.getNodeStatus(1)
				return status.Process.CPUSeconds-previousSeconds < observationTime.Seconds()/4
			})
			checkService()
			growthBytes := status.Process.PeakResidentBytes - idle.Process.ResidentBytes
			chargedBytes := status.Engine.PeakBytes - idle.Engine.PeakBytes
			knownissue.Logf(t, "resident memory grew by %d KiB, and lock memory by %d KiB", growthBytes>>10, chargedBytes>>10)
			const minChargedBytes, maxBytes = 128 << 10, clustertest.DefaultMemoryCap / 5
			if chargedBytes < minChargedBytes || chargedBytes > maxBytes {
				t.Errorf("lock memory grew by %d bytes, expected %d to %d", chargedBytes, minChargedBytes, maxBytes)
			}
			if growthBytes > maxBytes && !clustertest.IsRaceEnabled() { // The detector multiplies resident memory.
				t.Errorf("resident memory grew by %d bytes, expected at most %d", growthBytes, maxBytes)
			}
		})
	}
}
