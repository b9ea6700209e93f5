package placement

import (
	"math"
	"slices"
	"sort"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// The memory reserve covers the largest one or two servers, or the largest rack if that is more. While servers of racks are
// demoted or lost, their groups are in the reserve, so it is smaller by their caps. The cluster then admits as much as before.
//
// Unequal caps lower no small server's watermarks. Instead, the largest servers get the watermarks of a smaller effective cap,
// so that the survivors can hold their state.

// Reserve is the memory reserve of one set of servers. It counts their record limits, which leave out the links' memory.
type Reserve struct {
	// MaxEffectiveCap bounds each server's effective cap. It is math.MaxInt64 if every cap counts in full.
	MaxEffectiveCap int64

	servers   []view.Member
	domains   []view.MemberID
	linkCount int
	// lostBytes estimates the record limits of the view's lost servers.
	lostBytes int64
	// servingCaps holds the caps of the servers whose groups are not in the reserve, in ascending order.
	servingCaps      []int64
	smallestCapBytes int64
	// failureCount is the number of deaths in any racks that the whole reserve covers.
	failureCount int
	// survivorFraction is the part of the effective caps that the survivors of the covered failures can hold,
	// and rackSurvivorFraction the part that is left after the loss of a rack.
	survivorFraction, rackSurvivorFraction float64
}

// ComputeReserve leaves out the predecessors among members. Each server also has links to workerCount workers.
func ComputeReserve(members []view.Member, workerCount int, lostCapBytes int64) *Reserve {
	servers := slices.DeleteFunc(slices.Clone(members), func(server view.Member) bool { return server.Successor != 0 })
	r := &Reserve{
		MaxEffectiveCap: math.MaxInt64, servers: servers, domains: view.ComputeDomains(servers), linkCount: countLinks(len(servers)+workerCount, len(members)-len(servers)),
		smallestCapBytes: math.MaxInt64, failureCount: min(max(len(servers)/4, 1), 2, max(len(servers)-1, 0)),
	}
	for _, server := range servers {
		if r.smallestCapBytes = min(r.smallestCapBytes, server.CapBytes); !isInReserve(&server) {
			r.servingCaps = append(r.servingCaps, server.CapBytes)
		}
	}
	slices.Sort(r.servingCaps)
	limits, servingCapBytes := make([]int64, len(r.servingCaps)), int64(0)
	for index, capBytes := range r.servingCaps {
		limits[index], servingCapBytes = r.computeRecords(capBytes), servingCapBytes+capBytes
	}
	if lostCapBytes > 0 {
		_, _, servingBytes := r.sumSurvivors(math.MaxInt64)
		r.lostBytes = int64(math.Round(float64(lostCapBytes) / float64(max(servingCapBytes, 1)) * float64(servingBytes)))
	}
	survivorBytes, rackSurvivorBytes, servingBytes := r.sumSurvivors(math.MaxInt64)
	r.survivorFraction, r.rackSurvivorFraction = divide(survivorBytes, servingBytes), divide(rackSurvivorBytes, servingBytes)

	equalSurvivorBytes, equalRackSurvivorBytes, equalServingBytes := r.sumSurvivors(r.smallestCapBytes)
	r.rackSurvivorFraction = max(r.rackSurvivorFraction, divide(equalRackSurvivorBytes, equalServingBytes))
	if fraction := min(divide(equalSurvivorBytes, equalServingBytes), maxSurvivorFraction); fraction > r.survivorFraction && len(limits) > 0 {
		limitBytes := computeCapLimit(limits, scale(survivorBytes, 1/fraction))
		r.survivorFraction = fraction
		r.MaxEffectiveCap = searchCap(r.smallestCapBytes, slices.Max(r.servingCaps), func(capBytes int64) bool { return r.computeRecords(capBytes) >= limitBytes })
	}
	return r
}

// countLinks leaves out the shares of the predecessors, whose links take no further message. So a restart of all nodes
// does not lower their record limits. A pool still grows with the predecessors.
func countLinks(runningCount, predecessorCount int) int {
	if runningCount+predecessorCount <= maxUnpooledMemberCount {
		return runningCount
	}
	const linksPerPoolPart = (minShareBytes + minPoolBytesPerLink) / minPoolBytesPerLink
	return runningCount + (predecessorCount+linksPerPoolPart-1)/linksPerPoolPart
}

func isInReserve(server *view.Member) bool { return server.Rack != "" && server.IsDemoted() }

func divide(dividend, divisor int64) float64 { return float64(dividend) / float64(divisor) }

func (r *Reserve) computeRecords(capBytes int64) int64 {
	return computeRecordBytes(capBytes, r.linkCount)
}

// searchCap returns the least cap from lowBytes on that is sufficient, or highBytes.
func searchCap(lowBytes, highBytes int64, isSufficient func(int64) bool) int64 {
	return lowBytes + int64(sort.Search(int(highBytes-lowBytes), func(offset int) bool { return isSufficient(lowBytes + int64(offset)) }))
}

// sumSurvivors returns the record limits that are left after the worst covered failure, after the loss of a rack, and without
// a further failure. It counts at most maxCapBytes of each cap.
func (r *Reserve) sumSurvivors(maxCapBytes int64) (survivorBytes, rackSurvivorBytes, servingBytes int64) {
	limits, rackLimits := make([]int64, len(r.servers)), make(map[view.MemberID]int64)
	var totalBytes, demotedBytes, rackBytes, largestBytes int64
	for index, domain := range r.domains {
		server := &r.servers[index]
		limits[index] = r.computeRecords(min(server.CapBytes, maxCapBytes))
		totalBytes += limits[index]
		if rackLimits[domain] += limits[index]; domain != server.ID {
			rackBytes = max(rackBytes, rackLimits[domain])
		}
		if isInReserve(server) {
			demotedBytes += limits[index]
		}
	}
	slices.Sort(limits)
	for _, limitBytes := range limits[len(limits)-r.failureCount:] {
		largestBytes += limitBytes
	}
	servingBytes = max(totalBytes-demotedBytes, 1)
	subtractReserve := func(reservedBytes int64) int64 { return servingBytes - max(reservedBytes-demotedBytes-r.lostBytes, 0) }
	return subtractReserve(max(largestBytes, rackBytes)), subtractReserve(rackBytes), servingBytes
}

// computeCapLimit returns the highest limit on each of the ascending caps with which they sum to at most totalBytes,
// or math.MaxInt64 if they need none.
func computeCapLimit(caps []int64, totalBytes int64) int64 {
	for index, capBytes := range caps {
		if limitBytes := totalBytes / int64(len(caps)-index); limitBytes < capBytes {
			return limitBytes
		}
		totalBytes -= capBytes
	}
	return math.MaxInt64
}

// computeRequiredCap returns the part of capBytes that the server needs for its effective cap, or as a survivor.
func (r *Reserve) computeRequiredCap(capBytes int64) int64 {
	if capBytes <= r.MaxEffectiveCap {
		return capBytes
	}
	requiredBytes, _, _ := r.sumSurvivors(math.MaxInt64)
	return searchCap(r.MaxEffectiveCap, capBytes, func(maxCapBytes int64) bool {
		survivorBytes, _, _ := r.sumSurvivors(maxCapBytes)
		return survivorBytes >= requiredBytes
	})
}

// computeGroupBytes returns the size of a group that is rebuilt without a reservation. Such groups leave less than that size
// unused in each survivor's reserve, and all of a smaller reserve. Together that is groupFraction of the effective caps.
func (r *Reserve) computeGroupBytes() int64 {
	reserves, totalBytes := make([]int64, len(r.servingCaps)), int64(0)
	for index, capBytes := range r.servingCaps {
		capBytes = min(capBytes, r.MaxEffectiveCap)
		reserves[index] = scale(capBytes, 1-min(r.survivorFraction, maxSurvivorFraction)+reserveMargin)
		totalBytes += scale(capBytes, groupFraction)
	}
	return computeCapLimit(reserves, totalBytes)
}
