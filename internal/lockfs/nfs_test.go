package lockfs

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

var exportedDirectory = flag.String("exported-directory", "", "the server's own path of -namespace-sources, for TestSharedWithNFS")

// Without -namespace-sources, the mounts are those of an NFS server's own disk, and the test holds the lock of a client.
// test/guest/nfs-names.sh runs it on NFS with root_squash.
func TestSharedWithNFS(t *testing.T) {
	t.Parallel()
	var flags []string
	if os.Geteuid() == 0 {
		flags = []string{"--allow-other"}
	}
	f := newNamespaceFixture(t, flags...)
	f.check(os.Chmod(filepath.Dir(f.mounts[0].mountpoint), 0o755))
	f.source = cmp.Or(*exportedDirectory, f.source)
	if *namespaceSources == "" {
		f.check(os.Chmod(f.source, 0o777))
		_, err := clustertest.Dial(t, f.cluster, 1).Lock(t.Context(), getNFSClientResource(DefaultLockspace), loftlock.CW)
		f.check(err)
		previous := f.mounts[0]
		f.mounts[0] = f.startMount(1, previous.mountpoint, flags...)
		f.waitForExit(previous)
	}
	runSubtests(t, f, map[string]func(*fixture){
		"ReplacementOfOpenFile":       testReplacementOfOpenFile,
		"ReplacementOfReadOnlyFile":   testReplacementOfReadOnlyFile,
		"LinkCounts":                  testLinkCountsOfHiddenNames,
		"DirectoryTime":               testDeletionKeepsDirectoryTime,
		"RemovalOfDirectories":        testRemovalOfDirectoriesKeepsFile,
		"RemovalOfForeignDirectories": testRemovalOfForeignDirectories,
		"ChangeTimes":                 testChangeTimesAdvance,
		"ACLBesideWriter":             testACLBesideWriter,
		"MoveToPrivateDirectory":      testMoveToPrivateDirectory,
		"RemovedOpenFile":             testRemovedOpenFile,
		"RemovalAfterClose":           testRemovalAfterClose,
	})
}

// listSourceFiles returns the names below path, which is on a mount, as the source has them.
func (f *fixture) listSourceFiles(path string) (names []string, err error) {
	root := filepath.Join(f.source, filepath.Base(path))
	err = filepath.WalkDir(root, func(next string, _ fs.DirEntry, err error) error {
		if next != root {
			names = append(names, strings.TrimPrefix(next, root+"/"))
		}
		return err
	})
	return names, err
}

func (f *fixture) waitForSourceEntries(path string, expectedCount int) {
	f.Helper()
	clustertest.WaitUntil(f, fmt.Sprintf("the source has %d entries", expectedCount), func() bool {
		names, err := f.listSourceFiles(path)
		return err == nil && len(names) == expectedCount
	})
}

func (f *fixture) expectOpenContent(file *os.File, expected string) {
	f.Helper()
	content := make([]byte, len(expected))
	if _, err := file.ReadAt(content, 0); err != nil || string(content) != expected {
		f.Fatalf("read %q with error %v: expected %q", content, err, expected)
	}
}

func (f *fixture) expectLinkCount(path string, expectedCount int) {
	f.Helper()
	var stat unix.Stat_t
	if f.check(unix.Stat(path, &stat)); int(stat.Nlink) != expectedCount {
		f.Errorf("%s has %d links: expected %d", path, stat.Nlink, expectedCount)
	}
}

// A crash of the mount must find the name on the old or the new file, so no step may rename it.
func testReplacementOfOpenFile(f *fixture) {
	paths := f.createTree("scene", "next")
	writer, reader := f.openFile(paths[0]+"scene", os.O_RDWR), f.openFile(paths[1]+"scene", os.O_RDONLY)
	f.expectOpenContent(f.openFile(paths[0]+"scene", os.O_RDONLY), "scene")
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	f.check(err)
	defer closeDescriptor(watcher)
	_, err = unix.InotifyAddWatch(watcher, filepath.Join(f.source, filepath.Base(paths[0])), unix.IN_MOVED_FROM)
	f.check(errors.Join(err, unix.Rename(paths[0]+"next", paths[0]+"scene")))
	events := make([]byte, pageBytes)
	if _, err := unix.Read(watcher, events); err != nil || bytes.Contains(events, []byte("scene")) {
		f.Errorf("the source has renamed %q with error %v: expected only \"next\"", bytes.ReplaceAll(events, []byte{0}, nil), err)
	}
	f.waitForSourceEntries(paths[0], 2)
	_, err = writer.WriteAt([]byte("S"), 0)
	f.check(err)
	f.expectOpenContent(reader, "Scene")
	f.expectContent(paths[1]+"scene", "next")
}

// The writer's descriptor cannot be opened again.
func testReplacementOfReadOnlyFile(f *fixture) {
	paths := f.createTree("scene", "next")
	writer := f.openFile(paths[0]+"scene", os.O_RDWR)
	f.check(errors.Join(writer.Chmod(0o400), unix.Rename(paths[0]+"next", paths[0]+"scene")))
	f.expectOpenContent(writer, "scene")
	f.expectContent(paths[1]+"scene", "next")
	f.check(writer.Close())
	f.waitForSourceEntries(paths[0], 1)
}

