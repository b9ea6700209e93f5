package wire

import (
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	// DefaultListedCount is the length of a listing whose filter has no limit.
	DefaultListedCount = 100
	// MaxListedCount is the highest limit of a listing.
	MaxListedCount = 4096

	// These limits keep a filter within MaxRequestFrameLength.
	maxDirectoryCount = 16
	maxDirectoryBytes = 10 << 10
)

// LockFilter selects the locks of an AdminList. A field that is zero selects all.
type LockFilter struct {
	PID       int32          `json:"pid,omitempty"`
	Lockspace []byte         `json:"lockspace,omitempty"`
	Kind      *resource.Kind `json:"kind,omitempty"`
	// Directories selects the names that start with one of its elements, each of which ends with a slash.
	Directories   [][]byte `json:"directories,omitempty"`
	IsWaitingOnly bool     `json:"waiting,omitempty"`
	Limit         int      `json:"limit,omitempty"`
	// NeedsBlockers asks the master of each waiter what it waits for.
	NeedsBlockers bool `json:"blockers,omitempty"`
	// KnownDirectories, like Directories in form, asks for other users' locks with concealed names; see Conceal.
	KnownDirectories [][]byte `json:"known_directories,omitempty"`
	// PartCount, unless it is zero, divides the names into that many parts, of which PartIndex selects one.
	PartCount int `json:"part_count,omitempty"`
	PartIndex int `json:"part_index,omitempty"`
	// ViewerID is the user who asks, or nil for an operator. The asked daemon sets it.
	ViewerID *uint32 `json:"viewer_id,omitempty"`
}

// Check returns an error if a field is outside its limits.
func (f *LockFilter) Check() error {
	directoryBytes := 0
	for _, directory := range slices.Concat(f.Directories, f.KnownDirectories) {
		if len(directory) == 0 || directory[len(directory)-1] != '/' {
			return fmt.Errorf("directory %q does not end with a slash", directory)
		}
		directoryBytes += len(directory)
	}
	switch {
	case len(f.KnownDirectories) > MaxKnownDirectoryCount || len(f.KnownDirectories) > 0 && !f.SelectsFamilies():
		return fmt.Errorf("the filter has %d known directories: expected at most %d, and only families of path names as its directories",
			len(f.KnownDirectories), MaxKnownDirectoryCount)
	case f.PartCount < 0 || f.PartCount > MaxPartCount || f.PartIndex < 0 || f.PartIndex >= max(f.PartCount, 1):
		return fmt.Errorf("the filter has part %d of %d: expected at most %d parts, counted from 0", f.PartIndex, f.PartCount, MaxPartCount)
	case f.PID < 0:
		return fmt.Errorf("pid %d is negative", f.PID)
	case f.Limit < 0 || f.Limit > MaxListedCount:
		return fmt.Errorf("limit is %d: expected 1 to %d", f.Limit, MaxListedCount)
	case len(f.Directories) > maxDirectoryCount || directoryBytes > maxDirectoryBytes:
		return fmt.Errorf("the filter has %d directories of %d bytes in all: the limits are %d and %d",
			len(f.Directories), directoryBytes, maxDirectoryCount, maxDirectoryBytes)
	}
	return resource.CheckName(len(f.Lockspace), 1)
}

// LockListing is the answer to AdminList.
type LockListing struct {
	// Locks holds the waiters and then the holders, each with the oldest first.
	Locks        []*ListedLock `json:"locks"`
	OmittedCount int           `json:"omitted_count"`
	SilentNodes  []SilentNode  `json:"silent_nodes"`
}

// ListedLock is one holder or waiter, as its own node describes it.
type ListedLock struct {
	Lockspace []byte          `json:"lockspace"`
	Name      []byte          `json:"name"`
	Kind      resource.Kind   `json:"kind"`
	Mode      resource.Mode   `json:"mode"`
	IsWaiting bool            `json:"waiting,omitempty"`
	Range     *resource.Range `json:"range,omitempty"`
	Node      uint32          `json:"node,omitempty"`
	PID       int32           `json:"pid"`
	Host      string          `json:"host,omitempty"`
	Command   string          `json:"command"`
	Sequence  uint64          `json:"sequence,omitempty"`
	Ticket    uint64          `json:"ticket,omitempty"`
	Age       time.Duration   `json:"age_nanoseconds"`
	// WasReplayed is true if an earlier daemon granted the lock. Age then counts from its replay.
	WasReplayed bool `json:"replayed,omitempty"`
	// ConcealedCount is the number of final components of Name that are digests.
	ConcealedCount int `json:"concealed_count,omitempty"`
	Holder
	// Path is that of the file of a lock that is named after an inode, if its process has that open.
	Path string `json:"path,omitempty"`
	// ConvertingSequence is the sequence number of the lock that a waiter converts, or zero.
	ConvertingSequence uint64 `json:"converting_sequence,omitempty"`
	// These are set for a waiter if the filter has NeedsBlockers. BlockerError says why some may be missing.
	Blockers            []LockEntry `json:"blockers,omitempty"`
	OmittedBlockerCount int         `json:"omitted_blocker_count,omitempty"`
	BlockerError        string      `json:"blocker_error,omitempty"`
}

// SilentNode is a member whose locks are missing from a listing.
type SilentNode struct {
	Node  uint32 `json:"node"`
	Host  string `json:"host"`
	Error string `json:"error"`
}
