package membership

import (
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// ListFenceMembers returns the live servers if this node is the coordinator, which would
// run their fence agents, and whether a dead server is still to be fenced.
func (m *Machine) ListFenceMembers() (members []fence.Member, isFencePending bool) {
	if m.coordinator == nil {
		return nil, false
	}
	allowlist := m.coordinator.getAllowlist()
	for _, member := range m.coordinator.getState().Members {
		if member.Stage != replicated.StageAlive {
			isFencePending = true
		} else if len(member.Fence.Devices) > 0 {
			members = append(members, fence.Member{Target: member.GetFenceTarget(), Config: *member.Fence, Allowlist: allowlist})
		}
	}
	return members, isFencePending
}
