package lockrun

import (
	"context"
	"os"
	"slices"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// isSharedWithAncestor reports whether an enclosing run holds the lock in a compatible mode that covers the
// requested one. Every waiter ahead of this request then waits for that run, which waits for this one.
func isSharedWithAncestor(ctx context.Context, client *loftlock.Client, options Options) bool {
	if os.Getenv(sequenceVariable) == "" || options.Mode.ConflictsWith(options.Mode) {
		return false
	}
	// After an error the dump is empty, and the lock request reports the cause.
	var dump loftlock.LockDump
	if options.IsExact {
		dump, _ = client.GetLocks(ctx, options.Resource)
	} else if resolution, err := pathlock.Resolve(ctx, options.getFile()); err == nil {
		dump, _ = resolution.GetWholeFileLocks(ctx, client, options.Resource.Kind)
	}
	return slices.ContainsFunc(dump.Granted, func(holder loftlock.LockEntry) bool {
		isShared := holder.Mode.Covers(options.Mode) && !holder.Mode.ConflictsWith(options.Mode)
		return isShared && holder.Node == client.Node() && isAncestor(int(holder.PID))
	})
}

func isAncestor(pid int) bool {
	for ancestor := os.Getppid(); ancestor != 0; {
		if ancestor == pid {
			return true
		}
		stat, _ := procfs.ReadStat(ancestor) // After an error, ParentPID is zero.
		ancestor = stat.ParentPID
	}
	return false
}
