// Package fusedev mounts FUSE file systems and transfers their messages.
//
// go-fuse decodes and dispatches the requests. Its own server is not used, because it does not expose the device and
// cannot tell whether a request that the kernel has queued is complete (journal/mount-advisory-locks.md).
package fusedev

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Opcode is the type of a request, as in linux/fuse.h.
type Opcode uint32

// The opcodes that are examined before go-fuse decodes the request.
const (
	OpcodeLookup      Opcode = 1
	OpcodeForget      Opcode = 2
	OpcodeSetAttr     Opcode = 4
	OpcodeMkdir       Opcode = 9
	OpcodeUnlink      Opcode = 10
	OpcodeRmdir       Opcode = 11
	OpcodeRename      Opcode = 12
	OpcodeRead        Opcode = 15
	OpcodeWrite       Opcode = 16
	OpcodeStatFs      Opcode = 17
	OpcodeRelease     Opcode = 18
	OpcodeGetXAttr    Opcode = 22
	OpcodeFlush       Opcode = 25
	OpcodeInit        Opcode = 26
	OpcodeSetLock     Opcode = 32
	OpcodeSetLockWait Opcode = 33
	OpcodeCreate      Opcode = 35
	OpcodeInterrupt   Opcode = 36
	OpcodeBatchForget Opcode = 42
	OpcodeFallocate   Opcode = 43
	OpcodeRename2     Opcode = 45
	OpcodeSyncFs      Opcode = 50
)

const (
	devicePath = "/dev/fuse"
	// cloneCommand is FUSE_DEV_IOC_CLONE.
	cloneCommand = 0x8004e500
	// replyHeaderBytes is the size of struct fuse_out_header.
	replyHeaderBytes = 16
	// MaxRequestBytes is the size at which the kernel splits a read or a write.
	MaxRequestBytes = 1 << 20
	// bufferBytes holds the largest request or reply with its headers.
	bufferBytes = MaxRequestBytes + 4096
)

// Device is the non-blocking descriptor of one FUSE connection.
type Device int

// MountOptions describes a mount. The kernel always checks permissions itself.
type MountOptions struct {
	// Source and Subtype appear in /proc/mounts.
	Source, Subtype string
	AllowOther      bool
}

// Open returns a device without a connection.
func Open() (Device, error) {
	descriptor, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s: %w", devicePath, err)
	}
	return Device(descriptor), nil
}

