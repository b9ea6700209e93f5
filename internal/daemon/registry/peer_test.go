package registry

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestPeerIsNotAnotherProcessWithItsPID(t *testing.T) {
	pid, userID := int32(os.Getpid()), uint32(os.Geteuid())
	peer := NewPeer(userID)
	if process, _ := peer.Identify(pid); process.PID != pid {
		t.Errorf("the peer is %+v: expected PID %d", process, pid)
	}
	time.Sleep(2 * tickDuration)
	later := exec.CommandContext(t.Context(), "sleep", "60")
	if err := later.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = later.Wait() }) // The context has killed it.
	if process, _ := peer.Identify(int32(later.Process.Pid)); process.PID != UnknownPID {
		t.Errorf("the peer is %+v, which started after the connection: expected an unknown process", process)
	}
	if process, _ := NewPeer(userID).Identify(int32(later.Process.Pid)); process.PID == UnknownPID {
		t.Error("the peer of a later connection of the same user is unknown")
	}
	if process, _ := NewPeer(userID + 1).Identify(int32(later.Process.Pid)); process.PID != UnknownPID {
		t.Errorf("another user's peer is %+v: expected an unknown process", process)
	}
}

func TestPeerMayChangeItsUser(t *testing.T) {
	pid := int32(os.Getppid())
	if process, _ := NewPeer(uint32(os.Geteuid()) + 1).Identify(pid); process.PID != pid {
		t.Errorf("the peer is %+v: expected PID %d, which is older than any connection", process, pid)
	}
}

func TestOnlyARunningSocketPeerMayHaveAnotherUser(t *testing.T) {
	const addressVariable = "LOFTLOCK_TEST_PEER"
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(socket)
	if name := os.Getenv(addressVariable); name != "" {
		if unix.Connect(socket, &unix.SockaddrUnix{Name: name}) == nil {
			time.Sleep(time.Minute)
		}
		return
	}
	name := fmt.Sprint("@loftlock-test-", rand.Uint64())
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	child.Env = append(os.Environ(), addressVariable+"="+name)
	if err := errors.Join(unix.Bind(socket, &unix.SockaddrUnix{Name: name}), unix.Listen(socket, 1), child.Start()); err != nil {
		t.Fatal(err)
	}
	accepted, _, err := unix.Accept4(socket, unix.SOCK_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(accepted)
	if descriptor, err := unix.GetsockoptInt(accepted, unix.SOL_SOCKET, unix.SO_PEERPIDFD); err != nil || unix.Close(descriptor) != nil {
		t.Skip("the test needs SO_PEERPIDFD")
	}
	otherUserID := uint32(os.Geteuid()) + 1
	if process, _ := NewSocketPeer(accepted, otherUserID).Identify(int32(child.Process.Pid)); process.PID == UnknownPID {
		t.Error("the running peer is unknown")
	}
	_, _ = child.Process.Kill(), child.Wait()
	replacement, _ := startProcess(t) // It stands for a process with the same PID.
	if process, _ := NewSocketPeer(accepted, otherUserID).Identify(replacement.PID); process.PID != UnknownPID {
		t.Errorf("the exited peer is %+v: expected an unknown process", process)
	}
}
