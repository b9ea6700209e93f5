package lockfs

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRaisedPriorityIsNotRealTime(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	restore := raiseThreadPriority()
	attributes, err := unix.SchedGetAttr(0, 0)
	restore()
	if err != nil || attributes.Policy != unix.SCHED_NORMAL {
		t.Errorf("the attributes are %+v with error %v, expected SCHED_NORMAL", attributes, err)
	}
}