// Mount creates a connection on mountpoint. Without the privilege to mount, it runs fusermount3.
func Mount(mountpoint string, options MountOptions) (Device, error) {
	device, err := Open()
	if err != nil {
		return 0, err
	}
	if err = device.Attach(mountpoint, options); err == nil {
		return device, nil
	}
	_ = unix.Close(int(device)) // It was never used.
	if !errors.Is(err, unix.EPERM) {
		return 0, err
	}
	source := strings.NewReplacer(`\`, `\\`, `,`, `\,`).Replace(options.Source)
	return mountWithHelper(mountpoint, fmt.Sprintf("%s,fsname=%s,subtype=%s", options.formatCommon(), source, options.Subtype))
}

// Attach creates a connection for the result of Open on mountpoint. It needs the privilege to mount.
func (d Device) Attach(mountpoint string, options MountOptions) error {
	data := fmt.Sprintf("%s,fd=%d,rootmode=40000,user_id=%d,group_id=%d", options.formatCommon(), d, os.Geteuid(), os.Getegid())
	return unix.Mount(options.Source, mountpoint, "fuse."+options.Subtype, unix.MS_NOSUID|unix.MS_NODEV, data)
}

// formatCommon returns the options that mount(2) and fusermount3 share.
func (o MountOptions) formatCommon() string {
	common := fmt.Sprintf("default_permissions,max_read=%d", MaxRequestBytes)
	if o.AllowOther {
		common += ",allow_other"
	}
	return common
}

// mountWithHelper runs fusermount3, which returns the device over a socket.
func mountWithHelper(mountpoint, options string) (Device, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(sockets[0])
	helperSocket := os.NewFile(uintptr(sockets[1]), "fusermount3 socket")
	defer helperSocket.Close()
	command := exec.Command("fusermount3", "-o", options, "--", mountpoint)
	command.Env, command.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{helperSocket}
	if err := runHelper(command); err != nil {
		return 0, err
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, length, _, _, err := unix.Recvmsg(sockets[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	if err != nil {
		return 0, fmt.Errorf("receive the device from fusermount3: %w", err)
	}
	descriptors := ParseDescriptors(control[:length])
	if len(descriptors) != 1 {
		return 0, fmt.Errorf("fusermount3 returned %d descriptors: expected 1", len(descriptors))
	}
	return Device(descriptors[0]), unix.SetNonblock(descriptors[0], true)
}

// ParseDescriptors returns the descriptors in the control data of a received message.
func ParseDescriptors(control []byte) (descriptors []int) {
	messages, _ := unix.ParseSocketControlMessage(control) // The kernel has encoded it.
	for index := range messages {
		received, _ := unix.ParseUnixRights(&messages[index]) // Another type of message has none.
		descriptors = append(descriptors, received...)
	}
	return descriptors
}

func runHelper(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("fusermount3: %w: %s", err, strings.TrimSpace(string(output)))
	}
	return nil
}

// Detach unmounts mountpoint even if it has open files.
func Detach(mountpoint string) error {
	err := unix.Unmount(mountpoint, unix.MNT_DETACH)
	// systemd keeps sending SIGTERM until it finds no new process in the unit, and so can kill the helper.
	for needsHelper := errors.Is(err, unix.EPERM); needsHelper; {
		err = runHelper(exec.Command("fusermount3", "-u", "-z", "--", mountpoint))
		needsHelper = wasTerminated(err)
	}
	if err != nil {
		return fmt.Errorf("unmount %q: %w", mountpoint, err)
	}
	return nil
}

func wasTerminated(err error) bool {
	exit, hasExited := errors.AsType[*exec.ExitError](err)
	if !hasExited {
		return false
	}
	status, _ := exit.Sys().(syscall.WaitStatus)
	return status.Signal() == syscall.SIGTERM
}

// Clone returns another descriptor of the connection, which lasts until both are closed. Closing one fails the
// unanswered requests that were read from it.
func (d Device) Clone() (Device, error) {
	clone, err := Open()
	if err != nil {
		return 0, err
	}
	if err := unix.IoctlSetPointerInt(int(clone), cloneCommand, int(d)); err != nil {
		return 0, errors.Join(fmt.Errorf("clone %s: %w", devicePath, err), unix.Close(int(clone)))
	}
	return clone, nil
}

// encodeMessage returns a reply to the request unique, or a notification if unique is zero.
func encodeMessage(unique uint64, code int32, fields ...any) []byte {
	message := make([]byte, replyHeaderBytes, 64)
	for _, field := range fields {
		var err error
		if message, err = binary.Append(message, binary.NativeEndian, field); err != nil {
			panic(fmt.Sprintf("encode the FUSE field %T: %v", field, err))
		}
	}
	binary.NativeEndian.PutUint32(message, uint32(len(message)))
	binary.NativeEndian.PutUint32(message[4:], uint32(code))
	binary.NativeEndian.PutUint64(message[8:], unique)
	return message
}

// sendNotification takes go-fuse's negated notification codes. It returns ENOENT if the kernel lacks the inode.
func (d Device) sendNotification(code int32, fields ...any) error {
	_, err := unix.Write(int(d), encodeMessage(0, -code, fields...))
	return err
}

// InvalidateInode drops the attributes of nodeID, and writes and drops its pages in a range. A negative offset keeps
// the pages, and a length of zero extends to the end of the file. It waits uninterruptibly for I/O on those pages.
func (d Device) InvalidateInode(nodeID uint64, offset, length int64) error {
	return d.sendNotification(fuse.NOTIFY_INVAL_INODE, nodeID, offset, length)
}

// unreadableByte is memory from which the kernel cannot copy.
var unreadableByte = sync.OnceValues(func() ([]byte, error) {
	return unix.Mmap(-1, 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
})

// RaiseSize makes the kernel's size of nodeID at least size. It then waits uninterruptibly for I/O on the last page.
//
// Only a notification that stores data raises the size. The kernel does that first, so this one has a last byte that
// cannot be copied, and leaves the cached data as it is.
func (d Device) RaiseSize(nodeID, size uint64) error {
	data, err := unreadableByte()
	if err != nil || size == 0 {
		return err
	}
	header := encodeMessage(0, -fuse.NOTIFY_STORE_CACHE, fuse.NotifyStoreOut{Nodeid: nodeID, Offset: size - 1, Size: 1})
	binary.NativeEndian.PutUint32(header, uint32(len(header)+len(data)))
	if _, err := unix.Writev(int(d), [][]byte{header, data}); !errors.Is(err, unix.EFAULT) {
		return err
	}
	return nil
}

// InvalidateEntry drops name from the directory parentID. It waits uninterruptibly for the directory's inode lock.
func (d Device) InvalidateEntry(parentID uint64, name string) error {
	return d.sendNotification(fuse.NOTIFY_INVAL_ENTRY, parentID, uint32(len(name)), uint32(0), []byte(name+"\x00"))
}

// ExpireEntry is InvalidateEntry, but the kernel keeps the entry if its next lookup confirms it. It needs
// fuse.CAP_HAS_EXPIRE_ONLY.
func (d Device) ExpireEntry(parentID uint64, name string) error {
	const expireOnly uint32 = 1
	return d.sendNotification(fuse.NOTIFY_INVAL_ENTRY, parentID, uint32(len(name)), expireOnly, []byte(name+"\x00"))
}

// PruneInode asks the kernel to forget nodeID unless it is in use. It needs Linux 6.18.
func (d Device) PruneInode(nodeID uint64) error {
	return d.sendNotification(fuse.NOTIFY_PRUNE, fuse.NotifyPruneOut{Count: 1}, nodeID)
}
