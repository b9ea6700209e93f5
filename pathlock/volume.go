package pathlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/nfsclient"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

// mountType is the file system type of a Loftlock mount.
const mountType = "fuse.loftlock"

// The extended attributes of a Loftlock mount.
const (
	// flockAttribute is the lockspace of the flock(2) locks, a zero byte and a name.
	flockAttribute = "system.loftlock.flock"
	// sourceAttribute is the path of the mount's source from the root of its file system.
	sourceAttribute = "system.loftlock.source"
	// barrierAttribute is answered once every earlier close(2) of its file on any node has released its lock.
	barrierAttribute = "system.loftlock.barrier"
)

var (
	// clusterFileSystems have the same ID and inode numbers on every machine.
	clusterFileSystems = []string{"beegfs", "ceph", "gfs2", "gpfs", "lustre", "ocfs2"} //nolint:misspell // A name.
	// proxyFileSystems may invent inode numbers, so only their source identifies a file on another mount.
	proxyFileSystems = []string{"9p", "cifs", "fuse", "smb3", "virtiofs"}
)

// volume is the file system that contains a path.
type volume struct {
	// lockspace and prefix are the same wherever the inode numbers mean the same
	// files. A prefix starts with two slashes, which no cleaned path does.
	lockspace, prefix string
	// proxyName names the path on a file system that may invent inode numbers. It is empty on any other.
	proxyName string
	// trees name the path without its mount point, in byte order.
	trees []tree
	// mount contains the path, and mounts is the caller's whole table.
	mount  *mountinfo.Info
	mounts []*mountinfo.Info
	isNFS3 bool
	// isCached is true if this machine's caches can be stale after another's write.
	isCached bool
	// loftlockMountpoint is set if the names are shared with flock(2) on that mount.
	loftlockMountpoint string
}

// tree is a family of names that follow the directories of a file system.
type tree struct {
	// family precedes each name, and base is the path within it of the root of the file system.
	family, base string
}

// getRootName returns the name of the mount point of mount, without a final slash.
func (t tree) getRootName(mount *mountinfo.Info) string {
	return t.family + strings.TrimSuffix(path.Join("/", t.base, getExport(mount), mount.Root), "/")
}

// getExport returns the server's directory that the source of mount names, or "".
func getExport(mount *mountinfo.Info) (export string) {
	switch mount.FSType {
	case "nfs", "nfs4":
		_, export, _ = strings.Cut(mount.Source, ":/")
	case "ceph": // MONITORS:/DIRECTORY or USER@ID.NAME=/DIRECTORY
		_, export, _ = strings.Cut(mount.Source, "/")
	case "lustre": //nolint:misspell // A name. Its source is SERVERS:/NAME/DIRECTORY.
		_, export, _ = strings.Cut(mount.Source, ":/")
		_, export, _ = strings.Cut(export, "/")
	}
	return export
}

func isNFS(mount *mountinfo.Info) bool { return mount.FSType == "nfs" || mount.FSType == "nfs4" }

func getDevice(mount *mountinfo.Info) uint64 {
	return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor))
}

// subvolumeInode is the inode number of the root of each btrfs subvolume.
const subvolumeInode = 256

// isPrivateRoot reports whether the root directory is that of a whole file system of this machine.
func (v *volume) isPrivateRoot(rootInode uint64, bootID string) bool {
	isWhole := v.mount.Root == "/" || v.mount.FSType == "btrfs" && rootInode == subvolumeInode
	return isWhole && strings.HasPrefix(v.prefix, "//"+bootID)
}

// getPathFromOtherRoot returns the spelling of the resolved filePath for a process whose private root is v.mount. It is
// empty unless such a process is evident: the caller's root is the same directory, or procfs is mounted in it.
func (v *volume) getPathFromOtherRoot(filePath, bootID string) string {
	isRoot := slices.ContainsFunc(v.mounts, func(other *mountinfo.Info) bool {
		return other.Mountpoint == "/" && getDevice(other) == getDevice(v.mount) && other.Root == v.mount.Root ||
			other.FSType == "proc" && other.Mountpoint == v.mount.Mountpoint+"/proc"
	})
	if v.mount.Mountpoint == "/" || !isRoot || !v.isPrivateRoot(subvolumeInode, bootID) {
		return ""
	}
	return filePath[len(v.mount.Mountpoint):]
}

