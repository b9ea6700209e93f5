package lockfs

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lofthouse-pictures/loftlock"
)

// An NFS server may mount its own disk in the lockspace of its clients. That mount must then hide open files, and advance
// change times, as theirs do. So each mount of NFS holds one lock in CW, and each other mount holds it in PR until it blocks.

// isSharedWithNFS reports whether this or another mount reaches the files of the source through NFS.
func (s *source) isSharedWithNFS() bool { return s.isNFS || atomic.LoadUint32(&s.hasNFSClients) != 0 }

func (s *source) recordNFSClients() { atomic.StoreUint32(&s.hasNFSClients, 1) }

func getNFSClientResource(lockspace string) loftlock.Resource {
	return loftlock.Resource{Lockspace: registryLockspace, Name: fmt.Sprintf("nfs/%x", lockspace)}
}

// lockNFSClientResource takes the lock that suits the source. It returns ErrWouldBlock if the source is not NFS, and another is.
func (fs *fileSystem) lockNFSClientResource(ctx context.Context) (err error) {
	target := getNFSClientResource(fs.lockspace)
	if fs.source.isNFS {
		_, err = lockWithRetry(ctx, fs.client, target, loftlock.CW)
	} else if !fs.source.isSharedWithNFS() {
		_, err = lockWithRetry(ctx, fs.client, target, loftlock.PR, loftlock.NoWait(),
			loftlock.OnBlocking(func(lock *loftlock.Lock, _ loftlock.Mode) {
				go fs.gate.runTask(func() {
					fs.source.recordNFSClients()
					_ = lock.UnlockAsync() // It fails only if the lock is lost.
				})
			}))
	}
	return err
}

// registerSourceType returns once all mounts of the lockspace know whether this one is an NFS client.
func (fs *fileSystem) registerSourceType(ctx context.Context) error {
	err := fs.lockNFSClientResource(ctx)
	if errors.Is(err, loftlock.ErrWouldBlock) {
		fs.source.recordNFSClients()
		return nil
	}
	return err
}
