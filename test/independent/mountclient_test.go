package independent

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// canMount reports whether this process can create a FUSE mount, and force its removal after a kill.
var canMount = sync.OnceValue(func() bool {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return false
	}
	device.Close()
	return os.Geteuid() == 0
})

// removeMount aborts the FUSE connection, without which a killed mount may be unable to exit (docs/mount.md).
func (s clientSettings) removeMount() {
	if s.Interface == "mount" {
		_ = syscall.Unmount(s.getMountpoint(), syscall.MNT_FORCE|syscall.MNT_DETACH) // It may be unmounted already.
	}
}

func (s clientSettings) getMountpoint() string { return filepath.Join(s.Directory, s.Name+".mount") }

// startMountLoops runs `loftlock mount` until the returned function is called.
func (w *worker) startMountLoops() (unmount func(), err error) {
	source := filepath.Join(w.Directory, "source")
	if err := errors.Join(os.MkdirAll(source, 0o755), os.Mkdir(w.getMountpoint(), 0o755)); err != nil {
		return nil, err
	}
	command := exec.Command(w.Binary, "mount", source, w.getMountpoint())
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	if _, err := bufio.NewReader(output).ReadString('\n'); err == nil {
		w.startLoop(100*time.Millisecond, w.incrementCounter)
	}
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		if err := command.Wait(); err != nil {
			w.recordLoss(err)
		}
		w.stop()
	}()
	return func() {
		_ = command.Process.Signal(syscall.SIGTERM) // It may have exited.
		<-exited
	}, nil
}

// incrementCounter does what an unmodified program would: flock(2), read, write and close. It records the new
// counter as the grant's sequence number, so checkSequence finds a stale read or a lost update.
func (w *worker) incrementCounter(random *rand.Rand) {
	name := drawElement(random, []string{"left", "right"})
	call := w.recordCall(event{Resource: "mount:" + name, Mode: "EX"})
	recordFailure := func(err error) {
		w.recordEvent(event{Type: eventFail, ID: call.ID, Error: errorUnavailable, Detail: err.Error()})
	}
	file, err := os.OpenFile(filepath.Join(w.getMountpoint(), name), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		recordFailure(err)
		return
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		recordFailure(err)
		return
	}
	content := make([]byte, 8)
	if _, err := file.ReadAt(content, 0); err != nil && !errors.Is(err, io.EOF) {
		recordFailure(err)
		return
	}
	counter := binary.LittleEndian.Uint64(content) + 1
	binary.LittleEndian.PutUint64(content, counter)
	if _, err := file.WriteAt(content, 0); err != nil {
		recordFailure(err)
		return
	}
	w.recordEvent(event{Type: eventGrant, ID: call.ID, Sequence: counter})
	sleepRandomly(random, 20*time.Millisecond)
	// Only a write that the mount accepts shows that the lock was still held.
	useTime := readClock()
	if _, err := file.WriteAt(content, 0); err == nil {
		w.recordEvent(event{Type: eventUse, Time: useTime, ID: call.ID, Valid: true})
	}
	w.recordEvent(event{Type: eventRelease, ID: call.ID})
}
