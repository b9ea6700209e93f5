package store

import (
	"encoding/json"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
)

const (
	// stampSuffix turns the path of the database into that of its stamp.
	stampSuffix = ".stamp"
	bootIDPath  = "/proc/sys/kernel/random/boot_id"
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
}

// newStamp describes the database at path, whose state has stateChecksum, in this boot.
func newStamp(path string, stateChecksum uint32) (stamp, error) {
	var stat unix.Stat_t
	bootID, err := os.ReadFile(bootIDPath)
	if err := errors.Join(err, unix.Stat(path, &stat)); err != nil {
		return stamp{}, err
	}
	identity := fileIdentity{Inode: stat.Ino, ChangeTime: stat.Ctim.Nano(), StateChecksum: stateChecksum}
	return stamp{File: identity, BootID: string(bootID)}, nil
}

// readProvenance compares the database at path with its stamp.
func readProvenance(path string, stateChecksum uint32) Provenance {
	var recorded stamp
	content, readError := os.ReadFile(path + stampSuffix)
	actual, err := newStamp(path, stateChecksum)
	if errors.Join(readError, err, json.Unmarshal(content, &recorded)) != nil {
		return ProvenanceUnknown
	}
	isSameBoot := recorded.BootID == actual.BootID
	switch {
	case !isSameBoot && !recorded.IsClosed: // The last stamp may not have reached the disk.
		return min(recorded.Provenance, ProvenanceUnknown)
	case recorded.File != actual.File:
		return classifyChange(path, recorded.File, actual.File)
	case !isSameBoot:
		return min(recorded.Provenance, ProvenanceClosed)
	}
	return recorded.Provenance
}

// write stores the stamp of the database at path. Only a closed one needs to outlive the page cache.
func (s stamp) write(path string) error {
	if err := os.WriteFile(path+stampSuffix, codec.EncodeJSON(s), 0o600); err != nil || !s.IsClosed {
		return err
	}
	// bbolt's fdatasync does not cover the change time.
	return errors.Join(syncPath(path), syncPath(path+stampSuffix))
}
