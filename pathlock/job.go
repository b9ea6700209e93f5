package pathlock

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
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
	ancestry, err := (*session.Client)(client).QueryAncestry(ctx)
	if err != nil {
		return err
	}
	return os.Setenv(jobVariable, strings.TrimSpace(fmt.Sprint(os.Getenv(jobVariable), " ", ancestry.PID)))
}

func isExportedJob(pid int32) bool {
	return slices.Contains(strings.Fields(os.Getenv(jobVariable)), strconv.Itoa(int(pid)))
}

func formatJobLockspace(holder loftlock.LockEntry) string {
	return resource.FormatJobLockspace(holder.Node, holder.PID)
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
	found.waiters, found.isComplete = dump.Waiting, linksearch.HasLocalHolders(dump, client.Node())
	local := slices.DeleteFunc(dump.Granted, func(holder loftlock.LockEntry) bool { return holder.Node != client.Node() })
	if err != nil || len(local) == 0 {
		return found, err
	}
	ancestry, err := (*session.Client)(client).QueryAncestry(ctx)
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

// findJobLockspace returns the lockspace of the innermost exported job that holds member, or "". Its error wraps
// ErrDeadlock if such a job holds it in a conflicting mode that does not cover the member's.
func findJobLockspace(ctx context.Context, client *loftlock.Client, member loftlock.SetMember) (lockspace string, err error) {
	for os.Getenv(jobVariable) != "" {
		found, err := queryRelatives(ctx, client, member.Resource)
		if err == nil && !found.isComplete {
			if err = sleepContext(ctx, holderQueryInterval); err == nil {
				continue
			}
		}
		if err != nil {
			return "", err
		}
		index := slices.IndexFunc(found.ancestorHolders, func(holder loftlock.LockEntry) bool {
			return isExportedJob(holder.PID) && formatJobLockspace(holder) != lockspace &&
				(holder.Mode.Covers(member.Mode) || holder.Mode.ConflictsWith(member.Mode))
		})
		if index < 0 {
			break
		} else if holder := found.ancestorHolders[index]; !holder.Mode.Covers(member.Mode) {
			return "", newJobDeadlockError(holder)
		}
		lockspace = formatJobLockspace(found.ancestorHolders[index])
		member.Resource.Lockspace = lockspace
	}
	return lockspace, nil
}

func newJobDeadlockError(holder loftlock.LockEntry) error {
	return fmt.Errorf("%w: the enclosing job, process %d, holds a weaker lock that conflicts with this one", loftlock.ErrDeadlock, holder.PID)
}

// findJobLockspaces returns the lockspace of each name that an exported job holds, by the name's text. If it holds the path,
// the other spellings of that follow, since another job's waiter may hold one.
func (r *Resolution) findJobLockspaces(ctx context.Context, client *loftlock.Client, kind loftlock.Kind, mode loftlock.Mode) (map[string]string, error) {
	if os.Getenv(jobVariable) == "" {
		return nil, nil //nolint:nilnil // No name has one.
	}
	lockspaces := map[string]string{}
	for index := len(r.Names) - 1; index >= 0; index-- {
		name := r.Names[index]
		lockspace, err := lockspaces[r.pathNames[0].Name], error(nil)
		if isSpelling := index == 0 || path.IsAbs(name.Name) && !strings.HasPrefix(name.Name, "//"); lockspace == "" || !isSpelling {
			lockspace, err = findJobLockspace(ctx, client, loftlock.SetMember{Resource: name.Resource(kind), Mode: name.SelectMode(mode)})
		}
		if err != nil {
			return nil, err
		} else if lockspace != "" {
			lockspaces[name.Name] = lockspace
		}
	}
	return lockspaces, nil
}

func sleepContext(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
