package lockfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestSharedDirectory(t *testing.T) {
	t.Parallel()
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"BesideOtherWriter": testCallsBesideOtherWriter,
		"VisibleChanges":    testVisibleChanges,
		"ExclusiveCreation": testExclusiveCreation,
	})
}

// A client that holds CW stands for another node. A round is repeated if it was so slow that the directory was no longer shared.
func testCallsBesideOtherWriter(f *fixture) {
	f.check(os.Mkdir(filepath.Join(f.source, "beside"), 0o755))
	directory, client, roundIndex := f.mounts[0].getPath("beside"), clustertest.Dial(f, f.cluster, 3), 0
	f.getStat(directory + "/.")
	clustertest.WaitUntil(f, "no call has needed the client's lock", func() bool {
		var hasBlocked atomic.Bool
		lock, err := client.Lock(clustertest.NewContext(f), f.getResource(inodeFamily, "beside", loftlock.Meta), loftlock.CW,
			loftlock.OnBlocking(func(lock *loftlock.Lock, _ loftlock.Mode) {
				hasBlocked.Store(true)
				_ = lock.UnlockAsync() // The round may have ended.
			}))
		f.check(err)
		defer lock.UnlockAsync() //nolint:errcheck // It may have been released.
		roundIndex++
		f.writeFile(filepath.Join(f.source, "beside", fmt.Sprint("other", roundIndex)), "")
		f.writeFile(directory+"/temporary", "frame")
		f.check(os.Rename(directory+"/temporary", directory+"/frame"))
		f.expectContent(directory+"/frame", "frame")
		f.check(errors.Join(unix.Unlink(directory+"/frame"), os.Mkdir(fmt.Sprint(directory, "/child", roundIndex), 0o755)))
		if entries, err := os.ReadDir(directory); len(entries) != 2*roundIndex || err != nil {
			f.Fatalf("the listing has %d entries and error %v: expected %d", len(entries), err, 2*roundIndex)
		}
		return !hasBlocked.Load()
	})
}

// Each node publishes and removes files in one directory, and examines each step on the next node.
func testVisibleChanges(f *fixture) {
	const roundCount = 40
	f.check(os.Mkdir(filepath.Join(f.source, "visible"), 0o755))
	f.runOnEachMount(func(index int, mount *mountProcess) error {
		own, other := mount.getPath("visible"), f.mounts[(index+1)%nodeCount].getPath("visible")
		temporary, frame := fmt.Sprint("/temporary", index), fmt.Sprint("/frame", index)
		expectFile := func(name, expected string) error {
			var before, actual unix.Stat_t
			statErr := errors.Join(unix.Stat(filepath.Join(f.source, "visible"), &before), unix.Stat(other, &actual))
			content, readErr := os.ReadFile(other + name)
			entries, listErr := os.ReadDir(other)
			isListed := slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == name[1:] })
			if string(content) != expected || errors.Is(readErr, unix.ENOENT) != (expected == "") || isListed != (expected != "") ||
				actual.Mtim.Nano() < before.Mtim.Nano() {
				return fmt.Errorf("%s has content %q, error %w and isListed %v: expected %q; its directory has time %v: expected at least %v",
					name, content, readErr, isListed, expected, actual.Mtim, before.Mtim)
			}
			return errors.Join(statErr, listErr)
		}
		for round := range roundCount {
			content := fmt.Sprint("round ", round)
			err := errors.Join(os.WriteFile(own+temporary, []byte(content), 0o644), expectFile(temporary, content),
				os.Rename(own+temporary, own+frame), expectFile(temporary, ""), expectFile(frame, content))
			if round%2 == 1 {
				err = errors.Join(err, unix.Unlink(own+frame), expectFile(frame, ""))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// The nodes use O_EXCL as a mutex.
func testExclusiveCreation(f *fixture) {
	const attemptCount = 150
	f.check(os.Mkdir(filepath.Join(f.source, "exclusive"), 0o755))
	var holderCount atomic.Int32
	f.runOnEachMount(func(_ int, mount *mountProcess) error {
		path := mount.getPath("exclusive/lock")
		for range attemptCount {
			descriptor, err := unix.Open(path, unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY|unix.O_CLOEXEC, 0o644)
			if errors.Is(err, unix.EEXIST) {
				continue
			} else if err != nil {
				return err
			}
			count := holderCount.Add(1)
			err = unix.Close(descriptor)
			if holderCount.Add(-1); count > 1 {
				return fmt.Errorf("%d nodes have created the file", count)
			}
			if err := errors.Join(err, unix.Unlink(path)); err != nil {
				return err
			}
		}
		return nil
	})
}
