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

func TestRenamedFileStaysLockedAfterUpConversion(t *testing.T) {
	t.Parallel()
	checkRenamedFileStaysLocked(t, loftlock.PW, loftlock.EX)
}

// The mount identifies the holder by its sequence number and mode, and so takes this lock for a later one.
func TestRenamedFileStaysLockedAfterConversionDownAndUp(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the lock of the renamed file")
	checkRenamedFileStaysLocked(t, loftlock.EX, loftlock.PW, loftlock.EX)
}

// checkRenamedFileStaysLocked creates and renames a file under a lock in firstMode, and converts that to each of laterModes.
func checkRenamedFileStaysLocked(t *testing.T, firstMode loftlock.Mode, laterModes ...loftlock.Mode) {
	t.Helper()
	f := newFixture(t, localcluster.Options{})
	created := f.mounts[0].getPath("created")
	lock, err := pathlock.Acquire(f.Context(), clustertest.Dial(f, f.cluster, 1), loftlock.File{Path: created}, loftlock.Write, firstMode)
	f.check(err)
	f.writeFile(created, "")
	f.check(os.Rename(created, f.mounts[0].getPath("moved")))
	for _, mode := range laterModes {
		f.check(lock.Convert(f.Context(), mode))
	}
	_, err = pathlock.Acquire(f.Context(), clustertest.Dial(f, f.cluster, 2), loftlock.File{Path: f.mounts[1].getPath("moved")},
		loftlock.Write, loftlock.EX, loftlock.NoWait())
	f.expectError("the lock of the renamed file", err, loftlock.ErrWouldBlock)
}
