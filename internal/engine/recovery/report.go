package recovery

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/requester"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file holds a member's side of the rounds. It runs in slices, so that a large node keeps serving its clients.
// All requests share one pass over the node's groups. One that arrives later has a pass of its own until that has
// caught up, and so does one whose directory has fallen silent, which therefore delays no other.

// request is a directory's request for the node's reports.
type request struct {
	peer.RoundID
	omitsUsers bool
	// shard is the assignment of the requested shards, and shardIndexes lists them.
	shard        view.Shard
	shardIndexes []int
	// earlyShardIndexes lists those whose early users have yet to be sent, which precedes the pass.
	earlyShardIndexes []int
	// replyTo is the relay that has brought the request, or the directory once anything has been sent to that.
	replyTo view.MemberID
	// doubts is not nil until the pass starts. It holds the former directories whose answers the pass waits for, with their epochs.
	doubts map[view.MemberID]uint32
	// pass is nil once the request's pass has ended.
	pass *pass
	// frozenGroups holds the groups whose report needs the answer of a migration's target.
	frozenGroups []arena.Cell
}

type pass struct {
	position store.Scan
	requests []*request
	// stalledOn, unless it is zero, is the directory without whose credit the pass does not run.
	stalledOn view.MemberID
}

// reporter answers the requests of all directories.
type reporter struct {
	*node.Node
	requester *requester.Requester
	master    *master.Master

	requests []*request
	byShard  []*request // nil without requests
	passes   []*pass
	// groups holds those that running has listed up to nextPosition, and has yet to report.
	running      *pass
	groups       []arena.Cell
	nextPosition store.Scan
	// blockedOn is the directory for whose credit running waits.
	blockedOn view.MemberID
}

// addRequest returns the requested shards. It ignores a request for shards that have moved again, and a repeated one that is still unanswered.
func (r *reporter) addRequest(sender view.MemberID, message peer.ReportRequest) (shardIndexes []int) {
	added := &request{RoundID: message.RoundID, shard: view.Shard{Owner: message.Directory, Epoch: message.ShardEpoch}, replyTo: sender}
	added.omitsUsers = message.OmitsUsers
	if index := slices.IndexFunc(r.requests, func(other *request) bool { return other.shard == added.shard }); index >= 0 {
		if earlier := r.requests[index]; int32(added.Token-earlier.Token) > 0 {
			r.deleteRequest(earlier)
		} else {
			if earlier.replyTo != earlier.Directory {
				earlier.replyTo = sender
			}
			return nil
		}
	}
	for index, shard := range r.View.Shards {
		if shard == added.shard {
			added.shardIndexes = append(added.shardIndexes, index)
		}
	}
	if len(added.shardIndexes) == 0 {
		return nil
	}
	if r.byShard == nil {
		r.byShard = make([]*request, len(r.View.Shards))
	}
	for _, index := range added.shardIndexes {
		if r.byShard[index] = added; r.master.EarlyUsers.HasUsers(index) {
			added.earlyShardIndexes = append(added.earlyShardIndexes, index)
		}
	}
	r.requests, added.doubts = append(r.requests, added), make(map[view.MemberID]uint32)
	for _, index := range added.shardIndexes {
		if directory, epoch := r.master.Doubts.GetDoubtedDirectory(index); added.doubts[directory] < epoch {
			added.doubts[directory] = epoch
			r.Network.RequestAcknowledgement(directory)
		}
	}
	return added.shardIndexes
}

// canStart lets a node that has been demoted first learn which of its groups were taken over, so that it can report the others.
func (r *reporter) canStart(checked *request) bool {
	for directory, epoch := range checked.doubts {
		if r.MayBeRunning(directory) && !r.Network.IsSilent(directory) && !r.Network.HasReceivedUpTo(directory, epoch) {
			return false
		}
	}
	return checked.doubts != nil && (len(checked.earlyShardIndexes) == 0 || r.Network.HasCredit(checked.Directory, network.Bulk))
}

