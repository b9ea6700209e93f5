package membership

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// An only voter commits with one disk, so no other voter can show that this
// disk is old. Its seeds are therefore its witnesses: a node learns of its
// admission only after a write quorum of them has stored the position of that
// change. diskCheck reads them back after a restart.

// witnessQuery has the receiver raise its stored values to those given, and report them.
type witnessQuery struct {
	Record store.WitnessRecord `json:"record"`
	Epoch  uint32              `json:"epoch,omitempty"`
}

type witnessReport struct {
	// Address is the one to which the query was sent.
	Address string              `json:"address"`
	Record  store.WitnessRecord `json:"record"`
	Epoch   uint32              `json:"epoch"`
	// EpochFloor is that of the sender's wall clock.
	EpochFloor uint32 `json:"epoch_floor,omitempty"`
	// HasLease proves that the sender had not been fenced by the expiry of its lease.
	HasLease bool `json:"has_lease,omitempty"`
	// SendsAddressChecks is false in the report of an earlier release.
	SendsAddressChecks bool `json:"address_checks,omitempty"`
	// MemberVersion is the sender's version if it is a member that has neither asked to leave nor become idle.
	MemberVersion uint64 `json:"member_version,omitempty"`
}

// termLimit rejects the messages of a node's other incarnations below a term.
type termLimit struct{ incarnation, term uint64 }

func (m *Machine) raiseWitnessRecord(record store.WitnessRecord) {
	if merged := m.witness.Merge(record); merged != m.witness {
		m.witness = merged
		m.deferWrite()
	}
}

func (m *Machine) handleWitnessQuery(message *Message) {
	query := message.WitnessQuery
	if m.raiseWitnessRecord(query.Record); m.disk.deferredTime != 0 {
		m.disk.requestWrite()
	}
	m.raiseSavedEpoch(query.Epoch)
	if isFromCoordinator := query.Record.Position.Term != 0 && query.Record.ReservedTerm == 0; isFromCoordinator {
		m.witnessDeadline = m.now + m.config.FailureTimeout
	}
	if query.Record.ReservedTerm > m.termLimits[message.From.Node].term {
		m.termLimits[message.From.Node] = termLimit{incarnation: message.Incarnation, term: query.Record.ReservedTerm}
	}
	m.witnessQueries[replicated.Peer{Node: message.From.Node, Address: message.To.Address}] = message
}

// isSuperseded reports whether message, which has the given term, is a late one
// from before its sender's disk was checked. It may carry a change that was lost.
func (m *Machine) isSuperseded(message *Message, term uint64) bool {
	limit := m.termLimits[message.From.Node]
	return term < limit.term && message.Incarnation != limit.incarnation
}

func (m *Machine) answerWitnessQueries() {
	if len(m.witnessQueries) == 0 || !m.disk.isClean() {
		return
	}
	record := m.witness
	if log := m.exportLog(); log != nil && log.State != nil {
		record = record.Merge(store.WitnessRecord{Position: log.GetPosition()})
	}
	floor, _ := getEpochFloor(m.config.GetWallTime())
	var memberVersion uint64
	if m.HasJoined() && !m.member.hasEnded && m.member.mayAcceptLease() {
		memberVersion = m.member.state.Version
	}
	comparePeers := func(a, b replicated.Peer) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Address, b.Address))
	}
	for _, key := range slices.SortedFunc(maps.Keys(m.witnessQueries), comparePeers) {
		m.reply(m.witnessQueries[key], &Message{WitnessReport: &witnessReport{
			Address: key.Address, Record: record, Epoch: m.member.savedEpoch, HasLease: m.member.leaseDeadline > m.now,
			MemberVersion: memberVersion, SendsAddressChecks: true, EpochFloor: floor,
		}})
	}
	clear(m.witnessQueries)
}

func (m *Machine) handleWitnessReport(message *Message) {
	switch {
	case message.ToIncarnation == 0 || message.From.Node == m.config.Node:
	case m.coordinator != nil:
		m.coordinator.noteWitnessReport(message)
	case m.catchUp != nil:
		m.catchUp.handleWitnessReport(message)
	}
}

// listWitnesses returns the seeds other than this node.
func (m *Machine) listWitnesses() []string {
	witnesses := slices.Compact(slices.Sorted(slices.Values(m.config.Seeds)))
	return slices.DeleteFunc(witnesses, func(address string) bool { return m.ownAddresses[address] })
}

// getWitnessQuorumSize returns how many of the witnesses must store a position.
// A reader must therefore miss fewer than that many.
func getWitnessQuorumSize(witnessCount int) int { return max(1, witnessCount/2) }

// witnessContact is the latest report of a witness to the coordinator.
type witnessContact struct {
	time    time.Duration
	version uint64
}

func (c *coordinator) isOnlyVoter() bool { return len(c.getState().Voters) == 1 }

// isWitnessed reports whether member may learn of its admission.
func (c *coordinator) isWitnessed(member *replicated.Record) bool {
	return member.JoinVersion <= c.witnessedVersion || c.witnessedSuccessors[member.Node] == member.Incarnation ||
		c.isOnlyVoter() && (len(c.listWitnesses()) == 0 || c.canServeAlone(member.Node))
}

