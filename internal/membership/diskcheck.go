package membership

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

const (
	// resumeTermMargin exceeds the terms that an only voter can have started without any node hearing of them.
	resumeTermMargin = 1 << 10
	// restoreTermMargin also exceeds the reservations that only a lost disk had, and in which the voter served alone.
	restoreTermMargin = resumeTermMargin << 10
)

// diskCheck is the part of a catch-up that decides whether an only voter may resume from its log:
//
//  1. A read quorum of its witnesses and every live member in the log report
//     their positions. A later one than the log's shows that the disk is old.
//  2. The same nodes store the log's position, and a term and an epoch above
//     all reported ones, and reject late messages from lower terms. The voter
//     stores the term first, since its next incarnation may resume without them.
//
// The log may still lack changes that no surviving node has seen. None of those
// admitted another node that has learned of it. findClientWaitCondition covers the
// voter's own admissions, and resumption the other changes.
//
// A worker may have vanished for good, so each step waits for it only briefly. One that has not answered is declared dead.
type diskCheck struct {
	*Machine
	log      *store.Log
	position store.Position
	// state is the result of all of log's entries.
	state *replicated.State
	// reports has the latest report from each node, and seedNodes the node at each address.
	reports   map[uint32]*Message
	seedNodes map[string]uint32
	// query is empty in step 1.
	query witnessQuery
	// reservationSerial is the disk write that step 2 waits for, or zero.
	reservationSerial uint64
	// laterNode has reported a later position, if it is not zero.
	laterNode uint32
	// leaseExpiryTime follows the end of every lease of this node's earlier incarnations.
	leaseExpiryTime time.Duration
	// workerDeadline ends the current step's wait for the workers.
	workerDeadline time.Duration
}

// resumption is what the first change after a diskCheck must do about lost changes.
type resumption struct {
	// isAlone says that the voter relied on its disk's provenance, because some nodes did not answer.
	isAlone bool
	// expiredIncarnations had no lease, so a lost change may have released their locks.
	expiredIncarnations []uint64
	// silentWorkers have not confirmed the disk, so they may have seen changes that it lacks.
	silentWorkers []uint64
}

func newDiskCheck(m *Machine, log *store.Log) *diskCheck {
	last, err := log.GetLastState()
	requireSuccess(err) // The log was validated when it was decoded.
	return &diskCheck{
		Machine: m, log: log, position: log.GetPosition(), state: last, reports: map[uint32]*Message{},
		seedNodes: map[string]uint32{}, leaseExpiryTime: m.now + m.config.FailureTimeout, workerDeadline: m.now + m.config.FailureTimeout/2,
	}
}

func (d *diskCheck) handleReport(message *Message) {
	report := message.WitnessReport
	if report.Record.Position.Compare(d.position) > 0 {
		d.laterNode = message.From.Node
	}
	if earlier := d.reports[message.From.Node]; earlier == nil ||
		report.Record.ReservedTerm >= earlier.WitnessReport.Record.ReservedTerm {
		d.reports[message.From.Node] = message
	}
	d.seedNodes[report.Address] = message.From.Node
}

func (d *diskCheck) hasAnswered(node uint32) bool {
	return d.reports[node] != nil && d.reports[node].WitnessReport.Record.ReservedTerm >= d.query.Record.ReservedTerm
}

// listMissing returns the live members and the witnesses that have not answered in the current step.
func (d *diskCheck) listMissing() (members []replicated.Peer, witnesses []string) {
	for member := range d.state.AllRecords() {
		if member.Stage == replicated.StageAlive && member.Node != d.config.Node && !d.hasAnswered(member.Node) &&
			(!member.IsWorker() || d.now < d.workerDeadline) {
			members = append(members, member.GetPeer())
		}
	}
	return members, slices.DeleteFunc(d.listWitnesses(), func(address string) bool {
		return d.hasAnswered(d.seedNodes[address])
	})
}

func (d *diskCheck) sendQueries() {
	if d.reservationSerial != 0 {
		return
	}
	members, witnesses := d.listMissing()
	query := d.query
	for _, peer := range members {
		d.sendToNode(peer, Message{WitnessQuery: &query, NeedsAddressCheck: d.mayBeClone()})
	}
	if d.mayBeClone() {
		witnesses = d.listWitnesses()
	}
	for _, address := range witnesses {
		d.send(&Message{To: replicated.Peer{Address: address}, WitnessQuery: &query, NeedsAddressCheck: d.mayBeClone()})
	}
}

func (d *diskCheck) hasReadQuorum() bool {
	members, witnesses := d.listMissing()
	return d.laterNode == 0 && len(members) == 0 && len(witnesses) < getWitnessQuorumSize(len(d.listWitnesses()))
}

// hasPassed needs no step 2 in a cluster that has no other node.
func (d *diskCheck) hasPassed() bool {
	return d.hasReadQuorum() && (len(d.reports) == 0 || d.query.Record.ReservedTerm != 0 && d.hasWriteQuorum())
}

