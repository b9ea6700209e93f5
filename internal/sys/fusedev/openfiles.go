package fusedev

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// maxScanPassCount bounds a search on a machine that creates processes faster than it reads them.
const maxScanPassCount = 100

// openFileScan is one search of /proc for the files of a device.
type openFileScan struct {
	device uint64
	inodes map[uint64]struct{}
	// isIncomplete says that any file may be open.
	isIncomplete bool
}

// FindOpenFiles searches /proc for the open and mapped files of device, and sends no request to its file system.
// isOpen is true for all files if a process in suspectedPIDs runs and may not be inspected.
func FindOpenFiles(device uint64, suspectedPIDs []int32) (isOpen func(inode uint64) bool) {
	scan := openFileScan{device: device, inodes: map[uint64]struct{}{}}
	scanned := map[int64]bool{}
	// A process may pass a descriptor to a new child and exit, so the search ends only when it finds no new process.
	for passCount, previousCount := 0, -1; len(scanned) > previousCount && !scan.isIncomplete; passCount++ {
		previousCount = len(scanned)
		entries, err := os.ReadDir("/proc")
		scan.isIncomplete = err != nil || passCount == maxScanPassCount
		for _, entry := range entries {
			pid, err := strconv.ParseInt(entry.Name(), 10, 32)
			if err != nil || scanned[pid] {
				continue
			}
			scanned[pid] = true
			if errors.Is(scan.addProcess(pid), fs.ErrPermission) && slices.Contains(suspectedPIDs, int32(pid)) {
				scan.isIncomplete = true
			}
		}
	}
	return scan.isOpen
}

// FindProcessFiles is FindOpenFiles for one process. One that may not be inspected has no files.
func FindProcessFiles(device uint64, pid int) (isOpen func(inode uint64) bool) {
	scan := openFileScan{device: device, inodes: map[uint64]struct{}{}}
	_ = scan.addProcess(int64(pid))
	return scan.isOpen
}

func (s *openFileScan) isOpen(inode uint64) bool {
	_, isFound := s.inodes[inode]
	return isFound || s.isIncomplete
}

func (s *openFileScan) addProcess(pid int64) error {
	directory := fmt.Sprintf("/proc/%d/", pid)
	descriptors, err := os.ReadDir(directory + "fd")
	if err != nil {
		return err
	}
	for _, descriptor := range descriptors {
		var stat unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, directory+"fd/"+descriptor.Name(), unix.AT_STATX_DONT_SYNC, 0, &stat)
		if err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == s.device {
			s.inodes[stat.Ino] = struct{}{}
			// FUSE shows other users only the device.
			s.isIncomplete = s.isIncomplete || stat.Mask&unix.STATX_INO == 0
		}
	}
	mappings, err := os.ReadFile(directory + "maps")
	deviceField := fmt.Sprintf("%02x:%02x", unix.Major(s.device), unix.Minor(s.device))
	for line := range strings.Lines(string(mappings)) {
		if fields := strings.Fields(line); len(fields) > 4 && fields[3] == deviceField {
			inode, _ := strconv.ParseUint(fields[4], 10, 64) // The kernel has written it.
			s.inodes[inode] = struct{}{}
		}
	}
	return err
}
