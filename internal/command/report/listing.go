package report

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock"
)

// FormatListing lists locks of any resources, one in each line.
func FormatListing(listing loftlock.LockListing) string {
	if len(listing.Locks) == 0 {
		return "no matching locks\n"
	}
	entries := newTable("STATE", ">AGE", "MODE", "KIND", ">NODE", "HOST", ">PID", "COMMAND", "LOCKSPACE", "NAME")
	for _, lock := range listing.Locks {
		state := "granted"
		if lock.IsWaiting {
			state = "waiting"
		}
		entries.addRow(state, formatAge(lock.LockEntry), formatMode(lock.LockEntry), lock.Kind.String(),
			formatIdentifier(lock.Node), lock.Host, formatIdentifier(lock.PID), lock.Command, lock.Lockspace, lock.Name)
	}
	lines := entries.formatLines()
	if listing.OmittedCount > 0 {
		lines = append(lines, fmt.Sprintf("and %s more", formatCount(listing.OmittedCount)))
	}
	return joinLines(lines)
}
