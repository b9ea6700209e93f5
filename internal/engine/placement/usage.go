package placement

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// TickDuration is the resolution of a ShortTick.
const TickDuration = time.Second / 16

// ShortTick is a node-local time in units of TickDuration. It wraps after 68 minutes.
type ShortTick uint16

// ToShortTick converts a clock reading.
func ToShortTick(now time.Duration) ShortTick { return ShortTick(now / TickDuration) }

const (
	// cellsPerVisit is the number of cells whose transfer is estimated to cost as much as one remote visit.
	cellsPerVisit = 1024
	// maxVisitCount is the largest length that is stored for a run.
	maxVisitCount = 1<<7 - 1
	// isSampled marks a run that began on another node than the master, and so counts in the Forecast.
	isSampled = maxVisitCount + 1
	// isResumed marks a run that has continued after minPause.
	isResumed = maxVisitCount + 1
	// These replace the previous run's length, which counts as 2 if it was 1.
	unknownHistory = 0
	sharedHistory  = 1

	// A Usage ages in periods of 1<<periodBits nanoseconds, which is 2.1 s.
	periodBits = 31
	// userBitCount is the size of Usage.userBits. One bit is cleared in each period.
	userBitCount = 8
	// historyTimeout is the time after which a user or a run is forgotten.
	historyTimeout = time.Duration(userBitCount << periodBits)
	// manyUserBitCount bits are set by about 14 nodes.
	manyUserBitCount = userBitCount - 1
	// A group is shared from sharedUserBitCount bits. The length of its last run then says nothing about the next.
	sharedUserBitCount = 2
	// debtPerMove is the number of periods for which a move doubles the cost of the next.
	debtPerMove = 4
	maxDebt     = MaxRecentMoves * debtPerMove
	// wasRejected marks a group whose offer was rejected in this period.
	wasRejected = 1 << 7
)

// MaxRecentMoves is the largest result of Usage.CountRecentMoves.
const MaxRecentMoves = 8

// Usage is a master's record of the use of one group. It has 7 bytes and needs no alignment.
type Usage struct {
	// user makes the current run. visits holds the run's length and isSampled.
	user   [2]byte
	visits uint8
	// history holds isResumed and the length of the previous run.
	history uint8
	// userBits is a Bloom filter of the recent remote users, whose cached locations a move makes stale.
	userBits uint8
	// debt grows by debtPerMove with each offer, and falls by one in each period. It holds wasRejected.
	debt       uint8
	agedPeriod uint8
}

// GetUser returns the node that made the last request, or zero.
func (u *Usage) GetUser() view.MemberID { return view.MemberID(binary.LittleEndian.Uint16(u.user[:])) }

func (u *Usage) setUser(user view.MemberID) { binary.LittleEndian.PutUint16(u.user[:], uint16(user)) }

// CountVisits returns the length of the current run.
func (u *Usage) CountVisits() int { return int(u.visits &^ isSampled) }

func (u *Usage) countPreviousVisits() int { return int(u.history &^ isResumed) }

// IsSaturated reports whether further visits leave the length of the run unchanged.
func (u *Usage) IsSaturated() bool { return u.CountVisits() == maxVisitCount }

// HasSingleUser reports whether the current run is as long as a move costs.
func (u *Usage) HasSingleUser() bool { return u.CountVisits() >= moveVisitCount }

// HasLongRun reports whether the current run is too long to be the chance result of a group's many users.
func (u *Usage) HasLongRun() bool { return u.CountVisits() >= longRunLength }

// HasManyUsers reports whether so many nodes use the group that affinity would not move it.
func (u *Usage) HasManyUsers() bool { return bits.OnesCount8(u.userBits) >= manyUserBitCount }

// IsUsedLocally reports whether affinity would bring the group, last used idleTime ago, to its master self.
func (u *Usage) IsUsedLocally(self view.MemberID, idleTime time.Duration) bool {
	return u.GetUser() == self && idleTime <= historyTimeout && (u.visits&isSampled != 0 || u.HasSingleUser())
}

// GetRunState returns the state of the current run.
func (u *Usage) GetRunState() RunState {
	if u.history&isResumed != 0 {
		return newRunState(resumedClass, u.CountVisits())
	}
	return newRunState(classifyRun(int(u.history)), u.CountVisits())
}

