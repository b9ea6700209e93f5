package mountmodel

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	nodeCount    = 3
	processCount = 6
	// slotCount is the number of descriptors that a process can have open.
	slotCount = 3
	// maxBlockCount bounds the size of a file.
	maxBlockCount = 40
	// entryNames has the one-letter names that a directory can contain.
	entryNames = "abc"
)

// userIDs has the user of each process. Process P runs on node P % nodeCount + 1.
var userIDs = [processCount]int{0, 0, 0, 1001, 1002, 1001}

type callKind string

const (
	callOpen      callKind = "open" // closes the slot's old descriptor after a success
	callClose     callKind = "close"
	callDup       callKind = "dup"
	callFork      callKind = "fork" // starts a child that keeps the descriptors, unless there is one
	callChildExit callKind = "child-exit"

	callPread      callKind = "pread"
	callRead       callKind = "read"
	callSendfile   callKind = "sendfile"
	callCopyOut    callKind = "copy-out" // copy_file_range to a private file
	callMappedLoad callKind = "mapped-load"
	callSeekEnd    callKind = "seek-end"

	callPwrite      callKind = "pwrite"
	callWrite       callKind = "write"
	callWritev      callKind = "writev"
	callRWFAppend   callKind = "rwf-append"
	callCopyIn      callKind = "copy-in" // copy_file_range from a private file
	callMappedStore callKind = "mapped-store"
	callFtruncate   callKind = "ftruncate"
	callTruncate    callKind = "truncate"
	callAllocate    callKind = "fallocate"
	callPunchHole   callKind = "punch-hole"
	callFsync       callKind = "fsync"

	callFstat    callKind = "fstat"
	callStat     callKind = "stat"
	callLstat    callKind = "lstat"
	callChmod    callKind = "chmod"
	callFchmod   callKind = "fchmod"
	callChown    callKind = "chown"
	callReaddir  callKind = "readdir"
	callReadlink callKind = "readlink"
	callChdir    callKind = "chdir"
	callGetcwd   callKind = "getcwd"
	callLink     callKind = "link"
	callSymlink  callKind = "symlink"
	callUnlink   callKind = "unlink"
	callMkdir    callKind = "mkdir"
	callRmdir    callKind = "rmdir"
	callRename   callKind = "rename"

	callFlock      callKind = "flock"
	callSetLock    callKind = "setlk"
	callGetLock    callKind = "getlk"
	callSetOFDLock callKind = "ofd-setlk"
	callGetOFDLock callKind = "ofd-getlk"
)

var (
	readKinds     = []callKind{callPread, callRead, callSendfile, callCopyOut}
	writeKinds    = []callKind{callPwrite, callWrite, callWritev, callRWFAppend, callCopyIn}
	resizeKinds   = []callKind{callFtruncate, callTruncate, callAllocate, callPunchHole}
	statKinds     = []callKind{callFstat, callStat, callLstat}
	linkKinds     = []callKind{callLink, callUnlink, callRename}
	setLockKinds  = []callKind{callFlock, callSetLock, callSetOFDLock}
	getLockKinds  = []callKind{callGetLock, callGetOFDLock}
	readOnlyKinds = slices.Concat(readKinds, statKinds, getLockKinds,
		[]callKind{callMappedLoad, callSeekEnd, callFsync, callReaddir, callReadlink, callGetcwd})
)

// call is one system call and, once it is executed, its result.
// Offsets, counts and sizes are in blocks, whose size each program chooses.
type call struct {
	Kind          callKind
	Process       int
	Slot, NewSlot int
	// A path with a leading slash starts at the round's directory, and any other at the working directory.
	// NewPath is the second path of link and rename, and the content of a symbolic link.
	Path, NewPath string
	// Flags has the flags of open and rename.
	Flags         int
	Mode, UserID  int
	Offset, Count int
	// Value fills each block of a write.
	Value                 byte
	LockType              int16
	IsBlocking, IsFromEnd bool
	// UsesRead makes a mapped store a pread into the mapping.
	UsesRead bool
	// Delay precedes the call in a concurrent phase.
	Delay  time.Duration
	Result result

	phase phase
	// isRequired keeps the call during minimization.
	isRequired bool
	// isIndeterminate means that a killed mount failed the call, which may have stopped after any step.
	isIndeterminate bool
	// hasNoEffect means that it was also started after the mount had exited, or that the source has refused it.
	hasNoEffect bool
}

type result struct {
	// Start and End are on the monotonic clock.
	Start, End time.Duration
	Errno      syscall.Errno
	// Blocks has the first byte of each block that was read.
	Blocks []byte
	// Size is a file's size, or the file offset after a write, rounded up.
	Size int
	// IsPartial means that a block had mixed bytes, or that Size was no whole number of blocks.
	IsPartial bool
	// IsAppend means that a write had O_APPEND or RWF_APPEND.
	IsAppend bool
	// HasPlaceholder means that a listing had a name that starts with .nfs, which Text omits.
	HasPlaceholder bool
	// Text is a path, or the sorted names of a listing.
	Text                    string
	Mode, UserID, LinkCount int
	InodeNumber             uint64
	ModifyTime, ChangeTime  int64
	// LockType, Offset and Count describe a conflicting lock.
	LockType      int16
	Offset, Count int
}

func (c *call) isOneOf(kinds []callKind) bool { return slices.Contains(kinds, c.Kind) }

// getNode counts from 0.
func (c *call) getNode() int { return c.Process % nodeCount }

func (c *call) canResize() bool {
	return c.isOneOf(writeKinds) || c.isOneOf(resizeKinds) || c.isTruncation()
}

func (c *call) isTruncation() bool {
	return c.Kind == callTruncate || c.Kind == callFtruncate || c.Kind == callOpen && c.Flags&unix.O_TRUNC != 0
}

