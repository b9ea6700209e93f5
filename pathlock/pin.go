package pathlock

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"weak"

	"golang.org/x/sys/unix"
)

// inodePin keeps the inode number of a file, or of a missing file's directory, from being reused. nil pins nothing.
type inodePin struct {
	key  pinKey
	file *os.File
	// userCount is guarded by the mutex of pins.
	userCount int
}

type pinKey struct {
	path           string
	device, number uint64
}

// pins lets the locks of a directory's missing files share one descriptor. The pin of locks that are never released is collected.
var pins = struct {
	sync.Mutex
	byKey map[pinKey]weak.Pointer[inodePin]
}{byKey: map[pinKey]weak.Pointer[inodePin]{}}

// pinInode returns the pin of target, which is at filePath. A missing pin can cause only a needless conflict, so it yields to the program's files.
func pinInode(filePath string, target inode) *inodePin {
	key := pinKey{filePath, target.device, target.number}
	pins.Lock()
	pin := pins.byKey[key].Value()
	if pin != nil {
		pin.userCount++
	}
	pins.Unlock()
	if pin != nil {
		return pin
	}
	var limit unix.Rlimit
	file, err := os.OpenFile(filePath, unix.O_PATH, 0)
	if err != nil || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil && uint64(file.Fd()) > limit.Cur/2 {
		_ = file.Close()
		return nil
	}
	pin = &inodePin{key: key, file: file, userCount: 1}
	pins.Lock()
	defer pins.Unlock()
	pins.byKey[key] = weak.Make(pin)
	runtime.AddCleanup(pin, func(key pinKey) {
		pins.Lock()
		defer pins.Unlock()
		if pins.byKey[key].Value() == nil {
			delete(pins.byKey, key)
		}
	}, key)
	return pin
}

// release ends one use of the pin.
func (p *inodePin) release() {
	if p == nil {
		return
	}
	pins.Lock()
	p.userCount--
	isUnused := p.userCount == 0
	if isUnused && pins.byKey[p.key].Value() == p {
		delete(pins.byKey, p.key)
	}
	pins.Unlock()
	if isUnused {
		_ = p.file.Close() // It was not written.
	}
}

// readPath returns the present path of the file as this machine's kernel knows it, or "".
func (p *inodePin) readPath() string {
	if p == nil {
		return ""
	}
	current, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", p.file.Fd()))
	if strings.HasSuffix(current, " (deleted)") {
		return ""
	}
	return current
}
