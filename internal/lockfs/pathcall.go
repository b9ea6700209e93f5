package lockfs

import (
	"bytes"
	"path"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

// pathCall describes a system call that an enforced lock can hold back. The zero value is any other call.
type pathCall struct {
	// followsLinks is set if the call follows a symbolic link in its last component.
	followsLinks    bool
	isOpen, isWrite bool
	// isChange is set if the call can create, remove, rename or truncate.
	isChange bool
	// failsWhenStale is set if Linux does not repeat the call after ESTALE for its final request.
	failsWhenStale bool
	// newPath is the address of the path that the call creates, and oldPath that of its source. Either can be zero.
	oldPath, newPath uint64
}

// The numbers of x86-64. The 32-bit calls with these numbers have no path, except mount, which follows links.
const legacyStat, legacyAccess, legacyMkdir, legacyLink, legacySymlink, legacyMknod = 4, 21, 83, 86, 88, 133

// The calls with which a 32-bit program binds a socket. The 64-bit calls with these numbers have no path.
const i386Socketcall, i386Bind = 102, 361

// socketPathOffset is that of sun_path in struct sockaddr_un.
const socketPathOffset = 2

func newOpenCall(pathAddress, flags uint64) pathCall {
	call := pathCall{isOpen: flags&unix.O_PATH == 0, followsLinks: flags&unix.O_NOFOLLOW == 0}
	call.isWrite = call.isOpen && flags&(unix.O_ACCMODE|unix.O_TRUNC) != unix.O_RDONLY
	if call.isOpen && flags&unix.O_CREAT != 0 {
		call.isChange, call.newPath, call.followsLinks = true, pathAddress, call.followsLinks && flags&unix.O_EXCL == 0
	}
	return call
}

// readPathCall examines a thread that waits for a reply. isKnown is false as for callUnknown.
func readPathCall(threadID uint32) (call pathCall, isKnown bool) {
	number, arguments, isKnown := callerinfo.ReadCallArguments(threadID)
	if !isKnown || number == unix.SYS_IO_URING_ENTER {
		return call, false
	}
	if runtime.GOARCH == "amd64" {
		if call = classifyLegacyCall(number, arguments); call != (pathCall{}) {
			return call, true
		}
	}
	switch number {
	case unix.SYS_OPENAT:
		call = newOpenCall(arguments[1], arguments[2])
	case unix.SYS_OPENAT2: // Its resolve flags may refuse any link.
		if flags := (callerinfo.TransferCall{}).ReadWords(threadID, arguments[2], 1); len(flags) == 1 {
			call = newOpenCall(arguments[1], flags[0]|unix.O_NOFOLLOW)
		}
	case unix.SYS_EXECVE:
		call.followsLinks, call.isOpen = true, true
	case unix.SYS_NEWFSTATAT, unix.SYS_FACCESSAT2:
		call.followsLinks = arguments[3]&unix.AT_SYMLINK_NOFOLLOW == 0
	case unix.SYS_STATX:
		call.followsLinks = arguments[2]&unix.AT_SYMLINK_NOFOLLOW == 0
	case unix.SYS_FACCESSAT, unix.SYS_CHDIR:
		call.followsLinks = true
	case unix.SYS_TRUNCATE:
		call.followsLinks, call.isChange = true, true
	case unix.SYS_UNLINKAT:
		call.isChange = true
	case unix.SYS_MKDIRAT, unix.SYS_MKNODAT:
		call = pathCall{isChange: true, newPath: arguments[1]}
	case unix.SYS_SYMLINKAT:
		call = pathCall{isChange: true, newPath: arguments[2]}
	case unix.SYS_LINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2:
		call = pathCall{isChange: true, oldPath: arguments[1], newPath: arguments[3]}
	case unix.SYS_BIND:
		call = pathCall{isChange: true, failsWhenStale: true, newPath: arguments[1] + socketPathOffset}
	case unix.SYS_MOUNT, unix.SYS_FSCONFIG: // An overlay changes its work directory.
		call.failsWhenStale = true
	}
	return call, true
}

// classifyLegacyCall returns the zero value unless number is one that only x86-64 has.
func classifyLegacyCall(number int, arguments [6]uint64) (call pathCall) {
	switch number {
	case legacyOpen:
		call = newOpenCall(arguments[0], arguments[1])
	case legacyCreat:
		call = newOpenCall(arguments[0], unix.O_CREAT|unix.O_WRONLY)
	case i386Openat:
		call = newOpenCall(arguments[1], arguments[2])
	case legacyStat, legacyAccess:
		call.followsLinks = true
	case legacyRmdir, legacyUnlink:
		call.isChange = true
	case legacyMkdir, legacyMknod:
		call = pathCall{isChange: true, newPath: arguments[0]}
	case legacySymlink:
		call = pathCall{isChange: true, newPath: arguments[1]}
	case legacyLink, legacyRename:
		call = pathCall{isChange: true, oldPath: arguments[0], newPath: arguments[1]}
	case i386Socketcall, i386Bind:
		call.failsWhenStale = true
	}
	return call
}

// mayCreate is false if a lookup of name, in a directory named parentName, is known not to be for the name that the call creates.
func (c pathCall) mayCreate(threadID uint32, parentName, name string) bool {
	if c.newPath == 0 {
		return false
	}
	newPath := readCallerPath(threadID, c.newPath)
	if newPath == "" || path.Base(newPath) != name {
		return newPath == ""
	}
	// The name can also be an earlier component, or one of the source.
	entry := path.Join("/", parentName, name) + "/"
	earlierPaths := path.Join("/", readCallerPath(threadID, c.oldPath)) + "/" + path.Dir(path.Join("/", newPath)) + "/"
	return strings.HasSuffix(path.Join("/", newPath)+"/", entry) || !strings.Contains(earlierPaths, entry)
}

// readCallerPath returns the string at address in the thread's memory, or an empty one.
func readCallerPath(threadID uint32, address uint64) string {
	buffer := make([]byte, unix.PathMax)
	_ = callerinfo.ReadProcessFile(threadID, "mem", buffer, int64(address)) // The read can end at an unmapped page after the string.
	content, _, _ := bytes.Cut(buffer, []byte{0})
	return string(content)
}