// Age lets the debt and the users expire up to now.
func (u *Usage) Age(now time.Duration) {
	if elapsed := uint8(now>>periodBits) - u.agedPeriod; elapsed != 0 {
		u.debt &^= wasRejected
		u.debt -= min(u.debt, elapsed)
		u.userBits &= bits.RotateLeft8(0xFF<<elapsed, int(u.agedPeriod))
		u.agedPeriod += elapsed
	}
}

// RecordVisit counts a visit of user that came idleTime after the last use, here and in forecast.
func (u *Usage) RecordVisit(forecast *Forecast, user view.MemberID, isRemote bool, idleTime time.Duration) {
	if user != u.GetUser() {
		u.startRun(user, isRemote, idleTime)
	} else if u.visits&isSampled != 0 {
		forecast.countContinuation(u.GetRunState(), idleTime)
		if idleTime >= minPause {
			u.history |= isResumed
		}
	}
	if !u.IsSaturated() {
		u.visits++
	}
	if isRemote {
		u.userBits |= 1 << (user % userBitCount)
	}
	if u.visits&isSampled != 0 {
		forecast.countRuns(u.GetRunState(), 1)
	} else if u.visits == moveVisitCount && u.countPreviousVisits() >= moveVisitCount {
		// The master's own clients have returned, so a move for the previous run would have saved nothing.
		u.debt = uint8(u.CountRecentMoves() * debtPerMove)
	}
}

func (u *Usage) startRun(user view.MemberID, isRemote bool, idleTime time.Duration) {
	u.setUser(user)
	switch {
	case idleTime > historyTimeout, u.CountVisits() == 0:
		u.history = unknownHistory
	case bits.OnesCount8(u.userBits) >= sharedUserBitCount:
		u.history = sharedHistory
	default:
		u.history = uint8(max(u.CountVisits(), sharedHistory+1))
	}
	u.visits = 0
	if isRemote {
		u.visits = isSampled
	}
}

// CoversCost reports whether the group's own runs are long enough for
// what a move of cellCount cells costs beyond the moveVisitCount of the Forecast.
func (u *Usage) CoversCost(cellCount uint32) bool {
	setBitCount := bits.OnesCount8(u.userBits)
	if u.HasManyUsers() || u.WasRejected() {
		return false
	}
	// A stale location costs almost two visits, and each further bit stands for more users.
	redirectCost := (setBitCount - 1) * (setBitCount - 1)
	cost := min(moveVisitCount+int(cellCount/cellsPerVisit)+redirectCost, maxVisitCount) << (u.debt / debtPerMove)
	return max(u.CountVisits(), u.countPreviousVisits()) >= cost-moveVisitCount
}

func (u *Usage) addDebt() { u.debt = min(u.debt&^wasRejected+debtPerMove, maxDebt) }

// RecordRejection counts a rejected offer like a move, and prevents another in this period.
func (u *Usage) RecordRejection() {
	u.addDebt()
	u.debt |= wasRejected
}

// WasRejected reports whether an offer of the group has been rejected in this period.
func (u *Usage) WasRejected() bool { return u.debt&wasRejected != 0 }

// CountRecentMoves returns the debt in moves, rounded up.
func (u *Usage) CountRecentMoves() int {
	return (int(u.debt&^wasRejected) + debtPerMove - 1) / debtPerMove
}

// migrationStateLength is the length of the result of EncodeMigrationState.
const migrationStateLength = 5

// EncodeMigrationState returns the state that moves with the group. The run's sample leaves forecast with it.
func (u *Usage) EncodeMigrationState(forecast *Forecast) []byte {
	u.countSample(forecast, -1)
	return []byte{u.user[0], u.user[1], u.visits, u.history, u.debt}
}

// LoadMigrationState starts the record of a group that has arrived with state.
func (u *Usage) LoadMigrationState(forecast *Forecast, state []byte, now time.Duration) {
	if len(state) < migrationStateLength {
		return
	}
	u.Age(now)
	u.user, u.visits, u.history, u.debt = [2]byte(state), state[2], state[3], state[4]
	u.addDebt()
	u.countSample(forecast, 1)
}

func (u *Usage) countSample(forecast *Forecast, runCount float32) {
	if u.visits&isSampled != 0 {
		forecast.countRuns(u.GetRunState(), runCount)
	}
}
