package placement

import "github.com/lofthouse-pictures/loftlock/internal/cluster/view"

// ComputeWorkerCapacity returns the number of workers for which a server divides the memory of its links. It is at least
// workerCount, and stays at previousCapacity while that fits, so that churn seldom changes every link's credit.
func ComputeWorkerCapacity(workerCount, previousCapacity int) int {
	const workersPerSpare = 8
	if workerCount <= previousCapacity && workerCount >= previousCapacity-previousCapacity/(workersPerSpare/2) {
		return previousCapacity
	}
	return min(workerCount+workerCount/workersPerSpare, max(workerCount, view.MaxMemberCount))
}

// ComputeWorkerWatermarks returns the thresholds of a worker with capBytes. It has no reserve, since it rebuilds nothing.
func ComputeWorkerWatermarks(capBytes int64, servers []view.Member) Watermarks {
	marks := ComputeWatermarks(capBytes, servers)
	marks.EffectiveCap, marks.Surplus = capBytes, 0
	marks.setAdmission(min(scale(capBytes, maxAdmissionFraction), scale(marks.Records, 1-reserveMargin)))
	return marks
}
