package daemon

import (
	"errors"
	"io/fs"
	"os"
	"sync/atomic"
)

// publicFile is a small file beside the socket, which the registry's writer replaces.
type publicFile struct {
	// unwritten is nil unless a write is queued.
	unwritten atomic.Pointer[[]byte]
}

// publishFile does not wait for the write. Empty content removes the file.
func (d *Daemon) publishFile(file *publicFile, suffix string, content []byte) {
	if file.unwritten.Swap(&content) != nil {
		return
	}
	d.updateRegistryQueue(func(queue *registryQueue) {
		queue.removals = append(queue.removals, func() error {
			if err := replacePublicFile(d.config.Socket.Path+suffix, *file.unwritten.Swap(nil)); err != nil {
				d.logger.Warn("cannot write a file for the next restart", "error", err)
			}
			return nil
		})
	})
}

func replacePublicFile(path string, content []byte) error {
	if len(content) == 0 {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	_ = os.Remove(path + ".new") // The creation fails if the file remains.
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Chmod(0o644), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
