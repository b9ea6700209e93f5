package report

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock"
)

// FormatListing lists locks of any resources, one in each line. A waiter's blockers follow it.
func FormatListing(listing loftlock.LockListing) string {
	if len(listing.Locks) == 0 {
		return "no matching locks\n"
	}
	entries := newTable("STATE", ">AGE", "MODE", "KIND", ">NODE", "HOST", ">PID", "COMMAND", "USER", "LABELS", "LOCKSPACE", "NAME", "PATH")
	for _, lock := range listing.Locks {
		state := "granted"
		if lock.IsWaiting {
			state = "waiting"
		}
		entries.addRow(state, formatAge(lock.LockEntry), formatMode(lock.LockEntry), lock.Kind.String(),
			formatIdentifier(lock.Node), lock.Host, formatIdentifier(lock.PID), lock.Command, lock.User, lock.Labels.String(),
			lock.Lockspace, lock.Name, lock.Path)
	}
	entries.removeEmptyColumns("USER", "LABELS", "PATH")
	rows := entries.formatLines()
	lines := []string{rows[0]}
	for index, lock := range listing.Locks {
		lines = append(append(lines, rows[index+1]), formatBlockers(lock.Blockers)...)
	}
	if listing.OmittedCount > 0 {
		lines = append(lines, fmt.Sprintf("and %s more", formatCount(listing.OmittedCount)))
	}
	return joinLines(lines)
}

func formatBlockers(blockers *loftlock.Blockers) (lines []string) {
	if blockers == nil {
		return nil
	}
	for _, blocker := range blockers.Locks {
		lines = append(lines, "  "+FormatBlocker(blocker))
	}
	if blockers.OmittedCount > 0 {
		lines = append(lines, fmt.Sprintf("  and %s more", formatCount(blockers.OmittedCount)))
	}
	if blockers.Error != "" {
		lines = append(lines, "  blockers may be missing: "+Escape(blockers.Error))
	} else if len(lines) == 0 {
		lines = append(lines, "  no known holder: the request is about to be granted, or waits for a recovery or a fence that `loftlock status` shows")
	}
	return lines
}
