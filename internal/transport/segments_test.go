package transport

import (
	"net"
	"os"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// getSegmentLength returns the maximum segment size of this process's socket for established.
func getSegmentLength(t *testing.T, established *link) int {
	t.Helper()
	local, _ := getNetConn(established).LocalAddr().(*net.TCPAddr)
	remote, _ := getNetConn(established).RemoteAddr().(*net.TCPAddr)
	hasPort := func(address unix.Sockaddr, port int) bool {
		internet, isInternet := address.(*unix.SockaddrInet4)
		return isInternet && internet.Port == port
	}
	entries, err := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		own, _ := unix.Getsockname(descriptor)
		peer, _ := unix.Getpeername(descriptor)
		length, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_MAXSEG)
		if err == nil && hasPort(own, local.Port) && hasPort(peer, remote.Port) {
			return length
		}
	}
	t.Fatalf("no socket from %v to %v: %v", local, remote, err)
	return 0
}

func TestConnectionAfterATimeoutHasSmallSegments(t *testing.T) {
	pair := newTestPair(t)
	pair.lower.queueOutput(100)
	pair.startNodes(pair.lower, pair.higher)
	sender, receiver := pair.lower.mesh.peers[2], pair.higher.mesh.peers[1]
	pair.runUntil(func() bool { return pair.isDelivered() && sender.link != nil })
	if length := getSegmentLength(t, sender.link); length <= 1280 {
		t.Fatalf("the first connection has segments of %d bytes, expected those of the interface", length)
	}
	// Each connection with large segments times out, as on a path that drops them.
	pair.runUntil(func() bool {
		if sender.link != nil && getSegmentLength(t, sender.link) > 1280 {
			sender.link.HandleClose(syscall.ETIMEDOUT)
		}
		return pair.isDelivered() && sender.link != nil && receiver.link != nil && getSegmentLength(t, receiver.link) <= 1280
	})
}