// sendEarlyUsers reports false if the directory's credit has ended first.
func (r *reporter) sendEarlyUsers(current *request) bool {
	for ; len(current.earlyShardIndexes) > 0; current.earlyShardIndexes = current.earlyShardIndexes[1:] {
		if !r.Network.HasCredit(current.Directory, network.Bulk) {
			return false
		}
		if index := current.earlyShardIndexes[0]; r.View.Shards[index] == current.shard {
			current.replyTo = current.Directory
			r.master.EarlyUsers.Report(index)
		}
	}
	return true
}

func (r *reporter) startRequest(started *request) {
	started.doubts = nil
	for _, index := range started.shardIndexes {
		if r.View.Shards[index] == started.shard {
			r.master.Doubts.ResolveDoubt(index)
		}
	}
	r.startPass(started, store.Scan{}, 0)
}

func (r *reporter) startPass(only *request, position store.Scan, stalledOn view.MemberID) {
	only.pass = &pass{position: position, requests: []*request{only}, stalledOn: stalledOn}
	r.passes = append(r.passes, only.pass)
}

func (r *reporter) leavePass(leaving *request) {
	left := leaving.pass
	if leaving.pass = nil; left == nil {
		return
	}
	if left.requests = slices.DeleteFunc(left.requests, func(other *request) bool { return other == leaving }); len(left.requests) == 0 {
		r.passes = slices.DeleteFunc(r.passes, func(other *pass) bool { return other == left })
		if r.running == left {
			r.running, r.blockedOn = nil, 0
		}
	}
}

// deleteRequest leaves the request in byShard, where it has no effect without a pass.
func (r *reporter) deleteRequest(deleted *request) {
	r.leavePass(deleted)
	if r.requests = slices.DeleteFunc(r.requests, func(other *request) bool { return other == deleted }); len(r.requests) == 0 {
		r.byShard, r.groups = nil, nil
	}
}

// applyView drops the requests whose shards have moved.
func (r *reporter) applyView() {
	hasShards := make(map[*request]bool, len(r.requests))
	for index, current := range r.byShard {
		if current != nil && current.shard == r.View.Shards[index] {
			hasShards[current] = true
		} else {
			r.byShard[index] = nil
		}
	}
	for _, current := range slices.Clone(r.requests) {
		if !hasShards[current] {
			r.deleteRequest(current)
		}
	}
}

// isScanning reports whether a pass is unfinished that does not wait for a silent directory.
func (r *reporter) isScanning() bool { return slices.ContainsFunc(r.passes, r.canRun) }

func (r *reporter) canRun(checked *pass) bool {
	return r.Network.HasCredit(checked.stalledOn, network.Bulk)
}

func (r *reporter) canContinue() bool {
	return len(r.requests) > 0 && (r.canScan() || slices.ContainsFunc(r.requests, r.canStart) || slices.ContainsFunc(r.requests, r.canFinish))
}

func (r *reporter) canScan() bool {
	return r.isScanning() && (r.Network.HasCredit(r.blockedOn, network.Bulk) || r.Network.IsSilent(r.blockedOn))
}

func (r *reporter) canFinish(checked *request) bool {
	return checked.pass == nil && checked.doubts == nil && (checked.replyTo != checked.Directory || r.Network.HasCredit(checked.Directory, network.Bulk)) &&
		(len(checked.frozenGroups) == 0 || slices.ContainsFunc(checked.frozenGroups, r.canReport))
}

func (r *reporter) canReport(cell arena.Cell) bool {
	return r.master.CanReport(r.Groups.Check(cell).Copy)
}

// continueReports works while the work budget lasts.
func (r *reporter) continueReports() {
	for _, current := range r.requests {
		if r.canStart(current) && r.sendEarlyUsers(current) {
			r.startRequest(current)
		}
	}
	for r.Cells.HasWorkBudget() && r.canScan() {
		if r.running == nil {
			r.listGroups(r.selectPass())
		}
		r.reportListedGroups()
	}
	for index := len(r.requests) - 1; index >= 0; index-- {
		if current := r.requests[index]; r.canFinish(current) {
			r.finishRequest(current)
		}
	}
}

