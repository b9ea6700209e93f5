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
