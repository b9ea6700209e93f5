package sharedring

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOtherSideCanNeitherTruncateNorOverrunTheRing(t *testing.T) {
	daemon, descriptor, err := Create()
	if err != nil {
		t.Fatal(err)
	}
	client, err := Open(descriptor)
	if err != nil {
		t.Fatal(err)
	}
	if err := unix.Ftruncate(descriptor, 0); !errors.Is(err, unix.EPERM) {
		t.Errorf("ftruncate returned %v, expected EPERM", err)
	}
	client.output.writeOffset.Store(Capacity + 1)
	client.input.readOffset.Store(1)
	_, readError := daemon.Peek(make([]byte, 2*Capacity))
	_, writeError := daemon.Write([]byte{1})
	if !errors.Is(readError, ErrCorrupt) || !errors.Is(writeError, ErrCorrupt) {
		t.Errorf("Peek returned %v and Write %v, expected ErrCorrupt", readError, writeError)
	}
	if err := errors.Join(daemon.Close(), client.Close(), unix.Close(descriptor)); err != nil {
		t.Error(err)
	}
}
