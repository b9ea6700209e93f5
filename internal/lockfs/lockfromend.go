package lockfs

import (
	"encoding/binary"
	"io"
	"math"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

// resolveLockRange returns the bytes of the lock request in. The kernel resolves SEEK_END with its own size, which is
// outdated while another node resizes the file. So such a range is computed again from the call's argument.
func (t *advisoryTable) resolveLockRange(in *fuse.LkIn) loftlock.Range {
	fs := t.fs
	requested, target := loftlock.Range{Start: in.Lk.Start, Last: in.Lk.End}, fs.getHandle(in.Fh).node
	fs.mutex.Lock()
	isShared := target.sizeBarrier.unsubscribe != nil || target.cache.conflictDeadlines[writeSlot] != 0
	fs.mutex.Unlock()
	if !isShared || in.LkFlags&fuse.LK_FLOCK != 0 {
		return requested
	}
	var stat unix.Statx_t
	argument, isKnown := readLockArgument(in.Pid)
	if !isKnown || argument.Whence != io.SeekEnd || readCurrentStat(target.descriptor, &stat) != nil {
		return requested
	}
	start, last := int64(stat.Size)+argument.Start, int64(math.MaxInt64)
	if argument.Len != 0 {
		start, last = start+min(argument.Len, 0), start+max(argument.Len, 0)-1
	}
	if start < 0 || last < start {
		return requested
	}
	return loftlock.Range{Start: uint64(start), Last: uint64(last)}
}

// lockArgument is the start of struct flock.
type lockArgument struct {
	_, Whence  int16
	_          int32
	Start, Len int64
}

// readLockArgument returns the third argument of the fcntl in which the thread waits.
func readLockArgument(threadID uint32) (argument lockArgument, isKnown bool) {
	number, arguments, isKnown := callerinfo.ReadCallArguments(threadID)
	encoded := make([]byte, binary.Size(argument))
	if !isKnown || number != unix.SYS_FCNTL || callerinfo.ReadProcessFile(threadID, "mem", encoded, int64(arguments[2])) != nil {
		return argument, false
	}
	_, err := binary.Decode(encoded, binary.NativeEndian, &argument)
	return argument, err == nil
}
