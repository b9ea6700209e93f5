package placement

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// A drain is admitted if the remaining servers stay below MeanDrainPercent of their later admission watermarks
// together, and its groups fill none above maxDrainPercent. The rest covers directory entries and links' buffers.
const (
	MeanDrainPercent = 90
	maxDrainPercent  = 95
)

// ComputeDrainFill returns the Node.GetFill up to which a node with capBytes can take a draining member's groups,
// so that it refuses nothing once all those of members have left.
func ComputeDrainFill(capBytes int64, members []view.Member) int64 {
	remaining := slices.DeleteFunc(slices.Clone(members), func(member view.Member) bool { return member.Draining || member.Successor != 0 })
	if len(remaining) == 0 {
		return 0
	}
	presentBytes := ComputeWatermarks(capBytes, members).Admission
	return 10 * maxDrainPercent * min(ComputeWatermarks(capBytes, remaining).Admission, presentBytes) / presentBytes
}
