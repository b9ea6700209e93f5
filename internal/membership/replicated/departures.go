package replicated

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

// MinDepartureCount departures of each role stay in the state after Header.ExpiredVersion has passed them.
const MinDepartureCount = 256

// Departure describes a removed member.
type Departure struct {
	ID          view.MemberID `json:"id"`
	Node        uint32        `json:"node"`
	Incarnation uint64        `json:"incarnation"`
	Name        string        `json:"name,omitempty"`
	Role        view.Role     `json:"role,omitempty"`
	// JoinEpoch and Epoch are those of the first states with and without the member, and so are JoinVersion and Version.
	// The versions are zero in a departure from before stored format 5.
	JoinEpoch   uint32 `json:"join_epoch,omitempty"`
	Epoch       uint32 `json:"epoch,omitempty"`
	JoinVersion uint64 `json:"join_version,omitempty"`
	Version     uint64 `json:"version,omitempty"`
	// IsReplaced is set for a predecessor that its successor has released.
	IsReplaced bool `json:"replaced,omitempty"`
	// Cause is empty for that, and if the member left after a drain.
	Cause        string          `json:"cause,omitempty"`
	AgentTimeout time.Duration   `json:"agent_timeout,omitempty"`
	History      *FailureHistory `json:"history,omitempty"`
	// FenceScope is set with AgentTimeout, which is zero unless an earlier coordinator may still run an agent.
	FenceScope *fence.Scope `json:"fence_scope,omitempty"`
}

// FindDeparture returns the departure of the given incarnation of node, or nil.
func (s *State) FindDeparture(node uint32, incarnation uint64) *Departure {
	matches := func(d *Departure) bool { return d.Node == node && d.Incarnation == incarnation }
	if departed := FindFirst(s.Departures, matches); departed != nil {
		return departed
	}
	return FindFirst(s.WorkerDepartures, matches)
}

// FindLastDeparture returns the latest departure of node in either role, or an empty one.
func (s *State) FindLastDeparture(node uint32) (last Departure) {
	for _, departures := range [...][]Departure{s.Departures, s.WorkerDepartures} {
		for index := len(departures) - 1; index >= 0 && departures[index].Version >= last.Version; index-- {
			if departures[index].Node == node {
				last = departures[index]
				break
			}
		}
	}
	return last
}

// applyDepartures returns what c makes of departures, which are those with the given role. It appends to that slice.
func applyDepartures(departures []Departure, c *Change, role view.Role) []Departure {
	for _, departed := range c.Departures {
		if departed.Role == role {
			departures = append(departures, departed)
		}
	}
	for len(departures) > MinDepartureCount && departures[0].Version <= c.ExpiredVersion {
		departures = departures[1:]
	}
	return departures
}
