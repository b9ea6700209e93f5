package independent

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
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
		w.startFileLockLoops()
		if w.HasRestarts {
			w.startMountRestartLoops()
		}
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
