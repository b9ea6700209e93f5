package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

const (
	// stampSuffix turns the path of the database into that of its stamp.
	stampSuffix = ".stamp"
	// stampLength is the size to which a stamp is padded, so that it replaces the previous one without a truncation.
	stampLength = 512
	// markerSuffix turns the path of the database into that of the marker of a pendingWrite.
	markerSuffix = ".pending"
	bootIDPath   = "/proc/sys/kernel/random/boot_id"
)

// Provenance is the evidence that a State is the last one that its node
// wrote, and that the node had caught up. Higher values are stronger.
type Provenance int8

const (
	// ProvenanceCopied means that the file is not the one that the daemon last wrote.
	ProvenanceCopied Provenance = iota - 1
	// ProvenanceUnknown follows a power loss, which looks the same as the restore of a machine's snapshot.
	ProvenanceUnknown
	// ProvenanceClosed means that the daemon closed this very file before a reboot.
	// Only a block-level snapshot of the stopped node looks the same.
	ProvenanceClosed
	// ProvenanceCurrent means that the daemon wrote this very file since the last boot.
	ProvenanceCurrent
)

// fileIdentity differs for every copy of a file, because no program can set a change time.
type fileIdentity struct {
	Inode         uint64 `json:"inode"`
	ChangeTime    int64  `json:"change_time"`
	StateChecksum uint32 `json:"state_checksum"`
}

// stamp describes the database as the daemon left it. Its loss only lowers the provenance.
type stamp struct {
	File       fileIdentity `json:"file"`
	BootID     string       `json:"boot_id"`
	Provenance Provenance   `json:"provenance"`
	IsClosed   bool         `json:"closed"`
	// HasBootRecord is false in the stamp of an earlier release.
	HasBootRecord bool `json:"boot_record,omitempty"`
	// Pending is set while the database is being written.
	Pending *pendingWrite `json:"pending,omitempty"`
}

// pendingWrite distinguishes a crash during a write from the restore of a copy. The change time that the write
// leaves is not known in advance, so a marker file stands in for the database.
type pendingWrite struct {
	// Marker identifies that file, and has the checksum of the new state.
	Marker     fileIdentity `json:"marker"`
	Provenance Provenance   `json:"provenance"`
}

func identifyFile(path string, stateChecksum uint32) (fileIdentity, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return fileIdentity{Inode: stat.Ino, ChangeTime: stat.Ctim.Nano(), StateChecksum: stateChecksum}, err
}

// describeOrigin returns the inode and, if the file system keeps it, the birth time of the file at path.
// Neither changes with a write, a rename or a reboot.
func describeOrigin(path string) []byte {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		stat = unix.Statx_t{}
	}
	identity, _ := identifyFile(path, 0) // The caller has the file open.
	return fmt.Appendf(nil, "%d %d.%09d", identity.Inode, stat.Btime.Sec, stat.Btime.Nsec)
}

// newStamp describes the database at path, whose state has stateChecksum, in this boot.
func newStamp(path string, stateChecksum uint32) (stamp, error) {
	bootID, readError := os.ReadFile(bootIDPath)
	identity, err := identifyFile(path, stateChecksum)
	return stamp{File: identity, BootID: string(bootID)}, errors.Join(readError, err)
}

// readStamp returns the stamp of the database at path, and false if it is missing or malformed.
func readStamp(path string) (recorded stamp, isValid bool) {
	content, err := os.ReadFile(path + stampSuffix)
	isValid = err == nil && json.Unmarshal(content, &recorded) == nil
	return recorded, isValid
}

// stateVersion identifies a state in the database.
type stateVersion struct {
	checksum   uint32
	provenance Provenance
}

// announceWrite stamps the database at path as being written from previous to next.
func announceWrite(path, bootRecordPath string, previous, next stateVersion) error {
	// An existing marker stays unchanged, since the present stamp may still refer to it.
	if _, err := os.Stat(path + markerSuffix); err != nil {
		if err := os.WriteFile(path+markerSuffix, []byte(FileName+" is being written\n"), 0o600); err != nil {
			return err
		}
	}
	announcement, err := newStamp(path+markerSuffix, next.checksum)
	if err != nil {
		return err
	}
	announcement.Pending = &pendingWrite{Marker: announcement.File, Provenance: next.provenance}
	announcement.File, announcement.Provenance = fileIdentity{StateChecksum: previous.checksum}, previous.provenance
	replaced, _ := readStamp(path)
	if err := announcement.write(path); err != nil {
		return err
	}
	writeBootRecord(bootRecordPath, announcement.Pending.Marker)
	if replaced.IsClosed { // If a power loss restored that stamp, the new database would count as a copy.
		return syncPath(path + stampSuffix)
	}
	return nil
}

// readProvenance compares the database at path with its stamp, and with origin, which the database has recorded
// about its own file. origin is empty in a database of an earlier release.
func readProvenance(path string, stateChecksum uint32, origin []byte) Provenance {
	if len(origin) > 0 && !bytes.Equal(origin, describeOrigin(path)) {
		return ProvenanceCopied
	}
	recorded, isValid := readStamp(path)
	actual, err := newStamp(path, stateChecksum)
	if !isValid || err != nil {
		return ProvenanceUnknown
	}
	isSameBoot := recorded.BootID == actual.BootID
	switch {
	case recorded.File == actual.File && isSameBoot:
		return recorded.Provenance
	case recorded.File == actual.File && recorded.IsClosed:
		return min(recorded.Provenance, ProvenanceClosed)
	case isSameBoot && recorded.Pending != nil:
		return recorded.classifyInterruptedWrite(path, stateChecksum)
	case isSameBoot || recorded.IsClosed || recorded.File != actual.File && isInThisBoot(actual.File.ChangeTime):
		return ProvenanceCopied
	}
	return min(recorded.Provenance, ProvenanceUnknown) // The last stamp may not have reached the disk.
}

// classifyInterruptedWrite returns the provenance of the state with stateChecksum, which s.Pending may have replaced.
func (s stamp) classifyInterruptedWrite(path string, stateChecksum uint32) Provenance {
	marker, err := identifyFile(path+markerSuffix, s.Pending.Marker.StateChecksum)
	switch {
	case err != nil || marker != s.Pending.Marker:
	case stateChecksum == marker.StateChecksum:
		return s.Pending.Provenance
	case stateChecksum == s.File.StateChecksum:
		return s.Provenance
	}
	return ProvenanceCopied
}

func isInThisBoot(changeTime int64) bool {
	age := time.Since(time.Unix(0, changeTime))
	return age >= 0 && age < boottime.Now()
}

// write stores the stamp of the database at path, with one system call so that a kill cannot leave half of it.
// Only a closed one, and the one that replaces it, need to outlive the page cache. The caller syncs the latter.
func (s stamp) write(path string) error {
	file, err := os.OpenFile(path+stampSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%-*s", stampLength, codec.EncodeJSON(s))
	if s.IsClosed { // bbolt's fdatasync does not cover the change time.
		err = errors.Join(err, syncPath(path), file.Sync())
	}
	return errors.Join(err, file.Close())
}

// MarkAsCopy records that the database in dataDirectory is older than one that has been used in its place.
// No File may be open there.
func MarkAsCopy(dataDirectory string) error {
	path := filepath.Join(dataDirectory, FileName)
	if err := (stamp{Provenance: ProvenanceCopied}).write(path); err != nil {
		return err
	}
	return syncPath(path + stampSuffix)
}
