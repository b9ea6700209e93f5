package pathlock

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// A directory has a tree name for each of its names except a relative one. So a tree lock excludes the locks below its
// directory wherever two locks on that directory would conflict.

// absoluteFamily precedes an absolute path in its tree name.
const absoluteFamily = "//absolute"

// treeNames has the tree names of a path, and those of the directories above it.
type treeNames struct{ own, above []Name }

// addPath adds pathName, which starts with family, and its directories.
func (t *treeNames) addPath(lockspace, family, pathName string) {
	name := resource.FormatTreeName(pathName)
	for end := len(resource.FormatTreeName(family)); end < len(name) && end <= loftlock.MaxNameLength; {
		t.above = append(t.above, Name{Lockspace: lockspace, Name: name[:end]})
		end += 1 + strings.IndexByte(name[end+1:]+"/", '/')
	}
	t.own = append(t.own, Name{Lockspace: lockspace, Name: name})
}

// listVolumeTreeNames returns the tree names in r.volume.trees. A mount knows only these.
func (r *Resolution) listVolumeTreeNames() (names treeNames) {
	for index, tree := range r.volume.trees {
		names.addPath(r.volume.lockspace, tree.family, r.pathNames[index].Name)
	}
	return names
}

// listTreeNames returns all tree names, starting with those of listVolumeTreeNames.
func (r *Resolution) listTreeNames() treeNames {
	names := r.listVolumeTreeNames()
	for _, absolute := range r.absoluteNames {
		names.addPath(absolute.Lockspace, absoluteFamily, absoluteFamily+absolute.Name)
	}
	if r.volume.proxyName != "" {
		names.addPath(r.volume.lockspace, getProxyFamily(r.volume.mount), r.volume.proxyName)
	}
	if len(r.sharedInodes) > 0 {
		r.addInodeTreeNames(&names)
	}
	// With a symbolic link, one spelling can be above another, and a guard would then wait for its own intention.
	isKnown := make(map[Name]bool, len(names.own)+len(names.above))
	for _, name := range names.own {
		isKnown[name] = true
	}
	names.above = slices.DeleteFunc(names.above, func(name Name) bool {
		wasKnown := isKnown[name]
		isKnown[name] = true
		return wasKnown
	})
	return names
}

// addInodeTreeNames adds the tree names of r.sharedInodes and of their entries.
func (r *Resolution) addInodeTreeNames(names *treeNames) {
	remainingPath := strings.TrimPrefix(r.Path[len(r.volume.mount.Mountpoint):], "/")
	addName := func(suffix string) {
		name := Name{Lockspace: r.volume.lockspace, Name: resource.FormatTreeName(r.volume.prefix + suffix)}
		if remainingPath == "" {
			names.own = append(names.own, name)
		} else {
			names.above = append(names.above, name)
		}
	}
	for _, number := range r.sharedInodes {
		if addName(fmt.Sprint("flock/", number)); remainingPath != "" {
			var component string
			component, remainingPath, _ = strings.Cut(remainingPath, "/")
			addName(fmt.Sprintf("entry/%d/%s", number, component))
		}
	}
}

// listSharedInodes returns the inode numbers of the directories among inodes from the mount point down, if other
// machines have the same ones. Their mounts may spell the volume's paths differently, as NFS 3 and 4 do.
func (v *volume) listSharedInodes(inodes []inode) (numbers []uint64, err error) {
	if !v.isCached || v.proxyName != "" {
		return nil, nil
	}
	mountDepth := strings.Count(strings.TrimSuffix(v.mount.Mountpoint, "/"), "/")
	for depth := mountDepth; depth <= len(inodes); depth++ {
		directory, err := getDeepestInode(inodes[:depth])
		if err != nil || !directory.isDirectory {
			return numbers, err
		}
		numbers = append(numbers, directory.number)
	}
	return numbers, nil
}

// sharesIntentions reports whether locks on r and other in one mode have the same intentions.
func (r *Resolution) sharesIntentions(other *Resolution) bool {
	isSibling := func(first, second Name) bool {
		return first.Lockspace == second.Lockspace && path.Dir(first.Name) == path.Dir(second.Name)
	}
	return r.volume.mount == other.volume.mount && r.volume.lockspace == other.volume.lockspace && r.volume.prefix == other.volume.prefix &&
		isSibling(r.resolvedName, other.resolvedName) && slices.EqualFunc(r.absoluteNames, other.absoluteNames, isSibling) &&
		other.Path != other.volume.mount.Mountpoint && !other.file.isDirectory && slices.Equal(r.symlinks, other.symlinks) &&
		slices.Equal(r.sharedInodes, other.sharedInodes)
}
