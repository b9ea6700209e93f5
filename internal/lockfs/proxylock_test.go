package lockfs

import (
	"os"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// The mount identifies the holder by its sequence number, which the conversion raises.
func TestRenamedFileStaysLockedAfterUpConversion(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the lock of the renamed file")
	f := newFixture(t, localcluster.Options{})
	created := f.mounts[0].getPath("created")
	lock, err := pathlock.Acquire(f.Context(), clustertest.Dial(f, f.cluster, 1), loftlock.File{Path: created}, loftlock.Write, loftlock.PW)
	f.check(err)
	f.writeFile(created, "")
	f.check(os.Rename(created, f.mounts[0].getPath("moved")))
	f.check(lock.Convert(f.Context(), loftlock.EX))
	_, err = pathlock.Acquire(f.Context(), clustertest.Dial(f, f.cluster, 2), loftlock.File{Path: f.mounts[1].getPath("moved")},
		loftlock.Write, loftlock.EX, loftlock.NoWait())
	f.expectError("the lock of the renamed file", err, loftlock.ErrWouldBlock)
}
