package placement

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// The memory reserve covers the largest one or two servers, or the largest rack if that is more. While servers of racks are
// demoted or lost, their groups are in the reserve, so it is smaller by their caps. The cluster then admits as much as before.

type reserve struct {
	smallestCapBytes int64
	// failureCount is the number of deaths in any racks that the whole reserve covers.
	failureCount int
	// survivorFraction is the part of the caps that is left after the failures that the reserve covers,
	// and rackSurvivorFraction the part that is left after the loss of a rack.
	survivorFraction, rackSurvivorFraction float64
}

// computeReserve leaves out the predecessors among servers.
func computeReserve(servers []view.Member, lostCapBytes int64) reserve {
	servers = slices.DeleteFunc(slices.Clone(servers), func(server view.Member) bool { return server.Successor != 0 })
	caps, rackCaps := make([]int64, len(servers)), make(map[view.MemberID]int64)
	var totalBytes, demotedBytes, rackBytes int64
	for index, domain := range view.ComputeDomains(servers) {
		server := &servers[index]
		caps[index], totalBytes = server.CapBytes, totalBytes+server.CapBytes
		if rackCaps[domain] += server.CapBytes; domain != server.ID {
			rackBytes = max(rackBytes, rackCaps[domain])
		}
		if server.Rack != "" && server.IsDemoted() {
			demotedBytes += server.CapBytes
		}
	}
	slices.Sort(caps)
	computed := reserve{smallestCapBytes: caps[0], failureCount: min(max(len(caps)/4, 1), 2, len(caps)-1)}
	var largestBytes int64
	for _, capBytes := range caps[len(caps)-computed.failureCount:] {
		largestBytes += capBytes
	}
	computeFraction := func(reservedBytes int64) float64 {
		servingBytes := max(totalBytes-demotedBytes, 1)
		return float64(servingBytes-max(reservedBytes-demotedBytes-lostCapBytes, 0)) / float64(servingBytes)
	}
	computed.survivorFraction, computed.rackSurvivorFraction = computeFraction(max(largestBytes, rackBytes)), computeFraction(rackBytes)
	return computed
}
