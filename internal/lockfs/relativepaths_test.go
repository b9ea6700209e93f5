package lockfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// Each truncation moves a thread of the mount out of its working directory. Any thread may then reconnect to the daemon, or start
// the interim process.
func TestMountWithRelativePathsSurvivesRestarts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	directory, mountpoint := filepath.Dir(f.source), t.TempDir()
	socketPath, err := filepath.Rel(directory, f.cluster.GetSocketPath(3))
	f.check(err)
	relative := f.withSource(filepath.Base(f.source))
	relative.commandPrefix = []string{"env", "-C", directory}
	f.mounts[2] = relative.startMount(3, mountpoint, "--socket", socketPath)
	f.writeFile(f.source+"/file", "")
	runLine := f.startInterpreter(mountpoint)
	f.check(runLine(`file = open_file("file")`))
	for index := range 100 {
		f.check(os.Truncate(f.mounts[0].getPath("file"), int64(99-index)))
	}
	f.check(errors.Join(f.cluster.TerminateNode(3), f.cluster.RestartNode(clustertest.NewContext(t), 3), runLine(`os.write(file, b"x")`)))
	if warnings := f.restartMount(true); warnings != "" {
		t.Error(warnings)
	}
	f.check(runLine(`os.write(file, b"y")`))
	f.expectContent(f.mounts[0].getPath("file"), "xy")
}
