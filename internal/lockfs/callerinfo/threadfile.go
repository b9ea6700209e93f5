package callerinfo

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Each write reads a file of its caller in /proc, and so does each request on NFS. Opening that costs more than the write, so the
// last few stay open. Such a descriptor belongs to one thread, and fails once that has exited, even if its ID is reused.

const (
	openThreadFileCount = 8
	// threadFileBytes holds each of reusedThreadFiles, except the status of a thread with hundreds of groups.
	threadFileBytes = 4096
)

// reusedThreadFiles are generated again by each read at offset zero.
var reusedThreadFiles = []string{"io", "syscall", "status", "stat"}

type threadFile struct {
	threadID   uint32
	fileName   string
	descriptor int
}

// openThreadFiles is a direct-mapped cache. A reader takes its file out, since a read can wait for the thread.
var openThreadFiles [openThreadFileCount]atomic.Pointer[threadFile]

// ReadFile returns a file of the thread in /proc, which is empty if the thread is not visible.
func ReadFile(threadID uint32, fileName string) string {
	if nameIndex := slices.Index(reusedThreadFiles, fileName); nameIndex >= 0 {
		slot := &openThreadFiles[(threadID+uint32(nameIndex))%openThreadFileCount]
		if content, isComplete := readReusedThreadFile(slot, threadID, fileName); isComplete {
			return content
		}
	}
	content, _ := os.ReadFile(getThreadFilePath(threadID, fileName))
	return string(content)
}

func getThreadFilePath(threadID uint32, fileName string) string {
	return fmt.Sprintf("/proc/%d/task/%[1]d/%s", threadID, fileName)
}

func readReusedThreadFile(slot *atomic.Pointer[threadFile], threadID uint32, fileName string) (content string, isComplete bool) {
	file := slot.Swap(nil)
	if file == nil || file.threadID != threadID || file.fileName != fileName {
		file.close()
		descriptor, err := unix.Open(getThreadFilePath(threadID, fileName), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return "", false
		}
		file = &threadFile{threadID, fileName, descriptor}
	}
	var buffer [threadFileBytes]byte
	length, err := unix.Pread(file.descriptor, buffer[:], 0)
	if err != nil {
		file.close()
		return "", false
	}
	slot.Swap(file).close()
	return string(buffer[:length]), length < len(buffer)
}

// close accepts nil.
func (f *threadFile) close() {
	if f != nil {
		_ = unix.Close(f.descriptor) // It was only read.
	}
}
