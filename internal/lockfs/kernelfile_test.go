package lockfs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// Any thread may later use a relative path of the command line, or start the interim process.
func TestThreadsKeepWorkingDirectory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.writeFile(f.mounts[0].getPath("file"), "content")
	f.openFile(f.mounts[0].getPath("file"), os.O_RDONLY)
	f.check(os.Truncate(f.mounts[1].getPath("file"), 0)) // Node 1 opens the file on its own mount, to lower the size.
	expected, err := os.Readlink("/proc/self/cwd")
	f.check(err)
	clustertest.WaitUntil(f, "each thread of the mount is in "+expected, func() bool {
		links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/cwd", f.mounts[0].command.Process.Pid)) // The pattern is valid.
		return len(links) > 0 && !slices.ContainsFunc(links, func(link string) bool {
			directory, _ := os.Readlink(link)
			return directory != expected
		})
	})
}
