package residency

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pageRange is whole pages outside the Go heap.
type pageRange struct{ start, end uintptr }

func newPageRange(pages []byte) pageRange {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(pages))) //nolint:gosec // No such page moves.
	return pageRange{start, start + uintptr(len(pages))}
}

// call makes the system call with the given number, whose parameters are an address, a length and argument.
func (r pageRange) call(number, argument uintptr) error {
	if _, _, errno := unix.Syscall(number, r.start, r.end-r.start, argument); errno != 0 {
		return errno
	}
	return nil
}

// discard unmaps the pages, also locked ones. Their next use locks them again.
func (r pageRange) discard() error {
	if err := r.call(unix.SYS_MADVISE, unix.MADV_DONTNEED); !errors.Is(err, unix.EINVAL) {
		return err
	}
	if err := r.call(unix.SYS_MADVISE, unix.MADV_DONTNEED_LOCKED); !errors.Is(err, unix.EINVAL) {
		return err
	}
	return r.unlockAndDiscard()
}

// unlockAndDiscard replaces MADV_DONTNEED_LOCKED before Linux 5.18.
func (r pageRange) unlockAndDiscard() error {
	return errors.Join(r.call(unix.SYS_MUNLOCK, 0), r.call(unix.SYS_MADVISE, unix.MADV_DONTNEED), r.call(unix.SYS_MLOCK2, mlockOnFault))
}

// separate makes the pages of a file a mapping of their own, by a flag that has no effect: no core dump has such pages.
func (r pageRange) separate() error { return r.call(unix.SYS_MADVISE, unix.MADV_DONTDUMP) }
