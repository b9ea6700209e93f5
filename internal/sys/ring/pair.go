package ring

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// PairBytes is the length of the memory of a Pair.
const PairBytes = int(unsafe.Sizeof([2]ring{}))

// Pair is one process's ends of the two rings of a connection.
type Pair struct {
	Input   Reader
	Output  Writer
	mapping []byte
}

// CreatePair returns the server's ends of two closed rings, and a descriptor for MapPair, which the caller must close.
func CreatePair() (pair *Pair, descriptor int, err error) {
	if descriptor, err = unix.MemfdCreate("loftlock-rings", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING); err != nil {
		return nil, 0, os.NewSyscallError("memfd_create", err)
	}
	if err = os.NewSyscallError("fallocate", unix.Fallocate(descriptor, 0, 0, int64(PairBytes))); err == nil {
		// An access beyond the end of a truncated file would get SIGBUS.
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
		err = os.NewSyscallError("fcntl(F_ADD_SEALS)", err)
	}
	if err == nil {
		pair, err = mapRings(descriptor, 0)
	}
	if err != nil {
		_ = unix.Close(descriptor) // It was never shared.
		return nil, 0, err
	}
	return pair, descriptor, nil
}

// MapPair returns the client's ends of the rings of descriptor.
func MapPair(descriptor int) (*Pair, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(descriptor, &stat); err != nil {
		return nil, os.NewSyscallError("fstat", err)
	}
	if stat.Size != int64(PairBytes) {
		return nil, fmt.Errorf("the file of the rings has %d bytes: expected %d", stat.Size, PairBytes)
	}
	return mapRings(descriptor, 1)
}

func mapRings(descriptor, inputIndex int) (*Pair, error) {
	mapping, err := unix.Mmap(descriptor, 0, PairBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	rings := (*[2]ring)(unsafe.Pointer(unsafe.SliceData(mapping))) //nolint:gosec // The mapping has that length, and starts at a page.
	return &Pair{Input: Reader{&rings[inputIndex]}, Output: Writer{ring: &rings[1-inputIndex]}, mapping: mapping}, nil
}

// Unmap frees the memory. Neither end may be used afterwards.
func (p *Pair) Unmap() { _ = unix.Munmap(p.mapping) } // It fails only for an invalid range.
