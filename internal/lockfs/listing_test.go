package lockfs

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestListingOfDirectoryHasFlocks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.runScript(`mkdir -p "$1/shot/frames"`)
	pid, _ := f.startHolder(f.mounts[0].getPath("shot/lock"))
	f.startHolder(f.mounts[0].getPath("outside"))
	f.check(setRecordLock(f.openFile(f.mounts[2].getPath("shot/frames/index"), os.O_CREATE|os.O_RDWR), unix.F_OFD_SETLKW, unix.F_WRLCK))
	output, err := f.runCommand("locks", "--json", "--directory", f.mounts[1].getPath("shot"))
	f.check(err)
	var listing loftlock.LockListing
	f.check(json.Unmarshal([]byte(output), &listing))
	for _, holder := range []int{pid, os.Getpid()} {
		if len(listing.Locks) != 3 || !slices.ContainsFunc(listing.Locks, func(lock loftlock.ListedLock) bool { return int(lock.PID) == holder }) {
			t.Fatalf("the listing is %s: expected 3 locks, including one of process %d", output, holder)
		}
	}

	lock, err := clustertest.Dial(t, f.cluster, 1).Lock(t.Context(), f.getResource(inodeFamily, "shot/frames", loftlock.Meta), loftlock.EX)
	f.check(err)
	output, err = f.runCommand("locks", "--timeout=5s", "--directory", f.mounts[1].getPath("shot"))
	if f.check(lock.Unlock(t.Context())); err == nil || !strings.Contains(output, "may be missing") || !strings.Contains(output, flockFamily+"/") {
		t.Errorf("the listing of a locked directory returned %v and %s: expected a failure beside the flock", err, output)
	}
}
