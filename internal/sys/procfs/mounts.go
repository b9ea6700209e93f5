package procfs

import (
	"cmp"
	"strings"

	"github.com/moby/sys/mountinfo"
)

const (
	// LoftlockMountType is the file system type of a Loftlock mount.
	LoftlockMountType = "fuse.loftlock"
	// LoftlockMountRoot is the directory of its FUSE file system as which a mount with --allow-other serves its source.
	LoftlockMountRoot = "/.loftlock-root"
)

// ReadMounts is mountinfo.GetMounts, but the Root of each Loftlock mount starts at its source.
func ReadMounts(filter mountinfo.FilterFunc) ([]*mountinfo.Info, error) {
	mounts, err := mountinfo.GetMounts(filter)
	for _, mount := range mounts {
		if mount.FSType == LoftlockMountType && strings.HasPrefix(mount.Root+"/", LoftlockMountRoot+"/") {
			mount.Root = cmp.Or(strings.TrimPrefix(mount.Root, LoftlockMountRoot), "/")
		}
	}
	return mounts, err
}
