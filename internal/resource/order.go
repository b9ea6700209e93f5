package resource

import "strings"

// Whoever waits for a lock while it holds others takes them in one order: by Rank, name, lockspace and kind.
// The ranks follow the order in which a path lock takes its names; see docs/paths.md.

// Rank is the first criterion of the locking order.
type Rank uint8

const (
	rankRelative Rank = iota
	rankAbsolute
	rankProxy
	rankPath
	rankEntry
	rankInode
)

// proxyVolumes are the types of the file systems whose names precede a local volume's path names.
var proxyVolumes = []string{"9p/", "cifs/", "fuse/", "fuse.", "smb3/", "virtiofs/"}

// GetRank returns the rank of name. mayBeMountName says that it is not a relative path, which can look like the name of a
// Loftlock mount.
func GetRank(name string, mayBeMountName bool) Rank {
	if !mayBeMountName && !strings.HasPrefix(name, "/") {
		return rankRelative
	}
	volumeName, hasVolume := strings.CutPrefix(name, "//")
	if hasVolume {
		for _, prefix := range proxyVolumes {
			if strings.HasPrefix(volumeName, prefix) {
				return rankProxy
			}
		}
		_, name, _ = strings.Cut(volumeName, "/")
	}
	switch {
	case strings.HasPrefix(name, "path/"), strings.HasPrefix(name, "source/./"):
		return rankPath
	case strings.HasPrefix(name, "entry/"):
		return rankEntry
	case strings.HasPrefix(name, "flock/"):
		return rankInode
	case hasVolume, strings.HasPrefix(name, "/"):
		return rankAbsolute
	}
	return rankRelative
}
