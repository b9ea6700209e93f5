package lockfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// The files start in the source, so that node 2 has had no conflict and holds the locks that cover its check.
func TestCachedPathCheck(t *testing.T) {
	t.Parallel()
	shared := newFixture(t, localcluster.Options{})
	for name, test := range map[string]struct{ lockedPath, change string }{
		"None":        {"shot/take/file", "true"},
		"File":        {"shot/take/final", "mv shot/take/file shot/take/final"},
		"Link":        {"shot/take/final", "ln shot/take/file shot/take/final"},
		"Parent":      {"shot/final/file", "mv shot/take shot/final"},
		"Grandparent": {"final/take/file", "mv shot final"},
	} {
		for changingNode := 1; changingNode <= 2; changingNode++ {
			directory := fmt.Sprint(name, changingNode)
			t.Run(directory, func(t *testing.T) {
				f := shared.forTest(t)
				f.check(os.MkdirAll(filepath.Join(f.source, directory, "shot/take"), 0o755))
				f.writeFile(filepath.Join(f.source, directory, "shot/take/file"), "")
				file := f.openFile(f.mounts[1].getPath(directory+"/shot/take/file"), os.O_RDONLY)
				f.check(errors.Join(setFlock(file, unix.LOCK_EX), setFlock(file, unix.LOCK_UN)))
				lock := f.lockPath(directory + "/" + test.lockedPath)
				f.runScript(fmt.Sprintf(`cd "$%d/%s"; %s`, changingNode, directory, test.change))
				f.expectError("flock beside the path lock", setFlock(file, unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)
				f.check(errors.Join(lock.Unlock(t.Context()), setFlock(file, unix.LOCK_EX|unix.LOCK_NB)))
			})
		}
	}
}
