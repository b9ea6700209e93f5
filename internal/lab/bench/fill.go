package bench

import (
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// computeTightCaps returns, by node number, caps of which the held locks take
// about the given fraction. Each node is sized for its own locks and for a like
// amount of mastery; the heavy master also for the groups that are pinned to it.
func computeTightCaps(spec workload.Spec, fraction float64) map[int]int64 {
	// The sizing formula of docs/remastering.md, for two holders of each file.
	const cellBytes, groupCells = 32, 9
	filesPerGroup := 60.0
	if spec.Names == workload.Opaque {
		filesPerGroup = 1
	}
	requesterBytes := cellBytes * (resource.KindCount + groupCells/filesPerGroup)
	masterBytes := cellBytes * (resource.KindCount + 0.5 + groupCells/filesPerGroup)

	pinnedFileCount, usedBytes := 0, make([]float64, spec.NodeCount)
	for node := range usedBytes {
		population := workload.NewPopulation(spec, node)
		for _, files := range population.Held {
			usedBytes[node] += float64(files.Count) * (requesterBytes + masterBytes)
		}
		for _, placement := range population.Placements {
			if placement.Node == spec.GetHeavyNode() && placement.IsPinned {
				pinnedFileCount += placement.Count
			}
		}
	}
	if pinnedFileCount > 0 {
		// Its two holders master little, but their own locks may take only part of a cap.
		const maxRequesterShare = 0.75
		for node, bytes := range usedBytes[:2] {
			ownBytes := bytes * requesterBytes / (requesterBytes + masterBytes)
			usedBytes[node] = max(bytes-float64(pinnedFileCount)*masterBytes, ownBytes/maxRequesterShare)
		}
		usedBytes[spec.GetHeavyNode()] += 2 * float64(pinnedFileCount) * masterBytes
	}
	caps := make(map[int]int64)
	for node, bytes := range usedBytes {
		caps[node+1] = int64(bytes / fraction)
	}
	return caps
}
