package c

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// startDriverOnOneCPU returns a driver that has not connected yet.
func (f *fixture) startDriverOnOneCPU() *driver {
	f.Helper()
	d := f.startDriverCommand(f.newCommand(compileProgram(f, "tests/driver.c")))
	var allowed, single unix.CPUSet
	requireSuccess(f, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; single.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			single.Set(cpu)
		}
	}
	requireSuccess(f, unix.SchedSetaffinity(d.pid, &single))
	return d
}

// setSoftLimit returns the previous value.
func (d *driver) setSoftLimit(resource int, value uint64) uint64 {
	d.Helper()
	var limit unix.Rlimit
	requireSuccess(d, unix.Prlimit(d.pid, resource, nil, &limit))
	requireSuccess(d, unix.Prlimit(d.pid, resource, &unix.Rlimit{Cur: min(value, limit.Max), Max: limit.Max}, nil))
	return limit.Cur
}

func readAddressSpaceBytes(t testing.TB, pid int) int {
	t.Helper()
	content, readErr := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	var pageCount int
	_, scanErr := fmt.Sscan(string(content), &pageCount)
	requireSuccess(t, readErr, scanErr)
	return pageCount * os.Getpagesize()
}

// The test sets no RLIMIT_AS, under which neither the race detector nor a sanitizer starts.
func TestWaitingThreadsTakeLittleAddressSpaceInTheHelper(t *testing.T) {
	t.Parallel()
	const waiterCount, maxThreadCount, maxGrowthBytes = 128, 64, 512 << 20
	f := newFixture(t, startCluster(t, localcluster.Options{}))
	d := f.startDriverOnOneCPU()
	d.expect(statusOK, "close 0") // The driver has read the limit for its own threads.
	d.setSoftLimit(unix.RLIMIT_STACK, 256<<20)
	d.expect(statusOK, "connect 0")
	helperPID := d.findHelper()
	initialBytes := readAddressSpaceBytes(t, helperPID)
	held := f.holdPath("file", loftlock.EX)
	d.send("threads 0 %s", f.getPath("file"))
	clustertest.WaitUntil(t, "all threads wait", func() bool { return len(f.getLocks("file").Waiting) == waiterCount })
	requireSuccess(t, held.Unlock(f.ctx))
	d.expectOutcome(statusOK)
	d.expect(statusOK, "name 0 EX %s", f.getPath("file"))
	threadCount, growthBytes := len(procfs.ReadThreadStats(helperPID)), readAddressSpaceBytes(t, helperPID)-initialBytes
	if threadCount > maxThreadCount || growthBytes > maxGrowthBytes {
		t.Fatalf("the helper has %d threads and has grown by %d bytes, expected at most %d and %d", threadCount, growthBytes, maxThreadCount, maxGrowthBytes)
	}
}

func TestLocksOfAStoppedHostAreSaved(t *testing.T) {
	t.Parallel()
	clustertest.RequireSocketDiagnostics(t)
	cluster := startCluster(t, localcluster.Options{Directory: clustertest.CreateMemoryDirectory(t)})
	t.Run("OneCPU", func(t *testing.T) {
		f := newFixture(t, cluster)
		d := f.startDriverOnOneCPU()
		d.expect(statusOK, "connect 0")
		d.expect(statusOK, "path 0 EX file")
		requireSuccess(t, unix.Kill(d.pid, unix.SIGSTOP))
		f.waitUntilSaved("file")
		d.kill()
	})
	t.Run("FullControlSocket", func(t *testing.T) {
		f := newFixture(t, cluster)
		d, names := f.startDriver(), listFrames(f.getPath("frames"), 1000)
		d.expect(statusOK, "names 0 flags=1 PR %s", strings.Join(names, " "))
		requireSuccess(t, unix.Kill(d.pid, unix.SIGSTOP))
		results := make(chan error, len(names))
		for _, name := range names {
			go func() {
				_, err := f.observer.Lock(f.ctx, loftlock.Resource{Name: name}, loftlock.EX)
				results <- err
			}()
		}
		f.waitUntilSaved("frames")
		requireSuccess(t, unix.Kill(d.pid, unix.SIGCONT))
		d.expect(statusOK, "unlock 0")
		for range names {
			requireSuccess(t, <-results)
		}
	})
}

func TestHostAtItsDescriptorLimitOutlastsRestarts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, localcluster.Options{}))
	longPath := f.getPath(strings.Repeat("d", len(unix.RawSockaddrUnix{}.Path))) + "/socket"
	requireSuccess(t, os.Mkdir(strings.TrimSuffix(longPath, "socket"), 0o755), os.Symlink(f.cluster.GetSocketPath(hostNode), longPath))
	drivers := map[string]*driver{}
	for leaf, socketPath := range map[string]string{"short": f.cluster.GetSocketPath(hostNode), "long": longPath} {
		d := f.startDriverCommand(f.newCommand(compileProgram(t, "tests/driver.c")))
		d.expect(statusOK, "connect 0 %s", socketPath)
		d.expect(statusOK, "path 0 EX %s", leaf)
		defer d.setSoftLimit(unix.RLIMIT_NOFILE, d.setSoftLimit(unix.RLIMIT_NOFILE, 24)) // A sanitizer opens files at the exit.
		d.waitUntil(1, "open 1 /dev/null")
		drivers[leaf] = d
	}
	for _, stopNode := range []func(int) error{f.cluster.KillNode, f.cluster.TerminateNode} {
		requireSuccess(t, stopNode(hostNode), f.cluster.RestartNode(f.ctx, hostNode))
		for leaf, d := range drivers {
			d.expect(statusOK, "name 1 timeout=%d EX after", clustertest.Timeout.Milliseconds())
			d.expect(statusOK, "unlock 1")
			f.expectConflict(leaf, loftlock.EX, true)
			d.waitUntil(1, "open 1 /dev/null")
		}
	}
	for _, d := range drivers {
		d.expect(statusOK, "unlock 0")
	}
}
