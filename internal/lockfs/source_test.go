package lockfs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// withSource returns a fixture whose new mounts serve source.
func (f *fixture) withSource(source string) *fixture {
	return &fixture{TB: f.TB, cluster: f.cluster, source: source}
}

func (f *fixture) expectRefusal(expected string, arguments ...string) {
	f.Helper()
	arguments = append(append([]string{"mount"}, arguments...), f.TempDir())
	if output, err := f.runCommand(arguments...); err == nil || !strings.Contains(output, expected) {
		f.Errorf("%q returned %v and output %q: expected %q", arguments, err, output, expected)
	}
}

func TestSources(t *testing.T) {
	t.Parallel()
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"LockspaceMismatch": testLockspaceMismatch,
		"SharedLockspace":   testSharedLockspace,
		"UnknownType":       testUnknownType,
		"WithoutACLs":       testSourceWithoutACLs,
	})
}

func testLockspaceMismatch(f *fixture) {
	parent := f.TempDir()
	shows, shot, sibling := filepath.Join(parent, "shows"), filepath.Join(parent, "shows/shot"), f.TempDir()
	f.check(os.MkdirAll(shot, 0o755))
	first := f.withSource(shows).startMount(1, f.TempDir(), "--lockspace", "shows")
	for _, source := range []string{shows, shot, parent} {
		f.expectRefusal("a mount on node 1 serves the same files in a lockspace other than", source)
	}
	f.withSource(sibling).startMount(2, f.TempDir(), "--lockspace", "other")
	f.check(first.command.Process.Signal(syscall.SIGTERM))
	f.waitForExit(first)
	f.withSource(shows).startMount(2, f.TempDir())
	f.withSource(shot).startMount(3, f.TempDir())
}

func testSharedLockspace(f *fixture) {
	const otherSource = "/dev/shm"
	if f.getStat(otherSource).Dev == f.getStat(f.source).Dev {
		f.Skipf("%s is on the file system of %s", f.source, otherSource)
	}
	f.expectRefusal(`serves another file system in the lockspace "mount"`, otherSource)
	f.withSource(otherSource).startMount(1, f.TempDir(), "--lockspace", "memory")
}

// A Loftlock mount serves as the FUSE file system whose caches are unknown.
func testUnknownType(f *fixture) {
	f.expectRefusal(`type "fuse.loftlock" is not known to be coherent`, "--lockspace", "upper", f.mounts[0].mountpoint)
	upper := f.withSource(f.mounts[0].mountpoint).startMount(1, f.TempDir(), "--lockspace", "upper",
		"--assume-coherent")
	f.writeFile(upper.getPath("stacked"), "content")
	f.expectContent(f.mounts[1].getPath("stacked"), "content")
}

func testSourceWithoutACLs(f *fixture) {
	source, mountpoint := f.TempDir(), f.TempDir()
	if err := unix.Mount("ramfs", source, "ramfs", 0, ""); err != nil {
		f.Skipf("cannot mount ramfs: %v", err)
	}
	f.Cleanup(func() { f.check(unix.Unmount(source, unix.MNT_DETACH)) })
	f = f.withSource(source)
	f.check(os.Chmod(filepath.Dir(mountpoint), 0o755))
	f.mounts = []*mountProcess{f.startMount(1, mountpoint, "--allow-other", "--lockspace", "ramfs")}
	f.runScript(`cd "$1"; echo x > public; chmod 644 public; echo x > private; chmod 640 private`)
	reader := f.newScript(`cat "$1/public"; ! cat "$1/private"`)
	reader.Dir, reader.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 100, Gid: 200}}
	if output, err := reader.CombinedOutput(); err != nil {
		f.Fatalf("script failed: %v\n%s", err, output)
	}
}

