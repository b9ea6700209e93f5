package lockfs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// mountTable is the content of a mountinfo file.
type mountTable []*mountinfo.Info

// readMountTable returns an empty table if the process of processDirectory, which is in /proc, has exited.
func readMountTable(processDirectory string) mountTable {
	file, err := os.Open(processDirectory + "/mountinfo")
	if err != nil {
		return nil
	}
	defer file.Close()
	table, _ := mountinfo.GetMountsFromReader(file, nil) // The kernel has written it.
	return table
}

// listParentTags returns the propagation tags of the parent of child, such as "shared:1".
func (t mountTable) listParentTags(child *mountinfo.Info) []string {
	if parent := t.findParent(child); parent != nil {
		return strings.Fields(parent.Optional)
	}
	return nil
}

// findParent returns nil if the parent of child is outside the root directory of the process.
func (t mountTable) findParent(child *mountinfo.Info) *mountinfo.Info {
	if index := slices.IndexFunc(t, func(mount *mountinfo.Info) bool { return mount.ID == child.Parent }); index >= 0 {
		return t[index]
	}
	return nil
}

func (fs *fileSystem) isOwnFileSystem(mount *mountinfo.Info) bool {
	return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == fs.mountDevice
}

// mayHaveMountOn reports whether any process has a mount on a file of this file system with the name of one of entries.
func (fs *fileSystem) mayHaveMountOn(entries []cachedEntry) bool {
	for table := range iterateMountTables {
		for _, mount := range table {
			name, parent := filepath.Base(mount.Mountpoint), table.findParent(mount)
			if parent != nil && parent.Mountpoint == mount.Mountpoint {
				name = filepath.Base(parent.Root)
			}
			if (parent == nil || fs.isOwnFileSystem(parent)) && slices.ContainsFunc(entries, func(cached cachedEntry) bool { return cached.name == name }) {
				return true
			}
		}
	}
	return false
}

// iterateMountTables yields each different table of the processes, with their root directory or nil if that is unknown.
func iterateMountTables(yield func(table mountTable, root *unix.Statx_t) bool) {
	directories, _ := filepath.Glob("/proc/[0-9]*") // The pattern is valid.
	isSearched := map[string]bool{}
	for _, directory := range directories {
		namespace, _ := os.Readlink(directory + "/ns/mnt")
		root := new(unix.Statx_t) // A process sees only the mounts below its root directory.
		err := unix.Statx(unix.AT_FDCWD, directory+"/root", unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_MNT_ID, root)
		if namespace += fmt.Sprint(root.Mnt_id, root.Ino); err != nil {
			root, namespace = nil, directory
		}
		if isSearched[namespace] {
			continue
		}
		table := readMountTable(directory)
		if isSearched[namespace] = len(table) > 0; !yield(table, root) {
			return
		}
	}
}

// hasBindMounts reports whether any process has a mount of the file system that would remain after an unmount of the
// mountpoint. An unmount propagates to the peers and slaves of the parent mount. A mere copy of this namespace, which
// has the same root directory, does not count.
func (fs *fileSystem) hasBindMounts() bool {
	ownTable := readMountTable("/proc/self")
	var receiverTags []string
	for _, mount := range ownTable {
		if !fs.isOwnFileSystem(mount) || mount.Mountpoint != fs.mountpoint {
			continue
		}
		for _, tag := range ownTable.listParentTags(mount) {
			if group, isShared := strings.CutPrefix(tag, "shared:"); isShared {
				receiverTags = append(receiverTags, tag, "master:"+group)
			}
		}
	}
	isReceiverTag := func(tag string) bool { return slices.Contains(receiverTags, tag) }
	var ownRoot unix.Stat_t
	_ = unix.Stat("/", &ownRoot) // After a failure each root directory differs.
	for table, root := range iterateMountTables {
		if root == nil {
			continue
		}
		isCopy := root.Ino == ownRoot.Ino && unix.Mkdev(root.Dev_major, root.Dev_minor) == ownRoot.Dev
		for _, mount := range table {
			if fs.isOwnFileSystem(mount) &&
				(mount.Mountpoint != fs.mountpoint || !isCopy && !slices.ContainsFunc(table.listParentTags(mount), isReceiverTag)) {
				return true
			}
		}
	}
	return false
}
