package placement

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
)

// SumAdmissionBytes returns the sum of the admission watermarks of servers beside workerCount workers, with a whole reserve.
func SumAdmissionBytes(servers []view.Member, workerCount int) int64 {
	return ComputeReserve(servers, workerCount, 0).SumAdmissionBytes()
}

// SumAdmissionBytes returns the sum of the servers' admission watermarks.
func (r *Reserve) SumAdmissionBytes() (totalBytes int64) {
	for _, server := range r.servers {
		totalBytes += r.ComputeAdmission(server.CapBytes)
	}
	return totalBytes
}

// CheckCapacity returns an error if servers, of which one has a lowered cap, would not hold usedBytes beside their reserve.
func CheckCapacity(servers []view.Member, workerCount int, usedBytes int64) error {
	if limitBytes := SumAdmissionBytes(servers, workerCount); usedBytes > limitBytes {
		return fmt.Errorf("with that memory_cap the servers would admit %v, and they use %v: release locks or add a server first",
			bytesize.Size(limitBytes), bytesize.Size(usedBytes))
	}
	return nil
}
