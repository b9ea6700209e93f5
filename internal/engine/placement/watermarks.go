package placement

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// Watermarks holds one node's memory thresholds in bytes, in ascending order.
type Watermarks struct {
	// Group is the size from which a group needs a standby. MinGroup is that size on the smallest server.
	MinGroup, Group int64
	// Shed is the usage above which the node drops idle state and sheds groups.
	Shed int64
	// Requester limits the records of the node's own clients. It is above Shed, so that they can displace its groups.
	Requester int64
	// Admission is the usage above which new locks are refused.
	Admission int64
	// Rebuild is the usage up to which the node accepts a dead node's groups.
	Rebuild int64
	// Records is the usage up to which any record can be allocated. The rest of
	// the cap is for messages that cannot be refused.
	Records int64
	// FailureCount is the number of deaths that the memory reserve covers.
	FailureCount int
	// EffectiveCap is the part of the cap that determines Shed, Admission and the node's share of the groups.
	EffectiveCap int64
	// Surplus is the memory above Admission that the reserve does not need. Only state that no other
	// node would have to rebuild may use it, and raises Shed, Requester and Admission by as much.
	Surplus int64
}

// ComputeRecordLimit returns the largest Watermarks.Records of a node with capBytes.
func ComputeRecordLimit(capBytes int64) int64 { return scale(capBytes, recordFraction) }

// ComputeWatermarks returns the thresholds of a node with capBytes among members.
// The reserves above Admission together hold the state of the largest nodes that may fail, or of the largest rack.
func ComputeWatermarks(capBytes int64, members []view.Member) Watermarks {
	return ComputeServerWatermarks(capBytes, members, 0, 0)
}

// ComputeServerWatermarks is ComputeWatermarks for a server that also has links to workerCount workers, in a view with lostCapBytes.
func ComputeServerWatermarks(capBytes int64, members []view.Member, workerCount int, lostCapBytes int64) Watermarks {
	return ComputeReserve(members, workerCount, lostCapBytes).ComputeWatermarks(capBytes)
}

// ComputeWatermarks returns the thresholds of a server with capBytes.
func (r *Reserve) ComputeWatermarks(capBytes int64) Watermarks {
	records, effectiveCap := r.computeRecords(capBytes), min(capBytes, r.MaxEffectiveCap)
	marks := Watermarks{
		MinGroup: scale(r.smallestCapBytes, groupFraction), Group: min(r.computeGroupBytes(), scale(effectiveCap, groupFraction)),
		Rebuild: scale(records, 0.98), Records: records, FailureCount: r.failureCount, EffectiveCap: effectiveCap,
		Surplus: scale(records-r.computeRecords(r.computeRequiredCap(capBytes)), maxAdmissionFraction),
	}
	marks.setAdmission(r.ComputeAdmission(capBytes))
	return marks
}

// ComputeAdmission returns Watermarks.Admission in constant time.
func (r *Reserve) ComputeAdmission(capBytes int64) int64 {
	capBytes = min(capBytes, r.MaxEffectiveCap)
	return min(scale(capBytes, maxAdmissionFraction*max(r.rackSurvivorFraction, minAdmissionFraction)),
		scale(r.computeRecords(capBytes), max(r.survivorFraction-reserveMargin, minAdmissionFraction)))
}

func (w *Watermarks) setAdmission(bytes int64) {
	w.Shed, w.Requester, w.Admission = scale(bytes, shedFraction), scale(bytes, 0.97), bytes
}

const (
	// minAdmissionFraction keeps a cluster usable when one rack has nearly all servers.
	minAdmissionFraction = 0.1
	maxAdmissionFraction = 0.85
	// reserveMargin is the part of the record limit that stays free beyond the memory reserve.
	reserveMargin = 0.05
	// Above maxSurvivorFraction, maxAdmissionFraction determines the admission watermark.
	maxSurvivorFraction = maxAdmissionFraction/recordFraction + reserveMargin
	recordFraction      = 0.94
	groupFraction       = 0.045
	// shedFraction is a part of the admission watermark.
	shedFraction = 0.88
)

func scale(bytes int64, fraction float64) int64 { return int64(float64(bytes) * fraction) }

// ComputeRetryHint returns how long a refused client should wait. It grows from
// 50 ms to 2 s with the usage beyond limit and with the node's recent refusals.
// jitter is uniform in [0, 1).
func ComputeRetryHint(usedBytes, limitBytes int64, recentRefusals, jitter float64) time.Duration {
	excess := max(float64(usedBytes)/float64(limitBytes)-1, 0)
	seconds := min(0.05+10*excess+recentRefusals/2000, 2)
	return time.Duration(seconds * (0.5 + jitter) * float64(time.Second))
}
