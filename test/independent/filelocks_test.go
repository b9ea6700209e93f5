package independent

import (
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// fileLockType is one of the kernel's three kinds of advisory lock. Only fcntl and OFD locks conflict with each other.
type fileLockType struct {
	name string
	// The commands of fcntl(2), which are zero for flock.
	waitCommand, tryCommand, queryCommand int
}

var (
	flockType = fileLockType{name: "flock"}
	fcntlType = fileLockType{"fcntl", unix.F_SETLKW, unix.F_SETLK, unix.F_GETLK}
	ofdType   = fileLockType{"ofd", unix.F_OFD_SETLKW, unix.F_OFD_SETLK, unix.F_OFD_GETLK}

	flockOperations = map[string]int{"NL": unix.LOCK_UN, "PR": unix.LOCK_SH, "EX": unix.LOCK_EX}
	fcntlOperations = map[string]int16{"NL": unix.F_UNLCK, "PR": unix.F_RDLCK, "EX": unix.F_WRLCK}
	fileLockModes   = []string{"PR", "EX"}
)

// setLock locks all of file in mode PR or EX, or unlocks it for NL.
func (l fileLockType) setLock(file *os.File, mode string, isTry bool) (err error) {
	operation, command := flockOperations[mode], l.waitCommand
	if isTry {
		operation, command = operation|unix.LOCK_NB, l.tryCommand
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		if l == flockType {
			err = unix.Flock(int(file.Fd()), operation)
		} else {
			err = unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: fcntlOperations[mode]})
		}
	}
	return err
}

// startFileLockLoops gives each file with fcntl locks to one loop, since any close of it ends the process's lock.
func (w *worker) startFileLockLoops() {
	for range 2 {
		w.startLoop(200*time.Millisecond, func(random *rand.Rand) {
			lockType := drawElement(random, []fileLockType{flockType, flockType, ofdType})
			w.useCounterFile(random, lockType.name, lockType, random.IntN(4) == 0)
		})
	}
	w.startLoop(100*time.Millisecond, func(random *rand.Rand) {
		lockType := drawElement(random, []fileLockType{fcntlType, fcntlType, ofdType})
		w.queryFileLock(random, fcntlType.name, lockType)
		w.useCounterFile(random, fcntlType.name, lockType, random.IntN(4) == 0)
	})
	// No other client uses this file, so each try-lock must succeed, also right after a close.
	w.startLoop(400*time.Millisecond, func(random *rand.Rand) {
		lockType := drawElement(random, []fileLockType{flockType, fcntlType, ofdType})
		for range 2 {
			w.useCounterFile(random, w.Name, lockType, true)
		}
	})
}

func (w *worker) openCounterFile(name string) (*os.File, error) {
	return os.OpenFile(filepath.Join(w.getMountpoint(), name), os.O_RDWR|os.O_CREATE, 0o644)
}

// queryFileLock records a conflict that F_GETLK reports as a failed try-lock, for which checkTryLocks requires a cause.
func (w *worker) queryFileLock(random *rand.Rand, name string, lockType fileLockType) {
	file, err := w.openCounterFile(name)
	if err != nil {
		return // The mount has ended.
	}
	defer file.Close()
	call := event{Time: readClock(), Resource: "mount:" + name, Mode: drawElement(random, fileLockModes), Try: true}
	query := unix.Flock_t{Type: fcntlOperations[call.Mode]}
	if unix.FcntlFlock(file.Fd(), lockType.queryCommand, &query) == nil && query.Type != unix.F_UNLCK {
		w.recordEvent(event{Type: eventFail, ID: w.recordCall(call).ID, Error: errorWouldBlock})
	}
}

// useCounterFile does what an unmodified program would: it opens and locks a file, uses it, and unlocks or closes it.
func (w *worker) useCounterFile(random *rand.Rand, name string, lockType fileLockType, isTry bool) {
	mode := drawElement(random, fileLockModes)
	call := w.recordCall(event{Resource: "mount:" + name, Mode: mode, Try: isTry, Detail: lockType.name})
	file, counter := w.lockCounterFile(call, name, lockType)
	if file == nil {
		return
	}
	defer file.Close()
	sleepRandomly(random, 20*time.Millisecond)
	if err := w.accessCounter(call, file, counter); err != nil && w.HasRestarts {
		w.recordLoss(err)
	}
	w.releaseFileLock(call, file, lockType, random.IntN(2) == 0)
}

// lockCounterFile opens and locks a file, increments its counter in EX, and records the answer. After an error, file is nil.
func (w *worker) lockCounterFile(call event, name string, lockType fileLockType) (file *os.File, counter uint64) {
	file, err := w.openCounterFile(name)
	if err != nil {
		w.recordFileFailure(call, err)
		return nil, 0
	}
	if err = lockType.setLock(file, call.Mode, call.Try); err == nil {
		counter, err = readCounter(file)
	}
	if err == nil && call.Mode == "EX" {
		counter++
		err = writeCounter(file, counter)
	}
	if err != nil {
		w.recordFileFailure(call, err)
		file.Close()
		return nil, 0
	}
	// With the counter as the sequence number, checkSequence finds a lost update.
	w.recordEvent(event{Type: eventGrant, ID: call.ID, Sequence: counter})
	return file, counter
}

// accessCounter records a use. Only an access that the mount accepts shows that the lock was still held.
func (w *worker) accessCounter(call event, file *os.File, counter uint64) (err error) {
	useTime := readClock()
	if call.Mode == "EX" {
		err = writeCounter(file, counter)
	} else {
		_, err = readCounter(file)
	}
	if err == nil {
		w.recordEvent(event{Type: eventUse, Time: useTime, ID: call.ID, Valid: true})
	}
	return err
}

func (w *worker) releaseFileLock(call event, file *os.File, lockType fileLockType, isReleasedByClose bool) {
	w.recordEvent(event{Type: eventRelease, ID: call.ID})
	var err error
	if isReleasedByClose {
		err = file.Close()
	} else {
		err = lockType.setLock(file, "NL", true)
	}
	if err == nil {
		w.recordEvent(event{Type: eventReleased, ID: call.ID})
	}
}

// recordFileFailure takes any error for the end of the mount, except those that are about the lock.
func (w *worker) recordFileFailure(call event, err error) {
	failure := event{Type: eventFail, ID: call.ID, Error: errorUnavailable, Detail: err.Error()}
	if errors.Is(err, unix.EAGAIN) {
		failure.Error = errorWouldBlock
	} else if errors.Is(err, unix.EDEADLK) {
		failure.Error = errorDeadlock
	}
	w.recordEvent(failure)
}

// readCounter returns zero for an empty file.
func readCounter(file *os.File) (uint64, error) {
	content := make([]byte, 8)
	if _, err := file.ReadAt(content, 0); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	return binary.LittleEndian.Uint64(content), nil
}

func writeCounter(file *os.File, counter uint64) error {
	_, err := file.WriteAt(binary.LittleEndian.AppendUint64(nil, counter), 0)
	return err
}
