package mountlink

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// ChangeRecord locates a number that is zero only while one mount process has no change in progress. Unlike a ChangeCounter it
// is in a file, and so outlasts both that process and its daemon.
type ChangeRecord struct {
	Path   string `json:"path"`
	Offset int64  `json:"offset"`
	// CacheOffset, unless it is zero, locates the negated boot time at which all replies of the mount have expired.
	CacheOffset int64 `json:"cache_offset,omitempty"`
}

// MapChangeRecord maps the number at offset, which must be aligned and within file, for the life of the process.
func MapChangeRecord(file *os.File, offset int64) (ChangeRecord, *atomic.Int64, error) {
	memory, err := unix.Mmap(int(file.Fd()), 0, int(offset)+counterBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return ChangeRecord{}, nil, fmt.Errorf("map %q: %w", file.Name(), err)
	}
	return ChangeRecord{Path: file.Name(), Offset: offset}, (*atomic.Int64)(unsafe.Pointer(&memory[offset])), nil //nolint:gosec // It is aligned.
}

// ShowsNoChange reports whether the number can be read and is zero.
func (r ChangeRecord) ShowsNoChange() bool {
	number, err := r.readNumber(r.Offset)
	return err == nil && number == 0
}

// ReadCacheTimeout returns how long the kernel may still answer from its caches, for a mount that has ended.
func (r ChangeRecord) ReadCacheTimeout() time.Duration {
	timeout := MaxCacheTimeout
	if r.CacheOffset != 0 {
		timeout = LongCacheTimeout
		if number, err := r.readNumber(r.CacheOffset); err == nil {
			timeout = min(max(time.Duration(-number)-boottime.Now(), MaxCacheTimeout), timeout)
		}
	}
	return timeout + CacheTimeoutMargin
}

func (r ChangeRecord) readNumber(offset int64) (number int64, err error) {
	file, err := os.Open(r.Path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	err = binary.Read(io.NewSectionReader(file, offset, counterBytes), binary.NativeEndian, &number)
	return number, err
}
