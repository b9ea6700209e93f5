package test

import (
	"context"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/lab/faultydisk"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func startProcess(t *testing.T, directory, script string) registry.Process {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-c", script)
	command.Dir = directory
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the context has killed it.
	process, _ := registry.IdentifyProcess(int32(command.Process.Pid))
	return process
}

func TestHolderKillSparesAProcessWithAReusedPID(t *testing.T) {
	t.Parallel()
	process := startProcess(t, "/", "exec sleep 1000")
	earlier := registry.Process{PID: process.PID, StartTicks: process.StartTicks - 1}
	requireNoError(t, new(registry.HolderKill).Run(clustertest.NewContext(t), []registry.Session{{Process: earlier}}, nil, listNoSessions))
	if !process.IsRunning() {
		t.Fatal("the later process was killed")
	}
}

func TestHolderKillKeepsTheHolderUntilItsChildHasExited(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	disk := faultydisk.Mount(t, directory+"/disk")
	removeFault := sync.OnceFunc(disk.InjectFault(faultydisk.Fault{SyncDelay: time.Hour, IsUninterruptible: true}))
	defer removeFault()
	holder := startProcess(t, directory, "dd if=/dev/zero of=disk/frame count=1 conv=fsync; exec sleep 1000")
	clustertest.WaitUntil(t, "the child waits for the disk", func() bool { return disk.CountDelayedSyncs() > 0 })
	ctx, cancel := context.WithCancel(clustertest.NewContext(t))
	defer cancel()
	kill := new(registry.HolderKill)
	result := startCall(func() error { return kill.Run(ctx, []registry.Session{{Process: holder}}, nil, listNoSessions) })
	clustertest.WaitUntil(t, "the kill waits for the child", func() bool {
		_, obstacle := kill.GetProgress()
		return strings.Contains(obstacle, `("dd") is in uninterruptible sleep`)
	})
	if !holder.IsRunning() {
		t.Fatal("the holder was killed while its child could write")
	}
	removeFault()
	if requireNoError(t, <-result); holder.IsRunning() {
		t.Fatal("the holder runs after the kill")
	}
}

func listNoSessions([]registry.Session) []registry.Session { return nil }
