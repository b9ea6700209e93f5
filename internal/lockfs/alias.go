package lockfs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// An alias is a further ID of a node, of which the kernel makes a separate inode and caches nothing. The next lookup of
// its name drops its entry. This file keeps programs from noticing an alias of a directory (journal/mount-names.md).

const writeBits = unix.S_IWUSR | unix.S_IWGRP | unix.S_IWOTH

// reportAlias is reportEntry for a new alias of child.
func (fs *fileSystem) reportAlias(child *node, out *fuse.EntryOut) error {
	err := readAttributes(child, &out.Attr)
	if err == nil {
		out.NodeId = fs.nodes.addAlias(child)
	}
	return err
}

// reportRetryLink replaces reportAlias for chdir, since getcwd would fail in an alias. It reports a symbolic link to
// the link's own name. The kernel reads that without a directory lock, and then repeats the lookup.
func (fs *fileSystem) reportRetryLink(from fuse.Caller, directory *node, out *fuse.EntryOut) {
	out.Attr = fuse.Attr{Ino: directory.inode, Mode: unix.S_IFLNK | 0o777, Nlink: 1, Size: unix.NAME_MAX, Owner: from.Owner}
	out.NodeId = fs.nodes.addAlias(directory)
}

// readRetryLink returns the content of the link from reportRetryLink, once directory is moved.
func (fs *fileSystem) readRetryLink(threadID uint32, directory *node) []byte {
	name := fs.calls.getCall(threadID).getState().lastLookup.entryName
	fs.moves.settleDirectory(directory, name)
	return []byte(name.name)
}

// mustReopenDirectory reports whether an open has reached an alias of directory and can be restarted. If so, it first
// moves the directory and its ancestors.
func (fs *fileSystem) mustReopenDirectory(header *fuse.InHeader, directory *node) bool {
	if header.NodeId == directory.id || fs.calls.getCall(header.Pid).getState().wasStale ||
		readCallType(header.Pid) != callOpen {
		return false
	}
	fs.calls.getCall(header.Pid).finish() // A restart of an earlier call would keep the reply from being recorded.
	fs.moves.settleDirectory(directory, entryName{})
	return true
}

// isRenameThroughAlias reports whether the request is for a permission check of a rename that may see the parent of
// target as two inodes. The kernel would then require the permission to write to target. The source repeats the check.
func (fs *fileSystem) isRenameThroughAlias(header *fuse.InHeader, target *node) bool {
	if !target.isDirectory() {
		return false
	}
	fs.mutex.Lock()
	parent := target.parent
	fs.mutex.Unlock()
	call := fs.calls.findCall(header.Pid)
	return (header.NodeId != target.id || call != nil && call.hasAliasOf(parent)) && readCallType(header.Pid) >= callRename
}

// grantWriteInACL adds the write permission to each entry of acl, and keeps the kernel from caching it for nodeID.
func (fs *fileSystem) grantWriteInACL(nodeID uint64, acl []byte) error {
	const firstPermissionOffset, entryBytes = 6, 8
	for offset := firstPermissionOffset; offset < len(acl); offset += entryBytes {
		acl[offset] |= unix.W_OK
	}
	return fs.kernel.InvalidateInode(nodeID, attributesOnly, 0)
}
