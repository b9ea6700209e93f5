// Package recovery leads the three roles through a change of view.
//
// The groups of a dead master need nothing from here: their directories have them rebuilt from their users. A
// directory shard that has changed hands needs a round, in which its new directory asks the members what they have of
// the shard's groups. Package directory tracks the rounds. This package answers their requests (report.go), and relays
// requests and empty answers between nodes that have no link in use, so that a round does not connect every pair.
package recovery

import (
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

// Recovery is the recovery protocol of one node.
type Recovery struct {
	*node.Node
	requester *requester.Requester
	master    *master.Master
	directory *directory.Directory

	reporter reporter

	// removedAt is the time of the last removal. Duration is zero until the node's part of that recovery has ended.
	removedAt, Duration time.Duration
	isTiming            bool
}

// New returns the recovery protocol of the roles of host, and registers its message handlers there.
func New(host *node.Node, r *requester.Requester, m *master.Master, d *directory.Directory) *Recovery {
	created := &Recovery{Node: host, requester: r, master: m, directory: d}
	created.reporter = reporter{Node: host, requester: r, master: m}
	peer.Handle(&host.Router, created.handleReportRequest)
	peer.Handle(&host.Router, created.handleReportEnd)
	return created
}

// ApplyView moves the node and its roles to a later view that contains it.
func (r *Recovery) ApplyView(next *view.View) {
	previous, previousServiceEpoch := r.View, r.ServiceEpoch
	r.master.Doubts.PrepareView(next)
	r.requester.UnsentStores.PrepareView(next)
	hasRemoved := r.SetView(next)
	if r.ServiceEpoch != previousServiceEpoch && !r.IsWorker && !r.Network.IsDemoted(r.Self) {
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
	r.directory.ApplyView(previous)
	r.reporter.applyView()
}

// handleReportRequest drops a request that it cannot relay, since the directory repeats it.
func (r *Recovery) handleReportRequest(sender view.MemberID, message peer.ReportRequest) {
	if message.Reporter == r.Self {
		r.directory.DropRetiredCopies(r.reporter.addRequest(sender, message))
	} else if r.Network.HasCredit(message.Reporter, network.Reply) {
		network.Send(r.Network, message.Reporter, message)
	}
}

func (r *Recovery) handleReportEnd(_ view.MemberID, message peer.ReportEnd) {
	if message.Directory == r.Self {
		r.directory.EndReports(message)
	} else if r.Network.HasCredit(message.Directory, network.Reply) {
		network.Send(r.Network, message.Directory, message)
	}
}

// CanContinue reports whether Continue has work.
func (r *Recovery) CanContinue() bool {
	return (len(r.reporter.requests) > 0 || r.isTiming) && r.hasDueWork()
}

func (r *Recovery) hasDueWork() bool { return r.reporter.canContinue() || r.hasFinishedTiming() }

func (r *Recovery) hasFinishedTiming() bool { return r.isTiming && r.CountRecovering() == 0 }

// Continue sends the node's reports while the work budget lasts.
func (r *Recovery) Continue() {
	if r.reporter.continueReports(); r.hasFinishedTiming() {
		r.isTiming, r.Duration = false, max(r.Now-r.removedAt, 1)
	}
}

// CountRecovering returns the number of the directory's shards and groups that are not in service.
// It is at least one while the node has other work for a change of view.
func (r *Recovery) CountRecovering() int {
	count := r.directory.CountRecovering()
	if r.directory.IsScanningForOrphans() || r.reporter.isScanning() || r.master.Purger.IsPurging() || r.requester.IsRelocating() {
		return max(count, 1)
	}
	return count
}
