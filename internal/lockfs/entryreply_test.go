package lockfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

func (f *fixture) waitUntilBlocked(processID uint32) {
	f.Helper()
	blockedCount := 0
	clustertest.WaitUntil(f, fmt.Sprintf("process %d is blocked", processID), func() bool {
		if state, _ := callerinfo.ReadActivity(processID); state == "D" {
			blockedCount++
		}
		return blockedCount > 2
	})
}

// startBlockedLookup returns once a thread of node 1 has the reply to a lookup of name, and waits for a page of that
// file before it starts the entry's timeout.
func (f *fixture) startBlockedLookup(name string) (finishLookup func()) {
	f.Helper()
	command := f.newScript(`exec python3 testdata/blocked_lookup.py "$1/`+name+`"`, "python3")
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	f.check(errors.Join(inputErr, outputErr, command.Start()))
	var lookupID, faultID uint32
	_, err := fmt.Fscan(output, &lookupID)
	f.check(err)
	ctx := clustertest.NewContext(f)
	lock, err := clustertest.Dial(f, f.cluster, 3).Lock(ctx, f.getResource(inodeFamily, name, loftlock.Write), loftlock.EX)
	f.check(errors.Join(err, os.Chtimes(filepath.Join(f.source, name), time.Time{}, time.Unix(1, 0))))
	time.Sleep(mountlink.MaxCacheTimeout + 2*mountlink.CacheTimeoutMargin) // The entry expires.
	_, inputErr = fmt.Fprintln(input)
	_, outputErr = fmt.Fscan(output, &faultID)
	f.check(errors.Join(inputErr, outputErr))
	f.waitForWaiters(clustertest.Dial(f, f.cluster, 3), f.getResource(inodeFamily, name, loftlock.Write), 1)
	f.waitUntilBlocked(faultID)
	_, err = fmt.Fprintln(input)
	f.check(err)
	f.waitUntilBlocked(lookupID)
	return func() { f.check(errors.Join(lock.Unlock(ctx), command.Wait())) }
}

func TestEntryOfBlockedLookup(t *testing.T) {
	t.Parallel()
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"RenameAfterLookup": func(f *fixture) {
			paths := f.makeDirectory("after", "old", "new")
			finishLookup := f.startBlockedLookup("after/old")
			time.Sleep(mountlink.MaxCacheTimeout + 2*mountlink.CacheTimeoutMargin)
			finishLookup()
			f.check(os.Rename(paths[1]+"/new", paths[1]+"/old"))
			f.expectContent(paths[0]+"/old", "new")
		},
		"RenameDuringLookup": func(f *fixture) {
			paths := f.makeDirectory("during", "old", "new")
			finishLookup := f.startBlockedLookup("during/old")
			f.check(f.waitForResult(startOperation(func() error { return unix.Rename(paths[1]+"/new", paths[1]+"/old") })))
			finishLookup()
			f.expectContent(paths[0]+"/old", "new")
		},
		"MountOnFile": testBlockedLookupKeepsMountOnFile,
	})
}

// A container has a mount on the file, whose name lock another node needs, as for chown.
func testBlockedLookupKeepsMountOnFile(f *fixture) {
	if os.Geteuid() != 0 {
		f.Skip("a bind mount needs root")
	}
	paths := f.makeDirectory("covered", "shared", "private")
	container := f.newScript(`exec unshare --mount sh -ec 'mount --bind "$0/private" "$0/shared"; echo; read -r _; grep -q private "$0/shared"' "$1/covered"`,
		"unshare")
	input, inputErr := container.StdinPipe()
	output, outputErr := container.StdoutPipe()
	f.check(errors.Join(inputErr, outputErr, container.Start()))
	_, err := output.Read(make([]byte, 1))
	f.check(err)
	finishLookup := f.startBlockedLookup("covered/shared")
	client, name := clustertest.Dial(f, f.cluster, 2), f.getResource(nameFamily, "covered/shared", loftlock.Meta)
	revocation := startOperation(func() error {
		lock, err := client.Lock(f.Context(), name, loftlock.EX)
		if err != nil {
			return err
		}
		return lock.Unlock(f.Context())
	})
	time.Sleep(3 * blockedChangeTimeout)
	finishLookup()
	_, err = fmt.Fprintln(input)
	f.check(errors.Join(err, f.waitForResult(revocation)))
	if err := container.Wait(); err != nil {
		f.Errorf("the mount on %s/shared is gone: %v", paths[0], err)
	}
}

// The revalidation of a replaced file's entry makes the kernel forget the new file while it looks that up again.
func TestEntryOfForgottenNode(t *testing.T) {
	t.Parallel()
	const directoryCount = 300
	f := newFixture(t, localcluster.Options{})
	var directories [][]string
	for index := range directoryCount {
		name := fmt.Sprint(index)
		directories = append(directories, f.makeDirectory(name, "first", "second", "third"))
		f.expectContent(directories[index][0]+"/first", "first")
		// A change in the source causes no conflict, after which node 1 would not cache the entry.
		f.check(os.Rename(filepath.Join(f.source, name, "second"), filepath.Join(f.source, name, "first")))
	}
	time.Sleep(mountlink.MaxCacheTimeout + 2*mountlink.CacheTimeoutMargin)
	for _, paths := range directories {
		f.expectContent(paths[0]+"/first", "second")
		f.check(os.Rename(paths[1]+"/third", paths[1]+"/first"))
		f.expectContent(paths[0]+"/first", "third")
	}
}
