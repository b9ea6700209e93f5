package lockfs

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// startDrain returns once node 2 refuses a new job.
func (f *fixture) startDrain() {
	f.Helper()
	clustertest.WaitUntil(f, "node 2 refuses a new job", func() bool {
		_, _ = f.runCommand("drain", "--timeout", "200ms") // The drain continues.
		output, _ := f.runCommand("run", "--exact", "probe", "--", "true")
		return strings.Contains(output, "draining")
	})
}

func TestDrainServesAllJobsOfTheMount(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	runInHeir, runInCaller := f.startInterpreter(f.mounts[1].mountpoint), f.startInterpreter(f.mounts[1].mountpoint)
	// The child continues to read the lines, and has made no request.
	f.check(runInHeir(`open_file("inherited"); os.fork() and os._exit(0)`))
	stopCalls := f.startLoop(func() error { return runInCaller(`os.close(open_file("closed"))`) })
	f.startDrain()
	stopCalls()
	line := fmt.Sprintf(`import subprocess; subprocess.run([%q, "run", "--socket", %q, "--exact", "job", "--", "true"], check=True)`,
		f.cluster.GetBinary(), f.cluster.GetSocketPath(2))
	err := errors.Join(runInCaller(line), runInHeir(line))
	_, cancelErr := f.runCommand("drain", "--cancel")
	f.check(errors.Join(err, cancelErr))
}

func TestDrainKeepsTheMountForAWaiter(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	client, target := clustertest.Dial(t, f.cluster, 1), loftlock.Resource{Name: "job"}
	lock, err := client.Lock(t.Context(), target, loftlock.EX)
	f.check(err)
	waitForJob := f.startCommand("run", "--exact", "job", "--", "touch", f.mounts[1].getPath("frame"))
	f.waitForWaiters(client, target, 1)
	f.startDrain()
	time.Sleep(6 * time.Second) // An idle mount stops after 5 s.
	f.check(lock.Unlock(t.Context()))
	if output, err := waitForJob(); err != nil {
		t.Errorf("the job returned %v: %s", err, output)
	}
	f.waitForExit(f.mounts[1])
}

func TestEndOfDaemonWritesDirtyPages(t *testing.T) {
	t.Parallel()
	for name, endDaemon := range map[string]func(*localcluster.Cluster, int) error{
		"SIGINT": (*localcluster.Cluster).StopNode, "SIGKILL": (*localcluster.Cluster).KillNode,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, localcluster.Options{Settings: map[string]any{"drain_timeout": "2s"}})
			runLine := f.startInterpreter(f.mounts[2].mountpoint)
			f.check(runLine(`import mmap, time; descriptor = os.open("file", os.O_CREAT | os.O_RDWR); os.write(descriptor, b"old"); ` +
				`page = mmap.mmap(descriptor, 3); page[:] = b"new"`))
			ended, expected := startOperation(func() error { return endDaemon(f.cluster, 3) }), "new"
			// A successful statvfs shows that the second store has preceded the end of the mount.
			if name == "SIGINT" && runLine(`time.sleep(0.3); page[:] = b"NEW"; os.statvfs(".")`) == nil {
				expected = "NEW"
			}
			f.check(f.waitForResult(ended))
			f.waitForExit(f.mounts[2])
			f.expectContent(f.mounts[0].getPath("file"), expected)
		})
	}
}
