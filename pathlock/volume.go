package pathlock

import (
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
)

// mountType is the file system type of a Loftlock mount.
const mountType = "fuse.loftlock"

// The extended attributes of a Loftlock mount.
const (
	// flockAttribute is the lockspace of the flock(2) locks, a zero byte and a name.
	flockAttribute = "system.loftlock.flock"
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
	// sharedName names the path without its mount point. It is empty on a local file system.
	sharedName string
	// mountpointName is the sharedName of mountpoint, without a final slash. Both are empty unless prefix is the same on
	// all machines.
	mountpoint, mountpointName string
	isNFS3                     bool
	// isCached is true if this machine's caches can be stale after another's write.
	isCached bool
	// loftlockMountpoint is set if the names are shared with flock(2) on that mount.
	loftlockMountpoint string
}

var getBootID = sync.OnceValues(func() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content)), err
})

// findVolume identifies the file system on device, which contains the resolved filePath.
func findVolume(device uint64, filePath, lockspace string) (volume, error) {
	bootID, err := getBootID()
	local := volume{lockspace: lockspace, prefix: fmt.Sprintf("//%s-%d/", bootID, device)}
	if err != nil {
		return local, err
	}
	mount, err := findMount(device, filePath)
	if mount == nil { // A btrfs subvolume, or a file of an overlay, has a device of its own.
		return local, err
	}
	root, pathInMount := mount.Root, strings.TrimPrefix(filePath, mount.Mountpoint)
	shared := volume{lockspace: lockspace, isCached: true}
	switch family, _, _ := strings.Cut(mount.FSType, "."); {
	case mount.FSType == mountType:
		shared, err = findMountVolume(mount.Mountpoint, lockspace)
	case family == "nfs" || family == "nfs4":
		_, export, _ := strings.Cut(mount.Source, ":/")
		root = path.Join("/", export, root)
		shared.prefix, err = readNFSPrefix(mount)
		shared.isNFS3 = family == "nfs"
	case slices.Contains(clusterFileSystems, family):
		var stat unix.Statfs_t
		err = os.NewSyscallError("statfs", unix.Statfs(mount.Mountpoint, &stat))
		shared.prefix = fmt.Sprintf("//%s-%x/", family, uint32(stat.Fsid.Val[0]))
	case slices.Contains(proxyFileSystems, family):
		shared.prefix = local.prefix
		shared.sharedName = "//" + mount.FSType + path.Join("/path", mount.Source, root, pathInMount)
		return shared, nil
	default:
		return local, nil
	}
	shared.sharedName = shared.prefix + "path" + path.Join(root, pathInMount)
	shared.mountpoint, shared.mountpointName = mount.Mountpoint, shared.prefix+path.Join("path", root)
	return shared, err
}

func containsPath(mount *mountinfo.Info, filePath string) bool {
	return strings.HasPrefix(filePath+"/", strings.TrimSuffix(mount.Mountpoint, "/")+"/")
}

// findMount returns the innermost mount of device that contains filePath, or nil.
func findMount(device uint64, filePath string) (innermost *mountinfo.Info, err error) {
	mounts, err := mountinfo.GetMounts(nil)
	for _, mount := range mounts {
		if containsPath(mount, filePath) && unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == device &&
			(innermost == nil || len(mount.Mountpoint) >= len(innermost.Mountpoint)) {
			innermost = mount
		}
	}
	return innermost, err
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

// findMountVolume uses the names that the Loftlock mount has for flock(2), unless lockspace asks for others.
func findMountVolume(mountpoint, lockspace string) (volume, error) {
	attribute, err := readMountAttribute(mountpoint, flockAttribute)
	mountLockspace, _, _ := strings.Cut(attribute, "\x00")
	if lockspace == "" || lockspace == resource.DefaultLockspace || lockspace == mountLockspace {
		return volume{lockspace: mountLockspace, loftlockMountpoint: mountpoint}, err
	}
	return volume{lockspace: lockspace, prefix: "//loftlock-" + mountLockspace + "/"}, err
}

// readNFSPrefix names mount by the server's file system ID, since a server has many names and addresses.
func readNFSPrefix(mount *mountinfo.Info) (string, error) {
	if id, isFound := nfsclient.FindVolumeID(unix.Mkdev(uint32(mount.Major), uint32(mount.Minor))); isFound {
		return fmt.Sprintf("//nfs-%x/", id), nil
	}
	return "", fmt.Errorf("the NFS file system at %q was mounted in another network namespace, which hides its ID",
		mount.Mountpoint)
}
