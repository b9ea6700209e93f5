package mountspeed

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	benchmarkNodeCount = 4
	frameBytes         = 50 << 20
	tileBytes          = 64 << 10
)

// operation accesses one directory, which has one of paths on each node.
type operation func(paths []string) error

// workload is one row of the benchmark.
type workload struct {
	name string
	// populate, if set, creates root's files directly in the source.
	populate func(directory string) error
	// prepare, if set, precedes run and is not timed.
	prepare, run operation
	// hasWarmRow adds a row in which run is repeated after warmDelay.
	hasWarmRow bool
	program    string
}

var workloads = []workload{
	{name: "python", program: "/usr/bin/python3", populate: populateModules, hasWarmRow: true,
		run: runOnFirstNode(`PYTHONPATH=$(seq -s : -f "$1/entry%g" 0 49) /usr/bin/python3 "$1/job.py"`)},
	{name: "glob", populate: populateFiles(10000, 10000, 0), hasWarmRow: true, run: runOnFirstNode(`: "$1"/0/*.exr`)},
	{name: "find", populate: populateFiles(10000, 100, 0), hasWarmRow: true, run: runOnFirstNode(`find "$1" -name '*.tmp'`)},
	{name: "ls-l", populate: populateFiles(10000, 10000, 0), hasWarmRow: true, run: runOnFirstNode(`ls -l "$1/0"`)},
	{name: "du", populate: populateFiles(10000, 100, 0), hasWarmRow: true, run: runOnFirstNode(`du -s "$1"`)},
	{name: "small-files", populate: populateFiles(3000, 100, 4096), hasWarmRow: true, run: readFiles(3000, 3000, 4096)},
	{name: "playback", populate: populateFiles(8, 100, frameBytes), hasWarmRow: true, run: readFiles(8, 8, frameBytes)},
	{name: "tiles", populate: populateFiles(1, 1, 4*frameBytes), hasWarmRow: true, run: readTiles},
	{name: "git-status", program: "git", populate: populateRepository, hasWarmRow: true,
		run: runOnFirstNode(`git --no-optional-locks -C "$1/repository" status --short`)},
	{name: "failed-stats", populate: populateFiles(50, 1, 0), run: statMissingFiles},
	{name: "hot-open", populate: populateFiles(20, 100, 4096), run: readFiles(5000, 20, 4096)},
	{name: "write-4KiB", run: writeFrames(1, 4<<10)},
	{name: "write-64KiB", run: writeFrames(2, 64<<10)},
	{name: "write-1MiB", run: writeFrames(4, 1<<20)},
	{name: "create", run: visitFiles(1, 1, 0, createFile)},
	{name: "stat", prepare: visitFiles(1, 1, 0, createFile), run: visitFiles(1, 1, 0, statFile)},
	{name: "rename", prepare: visitFiles(1, 1, 0, createFile), run: visitFiles(1, 1, 0, renameFile)},
	{name: "unlink", prepare: visitFiles(1, 1, 0, createFile), run: visitFiles(1, 1, 0, unix.Unlink)},
	{name: "create-4-nodes-4-directories", run: visitFiles(4, 4, 0, createFile)},
	{name: "stat-4-nodes-4-directories", prepare: visitFiles(4, 4, 0, createFile), run: visitFiles(4, 4, 1, statFile)},
	{name: "unlink-4-nodes-4-directories", prepare: visitFiles(4, 4, 0, createFile), run: visitFiles(4, 4, 1, unix.Unlink)},
	{name: "create-4-nodes-1-directory", run: visitFiles(4, 1, 0, createFile)},
	{name: "stat-4-nodes-1-directory", prepare: visitFiles(4, 1, 0, createFile), run: visitFiles(4, 1, 1, statFile)},
	{name: "unlink-4-nodes-1-directory", prepare: visitFiles(4, 1, 0, createFile), run: visitFiles(4, 1, 1, unix.Unlink)},
	{name: "append", run: appendRecords(1, 5000)},
	{name: "append-4-nodes", run: appendRecords(4, 250)},
	{name: "flock", run: repeatOnFile(1000, toggleFlock)},
	{name: "fcntl", run: repeatOnFile(1000, toggleRecordLock)},
	{name: "git-clone", program: "git", populate: populateRepository,
		run: runOnFirstNode(`git clone -q --no-hardlinks "$1/repository" "$1/clone"`)},
	{name: "tar-x", program: "git", populate: populateRepository, run: runOnFirstNode(`cd "$1"; tar -xf tree.tar`)},
	{name: "sqlite", program: "sqlite3", run: runOnFirstNode(`(echo 'pragma synchronous=off; create table t(a);'
		yes 'insert into t values (randomblob(200));' | head -n 200) | sqlite3 "$1/database"`)},
	{name: "rsync", program: "rsync", populate: populateFiles(1000, 100, 4096),
		run: runOnFirstNode(`rsync -rt "$1"/[0-9] "$1/copy"`)},
}

