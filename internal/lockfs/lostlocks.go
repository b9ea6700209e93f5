package lockfs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// If a node loses its locks and stays powered, for example when its daemon returns late, holders of advisory locks are
// not told. Their open files fail, but they could write by path through the next mount. So each mount keeps a record
// of its locked files, and a mount of a later daemon refuses changes from the processes that have them open.

// lostLockPollInterval separates the searches of /proc for the last holder.
const lostLockPollInterval = time.Second

// A record is a file of numbers. Those from firstInodeIndex on are the inode of a locked file, or zero.
const (
	incarnationIndex = iota
	deviceIndex
	firstInodeIndex

	recordNumberBytes = 8
)

// lockRecord is the record of this mount. It is written before each grant, since the process can be killed.
type lockRecord struct {
	file        *os.File
	inodeCount  int
	freeIndexes []int
	// negatedChangeCount is at changes, in the slot of an inode. A reader that takes it for one finds no such file.
	negatedChangeCount *atomic.Int64
	// negatedCacheDeadline is in the next slot. All replies have expired at that boot time.
	negatedCacheDeadline *atomic.Int64
	changes              mountlink.ChangeRecord
}

func (r *lockRecord) writeNumber(index int, number uint64) error {
	_, err := r.file.WriteAt(binary.NativeEndian.AppendUint64(nil, number), int64(index)*recordNumberBytes)
	return err
}

// addInode returns the index to pass to removeInode, also after an error.
func (r *lockRecord) addInode(inode uint64) (index int, err error) {
	if last := len(r.freeIndexes) - 1; last >= 0 {
		index, r.freeIndexes = r.freeIndexes[last], r.freeIndexes[:last]
	} else {
		index = firstInodeIndex + r.inodeCount
		r.inodeCount++
	}
	return index, r.writeNumber(index, inode)
}

func (r *lockRecord) removeInode(index int) {
	_ = r.writeNumber(index, 0) // An inode that stays can only cause a refusal.
	r.freeIndexes = append(r.freeIndexes, index)
}

// removeUnusedRecord runs when the mount has stopped.
func (t *advisoryTable) removeUnusedRecord() {
	if t.getHeldCount() == 0 {
		_ = os.Remove(t.record.file.Name()) // The next mount tries again.
	}
}

// lostLocks is the record of a mount of an earlier daemon.
type lostLocks struct {
	device uint64
	inodes []uint64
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

// lostLockTable knows the processes whose advisory locks have ended with an earlier mount.
type lostLockTable struct {
	fs *fileSystem
	// records has those that earlier mounts have left.
	records atomic.Pointer[[]lostLocks]
	// refusedHolders has the process IDs that hasLostLock has reported.
	refusedHolders sync.Map
}

// openLockRecords loads the records of the mountpoint, and creates that of this mount. It must run before the mount, which
// may get the device number of a record that has no holder.
func (t *lostLockTable) openLockRecords(incarnation uint64) (err error) {
	fs := t.fs
	t.records.Store(new(loadLostLocks(fs.mountpoint, incarnation, fs.mountDevice)))
	if fs.advisory.record.file, err = os.CreateTemp(getLostLockLocation(fs.mountpoint)); err != nil {
		return err
	}
	// The lock shows that the mount runs, as it does after a lazy unmount while files are open.
	return errors.Join(unix.Flock(int(fs.advisory.record.file.Fd()), unix.LOCK_EX),
		fs.advisory.record.writeNumber(incarnationIndex, incarnation), fs.advisory.record.mapSharedNumbers())
}

func (r *lockRecord) mapSharedNumbers() (err error) {
	var cache mountlink.ChangeRecord
	if r.changes, r.negatedChangeCount, err = r.mapNumber(); err == nil {
		cache, r.negatedCacheDeadline, err = r.mapNumber()
	}
	if os.Geteuid() == 0 { // The daemon may ignore the record of another user, whose mount has no long timeouts.
		r.changes.CacheOffset = cache.Offset
	}
	return err
}

func (r *lockRecord) mapNumber() (mountlink.ChangeRecord, *atomic.Int64, error) {
	index, err := r.addInode(0)
	if err != nil {
		return mountlink.ChangeRecord{}, nil, err
	}
	return mountlink.MapChangeRecord(r.file, int64(index)*recordNumberBytes)
}

func (t *lostLockTable) queryIncarnation(ctx context.Context) (uint64, error) {
	fs := t.fs
	var status loftlock.NodeStatus
	err := fs.runQuery(ctx, func() (err error) {
		status, err = fs.client.GetNodeStatus(ctx)
		return err
	})
	if err == nil {
		fs.scans.isRemoteSite.Store(status.Site != "")
	}
	return status.Incarnation, err
}

// recordIncarnations assigns the record to each daemon that has adopted the locks.
func (t *lostLockTable) recordIncarnations() {
	fs := t.fs
	for range fs.daemon.resumed {
		if incarnation, err := t.queryIncarnation(context.WithoutCancel(fs.lifetime)); err == nil {
			_ = fs.advisory.record.writeNumber(incarnationIndex, incarnation) // An old one can only cause a refusal.
		}
	}
}

// loadLostLocks returns the records of mountpoint that have a holder and whose daemon is not currentIncarnation.
// ownDevice is zero, or the device of the mount that this process takes over, whose locks are valid whatever a record says.
func loadLostLocks(mountpoint string, currentIncarnation, ownDevice uint64) []lostLocks {
	var lost, retained []lostLocks
	directory, prefix := getLostLockLocation(mountpoint)
	entries, _ := os.ReadDir(directory) // openLockRecords reports an unusable directory.
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		var stat unix.Stat_t
		if !strings.HasPrefix(entry.Name(), prefix) || unix.Lstat(path, &stat) != nil || int(stat.Uid) != os.Geteuid() {
			continue
		}
		record, incarnation, isInUse := readLockRecord(path)
		switch isOwn := ownDevice != 0 && record.device == ownDevice; {
		case incarnation != currentIncarnation && !isOwn:
			lost = append(lost, record)
		case isInUse:
		case isOwn: // Its process was killed during a handover.
			_ = os.Remove(path) // The next mount tries again.
		default:
			retained = append(retained, record)
		}
	}
	removeUnheldRecords(retained)
	return removeUnheldRecords(lost)
}

