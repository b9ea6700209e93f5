package fusedev

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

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
	reader       bufio.Reader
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

// ListUsersOfAbortedDevice is ListUsers for a FUSE connection that has ended. Only an empty list is known to be
// complete. It fails if another file system may have the device number.
func ListUsersOfAbortedDevice(device uint64) ([]int32, error) {
	scan := scanProcesses(device, nil)
	if scan.matchCount == 0 && scan.isIncomplete ||
		scan.matchCount > 0 && !errors.Is(unix.Statfs(scan.matchPath, new(unix.Statfs_t)), unix.ENOTCONN) {
		return nil, fmt.Errorf("cannot identify the processes that use device %d", device)
	}
	return scan.userPIDs, nil
}

func scanProcesses(device uint64, suspectedPIDs []int32) *openFileScan {
	scan := &openFileScan{device: device, inodes: map[uint64]struct{}{}}
	isComplete := procfs.VisitProcesses(func(pid int) {
		previousMatchCount := scan.matchCount
		if errors.Is(scan.addProcess(pid), fs.ErrPermission) && slices.Contains(suspectedPIDs, int32(pid)) {
			scan.isIncomplete = true
		}
		if scan.matchCount > previousMatchCount && !slices.Contains(scan.userPIDs, int32(pid)) {
			scan.userPIDs = append(scan.userPIDs, int32(pid))
		}
	})
	scan.isIncomplete = scan.isIncomplete || !isComplete
	return scan
}

// FindProcessFiles is FindOpenFiles for one process. One that may not be inspected has no files.
func FindProcessFiles(device uint64, pid int) (isOpen func(inode uint64) bool) {
	scan := openFileScan{device: device, inodes: map[uint64]struct{}{}}
	_ = scan.addProcess(pid)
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
func (s *openFileScan) addProcess(pid int) error {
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

func (s *openFileScan) addDescriptors(path string) error {
	directory, err := os.OpenFile(path, unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	descriptor := int(directory.Fd())
	for _, name := range names {
		var stat unix.Statx_t
		err := unix.Statx(descriptor, name, unix.AT_STATX_DONT_SYNC, 0, &stat)
		if err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == s.device {
			s.addInode(stat.Ino, path+name)
			// FUSE shows other users only the device.
			s.isIncomplete = s.isIncomplete || stat.Mask&unix.STATX_INO == 0
		}
	}
	return err
}

func (s *openFileScan) addThread(directory string) error {
	if err := s.addDescriptors(directory + "fd/"); err != nil {
		return err
	}
	return s.addMappings(directory)
}

// addMappings reads line by line, since one process can list megabytes and a daemon's heap counts against its cap.
func (s *openFileScan) addMappings(directory string) error {
	mappings, err := os.Open(directory + "maps")
	if err != nil {
		return err
	}
	defer mappings.Close()
	s.reader.Reset(mappings)
	deviceField := fmt.Appendf(nil, "%02x:%02x", unix.Major(s.device), unix.Minor(s.device))
	for isContinued := false; ; {
		line, isPrefix, err := s.reader.ReadLine()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if !isContinued && bytes.Contains(line, deviceField) {
			if fields := strings.Fields(string(line)); len(fields) > 4 && fields[3] == string(deviceField) {
				inode, _ := strconv.ParseUint(fields[4], 10, 64) // The kernel has written it.
				start, end, _ := strings.Cut(fields[0], "-")
				s.addInode(inode, directory+"../../map_files/"+strings.TrimLeft(start, "0")+"-"+strings.TrimLeft(end, "0"))
			}
		}
		isContinued = isPrefix // Only a path is that long.
	}
}
