package daemon

import (
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestListingHasMountRootForOlderClient(t *testing.T) {
	newMount := func(lockspace string, roots ...string) *mount {
		created := &mount{device: new(mountDevice), Device: mountlink.Device{Lockspace: []byte(lockspace)}}
		for _, root := range roots {
			created.RootNames = append(created.RootNames, []byte(root))
		}
		return created
	}
	names, shared := []string{"path/", "path/a", "source/./shows/a", "source/./showsold/a"}, newMount("mount", "path", "source/./shows")
	literalNames := []string{"path/.loftlock-root", "path/.loftlock-root/a", "source/./shows/.loftlock-root/a", "source/./showsold/a"}
	for description, test := range map[string]struct {
		version  uint16
		mounts   []*mount
		expected []string
	}{
		"older client":      {4, []*mount{shared, newMount("other")}, literalNames},
		"current client":    {wire.TreeVersion, []*mount{shared}, names},
		"both mount forms":  {4, []*mount{shared, newMount("mount")}, names},
		"different sources": {4, []*mount{shared, newMount("mount", "path", "source/.")}, slices.Concat(literalNames[:2], names[2:])},
	} {
		c := &client{version: test.version, daemon: new(Daemon)}
		c.daemon.mounts = map[*mount]struct{}{}
		for _, m := range test.mounts {
			c.daemon.mounts[m] = struct{}{}
		}
		var listing wire.LockListing
		for _, name := range names {
			listing.Locks = append(listing.Locks, &wire.ListedLock{Name: []byte(name)})
		}
		filter := wire.LockFilter{Lockspace: []byte("mount"), Directories: [][]byte{[]byte("path/"), []byte("source/./")}}
		insertMountRoot(&listing, c.listLiteralRoots(&filter))
		if filter.KnownDirectories = filter.Directories; c.listLiteralRoots(&filter) != nil {
			t.Errorf("%s: a search with KnownDirectories gets the mount's root", description)
		}
		for index, lock := range listing.Locks {
			if string(lock.Name) != test.expected[index] {
				t.Errorf("%s: the listing has %q: expected %q", description, lock.Name, test.expected[index])
			}
		}
	}
}
