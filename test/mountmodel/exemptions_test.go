package mountmodel

import (
	"slices"
	"time"
)

// maxFollowDelay is how long an old path may outlast a move that has competed with another node's change of entries.
const maxFollowDelay = 10 * time.Millisecond

// exemptions are the wrong results that the model allows a call on a mount. Each is listed in docs/guarantees.md
// under "Wrong results that Linux forces". None applies to a history without concurrent calls.
type exemptions struct {
	// canUseOldSize applies to the file offset after an append.
	canUseOldSize bool
	// canUseOldPath applies to getcwd and "..", in a directory for which isMovedByOtherNode holds.
	canUseOldPath bool
	// followedTime is when all nodes must have followed a directory that this call moves or removes.
	followedTime time.Duration
	// earlyValues are those of concurrent writes of the same node, which a read can see before they take effect.
	earlyValues []byte
}

// findOpenedPath returns the path of c, or that by which its descriptor was opened.
func findOpenedPath(history []call, c *call) string {
	path := c.Path
	for _, other := range history {
		if c.Path == "" && other.Kind == callOpen && other.Process == c.Process && other.Slot == c.Slot &&
			other.Result.Errno == 0 && other.Result.End <= c.Result.Start {
			path = other.Path
		}
	}
	return path
}

// selectCallsOnFile returns the calls on the file of c, or all if a path does not identify a file in history.
func selectCallsOnFile(history []call, c *call) []call {
	if slices.ContainsFunc(history, func(other call) bool { return other.isOneOf(linkKinds) || other.Kind == callDup }) {
		return history
	}
	path := findOpenedPath(history, c)
	return slices.DeleteFunc(slices.Clone(history), func(other call) bool { return findOpenedPath(history, &other) != path })
}

// mayUseOldSize needs the history of one file.
func mayUseOldSize(history []call, c *call) bool {
	overlapsCall := func(local *call, isSelected func(*call) bool) bool {
		return slices.ContainsFunc(listEffects(history, local.Result.Start, local.Result.End), isSelected)
	}
	isRemote := func(other *call) bool { return other.getNode() != c.getNode() }
	// A pause is a call that has read the size while none has changed it.
	hasPauseAfter := func(earlier *call) bool {
		return slices.ContainsFunc(history, func(other call) bool {
			return !isRemote(&other) && (other.Kind == callFstat || other.Kind == callSeekEnd) && other.Result.Errno == 0 &&
				other.Result.Start > earlier.Result.End && other.Result.End < c.Result.Start && !overlapsCall(&other, (*call).canResize)
		})
	}
	// The kernel ignores a smaller size while a call of its own node resizes or reads the file, and an append sets it again.
	keepsOldSize := func(local call) bool {
		isInProgress := local.Result.End >= c.Result.Start && (local.canResize() || local.isOneOf(readKinds))
		return !isRemote(&local) && local.Result.Start <= c.Result.End &&
			overlapsCall(&local, func(other *call) bool { return isRemote(other) && other.isTruncation() }) &&
			(isInProgress || local.Result.IsAppend && !hasPauseAfter(&local))
	}
	return overlapsCall(c, func(other *call) bool { return isRemote(other) && other.canResize() }) ||
		slices.ContainsFunc(history, keepsOldSize)
}

func findExemptions(history []call, c *call, supported features) exemptions {
	found := exemptions{
		canUseOldSize: c.Result.IsAppend && mayUseOldSize(selectCallsOnFile(history, c), c),
		canUseOldPath: true, followedTime: c.Result.End,
	}
	if slices.ContainsFunc(history, func(other call) bool {
		return other.getNode() != c.getNode() && other.Result.Start <= c.Result.End && other.Result.End >= c.Result.Start &&
			other.isOneOf([]callKind{callRename, callRmdir, callUnlink}) && other.canHaveEffect()
	}) {
		found.followedTime += maxFollowDelay
	}
	if supported.hasCachedWrites && (c.isOneOf(readKinds) || c.Kind == callMappedLoad) {
		for _, other := range listEffects(selectCallsOnFile(history, c), c.Result.Start, c.Result.End) {
			if other.getNode() == c.getNode() && other.isOneOf(writeKinds) {
				found.earlyValues = append(found.earlyValues, other.Value)
			}
		}
	}
	return found
}

// recordMove is part of an update step that renames or removes file.
func (x *execution) recordMove(file uint8) {
	if node := &x.inodes[file]; node.isDirectory() {
		node.moveEndTimes[x.getNode()] = max(node.moveEndTimes[x.getNode()], x.followedTime)
		node.pastParents |= 1 << node.parent
	}
}

// isMovedByOtherNode reports whether another node has renamed or removed directory, and this one need not have followed yet.
func (x *execution) isMovedByOtherNode(directory uint8) bool {
	for node, endTime := range x.inodes[directory].moveEndTimes {
		if x.canUseOldPath && node != x.getNode() && endTime >= x.Result.Start {
			return true
		}
	}
	return false
}

// chooseParent returns a directory that ".." can stand for.
func (x *execution) chooseParent(directory uint8) outcome {
	node := &x.inodes[directory]
	if x.isMovedByOtherNode(directory) {
		if x.lastChoice = len(x.inodes); node.pastParents>>x.choice&1 != 0 {
			return outcome(x.choice)
		}
	}
	return outcome(node.parent)
}