func TestCheckCoherence(t *testing.T) {
	for description, expected := range map[string]string{
		"ext4 rw":                  "",
		"gfs2 rw":                  "",
		"nfs rw,vers=3,hard,nocto": "",
		"nfs4 rw,soft":             `option "soft"`,
		"nfs4 rw,hard,softreval":   `option "softreval"`,
		"fuse.sshfs rw":            `type "fuse.sshfs"`,
		"cifs rw":                  `type "cifs"`,
		"vfat rw":                  `type "vfat"`,
	} {
		fileSystemType, options, _ := strings.Cut(description, " ")
		err := checkCoherence(fileSystemType, strings.Split(options, ","))
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%q returned %v: expected %q", description, err, expected)
		}
	}
}

// Each storageLink has its own file handles, like a client of an NFS server.
func TestServerAndClientNeedOneLockspace(t *testing.T) {
	t.Parallel()
	f, _ := newLinkedFixture(t, "")
	child, sibling := filepath.Join(f.source, "shot"), t.TempDir()
	f.check(os.Mkdir(child, 0o755))
	for index, source := range []string{f.source, child} {
		f.writeFile(f.mounts[0].getPath(fmt.Sprint(index)), "") // The clients must publish a new change time.
		f.expectRefusal("serves the same files in a lockspace other than", "--lockspace", "other", source)
	}
	f.withSource(sibling).startMount(1, t.TempDir(), "--lockspace", "other")
	f.startMount(1, t.TempDir())
}

func TestMountWithHungSourceRefusesOtherLockspace(t *testing.T) {
	t.Parallel()
	f, links := newLinkedFixture(t, "")
	child := filepath.Join(f.source, "shot")
	f.check(os.Mkdir(child, 0o755))
	for _, link := range links {
		defer f.closeGate(&link.queryGate)()
	}
	for _, source := range []string{f.source, child} {
		f.runScript(fmt.Sprintf(`cd %q; mkdir mount; mkfifo output; %q mount --socket %q --lockspace other %q mount >output 2>&1 &
			read -r line <output; kill $! || :; wait; echo "$line"; echo "$line" | grep -q "source does not answer"`,
			t.TempDir(), f.cluster.GetBinary(), f.cluster.GetSocketPath(1), source))
	}
}

func TestHungSourceDoesNotBlockMountOfAnother(t *testing.T) {
	t.Parallel()
	f, links := newLinkedFixture(t, "")
	defer f.closeGate(&links[2].queryGate)()
	f.withSource(t.TempDir()).startMount(1, t.TempDir(), "--lockspace", "other")
}

func TestReplacedMountRefusesOtherLockspace(t *testing.T) {
	t.Parallel()
	skipWithoutFUSE(t)
	f := &fixture{TB: t, cluster: clustertest.Start(t, localcluster.Options{NodeCount: nodeCount}), source: t.TempDir()}
	previous := f.startMount(1, t.TempDir())
	f.startMount(1, previous.mountpoint)
	f.waitForExit(previous)
	_, linkPath := f.mountStorageLink(f.source)
	f.expectRefusal("serves the same files in a lockspace other than", "--assume-coherent", "--lockspace", "other", linkPath)
}

func TestBusySourceIsMountedBesideOtherFormat(t *testing.T) {
	t.Parallel()
	f, _ := newLinkedFixture(t, "")
	busy := f.withSource(t.TempDir())
	for range 3 {
		f.repeatInBackground(func() error { return os.Chmod(busy.source, os.FileMode(f.getStat(busy.source).Mode)) })
	}
	busy.startMount(1, t.TempDir(), "--lockspace", "other")
}

// A copy to that name would reach the mount with a handle of go-fuse.
func TestReservedNameIsRefused(t *testing.T) {
	t.Parallel()
	skipWithoutFUSE(t)
	f := &fixture{TB: t, cluster: clustertest.Start(t, localcluster.Options{NodeCount: 1}), source: t.TempDir()}
	mount := f.startMount(1, t.TempDir())
	f.expectError("a creation", openAndClose(mount.getPath(reservedName), unix.O_CREAT|unix.O_WRONLY), unix.EINVAL)
	f.check(os.Mkdir(mount.getPath("other"+reservedName), 0o755))
	f.writeFile(mount.getPath("other"+reservedName+"/"+reservedName), "content")
}
