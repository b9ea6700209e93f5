package pathlock

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
)

// GetLocks returns the result of GetWholeFileLocks, followed by the range locks. On a Loftlock mount, the kind Open also has the
// mounts that have the file open or have kept its lock since. Those do not conflict with a lock on the path.
func (r *Resolution) GetLocks(
	ctx context.Context, client *loftlock.Client, kind loftlock.Kind,
) (loftlock.LockDump, error) {
	merged, err := r.GetWholeFileLocks(ctx, client, kind)
	if err == nil {
		err = r.appendRangeLocks(ctx, client, kind, &merged)
	}
	if err == nil && kind == loftlock.Open && r.IsOnMount() && r.exists {
		var opened loftlock.LockDump
		opened, err = client.GetLocks(ctx, Name{Lockspace: r.volume.lockspace, Name: fmt.Sprint("inode/", r.file.number)}.Resource(kind))
		opened.Granted = slices.DeleteFunc(opened.Granted, func(holder loftlock.LockEntry) bool { return holder.Mode == loftlock.NL })
		appendEntries(&merged, opened)
	}
	return merged, err
}

// GetWholeFileLocks returns the holders and waiters of all names as those of one lock, and the holders of the trees above it.
// The master is that of the primary name.
func (r *Resolution) GetWholeFileLocks(
	ctx context.Context, client *loftlock.Client, kind loftlock.Kind,
) (loftlock.LockDump, error) {
	merged := loftlock.LockDump{Granted: []loftlock.LockEntry{}, Waiting: []loftlock.LockEntry{}}
	links, _, err := r.findLockedLinks(ctx, linksearch.Search{Client: client, MayBeIncomplete: true}, kind)
	if err != nil {
		return merged, err
	}
	extended := r.withLinks(links)
	for index, name := range extended.Names {
		if name.IsIntention || r.isExclusionOnly(name) { // The holders of an intention mostly mean other files.
			continue
		}
		dump, err := client.GetLocks(ctx, name.Resource(kind))
		if err != nil {
			return merged, err
		}
		if index == extended.PrimaryIndex && dump.MasterNode != 0 || merged.MasterNode == 0 {
			merged.MasterNode, merged.Pinned = dump.MasterNode, dump.Pinned
		}
		mergeEntries(&merged, dump)
	}
	merged.Granted = append(merged.Granted, r.listTreeHolders(ctx, client)...)
	return merged, nil
}

// treeProbeTimeout bounds the delay of a listing by a silent master or a suspension.
const treeProbeTimeout = time.Second

// listTreeHolders returns the holders of the tree locks above the path, in PR or EX. It dumps only the names on which a
// try-lock fails, since the others can have a holder on every node.
func (r *Resolution) listTreeHolders(ctx context.Context, client *loftlock.Client) (holders []loftlock.LockEntry) {
	ctx, cancel := context.WithTimeout(ctx, treeProbeTimeout)
	defer cancel()
	for _, name := range r.listTreeNames().above {
		target := name.Resource(guardKind)
		probe, err := client.TryLock(ctx, target, loftlock.PR, loftlock.IgnoreWaiters())
		if err == nil {
			_ = probe.Unlock(ctx) // It is released in any case.
		}
		if !errors.Is(err, loftlock.ErrWouldBlock) {
			continue
		}
		dump, _ := client.GetLocks(ctx, target) // The path's own holders are still worth a report.
		for _, holder := range dump.Granted {
			if !holder.Mode.ConflictsWith(loftlock.PR) {
				continue
			}
			if holder.Mode == loftlock.CW {
				holder.Mode = loftlock.PR
			}
			if !slices.ContainsFunc(holders, func(other loftlock.LockEntry) bool { return other.Node == holder.Node && other.PID == holder.PID }) {
				holders = append(holders, holder)
			}
		}
	}
	return holders
}

func (r *Resolution) appendRangeLocks(
	ctx context.Context, client *loftlock.Client, kind loftlock.Kind, merged *loftlock.LockDump,
) error {
	for _, name := range append(slices.Clone(r.Names), r.fcntlName) {
		if name.Name == "" || r.isExclusionOnly(name) {
			continue
		}
		dump, err := client.GetRangeLocks(ctx, name.Resource(kind))
		if errors.Is(err, errors.ErrUnsupported) { // Such a cluster has no range lock.
			return nil
		}
		if err != nil {
			return err
		}
		appendEntries(merged, dump)
	}
	return nil
}

// appendEntries adds the entries of a resource that is independent of those in merged.
func appendEntries(merged *loftlock.LockDump, dump loftlock.LockDump) {
	if len(merged.Granted) == 0 && len(dump.Granted) > 0 {
		merged.MasterNode, merged.Pinned = dump.MasterNode, dump.Pinned
	}
	merged.Granted = append(merged.Granted, dump.Granted...)
	merged.Waiting = append(merged.Waiting, dump.Waiting...)
	merged.OmittedCount += dump.OmittedCount
	merged.DemotedNode = max(merged.DemotedNode, dump.DemotedNode)
}

// mergeEntries adds the entries of the next name to merged. A caller appears once,
// and as a waiter if it holds only the earlier names.
func mergeEntries(merged *loftlock.LockDump, next loftlock.LockDump) {
	earlier := merged.Granted
	removeEarlier := func(entry loftlock.LockEntry) {
		index := slices.IndexFunc(earlier, func(other loftlock.LockEntry) bool {
			return other.Node == entry.Node && other.PID == entry.PID
		})
		if index >= 0 {
			earlier = slices.Delete(earlier, index, index+1)
		}
	}
	for _, entry := range slices.Concat(next.Granted, next.Waiting) {
		removeEarlier(entry)
	}
	merged.Granted = slices.Insert(earlier, len(earlier), next.Granted...)
	merged.Waiting = slices.Insert(merged.Waiting, 0, next.Waiting...)
	merged.OmittedCount = max(merged.OmittedCount, next.OmittedCount)
	merged.DemotedNode = max(merged.DemotedNode, next.DemotedNode)
}
