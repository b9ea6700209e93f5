package lockfs

import (
	"context"
	"slices"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// A descendant of `loftlock run --enforce` may flock what that holds. Like its path locks, it takes each such name in the
// job's lockspace, where the descendants exclude only each other.

// jobScope selects the lockspaces for one flock. The zero value is that of a caller outside any job.
type jobScope struct {
	fs *fileSystem
	// processes has the caller's process and its ancestors.
	processes []int32
}

func newJobScope(fs *fileSystem, request advisoryRequest) jobScope {
	if !fs.accessLocks.WasOpenedWithinJob(request.handleID) {
		return jobScope{}
	}
	return jobScope{fs, listProcesses(request.from.threadID)}
}

func (s jobScope) isEnclosingJob(holder loftlock.LockEntry) bool {
	return holder.Mode == loftlock.EX && holder.Node == s.fs.client.Node() && accesslock.IsSupervisor(holder) && slices.Contains(s.processes, holder.PID)
}

// resolveResource returns target in the lockspace of the innermost enclosing job that holds it.
func (s jobScope) resolveResource(ctx context.Context, target loftlock.Resource) (loftlock.Resource, error) {
	for range s.processes {
		dump, err := s.fs.queryLocalLocks(ctx, target)
		index := slices.IndexFunc(dump.Granted, s.isEnclosingJob)
		if err != nil || index < 0 {
			return target, err
		}
		target.Lockspace = resource.FormatJobLockspace(dump.Granted[index].Node, dump.Granted[index].PID)
	}
	return target, nil
}
