package eventloop

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestShortenTimeSliceKeepsNiceValue(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	const niceValue = 19
	if err := unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), niceValue); err != nil {
		t.Fatal(err)
	}
	ShortenTimeSlice()
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Fatal(err)
	}
	// Linux before 6.12 reports no slice.
	if attributes.Nice != niceValue || attributes.Runtime != 0 && attributes.Runtime != uint64(timeSlice) {
		t.Errorf("nice value %d and slice %d ns; expected %d and %d ns", attributes.Nice, attributes.Runtime, niceValue, timeSlice.Nanoseconds())
	}
}
