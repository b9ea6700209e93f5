package lockfs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

func TestFileData(t *testing.T) {
	t.Parallel()
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"MappingAndSystemCalls": testMappingAndSystemCalls,
		"MappingFollowsSize":    testMappingFollowsSize,
		"MappingAndTruncations": func(f *fixture) { f.runMappingCheck("truncations") },
		"AppendFlag":            testAppendFlag,
		"NoAppendFlag":          testNoAppendFlag,
		"LMDBLockFile":          testLMDBLockFile,
		"WholeWrites":           testWholeWrites,
		"SizeOfOpenFile":        testSizeOfOpenFile,
	})
}

// runMappingCheck runs a function of testdata/mappings.py on a file with its name.
func (f *fixture) runMappingCheck(name string) {
	f.Helper()
	f.runScript(fmt.Sprintf(`MOUNT_PID=%d python3 testdata/mappings.py %s "$1/%[2]s" "$2/%[2]s"`,
		f.mounts[0].command.Process.Pid, name), "python3")
}

func testMappingAndSystemCalls(f *fixture) { f.runMappingCheck("system_calls") }
func testMappingFollowsSize(f *fixture)    { f.runMappingCheck("growth") }

// The kernel does not tell the mount of RWF_APPEND. It sends its own size as the offset.
func testAppendFlag(f *fixture) {
	for recordBytes, recordCount := range map[int]int{3: 200, 1<<20 + 1: 4} {
		name := fmt.Sprint("flagged-", recordBytes)
		files := f.openOnEachMount(name)
		f.runOnEachMount(func(index int, _ *mountProcess) (err error) {
			record := [][]byte{bytes.Repeat([]byte{byte(index + 1)}, recordBytes)}
			for count := 0; count < recordCount && err == nil; count++ {
				_, err = unix.Pwritev2(int(files[index].Fd()), record, 0, unix.RWF_APPEND)
			}
			return err
		})
		content, err := os.ReadFile(filepath.Join(f.source, name))
		f.check(err)
		var wholeCounts [nodeCount + 1]int
		for record := range slices.Chunk(content, recordBytes) {
			if bytes.Count(record, record[:1]) == recordBytes {
				wholeCounts[record[0]]++
			}
		}
		if wholeCounts != [...]int{0, recordCount, recordCount, recordCount} {
			f.Errorf("%s has %v whole records of each value: expected %d for each node", name, wholeCounts, recordCount)
		}
	}
}

func testNoAppendFlag(f *fixture) {
	path := f.mounts[0].getPath("header")
	f.writeFile(path, "old body")
	file := f.openFile(path, os.O_WRONLY|os.O_APPEND)
	_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("new")}, 0, unix.RWF_NOAPPEND)
	if errors.Is(err, unix.EOPNOTSUPP) {
		f.Skip("RWF_NOAPPEND needs Linux 6.9")
	}
	f.check(err)
	f.expectContent(path, "new body")
}

// The kernel splits each of these writes into several requests.
func testWholeWrites(f *fixture) {
	for name, createBuffers := range map[string]func(value []byte) [][]byte{
		"unaligned": func(value []byte) [][]byte { return [][]byte{bytes.Repeat(value, 1<<20+1)[1:]} },
		"vectors":   func(value []byte) [][]byte { return slices.Repeat([][]byte{value}, 1000) },
	} {
		files := f.openOnEachMount(name)
		for round := range 100 {
			f.runOnEachMount(func(index int, _ *mountProcess) error {
				_, err := unix.Pwritev(int(files[index].Fd()), createBuffers([]byte{byte(index)}), 0)
				return err
			})
			content, err := os.ReadFile(filepath.Join(f.source, name))
			if f.check(err); bytes.Count(content, content[:1]) != len(content) {
				f.Fatalf("%s, round %d: the file has data of several writes", name, round)
			}
		}
	}
}

// Each of the calls uses the kernel's size without a request for it.
func testSizeOfOpenFile(f *fixture) {
	files := f.openOnEachMount("resized")
	changer, observer, third := int(files[0].Fd()), int(files[1].Fd()), files[2].Fd()
	output := int(f.openFile(f.mounts[1].getPath("resized-copy"), os.O_CREATE|os.O_WRONLY).Fd())
	f.writeFile(f.mounts[0].getPath("resized-input"), "x")
	input := int(f.openFile(f.mounts[0].getPath("resized-input"), os.O_RDONLY).Fd())
	changes := []struct {
		size  int
		apply func() error
	}{
		{100, func() error { _, err := unix.Pwrite(changer, make([]byte, 100), 0); return err }},
		{9000, func() error { return unix.Ftruncate(changer, 9000) }},
		{50, func() error { return unix.Ftruncate(changer, 50) }},
		{5000, func() error { return unix.Fallocate(changer, 0, 0, 5000) }},
		{7001, func() error {
			_, err := unix.CopyFileRange(input, new(int64), changer, new(int64(7000)), 1, 0)
			return err
		}},
		{0, func() error { return os.WriteFile(files[0].Name(), nil, 0) }},
	}
	for name, readSize := range map[string]func() (int, error){
		"copy_file_range": func() (int, error) {
			return unix.CopyFileRange(observer, new(int64), output, new(int64), 1<<20, 0)
		},
		"sendfile": func() (int, error) { return unix.Sendfile(output, observer, new(int64), 1<<20) },
		"a lock at SEEK_END": func() (int, error) {
			lock, query := unix.Flock_t{Type: unix.F_WRLCK, Whence: io.SeekEnd}, unix.Flock_t{Type: unix.F_WRLCK}
			err := errors.Join(unix.FcntlFlock(uintptr(observer), unix.F_OFD_SETLK, &lock),
				unix.FcntlFlock(third, unix.F_OFD_GETLK, &query),
				unix.FcntlFlock(uintptr(observer), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
			return int(query.Start), err
		},
		"an append": func() (int, error) {
			_, writeErr := unix.Pwritev2(observer, [][]byte{{1}}, -1, unix.RWF_APPEND)
			offset, err := unix.Seek(observer, 0, io.SeekCurrent)
			return int(offset - 1), errors.Join(writeErr, err)
		},
	} {
		f.check(unix.Ftruncate(changer, 0))
		for _, change := range changes {
			f.check(change.apply())
			if size, err := readSize(); size != change.size || err != nil {
				f.Errorf("%s used the size %d, with error %v: expected %d", name, size, err, change.size)
			}
		}
	}
}

// LMDB waits for a shared lock on byte 0, and then for mutexes in the mapped file, which no other node can wake.
func testLMDBLockFile(f *fixture) {
	for name, expected := range map[string]error{"lock.mdb": unix.EBUSY, "data-lock": unix.EBUSY, "other-lock": nil} {
		files := f.openOnEachMount(name)
		if expected != nil {
			f.check(binary.Write(files[0], binary.NativeEndian, uint32(0xBEEFC0DE)))
		}
		attach := func(file *os.File) error {
			return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: unix.F_RDLCK, Len: 1})
		}
		sameNode := f.openFile(files[0].Name(), os.O_RDWR)
		f.check(errors.Join(attach(files[0]), attach(sameNode)))
		f.expectError("the lock of a second node on "+name, attach(files[1]), expected)
		for _, file := range []*os.File{files[0], sameNode} {
			f.check(unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
		}
		f.check(attach(files[2]))
	}
}
