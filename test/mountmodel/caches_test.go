package mountmodel

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/scanorder"
)

// A random program conflicts so often that the mounts cache little. These tests fill one cache of node 1, and then outdate it.

// cacheProbe is one kind of result that the kernel caches, in a directory that has the file "old".
type cacheProbe struct {
	name string
	// open returns a function that reports whether the directory shows the effect of change.
	open   func(t *testing.T, directory string) (isChanged func() (bool, error))
	change func(directory string) error
	kind   directoryKind
}

type directoryKind uint8

const (
	plainDirectory directoryKind = iota
	// In a stableDirectory, "old" has been unchanged for stableFileAge.
	stableDirectory
	// A scannedDirectory lists another file before "old", and has the files of "scanned".
	scannedDirectory
)

// stableFileAge is the age from which a mount gives a file long timeouts.
const stableFileAge = 10 * time.Second

var cacheProbes = []cacheProbe{
	{"missing-name", openNameProbe, createNewFile, plainDirectory},
	{"attributes", openAttributeProbe, extendOldFile, plainDirectory},
	{"entry", openEntryProbe, renameOldFile, plainDirectory},
	{"directory-time", openDirectoryTimeProbe, func(directory string) error { return os.WriteFile(directory+"/new", nil, 0o644) }, plainDirectory},
	{"created-attributes", withCreatedFile(openAttributeProbe), extendOldFile, plainDirectory},
	{"created-entry", withCreatedFile(openEntryProbe), renameOldFile, plainDirectory},
	{"stable-attributes", openAttributeProbe, extendOldFile, stableDirectory},
	{"stable-entry", openEntryProbe, renameOldFile, stableDirectory},
	{"listed-attributes", withScan(openSizeProbe), extendOldFile, scannedDirectory},
	{"listed-entry", withScan(openEntryProbe), renameOldFile, scannedDirectory},
}

func extendOldFile(directory string) error { return unix.Truncate(directory+"/old", 1) }
func renameOldFile(directory string) error {
	return unix.Rename(directory+"/old", directory+"/renamed")
}

// withCreatedFile makes the probe examine what the reply to a creation has cached.
func withCreatedFile(open func(*testing.T, string) func() (bool, error)) func(*testing.T, string) func() (bool, error) {
	return func(t *testing.T, directory string) func() (bool, error) {
		requireNoError(t, errors.Join(unix.Unlink(directory+"/old"), os.WriteFile(directory+"/old", nil, 0o644)))
		return open(t, directory)
	}
}

// withScan makes the first call of the probe list directory on a thread that has just scanned another one.
func withScan(open func(*testing.T, string) func() (bool, error)) func(*testing.T, string) func() (bool, error) {
	return func(t *testing.T, directory string) func() (bool, error) {
		isChanged := open(t, directory)
		var hasListed atomic.Bool
		requests, results := make(chan struct{}), make(chan error)
		go func() {
			runtime.LockOSThread()
			entries, err := os.ReadDir(directory + "/scanned")
			for _, entry := range entries {
				err = errors.Join(err, unix.Stat(directory+"/scanned/"+entry.Name(), new(unix.Stat_t)))
			}
			results <- err
			for range requests {
				_, err := os.ReadDir(directory)
				results <- err
			}
		}()
		requireNoError(t, <-results)
		t.Cleanup(func() { close(requests) })
		return func() (bool, error) {
			if !hasListed.Swap(true) {
				requests <- struct{}{}
				if err := <-results; err != nil {
					return false, err
				}
			}
			return isChanged()
		}
	}
}

