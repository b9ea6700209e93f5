package lockfs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func (f *fixture) hasRemovedFileOpen(mount *mountProcess, name string) bool {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", mount.command.Process.Pid))
	f.check(err)
	return slices.ContainsFunc(paths, func(path string) bool {
		target, _ := os.Readlink(path) // The descriptor may have been closed.
		return target == filepath.Join(f.source, name)+" (deleted)"
	})
}

func TestRemovedFile(t *testing.T) {
	t.Parallel()
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"FIFOStaysUsable": func(f *fixture) {
			f.check(unix.Mkfifo(f.mounts[0].getPath("fifo"), 0o644))
			fifos := []*os.File{f.openFile(f.mounts[0].getPath("fifo"), os.O_RDWR), f.openFile(f.mounts[1].getPath("fifo"), os.O_RDWR)}
			f.check(os.Remove(fifos[0].Name()))
			time.Sleep(2 * descriptorTimeout)
			for _, fifo := range fifos {
				_, err := fifo.Stat()
				f.check(err)
			}
		},
		"SpaceIsFreed": func(f *fixture) {
			// The conflict on the directory keeps node 2 from caching the entry, so the removal does not invalidate it.
			f.getStat(f.mounts[1].mountpoint)
			f.writeFile(f.mounts[0].getPath("large"), "content")
			useTime := time.Now()
			f.getStat(f.mounts[1].getPath("large"))
			f.check(os.Remove(f.mounts[0].getPath("large")))
			clustertest.WaitUntil(f, "node 2 has closed the file", func() bool { return !f.hasRemovedFileOpen(f.mounts[1], "large") })
			if elapsed := time.Since(useTime); elapsed >= descriptorTimeout {
				f.Errorf("node 2 kept the file for %v: expected less than %v", elapsed, descriptorTimeout)
			}
		},
	})
}

// replacePathOnlyFile replaces a file that node 3 holds with O_PATH, between the two steps, and requires that it stays usable.
func (f *fixture) replacePathOnlyFile(before, after func()) {
	f.writeFile(f.mounts[2].getPath("file"), "old")
	f.writeFile(f.mounts[0].getPath("next"), "new")
	f.skipBeforeLinux(linuxVersion{6, 18})
	held := f.openFile(f.mounts[2].getPath("file"), unix.O_PATH)
	before()
	f.check(os.Rename(f.mounts[0].getPath("next"), f.mounts[0].getPath("file")))
	after()
	time.Sleep(2 * descriptorTimeout)
	f.expectContent(fmt.Sprint("/proc/self/fd/", held.Fd()), "old")
}

func TestIdlePathOnlyFileSurvivesRemoval(t *testing.T) {
	t.Parallel()
	newFixture(t, localcluster.Options{}).replacePathOnlyFile(func() { time.Sleep(2 * descriptorTimeout) }, func() {})
}

func TestRemovedPathOnlyFileSurvivesHandover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	f.replacePathOnlyFile(func() {}, func() { f.restartMount(false) })
}

// The change of the owner revokes all locks of the file, so node 3 does not learn of the removal.
func TestPathOnlyFileWithoutLocksSurvivesRemoval(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.replacePathOnlyFile(func() {
		f.check(os.Chown(f.mounts[0].getPath("file"), os.Geteuid(), -1))
		time.Sleep(3 * descriptorTimeout)
	}, func() {})
}
