package daemon

import (
	"bytes"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A client of da295f6 has resource.MountRoot in the names of a mount's paths, which each request loses when it is decoded. Its search for
// hard links must find the component in a listing, or it would count every locked path as a possible link. The searches of later clients,
// which would miss a link under such a name, have KnownDirectories.

// listLiteralRoots returns the names after which c expects resource.MountRoot in the listing of filter. It also removes that
// component from the filter's directories.
func (c *client) listLiteralRoots(filter *wire.LockFilter) (roots [][]byte) {
	if c.version >= wire.TreeVersion || len(filter.KnownDirectories) > 0 || !filter.SelectsFamilies() {
		return nil
	}
	isFirst := true
	for m := range c.daemon.mounts {
		if m.hasEnded || m.device == nil || !bytes.Equal(m.Lockspace, filter.Lockspace) {
			continue
		}
		if isFirst {
			roots, isFirst = slices.Clone(m.RootNames), false
		}
		// The client may use any of the mounts, and a name that none of its mounts shows is the safe result.
		roots = slices.DeleteFunc(roots, func(root []byte) bool {
			return !slices.ContainsFunc(m.RootNames, func(other []byte) bool { return bytes.Equal(root, other) })
		})
	}
	return roots
}

// insertMountRoot changes the names of listing, which may be nil, that are below one of roots.
func insertMountRoot(listing *wire.LockListing, roots [][]byte) {
	if listing == nil {
		return
	}
	for _, lock := range listing.Locks {
		for _, root := range roots {
			if rest, isBelow := bytes.CutPrefix(lock.Name, root); isBelow && (len(rest) == 0 || rest[0] == '/') {
				lock.Name = slices.Concat(root, []byte(resource.MountRoot), bytes.TrimSuffix(rest, []byte("/")))
			}
		}
	}
}
