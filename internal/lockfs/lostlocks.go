package lockfs

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// If a node loses its locks and stays powered, for example when its daemon restarts, the holders of advisory locks are
// not told. Their open files fail, but they could write by path through the next mount. So the old mount leaves a
// record of the locked files, and the next one refuses changes from the processes that have them open.

// lostLockPollInterval separates the searches of /proc for the last holder.
const lostLockPollInterval = time.Second

// lostLocks is the record of one mount.
type lostLocks struct {
	Device uint64   `json:"device"`
	Inodes []uint64 `json:"inodes"`
	path   string
}

// getLostLockLocation returns the directory and the name prefix of the records of mountpoint.
func getLostLockLocation(mountpoint string) (directory, prefix string) {
	directory = "/run"
	if unix.Access(directory, unix.W_OK) != nil {
		directory = cmp.Or(os.Getenv("XDG_RUNTIME_DIR"), os.TempDir())
	}
	return directory, fmt.Sprintf("loftlock-lost-locks-%x-", sha256.Sum256([]byte(mountpoint)))
}

func (fs *fileSystem) saveLostLocks(mountpoint string) error {
	record := lostLocks{Device: fs.mountDevice, Inodes: fs.advisory.listLockedInodes()}
	if len(record.Inodes) == 0 {
		return nil
	}
	file, err := os.CreateTemp(getLostLockLocation(mountpoint))
	if err == nil {
		err = errors.Join(json.NewEncoder(file).Encode(record), file.Close())
	}
	if err != nil {
		return fmt.Errorf("record the lost advisory locks: %w", err)
	}
	return nil
}

// loadLostLocks returns the records of mountpoint that still have a holder. It must run before the mount, which may
// get the device number of a record that has none.
func loadLostLocks(mountpoint string) (records []lostLocks) {
	directory, prefix := getLostLockLocation(mountpoint)
	entries, _ := os.ReadDir(directory) // saveLostLocks has reported an unusable directory.
	for _, entry := range entries {
		record := lostLocks{path: filepath.Join(directory, entry.Name())}
		var stat unix.Stat_t
		if !strings.HasPrefix(entry.Name(), prefix) || unix.Lstat(record.path, &stat) != nil ||
			int(stat.Uid) != os.Geteuid() {
			continue
		}
		if content, err := os.ReadFile(record.path); err == nil && json.Unmarshal(content, &record) == nil {
			records = append(records, record)
		}
	}
	return removeUnheldRecords(records)
}

func removeUnheldRecords(records []lostLocks) (held []lostLocks) {
	for _, record := range records {
		if slices.ContainsFunc(record.Inodes, fusedev.FindOpenFiles(record.Device, nil)) {
			held = append(held, record)
		} else {
			_ = os.Remove(record.path) // The next mount tries again.
		}
	}
	return held
}

// expireLostLocks drops each record when its last holder has closed the files.
func (fs *fileSystem) expireLostLocks() {
	for len(*fs.lostLocks.Load()) > 0 && sleepContext(fs.lifetime, lostLockPollInterval) == nil {
		fs.lostLocks.Store(new(removeUnheldRecords(*fs.lostLocks.Load())))
	}
}

// hasLostLock reports whether the thread or an ancestor has a file open whose lock is lost.
func (fs *fileSystem) hasLostLock(threadID uint32) bool {
	for _, record := range *fs.lostLocks.Load() {
		for pid := int(threadID); pid > 0; {
			if slices.ContainsFunc(record.Inodes, fusedev.FindProcessFiles(record.Device, pid)) {
				if _, wasReported := fs.refusedHolders.LoadOrStore(pid, true); !wasReported {
					fs.warn(fmt.Sprintf("process %d has a file open whose advisory lock an earlier mount has lost: "+
						"changes by it and its descendants fail until it closes the file", pid))
				}
				return true
			}
			stat, _ := procfs.ReadStat(pid) // An invisible process has no parent.
			pid = stat.ParentPID
		}
	}
	return false
}
