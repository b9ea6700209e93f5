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
	// matchCount is the number of descriptors and mappings found, which belong to userPIDs.
	matchCount int
	userPIDs   []int32
	// matchPath is a link in /proc to one of the files.
	matchPath string
	// isIncomplete says that any file may be open.
	isIncomplete bool
}

// FindOpenFiles searches /proc for the open and mapped files of device, and sends no request to its file system.
// isOpen is true for all files if a process in suspectedPIDs runs and may not be inspected.
func FindOpenFiles(device uint64, suspectedPIDs []int32) (isOpen func(inode uint64) bool) {
	return scanProcesses(device, suspectedPIDs).isOpen
}

// ListUsers returns the processes that have a file of device open or mapped, as far as they may be inspected.
func ListUsers(device uint64) (pids []int32, isComplete bool) {
	scan := scanProcesses(device, nil)
	return scan.userPIDs, !scan.isIncomplete
}

// ListUsersOfAbortedDevice is ListUsers for a FUSE connection that has ended. It fails if the list may be incomplete, or
// another file system may have the device number.
func ListUsersOfAbortedDevice(device uint64) ([]int32, error) {
	scan := scanProcesses(device, nil)
	if scan.isIncomplete || scan.matchCount > 0 && !errors.Is(unix.Statfs(scan.matchPath, new(unix.Statfs_t)), unix.ENOTCONN) {
		return nil, fmt.Errorf("cannot identify the processes that use device %d", device)
	}
	return scan.userPIDs, nil
}

func scanProcesses(device uint64, suspectedPIDs []int32) *openFileScan {
	scan := &openFileScan{device: device, inodes: map[uint64]struct{}{}}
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
			previousMatchCount := scan.matchCount
			if errors.Is(scan.addProcess(pid), fs.ErrPermission) && slices.Contains(suspectedPIDs, int32(pid)) {
				scan.isIncomplete = true
			}
			if scan.matchCount > previousMatchCount {
				scan.userPIDs = append(scan.userPIDs, int32(pid))
			}
		}
	}
	return scan
}

// FindProcessFiles is FindOpenFiles for one process. One that may not be inspected has no files.
func FindProcessFiles(device uint64, pid int) (isOpen func(inode uint64) bool) {
	scan := openFileScan{device: device, inodes: map[uint64]struct{}{}}
	_ = scan.addProcess(int64(pid))
	return scan.isOpen
}

func (s *openFileScan) addInode(inode uint64, path string) {
	s.inodes[inode], s.matchPath = struct{}{}, path
	s.matchCount++
}

func (s *openFileScan) isOpen(inode uint64) bool {
	_, isFound := s.inodes[inode]
	return isFound || s.isIncomplete
}

// addProcess reads each descriptor table of the process once. A thread can have its own, and a main thread that has
// exited has neither descriptors nor mappings.
func (s *openFileScan) addProcess(pid int64) error {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	var scannedIDs []int
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name()) // The kernel has written it.
		if !slices.ContainsFunc(scannedIDs, func(scannedID int) bool { return isDescriptorTableShared(scannedID, threadID) }) {
			scannedIDs = append(scannedIDs, threadID)
			err = errors.Join(err, s.addThread(fmt.Sprintf("/proc/%d/task/%d/", pid, threadID)))
		}
	}
	return err
}

// isDescriptorTableShared returns false if the threads cannot be compared.
func isDescriptorTableShared(firstThreadID, secondThreadID int) bool {
	const kcmpFiles = 2
	order, _, errno := unix.Syscall(unix.SYS_KCMP, uintptr(firstThreadID), uintptr(secondThreadID), kcmpFiles)
	return errno == 0 && order == 0
}

func (s *openFileScan) addThread(directory string) error {
	descriptors, err := os.ReadDir(directory + "fd")
	if err != nil {
		return err
	}
	for _, descriptor := range descriptors {
		var stat unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, directory+"fd/"+descriptor.Name(), unix.AT_STATX_DONT_SYNC, 0, &stat)
		if err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == s.device {
			s.addInode(stat.Ino, directory+"fd/"+descriptor.Name())
			// FUSE shows other users only the device.
			s.isIncomplete = s.isIncomplete || stat.Mask&unix.STATX_INO == 0
		}
	}
	mappings, err := os.ReadFile(directory + "maps")
	deviceField := fmt.Sprintf("%02x:%02x", unix.Major(s.device), unix.Minor(s.device))
	for line := range strings.Lines(string(mappings)) {
		if fields := strings.Fields(line); len(fields) > 4 && fields[3] == deviceField {
			inode, _ := strconv.ParseUint(fields[4], 10, 64) // The kernel has written it.
			start, end, _ := strings.Cut(fields[0], "-")
			s.addInode(inode, directory+"../../map_files/"+strings.TrimLeft(start, "0")+"-"+strings.TrimLeft(end, "0"))
		}
	}
	return err
}
