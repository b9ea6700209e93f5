// Package recovery leads the three roles through a change of view.
//
// The groups of a dead master need nothing from here: their directories have them rebuilt from their users. A
// directory shard that has changed hands needs a round, in which every member reports what it has of the shard's
// groups (report.go). A member with nothing to report sends nothing, and a barrier (barrier.go) tells the
// directories when they have every report. Each view starts a round, and replaces an unfinished one.
// The round of a view that demotes a node runs without that absent node, for which its witness reports.
// No round waits for a member that has a successor.
package recovery

import (
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/directory"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/requester"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// The steps of a round. The barrier counts on through all rounds of a view.
const (
	stepStarted  = iota
	stepPrepared // the directories have dropped the old entries, and named their incomplete shards
	stepReported // those shards have their entries
	stepsPerRound
)

// phase is the node's own work in a round.
type phase uint8

const (
	phaseIdle phase = iota
	phasePreparing
	phaseWaiting
	phaseReporting
)

// Recovery is the recovery protocol of one node.
type Recovery struct {
	*node.Node
	requester *requester.Requester
	master    *master.Master
	directory *directory.Directory

	phase     phase
	firstStep uint32
	shards    shardSet
	reports   reportState
	barrier   barrierState
	// certificates holds those of the view's absent node, by shard, if the node is its witness.
	certificates map[int]peer.GroupFilter
	// isNextRequested is set once the node has asked for another round.
	isNextRequested bool

	// removedAt is the time of the last removal. Duration is zero until the node's part of that recovery has ended.
	removedAt, Duration time.Duration
	isTiming            bool
}

// New returns the recovery protocol of the roles of host, and registers its message handlers there.
func New(host *node.Node, r *requester.Requester, m *master.Master, d *directory.Directory) *Recovery {
	created := &Recovery{Node: host, requester: r, master: m, directory: d}
	peer.Handle(&host.Router, created.handleArrived)
	peer.Handle(&host.Router, created.handleReached)
	return created
}

// ApplyView moves the node and its roles to a later view that contains it.
func (r *Recovery) ApplyView(next *view.View) {
	previous, previousServiceEpoch := r.View, r.ServiceEpoch
	r.master.PrepareView(next)
	r.requester.PrepareView(next)
	hasRemoved := r.SetView(next)
	r.Loads.SetMembers(next.Members)
	if r.ServiceEpoch != previousServiceEpoch && !r.Network.IsDemoted(r.Self) {
		for _, member := range next.Members {
			r.Network.RequestAcknowledgement(member.ID) // its answer follows its news of takeovers
		}
	}
	hasDemoted := slices.ContainsFunc(next.Members, func(member view.Member) bool { return member.DemotedEpoch == next.Epoch })
	if hasRemoved {
		r.removedAt, r.Duration, r.isTiming = r.Now, 0, true
	}
	// A member may also have joined and died in skipped views, with a lookup that was forwarded to it.
	if hasRemoved || hasDemoted || len(r.Network.Replaced) > 0 || previous.Epoch != 0 && next.Epoch > previous.Epoch+1 {
		r.requester.StartRelocation()
	}
	r.master.ApplyView(previous.Epoch, hasRemoved)
	r.certificates = r.directory.ApplyView(previous)
	r.dropInvalidCertificates(previous, hasRemoved)
	if r.IsWorker {
		return
	}
	r.resetBarrier()
	r.startRound(0)
}

// dropInvalidCertificates keeps the certificates that name every group of their shard that no member will report.
// A certificate lists only the groups that its sender mastered in the previous epoch. So that sender must be the
// witnessed node, and all other masters must still be members.
func (r *Recovery) dropInvalidCertificates(previous *view.View, hasRemoved bool) {
	witnessed := r.GetWitnessedNode()
	maps.DeleteFunc(r.certificates, func(index int, _ peer.GroupFilter) bool {
		return r.View.Epoch != previous.Epoch+1 || hasRemoved || previous.Shards[index].Owner != witnessed
	})
}

func (r *Recovery) startRound(firstStep uint32) {
	r.phase, r.firstStep, r.isNextRequested = phasePreparing, firstStep, false
	r.shards, r.reports = nil, reportState{offsets: make(map[view.MemberID]uint64)}
	r.directory.PrepareShards(r.shards.add)
}

// advanceRound acts on the news that all members have finished a step.
func (r *Recovery) advanceRound(step uint32) {
	switch step % stepsPerRound {
	case stepStarted:
		r.startRound(step)
	case stepPrepared:
		r.phase = phaseReporting
	case stepReported:
		r.phase = phaseIdle
		r.directory.CompleteShards()
	}
}

// CanContinue reports whether Continue has work.
func (r *Recovery) CanContinue() bool {
	switch r.phase {
	case phasePreparing:
		return !r.directory.IsScanning()
	case phaseReporting:
		return r.canReport()
	default:
		return r.isTiming && r.CountRecovering() == 0
	}
}

// Continue does the node's next work in the round, while the work budget lasts.
func (r *Recovery) Continue() {
	switch r.phase {
	case phasePreparing:
		r.finishStep(stepPrepared)
	case phaseReporting:
		if r.continueReports() {
			r.finishStep(stepReported)
		}
	default:
		r.isTiming, r.Duration = false, max(r.Now-r.removedAt, 1)
	}
}

func (r *Recovery) finishStep(step uint32) {
	r.phase = phaseWaiting
	network.Send(r.Network, r.Self, peer.Arrived{BarrierStep: r.describeStep(r.firstStep + step)})
}

// RunHousekeeping asks for another round if a shard did not fit in the last.
func (r *Recovery) RunHousekeeping() {
	if r.phase == phaseIdle && !r.isNextRequested && r.directory.HasIncompleteShards() && r.directory.IsRetryDue() &&
		r.GetAbsentNode() == 0 {
		r.isNextRequested = true
		network.Send(r.Network, r.barrier.root, peer.Reached{
			BarrierStep: r.describeStep(r.barrier.reachedStep + 1),
		})
	}
}

// CountRecovering returns the number of the directory's shards and groups that are not in service.
// It is at least one while the node has other work for a change of view.
func (r *Recovery) CountRecovering() int {
	count := r.directory.CountRecovering()
	if r.phase != phaseIdle || r.master.IsPurging() || r.requester.IsRelocating() {
		return max(count, 1)
	}
	return count
}
