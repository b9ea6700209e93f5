package mountmodel

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// These errors, which no generated call can return, stand for SIGBUS and for a short write in a result.
const (
	errBusError   = unix.EFAULT
	errShortWrite = unix.EMSGSIZE
)

// request is a message to a worker, which performs each part that is set.
type request struct {
	// Enter is the directory of a new round. PrivateDirectory, on the same mount, gets the worker's private file.
	Enter, PrivateDirectory string
	BlockSize               int
	Calls                   []call
	StartTime               time.Duration
	IsSignaled              bool
	// Leave closes everything that the round has opened.
	Leave          bool
	Create, Remove string
}

type response struct {
	Results []result
	Error   string
}

// worker is the state of a worker process.
type worker struct {
	directory, privatePath string
	blockSize              int
	descriptors            [slotCount]int
	mappings               [slotCount][]byte
	childPID               int
}

func getMonotonicTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // The arguments are valid.
	return time.Duration(now.Nano())
}

// sleepUntil is more precise than time.Sleep, which rounds up to a millisecond.
func sleepUntil(deadline time.Duration) {
	for getMonotonicTime() < deadline {
		_ = unix.ClockNanosleep(unix.CLOCK_MONOTONIC, unix.TIMER_ABSTIME, new(unix.NsecToTimespec(int64(deadline))), nil)
	}
}

// runWorker answers the requests on standard input as userID.
func runWorker(userID int) error {
	if os.Geteuid() != userID {
		if err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(userID), syscall.Setuid(userID)); err != nil {
			return err
		}
	}
	unix.Umask(0)
	runtime.LockOSThread()
	debug.SetPanicOnFault(true)
	w := worker{descriptors: [slotCount]int{-1, -1, -1}}
	decoder, encoder := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	for {
		var message request
		if err := decoder.Decode(&message); err != nil {
			return errors.Join(err, w.endChild())
		}
		var answer response
		if err := w.handleRequest(&message, &answer); err != nil {
			answer.Error = err.Error()
		}
		if err := encoder.Encode(answer); err != nil {
			return err
		}
	}
}

func (w *worker) handleRequest(message *request, answer *response) error {
	switch {
	case message.Create != "":
		return unix.Mkdir(message.Create, 0o777)
	case message.Remove != "":
		return os.RemoveAll(message.Remove)
	case message.Enter != "":
		w.directory, w.blockSize = message.Enter, message.BlockSize
		w.privatePath = fmt.Sprintf("%s/private-%d", message.PrivateDirectory, os.Getpid())
		return os.Chdir(w.directory)
	case message.Leave:
		for slot := range slotCount {
			_ = w.replaceDescriptor(slot, -1) // The slot may be empty, or its mount killed.
		}
		return errors.Join(w.endChild(), os.Chdir("/"))
	}
	sleepUntil(message.StartTime)
	if message.IsSignaled {
		defer startSignals()()
	}
	for index := range message.Calls {
		c := &message.Calls[index]
		sleepUntil(getMonotonicTime() + c.Delay)
		c.Result = result{Start: getMonotonicTime()}
		err := w.executeCall(c)
		c.Result.End = getMonotonicTime()
		if err != nil && !errors.As(err, &c.Result.Errno) {
			return err
		}
		answer.Results = append(answer.Results, c.Result)
	}
	return nil
}

// startSignals sends SIGURG, which the runtime handles, to the calling thread until stop is called.
func startSignals() (stop func()) {
	var isStopped atomic.Bool
	threadID := unix.Gettid()
	go func() {
		for !isStopped.Load() {
			_ = unix.Tgkill(os.Getpid(), threadID, unix.SIGURG) // The thread lasts as long as the process.
			sleepUntil(getMonotonicTime() + 300*time.Microsecond)
		}
	}()
	return func() { isStopped.Store(true) }
}

func (w *worker) getPath(path string) string {
	if strings.HasPrefix(path, "/") {
		return w.directory + path
	}
	return path
}

