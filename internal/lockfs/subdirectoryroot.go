package lockfs

import (
	"errors"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// Linux creates a FUSE root inode before it learns that the server has access control lists, and never caches that
// inode's list. So each path walk of a user other than its owner would send a request. A mount for several users therefore
// serves the source as a subdirectory of the FUSE root, and mounts only that (journal/mount-speed.md).

const (
	// stagingMountpoint has the FUSE root in a temporary mount namespace. Any directory that exists would do.
	stagingMountpoint = "/proc"
	// stagingPollInterval bounds the time in which the server notices the end of the staging.
	stagingPollInterval = time.Millisecond
)

// subdirectoryRoot serves the FUSE root until its subdirectory is mounted, after which no path reaches it.
type subdirectoryRoot struct {
	fuse.RawFileSystem // answers ENOSYS
	// nodeID and inode are those of the subdirectory.
	nodeID, inode uint64
	stackDepth    int
	// initRequest is set once the subdirectory is mounted. The mount's own server must replay it.
	initRequest fusedev.Request
}

// GetAttr implements fuse.RawFileSystem.
func (*subdirectoryRoot) GetAttr(_ <-chan struct{}, _ *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Attr = fuse.Attr{Mode: unix.S_IFDIR | unix.S_IXUSR, Nlink: 1}
	return fuse.OK
}

// GetXAttr implements fuse.RawFileSystem. ENOSYS would disable the extended attributes of the whole connection.
func (*subdirectoryRoot) GetXAttr(<-chan struct{}, *fuse.InHeader, string, []byte) (uint32, fuse.Status) {
	return 0, fuse.ENODATA
}

// Lookup implements fuse.RawFileSystem. Like a FUSE root, the subdirectory starts with mode 0 and expired attributes.
func (r *subdirectoryRoot) Lookup(_ <-chan struct{}, _ *fuse.InHeader, _ string, out *fuse.EntryOut) fuse.Status {
	out.NodeId, out.Attr = r.nodeID, fuse.Attr{Ino: r.inode, Mode: unix.S_IFDIR, Nlink: 1}
	out.SetEntryTimeout(connectTimeout)
	return fuse.OK
}

// mount is fusedev.Mount for the subdirectory. It needs root, and changes nothing if it fails.
func (r *subdirectoryRoot) mount(mountpoint string, options fusedev.MountOptions) (device fusedev.Device, err error) {
	if device, err = fusedev.Open(); err != nil {
		return 0, err
	}
	tree, finished := noDescriptor, make(chan error)
	go runOnPrivateThread(func() {
		var err error
		tree, err = r.cloneSubdirectory(device, options)
		finished <- err
	})
	if err = <-finished; err == nil {
		err = unix.MoveMount(tree, "", unix.AT_FDCWD, mountpoint, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS)
	}
	if err != nil {
		closeDescriptor(int(device))
		r.initRequest = nil
	}
	closeDescriptor(tree)
	return device, err
}

// cloneSubdirectory returns a detached mount of the subdirectory, or noDescriptor. It changes the thread's mount namespace.
func (r *subdirectoryRoot) cloneSubdirectory(device fusedev.Device, options fusedev.MountOptions) (tree int, err error) {
	if err = enterPrivateMountNamespace(); err == nil {
		err = device.Attach(stagingMountpoint, options)
	}
	if err != nil {
		return noDescriptor, err
	}
	defer r.startServing(device)()
	tree, err = unix.OpenTree(unix.AT_FDCWD, stagingMountpoint+resource.MountRoot, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	return tree, errors.Join(err, fusedev.Detach(stagingMountpoint))
}

// startServing answers the requests of device until stop is called.
func (r *subdirectoryRoot) startServing(device fusedev.Device) (stop func()) {
	mustStop := make(chan struct{})
	go func() {
		protocol, input, output := newProtocolServer(r, r.stackDepth), make([]byte, 2*fusedev.MaxRequestBytes), make([]byte, pageBytes)
		for {
			select {
			case <-mustStop:
				return
			default:
			}
			length, err := unix.Read(int(device), input)
			if err != nil { // An error other than EAGAIN also fails the lookup.
				_, _ = unix.Poll([]unix.PollFd{{Fd: int32(device), Events: unix.POLLIN}}, int(stagingPollInterval.Milliseconds()))
				continue
			}
			if r.initRequest == nil {
				r.initRequest = slices.Clone(input[:length])
			}
			if request := fusedev.Request(input[:length]); request.GetOpcode() == fusedev.OpcodeSyncFs {
				_, _ = unix.Write(int(device), request.EncodeFailure(0)) // After ENOSYS the kernel would send no other.
				continue
			}
			length, _ = protocol.HandleRequest([][]byte{input[:length]}, [][]byte{output}) // The reply has the status.
			_, _ = unix.Write(int(device), output[:length])                                // It fails if the connection has ended.
		}
	}()
	return func() { mustStop <- struct{}{} }
}

// changeRootID precedes the first request.
func (fs *fileSystem) changeRootID(nodeID uint64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	delete(fs.nodes.byID, fs.root.id)
	fs.root.id, fs.nodes.byID[nodeID] = nodeID, fs.root
}
