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
	halfLifeTicks = 2 * 16

	baseCooldown = Tick(8)
	maxLevel     = 11 // a cooldown of 17 minutes
	// returnMemory is how long after its cooldown a group remembers its previous masters.
	returnMemory = Tick(60 * 16)
)

// BusyRate is the requests per second from which a group is not shed for balance.
const BusyRate = 2

// Usage is a master's access record of one group. It has no pointers and fits
// in 24 bytes. The cooldown and the previous masters travel with the group.
type Usage struct {
	requestCount    float32 // decays with halfLifeTicks
	decayedAt       Tick
	movableAt       Tick
	previousMasters [3]view.MemberID
	level           uint8 // the cooldown is baseCooldown << level
}

// Record counts one request.
func (u *Usage) Record(now Tick) {
	if elapsed := now - u.decayedAt; elapsed >= halfLifeTicks/4 {
		u.requestCount *= computeDecay(elapsed)
		u.decayedAt = now
	}
	u.requestCount++
}

func computeDecay(elapsed Tick) float32 {
	return float32(math.Exp2(-float64(elapsed) / halfLifeTicks))
}

// GetRate returns the recent requests per second.
func (u *Usage) GetRate(now Tick) float64 {
	const meanLifeSeconds = halfLifeTicks * float64(TickDuration) / float64(time.Second) / math.Ln2
	return float64(u.requestCount*computeDecay(now-u.decayedAt)) / meanLifeSeconds
}

// IsMovable reports whether the group's cooldown is over.
func (u *Usage) IsMovable(now Tick) bool { return u.movableAt == 0 || int32(now-u.movableAt) >= 0 }

// Postpone starts a short cooldown, after a target has declined the group.
func (u *Usage) Postpone(now Tick) { u.movableAt = now + 2*baseCooldown }

// PenalizeReturn makes the next cooldown 32 times as long if the group returns to target and has returned before.
func (u *Usage) PenalizeReturn(target view.MemberID) {
	const addedLevelCount = 5
	if u.level > 0 && slices.Contains(u.previousMasters[:], target) {
		u.level = min(u.level+addedLevelCount, maxLevel)
	}
}

// IsExpired reports whether the record no longer influences any decision.
func (u *Usage) IsExpired(now Tick) bool {
	return now-u.decayedAt > 4*halfLifeTicks && (u.previousMasters[0] == 0 || u.hasOutlivedHistory(now))
}

func (u *Usage) hasOutlivedHistory(now Tick) bool {
	return int32(now-u.movableAt) > int32(returnMemory+baseCooldown<<u.level)
}

// migrationStateLength is the size of the state that AppendMigrationState writes.
const migrationStateLength = 7

// AppendMigrationState appends the state that moves with the group from source to
// target. The cooldown quadruples if the group returns to a recent master, and else shrinks.
func (u *Usage) AppendMigrationState(buffer []byte, source, target view.MemberID, now Tick) []byte {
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

// LoadMigrationState starts the record of a group that has arrived with state.
func (u *Usage) LoadMigrationState(state []byte, now Tick) {
	if len(state) < migrationStateLength {
		return
	}
	level := min(state[0], maxLevel)
	*u = Usage{decayedAt: now, movableAt: now + baseCooldown<<level, level: level}
	for index := range u.previousMasters {
		u.previousMasters[index] = view.MemberID(binary.LittleEndian.Uint16(state[1+2*index:]))
	}
}
