package mountlink

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ChangeRecord locates a number that is zero only while one mount process has no change in progress. Unlike a ChangeCounter it
// is in a file, and so outlasts both that process and its daemon.
type ChangeRecord struct {
	Path   string `json:"path"`
	Offset int64  `json:"offset"`
}

// MapChangeRecord maps the number at offset, which must be aligned and within file, for the life of the process.
func MapChangeRecord(file *os.File, offset int64) (ChangeRecord, *atomic.Int64, error) {
	memory, err := unix.Mmap(int(file.Fd()), 0, int(offset)+counterBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return ChangeRecord{}, nil, fmt.Errorf("map %q: %w", file.Name(), err)
	}
	return ChangeRecord{file.Name(), offset}, (*atomic.Int64)(unsafe.Pointer(&memory[offset])), nil //nolint:gosec // It is aligned.
}

// ShowsNoChange reports whether the number can be read and is zero.
func (r ChangeRecord) ShowsNoChange() bool {
	file, err := os.Open(r.Path)
	if err != nil {
		return false
	}
	defer file.Close()
	var number [counterBytes]byte
	_, err = file.ReadAt(number[:], r.Offset)
	return err == nil && number == [counterBytes]byte{}
}
