package store

import (
	"bytes"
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

func readBootRecord(recordPath string) (content string, exists bool) {
	var stat unix.Stat_t
	content, err := os.Readlink(recordPath)
	return content, err == nil && unix.Lstat(recordPath, &stat) == nil && int(stat.Uid) == os.Geteuid()
}

// confirmLastWrite returns the stamp's provenance if only the change time of the database at path differs from that
// stamp, as after chown, and the record at recordPath shows that no write has followed in this boot.
func confirmLastWrite(recordPath, path string, stateChecksum uint32, origin []byte) (_ Provenance, isConfirmed bool) {
	recorded, isValid := readStamp(path)
	actual, err := newStamp(path, stateChecksum)
	actual.File.ChangeTime = recorded.File.ChangeTime
	content, hasRecord := readBootRecord(recordPath)
	return recorded.Provenance, isValid && err == nil && hasRecord && content == fmt.Sprint(recorded.File) &&
		recorded.File == actual.File && recorded.BootID == actual.BootID && bytes.Equal(origin, describeOrigin(path))
}

// checkBootRecord lowers provenance to what the record at recordPath permits for the database at path.
func checkBootRecord(recordPath, path string, provenance Provenance) Provenance {
	recorded, _ := readStamp(path)
	content, hasRecord := readBootRecord(recordPath)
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
