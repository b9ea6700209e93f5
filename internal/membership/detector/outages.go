package detector

import (
	"math"
	"math/bits"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// This file has rule 6: an outage is evidence against its own member under rule 2, and for no other rule.

const (
	// outageRoundMargin rounds after an outage belong to it, since connections resume one by one.
	outageRoundMargin = 2
	// A single connection can resume up to reconnectionRoundCount rounds late, by TCP's backoff.
	reconnectionRoundCount = 4
)

// noOutage precedes every reading of the quorum clock, also one from before the term.
const noOutage time.Duration = math.MinInt64 / 2

// Outage describes a member whose last outage has ended Age ago. Age is negative if it lasts.
type Outage struct {
	ID  view.MemberID `json:"id"`
	Age time.Duration `json:"age"`
}

// listRecentOutages returns the outages that can still be in the history of a Result.
func (d *Detector) listRecentOutages() (outages []Outage) {
	for _, m := range d.members {
		if age := d.quorumTime - m.getOutageEnd(); age < d.timing.timeout {
			outages = append(outages, Outage{ID: m.ID, Age: age})
		}
	}
	return outages
}

// updateOutage extends the outage of the suspect m while it is part of a mass failure, and no observer reaches it or a majority
// misses it. The first needs no missed probe, since an outage can end before any result. A single suspect may be losing packets instead.
func (d *Detector) updateOutage(m *memberState, results tally) {
	if m.isLateWithOthers && (results.reachedCount == 0 || results.isMajority(results.silentCount)) {
		m.pendingOutageEnd = d.quorumTime + outageRoundMargin*d.timing.round
	}
}

// finishOutage is called when m renews. A pause of the daemon is no outage: it loses no packet.
func (d *Detector) finishOutage(m *memberState, hasPaused bool) {
	if m.pendingOutageEnd != noOutage && !hasPaused {
		m.outageEnd = m.pendingOutageEnd
		// The ages have counted the start of the outage, when m was no suspect yet, and maybe a reconnection after the last one.
		// So the gaps between outages add up to a verdict only if a healthy link would have resumed in them.
		countedTime := newTiming(m.FailureTimeout).suspicion + reconnectionRoundCount*d.timing.round
		for ends, link := range d.links {
			if ends[0] == m.ID || ends[1] == m.ID {
				link.ProbeAge, link.ReportAge = max(0, link.ProbeAge-countedTime), max(0, link.ReportAge-countedTime)
			}
		}
	}
	m.pendingOutageEnd = noOutage
}

// getOutageEnd returns the reading of the quorum clock at which the last outage of m ends, or noOutage. m may be nil.
func (m *memberState) getOutageEnd() time.Duration {
	if m == nil {
		return noOutage
	}
	return max(m.outageEnd, m.pendingOutageEnd)
}

// isReturning reports whether the suspect m may still be reconnecting, after an outage or with many others after an
// election. Another election would only make all of them start again.
func (d *Detector) isReturning(m *memberState) bool {
	outageEnd := m.getOutageEnd()
	return d.quorumTime < outageEnd || d.quorumTime < min(d.returnDeadline, outageEnd+d.timing.timeout) ||
		m.isLateWithOthers && d.quorumTime < d.timing.timeout/2
}

// excludeOutages returns the part of each of results, from the Prober on node, that follows the last outages of that
// node and of the target.
func (d *Detector) excludeOutages(quorumTime time.Duration, node uint32, results []Result) map[view.MemberID]*Result {
	proberOutageEnd := d.byNode[node].getOutageEnd()
	remaining := make(map[view.MemberID]*Result, len(results))
	for _, result := range results {
		outageEnd := max(proberOutageEnd, d.byID[result.ID].getOutageEnd())
		result.keepLatestRounds(int(min(quorumTime-outageEnd, d.timing.timeout) / d.timing.round))
		remaining[result.ID] = &result
	}
	return remaining
}

func (r *Result) keepLatestRounds(roundCount int) {
	r.RoundCount = uint8(max(0, min(roundCount, int(r.RoundCount))))
	mask := uint16(1)<<r.RoundCount - 1
	r.MissedRounds, r.SlowRounds = r.MissedRounds&mask, r.SlowRounds&mask
}

// isOneOutage reports whether the missed rounds are consecutive, and too few for more than a tolerated cut.
func (r *Result) isOneOutage() bool {
	run := r.MissedRounds >> bits.TrailingZeros16(r.MissedRounds)
	return run&(run+1) == 0 && bits.Len16(run) <= failedRoundCount+outageRoundMargin
}
