package lockfs

import (
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// The kernel applies the size in the reply to a chmod even after a newer one, so a newer one must wait for that reply.

// prepareChmodReply returns an open file whose last reply is for a shell that runs script. A pipe replaces the device.
func (f *fixture) prepareChmodReply(script string, handler fusedev.Handler) (fs *fileSystem, target *node, requests *os.File) {
	shell := exec.CommandContext(f.Context(), "sh", "-c", "echo; "+script)
	_, inputErr := shell.StdinPipe()
	output, outputErr := shell.StdoutPipe()
	f.check(errors.Join(inputErr, outputErr, shell.Start()))
	f.Cleanup(func() { _ = shell.Wait() }) // The end of the test kills it.
	_, readErr := output.Read(make([]byte, 1))
	device, requests, err := os.Pipe()
	f.check(errors.Join(readErr, err))
	f.Cleanup(func() { f.check(errors.Join(device.Close(), requests.Close())) })
	fs, target = (&fileSystem{lifetime: f.Context()}).connectComponents(), &node{id: 2, handleCount: 1}
	fs.server, err = fusedev.NewServer(fusedev.Device(getDescriptor(device)), handler)
	f.check(err)
	target.size.recordReply(newThreadCall(caller{threadID: uint32(shell.Process.Pid)}, fusedev.OpcodeSetAttr, target), 1)
	return fs, target, requests
}

func TestNewSizeWaitsForUnsentChmodReply(t *testing.T) {
	t.Parallel()
	f, answered := &fixture{TB: t}, make(chan struct{})
	fs, target, requests := f.prepareChmodReply("read -r line", func(fusedev.Request, []byte) []byte {
		time.Sleep(blockedReadTimeout / 2)
		close(answered)
		return nil
	})
	f.check(binary.Write(requests, binary.NativeEndian, fuse.InHeader{
		Opcode: uint32(fusedev.OpcodeSetAttr), NodeId: target.id, Caller: fuse.Caller{Pid: target.size.lastReply.Load().request.ThreadID},
	}))
	start := time.Now()
	f.check(fs.sizes.waitForLastReply(caller{}, target, 2))
	if elapsed := time.Since(start); !isClosed(answered) && elapsed < blockedReadTimeout {
		t.Errorf("the wait ended after %v, before the reply was sent", elapsed)
	}
}

// The node lacks the lock under which it could serve the pending read.
func TestRevocationWaitsForRunnableCallerOfChmod(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, cluster: clustertest.Start(t, localcluster.Options{NodeCount: 1})}
	fs, target, _ := f.prepareChmodReply("while :; do :; done", nil)
	fs.locks.cache = lockcache.New(clustertest.Dial(t, f.cluster, 1), lockcache.Config{})
	fs.pages.addPageRequest(caller{}, target, pageRequest{byteRange: byteRange{0, pageBytes}})
	threadID := target.size.lastReply.Load().request.ThreadID
	var startTicks int
	clustertest.WaitUntil(t, "the shell is in its loop", func() bool {
		_, startTicks = callerinfo.ReadActivity(threadID)
		return startTicks >= callEndTicks
	})
	fs.pages.waitForBlockedChange(target)
	if _, ticks := callerinfo.ReadActivity(threadID); ticks-startTicks < callEndTicks {
		t.Errorf("the wait ended after %d ticks of the caller: expected at least %d", ticks-startTicks, callEndTicks)
	}
}
