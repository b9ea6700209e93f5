package membership

import (
	"cmp"
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// diskState tracks the writes of the store.State, of which one is in progress at most.
type diskState struct {
	requestedSerial, startedSerial, durableSerial uint64

	// deferredTime, unless it is zero, is when a write is requested for what deferWrite has left unsaved.
	deferredTime time.Duration

	isWriting bool
	startTime time.Duration
	retryTime time.Duration
	lastError error
	// usualDuration is the shorter of the last two writes, so that a single stall does not count.
	lastDuration, usualDuration time.Duration
}

// requestWrite returns the value of durableSerial from which the present state is durable.
func (d *diskState) requestWrite() uint64 {
	d.requestedSerial, d.deferredTime = d.requestedSerial+1, 0
	return d.requestedSerial
}

func (d *diskState) isClean() bool { return d.durableSerial == d.requestedSerial }

// deferWrite is requestWrite for a hint that nothing waits for. Among many workers, it lets the next write take it along.
func (m *Machine) deferWrite() {
	var delay time.Duration
	if known := m.member.state; known != nil && len(known.Voters) > 1 {
		delay = ScaleBoundedInterval(m.config.FailureTimeout/2, len(known.Workers))
	}
	if delay == 0 {
		m.disk.requestWrite()
	} else if m.disk.deferredTime == 0 {
		m.disk.deferredTime = m.now + delay
	}
}

func (m *Machine) startWrite() {
	d := &m.disk
	if d.deferredTime > m.now {
		m.wakeAt(d.deferredTime)
	} else if d.deferredTime != 0 {
		d.requestWrite()
	}
	if d.isClean() || d.isWriting {
		return
	}
	if m.now < d.retryTime {
		m.wakeAt(d.retryTime)
		return
	}
	stored := &store.State{
		ClusterID: m.clusterID, Node: m.config.Node, Generation: m.generation, RecoveredNode: m.recoveredNode, EpochOffset: m.epochOffset,
		Epoch: m.member.savedEpoch, Voters: m.member.voterHints, RetiredVersion: m.retiredVersion,
		Witness: m.witness, Log: m.exportLog(), Provenance: m.provenance, Claims: m.claims, DiskID: m.diskID,
		ClaimedTerm: m.claimedTerm, RestoredEpoch: m.restoredEpoch, Host: m.memberHost,
	}
	if m.prepareQuorumUpdate(stored) {
		d.isWriting, d.startedSerial, d.startTime, m.output.Write = true, d.requestedSerial, m.now, stored
	}
}

// FinishWrite reports the result of Output.Write. A failed write is retried.
func (m *Machine) FinishWrite(err error) {
	d, update := &m.disk, m.quorumRecord.pendingUpdate
	if m.quorumRecord.pendingUpdate = nil; update != nil && err == nil {
		m.output.QuorumUpdate = update
		return
	}
	if err == nil {
		d.durableSerial = d.startedSerial
	} else {
		d.retryTime = m.now + m.timing.renewal
	}
	if err != nil && d.lastError == nil {
		m.logger.Error("cannot store the membership state; retrying", "error", err)
	}
	d.isWriting, d.lastError = false, err
	d.lastDuration, d.usualDuration = m.now-d.startTime, min(m.now-d.startTime, d.lastDuration)
}

// getDiskFault returns an error if the disk is failing or stalled.
func (m *Machine) getDiskFault() error {
	if duration := m.now - m.disk.startTime; m.disk.isWriting && duration > m.timing.election {
		return fmt.Errorf("a write has not finished after %v", duration.Round(time.Millisecond))
	}
	return cmp.Or(m.disk.lastError, m.quorumRecord.readError)
}
