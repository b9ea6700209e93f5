// Package names decides how a mount locks the entries of a directory.
//
// A node normally holds a directory's lock in PR to read its entries and in EX to change them, so that the kernel can cache
// the directory. That lock would move for each call if several nodes use the directory while it changes. Such a directory is
// shared: readers take CR and writers CW, which do not conflict, and the source orders their calls
// (journal/mount-shared-directories.md).
package names

import (
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// SharingTimeout is how long after its last change a directory stays shared.
const SharingTimeout = 250 * time.Millisecond

// Access is a kind of use of a directory.
type Access uint8

// The kinds of access.
const (
	// Read is a lookup, a listing or a request for attributes.
	Read Access = iota
	// Change creates a file or directory, or renames or removes a file.
	Change
)

// IsShared reports whether other nodes may change a directory during an access in mode.
func IsShared(mode loftlock.Mode) bool { return mode == loftlock.CR || mode == loftlock.CW }

// ExclusiveMode returns the mode in which no other node can change the directory.
func (a Access) ExclusiveMode() loftlock.Mode {
	if a == Change {
		return loftlock.EX
	}
	return loftlock.PR
}

// SelectMode returns the mode for an access to a directory whose lock has had a conflict, and is now held in heldMode. It
// calls readChangeAge, which returns the time since the directory's last change, only if heldMode does not decide.
//
// mustRelease says that a conversion would give PW, which conflicts with the PR and the CW of all other nodes.
func (a Access) SelectMode(heldMode loftlock.Mode, readChangeAge func() time.Duration) (mode loftlock.Mode, mustRelease bool) {
	mode = a.ExclusiveMode()
	if heldMode.Covers(mode) {
		return mode, false
	}
	// The age is negative if the source's clock is ahead.
	if readChangeAge().Abs() < SharingTimeout {
		if mode = loftlock.CR; a == Change {
			mode = loftlock.CW
		}
	}
	return mode, heldMode != loftlock.PW && heldMode.Join(mode) == loftlock.PW
}
