package registry

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSocketsOfAnEndedNamespaceShareOneSearch(t *testing.T) {
	socket := Socket{Inode: 1, Namespace: 1}
	searchCount := testing.AllocsPerRun(1, func() { listPIDs() })
	if count := testing.AllocsPerRun(1000, func() { _ = socket.IsOpen() }); socket.IsOpen() || count >= searchCount {
		t.Fatalf("a check has %v allocations, and a search of /proc has %v", count, searchCount)
	}
}

func TestClosedConnectionsCauseFewDumps(t *testing.T) {
	var stat unix.Stat_t
	for range 200 {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil || unix.Fstat(pair[0], &stat) != nil {
			t.Fatal("cannot create a socket:", err)
		}
		t.Cleanup(func() { _, _ = unix.Close(pair[0]), unix.Close(pair[1]) })
	}
	var finder SocketFinder
	pid := int32(os.Getpid())
	expected := finder.FindPeer(uint32(stat.Ino), pid, 0)
	if !expected.IsOpen() {
		t.Skip("the test needs the kernel's unix_diag")
	}
	for missCount := 1; missCount <= minDumpCount; missCount++ {
		finder.FindPeer(1, pid, 1000)
		if hasDump := len(finder.peers) > 0; hasDump && missCount < minDumpCount/2 || !hasDump && missCount == minDumpCount {
			t.Fatalf("%d sockets are cached after %d misses", len(finder.peers), missCount)
		}
	}
	if peer := finder.FindPeer(uint32(stat.Ino), pid, 1000); peer != expected {
		t.Errorf("the dump has the peer %+v, expected %+v", peer, expected)
	}
}
