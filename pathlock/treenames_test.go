package pathlock

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// resolveOnMachine returns the resolution of pathInMount on a machine that has mounted source at mountpoint.
func resolveOnMachine(t *testing.T, bootID, fileSystem, source, mountpoint, pathInMount string) *Resolution {
	t.Helper()
	mount := &mountinfo.Info{FSType: fileSystem, Source: source, Mountpoint: mountpoint, Root: "/"}
	mounted := volume{prefix: "//" + fileSystem[:3] + "-1/", mount: mount, isCached: true}
	if fileSystem == "fuse.share" {
		mounted.prefix, mounted.proxyName = "//"+bootID+"-1/", getProxyName(mount, mountpoint)
	}
	mounted.trees = []tree{{family: mounted.prefix + "path"}}
	var stat unix.Stat_t
	if err := unix.Stat(mountpoint, &stat); err != nil {
		t.Fatal(err)
	}
	cache := newDirectoryCache(newListingCache(1))
	cache.mountpoints[mountpoint], cache.volumes[volumeKey{device: stat.Dev, mountpoint: mountpoint}] = true, mounted
	filePath := mountpoint + pathInMount
	resolution, err := resolveNames(loftlock.File{Path: filePath}, filePath, bootID, nil, cache)
	if err != nil {
		t.Fatal(err)
	}
	return resolution
}

func TestTreeNamesAreSharedBetweenMachines(t *testing.T) {
	for _, test := range []struct {
		treeType, treeSource, treePath string
		// The second machine has mounted the directory subdirectory of the first one's mount.
		fileType, fileSource, subdirectory, filePath string
		expected                                     bool
	}{
		{"fuse.share", "server:/show", "/sq01", "fuse.share", "server:/show", "", "/sq01/sh010/frame", true},
		{"fuse.share", "server:/show", "/sq01", "fuse.share", "server:/show/sq01/sh010", "/sq01/sh010", "/frame", true},
		{"fuse.share", "server:/show", "/sq01", "fuse.share", "server:/other", "", "/sq01/sh010/frame", false},
		{"nfs", "server:/export/show", "/sq01", "nfs4", "server:/show", "", "/sq01/sh010/frame", true},
		{"nfs", "server:/export/show", "", "nfs4", "server:/show", "", "/sq01/sh010/frame", true},
		{"nfs", "server:/export/show", "/sq01", "nfs4", "server:/show/sq01", "/sq01", "/sh010/frame", true},
		{"nfs", "server:/export/show", "/missing", "nfs4", "server:/show", "", "/missing/sh010/frame", true},
		{"nfs", "server:/export/show", "/sq02", "nfs4", "server:/show", "", "/sq01/sh010/frame", false},
		{"ceph", "10.0.0.1:6789:/", "/sq01", "ceph", "user@id.name=/sq01/sh010", "/sq01/sh010", "/frame", true},
		{"ceph", "10.0.0.1:6789:/", "/sh010", "ceph", "10.0.0.1:6789:/sq01", "/sq01", "/sh010/frame", false},
		{"lustre", "10.0.0.1@tcp:/name", "/sq01", "lustre", "10.0.0.1@tcp:/name/sq01/sh010", "/sq01/sh010", "/frame", true}, //nolint:misspell // A name.
	} {
		root := t.TempDir()
		if err := errors.Join(os.MkdirAll(root+"/first/sq01/sh010", 0o755), os.Mkdir(root+"/first/sq02", 0o755)); err != nil {
			t.Fatal(err)
		}
		guards := resolveOnMachine(t, "a", test.treeType, test.treeSource, root+"/first", test.treePath).listTreeNames().own
		if err := os.Rename(root+"/first"+test.subdirectory, root+"/second"); err != nil {
			t.Fatal(err)
		}
		intentions := resolveOnMachine(t, "b", test.fileType, test.fileSource, root+"/second", test.filePath).listTreeNames().above
		if slices.ContainsFunc(guards, func(guard Name) bool { return slices.Contains(intentions, guard) }) != test.expected {
			t.Errorf("%+v: the guards are %v, and the intentions %v", test, guards, intentions)
		}
	}
}
