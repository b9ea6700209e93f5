package lockfs

import (
	"errors"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// The holder has the locks of a mount whose RELEASE request is still queued.
func TestPathTryLockWaitsForClosedFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.writeFile(f.mounts[0].getPath("closed"), "")
	holder := clustertest.Dial(t, f.cluster, 1)
	held, err := holder.Lock(t.Context(), f.getResource(flockFamily, "closed", loftlock.Write), loftlock.EX)
	f.check(err)
	released := make(chan error, 1)
	_, err = holder.Lock(t.Context(), f.getResource(closeFamily, "closed", loftlock.Write), loftlock.PR,
		loftlock.OnBlocking(func(closeLock *loftlock.Lock, _ loftlock.Mode) {
			released <- errors.Join(held.Unlock(t.Context()), closeLock.Unlock(t.Context()))
		}))
	f.check(err)

	client, file := clustertest.Dial(t, f.cluster, 2), loftlock.File{Path: f.mounts[1].getPath("closed")}
	lock, err := pathlock.Acquire(t.Context(), client, file, loftlock.Write, loftlock.EX, loftlock.NoWait())
	f.check(err)
	f.check(errors.Join(f.waitForResult(released), lock.Unlock(t.Context())))
}
