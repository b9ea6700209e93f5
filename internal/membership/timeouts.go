package membership

import "time"

// This file adapts a replica's Raft timeouts to the cluster's size and to its leader's delays.

// noteDelay records the time between two exchanges of a leader that has turned out to be alive.
func (r *replica) noteDelay(delay time.Duration) {
	if delay >= r.getRecentDelay() {
		r.maxDelay, r.maxDelayTime = delay, r.now
	}
}

func (r *replica) getRecentDelay() time.Duration {
	if r.now-r.maxDelayTime > 3*r.config.FailureTimeout {
		return 0
	}
	return r.maxDelay
}

// getElectionTimeout is longer in a large cluster, where an election makes
// every member reconnect, and after the leader has been slow: an election takes
// several round trips, so it would cost the leases that a slow leader still renews.
func (r *replica) getElectionTimeout() time.Duration {
	clusterSize := r.EstimateClusterSize()
	scaled := r.timing.election + ScaleBoundedInterval(r.timing.renewal, clusterSize)
	limit := r.config.FailureTimeout
	if clusterSize <= smallClusterSize {
		limit /= 2
		if r.member.leaseDeadline <= r.now || r.now < r.minElectionTime {
			return scaled // The leader renews no lease, or this node hands over.
		}
	}
	return min(max(scaled, 3*(r.getRecentDelay()-r.timing.heartbeat)), limit)
}

// getQuorumTimeout outlasts the election timeout: stepping down only helps if the others still hear this leader.
func (r *replica) getQuorumTimeout() time.Duration {
	excess := r.getElectionTimeout() - r.timing.election
	return r.timing.quorum + excess + ScaleBoundedInterval(r.timing.quorum, r.EstimateClusterSize())
}

// estimateElectionWriteDuration returns the time that the successive disk writes of an election take, if the other
// voters' disks are as slow as this one. An earlier campaign would discard the votes of the last.
func (r *replica) estimateElectionWriteDuration() time.Duration {
	const writeCount = 3
	if r.now-r.disk.startTime > 3*r.config.FailureTimeout {
		return 0
	}
	return min(writeCount*r.disk.usualDuration, r.config.FailureTimeout)
}
