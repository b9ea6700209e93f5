package lockfs

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/scanorder"
)

func TestScanPrefetchesLocks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	client, attempt := clustertest.Dial(t, f.cluster, 1), 0
	var names []string
	for letter := 'a'; letter <= 'z'; letter++ {
		names = append(names, string(letter))
	}
	isLocked := func(name string) bool {
		dump, err := f.getLocks(client, f.getResource(inodeFamily, name, loftlock.Write))
		return err == nil && len(dump.Granted) > 0
	}
	// A scan that stalls for scanTimeout starts again, so a further directory is tried.
	var directory string
	var paths []string
	predictedName := names[scanorder.SampleCount+1]
	clustertest.WaitUntil(t, "a later file is locked", func() bool {
		if attempt++; attempt%100 == 1 {
			directory = fmt.Sprint("scan", attempt)
			paths = f.makeDirectory(directory, names...)
			for _, name := range names[:scanorder.SampleCount] {
				f.getStat(paths[0] + "/" + name)
			}
		}
		return isLocked(directory + "/" + predictedName)
	})
	if isLocked(directory + "/z") {
		t.Error("the last file is locked: expected it to be beyond the first window")
	}
	f.writeFile(paths[1]+"/"+predictedName, "changed")
	f.check(unix.Unlink(paths[1] + "/" + names[scanorder.SampleCount]))
	f.expectContent(paths[0]+"/"+predictedName, "changed")
	f.expectError("stat", unix.Stat(paths[0]+"/"+names[scanorder.SampleCount], new(unix.Stat_t)), unix.ENOENT)
}

func TestRemoteSitePrefetchesDirectory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{WorkerCount: 1, NodeSettings: map[int]map[string]any{nodeCount: {"site": "cloud"}}})
	client, attempt := clustertest.Dial(t, f.cluster, 1), 0
	var directory, remote string
	var paths []string
	hasOneHolder := func(family, name string, kind loftlock.Kind) bool {
		dump, err := f.getLocks(client, f.getResource(family, directory+"/"+name, kind))
		return err == nil && len(dump.Granted) == 1
	}
	clustertest.WaitUntil(t, "only the remote node has locked the other entries", func() bool {
		if attempt++; attempt%100 == 1 { // A suspended node skips the prefetch.
			directory = fmt.Sprint("asset", attempt)
			paths = f.makeDirectory(directory, "first", "changed", "removed")
			f.makeDirectory(directory + "/child")
			remote = paths[nodeCount-1]
			f.getStat(paths[0] + "/first")
			f.getStat(remote + "/first")
		}
		return hasOneHolder(inodeFamily, "changed", loftlock.Open) && hasOneHolder(inodeFamily, "changed", loftlock.Write) &&
			hasOneHolder(nameFamily, "removed", loftlock.Meta) && hasOneHolder(locationFamily, "child", loftlock.Open)
	})
	f.writeFile(paths[0]+"/changed", "new")
	f.check(errors.Join(unix.Unlink(paths[0]+"/removed"), unix.Rename(paths[0]+"/child", paths[0]+"/moved")))
	f.expectContent(remote+"/changed", "new")
	f.getStat(remote + "/moved/.")
	for _, name := range []string{"/removed", "/child"} {
		f.expectError("stat", unix.Stat(remote+name, new(unix.Stat_t)), unix.ENOENT)
	}
}

func TestScanContinuesInNextDirectory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	client, attempt, names := clustertest.Dial(t, f.cluster, 1), 0, strings.Split("abcdefgh", "")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var next string
	clustertest.WaitUntil(t, "one lookup has locked the last file of the next directory", func() bool {
		if attempt++; attempt%20 == 1 { // The order of the first directory is recognized in the background.
			next = fmt.Sprint("next", attempt)
			firstPath, nextPath := f.makeDirectory(fmt.Sprint("first", attempt), names...)[0], f.makeDirectory(next, names...)[0]
			for _, name := range names {
				f.getStat(firstPath + "/" + name)
			}
			f.getStat(nextPath + "/a")
		}
		dump, err := f.getLocks(client, f.getResource(inodeFamily, next+"/h", loftlock.Write))
		return err == nil && len(dump.Granted) > 0
	})
}
