package registry

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A mapped file beside the socket has the token of each session without locks, by slot. The next daemon drops those
// sessions, also after a crash. The file exists only on tmpfs, where a store cannot wait for a disk.

const (
	idleSuffix     = ".idle"
	idleFlagLength = 8
	// maxIdleFlagCount is twice the highest socket.max_connections, for the inherited records.
	maxIdleFlagCount = 1 << 17
	// sealFlagSlot follows the slots of the sessions.
	sealFlagSlot = maxIdleFlagCount
)

// IdleFlag tells the next daemon whether a session may have locks. The zero value always says that it may.
// It must not be used after Remove of its slot, or after Close.
type IdleFlag struct {
	word  *atomic.Uint64
	token uint64
}

// Set records that the session has no lock or request, and that its client has been sent all answers.
func (f IdleFlag) Set() {
	if f.word != nil {
		f.word.Store(f.token)
	}
}

// SetStamp records that the SavedSession with stamp is current.
func (f IdleFlag) SetStamp(stamp uint64) {
	if f.word != nil {
		f.word.Store(stamp)
	}
}

// Clear must precede the session's next request.
func (f IdleFlag) Clear() {
	if f.word != nil && f.word.Load() != 0 {
		f.word.Store(0)
	}
}

type idleFile struct {
	file    *os.File
	mapping []byte
}

// readFlagValues returns the tokens and stamps in the file at path.
func readFlagValues(path string) map[uint64]bool {
	content, _ := os.ReadFile(path) // Without it, every session may have locks.
	hasValue := map[uint64]bool{}
	for ; len(content) >= idleFlagLength; content = content[idleFlagLength:] {
		hasValue[binary.NativeEndian.Uint64(content)] = true
	}
	return hasValue
}

// removeIdleSessions drops from each of histories the sessions of incarnations whose token is in isIdle.
func removeIdleSessions(isIdle map[uint64]bool, incarnations []uint64, histories ...*history) {
	for _, h := range histories {
		h.inherited = slices.DeleteFunc(h.inherited, func(session Session) bool {
			return session.Token != 0 && isIdle[session.Token] && slices.Contains(incarnations, session.Incarnation)
		})
	}
}

// createIdleFile replaces the file at path. It returns nil if that is impossible.
func createIdleFile(path string) *idleFile {
	_ = os.Remove(path) // The creation fails if the file remains.
	var fileSystem unix.Statfs_t
	if unix.Statfs(filepath.Dir(path), &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC {
		return nil
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, (sealFlagSlot+1)*idleFlagLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		_ = file.Close()
		return nil
	}
	return &idleFile{file, mapping}
}

func (f *idleFile) close() error { return errors.Join(unix.Munmap(f.mapping), f.file.Close()) }

// CreateIdleFlag returns the cleared flag of the session in slot. It must not run concurrently with Add or Remove.
func (r *Registry) CreateIdleFlag(slot int, token uint64) IdleFlag {
	if slot >= maxIdleFlagCount {
		return IdleFlag{}
	}
	return r.createFlag(slot, token)
}

func (r *Registry) createFlag(slot int, token uint64) IdleFlag {
	if r.idle == nil {
		return IdleFlag{}
	}
	// The write allocates the page, so that no store gets SIGBUS on a full file system.
	if _, err := r.idle.file.WriteAt(make([]byte, idleFlagLength), int64(slot*idleFlagLength)); err != nil {
		return IdleFlag{}
	}
	//nolint:gosec // The mapping starts at a page, so the word is aligned.
	return IdleFlag{(*atomic.Uint64)(unsafe.Pointer(&r.idle.mapping[slot*idleFlagLength])), token}
}
