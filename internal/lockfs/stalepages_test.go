package lockfs

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestKilledMountLeavesNoPages(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	for _, check := range []string{"kill", "kill_during_writeback"} {
		f.runMappingCheck(check)
		f.waitForExit(f.mounts[0])
		f.mounts[0] = f.startMount(1, f.mounts[0].mountpoint)
	}
}

// A suspended node may be declared dead, after which others write.
func TestSuspendedMountDropsPages(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.writeFile(f.mounts[0].getPath("file"), "content")
	file := int(f.openFile(f.mounts[0].getPath("file"), os.O_RDONLY).Fd())
	mapping, mapErr := unix.Mmap(file, 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	_, readErr := unix.Pread(file, make([]byte, 1), 0)
	f.check(errors.Join(mapErr, readErr))
	defer unix.Munmap(mapping) //nolint:errcheck // The mapping exists.
	if !f.isResident(mapping) {
		t.Fatal("the page is not cached after a read")
	}
	f.check(errors.Join(f.cluster.PauseNode(2), f.cluster.PauseNode(3)))
	defer func() { f.check(errors.Join(f.cluster.ResumeNode(2), f.cluster.ResumeNode(3))) }()
	clustertest.WaitUntil(t, "the page is dropped", func() bool { return !f.isResident(mapping) })
}

func (f *fixture) isResident(page []byte) bool {
	var state byte
	//nolint:gosec // Package unix has no function for this call.
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1,
		uintptr(unsafe.Pointer(&state))); errno != 0 {
		f.Fatal(errno)
	}
	return state&1 != 0
}

// The writeback of each dirty page waits for the end of the suspension.
func TestSuspendedMountDropsPagesAfterDirtyOnes(t *testing.T) {
	t.Parallel()
	for name, stride := range map[string]int{"Adjacent": 1, "Separate": 3} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localcluster.Options{})
			_, lastPage := f.suspendWithDirtyPages(6, 0, stride)
			clustertest.WaitUntil(t, "the page is dropped", func() bool { return !f.isResident(lastPage) })
		})
	}
}

// suspendWithDirtyPages stores to every stride-th page from firstDirtyIndex, except the last. Node 1 is suspended soon after.
func (f *fixture) suspendWithDirtyPages(pageCount int64, firstDirtyIndex, stride int) (firstPage, lastPage []byte) {
	size := pageCount * pageBytes
	f.check(os.WriteFile(f.mounts[0].getPath("file"), make([]byte, size), 0o644))
	file := f.openFile(f.mounts[0].getPath("file"), os.O_RDONLY)
	pages, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	f.check(errors.Join(err, file.Close())) // Each child would close it, and so write the pages back.
	f.Cleanup(func() { f.check(unix.Munmap(pages)) })
	f.check(f.startInterpreter(f.mounts[0].mountpoint)(fmt.Sprintf(`import mmap; pages = mmap.mmap(os.open("file", os.O_RDWR), 0); `+
		`pages[:]; dirty = slice(%[2]d * %[1]d, -%[1]d, %[3]d * %[1]d); pages[dirty] = b"x" * len(pages[dirty])`, pageBytes, firstDirtyIndex, stride)))
	if lastPage = pages[size-pageBytes:]; !f.isResident(lastPage) {
		f.Fatal("the page is not cached after a load")
	}
	f.check(errors.Join(f.cluster.PauseNode(2), f.cluster.PauseNode(3)))
	f.Cleanup(func() {
		f.check(errors.Join(f.cluster.ResumeNode(2), f.cluster.ResumeNode(3)))
		f.getStat(f.mounts[1].getPath("file")) // It waits for the writeback.
	})
	return pages, lastPage
}
