package lockfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// runMappedIOCheck runs a function of testdata/mapped_io.py.
func (f *fixture) runMappedIOCheck(name string) {
	f.Helper()
	f.runScript(fmt.Sprintf(`python3 -B testdata/mapped_io.py %s %q "$@"`, name, f.source), "python3")
}

func runMappedIOChecks(t *testing.T, f *fixture, names ...string) {
	for _, name := range names {
		t.Run(name, func(t *testing.T) { f.forTest(t).runMappedIOCheck(name) })
	}
}

func TestMappingBesideOtherIO(t *testing.T) {
	t.Parallel()
	runMappedIOChecks(t, newFixture(t, localcluster.Options{}),
		"read_beside_stat", "read_beside_mmap", "read_from_other_mount", "store_beside_copy", "fsync_on_other_node", "time_after_store")
}

func TestLoadBesideAppendsAndChmod(t *testing.T) {
	t.Parallel()
	runMappedIOChecks(t, newFixture(t, localcluster.Options{}), "load_beside_chmod", "size_after_stat", "size_after_read")
}

// newFixtureOnFileSystem is newFixture with a new file system as the source. The first mount writes its warnings to
// logPath.
func newFixtureOnFileSystem(t *testing.T, fileSystemType, options string) (f *fixture, logPath string) {
	t.Helper()
	skipWithoutFUSE(t)
	source, logPath := t.TempDir(), filepath.Join(t.TempDir(), "log")
	if err := unix.Mount("source", source, fileSystemType, 0, options); err != nil {
		t.Skipf("a mount of type %s needs root: %v", fileSystemType, err)
	}
	t.Cleanup(func() { _ = unix.Unmount(source, unix.MNT_DETACH) })
	f = &fixture{TB: t, cluster: clustertest.Start(t, localcluster.Options{NodeCount: nodeCount}), source: source}
	f.commandPrefix = []string{"sh", "-c", `exec "$@" 2> "$0"`, logPath}
	for number := 1; number <= nodeCount; number++ {
		f.mounts, f.commandPrefix = append(f.mounts, f.startMount(number, t.TempDir())), nil
	}
	return f, logPath
}

func TestMappingOnFullSource(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"load_of_large_hole", "access_without_allocation", "store_to_full_source", "source_fills_after_store",
		"space_of_stores_is_reserved", "read_only_loads_leave_space", "write_uses_reserve", "fallocate_uses_reserve"} {
		t.Run(name, func(t *testing.T) {
			f, logPath := newFixtureOnFileSystem(t, "tmpfs", "size=2m")
			f.runMappedIOCheck(name)
			output, err := os.ReadFile(logPath)
			f.check(err)
			if hasWarning := strings.Contains(string(output), "are lost"); hasWarning != (name == "source_fills_after_store") {
				t.Errorf("the mount's warnings are %q", output)
			}
		})
	}
}

func TestHandoverKeepsWritebackError(t *testing.T) {
	t.Parallel()
	f, _ := newFixtureOnFileSystem(t, "tmpfs", "size=1m")
	runLine := f.startInterpreter(f.mounts[2].mountpoint)
	f.check(runLine(`import mmap; file = os.open("file", os.O_CREAT | os.O_RDWR); os.write(file, b"o"); page = mmap.mmap(file, 1); page[0] = 1`))
	f.check(errors.Join(os.Truncate(f.source+"/file", 0), os.Truncate(f.source+"/file", 1))) // The page has no reserved space.
	f.expectError("filling the source", os.WriteFile(f.source+"/filler", make([]byte, 2<<20), 0o644), unix.ENOSPC)
	f.check(runLine(`page.close()`)) // It closes a duplicate of file, which consumes the kernel's error.
	f.restartMount(false)
	if err := runLine(`os.close(file)`); err == nil || !strings.Contains(err.Error(), "No space left") {
		t.Errorf("close returned %v: expected ENOSPC", err)
	}
}

func TestHandoverKeepsSpaceOfStores(t *testing.T) {
	t.Parallel()
	f, _ := newFixtureOnFileSystem(t, "tmpfs", "size=1m")
	runLine := f.startInterpreter(f.mounts[2].mountpoint)
	f.check(runLine(`import mmap; file = os.open("file", os.O_CREAT | os.O_RDWR); os.ftruncate(file, 1); page = mmap.mmap(file, 1); page[0]`))
	f.restartMount(false)
	f.check(runLine(`page[0] = ord("x")`))
	f.expectError("filling the source", os.WriteFile(f.source+"/filler", make([]byte, 2<<20), 0o644), unix.ENOSPC)
	f.check(runLine(`page.close(); os.close(file)`))
	f.expectContent(f.mounts[1].getPath("file"), "x")
}

func TestIOUringReadIntoMapping(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.skipWithoutReadableRings()
	runMappedIOChecks(t, f, "io_uring_read", "io_uring_fixed_read", "io_uring_erased_read", "io_uring_erased_read_beside_store")
}

func TestLocalDirectReadIntoNewMapping(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.skipWithoutDirectIO()
	runMappedIOChecks(t, f, "local_direct_read", "local_direct_io_beside_thread")
}

func TestAllocationAfterRemoval(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"allocation_after_removal", "failed_writes_beside_removals"} {
		t.Run(name, func(t *testing.T) {
			f, _ := newFixtureOnFileSystem(t, "tmpfs", "size=1m")
			f.runMappedIOCheck(name)
		})
	}
}
