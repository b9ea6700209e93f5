package pathlock_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

func TestWaiterWithOtherSpellingKeepsItsTurn(t *testing.T) {
	knownissue.ExpectFailure(t, "the later waiter was first")
	f := newFixture(t, clustertest.Start(t, localcluster.Options{NodeCount: 2}))
	f.requireSuccess(os.Symlink("b", "alias")) // Its name precedes the real path.
	holder, order := f.holdPath(f.root+"/alias/comp", loftlock.EX), make(chan int, 2)
	for index, path := range []string{"/alias/comp", "/b/comp"} {
		go func() {
			lock, err := f.acquire(f.second, pathRequest{f.root + path, loftlock.EX, false})
			if order <- index; err == nil {
				_ = lock.Unlock(f.ctx)
			}
		}()
		clustertest.WaitUntil(f, "the request waits", func() bool {
			listing, _ := f.second.ListLocks(f.ctx, loftlock.LockFilter{WaitingOnly: true})
			return len(listing.Locks) > index
		})
	}
	if f.requireSuccess(holder.Unlock(f.ctx)); <-order != 0 {
		t.Error("the later waiter was first")
	}
}

func TestUnrelatedInaccessibleLockIsNoHardLink(t *testing.T) {
	knownissue.ExpectFailure(t, "b/hard")
	f := newFixture(t, clustertest.Start(t, localcluster.Options{NodeCount: 2}))
	f.holdPath("a/v2/missing", loftlock.EX)
	f.requireSuccess(os.Chmod("a/v2", 0))
	defer func() { f.requireSuccess(os.Chmod("a/v2", 0o755)) }()
	if os.Geteuid() == 0 {
		f.runShell(`setpriv --bounding-set=-all "$0" run -n b/hard true`)
	} else {
		f.expectConflict("b/hard", false)
	}
}

func TestReusedInodeOfLargeSetIsNoPathChange(t *testing.T) {
	knownissue.ExpectFailure(t, "also holds the file")
	f := newFixture(t, clustertest.Start(t, localcluster.Options{NodeCount: 2}))
	const frameCount = 400
	var sets [2]*pathlock.Set
	members, removedFiles := [2][]pathlock.Member{}, []os.FileInfo(nil)
	for frame := range frameCount {
		for index, prefix := range []string{"a/beauty.", "a/depth."} {
			members[index] = append(members[index], pathlock.Member{File: loftlock.File{Path: fmt.Sprint(prefix, frame)}, Mode: loftlock.EX})
		}
		f.requireSuccess(createFile(members[0][frame].File.Path))
	}
	for index, client := range []*loftlock.Client{f.first, f.second} {
		var err error
		sets[index], err = pathlock.LockAll(f.ctx, client, members[index])
		f.requireSuccess(err)
	}
	isReused := false
	for frame := range frameCount {
		removed, removedErr := os.Stat(members[0][frame].File.Path)
		f.requireSuccess(removedErr, os.Remove(members[0][frame].File.Path), createFile(members[1][frame].File.Path))
		created, err := os.Stat(members[1][frame].File.Path)
		f.requireSuccess(err)
		removedFiles = append(removedFiles, removed)
		isReused = isReused || slices.ContainsFunc(removedFiles, func(other os.FileInfo) bool { return os.SameFile(other, created) })
	}
	if !isReused {
		t.Skip("the file system has reused no inode number")
	}
	f.requireSuccess(sets[1].Unlock(f.ctx), sets[0].Unlock(f.ctx))
}
