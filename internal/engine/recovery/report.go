package recovery

import (
	"maps"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file holds a member's side of a round. It runs in slices, so that a large node keeps serving its clients.

type reportState struct {
	scan       store.Scan
	hasScanned bool
	// handedCount is the number of shards that sendHandovers has visited.
	handedCount int
	// groups holds the scanned groups that are still to be reported.
	groups []arena.Cell
	// offsets has each directory that has been sent a report. Once all are
	// sent, it gives the offset up to which the directory must process the link.
	offsets   map[view.MemberID]uint64
	isFlushed bool
	// blockedOn is the directory for whose credit or acknowledgement the reports last waited.
	blockedOn view.MemberID
}

func (r *Recovery) canReport() bool {
	state := &r.reports
	if state.isFlushed {
		return r.Network.HasProcessed(state.blockedOn, state.offsets[state.blockedOn])
	}
	return r.Network.HasCredit(state.blockedOn, network.Bulk) &&
		(len(state.groups) == 0 || r.master.CanReport(r.Groups.Check(state.groups[len(state.groups)-1]).Copy))
}

// continueReports reports whether every directory has processed the node's reports.
func (r *Recovery) continueReports() bool {
	state := &r.reports
	if len(r.shards) > 0 && (!r.sendReports() || !r.sendHandovers()) {
		return false
	}
	directories := slices.Sorted(maps.Keys(state.offsets))
	if !state.isFlushed {
		state.isFlushed = true
		for _, id := range directories {
			state.offsets[id] = r.Network.RequestAcknowledgement(id)
		}
	}
	for _, id := range directories {
		if !r.Network.HasProcessed(id, state.offsets[id]) {
			state.blockedOn = id
			return false
		}
	}
	return true
}

// sendReports reports whether it has sent the last.
func (r *Recovery) sendReports() bool {
	for state := &r.reports; len(state.groups) > 0 || !state.hasScanned; {
		if !r.Cells.HasWorkBudget() {
			return false
		}
		last := len(state.groups) - 1
		switch {
		case last < 0:
			r.scanGroups()
		case r.reportGroup(state.groups[last]):
			state.groups = state.groups[:last]
		default:
			return false
		}
	}
	return true
}

func (r *Recovery) scanGroups() {
	const prefetchedCellCount = 10 // the group's key and first records usually follow it
	groups, isLast := r.Groups.ListNext(&r.reports.scan, 0)
	for _, cell := range groups {
		if r.shards.contains(r.GetShardIndex(r.Groups.Get(cell).Hash)) {
			r.Cells.Prefetch(cell, prefetchedCellCount)
			r.reports.groups = append(r.reports.groups, cell)
		}
	}
	r.reports.hasScanned = isLast
}

// reportGroup reports false if it must wait for credit or for a migration's target. The cell may have been freed or reused.
func (r *Recovery) reportGroup(cell arena.Cell) bool {
	group := r.Groups.Check(cell)
	if group.Location == 0 && group.Copy == 0 || !r.shards.contains(r.GetShardIndex(group.Hash)) {
		return true
	}
	directory := r.GetDirectory(group.Hash)
	if !r.checkCredit(directory) || !r.master.CanReport(group.Copy) {
		return false
	}
	report := peer.Report{Hash: group.Hash, Epoch: r.View.Epoch}
	report.MasterGeneration, report.KeepsValues = r.master.PrepareReport(group.Copy)
	report.IsUser = r.requester.PrepareReport(cell)
	if report.IsUser || report.MasterGeneration != 0 {
		report.Key = r.Groups.LoadKey(&group)
		network.Send(r.Network, directory, report)
		r.reports.offsets[directory] = 0
	}
	return true
}

func (r *Recovery) checkCredit(directory view.MemberID) bool {
	r.reports.blockedOn = directory
	return r.Network.HasCredit(directory, network.Bulk)
}

// sendHandovers names the groups of the witnessed node's shards that no report may cover. It reports whether it has finished.
func (r *Recovery) sendHandovers() bool {
	if witnessed := r.GetWitnessedNode(); witnessed == 0 || witnessed == r.Self {
		return true
	}
	for state := &r.reports; state.handedCount < len(r.View.Shards); state.handedCount++ {
		index, shard := state.handedCount, r.View.Shards[state.handedCount]
		if shard.Epoch != r.View.Epoch {
			continue
		}
		message := peer.Handover{ShardGroups: peer.ShardGroups{Epoch: r.View.Epoch, ShardIndex: uint16(index)}}
		message.Groups, message.IsCertified = r.certificates[index]
		message.Groups.Unite(r.master.GetDroppedGroups(index))
		if !message.IsCertified && message.Groups == (peer.GroupFilter{}) {
			continue
		}
		if !r.checkCredit(shard.Owner) {
			return false
		}
		network.Send(r.Network, shard.Owner, message)
		state.offsets[shard.Owner] = 0
	}
	return true
}
