package daemon

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/forkwait"
)

const (
	lockFileName   = "lock"
	repairInterval = 500 * time.Millisecond
)

// LockDataDirectory creates directory if necessary, and excludes every other
// daemon from it until the result is closed or the process exits.
func LockDataDirectory(directory string) (io.Closer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create data_directory: %w", err)
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock data_directory: %w", err)
	}
	err = forkwait.Retry(unix.EWOULDBLOCK, func() error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) })
	if err != nil {
		_ = file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("data_directory %s is in use by another daemon", directory)
		}
		return nil, fmt.Errorf("lock data_directory %s: %w", directory, err)
	}
	return file, nil
}

// IsDataDirectoryUnused reports whether directory has a lock file that no daemon holds, as a copy does.
func IsDataDirectoryUnused(directory string) bool {
	file, err := os.Open(filepath.Join(directory, lockFileName))
	if err != nil {
		return false
	}
	defer file.Close()
	return unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil
}

// repairFiles runs outside the loop until the daemon stops. The next daemon would take a file with a foreign change time,
// as after chown, for a restored copy, and could then be no successor. This one knows the content, and writes it again.
func (d *Daemon) repairFiles() {
	for {
		select {
		case <-d.ctx.Done():
			return
		case <-time.After(repairInterval):
			<-d.startFileRepair()
		}
	}
}

// startFileRepair returns a channel that is closed at its end.
func (d *Daemon) startFileRepair() <-chan struct{} {
	finished, registryResult := make(chan struct{}), make(chan error, 1)
	d.updateRegistryQueue(func(queue *registryQueue) {
		queue.removals = append(queue.removals, func() error {
			registryResult <- d.registry.Repair()
			return nil
		})
	})
	d.goroutines.Go(func() {
		defer close(finished)
		if err := errors.Join(d.runner.RepairStorage(), <-registryResult); err != nil {
			d.logger.Warn("cannot rewrite a file that another program has changed; a restart may lose the node's locks", "error", err)
		}
	})
	return finished
}
