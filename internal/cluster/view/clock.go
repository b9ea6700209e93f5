package view

// Sequence numbers rise along chains of messages, and some chains pass through a requester. A server's exit starts an
// epoch, whose numbers are above all earlier ones. A worker's exit starts only the next segment of the epoch's numbers.

const (
	// SegmentCount is the number of segments of an epoch, in a cluster that has had a worker.
	SegmentCount  = 64
	segmentLength = 1 << CounterBits / SegmentCount
)

// GetClockRange returns the values of the Lamport clock that the servers may use in the view: from first, and below end.
func (v *View) GetClockRange() (first, end uint64) {
	first = uint64(v.Epoch) << CounterBits
	if v.Workers.version == 0 {
		return first, first + 1<<CounterBits
	}
	first += uint64(v.Workers.exitCount%SegmentCount) * segmentLength
	return first, first + segmentLength
}

// NeedsEpoch reports whether the change from previous to t must be committed together with a higher epoch.
// That holds for the first worker in a cluster's life, and for every SegmentCount-th delta with an exit.
func (t WorkerTable) NeedsEpoch(previous WorkerTable) bool {
	return previous.version == 0 && t.version != 0 || t.exitCount/SegmentCount != previous.exitCount/SegmentCount
}
