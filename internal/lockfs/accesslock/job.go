package accesslock

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// supervisorPrefix starts the command name of the process that holds the lock of `loftlock run`, unless that has --close.
const supervisorPrefix = "run:"

// IsSupervisor reports whether holder keeps its lock until all its descendants have exited.
func IsSupervisor(holder loftlock.LockEntry) bool {
	return strings.HasPrefix(holder.Command, supervisorPrefix)
}

// IsRun reports whether holder is the process that holds the lock of `loftlock run`, with or without --close.
func IsRun(holder loftlock.LockEntry) bool {
	return IsSupervisor(holder) || strings.HasPrefix(holder.Command, "run-o:")
}

// JobLock is a granted lock of the caller's process or of an ancestor.
type JobLock struct {
	Resource loftlock.Resource
	Holder   loftlock.LockEntry
}

// IsSameGrant ignores the fields that differ between two listings.
func (l JobLock) IsSameGrant(other JobLock) bool {
	return l.Resource == other.Resource && l.Holder.PID == other.Holder.PID && l.Holder.Sequence == other.Holder.Sequence
}

// FindJobGuard returns the exclusive guard that the job of threadID has on entry, or nil.
func (t *Table) FindJobGuard(ctx context.Context, threadID uint32, entry Entry) (*JobLock, error) {
	return t.findJobLock(ctx, threadID, new(Access).getKey(entry))
}

// FindJobGuardIn returns a lock that lasts while the job of threadID has a guard on an entry of the directory inode, or nil.
func (t *Table) FindJobGuardIn(ctx context.Context, threadID uint32, inode uint64) (*JobLock, error) {
	return t.findJobLock(ctx, threadID, getSummaryKey(Entry{Inode: inode}))
}

func (t *Table) findJobLock(ctx context.Context, threadID uint32, key Key) (*JobLock, error) {
	return t.findConflictingJobLock(ctx, threadID, t.getResource(key), key.Mode)
}

func (t *Table) findConflictingJobLock(ctx context.Context, threadID uint32, target loftlock.Resource, mode loftlock.Mode) (found *JobLock, err error) {
	r := request{Table: t, access: Access{ThreadID: threadID}}
	dump, err := t.config.QueryLocalLocks(ctx, target)
	if holder, isOwn := r.findOwnGuard(dump, Key{Mode: mode}); isOwn {
		found = &JobLock{target, holder}
	}
	return found, err
}

// FindJobAnchor returns a lock that lasts while the job of threadID has a tree lock or enforced lock at or below the
// directory that has pathName, or nil.
func (t *Table) FindJobAnchor(ctx context.Context, threadID uint32, pathName string) (*JobLock, error) {
	anchor := loftlock.Resource{Lockspace: t.config.Lockspace, Name: resource.FormatTreeName(pathName), Kind: loftlock.Write}
	return t.findConflictingJobLock(ctx, threadID, anchor, loftlock.EX)
}

// ListGuardLocks returns the locks of an exclusive guard on entry, in their order. The barrier is released at once.
func (t *Table) ListGuardLocks(entry Entry) (summary, guard, barrier loftlock.SetMember) {
	return loftlock.SetMember{Resource: t.getResource(getSummaryKey(entry)), Mode: loftlock.CW},
		loftlock.SetMember{Resource: t.getResource(Key{Inode: entry.Inode, Leaf: entry.Name, Kind: guardKind}), Mode: loftlock.EX},
		loftlock.SetMember{Resource: t.getResource(Key{Inode: entry.Inode, Leaf: entry.Name, Kind: nestedKind}), Mode: loftlock.EX}
}

// IsWithinJob reports whether the caller's job has, or has had, an exclusive enforced lock on the file or above it.
func (h *Hold) IsWithinJob() bool {
	isNested := func(cached *cachedLock) bool { return cached.key.Kind == nestedKind }
	return slices.ContainsFunc(h.directories, isNested) || slices.ContainsFunc(h.files, isNested) || h.lender != nil && h.lender.opener.IsWithinJob
}

// FindTreeJob returns the process of the caller's job that has an exclusive enforced lock on a directory of the call, or zero.
// The answer can be maxAge old.
func (h *Hold) FindTreeJob(ctx context.Context, maxAge time.Duration) (pid int32, err error) {
	t := h.table
	for _, cached := range h.directories {
		if cached.key.Kind != nestedKind {
			continue
		}
		t.mutex.Lock()
		pid, isConfirmed := cached.jobPID, time.Since(cached.confirmationTime) < maxAge
		t.mutex.Unlock()
		if isConfirmed {
			return pid, nil
		}
		guard, err := t.FindJobGuard(ctx, h.opener.ThreadID, Entry{cached.key.Inode, cached.key.Leaf})
		if err != nil {
			return 0, err
		}
		t.mutex.Lock()
		if guard != nil {
			cached.confirmationTime = time.Now()
		} else {
			t.removeLock(cached, nil) // h still uses it.
		}
		t.mutex.Unlock()
		if guard != nil {
			return guard.Holder.PID, nil
		}
	}
	return 0, nil
}

// MayHaveJobGuard is false if the caller's job has no exclusive guard on entry, which is one of the call's files.
func (h *Hold) MayHaveJobGuard(entry Entry) bool {
	return h.lender != nil || slices.ContainsFunc(h.files, func(cached *cachedLock) bool {
		return cached.key.Kind == nestedKind && cached.key.Inode == entry.Inode && cached.key.Leaf == entry.Name
	})
}

// WasOpenedWithinJob returns what [Hold.IsWithinJob] was for the call that has opened handle.
func (t *Table) WasOpenedWithinJob(handle uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.handles[handle] != nil && t.handles[handle].opener.IsWithinJob
}
