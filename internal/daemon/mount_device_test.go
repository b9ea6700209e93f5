package daemon

import (
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

func createSocketFiles(t *testing.T) (files [2]*os.File) {
	t.Helper()
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	checkError(t, err)
	for index, descriptor := range descriptors {
		files[index] = os.NewFile(uintptr(descriptor), "socket")
		t.Cleanup(func() { _ = files[index].Close() })
	}
	return files
}

// The device of a mount without advisory locks is released right after its exit. Sockets replace the device and the pipe.
func TestPagesAreDroppedAlthoughTheDeviceIsReleasedAtOnce(t *testing.T) {
	t.Parallel()
	var links [2]*mountlink.Conn
	for index, file := range createSocketFiles(t) {
		connection, err := net.FileConn(file)
		checkError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		socket, _ := connection.(*net.UnixConn)
		links[index] = mountlink.NewConn(socket)
	}
	for round := range 100 {
		table, err := fusedev.NewNodeTable()
		checkError(t, err)
		checkError(t, table.Add(2))
		message := mountlink.Message{Device: &mountlink.Device{}}
		checkError(t, links[0].Send(message, int(createSocketFiles(t)[0].Fd()), int(table.File.Fd()), int(createSocketFiles(t)[0].Fd())))
		checkError(t, links[1].Receive(&message))
		device, err := receiveMountDevice(t.Context(), links[1])
		checkError(t, err)
		device.takeOver()
		device.release()
		<-device.aborted
		info, err := table.File.Stat()
		checkError(t, err)
		checkError(t, table.File.Close())
		if info.Size() != 0 {
			t.Fatalf("round %d: the pages were not dropped", round)
		}
	}
}