func (w *worker) executeCall(c *call) (err error) {
	descriptor, path := w.descriptors[c.Slot], w.getPath(c.Path)
	offset, length := int64(c.Offset*w.blockSize), int64(c.Count*w.blockSize)
	switch c.Kind {
	case callOpen:
		if descriptor, err = unix.Open(path, c.Flags|unix.O_CLOEXEC, uint32(c.Mode)); err == nil {
			_ = w.replaceDescriptor(c.Slot, descriptor) // As dup2, which drops the error of its close.
		}
	case callDup:
		if descriptor, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			_ = w.replaceDescriptor(c.NewSlot, descriptor) // As above.
		}
	case callClose:
		return w.replaceDescriptor(c.Slot, -1)
	case callFork:
		return w.startChild()
	case callChildExit:
		return w.endChild()
	case callPread, callRead, callSendfile, callCopyOut:
		return w.readBlocks(c)
	case callPwrite, callWrite, callWritev, callRWFAppend, callCopyIn:
		return w.writeBlocks(c)
	case callMappedLoad, callMappedStore:
		return w.accessMapping(c)
	case callSeekEnd:
		if offset, err = unix.Seek(descriptor, 0, io.SeekEnd); err != nil {
			return err
		}
		w.recordSize(c, offset)
	case callFtruncate:
		return unix.Ftruncate(descriptor, offset)
	case callTruncate:
		return unix.Truncate(path, offset)
	case callAllocate:
		return unix.Fallocate(descriptor, 0, offset, length)
	case callPunchHole:
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	case callFsync:
		return unix.Fsync(descriptor)
	case callFstat, callStat, callLstat:
		return w.readAttributes(c)
	case callChmod:
		return unix.Chmod(path, uint32(c.Mode))
	case callFchmod:
		return unix.Fchmod(descriptor, uint32(c.Mode))
	case callChown:
		return unix.Chown(path, c.UserID, -1)
	case callReaddir:
		return listDirectory(path, &c.Result)
	case callReadlink:
		c.Result.Text, err = os.Readlink(path)
	case callChdir:
		return unix.Chdir(path)
	case callGetcwd:
		path, err = unix.Getwd()
		c.Result.Text = strings.TrimPrefix(path, w.directory)
	case callLink:
		return unix.Link(path, w.getPath(c.NewPath))
	case callSymlink:
		return unix.Symlink(c.NewPath, path)
	case callUnlink:
		return unix.Unlink(path)
	case callMkdir:
		return unix.Mkdir(path, uint32(c.Mode))
	case callRmdir:
		return unix.Rmdir(path)
	case callRename:
		return unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, w.getPath(c.NewPath), uint(c.Flags))
	case callFlock:
		operation := map[int16]int{unix.F_RDLCK: unix.LOCK_SH, unix.F_WRLCK: unix.LOCK_EX, unix.F_UNLCK: unix.LOCK_UN}[c.LockType]
		if !c.IsBlocking {
			operation |= unix.LOCK_NB
		}
		return unix.Flock(descriptor, operation)
	case callSetLock, callGetLock, callSetOFDLock, callGetOFDLock:
		return executeRecordLock(c, descriptor)
	}
	return err
}

// replaceDescriptor puts descriptor in slot, and returns the error of closing the old one.
func (w *worker) replaceDescriptor(slot, descriptor int) error {
	if w.mappings[slot] != nil {
		_ = unix.Munmap(w.mappings[slot]) // The mapping is valid.
	}
	err := unix.Close(w.descriptors[slot])
	w.descriptors[slot], w.mappings[slot] = descriptor, nil
	return err
}

func (w *worker) startChild() error {
	if w.childPID != 0 {
		return nil
	}
	program, err := exec.LookPath("sleep")
	if err != nil {
		return err
	}
	var files []uintptr
	for _, descriptor := range w.descriptors {
		files = append(files, uintptr(descriptor))
	}
	w.childPID, err = syscall.ForkExec(program, []string{"sleep", "600"}, &syscall.ProcAttr{Dir: "/", Files: files})
	return err
}

func (w *worker) endChild() error {
	if w.childPID == 0 {
		return nil
	}
	child, err := os.FindProcess(w.childPID)
	w.childPID = 0
	if err != nil {
		return err
	}
	if err := child.Kill(); err != nil {
		return err
	}
	_, err = child.Wait()
	return err
}

