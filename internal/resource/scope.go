package resource

import (
	"bytes"
	"strconv"
	"strings"
)

// Tree locks and enforced locks have resources of their own; see docs/trees.md. Their many users hold CR to read and PR
// to write, since only those modes are granted beside a silent master. The lock itself is CW if shared, and else EX.

// TreePrefix starts the name of each directory's intention locks. No cleaned path starts so.
const TreePrefix = "//tree/"

// AccessPrefix starts the names that a mount holds for its users.
const AccessPrefix = "access/"

// FormatTreeName returns the name of the intention locks of the directory that has pathName in a family of path names.
func FormatTreeName(pathName string) string { return TreePrefix + strings.Trim(pathName, "/") }

// FormatInodeAccessName returns the name that a mount holds to use inode, or any entry of that directory.
func FormatInodeAccessName(inode uint64) string { return AccessPrefix + strconv.FormatUint(inode, 10) }

// FormatEntryAccessName returns the name that a mount holds to use the entry leaf of a directory, or anything below it.
func FormatEntryAccessName(directoryInode uint64, leaf string) string {
	return FormatInodeAccessName(directoryInode) + "/" + leaf
}

// FormatPathAccessName returns the name that a mount holds for a directory above its source whose inode number it cannot
// read. pathInFileSystem is absolute and clean.
func FormatPathAccessName(pathInFileSystem string) string {
	return FormatInodeAccessName(0) + strings.TrimSuffix(pathInFileSystem, "/")
}

// FormatLinkName returns the name that a path lock holds for each symbolic link of a mount that its path traverses: in PR
// if more components follow the link, and otherwise in CR for a reader and NL for a writer. Only the mount's queries use it.
func FormatLinkName(inode uint64) string { return "//link/" + strconv.FormatUint(inode, 10) }

// FormatJobLockspace returns the lockspace in which the descendants of process pid on node lock the names that it holds.
func FormatJobLockspace(node uint32, pid int32) string {
	return "job-" + strconv.FormatUint(uint64(node), 10) + "-" + strconv.Itoa(int(pid))
}

// IsTreeKey reports whether the names of the group with key start with TreePrefix.
func IsTreeKey(key []byte) bool {
	return bytes.HasPrefix(key[keyHeaderLength+int(key[0]):], []byte(TreePrefix))
}
