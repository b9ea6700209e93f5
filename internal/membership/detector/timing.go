package detector

import "time"

const (
	// roundsPerTimeout probe rounds make one failure timeout. It is also the length of a Result's history.
	roundsPerTimeout = 12
	// failedRoundCount consecutive rounds without an answer mean that a prober has failed to reach its target.
	// They leave time for a first connection, whose first packet can take seconds.
	failedRoundCount = roundsPerTimeout / 2
	// silentRoundCount consecutive rounds are enough for a decision that removes no additional member:
	// a handover, or the choice between the ends of a broken link.
	silentRoundCount = roundsPerTimeout / 3
	// brokenRoundCount consecutive rounds are needed instead where a handover is costly.
	brokenRoundCount = roundsPerTimeout * 3 / 4
)

// timing holds the intervals that derive from a failure timeout. The comments give their values at 6 s.
type timing struct {
	timeout time.Duration
	// round (0.5 s) is the interval between two probes of one target, and between two quorum checks.
	round time.Duration
	// firstRenewal (20 ms) is the time in which a member answers a new coordinator on an idle network.
	firstRenewal time.Duration
	// quorumGap (1 s) is the longest time after a quorum check that counts toward a suspicion.
	quorumGap time.Duration
	// suspicion (1.5 s) is one and a half renewal intervals. It is also the age at which a report expires.
	suspicion time.Duration
	// restart (6.75 s) is the failure timeout, in which an exited daemon may start again, and the time for its join.
	restart time.Duration
	// maxSuspicion (24 s) bounds every extension of a member's deadline.
	maxSuspicion time.Duration
	// workerOutage (9 s) is the silence after which the workers of a rack or site that may be cut off are dead. Returns extend it
	// up to maxWorkerOutage (12 s).
	workerOutage, maxWorkerOutage time.Duration
	// linkReport (7.5 s) and congestedLinkReport (19.5 s) are how long a link that carries probes may stay reported.
	linkReport, congestedLinkReport time.Duration
	// fastLinkReport (15 s) is how long it may stay reported, among any number of links, without a sign of congestion.
	fastLinkReport time.Duration
}

func newTiming(timeout time.Duration) timing {
	return timing{
		timeout:             timeout,
		round:               timeout / roundsPerTimeout,
		firstRenewal:        timeout / 300,
		quorumGap:           timeout / 6,
		suspicion:           timeout / 4,
		restart:             timeout * 9 / 8,
		maxSuspicion:        4 * timeout,
		workerOutage:        timeout * 3 / 2,
		maxWorkerOutage:     2 * timeout,
		linkReport:          timeout * 5 / 4,
		congestedLinkReport: timeout * 13 / 4,
		fastLinkReport:      timeout * 5 / 2,
	}
}

// GetMaxRestartAge returns the longest time after a renewal for which a restart is awaited, by the daemon's clients too.
func GetMaxRestartAge(failureTimeout time.Duration) time.Duration {
	intervals := newTiming(failureTimeout)
	return intervals.suspicion + intervals.restart
}
