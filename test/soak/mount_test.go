package soak

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

const (
	counterSize  = 8
	counterCount = 4
)

// A versionedFile stores a number that writers increment under flock(2). Readers take no lock,
// so only the mount's invalidation of the kernel's caches keeps them current.
type versionedFile struct {
	name         string
	readVersion  func(path string) (uint64, error)
	writeVersion func(path string, version uint64) error
}

var versionedFiles = []versionedFile{
	{"truncated", readSize, func(path string, version uint64) error { return os.Truncate(path, int64(version)) }},
	{"renamed", func(path string) (uint64, error) { return readCounter(path, 0) }, replaceFile},
}

func readSize(path string) (uint64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return uint64(info.Size()), nil
}

// readCounter opens path read-only, so that it reads through the page cache.
func readCounter(path string, offset int64) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var content [counterSize]byte
	_, err = file.ReadAt(content[:], offset)
	return binary.BigEndian.Uint64(content[:]), err
}

func replaceFile(path string, version uint64) error {
	temporaryPath := fmt.Sprintf("%s.%d", path, *nodeNumber)
	if err := os.WriteFile(temporaryPath, binary.BigEndian.AppendUint64(nil, version), 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

func getMountpoint(directory string, node int) string {
	return filepath.Join(directory, fmt.Sprintf("mount-%d", node))
}

// createMountSource returns a directory with the files of runMount, or "" if this process cannot mount.
func createMountSource(t *testing.T) string {
	if os.Geteuid() != 0 || unix.Access("/dev/fuse", unix.R_OK|unix.W_OK) != nil {
		t.Log("the mount is not tested: it needs root and /dev/fuse")
		return ""
	}
	source := t.TempDir()
	for _, name := range []string{"counters", "truncated", "truncated.lock", "renamed", "renamed.lock"} {
		requireSuccess(t, os.WriteFile(filepath.Join(source, name), make([]byte, counterCount*counterSize), 0o600))
	}
	return source
}

// runMount starts a mount and uses it until it exits or the load ends. The session holds no lock, so it can outlast a
// daemon whose successor adopts nothing. The next session then mounts again, as the mount's systemd service does.
func runMount(s *session) {
	mountpoint := getMountpoint(*outputDirectory, s.node)
	_ = os.Mkdir(mountpoint, 0o700) // It exists after the first session, and the mount reports any other cause.
	command := exec.Command(*binaryPath, "mount", "--socket", *socketPath, *mountSource, mountpoint)
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	if err = errors.Join(err, command.Start()); err != nil {
		s.recordError(mountpoint, err)
		return
	}
	_, err = bufio.NewReader(output).ReadString('\n')
	exited := make(chan error, 1)
	go func() {
		exitErr := command.Wait()
		if exited <- exitErr; exitErr != nil {
			s.client.Close()
		}
	}()
	if err == nil {
		s.repeatStep(2, scaleDelay(30*time.Millisecond), func() {
			// The kernel caches a file only if it has had no conflict for 2 s, so writers pause for 4 s in every 6.
			mode := loftlock.PR
			if time.Now().Unix()%6 < 2 && rand.N(3) == 0 {
				mode = loftlock.EX
			}
			s.recordMountError(s.accessCounter(filepath.Join(mountpoint, "counters"), mode))
			s.recordMountError(s.accessVersion(mountpoint, chooseElement(versionedFiles...), mode))
		})
	}
	s.recordMountError(errors.Join(err, command.Process.Signal(unix.SIGTERM), <-exited))
}

// recordMountError records err as a loss of locks, which only a fault of this node permits.
func (s *session) recordMountError(err error) {
	if err != nil {
		s.recordError("mount", errors.Join(loftlock.ErrLockLost, err))
	}
}

func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// accessCounter reads one counter under an fcntl(2) lock on its bytes, and increments it if mode is EX.
func (s *session) accessCounter(path string, mode loftlock.Mode) error {
	offset := rand.Int64N(counterCount) * counterSize
	access := s.newRecord(fmt.Sprintf("counter at %d", offset), mode)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: offset, Len: counterSize + rand.Int64N(2)}
	if mode == loftlock.EX {
		lock.Type = unix.F_WRLCK
	}
	err = retryInterrupted(func() error { return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLKW, &lock) })
	if err != nil {
		return fmt.Errorf("fcntl %s: %w", path, err)
	}
	access.Value, err = readCounter(path, offset)
	if err == nil && mode == loftlock.EX {
		time.Sleep(chooseHoldTime())
		access.Value++
		_, err = file.WriteAt(binary.BigEndian.AppendUint64(nil, access.Value), offset)
	}
	return s.recordAccess(access, err)
}

// accessVersion reads the version of target, and increments it if mode is EX.
func (s *session) accessVersion(mountpoint string, target versionedFile, mode loftlock.Mode) (err error) {
	path := filepath.Join(mountpoint, target.name)
	access := s.newRecord(target.name, mode)
	if mode == loftlock.EX {
		file, err := os.Open(path + ".lock")
		if err != nil {
			return err
		}
		defer file.Close()
		if err := retryInterrupted(func() error { return unix.Flock(int(file.Fd()), unix.LOCK_EX) }); err != nil {
			return fmt.Errorf("flock %s: %w", file.Name(), err)
		}
	}
	access.Value, err = target.readVersion(path)
	if err == nil && mode == loftlock.EX {
		access.Value++
		err = target.writeVersion(path, access.Value)
	}
	return s.recordAccess(access, err)
}

// recordAccess records access if err is nil, and returns err.
func (s *session) recordAccess(access record, err error) error {
	if err == nil {
		access.Outcome = observed
		access.AnswerTime = getTime()
		s.addRecord(access)
	}
	return err
}
