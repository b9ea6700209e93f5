package store

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A mount or a rename can bring back an old data directory whose stamp is intact. So each write also leaves a boot
// record, in a file system that no restore touches and each reboot clears. It is a symbolic link, which needs no page.

const bootRecordDirectory = "/dev/shm"

// getBootRecordPath returns the path of the boot record for the database at path, which holds stored.
func getBootRecordPath(path string, stored *State) string {
	absolute, _ := filepath.Abs(path) // Without it, the cluster and the node still name the record.
	key := sha256.Sum256(fmt.Appendf(nil, "%s %d %s", stored.ClusterID, stored.Node, absolute))
	return fmt.Sprintf("%s/loftlock-%x", bootRecordDirectory, key[:16])
}

// writeBootRecord leaves no record if it fails.
func writeBootRecord(recordPath string, written fileIdentity) {
	_ = os.Remove(recordPath)
	_ = os.Symlink(fmt.Sprint(written), recordPath)
}

// checkBootRecord lowers provenance to what the record at recordPath permits for the database at path.
func checkBootRecord(recordPath, path string, provenance Provenance) Provenance {
	recorded, _ := readStamp(path)
	var stat unix.Stat_t
	content, err := os.Readlink(recordPath)
	hasRecord := err == nil && unix.Lstat(recordPath, &stat) == nil && int(stat.Uid) == os.Geteuid()
	switch {
	case recorded.Pending != nil && (!hasRecord || content != fmt.Sprint(recorded.Pending.Marker)):
		return min(provenance, ProvenanceUnknown) // A kill between the stamp and the record leaves the same.
	case recorded.Pending != nil || !recorded.HasBootRecord || provenance != ProvenanceCurrent:
	case !hasRecord:
		return ProvenanceClosed
	case content != fmt.Sprint(recorded.File):
		return ProvenanceCopied
	}
	return provenance
}
