package arena

import (
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/residency"
)

const (
	hugePageSize = 2 << 20
	// populateDistance is how close use comes to the next huge page before that page is made resident.
	populateDistance = 512 << 10
)

// region is an anonymous mapping that is used from its start on.
//
// Past its first part it has huge pages, which save page-table walks but keep up
// to one unused huge page resident. The first access to such a page can take
// milliseconds in a virtual machine, so another goroutine makes it ahead of use.
type region struct {
	memory []byte
	// hugeStart is the offset of the first huge page, and nextHugePage that of the first that is not resident.
	hugeStart, nextHugePage int
	populating              sync.WaitGroup
}

// mapMemory maps length bytes, of which about the first smallPageLength have small pages.
func (r *region) mapMemory(length, smallPageLength int) (err error) {
	r.memory, err = unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return fmt.Errorf("map %d bytes of lock memory: %w", length, err)
	}
	misalignment := int(uintptr(unsafe.Pointer(&r.memory[0])) % hugePageSize)
	r.hugeStart = smallPageLength + (hugePageSize-misalignment)%hugePageSize
	r.nextHugePage = r.hugeStart
	if r.hugeStart+hugePageSize <= length {
		_ = unix.Madvise(r.memory[r.hugeStart:], unix.MADV_HUGEPAGE) // fails only without kernel support
	}
	return nil
}

func (r *region) unmapMemory() {
	r.populating.Wait()
	_ = unix.Munmap(r.memory) // fails only on a second call
	r.memory = nil
}

// extendTo notes that the bytes up to offset are in use.
func (r *region) extendTo(offset int) {
	if offset+populateDistance > r.nextHugePage {
		r.populateNextPage()
	}
}

func (r *region) populateNextPage() {
	start := r.nextHugePage
	r.nextHugePage += hugePageSize
	if r.nextHugePage <= len(r.memory) {
		page := r.memory[start:r.nextHugePage]
		// On failure the page becomes resident on its first use.
		r.populating.Go(func() { _ = unix.Madvise(page, unix.MADV_POPULATE_WRITE) })
	}
}

// discard returns a range to the kernel. isTail says that nothing after it is in use.
func (r *region) discard(start, end int, isTail bool) {
	if isTail {
		end = min(max(end, r.nextHugePage), len(r.memory))
		for r.nextHugePage-hugePageSize >= max(start, r.hugeStart) {
			r.nextHugePage -= hugePageSize
		}
	}
	_ = residency.DiscardPages(r.memory[start:end]) // on failure the pages stay resident
}
