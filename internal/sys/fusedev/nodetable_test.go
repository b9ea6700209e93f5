package fusedev

import (
	"encoding/binary"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// lseek reads the size some time after the reply that has confirmed it. A socket stands for the device. It refuses the
// notification that raises the size, as the kernel does, so the return of DropPages shows that notification's time.
func TestDropPagesDelaysUnreachableSize(t *testing.T) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	device, kernel := os.NewFile(uintptr(sockets[0]), "device"), os.NewFile(uintptr(sockets[1]), "kernel")
	defer kernel.Close()
	table, err := NewNodeTable()
	if err != nil {
		t.Fatal(err)
	}
	defer table.File.Close()
	start := time.Now()
	if err := errors.Join(table.Add(7), DropPages(device, table.File, nil), device.Close()); err != nil {
		t.Fatal(err)
	}
	if elapsed := time.Since(start); elapsed < sizeUseTimeout {
		t.Errorf("the size was raised after %v: expected at least %v", elapsed, sizeUseTimeout)
	}
	for message := make([]byte, 64); int32(binary.NativeEndian.Uint32(message[4:])) != -fuse.NOTIFY_INVAL_INODE; {
		if _, err := kernel.Read(message); err != nil {
			t.Fatalf("no notification has invalidated the inode: %v", err)
		}
	}
}
