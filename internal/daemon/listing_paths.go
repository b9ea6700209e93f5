package daemon

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The locks of flock(2), fcntl(2) and the last name of a path have only an inode number. A listing finds the path
// among the descriptors of the lock's process, so a lock costs nothing for it.

const (
	mountType = "fuse.loftlock"
	// pathSearchTimeout ends the search in further processes.
	pathSearchTimeout = 500 * time.Millisecond
)

// inodeNamePattern matches the volume, which is empty on a mount, and the inode number.
var inodeNamePattern = regexp.MustCompile(`^(//[^/]+/)?(?:flock|fcntl|access)/(\d+)$`)

// addPaths sets the Path of this node's locks that are named after an inode. It runs outside the loop.
func addPaths(locks []*wire.ListedLock) {
	filesByProcess, deadline := map[int32]map[uint64][]procfs.OpenFile{}, time.Now().Add(pathSearchTimeout)
	for _, lock := range locks {
		match := inodeNamePattern.FindSubmatch(lock.Name)
		if match == nil {
			continue
		}
		if filesByProcess[lock.PID] == nil && time.Now().Before(deadline) {
			files := map[uint64][]procfs.OpenFile{}
			for _, file := range procfs.ListOpenFiles(int(lock.PID)) {
				files[file.Inode] = append(files[file.Inode], file)
			}
			filesByProcess[lock.PID] = files
		}
		inode, _ := strconv.ParseUint(string(match[2]), 10, 64) // No file has the result of an overflow.
		lock.Path = selectPath(string(match[1]), filesByProcess[lock.PID][inode])
	}
}

// selectPath returns the path of the one of files that is on volume, or "" if several file systems may be.
func selectPath(volume string, files []procfs.OpenFile) (path string) {
	var pathDevice uint64
	for _, file := range files {
		device := unix.Mkdev(uint32(file.Mount.Major), uint32(file.Mount.Minor))
		switch {
		case !isOnVolume(volume, file.Mount.FSType, device):
		case path == "":
			path, pathDevice = file.Path, device
		case device != pathDevice:
			return ""
		}
	}
	return path
}

// isOnVolume follows the table of volumes in docs/paths.md.
func isOnVolume(volume, fileSystemType string, device uint64) bool {
	if volume == "" || strings.HasPrefix(volume, "//loftlock-") {
		return fileSystemType == mountType
	}
	return strings.HasSuffix(volume, fmt.Sprint("-", device, "/")) || strings.HasPrefix(volume, "//"+strings.TrimSuffix(fileSystemType, "4")+"-")
}
