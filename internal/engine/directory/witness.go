package directory

import (
	"maps"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A demoted node's shards are rebuilt without its reports. The other members report the groups that they master, so
// only those that the node masters itself could be missed. Its witness, the next member of the view, therefore
// has a certificate for each of its shards that lists those groups, and hands them over if the next view demotes it.
//
// Once it has sent a certificate, the node masters no further group of the shard before the witness has processed a
// new one. A witness that has made the handover acknowledges in a later epoch, and the node then loses the shard first.

const (
	// minWitnessedMemberCount is the size of the smallest cluster in which a member can be demoted.
	minWitnessedMemberCount = 3
	// The filters are rebuilt when they have gained maxAddedPerShard bits on average, since groups leave them only then.
	maxAddedPerShard = 8
)

// certificate is the state of one of the node's own shards.
type certificate struct {
	// groups contains those that the node masters or is about to. The running or next scan replaces it by scanned.
	groups, scanned peer.GroupFilter
	// offset is the position in the link to the witness after the last addition.
	offset uint64
	// epoch is that of the last certificate that has been sent.
	epoch uint32
}

// witnessedStep is a lookup or a commit that waits until the witness has processed offset.
type witnessedStep struct {
	offset uint64
	lookup peer.LookupID
	commit peer.Commit
}

type witnessState struct {
	// member is the node's witness, or zero if the view calls for no certificates.
	member       view.MemberID
	certificates map[int]*certificate
	// unsentCount is the number of shards, from index zero, that Certify has yet to visit.
	unsentCount int
	addedCount  int
	waiting     container.Queue[witnessedStep]
	// received holds the certificates of the present epoch that the node has as a witness.
	received map[int]peer.GroupFilter
}

// resetWitness starts the certificates of a new view, and returns those that the node received in the previous one.
func (d *Directory) resetWitness() (received map[int]peer.GroupFilter) {
	state, members := &d.witness, d.View.Members
	received, state.received = state.received, make(map[int]peer.GroupFilter)
	state.member, state.unsentCount = 0, 0
	for state.waiting.Len() > 0 {
		d.resumeWitnessedStep(state.waiting.Pop())
	}
	maps.DeleteFunc(state.certificates, func(index int, _ *certificate) bool { return d.View.Shards[index].Owner != d.Self })
	if d.AllowsDemotion && len(members) >= minWitnessedMemberCount && len(d.Network.Demoted) == 0 {
		index := slices.IndexFunc(members, func(member view.Member) bool { return member.ID == d.Self })
		state.member = members[(index+1)%len(members)].ID
	}
	return received
}

func (d *Directory) getCertificate(shardIndex int) *certificate {
	if d.witness.certificates[shardIndex] == nil {
		d.witness.certificates[shardIndex] = new(certificate)
	}
	return d.witness.certificates[shardIndex]
}

// recordOwnGroup notes that the node masters a group of its own shards.
func (d *Directory) recordOwnGroup(hash uint32) {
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
		current.groups, current.scanned = current.scanned, peer.GroupFilter{}
	}
	if d.witness.addedCount = 0; d.witness.member != 0 {
		d.witness.unsentCount = len(d.shards)
	}
}

// CanCertify reports whether Certify has work.
func (d *Directory) CanCertify() bool { return d.witness.unsentCount > 0 && d.isReadyToCertify() }

// isReadyToCertify requires that every group has a master, since nobody might report one that lacks it.
func (d *Directory) isReadyToCertify() bool {
	return !d.scan.isRunning && d.CountRecovering() == 0 && d.Network.HasCredit(d.witness.member, network.Bulk)
}

// Certify sends the certificates of the node's shards, while the work budget lasts.
func (d *Directory) Certify() {
	for state := &d.witness; d.CanCertify() && d.Cells.HasWorkBudget(); {
		state.unsentCount--
		if d.View.Shards[state.unsentCount].Owner == d.Self {
			d.sendCertificate(state.unsentCount, network.Batched)
		}
	}
}

func (d *Directory) sendCertificate(shardIndex int, timing network.Timing) {
	current := d.getCertificate(shardIndex)
	if current.epoch != d.View.Epoch {
		current.epoch, current.offset = d.View.Epoch, 0
	}
	groups := peer.ShardGroups{Epoch: current.epoch, ShardIndex: uint16(shardIndex), Groups: current.groups}
	d.Cells.AddWork(1)
	network.SendAs(d.Network, d.witness.member, network.Bulk, timing, peer.Certificate{ShardGroups: groups})
}

func (d *Directory) handleCertificate(_ view.MemberID, message peer.Certificate) {
	if message.Epoch == d.View.Epoch {
		d.witness.received[int(message.ShardIndex)] = message.Groups
	}
}

// isWitnessed reports whether the node may become the master of a group of its own shards. If not, it tells the witness.
func (d *Directory) isWitnessed(hash uint32) bool {
	state, current := &d.witness, d.getCertificate(d.GetShardIndex(hash))
	switch {
	case current.epoch != d.View.Epoch:
		return true
	case current.groups.Contains(hash):
		return d.Network.HasProcessed(state.member, current.offset)
	case d.canAwaitWitness():
		d.recordOwnGroup(hash)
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
	if step.commit.Generation != 0 {
		network.Send(d.Network, d.Self, step.commit)
	} else {
		d.sendRetry(step.lookup, peer.RetryPostponed)
	}
}

// handleHandover adds to what the new directory of a demoted node's shard must not create.
func (d *Directory) handleHandover(_ view.MemberID, message peer.Handover) {
	index := int(message.ShardIndex) % len(d.shards)
	if shard := &d.shards[index]; message.Epoch == d.View.Epoch && d.View.Shards[index].Owner == d.Self {
		shard.hiddenGroups.Unite(message.Groups)
		shard.isCertified = shard.isCertified || message.IsCertified
	}
}
