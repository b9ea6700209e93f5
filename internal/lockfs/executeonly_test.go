package lockfs

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// test/guest/nfs.sh tests the use of the copy on NFS.
func TestCopyProgram(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 || runtime.GOARCH != "amd64" {
		t.Skip("it needs root and x86-64")
	}
	f := &fixture{TB: t}
	program, err := os.ReadFile("/bin/true")
	f.check(err)
	for _, test := range []struct {
		content  string
		mode     os.FileMode
		isCopied bool
	}{
		{string(program) + "bytes that execve does not map", 0o711, true},
		{string(program), 0o700, false},
		{"#!/bin/sh\n", 0o711, false},
	} {
		path := filepath.Join(t.TempDir(), "program")
		// A child of a parallel test could inherit a descriptor that this process writes, and execve would fail.
		f.writeFile(path+".input", test.content)
		f.runScript(fmt.Sprintf("install -m %o %s.input %[2]s", test.mode, path))
		target := &node{descriptor: int(f.openFile(path, unix.O_PATH).Fd())}
		target.inode = f.getStat(path).Ino
		var descriptor int
		result := make(chan error)
		go runOnPrivateThread(func() {
			var err error
			user := fuse.Caller{Owner: fuse.Owner{Uid: 1001, Gid: 1001}}
			descriptor, err = copyProgram(user, target, uint64(len(test.content)))
			result <- err
		})
		if err := <-result; (err == nil) != test.isCopied {
			t.Fatalf("copying %d bytes with mode %o returned %v: expected success = %v",
				len(test.content), test.mode, err, test.isCopied)
		}
		if test.isCopied {
			f.expectContent(fmt.Sprint("/proc/self/fd/", descriptor), test.content)
			f.check(unix.Close(descriptor))
		}
	}
}
