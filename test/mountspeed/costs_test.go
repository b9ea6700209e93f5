package mountspeed

import (
	"crypto/rand"
	"errors"
	"flag"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	gofs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

var showCostsFlag = flag.Bool("show-costs", false, "with -v, print the costs of one run of each call instead of checking them, and a benchmark's requests")

// costs maps a type of FUSE request, sourceCalls, lockOperations or holderQueries to its count.
type costs map[string]int

const (
	sourceCalls      = "source calls"
	lockOperations   = "lock operations"
	holderQueries    = "queries for holders"
	costFileBytes    = 4096
	scannedFileCount = 10
)

// asynchronousRequests can arrive after their call has returned.
var asynchronousRequests = []string{"RELEASE", "RELEASEDIR", "FORGET", "BATCH_FORGET", "INTERRUPT"}

// callCost is one access to a new directory, which has root's file "file", and two subdirectories with scannedFileCount files.
type callCost struct {
	name string
	// prepare may be nil.
	prepare, call func(directory string) error
	limits        costs
}

func statSample(directory string) error    { return statFile(directory + "/file") }
func statMissing(directory string) error   { return statMissingFile(directory + "/missing") }
func createSample(directory string) error  { return createFile(directory + "/new") }
func openDirectory(directory string) error { return statFile(directory + "/.") }

// useDirectory has the mount take the two access locks that all readers in directory share. The first writer takes a third.
func useDirectory(directory string) error { return statMissingFile(directory + "/other") }

func readSample(directory string) error {
	return readFile(directory+"/file", 0, costFileBytes, make([]byte, costFileBytes))
}

func listDirectory(directory string) error {
	return withFile(directory, unix.O_RDONLY|unix.O_DIRECTORY, func(descriptor int) error {
		for buffer := make([]byte, 4096); ; {
			if length, err := unix.Getdents(descriptor, buffer); length <= 0 {
				return err
			}
		}
	})
}

// scanDirectories lists each subdirectory and examines its files, as du does.
func scanDirectories(directory string) error {
	return repeatCall(2*scannedFileCount, func(index int) (err error) {
		path := getFilePath(directory, index, scannedFileCount)
		if index%scannedFileCount == 0 {
			err = listDirectory(filepath.Dir(path))
		}
		return errors.Join(err, statFile(path))
	})
}

// useNewFile repeats call ten times on the file of createSample.
func useNewFile(call func(descriptor int) error) func(string) error {
	return func(directory string) error {
		return withFile(directory+"/new", unix.O_WRONLY|unix.O_CREAT, func(descriptor int) error {
			return repeatCall(10, func(int) error { return call(descriptor) })
		})
	}
}

func repeatTwice(call func(string) error) func(string) error {
	return func(directory string) error { return errors.Join(call(directory), call(directory)) }
}

var (
	writeTenBlocks = useNewFile(func(descriptor int) error { return writeBuffer(descriptor, make([]byte, 4096)) })

	callCosts = []callCost{
		{"FirstStat", openDirectory, statSample, costs{"GETATTR": 1, "GETXATTR": 1, "LOOKUP": 1, lockOperations: 3, sourceCalls: 5}},
		{"RepeatedStat", statSample, statSample, costs{}},
		{"FirstFailedStat", useDirectory, statMissing, costs{"LOOKUP": 1, sourceCalls: 1}},
		{"FirstUseOfDirectory", openDirectory, useDirectory, costs{"LOOKUP": 1, lockOperations: 2, sourceCalls: 2}},
		{"RepeatedFailedStat", statMissing, statMissing, costs{}},
		{"FirstRead", useDirectory, readSample, costs{"FLUSH": 1, "GETXATTR": 1, "LOOKUP": 1, "OPEN": 1, "READ": 1, lockOperations: 4, sourceCalls: 10}},
		{"RepeatedRead", repeatTwice(readSample), readSample, costs{"FLUSH": 1, "GETXATTR": 1, "OPEN": 1, sourceCalls: 4}},
		{"Listing", useDirectory, listDirectory, costs{"OPENDIR": 1, "READDIR": 1, "READDIRPLUS": 1, sourceCalls: 4}},
		{"Creation", useDirectory, createSample, costs{"CREATE": 1, "FLUSH": 1, "LOOKUP": 1, lockOperations: 6, sourceCalls: 12}},
		{"StatAfterCreation", createSample, func(directory string) error { return statFile(directory + "/new") }, costs{"GETATTR": 1, "GETXATTR": 1, sourceCalls: 2}},
		{"FirstWrites", useDirectory, writeTenBlocks, costs{"CREATE": 1, "FLUSH": 1, "LOOKUP": 1, "WRITE": 10, lockOperations: 6, sourceCalls: 52}},
		{"Mkdir", createSample, func(directory string) error { return unix.Mkdir(directory+"/child", 0o755) }, costs{"GETATTR": 2, "GETXATTR": 1, "LOOKUP": 1, "MKDIR": 1, sourceCalls: 14}},
		{"Rename", createSample, func(directory string) error { return unix.Rename(directory+"/new", directory+"/renamed") }, costs{"GETATTR": 3, "GETXATTR": 1, "LOOKUP": 1, "RENAME": 1, sourceCalls: 16, lockOperations: 24}},
		{"Scan", openDirectory, scanDirectories, costs{"GETATTR": 8, "GETXATTR": 10, "LOOKUP": 17, "OPENDIR": 2, "READDIR": 2, "READDIRPLUS": 2, lockOperations: 76, sourceCalls: 150}},
		{"Unlink", createSample, func(directory string) error { return unix.Unlink(directory + "/new") }, costs{"GETATTR": 2, "GETXATTR": 1, "UNLINK": 1, lockOperations: 4, sourceCalls: 13}},
		{"TenWrites", repeatTwice(writeTenBlocks), writeTenBlocks, costs{"FLUSH": 1, "OPEN": 1, "WRITE": 10, sourceCalls: 44}},
		{"TenFlockPairs", repeatTwice(useNewFile(toggleFlock)), useNewFile(toggleFlock), costs{"FLUSH": 1, "OPEN": 1, "SETLKW": 20, lockOperations: 20, sourceCalls: 4}},
		{"TenRecordLockPairs", repeatTwice(useNewFile(toggleRecordLock)), useNewFile(toggleRecordLock), costs{"FLUSH": 1, "OPEN": 1, "SETLK": 10, "SETLKW": 10, lockOperations: 20, sourceCalls: 4}},
	}
)

// sourceCallCounter receives the debug log of go-fuse, which has one line for each request.
type sourceCallCounter struct{ atomic.Int64 }

func (c *sourceCallCounter) Write(line []byte) (int, error) {
	if fields := strings.Fields(string(line)); len(fields) > 2 && fields[0] == "rx" && !slices.Contains(asynchronousRequests, fields[2]) {
		c.Add(1)
	}
	return len(line), nil
}

// startCountingSource serves directory without any cache, so that each call of a mount is one request.
func startCountingSource(t *testing.T, directory string) (mountpoint string, counter *sourceCallCounter) {
	root, err := gofs.NewLoopbackRoot(directory)
	requireNoError(t, err)
	mountpoint, counter = createPublicDirectory(t), new(sourceCallCounter)
	options := &gofs.Options{MountOptions: fuse.MountOptions{
		AllowOther: true, DirectMountStrict: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH, Debug: true, Logger: log.New(counter, "", 0),
	}}
	_, err = gofs.Mount(mountpoint, root, options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, unix.Unmount(mountpoint, unix.MNT_DETACH)) })
	return mountpoint, counter
}