func testLinkCountsOfHiddenNames(f *fixture) {
	paths := f.createTree("first")
	reader := f.openFile(paths[0]+"first", os.O_RDONLY)
	f.check(errors.Join(unix.Link(paths[0]+"first", paths[0]+"second"), unix.Link(paths[0]+"first", paths[0]+"third")))
	for index, name := range []string{"first", "second"} {
		f.check(unix.Unlink(paths[0] + name))
		f.expectLinkCount(paths[index+1]+"third", 2-index)
	}
	_, err := os.ReadDir(paths[1]) // That node now waits to delete the hidden name, too.
	f.check(errors.Join(err, reader.Close()))
	f.waitForSourceEntries(paths[0], 1)
	for _, path := range paths {
		f.expectLinkCount(path+"third", 1)
	}
	reader = f.openFile(paths[1]+"third", os.O_RDONLY)
	f.check(unix.Unlink(paths[0] + "third"))
	f.waitForSourceEntries(paths[0], 1)
	f.expectLinkCount(getDescriptorPath(int(reader.Fd())), 0)
}

func testDeletionKeepsDirectoryTime(f *fixture) {
	paths, expectedTime := f.createTree("shot/", "shot/scene"), time.Unix(1_600_000_000, 0)
	reader := f.openFile(paths[1]+"shot/scene", os.O_RDONLY)
	f.check(errors.Join(unix.Unlink(paths[0]+"shot/scene"), os.Chtimes(paths[0]+"shot", expectedTime, expectedTime)))
	f.waitForSourceEntries(paths[0], 2)
	f.check(reader.Close())
	f.waitForSourceEntries(paths[0], 1)
	if modified := f.getStat(paths[2] + "shot").Mtim; modified.Sec != expectedTime.Unix() {
		f.Errorf("the directory has the time %d: expected %d", modified.Sec, expectedTime.Unix())
	}
}

func testRemovalOfDirectoriesKeepsFile(f *fixture) {
	paths := f.createTree("a/b/", "other/", "a/b/linked", "a/b/single")
	f.check(errors.Join(os.Chmod(paths[0], 0o755), os.Chmod(paths[0]+"a/b", 0o700), unix.Link(paths[0]+"a/b/linked", paths[0]+"published")))
	linked, single := f.openFile(paths[0]+"a/b/linked", os.O_RDONLY), f.openFile(paths[1]+"a/b/single", os.O_RDONLY)
	expectedMode, expectedLinkCount := f.getStat(paths[1]+"published").Mode, int(f.getStat(paths[1]).Nlink)-1
	f.check(os.RemoveAll(paths[0] + "a"))
	f.expectOpenContent(linked, "a/b/linked")
	f.expectOpenContent(single, "a/b/single")
	for _, path := range []string{paths[2] + "published", getDescriptorPath(int(single.Fd()))} {
		var stat unix.Stat_t
		if f.check(unix.Stat(path, &stat)); stat.Mode != expectedMode {
			f.Errorf("%s has mode %o: expected %o", path, stat.Mode, expectedMode)
		}
	}
	f.expectLinkCount(paths[2]+"published", 1)
	if expectedLinkCount > 0 { // Btrfs does not count subdirectories.
		f.expectLinkCount(paths[2], expectedLinkCount)
	}
	hidden, err := filepath.Glob(filepath.Join(f.source, filepath.Base(paths[0]), hiddenPrefix+"*"))
	if f.check(err); len(hidden) != 1 || f.getStat(hidden[0]).Mode&(unix.S_IFMT|0o55) != unix.S_IFDIR {
		f.Errorf("the source has %q: expected one directory that other users cannot search", hidden)
	}
	f.check(errors.Join(linked.Close(), single.Close()))
	f.waitForSourceEntries(paths[0], 2)
}

// runUserScript runs script in a new directory, whose paths are $1, $2 and $3. "as USER GROUP COMMAND..." changes the user.
func (f *fixture) runUserScript(script string) (paths []string) {
	f.Helper()
	if os.Geteuid() != 0 {
		f.Skip("other users need root")
	}
	paths = f.createTree()
	f.check(os.Chmod(paths[0], 0o777))
	f.runScript(fmt.Sprintf(`as() { user=$1 group=$2; shift 2; setpriv --reuid "$user" --regid "$group" --clear-groups "$@"; }
		cd /; umask 022; set -- %q %q %q; %s`, paths[0], paths[1], paths[2], script), "setpriv")
	return paths
}

// Each directory is removed by a user who owns neither it nor the open file, and may not even read it.
func testRemovalOfForeignDirectories(f *fixture) {
	paths := f.runUserScript(`as 100 300 mkdir -m 777 "$1/a"
		as 100 300 sh -ec 'mkdir "$0/a/b"; echo pixels > "$0/a/b/frame"' "$1"
		exec 3< "$2/a/b/frame"
		as 100 300 rm "$1/a/b/frame"
		as 100 300 chmod 700 "$1/a/b"
		as 101 300 rmdir "$3/a/b"
		as 102 300 rmdir "$1/a"
		test "$(cat <&3)" = pixels; test -z "$(ls -A "$2")"`)
	f.waitForSourceEntries(paths[0], 0)
}

