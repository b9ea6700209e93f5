package resource

import (
	"fmt"
	"hash/crc32"
)

// FormatLeafChecksum returns the suffix of the extended attribute that passes the barrier of a directory's entry; see docs/mount.md.
func FormatLeafChecksum(leaf string) string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(leaf)))
}