func (c *call) getDuration() time.Duration { return c.Result.End - c.Result.Start }

var lockTypeNames = map[int16]string{unix.F_RDLCK: "shared", unix.F_WRLCK: "exclusive", unix.F_UNLCK: "unlocked"}

func formatOpenFlags(flags int) string {
	names := []string{[]string{"O_RDONLY", "O_WRONLY", "O_RDWR"}[flags&unix.O_ACCMODE]}
	for flag, name := range map[int]string{
		unix.O_CREAT: "O_CREAT", unix.O_EXCL: "O_EXCL", unix.O_TRUNC: "O_TRUNC",
		unix.O_APPEND: "O_APPEND", unix.O_NOFOLLOW: "O_NOFOLLOW",
	} {
		if flags&flag != 0 {
			names = append(names, name)
		}
	}
	slices.Sort(names[1:])
	return strings.Join(names, "|")
}

func (c *call) formatArguments() string {
	switch {
	case c.Kind == callOpen:
		return fmt.Sprintf("fd%d, %s, %s, %#o", c.Slot, c.Path, formatOpenFlags(c.Flags), c.Mode)
	case c.Kind == callDup:
		return fmt.Sprintf("fd%d, fd%d", c.Slot, c.NewSlot)
	case c.isOneOf([]callKind{callFork, callChildExit, callGetcwd}):
		return ""
	case c.UsesRead:
		return fmt.Sprintf("fd%d, offset=%d, value=%d, by pread", c.Slot, c.Offset, c.Value)
	case c.isOneOf(writeKinds) || c.Kind == callMappedStore:
		return fmt.Sprintf("fd%d, offset=%d, count=%d, value=%d", c.Slot, c.Offset, c.Count, c.Value)
	case c.isOneOf(readKinds) || c.isOneOf([]callKind{callMappedLoad, callAllocate, callPunchHole}):
		return fmt.Sprintf("fd%d, offset=%d, count=%d", c.Slot, c.Offset, c.Count)
	case c.Kind == callFlock:
		return fmt.Sprintf("fd%d, %s, blocking=%t", c.Slot, lockTypeNames[c.LockType], c.IsBlocking)
	case c.isOneOf(setLockKinds) || c.isOneOf(getLockKinds):
		return fmt.Sprintf("fd%d, %s, offset=%d, count=%d, fromEnd=%t, blocking=%t",
			c.Slot, lockTypeNames[c.LockType], c.Offset, c.Count, c.IsFromEnd, c.IsBlocking)
	case c.Kind == callSymlink:
		return c.Path + " -> " + c.NewPath
	case c.NewPath != "":
		return c.Path + ", " + c.NewPath + []string{"", ", NOREPLACE", ", EXCHANGE"}[c.Flags]
	}
	target := c.Path
	if target == "" {
		target = fmt.Sprintf("fd%d", c.Slot)
	}
	switch c.Kind {
	case callChmod, callFchmod, callMkdir:
		return fmt.Sprintf("%s, %#o", target, c.Mode)
	case callChown:
		return fmt.Sprintf("%s, %d", target, c.UserID)
	case callTruncate, callFtruncate:
		return fmt.Sprintf("%s, %d", target, c.Offset)
	}
	return target
}

func (c *call) formatResult() string {
	r := &c.Result
	switch {
	case r.Errno == errBusError:
		return "SIGBUS"
	case r.Errno == errShortWrite:
		return "short write"
	case r.Errno != 0:
		return unix.ErrnoName(r.Errno)
	case c.isOneOf(readKinds) || c.Kind == callMappedLoad:
		return fmt.Sprintf("%d", r.Blocks)
	case c.isOneOf(statKinds):
		return fmt.Sprintf("inode=%d mode=%#o uid=%d links=%d size=%d mtime=%d ctime=%d",
			r.InodeNumber, r.Mode, r.UserID, r.LinkCount, r.Size, r.ModifyTime, r.ChangeTime)
	case c.isOneOf([]callKind{callSeekEnd, callWrite, callWritev}):
		return fmt.Sprintf("file offset %d", r.Size)
	case c.isOneOf(getLockKinds):
		return fmt.Sprintf("%s offset=%d count=%d", lockTypeNames[r.LockType], r.Offset, r.Count)
	case c.isOneOf([]callKind{callReaddir, callReadlink, callGetcwd}):
		return fmt.Sprintf("%q", r.Text)
	}
	return "ok"
}

// formatHistory prints the calls that started before the end of failedCall, which it marks.
func formatHistory(history []call, failedCall *call) string {
	var text strings.Builder
	for index := range history {
		c := &history[index]
		if c.Result.Start > failedCall.Result.End {
			break
		}
		fmt.Fprintf(&text, "%7d..%-7d µs  node %d process %d uid %-4d  %s(%s) = %s",
			(c.Result.Start - history[0].Result.Start).Microseconds(), (c.Result.End - history[0].Result.Start).Microseconds(),
			c.getNode()+1, c.Process, userIDs[c.Process], c.Kind, c.formatArguments(), c.formatResult())
		if c.Result.IsPartial {
			text.WriteString(" (partial block)")
		}
		if c.Result.HasPlaceholder {
			text.WriteString(" and .nfsXXXX")
		}
		if c.Process == failedCall.Process && c.Result.Start == failedCall.Result.Start {
			text.WriteString("   <== impossible")
		}
		text.WriteByte('\n')
	}
	return text.String()
}

// getSignature classifies a wrong result by the kind of call and its error.
func (c *call) getSignature() string {
	if c.Result.Errno != 0 {
		return fmt.Sprintf("%s=%s", c.Kind, c.formatResult())
	}
	return string(c.Kind)
}
