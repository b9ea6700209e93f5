package detector

import (
	"math"
	"math/bits"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

const (
	// maxNewTargetCount targets get their first probe in one round, since each may cost a TLS handshake.
	maxNewTargetCount = 48
	// minLossCount missed rounds in a Result's history make it lossy. TCP hides a loss of 10% from most rounds.
	minLossCount = 2
	// An answer after slowAnswerDelay has probably been retransmitted, which takes Linux at least 200 ms.
	slowAnswerDelay = 150 * time.Millisecond
)

// Target is a member to probe.
type Target struct {
	ID          view.MemberID `json:"id"`
	Address     string        `json:"address"`
	Incarnation uint64        `json:"incarnation"`
	IsWorker    bool          `json:"worker,omitempty"`
}

// Result is the recent history of the probes of one target. It counts rounds and not time, so that
// a prober that was stalled does not blame its target.
type Result struct {
	ID view.MemberID `json:"id"`
	// RoundCount is the number of rounds in MissedRounds, at most roundsPerTimeout.
	RoundCount uint8 `json:"rounds,omitempty"`
	// MissedRounds has a bit for each round without an answer. Bit 0 is the latest round.
	MissedRounds uint16 `json:"missed,omitempty"`
	// SlowRounds also has the bits of the rounds whose answer was slow.
	SlowRounds uint16 `json:"slow,omitempty"`
	// IsRefused is set if the target's address refused a connection in this round or the last.
	IsRefused bool `json:"refused,omitempty"`
	// IsBlockedLocally is set if the prober's own machine stops its packets to the target.
	IsBlockedLocally bool `json:"blocked_locally,omitempty"`
	// IsAnswerUnsent and IsAnswerLost say what happens to the prober's answers to the target's dials.
	IsAnswerUnsent bool `json:"answer_unsent,omitempty"`
	IsAnswerLost   bool `json:"answer_lost,omitempty"`
}

func (r *Result) addRound(missedBit, slowBit uint16) {
	r.RoundCount = min(r.RoundCount+1, roundsPerTimeout)
	r.MissedRounds = (r.MissedRounds<<1 | missedBit) & (1<<roundsPerTimeout - 1)
	r.SlowRounds = (r.SlowRounds<<1 | slowBit) & (1<<roundsPerTimeout - 1)
}

// countSilentRounds returns the number of rounds since the last answer.
func (r *Result) countSilentRounds() int { return bits.TrailingZeros16(^r.MissedRounds) }

func (r *Result) isReached() bool { return r.RoundCount > 0 && r.MissedRounds&1 == 0 && !r.IsRefused }

// countLosses returns the missed rounds that follow an answer. Earlier ones may have waited for a connection.
func (r *Result) countLosses() int {
	answeredRounds := ^r.MissedRounds & (1<<r.RoundCount - 1)
	return bits.OnesCount16(r.MissedRounds & (1<<bits.Len16(answeredRounds) - 1))
}

// IsReliable reports whether the target has answered in every round for half of the failure timeout.
func (r *Result) IsReliable() bool {
	return r.RoundCount >= failedRoundCount && bits.TrailingZeros16(r.MissedRounds) >= failedRoundCount
}

// probe is a Prober's state for one target.
type probe struct {
	target Target
	result Result
	// The first probe was sent at startTime, which is math.MaxInt64 until then. The next is due at sendTime.
	startTime, sendTime time.Duration
	// isPending is set until the current round has an answer, and isRefusedInRound once it has a refusal.
	isPending, isRefusedInRound bool
}

// Prober schedules one node's probes and records their results.
type Prober struct {
	timing timing
	probes []*probe
	byID   map[view.MemberID]*probe
	// The targets are dropped at expiryTime. No probe is due before deadline.
	expiryTime, deadline time.Duration
	// batchSize targets have their first probe in the round that starts at batchTime.
	batchTime time.Duration
	batchSize int
}

// NewProber returns a Prober without targets.
func NewProber(failureTimeout time.Duration) *Prober {
	return &Prober{timing: newTiming(failureTimeout), deadline: math.MaxInt64}
}

// SetTargets replaces the targets, and keeps the results of those that stay. They are probed
// for one failure timeout, which outlasts an election.
func (p *Prober) SetTargets(now time.Duration, targets []Target) {
	previous := p.byID
	p.probes, p.byID = nil, make(map[view.MemberID]*probe, len(targets))
	for _, target := range targets {
		if p.byID[target.ID] != nil {
			continue
		}
		entry := previous[target.ID]
		if entry == nil || entry.target != target || now >= p.expiryTime {
			entry = &probe{target: target, result: Result{ID: target.ID}, startTime: math.MaxInt64, sendTime: now}
		}
		p.probes, p.byID[target.ID] = append(p.probes, entry), entry
	}
	p.expiryTime, p.deadline = now+p.timing.timeout, now
}

// startProbe starts entry, or defers it to the next round if this one has maxNewTargetCount new targets.
func (p *Prober) startProbe(now time.Duration, entry *probe) {
	if now >= p.batchTime+p.timing.round {
		p.batchTime, p.batchSize = now, 0
	}
	if p.batchSize == maxNewTargetCount {
		entry.sendTime = p.batchTime + p.timing.round
		return
	}
	p.batchSize++
	entry.startTime = now
}

// TakeDueTargets returns the targets to which a probe must be sent now, and the time of the next call.
func (p *Prober) TakeDueTargets(now time.Duration) (targets []Target, deadline time.Duration) {
	if now < p.deadline {
		return nil, p.deadline
	}
	if now >= p.expiryTime {
		p.probes, p.byID = nil, nil
	}
	p.deadline = math.MaxInt64
	for _, entry := range p.probes {
		if now >= entry.sendTime && now < entry.startTime {
			p.startProbe(now, entry)
		}
		if now >= entry.sendTime {
			if entry.isPending {
				entry.result.addRound(1, 1)
			}
			entry.result.IsRefused = entry.isRefusedInRound
			entry.isPending, entry.isRefusedInRound = true, false
			entry.sendTime = now + p.timing.round
			targets = append(targets, entry.target)
		}
		p.deadline = min(p.deadline, entry.sendTime)
	}
	return targets, p.deadline
}

// RecordAnswer records that the target with the given id has answered a probe.
func (p *Prober) RecordAnswer(now time.Duration, id view.MemberID) {
	if entry := p.byID[id]; entry != nil && entry.isPending {
		var slowBit uint16
		if probeTime := entry.sendTime - p.timing.round; now-probeTime >= slowAnswerDelay {
			slowBit = 1
		}
		entry.result.addRound(0, slowBit)
		entry.isPending, entry.isRefusedInRound, entry.result.IsRefused = false, false, false
	}
}

// RecordRefusal records that address refused a connection attempt that began at dialTime,
// and reports whether that changed a result.
func (p *Prober) RecordRefusal(address string, dialTime time.Duration) (isNew bool) {
	for _, entry := range p.probes {
		// An earlier attempt may have preceded the start of the target's daemon.
		if entry.target.Address == address && dialTime >= entry.startTime {
			isNew = isNew || !entry.result.IsRefused
			entry.result.IsRefused, entry.isRefusedInRound = true, true
		}
	}
	return isNew
}

// SetBlockedLocally sets Result.IsBlockedLocally for the present target with the given id.
func (p *Prober) SetBlockedLocally(id view.MemberID, isBlocked bool) {
	p.byID[id].result.IsBlockedLocally = isBlocked
}

// ExamineSilence sets Result.IsAnswerUnsent and Result.IsAnswerLost for the present target with the given id.
// It calls examineHandshakes only if that target has missed the last round. The evidence lasts until its next answer.
func (p *Prober) ExamineSilence(id view.MemberID, examineHandshakes func(address string) (isUnsent, isLost bool)) {
	entry := p.byID[id]
	result := &entry.result
	if result.countSilentRounds() == 0 {
		result.IsAnswerUnsent, result.IsAnswerLost = false, false
	} else if isUnsent, isLost := examineHandshakes(entry.target.Address); isLost || isUnsent && !result.IsAnswerLost {
		result.IsAnswerUnsent, result.IsAnswerLost = isUnsent, isLost
	}
}

// ListResults returns one result for each target.
func (p *Prober) ListResults() []Result {
	results := make([]Result, len(p.probes))
	for index, entry := range p.probes {
		results[index] = entry.result
	}
	return results
}
