package mountmodel

import "slices"

// exemptions are the wrong results that the model allows a call on a mount. Each is listed in docs/guarantees.md
// under "Wrong results that Linux forces". None applies to a history without concurrent calls.
type exemptions struct {
	// canUseOldSize applies to the file offset after an append, and to a lock's range from SEEK_END.
	canUseOldSize bool
	// canUseOldPath lets getcwd fail with ENOENT, and leaves its path unchecked.
	canUseOldPath bool
	// earlyValues are those of concurrent writes of the same node, which a read can see before they take effect.
	earlyValues []byte
}

func findExemptions(history []call, c *call, supported features) exemptions {
	overlapsRemoteCall := func(local *call, isSelected func(*call) bool) bool {
		return slices.ContainsFunc(listEffects(history, local.Result.Start, local.Result.End),
			func(other *call) bool { return other.getNode() != local.getNode() && isSelected(other) })
	}
	// The kernel ignores a smaller size while a call of its own node resizes or reads the file, and an append sets it again.
	keepsOldSize := func(other call) bool {
		isInProgress := other.Result.End >= c.Result.Start && (other.canResize() || other.isOneOf(readKinds))
		return other.getNode() == c.getNode() && other.Result.Start <= c.Result.End && (isInProgress || other.Result.IsAppend) &&
			overlapsRemoteCall(&other, (*call).isTruncation)
	}
	var earlyValues []byte
	for _, other := range listEffects(history, c.Result.Start, c.Result.End) {
		if supported.hasCachedWrites && other.getNode() == c.getNode() && other.isOneOf(writeKinds) {
			earlyValues = append(earlyValues, other.Value)
		}
	}
	return exemptions{
		earlyValues: earlyValues,
		canUseOldSize: (c.IsFromEnd || c.Result.IsAppend) &&
			(overlapsRemoteCall(c, (*call).canResize) || slices.ContainsFunc(history, keepsOldSize)),
		canUseOldPath: overlapsRemoteCall(c, func(other *call) bool { return other.Kind == callRename || other.Kind == callRmdir }),
	}
}
