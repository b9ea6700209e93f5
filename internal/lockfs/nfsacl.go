package lockfs

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

// The kernel checks permissions with the mode and a POSIX access control list (ACL), which NFS 4 does not have. If the
// mode does not express a file's NFS 4 ACL, the mount asks the server for the caller's permissions at each check, and
// presents those as an ACL (journal/mount-permissions.md).

const (
	accessACLName = aclNamePrefix + "access"
	nfsACLName    = "system.nfs4_acl"
)

// isModeEquivalent reports whether acl, which is encoded as in RFC 7530, has only the principals of the mode.
func isModeEquivalent(acl []byte) bool {
	const wordBytes, entryHeaderBytes = 4, 16 // The header has a type, flags, a mask and the principal's length.
	for entries := acl[min(wordBytes, len(acl)):]; len(entries) > 0; {
		if len(entries) < entryHeaderBytes {
			return false
		}
		length, rest := int(binary.BigEndian.Uint32(entries[entryHeaderBytes-wordBytes:])), entries[entryHeaderBytes:]
		paddedLength := (length + wordBytes - 1) / wordBytes * wordBytes
		if paddedLength > len(rest) || !slices.Contains([]string{"OWNER@", "GROUP@", "EVERYONE@"}, string(rest[:length])) {
			return false
		}
		entries = rest[paddedLength:]
	}
	return true
}

// hasNFSACL reports whether path may have an NFS 4 ACL that its mode does not express.
func hasNFSACL(path string) bool {
	const maxModeEquivalentBytes = 512
	acl := make([]byte, maxModeEquivalentBytes)
	length, err := unix.Getxattr(path, nfsACLName, acl)
	if err != nil {
		return !errors.Is(err, unix.EOPNOTSUPP) && !errors.Is(err, unix.ENODATA)
	}
	return !isModeEquivalent(acl[:length])
}

// readCallerACL answers a request for accessACLName if hasNFSACL. The thread has the credentials of
// the caller.
func (fs *fileSystem) readCallerACL(header *fuse.InHeader, path string, value []byte) (length int, err error) {
	// The kernel does not cache an ACL that was invalidated during its request.
	if err := fs.kernel.InvalidateInode(header.NodeId, attributesOnly, 0); err != nil {
		return 0, err
	}
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return 0, err
	}
	modeBits := stat.Mode & unix.S_IRWXO
	if isGroupMember(header.Caller, stat.Gid) {
		modeBits = stat.Mode & unix.S_IRWXG >> 3
	}
	grantedBits := modeBits
	for _, bit := range []uint32{unix.R_OK, unix.W_OK, unix.X_OK} {
		switch err := unix.Faccessat2(unix.AT_FDCWD, path, bit, unix.AT_EACCESS); {
		case err == nil:
			grantedBits |= bit
		case errors.Is(err, unix.EACCES):
			grantedBits &^= bit
		}
	}
	if header.Uid == stat.Uid || grantedBits == modeBits ||
		(grantedBits^modeBits)&getCheckedBits(header.Pid, stat.Mode) == 0 {
		return 0, unix.ENODATA
	}
	acl := encodeUserACL(stat.Mode, header.Uid, grantedBits)
	if copy(value, acl) < len(acl) {
		return len(acl), unix.ERANGE
	}
	return len(acl), nil
}

// getCheckedBits returns the permissions that the thread's system call may check on a file with mode. This hides the
// ACL from getxattr where possible, since cp -a could not set it on the copy.
func getCheckedBits(threadID, mode uint32) uint32 {
	switch number, _, _ := callerinfo.ReadCallArguments(threadID); {
	case number != unix.SYS_GETXATTR && number != unix.SYS_LGETXATTR && number != unix.SYS_FGETXATTR:
		return unix.S_IRWXO
	case number != unix.SYS_FGETXATTR && mode&unix.S_IFMT == unix.S_IFDIR:
		return unix.X_OK
	}
	return 0
}

// encodeUserACL returns an ACL for a file with mode that grants grantedBits to userID. The owning group gets nothing,
// since its bits of the mode may be a mask.
func encodeUserACL(mode, userID, grantedBits uint32) []byte {
	const version, ownerTag, userTag, groupTag, maskTag, otherTag, noID = 2, 1, 2, 4, 16, 32, math.MaxUint32
	acl := binary.LittleEndian.AppendUint32(nil, version)
	for _, entry := range []struct{ tag, bits, id uint32 }{
		{ownerTag, mode >> 6, noID}, {userTag, grantedBits, userID}, {groupTag, 0, noID},
		{maskTag, mode>>3 | grantedBits, noID}, {otherTag, mode, noID},
	} {
		acl = binary.LittleEndian.AppendUint16(acl, uint16(entry.tag))
		acl = binary.LittleEndian.AppendUint16(acl, uint16(entry.bits&unix.S_IRWXO))
		acl = binary.LittleEndian.AppendUint32(acl, entry.id)
	}
	return acl
}
