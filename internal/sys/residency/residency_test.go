package residency

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const mebibyte = 1 << 20

// readMappingBytes returns a field of smaps, for the mapping that starts at memory.
func readMappingBytes(t *testing.T, memory pageRange, field string) int {
	t.Helper()
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	_, text, _ := strings.Cut(string(mappings), fmt.Sprintf("\n%08x-", memory.start))
	_, text, _ = strings.Cut(text, "\n"+field+":")
	var kibibytes int
	if _, err := fmt.Sscan(text, &kibibytes); err != nil {
		t.Fatal(err)
	}
	return kibibytes << 10
}

func TestLockedMemoryIsLazyAndCanBeDiscarded(t *testing.T) {
	if err := LockMemory(); errors.Is(err, unix.EPERM) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	discardFunctions := map[string]func([]byte) error{
		"current":     DiscardPages,
		"before 5.18": func(pages []byte) error { return newPageRange(pages).unlockAndDiscard() },
	}
	for kernel, discardPages := range discardFunctions {
		// The inaccessible ends keep the kernel from merging the mapping with its neighbors.
		mapping, err := unix.Mmap(-1, 0, 66*mebibyte, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			t.Fatal(err)
		}
		memory := mapping[mebibyte : 65*mebibyte]
		if err := unix.Mprotect(memory, unix.PROT_READ|unix.PROT_WRITE); err != nil {
			t.Fatal(err)
		}
		_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // fails only on a kernel without huge pages
		for range 2 {
			for offset := 0; offset < 4*mebibyte; offset += os.Getpagesize() {
				memory[offset] = 1
			}
			if lockedBytes := readMappingBytes(t, newPageRange(memory), "Locked"); lockedBytes != 4*mebibyte {
				t.Errorf("%s: %d bytes are locked after 4 MiB were used", kernel, lockedBytes)
			}
			if err := discardPages(memory[mebibyte : 4*mebibyte]); err != nil {
				t.Fatal(err)
			}
			if lockedBytes := readMappingBytes(t, newPageRange(memory), "Locked"); lockedBytes != mebibyte {
				t.Errorf("%s: %d bytes are locked after all but 1 MiB were discarded", kernel, lockedBytes)
			}
		}
	}
}

func TestSetNiceChangesEveryThread(t *testing.T) {
	if err := setNice(); errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil || len(threads) < 2 {
		t.Fatalf("found %d threads (error %v), expected several", len(threads), err)
	}
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(threadID, 0); err != nil || attributes.Nice != minNice {
			t.Errorf("thread %d has attributes %+v (error %v), expected nice %d", threadID, attributes, err, minNice)
		}
	}
}