func addScannedFiles(t *testing.T, directory string) {
	t.Helper()
	requireNoError(t, os.Mkdir(directory+"/scanned", 0o755))
	for index := range scanorder.SampleCount {
		requireNoError(t, os.WriteFile(fmt.Sprint(directory, "/scanned/", index), nil, 0o644))
	}
	for {
		listing, err := os.Open(directory)
		requireNoError(t, err)
		names, err := listing.Readdirnames(0)
		requireNoError(t, errors.Join(err, listing.Close()))
		if slices.DeleteFunc(names, func(name string) bool { return name == "scanned" })[0] != "old" {
			return
		}
		// The order is that of the creations, its reverse or that of a hash.
		requireNoError(t, errors.Join(os.Rename(directory+"/old", directory+"/"+rand.Text()), os.WriteFile(directory+"/old", nil, 0o644),
			os.WriteFile(directory+"/"+rand.Text(), nil, 0o644)))
	}
}

// createNewFile restores the modification time of directory, by which the kernel would notice the change.
func createNewFile(directory string) error {
	return errors.Join(unix.Mknod(directory+"/new", unix.S_IFREG|0o644, 0), os.Chtimes(directory, time.Time{}, time.Unix(1, 0)))
}

func openDescriptor(t *testing.T, path string) int {
	t.Helper()
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, unix.Close(descriptor)) })
	return descriptor
}

// The probes start at a descriptor, so that the expiry of no ancestor hides an outdated result.

func openNameProbe(t *testing.T, directory string) func() (bool, error) {
	descriptor := openDescriptor(t, directory)
	return func() (bool, error) {
		err := unix.Fstatat(descriptor, "new", new(unix.Stat_t), 0)
		if errors.Is(err, unix.ENOENT) {
			return false, nil
		}
		return true, err
	}
}

func openEntryProbe(t *testing.T, directory string) func() (bool, error) {
	descriptor := openDescriptor(t, directory)
	return func() (bool, error) {
		err := unix.Fstatat(descriptor, "old", new(unix.Stat_t), 0)
		if errors.Is(err, unix.ENOENT) {
			return true, nil
		}
		return false, err
	}
}

func openSizeProbe(t *testing.T, directory string) func() (bool, error) {
	descriptor := openDescriptor(t, directory)
	return func() (bool, error) {
		var stat unix.Stat_t
		err := unix.Fstatat(descriptor, "old", &stat, 0)
		return stat.Size > 0, err
	}
}

func openDirectoryTimeProbe(t *testing.T, directory string) func() (bool, error) {
	descriptor := openDescriptor(t, directory)
	return func() (bool, error) {
		var stat unix.Stat_t
		err := unix.Fstat(descriptor, &stat)
		return stat.Mtim.Sec > 1, err
	}
}

func openAttributeProbe(t *testing.T, directory string) func() (bool, error) {
	descriptor := openDescriptor(t, directory+"/old")
	return func() (bool, error) {
		var stat unix.Stat_t
		err := unix.Fstat(descriptor, &stat)
		return stat.Size > 0, err
	}
}

func populateProbedDirectory(t *testing.T, parent string) (directory string) {
	t.Helper()
	directory = filepath.Join(parent, rand.Text())
	requireNoError(t, errors.Join(os.Mkdir(directory, 0o755), os.WriteFile(directory+"/old", nil, 0o644),
		os.Chtimes(directory, time.Time{}, time.Unix(1, 0))))
	return directory
}

// directoryPool has directories for the probes that need a stable file. They age while their test waits for its turn.
type directoryPool struct {
	directories chan string
	stableTime  time.Time
}

func newDirectoryPool(t *testing.T, countPerProbe int) (pool directoryPool) {
	t.Helper()
	parent := t.TempDir()
	pool.directories = make(chan string, countPerProbe*len(cacheProbes))
	for _, probe := range cacheProbes {
		for index := 0; probe.kind == stableDirectory && index < countPerProbe; index++ {
			pool.directories <- populateProbedDirectory(t, parent)
		}
	}
	close(pool.directories)
	pool.stableTime = time.Now().Add(stableFileAge)
	return pool
}

// cachingMounts are the mounts of one test.
type cachingMounts struct {
	*mountSet
	directoryPool
}

