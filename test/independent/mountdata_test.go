package independent

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"
)

var residentLockTypes = []fileLockType{flockType, fcntlType, ofdType}

func formatResidentFile(lockType fileLockType, node int) string {
	return fmt.Sprintf("resident-%s-%d", lockType.name, node)
}

// startMountRestartLoops uses what a mount must keep while its daemon restarts: open files, advisory locks and file data.
func (w *worker) startMountRestartLoops() {
	for _, lockType := range residentLockTypes {
		w.startResident(func(onAnswered func()) { w.holdResidentFile(lockType, onAnswered) })
	}
	w.startLoop(100*time.Millisecond, func(random *rand.Rand) {
		lockType := drawElement(random, residentLockTypes)
		w.useCounterFile(random, formatResidentFile(lockType, w.drawOtherNode(random)), lockType, true)
	})
	path := filepath.Join(w.getMountpoint(), "appended")
	w.startLoop(300*time.Millisecond, func(*rand.Rand) {
		if err := errors.Join(w.appendLine(path), w.countLines(path)); err != nil {
			w.recordLoss(err)
		}
	})
}

// holdResidentFile locks a file, and writes through that descriptor until the worker stops.
func (w *worker) holdResidentFile(lockType fileLockType, onAnswered func()) {
	name := formatResidentFile(lockType, w.Node)
	call := w.recordCall(event{Resource: "mount:" + name, Mode: "EX", Detail: lockType.name})
	file, counter := w.lockCounterFile(call, name, lockType)
	if file == nil {
		return
	}
	defer file.Close()
	onAnswered()
	for ; w.stopped.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if err := w.accessCounter(call, file, counter); err != nil {
			w.recordLoss(err)
			return
		}
	}
	w.releaseFileLock(call, file, lockType, false)
}

// appendLine appends the client's name to the file at path, without an advisory lock.
func (w *worker) appendLine(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	if _, err = file.WriteString(w.Name + "\n"); err == nil {
		w.recordEvent(event{Type: eventAppend, Client: w.Name})
	}
	return errors.Join(err, file.Close())
}

// countLines records how many lines of each client the file at path has.
func (w *worker) countLines(path string) error {
	read := event{Type: eventRead, Client: w.Name, Start: readClock(), LineCounts: map[string]int{}}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for line := range strings.FieldsSeq(string(content)) {
		read.LineCounts[line]++
	}
	w.recordEvent(read)
	return nil
}
