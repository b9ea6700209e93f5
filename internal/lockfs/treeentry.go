package lockfs

import (
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// A path lock has the intention locks of the directories that were above its path at the grant. A rename can bring its file below others.

// listEnteredTrees returns the tree resources of the directories that are above the destination of m, but not above its source.
func (c *pathChange) listEnteredTrees(m move) (trees []loftlock.Resource) {
	source := c.getPathNames(m.source)[1]
	for directory := c.getPathNames(m.destination)[1]; ; {
		if directory, _ = path.Split(strings.TrimSuffix(directory, "/")); strings.HasPrefix(source, directory) {
			return trees
		}
		trees = append(trees, c.getResource(resource.FormatTreeName(directory), loftlock.Open))
	}
}

// checkEnteredTrees refuses m if it is a rename that brings a locked file below a conflicting tree lock of another job.
func (c *pathChange) checkEnteredTrees(m move, source lockedPath) error {
	if m.source.parent == nil || m.destination.parent == nil || m.source.parent == m.destination.parent {
		return nil
	}
	holders, err := c.listLeavingHolders(m, source)
	if err != nil || len(holders) == 0 {
		return err
	}
	mode := loftlock.CR
	if slices.ContainsFunc(holders, func(holder loftlock.LockEntry) bool { return holder.Mode != loftlock.CR }) {
		mode = loftlock.PR
	}
	failed, err := c.tryLocks(c.selectUnknown(c.listEnteredTrees(m)), mode)
	if err == nil {
		err = c.queryDumps(failed)
	}
	if err != nil {
		return err
	}
	for _, tree := range failed {
		guards := slices.DeleteFunc(c.getHolders(tree), func(guard loftlock.LockEntry) bool { return !guard.Mode.ConflictsWith(mode) })
		if len(guards) == 0 { // The guard has ended, or the dump lacks it.
			c.addUnknownHolder(tree)
			return unix.EBUSY
		}
		for _, guard := range guards {
			if slices.ContainsFunc(holders, func(holder loftlock.LockEntry) bool {
				return holder.Mode.ConflictsWith(guard.Mode) && !c.isSameJob(holder, guard) && !c.isDescendant(holder, guard)
			}) {
				return unix.EBUSY
			}
		}
	}
	return nil
}

// isDescendant reports whether holder and ancestor are processes of this node, of which the first descends from the second.
func (c *pathChange) isDescendant(holder, ancestor loftlock.LockEntry) bool {
	node := c.fs.client.Node()
	return holder.Node == node && ancestor.Node == node && holder.PID > 0 && slices.Contains(listProcesses(uint32(holder.PID)), ancestor.PID)
}

// listLeavingHolders returns the path locks at or below the source of m, each in the mode of its intention lock.
func (c *pathChange) listLeavingHolders(m move, source lockedPath) (holders []loftlock.LockEntry, err error) {
	if m.file.isDirectory() {
		if holders, err = c.listHoldersBelow(m.source); err != nil {
			return nil, err
		}
	}
	for _, kind := range pathKinds {
		leaving, err := c.listPathHolders(source, kind, m.file)
		if err != nil {
			return nil, err
		}
		for _, holder := range getLockEntries(leaving) {
			if isWriter(holder) {
				holder.Mode = loftlock.PR
			} else {
				holder.Mode = loftlock.CR
			}
			holders = append(holders, holder)
		}
	}
	return holders, nil
}
