package lockfs

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// The buffer of a direct read can also be a mapping on another Loftlock mount, which sees no request for it.

const (
	mountTableTimeout    = time.Second
	maxStoreAttemptCount = 100
)

// otherMounts caches the devices of the machine's other Loftlock mounts.
type otherMounts struct {
	mutex    sync.Mutex
	devices  []uint64
	readTime time.Time
}

func (m *otherMounts) listDevices(ownDevice uint64) []uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.readTime) > mountTableTimeout {
		mounts, _ := mountinfo.GetMounts(mountinfo.FSTypeFilter("fuse.loftlock")) // Without /proc no buffer is known either.
		m.devices, m.readTime = nil, time.Now()
		for _, mount := range mounts {
			if device := unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)); device != ownDevice {
				m.devices = append(m.devices, device)
			}
		}
	}
	return m.devices
}

// storeInCaller stores data at address in the thread's memory. Each page is pinned only for its copy, and an
// invalidation in that time shows in the next load.
func storeInCaller(threadID uint32, address int64, data []byte) error {
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", threadID), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	for part := range slices.Chunk(data, int(pageBytes)) {
		if err := storePart(memory, address, part); err != nil {
			return err
		}
		address += int64(len(part))
	}
	return nil
}

func storePart(memory *os.File, address int64, part []byte) error {
	loaded := make([]byte, len(part))
	for range maxStoreAttemptCount {
		if _, err := memory.WriteAt(part, address); err != nil {
			return err
		}
		if _, err := memory.ReadAt(loaded, address); err != nil || bytes.Equal(loaded, part) {
			return err
		}
	}
	return unix.EIO
}
