package mountmodel

import (
	"slices"

	"golang.org/x/sys/unix"
)

// byteSet has a bit for each byte of a file. The highest bit stands for all further bytes.
type byteSet uint64

const wholeFile = ^byteSet(0)

// newByteSet takes a count of 0 as unbounded, as fcntl does.
func newByteSet(offset, count int) byteSet {
	if count == 0 {
		return wholeFile << offset
	}
	return (1<<count - 1) << offset
}

// lockKey is a file and a lock owner. description is 0 for POSIX locks, which the process owns.
type lockKey struct {
	inode, process, description uint8
	isFlock                     bool
}

func (k lockKey) getRank() int {
	rank := int(k.inode)<<24 | int(k.process)<<16 | int(k.description)<<8
	if k.isFlock {
		rank++
	}
	return rank
}

type lockRecord struct {
	lockKey
	// bytes is indexed by F_RDLCK and F_WRLCK.
	bytes [2]byteSet
}

func (s *modelState) setLock(key lockKey, lockType int16, bytes byteSet) {
	index, isFound := slices.BinarySearchFunc(s.locks, key, func(record lockRecord, key lockKey) int {
		return record.getRank() - key.getRank()
	})
	if !isFound {
		s.locks = slices.Insert(s.locks, index, lockRecord{lockKey: key})
	}
	held := &s.locks[index].bytes
	held[unix.F_RDLCK] &^= bytes
	held[unix.F_WRLCK] &^= bytes
	if lockType != unix.F_UNLCK {
		held[lockType] |= bytes
	}
	if *held == [2]byteSet{} {
		s.locks = slices.Delete(s.locks, index, index+1)
	}
}

// listConflicts returns the records of other owners that exclude the lock.
func (s *modelState) listConflicts(key lockKey, lockType int16, bytes byteSet) (conflicts []lockRecord) {
	for _, record := range s.locks {
		if lockType == unix.F_UNLCK || record.inode != key.inode || record.isFlock != key.isFlock || record.lockKey == key {
			continue
		}
		if lockType == unix.F_RDLCK {
			record.bytes[unix.F_RDLCK] = 0
		}
		if (record.bytes[unix.F_RDLCK]|record.bytes[unix.F_WRLCK])&bytes != 0 {
			conflicts = append(conflicts, record)
		}
	}
	return conflicts
}

func (x *execution) runLockCall(file outcome) outcome {
	key := lockKey{inode: uint8(file), process: uint8(x.Process), isFlock: x.Kind == callFlock}
	if x.Kind != callSetLock && x.Kind != callGetLock {
		key.description = x.getProcess().slots[x.Slot]
	}
	if key.isFlock {
		return x.setFlock(key)
	}
	var base outcome
	if x.IsFromEnd {
		if base = x.readState(func() outcome { return x.chooseSize(&x.inodes[file]) }); base < 0 {
			return base
		}
	}
	bytes := newByteSet(int(base)+x.Offset, x.Count)
	if x.isOneOf(getLockKinds) {
		return x.observeAll(x.isReportedConflictValid(x.listConflicts(key, x.LockType, bytes), bytes))
	}
	if x.LockType == unix.F_RDLCK && !x.getDescription().isReadable() ||
		x.LockType == unix.F_WRLCK && !x.getDescription().isWritable() {
		return failWith(unix.EBADF)
	}
	return x.acquireLock(key, bytes)
}

// chooseSize returns a size that SEEK_END can stand for in a lock's range.
func (x *execution) chooseSize(node *inode) outcome {
	x.lastChoice = maxBlockCount
	if node.canHaveSize(x.choice) {
		return outcome(x.choice)
	}
	return impossible
}

func (x *execution) acquireLock(key lockKey, bytes byteSet) outcome {
	return x.updateState(func() outcome {
		switch {
		case len(x.listConflicts(key, x.LockType, bytes)) == 0:
			x.setLock(key, x.LockType, bytes)
			return 0
		case x.IsBlocking:
			return impossible
		}
		return failWith(unix.EAGAIN)
	})
}

// setFlock first releases a lock of the other type, as flock(2) describes.
func (x *execution) setFlock(key lockKey) outcome {
	if x.LockType != unix.F_UNLCK {
		if status := x.updateState(func() outcome {
			x.locks = slices.DeleteFunc(x.locks, func(record lockRecord) bool {
				return record.lockKey == key && record.bytes[x.LockType] == 0
			})
			return 0
		}); status < 0 {
			return status
		}
	}
	return x.acquireLock(key, wholeFile)
}

// isReportedConflictValid reports whether F_GETLK has returned one whole lock among conflicts that overlaps bytes.
func (x *execution) isReportedConflictValid(conflicts []lockRecord, bytes byteSet) bool {
	if x.Result.LockType == unix.F_UNLCK {
		return len(conflicts) == 0
	}
	reported := newByteSet(x.Result.Offset, x.Result.Count)
	return reported&bytes != 0 && slices.ContainsFunc(conflicts, func(record lockRecord) bool {
		return record.bytes[x.Result.LockType]&(reported|reported<<1|reported>>1) == reported
	})
}