// selectPass returns the pass that is furthest behind, which takes the requests of each other that it has reached.
func (r *reporter) selectPass() (selected *pass) {
	for _, candidate := range r.passes {
		if r.canRun(candidate) && (selected == nil || candidate.position.IsBefore(selected.position)) {
			selected = candidate
		}
	}
	selected.stalledOn = 0
	r.passes = slices.DeleteFunc(r.passes, func(other *pass) bool {
		if other == selected || !r.canRun(other) || !r.Groups.ListsNext(selected.position, other.position) {
			return false
		}
		for _, moved := range other.requests {
			moved.pass = selected
		}
		selected.requests = append(selected.requests, other.requests...)
		return true
	})
	return selected
}

func (r *reporter) listGroups(selected *pass) {
	const prefetchedCellCount = 10 // the group's key and first records usually follow it
	r.running, r.nextPosition, r.groups = selected, selected.position, r.groups[:0]
	groups, _ := r.Groups.ListNext(&r.nextPosition, 0)
	for _, cell := range groups {
		if current := r.byShard[r.GetShardIndex(r.Groups.Get(cell).Hash)]; current != nil && current.pass == selected {
			r.Cells.Prefetch(cell, prefetchedCellCount)
			r.groups = append(r.groups, cell)
		}
	}
}

// reportListedGroups advances the running pass once it has reported them all. Their cells may have been freed or reused.
func (r *reporter) reportListedGroups() {
	running := r.running
	for r.blockedOn = 0; len(r.groups) > 0; r.groups = r.groups[:len(r.groups)-1] {
		cell := r.groups[len(r.groups)-1]
		switch current := r.byShard[r.GetShardIndex(r.Groups.Check(cell).Hash)]; {
		case !r.Cells.HasWorkBudget():
			return
		case current == nil || current.pass != running:
		case r.Network.HasCredit(current.Directory, network.Bulk):
			r.reportGroup(current, cell)
		case r.Network.IsSilent(current.Directory):
			r.leavePass(current)
			r.startPass(current, running.position, current.Directory)
		default:
			r.blockedOn = current.Directory
			return
		}
	}
	r.running, running.position = nil, r.nextPosition
	for running.position == (store.Scan{}) && len(running.requests) > 0 {
		r.leavePass(running.requests[0])
	}
}

func (r *reporter) reportGroup(current *request, cell arena.Cell) {
	group := r.Groups.Check(cell)
	if group.Location == 0 && group.Copy == 0 || r.GetShard(group.Hash) != current.shard {
		return
	}
	if !r.master.CanReport(group.Copy) {
		current.frozenGroups, current.replyTo = append(current.frozenGroups, cell), current.Directory
		return
	}
	report := peer.Report{Hash: group.Hash, ShardEpoch: current.shard.Epoch}
	report.MasterGeneration, report.KeepsValues = r.master.PrepareReport(group.Copy)
	report.IsUser = !current.omitsUsers && r.requester.PrepareReport(cell)
	if report.IsUser || report.MasterGeneration != 0 {
		report.Key, current.replyTo = r.Groups.LoadKey(&group), current.Directory
		network.Send(r.Network, current.Directory, report)
	}
}

// finishRequest answers a request whose pass has ended. It may stop early for lack of credit.
func (r *reporter) finishRequest(current *request) {
	frozenGroups := current.frozenGroups
	current.frozenGroups = nil
	for _, cell := range frozenGroups {
		if r.Network.HasCredit(current.Directory, network.Bulk) {
			r.reportGroup(current, cell)
		} else {
			current.frozenGroups = append(current.frozenGroups, cell)
		}
	}
	if len(current.frozenGroups) == 0 {
		network.Send(r.Network, current.replyTo, peer.ReportEnd{RoundID: current.RoundID})
		r.deleteRequest(current)
	}
}
