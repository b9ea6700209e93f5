package bench

import (
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// computeTightCaps returns, by node number, caps of which the held locks take
// about the given fraction. Each node is sized for its own locks and for a like
// amount of mastery, which the servers share for a worker; the heavy master also for the groups that are pinned to it.
func computeTightCaps(plan load.Plan, fraction float64) map[int]int64 {
	spec := plan.Spec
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
	serverCount := spec.NodeCount - plan.WorkerCount
	for worker := serverCount; worker < spec.NodeCount; worker++ {
		masteredBytes := usedBytes[worker] * masterBytes / (requesterBytes + masterBytes)
		usedBytes[worker] -= masteredBytes
		for server := range serverCount {
			usedBytes[server] += masteredBytes / float64(serverCount)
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