// advance starts step 2 once step 1 is complete.
func (d *diskCheck) advance() {
	if d.query.Record.ReservedTerm != 0 || len(d.reports) == 0 || !d.hasReadQuorum() {
		return
	}
	term, epoch := d.log.Term, d.state.Epoch
	for _, message := range d.reports {
		term, epoch = max(term, message.WitnessReport.Record.ReservedTerm), max(epoch, message.WitnessReport.Epoch)
	}
	if d.provenance != store.ProvenanceCurrent {
		var isUsable bool
		if epoch, isUsable = d.boundLostEpochs(epoch); !isUsable {
			return
		}
	}
	if !d.hasOriginalDisk {
		term += restoreTermMargin
	}
	d.query = witnessQuery{
		Record: store.WitnessRecord{Position: d.position, ReservedTerm: term + resumeTermMargin}, Epoch: epoch,
	}
	d.raiseIdleTerm(d.query.Record.ReservedTerm)
	d.reservationSerial, d.workerDeadline = d.disk.requestedSerial, d.now+d.config.FailureTimeout/2
}

// sendStoredReservation sends the queries of step 2 once this voter's disk has their term.
func (d *diskCheck) sendStoredReservation() {
	if d.reservationSerial != 0 && d.disk.durableSerial >= d.reservationSerial {
		d.reservationSerial = 0
		d.sendQueries()
	}
}

// hasWriteQuorum counts nodes, since several seeds can be names of one.
func (d *diskCheck) hasWriteQuorum() bool {
	witnesses, nodes := d.listWitnesses(), map[uint32]bool{}
	for _, address := range witnesses {
		if node := d.seedNodes[address]; d.hasAnswered(node) {
			nodes[node] = true
		}
	}
	return len(witnesses) == 0 || len(nodes) >= getWitnessQuorumSize(len(witnesses))
}

// findClientWaitCondition returns why clients of an incarnation that the log lacks may still use their locks, or "".
// No other disk records an incarnation that served without a witness, so no coordinator would fence it.
func (d *diskCheck) findClientWaitCondition() string {
	isLeaseFenced := d.config.Fence.Method == fence.MethodLease
	if isLeaseFenced && d.now >= d.leaseExpiryTime {
		return ""
	}
	member := d.state.FindNode(d.config.Node)
	isInLog := func(incarnation uint64) bool {
		return member != nil && member.Incarnation == incarnation ||
			d.state.FindDeparture(d.config.Node, incarnation) != nil
	}
	// A successor in the log was admitted only after a fence of these clients, or after this check.
	pids, incarnations := d.config.ListSurvivingClients()
	if len(pids) == 0 || slices.ContainsFunc(incarnations, isInLog) {
		return ""
	}
	action := "end them, or reboot"
	if isLeaseFenced {
		action = "it waits for their lease to expire"
	}
	return fmt.Sprintf("this node is the only voter, and its disk is older than the daemon that served "+
		"processes %v: %s", pids, action)
}

func (d *diskCheck) newResumption() resumption {
	result := resumption{isAlone: !d.hasPassed()}
	if d.provenance >= store.ProvenanceClosed || d.quorumRecord.wasDiskCurrent {
		return result // No removal was lost.
	}
	for index := range d.state.Workers {
		if worker := &d.state.Workers[index]; !d.hasAnswered(worker.Node) {
			result.silentWorkers = append(result.silentWorkers, worker.Incarnation)
		}
	}
	survivorCount := 0
	for _, node := range slices.Sorted(maps.Keys(d.reports)) {
		member, message := d.state.FindNode(node), d.reports[node]
		if member == nil || member.Fence.Method != fence.MethodLease {
			continue
		}
		isRunning := member.Incarnation == message.Incarnation
		if isRunning && member.Stage == replicated.StageAlive && message.WitnessReport.MemberVersion != 0 && !member.IsWorker() {
			survivorCount++
		}
		if !isRunning || !message.WitnessReport.HasLease {
			result.expiredIncarnations = append(result.expiredIncarnations, member.Incarnation)
		}
	}
	if survivorCount > 1 { // The first removal of one of them would have had a witness; see isDeathWitnessed.
		result.expiredIncarnations = nil
	}
	return result
}

func (d *diskCheck) describeWait() string {
	if d.laterNode != 0 {
		return fmt.Sprintf("this node was the only voter and its disk is older than what node %d has seen"+RecoveryHint,
			d.laterNode)
	}
	members, witnesses := d.listMissing()
	nodes := make([]uint32, len(members))
	for index, peer := range members {
		nodes[index] = peer.Node
	}
	slices.Sort(nodes)
	return fmt.Sprintf("this node is the only voter and waits for the members on nodes %v and the seeds %q to "+
		"confirm its disk; "+
		"if one is lost for good, see `loftlock recover`", nodes, witnesses)
}

// applyResumption decides the deaths that the check before this coordinator's term has made necessary.
func (c *coordinator) applyResumption() {
	for member := range c.getState().AllRecords() {
		switch {
		case member.Incarnation == c.acknowledgedPredecessor:
			c.decideDeath(member, "an operator has confirmed its fence")
			c.sessions[member.ID].isAcknowledged = true
		case slices.Contains(c.resumption.expiredIncarnations, member.Incarnation):
			c.decideDeath(member, "its lease expired while the only voter was down")
		case slices.Contains(c.resumption.silentWorkers, member.Incarnation):
			c.decideDeath(member, "it did not answer when the only voter checked its disk")
		}
	}
}