// getPathName returns the name of the resolved filePath in one of the volume's trees.
func (v *volume) getPathName(names tree, filePath string) string {
	name := names.getRootName(v.mount) + strings.TrimSuffix(path.Join("/", filePath[len(v.mount.Mountpoint):]), "/")
	if name == names.family {
		return name + "/"
	}
	return name
}

// findVisiblePath is the inverse of getPathName. isFound is false if none of the caller's mounts shows that path.
func (v *volume) findVisiblePath(names tree, name string) (filePath string, isFound bool) {
	for _, mount := range v.mounts {
		pathInMount, isInside := strings.CutPrefix(name+"/", names.getRootName(mount)+"/")
		filePath = path.Join(mount.Mountpoint, pathInMount)
		if isInside && getDevice(mount) == getDevice(v.mount) && findMount(v.mounts, filePath) == mount {
			return filePath, true
		}
	}
	return "", false
}

var (
	readBootID       = sync.OnceValues(procfs.ReadBootID)
	isBootIDReplaced = sync.OnceValue(procfs.IsBootIDReplaced)
)

// getBootID returns the boot ID of the machine. A container that has its own must ask client, which may be nil.
func getBootID(ctx context.Context, client *loftlock.Client) (string, error) {
	if client != nil && isBootIDReplaced() {
		status, err := client.GetNodeStatus(ctx)
		if err != nil {
			return "", err
		}
		if status.Process != nil && status.Process.BootID != "" {
			return status.Process.BootID, nil
		}
	}
	return readBootID()
}

// findVolume identifies the file system on device, which contains the resolved filePath.
func findVolume(device uint64, filePath, lockspace, bootID string) (found volume, err error) {
	found = volume{lockspace: lockspace, prefix: fmt.Sprintf("//%s-%d/", bootID, device)}
	mounts, err := readMounts(nil)
	if err != nil {
		return found, err
	}
	// A btrfs subvolume, or a file of an overlay, has a device that no mount has.
	mountsOfDevice := slices.DeleteFunc(slices.Clone(mounts), func(mount *mountinfo.Info) bool { return getDevice(mount) != device })
	mount := cmp.Or(findMount(mountsOfDevice, filePath), findMount(mounts, filePath))
	if mount == nil { // A chroot hides the mount that contains it.
		return found, errors.New("the root of this chroot is not a mount point (bind-mount it on itself first)")
	}
	found.mount, found.mounts = mount, mounts
	switch family, _, _ := strings.Cut(mount.FSType, "."); {
	case mount.FSType == mountType:
		return found, found.identifyLoftlockMount()
	case isNFS(mount):
		found.prefix, err = readNFSPrefix(mount)
		found.isNFS3, found.isCached = family == "nfs", true
	case slices.Contains(clusterFileSystems, family):
		var stat unix.Statfs_t
		err = os.NewSyscallError("statfs", unix.Statfs(mount.Mountpoint, &stat))
		found.prefix, found.isCached = fmt.Sprintf("//%s-%x/", family, uint32(stat.Fsid.Val[0])), true
	default:
		if found.isCached = slices.Contains(proxyFileSystems, family); found.isCached {
			found.proxyName = getProxyName(mount, filePath)
		}
		found.trees = []tree{{family: fmt.Sprintf("//%s-%d/path", bootID, getDevice(mount))}}
		return found, nil
	}
	found.trees = []tree{{family: found.prefix + "path"}}
	return found, err
}

func getProxyFamily(mount *mountinfo.Info) string { return "//" + mount.FSType + "/path" }

func getProxyName(mount *mountinfo.Info, filePath string) string {
	return getProxyFamily(mount) + strings.TrimSuffix(path.Join("/", mount.Source, mount.Root, filePath[len(mount.Mountpoint):]), "/")
}

