package placement

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
)

// Tick is a node-local time in units of TickDuration. It wraps after 8 years.
type Tick uint32

// TickDuration is the resolution of the policy's clock.
const TickDuration = time.Second / 16

// ToTick converts a clock reading or a duration.
func ToTick(duration time.Duration) Tick { return Tick(duration / TickDuration) }

// ShortTick is the low half of a Tick. It wraps after 68 minutes.
type ShortTick uint16

// ToShortTick converts a clock reading.
func ToShortTick(now time.Duration) ShortTick { return ShortTick(ToTick(now)) }

const (
	// dominanceWeight is the number of a candidate's requests that one request
	// of another node cancels. With 3, a node needs over 75% of the requests.
	dominanceWeight = 3
	// A move costs about as much as moveCostRequests remote requests, plus one
	// for every cellsPerRequest cells that it transfers.
	moveCostRequests = 8
	cellsPerRequest  = 256
	// With a lower cohortLead, moves of files that are used only once exhaust the Quota.
	cohortLead = 12

	halfLifeTicks = 2 * 16

	baseCooldown = Tick(8)
	maxLevel     = 11 // a cooldown of 17 minutes
	// returnMemory is how long after its cooldown a group remembers its previous masters.
	returnMemory = Tick(60 * 16)
)

// BusyRate is the requests per second from which a group is not shed for balance.
// A slower group cannot gain the lead that an affinity move needs, so it does not return.
const BusyRate = 2

// Usage is a master's access record of one group. It has no pointers and fits
// in 24 bytes. The cooldown and the previous masters travel with the group.
type Usage struct {
	requestCount float32 // decays with halfLifeTicks
	decayedAt    Tick
	movableAt    Tick
	// candidate leads all other nodes together by lead, as in a weighted majority vote.
	candidate       view.MemberID
	lead            uint16
	previousMasters [3]view.MemberID
	level           uint8 // the cooldown is baseCooldown << level
}

// Record counts one request of node.
func (u *Usage) Record(node view.MemberID, now Tick, cellCount uint32) {
	if elapsed := now - u.decayedAt; elapsed >= halfLifeTicks/4 {
		factor := computeDecay(elapsed)
		u.requestCount *= factor
		u.lead = uint16(float32(u.lead)*factor + 0.5)
		u.decayedAt = now
	}
	u.requestCount++
	switch {
	case node == u.candidate:
		u.lead = min(u.lead+1, 2*computeMoveCost(cellCount))
	case u.lead >= dominanceWeight:
		u.lead -= dominanceWeight
	default:
		u.candidate, u.lead = node, 1
	}
}

func computeDecay(elapsed Tick) float32 {
	return float32(math.Exp2(-float64(elapsed) / halfLifeTicks))
}

func computeMoveCost(cellCount uint32) uint16 {
	return uint16(min(moveCostRequests+cellCount/cellsPerRequest, math.MaxUint16/4))
}

// GetDominantNode returns the node whose recent requests would repay a move of
// cellCount cells, or zero.
func (u *Usage) GetDominantNode(cellCount uint32) view.MemberID {
	if u.lead < computeMoveCost(cellCount) {
		return 0
	}
	return u.candidate
}

// IsLedBy reports whether node has made most of the latest requests.
func (u *Usage) IsLedBy(node view.MemberID) bool { return u.candidate == node }

// IsCohortDominatedBy reports whether node has used enough distinct files of a cohort to repay its move.
func (u *Usage) IsCohortDominatedBy(node view.MemberID) bool {
	return u.candidate == node && u.lead >= cohortLead
}

// GetRate returns the recent requests per second.
func (u *Usage) GetRate(now Tick) float64 {
	const meanLifeSeconds = halfLifeTicks * float64(TickDuration) / float64(time.Second) / math.Ln2
	return float64(u.requestCount*computeDecay(now-u.decayedAt)) / meanLifeSeconds
}

// IsMovable reports whether the group's cooldown is over.
func (u *Usage) IsMovable(now Tick) bool { return u.movableAt == 0 || int32(now-u.movableAt) >= 0 }

// Postpone starts a short cooldown, after a target has declined the group or a cohort has begun to move.
func (u *Usage) Postpone(now Tick) { u.movableAt = now + 2*baseCooldown }

// PenalizeReturn makes the next cooldown eight times longer still if the group
// returns for a second time, to target. It is for cohorts, whose return costs hundreds of migrations.
func (u *Usage) PenalizeReturn(target view.MemberID, now Tick) {
	if u.level > 0 && !u.hasOutlivedHistory(now) && slices.Contains(u.previousMasters[:], target) {
		u.level = min(u.level+3, maxLevel)
	}
}

// IsForgettable reports whether the record no longer influences any decision.
func (u *Usage) IsForgettable(now Tick) bool {
	return now-u.decayedAt > 4*halfLifeTicks && (u.previousMasters[0] == 0 || u.hasOutlivedHistory(now))
}

func (u *Usage) hasOutlivedHistory(now Tick) bool {
	return int32(now-u.movableAt) > int32(returnMemory+baseCooldown<<u.level)
}

// travelLength is the size of the state that AppendTravelState writes.
const travelLength = 7

// AppendTravelState appends the state that moves with the group from source to
// target. The cooldown quadruples if the group returns to a recent master, and else shrinks.
func (u *Usage) AppendTravelState(buffer []byte, source, target view.MemberID, now Tick) []byte {
	level, previous := u.level, u.previousMasters
	if u.hasOutlivedHistory(now) {
		level, previous = 0, [3]view.MemberID{}
	}
	if slices.Contains(previous[:], target) {
		level = min(level+2, maxLevel)
	} else {
		level /= 2
	}
	buffer = append(buffer, level)
	for _, member := range [...]view.MemberID{source, previous[0], previous[1]} {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(member))
	}
	return buffer
}

// LoadTravelState starts the record of a group that has arrived with state.
func (u *Usage) LoadTravelState(state []byte, now Tick) {
	if len(state) < travelLength {
		return
	}
	level := min(state[0], maxLevel)
	*u = Usage{decayedAt: now, movableAt: now + baseCooldown<<level, level: level}
	for index := range u.previousMasters {
		u.previousMasters[index] = view.MemberID(binary.LittleEndian.Uint16(state[1+2*index:]))
	}
}