// createProbedDirectory returns the paths on all nodes of a directory that has had no conflict.
func (s *cachingMounts) createProbedDirectory(t *testing.T, probe cacheProbe) (paths [nodeCount]string) {
	t.Helper()
	var directory string
	if probe.kind == stableDirectory {
		directory = <-s.directories
		requireNoError(t, os.Rename(directory, filepath.Join(s.sources[0], filepath.Base(directory))))
	} else {
		directory = populateProbedDirectory(t, s.sources[0])
	}
	if probe.kind == scannedDirectory {
		addScannedFiles(t, directory)
	}
	for node := range paths {
		paths[node] = filepath.Join(s.mountpoints[node], filepath.Base(directory))
	}
	return paths
}

func (s *cachingMounts) readRequestCounts(t *testing.T) string {
	t.Helper()
	buffer := make([]byte, 4096)
	length, err := unix.Getxattr(s.mountpoints[0], "system.loftlock.requests", buffer)
	requireNoError(t, err)
	return string(buffer[:length])
}

// fillCache returns once node 1 answers probe without a request.
func (s *cachingMounts) fillCache(t *testing.T, probe cacheProbe) (paths [nodeCount]string, isChanged func() (bool, error)) {
	t.Helper()
	paths = s.createProbedDirectory(t, probe)
	isChanged = probe.open(t, paths[0])
	clustertest.WaitUntil(t, "the kernel answers from its cache", func() bool {
		previousCounts := s.readRequestCounts(t)
		expectProbeResult(t, isChanged, false)
		return s.readRequestCounts(t) == previousCounts
	})
	return paths, isChanged
}

func expectProbeResult(t *testing.T, isChanged func() (bool, error), expected bool) {
	t.Helper()
	if actual, err := isChanged(); actual != expected || err != nil {
		t.Fatalf("the probe returned isChanged = %v and error %v: expected %v", actual, err, expected)
	}
}

func startCachingMounts(t *testing.T, options localcluster.Options, pool directoryPool) *cachingMounts {
	t.Helper()
	t.Parallel()
	if os.Geteuid() != 0 || *sourcesFlag != "" {
		t.Skip("the test needs root and a local source")
	}
	defer func() { time.Sleep(time.Until(pool.stableTime)) }()
	return &cachingMounts{startMountsWithOptions(t, noFault, options), pool}
}

func TestCacheAfterChange(t *testing.T) {
	mounts := startCachingMounts(t, localcluster.Options{}, newDirectoryPool(t, 4))
	t.Run("long-timeout", func(t *testing.T) {
		path := mounts.createProbedDirectory(t, cacheProbe{kind: stableDirectory})[0] + "/old"
		descriptor := openDescriptor(t, filepath.Dir(path))
		countLookups := func() string { return regexp.MustCompile(`LOOKUP \d+`).FindString(mounts.readRequestCounts(t)) }
		clustertest.WaitUntil(t, "an entry has outlasted the ordinary timeout", func() bool {
			requireNoError(t, unix.Stat(path, new(unix.Stat_t)))
			previousCount := countLookups()
			time.Sleep(mountlink.MaxCacheTimeout + 2*mountlink.CacheTimeoutMargin)
			requireNoError(t, unix.Fstatat(descriptor, "old", new(unix.Stat_t), 0))
			return countLookups() == previousCount
		})
	})
	for _, probe := range cacheProbes {
		for name, node := range map[string]int{"own-node": 0, "other-node": 1, "after-handover": 1} {
			t.Run(probe.name+"/"+name, func(t *testing.T) {
				paths, isChanged := mounts.fillCache(t, probe)
				if name == "after-handover" {
					mounts.injectFault(t, fault{kind: replaceMount})
				}
				requireNoError(t, probe.change(paths[node]))
				expectProbeResult(t, isChanged, true)
			})
		}
	}
}

