package nfsclient

import (
	"fmt"
	"math"
	"math/bits"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// volumeFiles list the NFS file systems that were mounted in this network namespace, and in that of init.
var volumeFiles = []string{"/proc/self/net/nfsfs/volumes", "/proc/1/net/nfsfs/volumes"}

// FindVolumeID returns the server's ID of the NFS file system on device. It does not find one that was mounted in
// another network namespace.
func FindVolumeID(device uint64) (id uint64, isFound bool) {
	for _, volumeFile := range volumeFiles {
		content, _ := os.ReadFile(volumeFile)
		for line := range strings.Lines(string(content)) {
			var version, server, port string
			var deviceMajor, deviceMinor uint32
			var major, minor uint64
			_, err := fmt.Sscanf(line, "%s %s %s %d:%d %x:%x",
				&version, &server, &port, &deviceMajor, &deviceMinor, &major, &minor)
			if err == nil && unix.Mkdev(deviceMajor, deviceMinor) == device {
				return foldVolumeID(major, minor), true
			}
		}
	}
	return 0, false
}

// foldVolumeID converts the two numbers of NFS 4 to the one that a Linux server reports in NFS 3.
func foldVolumeID(major, minor uint64) uint64 {
	switch {
	case minor == 0:
		return major
	case major|minor <= math.MaxUint32:
		return unix.Mkdev(uint32(major), uint32(minor))
	}
	return bits.ReverseBytes64(major ^ minor) // the halves of a UUID
}