// coversSuccessor reports whether the successor of member needs no witness. A disk without that admission has
// member, whose node diskCheck asks and whose fence stops both, or lacks one that is witnessed.
func (c *coordinator) coversSuccessor(member *replicated.Record) bool {
	return member.Node != c.config.Node && c.isWitnessed(member)
}

// canServeAlone reports whether node is this one, and has resumed without its witnesses.
func (c *coordinator) canServeAlone(node uint32) bool {
	return node == c.config.Node && c.resumption.isAlone
}

// queryWitnesses asks for the current position to be stored, if an admission or a join waits for that.
func (c *coordinator) queryWitnesses() {
	if !c.isOnlyVoter() {
		return
	}
	current := c.getState()
	needsWitness := func(member *replicated.Record) bool {
		return member.Stage == replicated.StageAlive && !c.isWitnessed(member)
	}
	if len(c.joins) == 0 && current.FindRecord(needsWitness) == nil {
		return
	}
	if c.now >= c.witnessQueryTime || current.Version != c.witnessQueryVersion {
		c.witnessQueryTime, c.witnessQueryVersion = c.now+c.timing.heartbeat/2, current.Version
		query := &witnessQuery{
			Record: store.WitnessRecord{Position: store.Position{Term: c.term, Version: current.Version}},
		}
		for _, address := range c.listWitnesses() {
			c.send(&Message{To: replicated.Peer{Address: address}, WitnessQuery: query})
		}
	}
	c.planSoon(c.witnessQueryTime)
}

func (c *coordinator) noteWitnessReport(message *Message) {
	stored := message.WitnessReport.Record.Position
	if stored.Term != c.term || !slices.Contains(c.config.Seeds, message.WitnessReport.Address) {
		return
	}
	c.witnessContacts[message.From.Node] = witnessContact{time: c.now, version: stored.Version}
	c.planSoon(c.now)

	var versions []uint64
	for _, contact := range c.witnessContacts {
		versions = append(versions, contact.version)
	}
	slices.Sort(versions)
	if index := len(versions) - getWitnessQuorumSize(len(c.listWitnesses())); index >= 0 {
		c.releaseAdmissions(versions[index])
	}
}

// releaseAdmissions informs the members that joined up to version, which is now on enough other disks.
func (c *coordinator) releaseAdmissions(version uint64) {
	previous := c.witnessedVersion
	c.witnessedVersion = max(previous, version)
	for member := range c.getState().AllRecords() {
		if member.JoinVersion > previous {
			c.sendUpdate(member, nil)
		}
	}
}

// findWitnessWaitCondition returns why an admission of node could not be witnessed now, or "".
func (c *coordinator) findWitnessWaitCondition(node uint32) string {
	if !c.isOnlyVoter() || c.canServeAlone(node) {
		return ""
	}
	witnesses := c.listWitnesses()
	if len(witnesses) == 0 && node == c.config.Node {
		return ""
	} else if len(witnesses) == 0 {
		return fmt.Sprintf("node %d is the only voter and its seeds name no other node: add one to its seeds "+
			"and restart it", c.config.Node)
	}
	missingCount := getWitnessQuorumSize(len(witnesses))
	for _, contact := range c.witnessContacts {
		if c.now-contact.time < c.timing.renewal {
			missingCount--
		}
	}
	if missingCount > 0 {
		return fmt.Sprintf("node %d is the only voter and waits for %d more of its seeds %q to answer",
			c.config.Node, missingCount, witnesses)
	}
	return ""
}

// isDeathWitnessed reports whether the expiry of the dead member's lease may count as its fence. An only voter
// first needs a third server to store the death, if there is one. diskCheck.newResumption relies on that.
func (c *coordinator) isDeathWitnessed(dead *replicated.Record) bool {
	current, s := c.getState(), c.sessions[dead.ID]
	s.deathVersion = cmp.Or(s.deathVersion, current.Version)
	isThirdMember := func(member *replicated.Record) bool { return member.Node != c.config.Node && member.ID != dead.ID }
	if !c.isOnlyVoter() || dead.Node == c.config.Node || replicated.FindFirst(current.Members, isThirdMember) == nil {
		return true
	}
	isWitness := func(member *replicated.Record) bool {
		latest := c.sessions[member.ID].renewal
		return isThirdMember(member) && member.Stage == replicated.StageAlive &&
			latest != nil && latest.Version >= s.deathVersion && !latest.HasUnsavedState
	}
	// An incarnation that has lost its address cannot resume.
	join := c.joins[dead.Node]
	hasLostAddress := s.addressOwner != 0 ||
		join != nil && join.Incarnation != dead.Incarnation && join.From.Address == dead.Address && c.hasTakenAddress(dead, join)
	s.hasDeathWitness = s.hasDeathWitness || hasLostAddress || replicated.FindFirst(current.Members, isWitness) != nil
	if s.hasDeathWitness {
		s.lastError = ""
	} else if s.lastError == "" && c.now > s.grantTime+dead.FailureTimeout*3/2 {
		s.lastError = fmt.Sprintf("the only voter waits for another member to store the death of node %d: "+
			"if that node is off, run `loftlock fence ack %[1]d`", dead.Node)
		c.logger.Warn("a dead member's locks stay for now", "dead_node", dead.Node, "reason", s.lastError)
	}
	return s.hasDeathWitness
}
