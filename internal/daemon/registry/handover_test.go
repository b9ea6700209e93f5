package registry

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"
)

// The next daemon starts between the writes of a handover and its confirmation.
func TestRestartDuringMountHandover(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		directory, child := t.TempDir(), exec.Command("sleep", "600")
		first, err := Open(directory, 1)
		if err := errors.Join(err, child.Start()); err != nil {
			t.Fatal(err)
		}
		continuing, _ := IdentifyProcess(int32(os.Getpid()))
		exiting, _ := IdentifyProcess(int32(child.Process.Pid))
		previous, successor := continuing, exiting
		if isConfirmed {
			previous, successor = exiting, continuing
		}
		token := first.NewToken()
		slot, err := first.AddMount(previous, token)
		err = errors.Join(err, first.HandOverMount(map[int]uint64{slot: token}, previous, successor, func() error {
			time.AfterFunc(20*time.Millisecond, func() { _, _ = child.Process.Kill(), child.Wait() })
			second, err := Open(directory, 2)
			if err != nil {
				return err
			}
			if sessions := second.ListInheritedSessions(); len(sessions) != 1 || sessions[0].Process != continuing ||
				sessions[0].Token != token || second.HasExitedMount() {
				t.Errorf("with isConfirmed %v the sessions are %+v: expected only that of %+v", isConfirmed, sessions, continuing)
			}
			return second.Close()
		}), first.Close())
		if err != nil {
			t.Fatal(err)
		}
	}
}