func runOnFirstNode(script string) operation {
	return func(paths []string) error { return runScript(script, paths[0]) }
}

// runOnNodes runs access as the user, concurrently for the first nodeCount nodes.
func runOnNodes(nodeCount int, access func(nodeIndex int, directory string) error) operation {
	return func(paths []string) error {
		results := make([]error, nodeCount)
		var group sync.WaitGroup
		for index := range nodeCount {
			group.Go(func() { results[index] = runAsUser(func() error { return access(index, paths[index]) }) })
		}
		group.Wait()
		return errors.Join(results...)
	}
}

// repeatCall calls call with each index below count, until it fails.
func repeatCall(count int, call func(index int) error) error {
	for index := range count {
		if err := call(index); err != nil {
			return fmt.Errorf("call %d: %w", index, err)
		}
	}
	return nil
}

// withFile avoids os.File, whose poller would add a request.
func withFile(path string, flags int, use func(descriptor int) error) error {
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(use(descriptor), unix.Close(descriptor))
}

func writeFile(path string, content []byte) error {
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644))
}

func getFilePath(directory string, index, filesPerDirectory int) string {
	return fmt.Sprintf("%s/%d/beauty.%05d.exr", directory, index/filesPerDirectory, index)
}

// populateFiles fills each file with the low byte of its index.
func populateFiles(fileCount, filesPerDirectory, fileBytes int) func(string) error {
	return func(directory string) error {
		return repeatCall(fileCount, func(index int) error {
			return writeFile(getFilePath(directory, index, filesPerDirectory), bytes.Repeat([]byte{byte(index)}, fileBytes))
		})
	}
}

func populateModules(directory string) error {
	job := []byte("import argparse, json, logging, subprocess\n")
	err := repeatCall(200, func(index int) error {
		job = fmt.Appendf(job, "import module%d\n", index)
		return writeFile(fmt.Sprintf("%s/entry%d/module%d.py", directory, index%50, index), bytes.Repeat([]byte("def f(): pass\n"), 30))
	})
	return errors.Join(err, writeFile(directory+"/job.py", job), exec.Command("/usr/bin/python3", "-m", "compileall", directory).Run())
}

func populateRepository(directory string) error {
	err := repeatCall(500, func(index int) error {
		return writeFile(getFilePath(directory+"/repository/tree", index, 20), bytes.Repeat(fmt.Appendln(nil, index), 1000))
	})
	command := exec.Command("sh", "-ec", `cd repository; touch -d 2020-01-01 tree/*/*; tar -cf ../tree.tar tree
		git init -q; git add .; git -c user.name=a -c user.email=a@example.com commit -qm import; git gc -q
		git config core.checkStat minimal; git config core.trustctime false`)
	command.Dir = directory
	return errors.Join(err, command.Run(), writeFile(filepath.Dir(directory)+"/.gitconfig", []byte("[safe]\ndirectory=*\n")))
}

// readFile checks the content of a file of populateFiles.
func readFile(path string, index, fileBytes int, buffer []byte) error {
	return withFile(path, unix.O_RDONLY, func(descriptor int) error {
		err := unix.Fstat(descriptor, new(unix.Stat_t))
		var length int
		for remaining := fileBytes; remaining > 0 && err == nil; remaining -= length {
			if length, err = unix.Read(descriptor, buffer); err == nil && (length == 0 || buffer[length-1] != byte(index)) {
				return fmt.Errorf("%s has wrong data %d bytes before its end", path, remaining)
			}
		}
		return err
	})
}

