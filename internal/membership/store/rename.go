package store

import (
	"cmp"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// DetectRename lowers the provenance of the database in dataDirectory to ProvenanceUnknown if a component of that path
// may have been renamed since the last write: another directory may have been in use meanwhile, and a rename changes
// none of the files. No File may be open there. Call it before creating a file in the path, which hides a rename.
func DetectRename(dataDirectory string) error {
	path := filepath.Join(dataDirectory, FileName)
	recorded, isValid := readStamp(path)
	if !isValid || recorded.Provenance <= ProvenanceUnknown {
		return nil
	}
	absolute, err := filepath.Abs(dataDirectory)
	if err != nil {
		return err
	}
	resolved, err := filepath.EvalSymlinks(absolute)
	if err != nil {
		return err
	}
	pending := cmp.Or(recorded.Pending, &pendingWrite{})
	writeTime := max(recorded.File.ChangeTime, pending.Marker.ChangeTime)
	if !hasRenamedComponent(absolute, writeTime) && !hasRenamedComponent(resolved, writeTime) {
		return nil
	}
	recorded.Provenance, pending.Provenance = ProvenanceUnknown, min(pending.Provenance, ProvenanceUnknown)
	return recorded.write(path)
}

// hasRenamedComponent reports whether a component of the absolute path got its name at or after minUnixNano. A rename
// sets a directory's change time but not its modification time, and sets the modification time of its parent.
func hasRenamedComponent(path string, minUnixNano int64) bool {
	for ; path != "/"; path = filepath.Dir(path) {
		var entry, parent unix.Stat_t
		if unix.Lstat(path, &entry) != nil || unix.Stat(filepath.Dir(path), &parent) != nil || entry.Dev != parent.Dev {
			return false // The directories above a mountpoint can be new at each start, as in a container.
		}
		isLink := entry.Mode&unix.S_IFMT == unix.S_IFLNK
		if min(entry.Ctim.Nano(), parent.Mtim.Nano()) >= minUnixNano && (isLink || entry.Ctim != entry.Mtim) {
			return true
		}
	}
	return false
}
