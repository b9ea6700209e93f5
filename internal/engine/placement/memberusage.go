package placement

import "github.com/lofthouse-pictures/loftlock/internal/cluster/view"

// GetUsage returns a member's used bytes, with those sent to it since its report, as a fraction of its cap.
func (l *Loads) GetUsage(id view.MemberID) float64 {
	node := l.find(id)
	if node == nil {
		return 0
	}
	return float64(node.reported.UsedBytes+node.sentBytes) / float64(node.member.CapBytes)
}