func encodeReaderACL(userID uint32) []byte { return encodeUserACL(0o600, userID, unix.R_OK) }

// An NFS 3 client keeps what it has cached unless the change time differs.
func testChangeTimesAdvance(f *fixture) {
	paths := f.createTree("file")
	changes := map[string]func(index int) error{
		"": func(index int) error { return unix.Mkdir(paths[0]+strconv.Itoa(index), 0o755) },
		"file": func(index int) error {
			return unix.Setxattr(paths[0]+"file", accessACLName, encodeReaderACL(uint32(100+index)), 0)
		},
	}
	for name, change := range changes {
		for index := range 20 {
			previous := f.getStat(paths[1] + name).Ctim
			if err := change(index); errors.Is(err, unix.EOPNOTSUPP) {
				break
			} else if f.check(err); f.getStat(paths[1]+name).Ctim == previous {
				f.Errorf("change %d of %q has kept the change time", index, name)
			}
		}
	}
}

func testACLBesideWriter(f *fixture) {
	paths := f.createTree("file")
	writer, testedCount := f.openFile(paths[1]+"file", os.O_RDWR), 0
	for _, name := range []string{accessACLName, "user.version"} {
		for userID := range uint32(4) {
			expected, actual := encodeReaderACL(100+userID), make([]byte, pageBytes)
			if err := unix.Setxattr(paths[0]+"file", name, expected, 0); errors.Is(err, unix.EOPNOTSUPP) {
				break
			}
			length, err := unix.Getxattr(paths[1]+"file", name, actual)
			if errors.Is(err, unix.EOPNOTSUPP) || errors.Is(err, unix.ENODATA) && userID == 0 { // Only the server's disk has it.
				break
			}
			if f.check(err); !bytes.Equal(actual[:length], expected) {
				f.Errorf("%s is %x: expected %x", name, actual[:length], expected)
			}
			f.check(writer.Truncate(int64(userID)))
			testedCount++
		}
	}
	if testedCount == 0 && *namespaceSources == "" {
		f.Skip("the source has no extended attributes")
	}
}

// The directory's first visitor and root have no access to its new parent, nor has that parent's owner.
func testMoveToPrivateDirectory(f *fixture) {
	f.runUserScript(`as 100 300 sh -ec 'cd "$0"; mkdir -m 777 review review/shot team; chmod 070 team' "$1"
		as 102 302 ls "$2/review/shot"
		as 101 300 sh -ec 'cd "$1/review/shot"; mv "$0/review/shot" "$0/team/shot"; echo notes > ../notes
			test "$(readlink /proc/self/cwd)" -ef "$1/team/shot"; test -e "$0/team/notes"' "$1" "$2"`)
}

func TestCredentialEncoding(t *testing.T) {
	user := credentials{fuse.Owner{Uid: math.MaxUint32 - 1, Gid: 7}, []int{8, 9}}
	for text, expected := range map[string]credentials{user.encode(): user, "": {}, "1": {}, "1 x": {}, "-1 2": {}} {
		if actual := decodeCredentials(text); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q gives %v: expected %v", text, actual, expected)
		}
	}
}

// The directory has no space for a hidden name, and a client releases its open lock only after a delay.
func TestRemovalOnFullSourceOfNFS(t *testing.T) {
	t.Parallel()
	skipWithoutFUSE(t)
	f := &fixture{TB: t, cluster: clustertest.Start(t, localcluster.Options{NodeCount: 1}), source: t.TempDir()}
	if output, err := f.newScript(fmt.Sprintf(`mkfs.ext4 -q -m 0 -b 1024 -N 256 %q 2M; mount -o loop %[1]q %q`,
		t.TempDir()+"/disk", f.source), "mkfs.ext4").CombinedOutput(); err != nil {
		t.Skipf("a loop mount needs root: %v: %s", err, output)
	}
	t.Cleanup(func() { _ = unix.Unmount(f.source, unix.MNT_DETACH) })
	f.runScript(fmt.Sprintf(`cd %q; : > filler; length=0
		for step in 65536 1024; do while fallocate -o $length -l $step filler; do length=$((length + step)); done; done
		index=0; while touch $index; do index=$((index + 1)); done`, f.source), "fallocate")
	client := clustertest.Dial(t, f.cluster, 1)
	_, err := client.Lock(t.Context(), getNFSClientResource(DefaultLockspace), loftlock.CW)
	f.check(err)
	mount := f.startMount(1, t.TempDir())
	_, err = client.Lock(t.Context(), f.getResource(inodeFamily, "0", loftlock.Open), loftlock.CR,
		loftlock.OnBlocking(func(lock *loftlock.Lock, _ loftlock.Mode) {
			time.AfterFunc(10*cachedLockTimeout, func() { _ = lock.UnlockAsync() })
		}))
	f.check(errors.Join(err, unix.Unlink(mount.getPath("0"))))
}
