package daemon

import (
	"errors"
	"io"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
)

// openDescriptor skips the test if path cannot be opened.
func openDescriptor(t *testing.T, path string, flags int) int {
	t.Helper()
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o600)
	if err != nil {
		t.Skipf("open %s: %v", path, err)
	}
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	return descriptor
}

func TestLinkRefusesDescriptorsOfOtherTypes(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 1))[0]
	file := openDescriptor(t, filepath.Join(t.TempDir(), "file"), unix.O_CREAT|unix.O_RDWR)
	_, counter, err := mountlink.NewChangeCounter()
	checkError(t, err)
	defer unix.Close(counter)
	for name, test := range map[string]struct {
		message     mountlink.Message
		descriptors []int
	}{
		"session": {mountlink.Message{Session: &mountlink.Session{}}, []int{file}},
		"source":  {mountlink.Message{Source: &mountlink.Source{}}, []int{counter, file}},
		"device":  {mountlink.Message{Device: &mountlink.Device{}}, []int{file, counter, file}},
	} {
		socket, err := unixsocket.Dial(t.Context(), node.config.Socket.Path+mountlink.SocketSuffix)
		checkError(t, err)
		link := mountlink.NewConn(socket)
		checkError(t, errors.Join(socket.SetDeadline(time.Now().Add(30*time.Second)), link.Send(test.message, test.descriptors...)))
		if err := link.Receive(new(mountlink.Directive)); !errors.Is(err, io.EOF) {
			t.Errorf("after a %s with a regular file, the link gave %v: expected its end", name, err)
		}
		link.Close()
	}
}
