package lockfs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// frozenMountTimeout bounds the wait for the state of a mount that a failed test may have stopped.
const frozenMountTimeout = 5 * time.Second

// outputBuffer is the output of a process, and can be read while that runs.
type outputBuffer struct {
	mutex   sync.Mutex
	content bytes.Buffer
}

func (b *outputBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.content.Write(data)
}

func (b *outputBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.content.String()
}

// takeThrough removes and returns the content up to the end of suffix, or returns "" if the buffer lacks suffix.
func (b *outputBuffer) takeThrough(suffix string) string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index := bytes.Index(b.content.Bytes(), []byte(suffix)); index >= 0 {
		return string(b.content.Next(index + len(suffix)))
	}
	return ""
}

// readState returns the mount's unanswered requests and goroutines, or "" after timeout.
func (m *mountProcess) readState(timeout time.Duration) (state string) {
	if m.command.Process.Signal(syscall.SIGUSR1) != nil {
		return ""
	}
	for deadline := time.Now().Add(timeout); state == "" && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		state = m.stderr.takeThrough(stateDumpEnd + "\n")
	}
	return state
}

// describeHang returns what the kernel and the mounts wait for.
func (f *fixture) describeHang() string {
	description := "kernel stacks:\n" + clustertest.ReadFUSEStacks()
	for index, mount := range f.mounts {
		description += fmt.Sprintf("mount %d: %s\n", index+1, mount.readState(frozenMountTimeout))
	}
	return description
}

func TestStateDump(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	client, ctx := clustertest.Dial(f, f.cluster, 2), clustertest.NewContext(f)
	f.writeFile(f.mounts[0].getPath("file"), "x")
	file, target := f.openFile(f.mounts[0].getPath("file"), os.O_WRONLY), f.getResource("inode", "file", loftlock.Write)
	lock, err := client.Lock(ctx, target, loftlock.EX)
	f.check(err)
	result := startOperation(func() error { _, err := file.WriteString("y"); return err })
	f.waitForWaiters(client, target, 1)
	state := f.mounts[0].readState(clustertest.Timeout)
	for _, expected := range []string{fmt.Sprintf("{Opcode:%d ", fusedev.OpcodeWrite), "(*fileSystem).Write("} {
		if !strings.Contains(state, expected) {
			f.Errorf("the state lacks %q:\n%s", expected, state)
		}
	}
	f.check(errors.Join(lock.Unlock(ctx), f.waitForResult(result)))
}
