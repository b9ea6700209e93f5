package report

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock"
)

// KindDump is the dump of one kind of a name.
type KindDump struct {
	Kind fmt.Stringer
	loftlock.LockDump
}

// FormatLocks lists the holders and waiters in dumps, which has at least one element.
func FormatLocks(lockspace, name string, dumps []KindDump) string {
	master := "no master"
	entries := newTable("KIND", "STATE", "MODE", ">NODE", "HOST", ">PID", ">SEQUENCE", ">AGE", "COMMAND", "USER", "LABELS")
	omittedCount := 0
	var demotedNode uint32
	for _, dump := range dumps {
		if dump.MasterNode != 0 {
			if master = fmt.Sprintf("master node %d", dump.MasterNode); dump.Pinned {
				master += " (pinned)"
			}
		}
		for _, holder := range dump.Granted {
			state := "granted"
			if blocksWaiter(holder, dump.Waiting) {
				state = "granted, blocking"
			}
			addLockRow(entries, dump.Kind, state, holder)
		}
		for index, waiter := range dump.Waiting {
			addLockRow(entries, dump.Kind, fmt.Sprintf("waiting #%d", index+1), waiter)
		}
		omittedCount += dump.OmittedCount
		demotedNode = max(demotedNode, dump.DemotedNode)
	}
	lines := []string{fmt.Sprintf("%s in lockspace %s: %s", Escape(name), Escape(lockspace), master)}
	if demotedNode != 0 {
		lines = append(lines, fmt.Sprintf("node %d is demoted: its part of the locks is unknown, and requests may wait until it answers or is fenced", demotedNode))
	}
	if len(entries.rows) == 1 && demotedNode == 0 {
		return joinLines(append(lines, "no holders and no waiters"))
	}
	entries.removeEmptyColumns("USER", "LABELS")
	lines = append(lines, entries.formatLines()...)
	if omittedCount > 0 {
		lines = append(lines, fmt.Sprintf("and %s more", formatCount(omittedCount)))
	}
	return joinLines(lines)
}

// blocksWaiter reports whether holder conflicts with a waiter of another process.
func blocksWaiter(holder loftlock.LockEntry, waiters []loftlock.LockEntry) bool {
	for _, waiter := range waiters {
		overlaps := holder.Range == nil && waiter.Range == nil ||
			holder.Range != nil && waiter.Range != nil && holder.Range.Bytes().Overlaps(waiter.Range.Bytes())
		isOtherProcess := holder.Node != waiter.Node || holder.PID != waiter.PID
		if overlaps && isOtherProcess && holder.Mode.ConflictsWith(waiter.Mode) {
			return true
		}
	}
	return false
}

// formatMode returns the mode of entry, with its range if it has one.
func formatMode(entry loftlock.LockEntry) string {
	if entry.Range != nil {
		return fmt.Sprintf("%v[%v]", entry.Mode, entry.Range.Bytes())
	}
	return entry.Mode.String()
}

// formatAge marks an age that counts from a restart of the holder's daemon as a lower bound.
func formatAge(entry loftlock.LockEntry) string {
	if entry.WasReplayed {
		return ">" + formatSeconds(entry.AgeSeconds)
	}
	return formatSeconds(entry.AgeSeconds)
}

func addLockRow(entries *table, kind fmt.Stringer, state string, entry loftlock.LockEntry) {
	var age string
	if entry.Sequence != 0 { // Only a holder whose node has answered has an age.
		age = formatAge(entry)
	}
	entries.addRow(kind.String(), state, formatMode(entry), formatIdentifier(entry.Node), entry.Host,
		formatIdentifier(entry.PID), formatIdentifier(entry.Sequence), age, entry.Command, entry.User, entry.Labels.String())
}

// FormatBlocker completes the sentence "the lock is" for a holder, or for a waiter that is ahead.
func FormatBlocker(entry loftlock.LockEntry) string {
	text := "held"
	if entry.Ticket != 0 {
		text = "awaited"
	}
	text += " in " + formatMode(entry) + " by "
	if entry.User != "" {
		text += Escape(entry.User) + ", "
	}
	if entry.PID != 0 {
		text += fmt.Sprintf("process %d (%s) on ", entry.PID, Escape(entry.Command))
	}
	text += fmt.Sprintf("node %d (%s)", entry.Node, Escape(entry.Host))
	if entry.Sequence != 0 {
		text += " for " + formatAge(entry)
	}
	if entry.Labels != "" {
		text += ", with " + Escape(entry.Labels.String())
	}
	return text
}
