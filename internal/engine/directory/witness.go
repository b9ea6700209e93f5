package directory

import (
	"maps"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A shard that has changed hands creates groups while reports are missing, if it can tell that they have no locks.
// Each member reports the groups that it masters, so only those of the missing servers, and those without a master, could
// be missed. A directory therefore has a certificate for each of its shards, which lists the groups without a master and
// those of the covered servers: the servers of its own failure domain, and the demoted ones. It hands that over if the next
// view moves the shard, and so does its witness, a server that is not covered. The new directory then needs only the
// reports of the other servers.
//
// Once it has sent a certificate, the node gives a covered server no further group of the shard before the witness has processed
// a new one. A witness that has made the handover acknowledges in a later epoch, and the node then loses the shard first.

const (
	// minWitnessedMemberCount is the size of the smallest cluster in which a member can be demoted.
	minWitnessedMemberCount = 3
	// The filters are rebuilt when they have gained maxAddedPerShard bits on average, since groups leave them only then.
	maxAddedPerShard = 8
)

// certificate is the state of one of the node's own shards.
type certificate struct {
	// groups contains those that a covered server masters or is about to. The running or next scan replaces it by scanned.
	groups, scanned peer.GroupFilter
	// offset is the position in the link to the witness after the last addition.
	offset uint64
	// epoch is that of the last certificate that has been sent.
	epoch uint32
	// isRenewed is set from the end of a scan until its result has been sent.
	isRenewed bool
}

// witnessedStep is a lookup or a commit that waits until the witness has processed offset.
type witnessedStep struct {
	offset uint64
	lookup peer.LookupID
	commit peer.Commit
	sender view.MemberID // of commit
}

type witnessState struct {
	// member is the node's witness, or zero if the view calls for no certificates.
	member       view.MemberID
	covered      []view.MemberID // sorted
	certificates map[int]*certificate
	// unvisitedCount is the number of shards, from index zero, that Certify has yet to visit.
	unvisitedCount int
	addedCount     int
	waiting        container.Queue[witnessedStep]
	// received holds the certificates of the present epoch that the node has as a witness.
	received map[int]peer.GroupFilter
}

// resetWitness starts the certificates of a new epoch. It returns the handovers of those of the previous epoch whose shards have moved.
func (d *Directory) resetWitness(previous *view.View) map[int]peer.Handover {
	state := &d.witness
	for index, own := range state.certificates {
		if own.epoch == previous.Epoch {
			state.received[index] = own.groups
		}
	}
	valid, byOwner := make(map[int]peer.Handover), make(map[view.MemberID]peer.Handover)
	for index, groups := range state.received {
		if d.View.Epoch != previous.Epoch+1 || d.View.Shards[index].Epoch != d.View.Epoch {
			continue
		}
		owner := previous.Shards[index].Owner
		handover, isKnown := byOwner[owner]
		if !isKnown {
			handover.Domain, handover.IsCertified = findCoveredDomain(previous, d.View, owner)
			byOwner[owner] = handover
		}
		if handover.Groups = groups; handover.IsCertified {
			valid[index] = handover
		}
	}
	state.received, state.unvisitedCount = make(map[int]peer.GroupFilter), 0
	for range state.waiting.Len() {
		step := state.waiting.Pop()
		step.offset = 0
		state.waiting.Push(step)
	}
	maps.DeleteFunc(state.certificates, func(index int, _ *certificate) bool { return d.View.Shards[index] != previous.Shards[index] })
	d.chooseWitness()
	return valid
}

// findCoveredDomain returns the failure domain of next that the certificates of owner in previous cover. They are not
// valid if next lacks a server that they do not cover, since nobody will report its groups, or if that domain includes one.
func findCoveredDomain(previous, next *view.View, owner view.MemberID) (covered view.MemberID, isValid bool) {
	nextDomains := make(map[view.MemberID]view.MemberID, len(next.Members))
	for index, domain := range view.ComputeDomains(next.Members) {
		nextDomains[next.Members[index].ID] = domain
	}
	domains := view.ComputeDomains(previous.Members)
	ownerDomain := domains[slices.IndexFunc(previous.Members, func(server view.Member) bool { return server.ID == owner })]
	for index, server := range previous.Members {
		if domains[index] == ownerDomain {
			covered = max(covered, nextDomains[server.ID])
		}
	}
	for index, server := range previous.Members {
		if domain := nextDomains[server.ID]; domains[index] != ownerDomain && !server.IsDemoted() && (domain == 0 || domain == covered) {
			return 0, false
		}
	}
	return covered, true
}

// chooseWitness gives the servers of a failure domain different witnesses among the servers that follow them.
func (d *Directory) chooseWitness() {
	state, servers := &d.witness, d.View.Members
	state.member, state.covered = 0, nil
	ownIndex := slices.IndexFunc(servers, func(server view.Member) bool { return server.ID == d.Self })
	if !d.AllowsDemotion || len(servers) < minWitnessedMemberCount || ownIndex < 0 {
		return
	}
	var covered, candidates []view.MemberID
	domains, rank := view.ComputeDomains(servers), 0
	for offset := range servers {
		index := (ownIndex + offset) % len(servers)
		if domains[index] != domains[ownIndex] && !servers[index].IsDemoted() {
			candidates = append(candidates, servers[index].ID)
			continue
		}
		if covered = append(covered, servers[index].ID); index < ownIndex && domains[index] == domains[ownIndex] {
			rank++
		}
	}
	if len(candidates) > 0 {
		slices.Sort(covered)
		state.member, state.covered = candidates[rank%len(candidates)], covered
	}
}

// isCovered reports whether the node's certificates must list the groups that a server masters.
func (d *Directory) isCovered(id view.MemberID) bool {
	_, isFound := slices.BinarySearch(d.witness.covered, id)
	return isFound
}

func (d *Directory) getCertificate(shardIndex int) *certificate {
	if d.witness.certificates[shardIndex] == nil {
		d.witness.certificates[shardIndex] = new(certificate)
	}
	return d.witness.certificates[shardIndex]
}

// recordCoveredGroup notes that a covered server masters a group of the node's shards, or that no server does.
func (d *Directory) recordCoveredGroup(hash uint32) {
	if d.witness.member == 0 {
		return
	}
	current := d.getCertificate(d.GetShardIndex(hash))
	current.groups.Add(hash)
	current.scanned.Add(hash)
}

// needsRenewal is checked only in housekeeping. Two scans within one round trip would drop the groups that wait for the witness.
func (s *witnessState) needsRenewal() bool {
	return s.addedCount > maxAddedPerShard*len(s.certificates)
}

// renewCertificates follows each scan.
func (d *Directory) renewCertificates() {
	for _, current := range d.witness.certificates {
		current.groups, current.scanned, current.isRenewed = current.scanned, peer.GroupFilter{}, true
	}
	d.witness.addedCount, d.witness.unvisitedCount = 0, len(d.shards)
}

// CanCertify reports whether Certify has work.
func (d *Directory) CanCertify() bool {
	return d.witness.unvisitedCount > 0 && d.witness.member != 0 && !d.IsScanning() && d.Network.HasCredit(d.witness.member, network.Bulk)
}

// Certify sends the certificates of the node's shards, while the work budget lasts.
func (d *Directory) Certify() {
	for state := &d.witness; d.CanCertify() && d.Cells.HasWorkBudget(); {
		state.unvisitedCount--
		if index := state.unvisitedCount; d.shards[index].isOpen && d.shards[index].isCertified() {
			if current := d.getCertificate(index); current.isRenewed || current.epoch != d.View.Epoch {
				d.sendCertificate(index, network.Batched)
			}
		}
	}
}

func (d *Directory) sendCertificate(shardIndex int, timing network.Timing) {
	current := d.getCertificate(shardIndex)
	if current.epoch != d.View.Epoch {
		current.epoch, current.offset = d.View.Epoch, 0
	}
	current.isRenewed = false
	current.groups.Unite(d.shards[shardIndex].hiddenGroups)
	groups := peer.ShardGroups{Epoch: current.epoch, ShardIndex: uint16(shardIndex), Groups: current.groups}
	d.Cells.AddWork(1)
	network.SendAs(d.Network, d.witness.member, network.Bulk, timing, peer.Certificate{ShardGroups: groups})
}

func (d *Directory) handleCertificate(_ view.MemberID, message peer.Certificate) {
	if message.Epoch == d.View.Epoch {
		d.witness.received[int(message.ShardIndex)] = message.Groups
	}
}

// isWitnessed reports whether a covered server may become the master of a group of the node's shards. If not, it tells the witness.
func (d *Directory) isWitnessed(hash uint32) bool {
	state, current := &d.witness, d.getCertificate(d.GetShardIndex(hash))
	switch {
	case current.epoch != d.View.Epoch:
		return true
	case current.groups.Contains(hash):
		return d.Network.HasProcessed(state.member, current.offset)
	case d.canAwaitWitness():
		d.recordCoveredGroup(hash)
		d.sendCertificate(d.GetShardIndex(hash), network.Immediate)
		current.offset = d.Network.RequestAcknowledgement(state.member)
		state.addedCount++
	}
	return false
}

func (d *Directory) canAwaitWitness() bool {
	state := &d.witness
	return d.Network.HasCredit(state.member, network.Bulk) && !d.Network.IsSilent(state.member) &&
		state.waiting.Len() < d.computePostponedLimit()
}

// awaitWitness repeats a step for which isWitnessed does not hold yet. It reports false if it cannot.
func (d *Directory) awaitWitness(hash uint32, step witnessedStep) bool {
	current := d.getCertificate(d.GetShardIndex(hash))
	if step.offset = current.offset; !current.groups.Contains(hash) || !d.canAwaitWitness() {
		return false
	}
	d.witness.waiting.Push(step)
	return true
}

// CanResumeWitnessed reports whether ResumeWitnessed has work.
func (d *Directory) CanResumeWitnessed() bool {
	return d.witness.waiting.Len() > 0 && d.isFirstStepDue()
}

func (d *Directory) isFirstStepDue() bool {
	state := &d.witness
	return d.Network.HasProcessed(state.member, state.waiting.GetFirst().offset) || d.Network.IsSilent(state.member)
}

// ResumeWitnessed repeats the steps that have waited for the witness, while the work budget lasts.
func (d *Directory) ResumeWitnessed() {
	for d.CanResumeWitnessed() && d.Cells.HasWorkBudget() {
		d.Cells.AddWork(1)
		d.resumeWitnessedStep(d.witness.waiting.Pop())
	}
}

func (d *Directory) resumeWitnessedStep(step witnessedStep) {
	if step.sender == 0 {
		d.sendRetry(step.lookup, peer.RetryPostponed)
	} else if d.MayBeRunning(step.sender) {
		d.handleCommit(step.sender, step.commit)
	}
}