// Node 1's first replies race with the revocation, and a local creation holds the kernel's lock of the directory.
func TestCacheBesideReplyInTransit(t *testing.T) {
	const roundCount, readerCount = 60, 3
	mounts := startCachingMounts(t, localcluster.Options{}, newDirectoryPool(t, roundCount))
	for _, probe := range cacheProbes {
		t.Run(probe.name, func(t *testing.T) {
			for round := range roundCount {
				paths := mounts.createProbedDirectory(t, probe)
				requireNoError(t, unix.Stat(paths[1]+"/.", new(unix.Stat_t)))
				var hasReturned atomic.Bool
				var calls sync.WaitGroup
				var probeMutex sync.RWMutex
				isChanged := probe.open(t, paths[0])
				for range readerCount {
					calls.Go(func() {
						time.Sleep(time.Duration(round) * 10 * time.Microsecond)
						if err := probeUntilChange(isChanged, &hasReturned, &probeMutex); err != nil {
							t.Errorf("round %d: %v", round, err)
						}
					})
				}
				if round%4 == 0 {
					calls.Go(func() { _ = unix.Mkdir(paths[0]+"/local", 0o755) }) // Only its wait matters.
				}
				err := probe.change(paths[1])
				hasReturned.Store(true)
				calls.Wait()
				requireNoError(t, err)
			}
		})
	}
}

// probeUntilChange returns after the first call of isChanged that has started after hasReturned was set. That call holds probeMutex
// alone, since Linux can give old attributes while it stores those of another thread's reply (TestKernelLimit/StatBesideUpdateOfFile).
func probeUntilChange(isChanged func() (bool, error), hasReturned *atomic.Bool, probeMutex *sync.RWMutex) error {
	for ; ; time.Sleep(20 * time.Microsecond) {
		isExpected, locker := hasReturned.Load(), probeMutex.RLocker()
		if isExpected {
			locker = probeMutex
		}
		locker.Lock()
		actual, err := isChanged()
		switch locker.Unlock(); {
		case err != nil:
			return err
		case isExpected && !actual:
			return errors.New("the probe does not show a change that has returned")
		case isExpected:
			return nil
		}
	}
}

// Each fault ends with the loss of node 1's locks. Its probes may then wait or fail.
func TestCacheOfFailedMount(t *testing.T) {
	pauseMount := func(s *mountSet) error { return localcluster.PauseProcess(s.processes[0].command.Process.Pid) }
	faults := map[string]func(*mountSet) error{
		"killed":  func(s *mountSet) error { return s.processes[0].command.Process.Signal(syscall.SIGKILL) },
		"aborted": func(s *mountSet) error { return unix.Unmount(s.mountpoints[0], unix.MNT_FORCE|unix.MNT_DETACH) },
		"stopped": func(s *mountSet) error { return s.processes[0].command.Process.Signal(syscall.SIGINT) },
		"frozen":  pauseMount,
		"fenced":  func(s *mountSet) error { return errors.Join(pauseMount(s), s.cluster.PauseNode(1)) },
	}
	pool := newDirectoryPool(t, len(faults))
	t.Parallel()
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			mounts := startCachingMounts(t, localcluster.Options{FenceMethod: "lease"}, pool)
			var changes []func() error
			var probes []func() (bool, error)
			for _, probe := range cacheProbes {
				paths, isChanged := mounts.fillCache(t, probe)
				changes, probes = append(changes, func() error { return probe.change(paths[1]) }), append(probes, isChanged)
			}
			requireNoError(t, inject(mounts.mountSet))
			for _, change := range changes {
				requireNoError(t, change())
			}
			results := make(chan error, len(probes))
			for index, isChanged := range probes {
				go func() {
					if actual, err := isChanged(); !actual && err == nil {
						results <- fmt.Errorf("the probe %s has an outdated result", cacheProbes[index].name)
					} else {
						results <- nil
					}
				}()
			}
			time.Sleep(100 * time.Millisecond) // A cached result arrives meanwhile. The exit fails the waiting probes.
			if name == "fenced" {
				requireNoError(t, mounts.cluster.KillNode(1))
			}
			_ = mounts.processes[0].command.Process.Kill() // It may have exited.
			for range probes {
				requireNoError(t, <-results)
			}
		})
	}
}
