package registry

import (
	"os"
	"os/exec"
	"testing"
	"time"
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