func (w *worker) recordSize(c *call, byteCount int64) {
	c.Result.Size = (int(byteCount) + w.blockSize - 1) / w.blockSize
	c.Result.IsPartial = c.Result.IsPartial || int(byteCount)%w.blockSize != 0
}

func (w *worker) readBlocks(c *call) (err error) {
	descriptor, offset := w.descriptors[c.Slot], int64(c.Offset*w.blockSize)
	buffer, length := make([]byte, c.Count*w.blockSize), 0
	switch c.Kind {
	case callPread:
		length, err = unix.Pread(descriptor, buffer, offset)
	case callRead:
		if _, err = unix.Seek(descriptor, offset, io.SeekStart); err == nil {
			length, err = unix.Read(descriptor, buffer)
		}
	default:
		length, err = w.copyOut(c.Kind, descriptor, buffer, offset)
	}
	if err != nil {
		return err
	}
	for block := range slices.Chunk(buffer[:length], w.blockSize) {
		c.Result.Blocks = append(c.Result.Blocks, block[0])
		// A mapped store changes only the first byte.
		if bytes.Count(block[1:], block[len(block)-1:]) != w.blockSize-1 {
			c.Result.IsPartial = true
		}
	}
	return nil
}

func (w *worker) openPrivateFile() (int, error) {
	return unix.Open(w.privatePath, unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
}

// copyOut fills buffer through a second file, with sendfile or copy_file_range.
func (w *worker) copyOut(kind callKind, descriptor int, buffer []byte, offset int64) (length int, err error) {
	var target int
	if kind == callSendfile {
		target, err = unix.MemfdCreate("target", unix.MFD_CLOEXEC)
	} else {
		target, err = w.openPrivateFile()
	}
	if err != nil {
		return 0, err
	}
	defer unix.Close(target)
	if kind == callSendfile {
		length, err = unix.Sendfile(target, descriptor, &offset, len(buffer))
	} else {
		length, err = unix.CopyFileRange(descriptor, &offset, target, nil, len(buffer), 0)
	}
	if err != nil {
		return 0, err
	}
	return unix.Pread(target, buffer[:length], 0)
}

func (w *worker) copyIn(descriptor int, data []byte, offset int64) (int, error) {
	source, err := w.openPrivateFile()
	if err != nil {
		return 0, err
	}
	defer unix.Close(source)
	if _, err := unix.Pwrite(source, data, 0); err != nil {
		return 0, err
	}
	return unix.CopyFileRange(source, nil, descriptor, &offset, len(data), 0)
}

func (w *worker) writeBlocks(c *call) (err error) {
	descriptor, offset := w.descriptors[c.Slot], int64(c.Offset*w.blockSize)
	data := bytes.Repeat([]byte{c.Value}, c.Count*w.blockSize)
	if _, err := unix.Seek(descriptor, offset, io.SeekStart); err != nil {
		return err
	}
	flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
	if err != nil {
		return err
	}
	c.Result.IsAppend = flags&unix.O_APPEND != 0 || c.Kind == callRWFAppend
	var length int
	switch c.Kind {
	case callPwrite:
		length, err = unix.Pwrite(descriptor, data, offset)
	case callRWFAppend:
		length, err = unix.Pwritev2(descriptor, [][]byte{data}, offset, unix.RWF_APPEND)
	case callCopyIn:
		length, err = w.copyIn(descriptor, data, offset)
	case callWritev:
		// FUSE splits a call with more than 256 vectors.
		length, err = unix.Writev(descriptor, slices.Collect(slices.Chunk(data, len(data)/700+1)))
	default:
		length, err = unix.Write(descriptor, data)
	}
	if err != nil {
		return err
	}
	if length != len(data) {
		return errShortWrite
	}
	offset, err = unix.Seek(descriptor, 0, io.SeekCurrent)
	w.recordSize(c, offset)
	return err
}

// accessMapping loads or stores one byte. A slot's shared mapping lasts from its first use until the slot is closed.
func (w *worker) accessMapping(c *call) (err error) {
	flags, err := unix.FcntlInt(uintptr(w.descriptors[c.Slot]), unix.F_GETFL, 0)
	if err != nil {
		return err
	}
	protection := unix.PROT_READ
	if flags&unix.O_ACCMODE == unix.O_RDWR {
		protection |= unix.PROT_WRITE
	} else if c.Kind == callMappedStore {
		return unix.EACCES
	}
	if w.mappings[c.Slot] == nil {
		w.mappings[c.Slot], err = unix.Mmap(w.descriptors[c.Slot], 0, maxBlockCount*w.blockSize, protection, unix.MAP_SHARED)
		if err != nil {
			return err
		}
	}
	block := w.mappings[c.Slot][c.Offset*w.blockSize:][:1]
	defer func() {
		if recover() != nil {
			err = errBusError
		}
	}()
	if c.UsesRead {
		return w.readValue(block, c.Value)
	}
	if c.Kind == callMappedStore {
		block[0] = c.Value
		return nil
	}
	if err := flushTLB(); err != nil {
		return err
	}
	c.Result.Blocks = []byte{block[0]}
	return nil
}

// flushTLB excludes the known issue of a load through a translation that a preempted thread has yet to flush. Linux flushes all of
// a process's translations when it unmaps this many pages.
func flushTLB() error {
	scratch, err := unix.Mmap(-1, 0, 256*os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	scratch[0], scratch[len(scratch)-1] = 1, 1
	return unix.Munmap(scratch)
}

// readValue fills the one byte of buffer with value, from the private file.
func (w *worker) readValue(buffer []byte, value byte) error {
	source, err := w.openPrivateFile()
	if err != nil {
		return err
	}
	defer unix.Close(source)
	if _, err = unix.Pwrite(source, []byte{value}, 0); err == nil {
		_, err = unix.Pread(source, buffer, 0)
	}
	return err
}

func (w *worker) readAttributes(c *call) (err error) {
	var stat unix.Stat_t
	switch c.Kind {
	case callFstat:
		err = unix.Fstat(w.descriptors[c.Slot], &stat)
	case callStat:
		err = unix.Stat(w.getPath(c.Path), &stat)
	default:
		err = unix.Lstat(w.getPath(c.Path), &stat)
	}
	r := &c.Result
	r.Mode, r.UserID, r.LinkCount, r.InodeNumber = int(stat.Mode), int(stat.Uid), int(stat.Nlink), stat.Ino
	r.ModifyTime, r.ChangeTime = stat.Mtim.Nano(), stat.Ctim.Nano()
	if stat.Mode&unix.S_IFMT == unix.S_IFREG {
		w.recordSize(c, stat.Size)
	}
	return err
}

func listDirectory(path string, listing *result) error {
	descriptor, err := unix.Open(path, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	var names []string
	buffer := make([]byte, 4096)
	for {
		length, err := unix.Getdents(descriptor, buffer)
		if length <= 0 {
			isPlaceholder := func(name string) bool { return strings.HasPrefix(name, ".nfs") }
			slices.Sort(names)
			listing.HasPlaceholder = slices.ContainsFunc(names, isPlaceholder)
			listing.Text = strings.Join(slices.DeleteFunc(names, isPlaceholder), " ")
			return err
		}
		_, _, names = unix.ParseDirent(buffer[:length], -1, names)
	}
}

// executeRecordLock requires a block size of one byte.
func executeRecordLock(c *call, descriptor int) error {
	commands := map[callKind]int{
		callSetLock: unix.F_SETLK, callGetLock: unix.F_GETLK, callSetOFDLock: unix.F_OFD_SETLK, callGetOFDLock: unix.F_OFD_GETLK,
	}
	if c.IsBlocking {
		commands = map[callKind]int{callSetLock: unix.F_SETLKW, callSetOFDLock: unix.F_OFD_SETLKW}
	}
	lock := unix.Flock_t{Type: c.LockType, Start: int64(c.Offset), Len: int64(c.Count)}
	if c.IsFromEnd {
		lock.Whence = io.SeekEnd
	}
	err := unix.FcntlFlock(uintptr(descriptor), commands[c.Kind], &lock)
	c.Result.LockType, c.Result.Offset, c.Result.Count = lock.Type, int(lock.Start), int(lock.Len)
	return err
}