// TestCallCosts repeats a call that exceeds its limits, since an expired cache or the mount's probe can add to any one run.
func TestCallCosts(t *testing.T) {
	skipWithoutMountCapability(t)
	storage := createPublicDirectory(t)
	source, counter := startCountingSource(t, storage)
	mounts := startMounts(t, 1, source, "--assume-coherent")
	readCosts := func() costs {
		current := costs(mounts.countRequests())
		current[sourceCalls], current[lockOperations] = int(counter.Load()), mounts.countLockOperations(t)
		buffer := make([]byte, 32)
		length, err := unix.Getxattr(mounts.mountpoints[0], "system.loftlock.queries", buffer)
		if err == nil { // An earlier release lacks it.
			current[holderQueries], _ = strconv.Atoi(string(buffer[:length]))
		}
		return current
	}
	for _, expected := range callCosts {
		t.Run(expected.name, func(t *testing.T) {
			var actual costs
			defer func() { t.Logf("the last call cost %v, and the limits are %v", actual, expected.limits) }()
			clustertest.WaitUntil(t, "a call has stayed within its limits", func() bool {
				name := rand.Text()
				requireNoError(t, errors.Join(writeFile(filepath.Join(storage, name, "file"), make([]byte, costFileBytes)),
					populateFiles(2*scannedFileCount, scannedFileCount, 0)(filepath.Join(storage, name)),
					os.Chmod(filepath.Join(storage, name), 0o777)))
				directory := filepath.Join(mounts.mountpoints[0], name)
				requireNoError(t, runAsUser(func() error { return expected.prepare(directory) }))
				previous := readCosts()
				requireNoError(t, runAsUser(func() error { return expected.call(directory) }))
				actual = readCosts().subtract(previous)
				return actual.isWithin(expected.limits) || *showCostsFlag
			})
		})
	}
}

// subtract omits the zero counts and asynchronousRequests.
func (c costs) subtract(previous costs) costs {
	for name, count := range previous {
		c[name] -= count
	}
	for _, name := range asynchronousRequests {
		delete(c, name)
	}
	maps.DeleteFunc(c, func(_ string, count int) bool { return count == 0 })
	return c
}

func (c costs) isWithin(limits costs) bool {
	for name, count := range c {
		if count > limits[name] {
			return false
		}
	}
	return true
}
