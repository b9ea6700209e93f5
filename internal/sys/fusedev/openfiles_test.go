package fusedev

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestFindOpenFilesWithoutMainThread(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	holder := exec.CommandContext(t.Context(), "python3", "-c", `
import ctypes, os, sys, threading, time
def report_exit_of_main_thread():
    while "State:\tZ" not in open("/proc/self/status").read():
        time.sleep(0.001)
    os.write(1, b"x")
    time.sleep(600)
os.open(sys.argv[1], os.O_RDONLY)
threading.Thread(target=report_exit_of_main_thread).start()
ctypes.CDLL(None).pthread_exit(None)`, path)
	if holder.Err != nil {
		t.Skip(holder.Err)
	}
	var stat unix.Stat_t
	output, err := holder.StdoutPipe()
	if err := errors.Join(err, os.WriteFile(path, nil, 0o600), unix.Stat(path, &stat), holder.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = holder.Wait() }) // The end of the test kills it.
	if _, err := output.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	if !FindOpenFiles(stat.Dev, nil)(stat.Ino) || !FindProcessFiles(stat.Dev, holder.Process.Pid)(stat.Ino) {
		t.Errorf("the open file of process %d was not found", holder.Process.Pid)
	}
}

func TestScanOfManyMappingsAllocatesLittle(t *testing.T) {
	const mappingCount, maxAllocatedBytes = 20_000, 256 << 10
	pageSize := os.Getpagesize()
	pages, err := unix.Mmap(-1, 0, mappingCount*pageSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(pages) //nolint:errcheck // The mapping exists.
	for pair := range slices.Chunk(pages, 2*pageSize) {
		if err := unix.Mprotect(pair[:pageSize], unix.PROT_READ); err != nil {
			t.Fatal(err)
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	FindProcessFiles(unix.Mkdev(0xfff, 0xff), os.Getpid())
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > maxAllocatedBytes {
		t.Errorf("the scan has allocated %d bytes, expected at most %d", after.TotalAlloc-before.TotalAlloc, maxAllocatedBytes)
	}
}
