package procfs

import (
	"os"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// maxOpenFileCount bounds the descriptors that ListOpenFiles examines.
const maxOpenFileCount = 4096

// OpenFile is a descriptor of a file that has a path.
type OpenFile struct {
	// Link opens the file again. Path is as the process sees it.
	Link, Path string
	// Inode is zero before Linux 5.14.
	Inode uint64
	// Flags are those of open(2).
	Flags int
	Mount *mountinfo.Info
}

// ListOpenFiles returns the open files of process pid, as far as the caller may see them. It calls no file system but /proc.
func ListOpenFiles(pid int) (files []OpenFile) {
	threadDirectory := findRunningThread(pid)
	directory, err := os.Open(threadDirectory + "/fd")
	if err != nil {
		return nil
	}
	defer directory.Close()
	descriptors, _ := directory.Readdirnames(maxOpenFileCount) // The process has exited.
	mounts := readMountsByID(threadDirectory)
	for _, descriptor := range descriptors {
		file := OpenFile{Link: directory.Name() + "/" + descriptor}
		if file.Path, _ = os.Readlink(file.Link); !strings.HasPrefix(file.Path, "/") {
			continue
		}
		details, _ := os.ReadFile(threadDirectory + "/fdinfo/" + descriptor) // The descriptor has been closed.
		for line := range strings.Lines(string(details)) {
			switch label, value, _ := strings.Cut(strings.TrimSpace(line), ":\t"); label {
			case "ino":
				file.Inode, _ = strconv.ParseUint(value, 10, 64) // The kernel has written these.
			case "flags":
				flags, _ := strconv.ParseInt(value, 8, 32)
				file.Flags = int(flags)
			case "mnt_id":
				file.Mount = mounts[value]
			}
		}
		if file.Mount != nil {
			files = append(files, file)
		}
	}
	return files
}

// findRunningThread returns the directory of a thread that has the descriptors. A main thread that has exited has none.
func findRunningThread(pid int) string {
	for _, directory := range listThreadDirectories(pid) {
		if stat, err := readStatFile(directory + "/stat"); err == nil && stat.State != 'Z' {
			return directory
		}
	}
	return getDirectory(pid)
}

func readMountsByID(threadDirectory string) map[string]*mountinfo.Info {
	table, err := os.Open(threadDirectory + "/mountinfo")
	if err != nil {
		return nil
	}
	defer table.Close()
	mounts, _ := mountinfo.GetMountsFromReader(table, nil) // The process has exited.
	byID := make(map[string]*mountinfo.Info, len(mounts))
	for _, mount := range mounts {
		byID[strconv.Itoa(mount.ID)] = mount
	}
	return byID
}
