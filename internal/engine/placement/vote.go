package placement

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
)

const (
	// dominanceWeight is the number of a candidate's requests that one request
	// of another node cancels. With 3, a node needs over 75% of the requests.
	dominanceWeight = 3
	// A move is repaid by minMoveCost remote requests and one more for each cellsPerSmallRequest cells. A
	// large group's cells move for less: it needs largeMoveCost, and one for each cellsPerLargeRequest.
	minMoveCost          = 2
	cellsPerSmallRequest = 32
	largeMoveCost        = 8
	cellsPerLargeRequest = 256
	maxMoveCost          = 100
	// handoverTime is the pause after which a request of another node starts a new count.
	handoverTime = 250 * time.Millisecond
)

// Vote is a weighted majority vote over requests: Candidate leads all other nodes together by Lead.
// It does not decay, so it does not depend on the rate at which a group is used.
type Vote struct {
	Candidate view.MemberID
	Lead      uint8
}

// ComputeMoveCost returns the number of remote requests that cost as much as the move of cellCount cells.
func ComputeMoveCost(cellCount uint32) uint8 {
	return uint8(min(minMoveCost+cellCount/cellsPerSmallRequest, largeMoveCost+cellCount/cellsPerLargeRequest,
		maxMoveCost))
}

// Record counts a request of user that came idleTime after the last, and reports whether its lead repays cost.
func (v *Vote) Record(user view.MemberID, cost uint8, idleTime time.Duration) bool {
	switch {
	case user == v.Candidate:
		v.Lead = min(v.Lead+1, 2*cost)
	case v.Lead > cost && idleTime >= handoverTime:
		// A group that one node has used alone, and has stopped using, is likely to be the next node's alone.
		v.Candidate, v.Lead = user, minMoveCost
	case v.Lead >= dominanceWeight:
		v.Lead -= dominanceWeight
	default:
		v.Candidate, v.Lead = user, 1
	}
	return v.Candidate == user && v.Lead >= cost
}
