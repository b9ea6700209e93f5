package detector

// This file has rule 7: all links of a partition are decided against the same side.

// minSparedPeerCount spared members that one end fails to reach put it on the side that has lost a member.
// One is too few, since it may have been spared wrongly.
const minSparedPeerCount = 2

// sparePeers marks the members that faulty, which is being removed, fails to reach.
func (d *Detector) sparePeers(faulty *memberState) {
	for _, id := range d.listFailedPeers(faulty) {
		d.byID[id].sparedDeadline = d.quorumTime + d.timing.maxSuspicion
	}
}

// isOnLosingSide reports whether end fails to reach members that a recent verdict has spared, and other fails to reach
// none. An other that has twice as many failures has a fault of its own.
func (d *Detector) isOnLosingSide(end, other *memberState) bool {
	countFailures := func(m *memberState) (failedCount, sparedCount int) {
		peers := d.listFailedPeers(m)
		for _, id := range peers {
			if d.quorumTime < d.byID[id].sparedDeadline {
				sparedCount++
			}
		}
		return len(peers), sparedCount
	}
	failedCount, sparedCount := countFailures(end)
	otherFailedCount, otherSparedCount := countFailures(other)
	return sparedCount >= minSparedPeerCount && otherSparedCount == 0 && otherFailedCount < 2*failedCount
}
