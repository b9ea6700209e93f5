package daemon

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
)

// Every user of the socket can open a mount's link, and chooses the descriptors that it sends. The daemon writes to
// some of them with its own privileges, and even the close of an arbitrary file could block its loop.

// descriptorType is a type of file that a message may carry. isMatch sends no request to a file system.
type descriptorType struct {
	description string
	isMatch     func(descriptor int) bool
}

var (
	unixSocketType = descriptorType{"a Unix socket", func(descriptor int) bool {
		domain, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DOMAIN)
		return err == nil && domain == unix.AF_UNIX
	}}
	memoryFileType = descriptorType{"a memory file", func(descriptor int) bool {
		_, err := unix.FcntlInt(uintptr(descriptor), unix.F_GET_SEALS, 0)
		return err == nil
	}}
	pathDescriptorType = descriptorType{"an O_PATH descriptor", func(descriptor int) bool {
		flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
		return err == nil && flags&unix.O_PATH != 0
	}}
	pipeType = descriptorType{"a pipe", func(descriptor int) bool {
		_, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETPIPE_SZ, 0)
		return err == nil
	}}
	fuseDeviceType = descriptorType{"the FUSE device", func(descriptor int) bool {
		const fuseMajor, fuseMinor = 10, 229
		var stat unix.Statx_t
		err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &stat)
		return err == nil && stat.Mode&unix.S_IFMT == unix.S_IFCHR && stat.Rdev_major == fuseMajor && stat.Rdev_minor == fuseMinor
	}}
)

// checkDescriptorTypes runs outside the loop, before message is handled. The handler detects missing descriptors.
func checkDescriptorTypes(message *mountlink.Message, descriptors []int) error {
	var expected []descriptorType
	switch {
	case message.Session != nil:
		expected = []descriptorType{unixSocketType}
	case message.Source != nil && (message.Device != nil || message.HasSuccessor), message.Device != nil && message.HasSuccessor:
		return errUnknownMessage
	case message.Source != nil:
		expected = []descriptorType{memoryFileType, pathDescriptorType}
	case message.Device != nil:
		expected = []descriptorType{fuseDeviceType, memoryFileType, pipeType}
	case message.HasSuccessor:
		expected = []descriptorType{unixSocketType, fuseDeviceType, memoryFileType, pipeType}
	}
	for index := range min(len(expected), len(descriptors)) {
		if !expected[index].isMatch(descriptors[index]) {
			return fmt.Errorf("descriptor %d of a message is not %s", index, expected[index].description)
		}
	}
	return nil
}

// checkSessionPeer refuses a socket that the mount's process has not created. The peer's credentials decide whether a
// client is an operator and which process a fence kills, and the mount could send any connection that it has.
func (m *mount) checkSessionPeer(descriptor int) error {
	peer, err := unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err == nil && (peer.Pid != m.pid || peer.Uid != m.userID) {
		return fmt.Errorf("the peer of a session's socket is process %d of user %d: expected process %d of user %d",
			peer.Pid, peer.Uid, m.pid, m.userID)
	}
	return err
}
