package lockfs

import (
	"os"
	"slices"
	"testing"

	"github.com/moby/sys/mountinfo"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

func TestSubdirectoryRoot(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("--allow-other needs root")
	}
	f := newFixture(t, localcluster.Options{})
	shared := f.startMount(1, t.TempDir(), "--allow-other")
	mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(shared.mountpoint))
	if f.check(err); len(mounts) != 1 || mounts[0].Root != resource.MountRoot {
		t.Fatalf("the mount table has %+v: expected the root %s", mounts, resource.MountRoot)
	}
	listNames := func(mount *mountProcess) []pathlock.Name {
		resolution, err := pathlock.Resolve(t.Context(), loftlock.File{Path: mount.getPath("missing/file")})
		f.check(err)
		return slices.DeleteFunc(resolution.Names, func(name pathlock.Name) bool { return name.Lockspace != DefaultLockspace })
	}
	expectedNames := listNames(f.mounts[1])
	if names := listNames(shared); len(names) == 0 || !slices.Equal(names, expectedNames) {
		t.Errorf("a path has the names %v: expected %v, as without --allow-other", names, expectedNames)
	}
	f.writeFile(shared.getPath("file"), "old")
	file := f.openFile(shared.getPath("file"), os.O_RDWR)
	successor := f.startMount(1, shared.mountpoint, "--allow-other")
	f.waitForExit(shared)
	_, err = file.WriteString("new")
	f.check(err)
	f.expectContent(successor.getPath("file"), "new")
	f.expectContent(f.mounts[1].getPath("file"), "new")
}
