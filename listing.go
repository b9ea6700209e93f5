package loftlock

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// LockFilter selects the locks of [Client.ListLocks]. A lock must match every field that is not zero.
type LockFilter struct {
	// Node selects the clients of one member, and no other is asked.
	Node uint32
	// PID selects a process. Without Node, it matches that number on every node.
	PID int32
	// Lockspace is "default" for the default lockspace.
	Lockspace string
	Kind      *Kind
	// Directories selects the names below any of up to 16 directories, at any depth. They are
	// compared as text, without a file system call.
	Directories []string
	// WaitingOnly leaves out the holders.
	WaitingOnly bool
	// Limit is the most locks to return: 100 by default, and at most 4096.
	// Fewer are returned if their names exceed 512 KiB.
	Limit int
	// PartCount, up to 256, divides the locks into parts by their names, and PartIndex selects one. That lists more than Limit.
	PartCount, PartIndex int
	// WithBlockers also asks the master of each waiter what that waits for.
	WithBlockers bool
	// KnownDirectories serves the search for locks on hard links, which docs/paths.md describes. If it is set, a user who
	// is no operator also gets other users' locks, with digests for the components below these directories.
	KnownDirectories []string
}

// LockListing is the result of [Client.ListLocks].
type LockListing struct {
	// Locks holds the waiters and then the holders, each with the oldest first. A converting lock is both.
	Locks []ListedLock `json:"locks"`
	// OmittedCount is the number of matches that would follow Locks.
	OmittedCount int `json:"omitted_count"`
	// SilentNodes holds the members whose locks may be missing.
	SilentNodes []SilentNode `json:"silent_nodes"`
}

// ListedLock is one holder or waiter with its resource. A waiter's AgeSeconds is the time since its request.
type ListedLock struct {
	Lockspace string `json:"lockspace"`
	Name      string `json:"name"`
	Kind      Kind   `json:"kind"`
	IsWaiting bool   `json:"waiting"`
	LockEntry
	// WasReplayed repeats that of LockEntry.
	WasReplayed bool `json:"replayed,omitempty"`
	// ConcealedCount is the number of final components of Name that are digests; see [LockFilter.KnownDirectories].
	ConcealedCount int `json:"concealed_count,omitempty"`
	// Path is that of the file of a lock that is named after an inode, if its process has the file open.
	Path string `json:"path,omitempty"`
	// Blockers is nil unless the lock is a waiter, and the filter has WithBlockers.
	Blockers *Blockers `json:"blockers,omitempty"`
}

// Blockers is what a request waits for.
type Blockers struct {
	// Locks holds up to 8 conflicting holders, or without one the conflicting waiters ahead, which have a Ticket.
	Locks        []LockEntry `json:"locks"`
	OmittedCount int         `json:"omitted_count,omitempty"`
	// Error says why some may be missing.
	Error string `json:"error,omitempty"`
}

// MarshalJSON adds the field name_base64 for a name that is not UTF-8, which a JSON string cannot hold.
func (l ListedLock) MarshalJSON() ([]byte, error) {
	type fields ListedLock
	encoded := struct {
		fields
		NameBytes []byte `json:"name_base64,omitempty"`
	}{fields: fields(l)}
	if !utf8.ValidString(l.Name) {
		encoded.NameBytes = []byte(l.Name)
	}
	return json.Marshal(encoded)
}

// SilentNode is a member that did not complete its part of a listing.
type SilentNode struct {
	Node  uint32 `json:"node"`
	Host  string `json:"host"`
	Error string `json:"error"`
}

// ListLocks returns the locks that the cluster's clients hold or wait for. It is no snapshot: a lock that
// is requested or released during the call may be missing. A member that is silent for 2 s is reported in
// SilentNodes, which is not an error. A user who is no operator gets only the locks of its own processes.
func (c *Client) ListLocks(ctx context.Context, filter LockFilter) (LockListing, error) {
	encoded, err := filter.toProtocol()
	if err != nil {
		return LockListing{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	var answer wire.LockListing
	request := wire.AdminRequest{Command: wire.AdminList, Node: filter.Node, Filter: encoded}
	if err := c.callAdmin(ctx, request, &answer); err != nil {
		return LockListing{}, err
	}
	listing := LockListing{Locks: []ListedLock{}, OmittedCount: answer.OmittedCount, SilentNodes: []SilentNode{}}
	for _, lock := range answer.Locks {
		converted := convertListedLock(lock)
		if filter.WithBlockers && lock.IsWaiting {
			converted.Blockers = &Blockers{Locks: []LockEntry{}, OmittedCount: lock.OmittedBlockerCount, Error: lock.BlockerError}
			for _, blocker := range lock.Blockers {
				converted.Blockers.Locks = append(converted.Blockers.Locks, convertLockEntry(blocker))
			}
		}
		listing.Locks = append(listing.Locks, converted)
	}
	for _, node := range answer.SilentNodes {
		listing.SilentNodes = append(listing.SilentNodes, SilentNode(node))
	}
	return listing, nil
}

func (f *LockFilter) toProtocol() (*wire.LockFilter, error) {
	result := &wire.LockFilter{
		PID: f.PID, Lockspace: []byte(f.Lockspace), IsWaitingOnly: f.WaitingOnly, Limit: f.Limit,
		NeedsBlockers: f.WithBlockers, PartCount: f.PartCount, PartIndex: f.PartIndex,
	}
	if f.Kind != nil {
		if !f.Kind.IsValid() {
			return nil, fmt.Errorf("unknown resource kind %d", *f.Kind)
		}
		result.Kind = new(f.Kind.toProtocol())
	}
	for index, directory := range f.Directories {
		if directory == "" {
			return nil, fmt.Errorf("the directory at index %d is empty", index)
		}
		result.Directories = append(result.Directories, []byte(strings.TrimSuffix(directory, "/")+"/"))
	}
	for _, directory := range f.KnownDirectories {
		result.KnownDirectories = append(result.KnownDirectories, []byte(strings.TrimSuffix(directory, "/")+"/"))
	}
	return result, result.Check()
}

func convertListedLock(lock *wire.ListedLock) ListedLock {
	converted := ListedLock{
		Lockspace: string(lock.Lockspace), Name: string(lock.Name), IsWaiting: lock.IsWaiting, WasReplayed: lock.WasReplayed,
		ConcealedCount: lock.ConcealedCount, Path: lock.Path,
	}
	converted.Kind, _ = ParseKind(lock.Kind.String()) // Decoding has checked it.
	converted.LockEntry = convertLockEntry(wire.LockEntry{
		Node: lock.Node, Host: lock.Host, PID: lock.PID, Command: lock.Command, Holder: lock.Holder, Mode: lock.Mode, Range: lock.Range,
		Sequence: lock.Sequence, Ticket: lock.Ticket, AgeSeconds: int64(lock.Age / time.Second), WasReplayed: lock.WasReplayed,
	})
	return converted
}

func convertLockEntry(entry wire.LockEntry) LockEntry {
	converted := LockEntry{
		Node: entry.Node, Host: entry.Host, PID: entry.PID, Command: entry.Command, User: entry.User, Labels: entry.Labels,
		Mode: decodeMode(entry.Mode), Sequence: entry.Sequence, Ticket: entry.Ticket, AgeSeconds: entry.AgeSeconds, WasReplayed: entry.WasReplayed,
		WasConverted: entry.WasConverted,
	}
	if bytes := entry.Range; bytes != nil {
		converted.Range = &EntryRange{Start: bytes.Start, Last: bytes.Last, Owner: bytes.Owner}
	}
	return converted
}