func readFiles(readCount, fileCount, fileBytes int) operation {
	return runOnNodes(1, func(_ int, directory string) error {
		buffer := make([]byte, 1<<20)
		return repeatCall(readCount, func(index int) error {
			return readFile(getFilePath(directory, index%fileCount, 100), index%fileCount, fileBytes, buffer)
		})
	})
}

var readTiles = runOnNodes(1, func(_ int, directory string) error {
	random, buffer := rand.New(rand.NewPCG(1, 1)), make([]byte, tileBytes)
	return withFile(getFilePath(directory, 0, 1), unix.O_RDONLY, func(descriptor int) error {
		return repeatCall(2000, func(int) error {
			_, err := unix.Pread(descriptor, buffer, random.Int64N(4*frameBytes/tileBytes)*tileBytes)
			return err
		})
	})
})

func statFile(path string) error { return unix.Stat(path, new(unix.Stat_t)) }

func statMissingFile(path string) error {
	if err := statFile(path); !errors.Is(err, unix.ENOENT) {
		return errors.Join(fmt.Errorf("stat %s: expected ENOENT", path), err)
	}
	return nil
}

var statMissingFiles = runOnNodes(1, func(_ int, directory string) error {
	return repeatCall(10000, func(index int) error {
		return statMissingFile(fmt.Sprintf("%s/%d/plugin%d.so", directory, index%50, index/50%10))
	})
})

func writeFrames(frameCount, callBytes int) operation {
	return runOnNodes(1, func(_ int, directory string) error {
		buffer := make([]byte, callBytes)
		return repeatCall(frameCount, func(index int) error {
			path := fmt.Sprintf("%s/frame.%04d.exr", directory, index)
			err := withFile(path+".tmp", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC, func(descriptor int) error {
				return repeatCall(frameBytes/callBytes, func(int) error { return writeBuffer(descriptor, buffer) })
			})
			return errors.Join(err, unix.Rename(path+".tmp", path))
		})
	})
}

func writeBuffer(descriptor int, buffer []byte) error {
	length, err := unix.Write(descriptor, buffer)
	if err == nil && length != len(buffer) {
		return fmt.Errorf("a write of %d bytes returned %d", len(buffer), length)
	}
	return err
}

func createFile(path string) error {
	return withFile(path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, func(int) error { return nil })
}

func renameFile(path string) error { return unix.Rename(path, path+".final") }

// visitFiles divides 1,000 files among the nodes. Each visits those of the node whose index is higher by nodeOffset.
func visitFiles(nodeCount, directoryCount, nodeOffset int, visit func(path string) error) operation {
	return runOnNodes(nodeCount, func(nodeIndex int, directory string) error {
		ownerIndex := (nodeIndex + nodeOffset) % nodeCount
		directory = fmt.Sprint(directory, "/", ownerIndex%directoryCount)
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return err
		}
		return repeatCall(1000/nodeCount, func(index int) error { return visit(fmt.Sprintf("%s/%d.%d", directory, ownerIndex, index)) })
	})
}

func appendRecords(nodeCount, recordCount int) operation {
	return runOnNodes(nodeCount, func(_ int, directory string) error {
		record := make([]byte, 100)
		return withFile(directory+"/log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND, func(descriptor int) error {
			return repeatCall(recordCount, func(int) error { return writeBuffer(descriptor, record) })
		})
	})
}

func repeatOnFile(callCount int, call func(descriptor int) error) operation {
	return runOnNodes(1, func(_ int, directory string) error {
		return withFile(directory+"/lock", unix.O_RDWR|unix.O_CREAT, func(descriptor int) error {
			return repeatCall(callCount, func(int) error { return call(descriptor) })
		})
	})
}

func toggleFlock(descriptor int) error {
	return errors.Join(unix.Flock(descriptor, unix.LOCK_EX), unix.Flock(descriptor, unix.LOCK_UN))
}

func toggleRecordLock(descriptor int) error {
	return errors.Join(unix.FcntlFlock(uintptr(descriptor), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK, Len: 1}),
		unix.FcntlFlock(uintptr(descriptor), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK, Len: 1}))
}
