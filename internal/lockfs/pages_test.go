package lockfs

import (
	"os/exec"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// In /proc, a busy loop looks like a reader that is preempted in its read call.
func TestShortReadOfRunnableThreadOutlastsItsDeadline(t *testing.T) {
	t.Parallel()
	reader := exec.Command("sh", "-c", "while :; do :; done")
	if err := reader.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() {
		_ = reader.Process.Kill()
		_ = reader.Wait()
	}()
	threadID, initialTicks := uint32(reader.Process.Pid), 0
	clustertest.WaitUntil(t, "the reader is in its loop", func() bool {
		_, initialTicks = callerinfo.ReadActivity(threadID)
		return initialTicks >= 10
	})
	readCount, isCounted := callerinfo.ReadNumber(threadID, "io", "syscr", 10)
	if !isCounted {
		t.Skip("the kernel has no I/O accounting")
	}
	reportFalse := func() bool { return false }
	call := threadCall{request: fusedev.Summary{ThreadID: threadID}, counter: "syscr", count: readCount}
	call.waitForEnd(0, reportFalse, reportFalse)
	if _, ticks := callerinfo.ReadActivity(threadID); ticks < initialTicks+callEndTicks {
		t.Errorf("the wait ended after %d ticks of the reader: expected %d", ticks-initialTicks, callEndTicks)
	}
}