// readLockRecord returns a record without inodes if path cannot be read.
func readLockRecord(path string) (record lostLocks, incarnation uint64, isInUse bool) {
	record.path = path
	file, err := os.Open(path)
	if err != nil {
		return record, 0, false
	}
	defer file.Close()
	content, _ := io.ReadAll(file)
	numbers := make([]uint64, max(len(content)/recordNumberBytes, firstInodeIndex))
	_, _ = binary.Decode(content, binary.NativeEndian, numbers) // It fails if the mount never served.
	record.device = numbers[deviceIndex]
	record.inodes = slices.DeleteFunc(numbers[firstInodeIndex:], func(inode uint64) bool { return inode == 0 })
	return record, numbers[incarnationIndex], unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil
}

func removeUnheldRecords(records []lostLocks) (held []lostLocks) {
	for _, record := range records {
		if slices.ContainsFunc(record.inodes, fusedev.FindOpenFiles(record.device, nil)) {
			held = append(held, record)
		} else {
			_ = os.Remove(record.path) // The next mount tries again.
		}
	}
	return held
}

// expireLostLocks drops each record when its last holder has closed the files.
func (t *lostLockTable) expireLostLocks() {
	for len(*t.records.Load()) > 0 && sleepContext(t.fs.lifetime, lostLockPollInterval) == nil {
		t.records.Store(new(removeUnheldRecords(*t.records.Load())))
	}
}

// isRefusedOpen reports whether request opens a file for writing, for a process that has lost a lock. A store through a
// mapping of that file would send no request that could be refused.
func (t *lostLockTable) isRefusedOpen(request fusedev.Request) bool {
	return request.IsWritableOpen() && t.hasLostLock(request.GetCaller().Pid)
}

// hasLostLock reports whether the thread or an ancestor has a file open whose lock is lost.
func (t *lostLockTable) hasLostLock(threadID uint32) bool {
	for _, record := range *t.records.Load() {
		for pid := int(threadID); pid > 0; {
			if slices.ContainsFunc(record.inodes, fusedev.FindProcessFiles(record.device, pid)) {
				if _, wasReported := t.refusedHolders.LoadOrStore(pid, true); !wasReported {
					t.fs.warn(fmt.Sprintf("process %d has a file open whose advisory lock an earlier mount has lost: "+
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