// readMounts is mountinfo.GetMounts, but the Root of each Loftlock mount starts at its source.
func readMounts(filter mountinfo.FilterFunc) ([]*mountinfo.Info, error) {
	mounts, err := mountinfo.GetMounts(filter)
	for _, mount := range mounts {
		if mount.FSType == mountType && strings.HasPrefix(mount.Root+"/", resource.MountRoot+"/") {
			mount.Root = cmp.Or(strings.TrimPrefix(mount.Root, resource.MountRoot), "/")
		}
	}
	return mounts, err
}

func containsPath(mount *mountinfo.Info, filePath string) bool {
	return strings.HasPrefix(filePath+"/", strings.TrimSuffix(mount.Mountpoint, "/")+"/")
}

// findMount returns the one of mounts that shows filePath, or nil.
func findMount(mounts []*mountinfo.Info, filePath string) (innermost *mountinfo.Info) {
	for _, mount := range mounts {
		if containsPath(mount, filePath) && (innermost == nil || len(mount.Mountpoint) >= len(innermost.Mountpoint)) {
			innermost = mount
		}
	}
	return innermost
}

func readMountAttribute(mountpoint, attribute string) (string, error) {
	buffer, length := make([]byte, loftlock.MaxNameLength), 0
	err := retryOnInterrupt(func() (err error) {
		length, err = unix.Getxattr(mountpoint, attribute, buffer)
		return err
	})
	if err != nil {
		return "", fmt.Errorf("the mount at %q does not report %s (restart it with this version): %w",
			mountpoint, attribute, err)
	}
	return string(buffer[:length]), nil
}

// selectMountSymlinks returns those of links that are on a Loftlock mount whose names a lock in lockspace uses. They may lead to v from another.
func (v *volume) selectMountSymlinks(links []symlink, lockspace string) (selected []symlink, err error) {
	owner := *v
	for _, link := range links {
		if link.device != getDevice(owner.mount) {
			index := slices.IndexFunc(v.mounts, func(mount *mountinfo.Info) bool {
				return mount.FSType == mountType && getDevice(mount) == link.device && findMount(v.mounts, mount.Mountpoint) == mount
			})
			if index < 0 {
				continue
			}
			owner = volume{mount: v.mounts[index], lockspace: lockspace}
			if err := owner.identifyLoftlockMount(); err != nil {
				return nil, err
			}
		}
		if link.lockspace = owner.lockspace; owner.loftlockMountpoint != "" {
			selected = append(selected, link)
		}
	}
	return selected, nil
}

// identifyLoftlockMount selects the names that the mount has for flock(2), unless v.lockspace asks for others.
func (v *volume) identifyLoftlockMount() error {
	attribute, err := readMountAttribute(v.mount.Mountpoint, flockAttribute)
	if err != nil {
		return err
	}
	mountLockspace, _, _ := strings.Cut(attribute, "\x00")
	if v.lockspace == "" || v.lockspace == resource.DefaultLockspace || v.lockspace == mountLockspace {
		v.lockspace, v.prefix, v.loftlockMountpoint = mountLockspace, "", v.mount.Mountpoint
	} else {
		v.prefix = "//loftlock-" + mountLockspace + "/"
	}
	sourcePath, err := readMountAttribute(v.mount.Mountpoint, sourceAttribute)
	v.trees = []tree{{family: v.prefix + "path"}, {family: v.prefix + "source/.", base: sourcePath}} // No cleaned path starts so.
	return err
}

// readNFSPrefix names mount by the server's file system ID, since a server has many names and addresses.
func readNFSPrefix(mount *mountinfo.Info) (string, error) {
	if id, isFound := nfsclient.FindVolumeID(getDevice(mount)); isFound {
		return fmt.Sprintf("//nfs-%x/", id), nil
	}
	return "", fmt.Errorf("the NFS file system at %q was mounted in another network namespace, which hides its ID",
		mount.Mountpoint)
}
