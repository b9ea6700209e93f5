// Package store holds what the roles of one node share: the group records, and the account of its lock memory.
package store

import "github.com/lofthouse-pictures/loftlock/internal/engine/locktable"

// The tags of all records outside the lock table. They share one arena, so they are numbered here.
const (
	TagGroup = locktable.FirstUserTag + iota

	// The requester's records.

	TagLocation
	TagBinding
	TagOwner
	TagLock
	TagLeaf
	TagValueCopy
	TagBackup
	TagBackupValue
	TagRange
	TagRequest
	TagRequestDetail
	TagFailure
	TagMember

	// The master's records.

	TagCopy

	// The directory's records.

	TagEntry
	TagUsers
)
