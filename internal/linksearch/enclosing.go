package linksearch

import (
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"

	"github.com/lofthouse-pictures/loftlock"
)

// EnclosingVariable lists the result of FormatGrant for the names that an enclosing `loftlock run` holds, and for a
// set that of FormatProcess.
const EnclosingVariable = "LOFTLOCK_ENCLOSING_GRANTS"

// FormatGrant identifies a grant. Those of different names can have the same sequence number.
func FormatGrant(name string, sequence uint64) string {
	return fmt.Sprintf("%x:%d", crc32.ChecksumIEEE([]byte(name)), sequence)
}

// FormatProcess identifies all grants of a run, for a set, whose own can exceed the kernel's limit for one variable.
func FormatProcess(node uint32, pid int32) string { return fmt.Sprintf("%d/%d", node, pid) }

// IsEnclosingHolder reports whether EnclosingVariable lists a grant of name, or its process.
func IsEnclosingHolder(name string, sequence uint64, node uint32, pid int32) bool {
	fields := strings.Fields(os.Getenv(EnclosingVariable))
	return slices.Contains(fields, FormatGrant(name, sequence)) || pid != 0 && slices.Contains(fields, FormatProcess(node, pid))
}

// MayShareEnclosingLock reports whether the caller is inside a run, with which it could share a lock in mode.
func MayShareEnclosingLock(mode loftlock.Mode) bool {
	return os.Getenv(EnclosingVariable) != "" && !mode.ConflictsWith(mode)
}

// IsSharedWithEnclosingRun reports whether an enclosing run holds one of targets in a compatible mode that covers mode.
// A request must then pass the waiters, since they wait for that run, which waits for the caller.
func IsSharedWithEnclosingRun(ctx context.Context, client *loftlock.Client, targets []loftlock.Resource, mode loftlock.Mode) (bool, error) {
	if !MayShareEnclosingLock(mode) {
		return false, nil
	}
	for _, target := range slices.Backward(targets) {
		dump, err := WaitForLocalHolders(ctx, client, func() (loftlock.LockDump, error) { return client.GetLocks(ctx, target) })
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(dump.Granted, func(holder loftlock.LockEntry) bool {
			return holder.Mode.Covers(mode) && !holder.Mode.ConflictsWith(mode) && holder.Node == client.Node() &&
				IsEnclosingHolder(target.Name, holder.Sequence, holder.Node, holder.PID)
		}) {
			return true, nil
		}
	}
	return false, nil
}
