package pathlock

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The descendants of a tree lock's or enforced lock's holder form its job. They lock what the holder has in a lockspace
// of that job, where they exclude only each other.

// jobVariable lists the process IDs, as the daemon sees them, of the enclosing holders that have called [ExportJob].
const jobVariable = "LOFTLOCK_JOBS"

// holderQueryInterval separates the queries for the holders of a name while the answer is incomplete.
const holderQueryInterval = 100 * time.Millisecond

// ExportJob changes the environment so that child processes can lock the paths that this process holds. Their locks then exclude
// only each other, so the caller must keep its own until all its descendants have exited, as `loftlock run` does.
func ExportJob(ctx context.Context, client *loftlock.Client) error {
	ancestry, err := queryAncestry(ctx, client)
	if err != nil {
		return err
	}
	return os.Setenv(jobVariable, strings.TrimSpace(fmt.Sprint(os.Getenv(jobVariable), " ", ancestry.PID)))
}

func queryAncestry(ctx context.Context, client *loftlock.Client) (ancestry wire.Ancestry, err error) {
	err = (*session.Client)(client).CallAdmin(ctx, wire.AdminRequest{Command: wire.AdminAncestors}, &ancestry)
	return ancestry, err
}

func isExportedJob(pid int32) bool {
	return slices.Contains(strings.Fields(os.Getenv(jobVariable)), strconv.Itoa(int(pid)))
}

func formatJobLockspace(holder loftlock.LockEntry) string {
	return fmt.Sprintf("job-%d-%d", holder.Node, holder.PID)
}

// relatives is the part of a dump that concerns the caller's process and its ancestors.
type relatives struct {
	// ownHolders are those of the caller's process, and ancestorHolders those of its ancestors.
	ownHolders, ancestorHolders []loftlock.LockEntry
	waiters                     []loftlock.LockEntry
	// isComplete is false if a silent node may hide one of the holders.
	isComplete bool
}

func queryRelatives(ctx context.Context, client *loftlock.Client, target loftlock.Resource) (found relatives, err error) {
	dump, err := client.GetLocks(ctx, target)
	if errors.Is(err, loftlock.ErrUnavailable) {
		return found, nil
	}
	found.waiters, found.isComplete = dump.Waiting, dump.DemotedNode == 0 || dump.DemotedNode != dump.MasterNode
	local := slices.DeleteFunc(dump.Granted, func(holder loftlock.LockEntry) bool { return holder.Node != client.Node() })
	if err != nil || len(local) == 0 {
		return found, err
	}
	ancestry, err := queryAncestry(ctx, client)
	if errors.Is(err, loftlock.ErrUnavailable) {
		return relatives{}, nil
	}
	for _, holder := range local {
		switch {
		case holder.PID == 0: // It is outside the daemon's PID namespace, or has just been released.
		case holder.PID == ancestry.PID:
			found.ownHolders = append(found.ownHolders, holder)
		case slices.Contains(ancestry.Ancestors, holder.PID):
			found.ancestorHolders = append(found.ancestorHolders, holder)
		}
	}
	return found, err
}

// findJobLockspace returns the lockspace of the innermost exported job that holds one of members, or "". Its error wraps
// ErrDeadlock if such a job holds one in a conflicting mode that does not cover the member's.
func findJobLockspace(ctx context.Context, client *loftlock.Client, members ...loftlock.SetMember) (lockspace string, err error) {
	if os.Getenv(jobVariable) == "" {
		return "", nil
	}
	for index := 0; index < len(members); index++ {
		member := members[index]
		if lockspace != "" {
			member.Resource.Lockspace = lockspace
		}
		found, err := queryRelatives(ctx, client, member.Resource)
		for ; err == nil && !found.isComplete; found, err = queryRelatives(ctx, client, member.Resource) {
			if err := sleepContext(ctx, holderQueryInterval); err != nil {
				return "", err
			}
		}
		if err != nil {
			return "", err
		}
		for _, holder := range slices.DeleteFunc(found.ancestorHolders, func(holder loftlock.LockEntry) bool { return !isExportedJob(holder.PID) }) {
			if holder.Mode.Covers(member.Mode) && formatJobLockspace(holder) != lockspace {
				lockspace, index = formatJobLockspace(holder), -1
				break
			} else if holder.Mode.ConflictsWith(member.Mode) {
				return "", newJobDeadlockError(holder)
			}
		}
	}
	return lockspace, nil
}

func newJobDeadlockError(holder loftlock.LockEntry) error {
	return fmt.Errorf("%w: the enclosing job, process %d, holds a weaker lock that conflicts with this one", loftlock.ErrDeadlock, holder.PID)
}

// findJobLockspace is the function of that name for the names that identify the file.
func (r *Resolution) findJobLockspace(ctx context.Context, client *loftlock.Client, kind loftlock.Kind, mode loftlock.Mode) (string, error) {
	members := []loftlock.SetMember{{Resource: r.pathNames[0].Resource(kind), Mode: mode}}
	if r.inodeName.Name != "" {
		members = append(members, loftlock.SetMember{Resource: r.inodeName.Resource(kind), Mode: mode})
	}
	return findJobLockspace(ctx, client, members...)
}

func sleepContext(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
