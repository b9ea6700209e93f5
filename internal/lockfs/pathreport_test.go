package lockfs

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

func TestPathLockReportsOnMount(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.runScript(`cd "$1" && mkdir v1 v2 && touch v1/comp v2/comp && ln -s v1 current`)
	getPath := f.mounts[0].getPath

	// A release that the mount or the daemon delays beyond its limit reports nothing, so each change may be repeated.
	// The mount would refuse the changes, so they bypass it.
	getSourcePath := func(name string) string { return filepath.Join(f.source, name) }
	waitForMount := func(name string) {
		clustertest.WaitUntil(t, "the mount shows the change", func() bool { return f.getStat(getPath(name)).Ino == f.getStat(getSourcePath(name)).Ino })
	}
	clustertest.WaitUntil(t, "a release reports the retargeted link", func() bool {
		lock := f.lockPath("current/comp")
		target, err := os.Readlink(getPath("current"))
		f.check(errors.Join(err, os.Symlink(map[string]string{"v1": "v2", "v2": "v1"}[target], getSourcePath("next")),
			os.Rename(getSourcePath("next"), getSourcePath("current"))))
		waitForMount("current")
		return errors.Is(lock.Unlock(t.Context()), pathlock.ErrPathChanged)
	})
	f.writeFile(getPath("final"), "")
	clustertest.WaitUntil(t, "a release reports the other holder", func() bool {
		temporary := "temporary" + rand.Text()
		f.writeFile(getPath(temporary), "")
		moved, err := pathlock.Acquire(t.Context(), clustertest.Dial(t, f.cluster, 2), loftlock.File{Path: getPath(temporary)}, loftlock.Write, loftlock.EX)
		final := f.lockPath("final")
		f.check(errors.Join(err, os.Rename(getSourcePath(temporary), getSourcePath("final"))))
		waitForMount("final")
		err = final.Unlock(t.Context())
		f.check(moved.Unlock(t.Context()))
		return errors.Is(err, pathlock.ErrPathChanged)
	})
	saved := f.lockPath("final")
	f.writeFile(getPath("temporary"), "")
	f.check(errors.Join(os.Rename(getPath("temporary"), getPath("final")), saved.Unlock(t.Context())))

	f.openFile(getPath("final"), os.O_WRONLY)
	output, err := f.runCommand("locks", "--json", "--kind=open", f.mounts[1].getPath("final"))
	var dump loftlock.LockDump
	f.check(errors.Join(err, json.Unmarshal([]byte(output), &dump)))
	if !slices.ContainsFunc(dump.Granted, func(holder loftlock.LockEntry) bool { return holder.Node == 1 && holder.Mode.Covers(loftlock.CW) }) {
		t.Errorf("the listing is %s: expected the writer of node 1", output)
	}
}

func TestFileIsMovedToLockedPathOnMount(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	getPath := f.mounts[0].getPath
	f.writeFile(getPath("temporary"), "")
	moved, err := pathlock.Acquire(t.Context(), clustertest.Dial(t, f.cluster, 2), loftlock.File{Path: getPath("temporary")}, loftlock.Write, loftlock.EX)
	f.check(err)
	final := f.lockPath("final")
	if os.Rename(getPath("temporary"), getPath("final")) == nil && moved.Valid() && final.Valid() {
		t.Error("two exclusive locks on one file are valid")
	}
	_, _ = final.Unlock(t.Context()), moved.Unlock(t.Context()) // TestPathLockReportsOnMount checks their errors.
}
