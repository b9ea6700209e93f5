package accesslock

import (
	"context"
	"slices"
	"strings"

	"github.com/lofthouse-pictures/loftlock"
)

// supervisorPrefix starts the command name of the process that holds the lock of `loftlock run`.
const supervisorPrefix = "run:"

// IsSupervisor reports whether holder keeps its lock until all its descendants have exited.
func IsSupervisor(holder loftlock.LockEntry) bool {
	return strings.HasPrefix(holder.Command, supervisorPrefix)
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

func (t *Table) findJobLock(ctx context.Context, threadID uint32, key Key) (found *JobLock, err error) {
	r := request{Table: t, access: Access{ThreadID: threadID}}
	dump, err := t.config.QueryLocalLocks(ctx, t.getResource(key))
	if holder, isOwn := r.findOwnGuard(dump, key); isOwn {
		found = &JobLock{t.getResource(key), holder}
	}
	return found, err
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
