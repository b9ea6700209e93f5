package placement

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// Watermarks holds one node's memory thresholds in bytes, in ascending order.
type Watermarks struct {
	// Group is the size of a group from which its congested resources are refused.
	Group int64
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
}

// ComputeRecordLimit returns the largest Watermarks.Records of a node with capBytes.
func ComputeRecordLimit(capBytes int64) int64 { return scale(capBytes, 0.94) }

// ComputeWatermarks returns the thresholds of a node with capBytes among members.
// The reserves above Admission together hold the state of the largest nodes that may fail, or of the largest rack.
func ComputeWatermarks(capBytes int64, members []view.Member) Watermarks {
	return ComputeServerWatermarks(capBytes, members, 0, 0)
}

// ComputeServerWatermarks is ComputeWatermarks for a server that also has links to workerCount workers, in a view with lostCapBytes.
func ComputeServerWatermarks(capBytes int64, members []view.Member, workerCount int, lostCapBytes int64) Watermarks {
	reserve := computeReserve(members, lostCapBytes)
	records := computeRecordBytes(capBytes, len(members)+workerCount)
	marks := Watermarks{Group: scale(reserve.smallestCapBytes, 0.045), Rebuild: scale(records, 0.98), Records: records, FailureCount: reserve.failureCount}
	marks.setAdmission(min(scale(capBytes, maxAdmissionFraction*max(reserve.rackSurvivorFraction, minAdmissionFraction)),
		scale(records, max(reserve.survivorFraction-reserveMargin, minAdmissionFraction))))
	return marks
}

func (w *Watermarks) setAdmission(bytes int64) {
	w.Shed, w.Requester, w.Admission = scale(bytes, 0.88), scale(bytes, 0.97), bytes
}

const (
	// minAdmissionFraction keeps a cluster usable when one cap dwarfs the others.
	minAdmissionFraction = 0.1
	maxAdmissionFraction = 0.85
	// reserveMargin is the part of the record limit that stays free beyond the memory reserve.
	reserveMargin = 0.05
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
