package detector

import (
	"cmp"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// This file has rule 8: a server that lacks CPU time gives up its roles, if others have that time. Lag is judged only
// against that of other servers, since moving a role adds to the load of a cluster that is slow as a whole. It is never
// evidence for a death.

const (
	// A server is slow beside another whose lag is lower by lagRatio. A handover is immediate, and so needs more lag
	// than a drain, which waits for it to last.
	minHandoverLag, minDrainLag, lagRatio = 120 * time.Millisecond, 50 * time.Millisecond, 4
	// A drain moves only the work as a master, and the server's own requests then all need the network. So
	// it needs a MasterRate above minMasterRateRatio times the ClientRate.
	minMasterRateRatio = 2
	// A drain starts at minDrainLag, after slowDuration above minSlowLag. The lag of two successive pauses decays sooner.
	minSlowLag, slowDuration = minDrainLag / 2, 8 * time.Second
	// At most one in serversPerSlowServer servers is drained for its lag.
	serversPerSlowServer = 3
	// A server gets its roles back after slowHoldFactor failure timeouts without such a lag, which the roles may have caused.
	slowHoldFactor = 10
)

// lagState is the part of a memberState that rule 8 depends on. Its times are readings of the quorum clock.
type lagState struct {
	// normalTime is the last time at which the server was not slow.
	normalTime time.Duration
	// The server is drained until drainDeadline.
	drainDeadline time.Duration
}

// RecordLag updates Renewal.Lag of a member between its renewals.
func (d *Detector) RecordLag(id view.MemberID, lag time.Duration) {
	if m := d.byID[id]; m != nil {
		m.renewal.Lag = lag
	}
}

// NeedsDrain reports whether the server with the given id must give up its shards, groups and vote for its lag.
func (d *Detector) NeedsDrain(id view.MemberID) bool {
	m := d.byID[id]
	return m != nil && d.quorumTime < m.drainDeadline
}

func (m *memberState) isSlowBeside(other *memberState, minLag time.Duration) bool {
	return m.renewal.Lag >= max(minLag, lagRatio*other.renewal.Lag)
}

// hasFasterCandidate reports whether the coordinator is slow beside a voter that could take over.
func (d *Detector) hasFasterCandidate() bool {
	self := d.byNode[d.self]
	return self != nil && self.renewal.Lag >= minHandoverLag &&
		slices.ContainsFunc(d.listCandidates(), func(m *memberState) bool {
			return m.hasShownLease && self.isSlowBeside(m, minHandoverLag)
		})
}

// continueDrain keeps the drain of an earlier term if the first renewal of m in this one still shows a lag.
func (d *Detector) continueDrain(m *memberState, quorumTime time.Duration) {
	if !m.hasShownLease && m.renewal.IsDrained && !m.renewal.IsDraining && m.renewal.Lag >= minSlowLag && !m.IsWorker {
		m.drainDeadline = quorumTime + slowHoldFactor*d.timing.timeout
	}
}

// updateSlowServers drains the servers that have been slow for slowDuration beside most servers. Those must
// be in service, and stay so.
func (d *Detector) updateSlowServers(decision *Decision) {
	var references []*memberState
	drainCount := 0
	for _, m := range d.members {
		if d.NeedsDrain(m.ID) {
			drainCount++
		} else if !m.renewal.IsDraining && !d.isSuspect(m) {
			references = append(references, m)
		}
	}
	slices.SortFunc(references, func(a, b *memberState) int { return cmp.Compare(a.renewal.Lag, b.renewal.Lag) })
	medianIndex := len(d.members) / 2
	for _, m := range d.members {
		switch {
		case medianIndex >= len(references):
			m.normalTime, m.drainDeadline = d.quorumTime, 0
		case !m.isSlowBeside(references[medianIndex], minSlowLag) || d.isSuspect(m):
			m.normalTime = d.quorumTime
		case d.NeedsDrain(m.ID):
			m.drainDeadline = d.quorumTime + slowHoldFactor*d.timing.timeout
		case d.quorumTime-m.normalTime >= slowDuration && m.renewal.Lag >= minDrainLag && !d.isOverloaded() && !d.isRecovering &&
			m.renewal.MasterRate > minMasterRateRatio*m.renewal.ClientRate && drainCount < len(d.members)/serversPerSlowServer:
			m.drainDeadline, drainCount = d.quorumTime+slowHoldFactor*d.timing.timeout, drainCount+1
			decision.SlowNodes = append(decision.SlowNodes, m.Node)
		}
	}
}
