package directory

import (
	"cmp"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A round collects the reports for the shards that one view has assigned to the node. Its reporters are the members at
// its start, since a later joiner has known no earlier directory. It outlasts later views, and ends when each reporter has
// finished or has been removed. So a failure delays a round only if that member has not finished yet. It sends its requests
// once no shard waits for a copy, and omits the workers if all have been inherited and no entry needs the users' reports.

const (
	// A request through a relay is repeated through another after relayTimeout, which doubles each time.
	relayTimeout = 500 * time.Millisecond
	// After maxRelayAttemptCount timeouts it is sent directly.
	maxRelayAttemptCount = 3
)

type reporter struct {
	id       view.MemberID
	isWorker bool
	// isRequested is set once a request is in the link to the member, and isRelayed once one has gone to a relay.
	isRequested, isRelayed bool
	// isFinished is also set for a member that has exited or has been removed.
	isFinished, hasOverflowed bool
	// areGroupsKnown is set once each group that the member masters has an entry.
	areGroupsKnown bool
	// hasSentEarlyUsers is set by the first message that follows those.
	hasSentEarlyUsers bool
}

type round struct {
	shardEpoch   uint32
	shardIndexes []int
	// token identifies the running attempt. It is zero while the scan drops old entries.
	token uint32
	// isRepeated is set from the second attempt on.
	isRepeated bool
	// hasEnded is set once the attempt has all reports.
	hasEnded bool
	// omitsUsers is set if all shards are inherited, and needsUsers was not set at the start of the attempt.
	omitsUsers bool
	// needsUsers is set once an inherited entry may lack users that its master will not report. hasUsers is then set while
	// only the members in absentUsers, which are demoted or have exited, have not reported what they use.
	needsUsers, hasUsers bool
	absentUsers          []view.MemberID

	reporters []reporter // by ID
	// missingCount counts the reporters that have not finished, and missingServerCount the servers among them.
	missingCount, missingServerCount int
	// predecessors lists the members that have exited before they finished, until their removal.
	predecessors []view.MemberID

	relayAttemptCount int
	relayDeadline     time.Duration
	// incompleteCount counts the shards that are not complete.
	incompleteCount int
}

func (r *round) findReporter(id view.MemberID) *reporter {
	index, isFound := slices.BinarySearchFunc(r.reporters, id, func(listed reporter, id view.MemberID) int { return cmp.Compare(listed.id, id) })
	if !isFound {
		return nil
	}
	return &r.reporters[index]
}

func (r *round) finishReporter(finished *reporter) {
	finished.isFinished = true
	if r.missingCount--; !finished.isWorker {
		r.missingServerCount--
	}
}

// resetReporters makes each reporter missing.
func (r *round) resetReporters() {
	r.missingCount, r.missingServerCount, r.hasUsers = len(r.reporters), 0, false
	for index := range r.reporters {
		listed := &r.reporters[index]
		if listed.isRequested, listed.isRelayed, listed.isFinished, listed.hasOverflowed = false, false, false, false; !listed.isWorker {
			r.missingServerCount++
		}
	}
}

// findMissingMember returns a member whose report is missing, if possible a silent one, or zero.
func (d *Directory) findMissingMember(current *round) (id view.MemberID) {
	for _, listed := range current.reporters {
		if !listed.isFinished && (id == 0 || !d.Network.IsSilent(id)) {
			id = listed.id
		}
	}
	if id == 0 && len(current.predecessors) > 0 {
		return current.predecessors[0]
	}
	return id
}

// startRounds starts one round for each epoch in which some of the given shards were assigned.
func (d *Directory) startRounds(gainedIndexes []int) {
	rounds := make(map[uint32]*round)
	for _, index := range gainedIndexes {
		epoch := d.View.Shards[index].Epoch
		if rounds[epoch] == nil {
			rounds[epoch] = d.newRound(epoch)
			d.rounds = append(d.rounds, rounds[epoch])
		}
		rounds[epoch].shardIndexes = append(rounds[epoch].shardIndexes, index)
		d.shards[index].round = rounds[epoch]
	}
}

func (d *Directory) newRound(shardEpoch uint32) *round {
	created := &round{shardEpoch: shardEpoch}
	for index := range d.View.Members {
		created.reporters = append(created.reporters, reporter{id: d.View.Members[index].ID})
	}
	for worker := range d.View.Workers.All() {
		created.reporters = append(created.reporters, reporter{id: worker.ID, isWorker: true})
	}
	slices.SortFunc(created.reporters, func(a, b reporter) int { return cmp.Compare(a.id, b.id) })
	created.resetReporters()
	d.Cells.AddWork(len(created.reporters))
	return created
}

// UpdateRounds follows each change of the members.
func (d *Directory) UpdateRounds() {
	for _, current := range d.rounds {
		current.shardIndexes = slices.DeleteFunc(current.shardIndexes, func(index int) bool { return d.shards[index].round != current })
		if current.needsUsers && current.omitsUsers {
			d.restartWithUsers(current)
		}
		d.dropExitedReporters(current)
		d.updateShards(current)
	}
	d.advanceRounds()
}

func (d *Directory) dropExitedReporters(current *round) {
	for index := range current.reporters {
		if listed := &current.reporters[index]; !listed.isFinished && !d.MayBeRunning(listed.id) {
			current.finishReporter(listed)
			if !slices.Contains(current.predecessors, listed.id) {
				current.predecessors = append(current.predecessors, listed.id)
			}
		}
	}
	current.predecessors = slices.DeleteFunc(current.predecessors, func(id view.MemberID) bool { return !d.IsAlive(id) })
}

// advanceRounds forgets the rounds that have ended, and sends the requests that are due.
func (d *Directory) advanceRounds() {
	d.rounds = slices.DeleteFunc(d.rounds, func(current *round) bool { return len(current.shardIndexes) == 0 })
	for _, current := range d.rounds {
		if current.token == 0 && d.hasDroppedOldEntries(current) {
			d.startAttempt(current)
		}
		if current.token != 0 && current.missingCount > 0 {
			d.requestReports(current)
		}
	}
}

func (d *Directory) hasDroppedOldEntries(current *round) bool {
	if current.isRepeated {
		return !d.IsScanning()
	}
	return !slices.ContainsFunc(current.shardIndexes, func(index int) bool {
		return d.receiver.isInheriting(index) || d.shards[index].entryCount > 0 && !d.shards[index].isInherited
	})
}

func (d *Directory) startAttempt(current *round) {
	current.token, current.relayAttemptCount, current.relayDeadline = d.AllocateToken(), 0, d.Now+relayTimeout
	current.omitsUsers = !current.needsUsers
	for _, index := range current.shardIndexes {
		d.shards[index].isOpen, d.shards[index].hasOverflowed = true, false
		current.omitsUsers = current.omitsUsers && d.shards[index].isInherited
	}
	if current.omitsUsers {
		current.reporters = slices.DeleteFunc(current.reporters, func(listed reporter) bool { return listed.isWorker })
		current.missingCount = current.missingServerCount
	}
}

// repeatOverflowedRounds prepares another attempt of each round that has lacked memory. The scan
// first drops the entries that no master has reported, since their users may have released their locks.
func (d *Directory) repeatOverflowedRounds() {
	if !d.isRetryDue() {
		return
	}
	for _, current := range d.rounds {
		if !current.hasEnded || current.incompleteCount == 0 {
			continue
		}
		current.token, current.isRepeated, current.hasEnded = 0, true, false
		current.resetReporters()
		d.dropExitedReporters(current)
		d.requireScan()
	}
}

// requestReports asks each missing member that has no request on its way. Housekeeping repeats it for those without credit.
func (d *Directory) requestReports(current *round) {
	hasTimedOut := current.relayAttemptCount < maxRelayAttemptCount && d.Now >= current.relayDeadline
	if hasTimedOut {
		current.relayAttemptCount++
		current.relayDeadline = d.Now + relayTimeout<<current.relayAttemptCount
	}
	for index := range current.reporters {
		listed := &current.reporters[index]
		if listed.isRelayed = listed.isRelayed && !hasTimedOut; listed.isFinished || listed.isRequested || listed.isRelayed {
			continue
		}
		receiver := listed.id
		if current.relayAttemptCount < maxRelayAttemptCount {
			receiver = d.ChooseRelay(listed.id, current.relayAttemptCount)
		}
		if d.Network.HasCredit(receiver, network.Reply) {
			listed.isRequested, listed.isRelayed = receiver == listed.id, receiver != listed.id
			d.Cells.AddWork(1)
			network.Send(d.Network, receiver, peer.ReportRequest{
				RoundID:    peer.RoundID{Directory: d.Self, Reporter: listed.id, Token: current.token},
				ShardEpoch: current.shardEpoch, OmitsUsers: current.omitsUsers,
			})
		}
	}
}

// EndReports records a member's answer to a request for its reports.
func (d *Directory) EndReports(message peer.ReportEnd) {
	index := slices.IndexFunc(d.rounds, func(current *round) bool { return current.token == message.Token })
	if index < 0 {
		return
	}
	current := d.rounds[index]
	source := current.findReporter(message.Reporter)
	if source == nil || source.isFinished {
		return
	}
	source.areGroupsKnown, source.hasSentEarlyUsers = source.areGroupsKnown || !source.hasOverflowed, true
	if current.finishReporter(source); !source.isWorker && d.awaitsOnlyDemotedServers(current) {
		d.requireRecoveryScan() // for the inherited groups that nobody has reported
	}
	if d.updateShards(current); len(current.shardIndexes) == 0 {
		d.rounds = slices.Delete(d.rounds, index, index+1)
	}
}

func (d *Directory) awaitsOnlyDemotedServers(current *round) bool {
	return current.missingServerCount <= len(d.Network.Demoted) && !slices.ContainsFunc(current.reporters, func(listed reporter) bool {
		return !listed.isFinished && !listed.isWorker && !d.Network.IsDemoted(listed.id)
	}) && slices.ContainsFunc(current.shardIndexes, func(index int) bool { return d.shards[index].isInherited })
}

// updateShards completes the shards of a round that have all reports, and resumes what has waited for that.
func (d *Directory) updateShards(current *round) {
	incompleteCount, hasCompleted := 0, false
	for _, index := range current.shardIndexes {
		shard := &d.shards[index]
		if !shard.isComplete && current.missingCount == 0 && !current.hasEnded {
			shard.isComplete, shard.wasTooLarge, hasCompleted = !shard.hasOverflowed, shard.hasOverflowed, true
		}
		switch {
		case !shard.isComplete:
			incompleteCount++
		case shard.isInherited && current.missingServerCount == 0 && shard.incompleteEntryCount == 0, !shard.isInherited && len(current.predecessors) == 0:
			*shard, hasCompleted = shardState{entryCount: shard.entryCount, isOpen: true, isComplete: true}, true
		}
	}
	current.shardIndexes = slices.DeleteFunc(current.shardIndexes, func(index int) bool { return d.shards[index].round != current })
	if hasCompleted {
		d.scan.endedAt = d.Now
		if d.stateCounts[entryMastered] < d.CountEntries() || d.View.Epoch > current.shardEpoch { // a later view may have removed a master
			d.requireRecoveryScan()
		}
		d.sender.retry()
		d.resumeAllLookups()
	}
	current.incompleteCount, current.hasEnded = incompleteCount, current.missingCount == 0
	d.updateAbsentUsers(current)
}
