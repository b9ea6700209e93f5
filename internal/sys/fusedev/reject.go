package fusedev

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// LockOwner identifies the holder of an advisory lock in the kernel's requests.
type LockOwner struct {
	NodeID uint64 `json:"node_id"`
	// FileHandle is the open file through which the lock was last changed.
	FileHandle uint64 `json:"file_handle"`
	// ID is the kernel's number for the process or open file that owns an fcntl lock. It is unused if IsFlock.
	ID      uint64 `json:"id,omitempty"`
	IsFlock bool   `json:"is_flock,omitempty"`
}

// Unlock is a request that ends advisory locks.
type Unlock struct {
	NodeID uint64
	// Releases reports whether the request ends the lock of owner, which is on NodeID.
	Releases func(owner LockOwner) bool
}

// RejectRequests serves the non-blocking device of a file system whose process has ended. It passes each close and
// unlock to handleUnlock, and fails all but the unlocks with ENOTCONN. It returns the error of a read,
// which is ENODEV after an unmount or an abort.
func RejectRequests(device *os.File, handleUnlock func(Unlock)) error {
	buffer := allocateBuffer(bufferBytes)
	defer unix.Munmap(buffer) //nolint:errcheck // The mapping exists.
	for {
		length, err := device.Read(buffer)
		if err != nil {
			return err
		}
		if length < binary.Size(fuse.InHeader{}) {
			return fmt.Errorf("a FUSE request has %d bytes, which is less than its header", length)
		}
		request, errno := Request(buffer[:length]), unix.ENOTCONN
		if unlock, isUnlock := decodeUnlock(request); isUnlock {
			handleUnlock(unlock)
			if request.GetOpcode() != OpcodeFlush {
				errno = 0
			}
		}
		if request.hasReply() {
			_, _ = device.Write(request.EncodeFailure(errno)) // It fails if the request or the connection has ended.
		}
	}
}

func decodeUnlock(request Request) (unlock Unlock, isUnlock bool) {
	decode := func(in any) bool {
		_, err := binary.Decode(request, binary.NativeEndian, in)
		return err == nil
	}
	var (
		release fuse.ReleaseIn
		flush   fuse.FlushIn
		lock    fuse.LkIn
	)
	switch opcode := request.GetOpcode(); {
	case opcode == OpcodeRelease && decode(&release):
		return Unlock{release.NodeId, func(owner LockOwner) bool { return owner.FileHandle == release.Fh }}, true
	case opcode == OpcodeFlush && decode(&flush):
		return Unlock{flush.NodeId,
			func(owner LockOwner) bool { return !owner.IsFlock && owner.ID == flush.LockOwner }}, true
	case opcode != OpcodeSetLock && opcode != OpcodeSetLockWait || !decode(&lock) || lock.Lk.Typ != unix.F_UNLCK:
		return unlock, false
	case lock.LkFlags&fuse.LK_FLOCK != 0:
		return Unlock{lock.NodeId,
			func(owner LockOwner) bool { return owner.IsFlock && owner.FileHandle == lock.Fh }}, true
	}
	unlock = Unlock{lock.NodeId, func(owner LockOwner) bool { return !owner.IsFlock && owner.ID == lock.Owner }}
	return unlock, lock.Lk.Start == 0 && lock.Lk.End == math.MaxInt64
}
