package recovery

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// This file is an explicit-state model of shard backups and rounds: one group with one exclusive lock, its shard, and four
// servers. A node applies views late and may skip them, and a demoted node keeps running. A directory's result is held, is in
// transit or is lost. In all other steps two nodes interact atomically, and only while they have the same view, so a message that
// is lost or late is a step that does not happen. Each node is its own rack. Package sim checks the engine itself, with all messages in transit.

const (
	modelNodeCount         = 4
	defaultGenerationCount = 2
	noNode                 = -1
	allNodes               = 1<<modelNodeCount - 1
	// modelWindowLength is the most early forwards of a shard that its backup may lack.
	modelWindowLength = 2
)

var (
	maxGenerationCount = flag.Int("generation-count", defaultGenerationCount, "the most creations, rebuilds and migrations in one execution of the model")
	hasLargeScenarios  = flag.Bool("large", false, "also search the scenarios with millions of states")
)

type nodeSet uint8

func (s nodeSet) contains(index int8) bool { return index >= 0 && s>>index&1 != 0 }

// rule is a safeguard that a search can omit.
type rule string

const (
	ruleRebuildNeedsAllReports  rule = "without a copy, a rebuild needs the reports of all members"
	ruleCreationNeedsAllReports rule = "without a copy, a creation needs the reports of all members"
	ruleCommitNeedsSourceReport rule = "without a copy, a migration needs the end of its source's reports"
	ruleDoubtfulCopyIsDiscarded rule = "a copy that may have been taken over is not reported"
	ruleSkippedTermIsDoubted    rule = "a demoted master doubts the directories of skipped views"
	ruleLookupIsHeld            rule = "a lookup's result waits for the backup"
	ruleClaimIsHeld             rule = "a claim's result waits for the backup"
	ruleLateBackupConfirmsNone  rule = "a backup in a later term confirms nothing"
	ruleSourceIsComplete        rule = "only a complete copy is inherited"
	ruleSourceIsOfLastPair      rule = "only a copy of the last pair is inherited"
	ruleArbiterIsAsked          rule = "a backup asks the arbiter before its copy is inherited"
	ruleLateArbiterConfirmsNone rule = "an arbiter in a later term confirms nothing"
	ruleMasterRejectsOldTerm    rule = "a master rejects the results of an earlier term"
	ruleUnreportedCopyIsRebuilt rule = "an inherited group that its master does not report is rebuilt"

	ruleEarlyUserIsReported       rule = "a master reports the users of early forwards"
	ruleEarlyUsersAreKept         rule = "a master keeps as many early users as the backup may lack"
	ruleOldEarlyForwardIsRejected rule = "a master rejects an early forward of an earlier term"
	ruleOwnRackIsHeld             rule = "a forward to a master in the owner's rack waits for the backup"
	ruleRebuildNeedsEarlyUsers    rule = "a rebuild waits until the entry lacks no user"
	ruleCommitNeedsEarlyUsers     rule = "a migration waits until the entry lacks no user"
	ruleAbsentMemberIsUser        rule = "without the master's report, each member that has not reported is a user"
	ruleOwnersLookupIsHeld        rule = "the owner's own lookup waits for the backup"
	ruleMastersLookupIsHeld       rule = "the master's own lookup waits for the backup"
	ruleOwnerListsItself          rule = "an owner lists itself in the copy of an entry that may lack users"
	ruleMissingReportIsCopied     rule = "a copy says that the master's report is missing"
	ruleEarlyForwardAwaitsRound   rule = "no forward is early before the end of the round"
	ruleReportedUserClosesWindow  rule = "no forward is early until the backup has the reported users"
)

type modelView struct {
	owner, previousOwner, shardEpoch int8
	// The owner and the backup have been a pair since pairEpoch. The last pair of the previous term has previousEpoch.
	backup, pairEpoch, previousEpoch int8
	arbiter, previousArbiter         int8
	demoted, wasDemoted, removed     nodeSet
}

type copyState uint8

const (
	copyNone copyState = iota
	copyActive
	copyFrozen
	copyIncoming
)

type modelEntry struct {
	exists, isUnconfirmed bool
	// isNarrow says that the master's own clients hold nothing.
	isNarrow bool
	// mayLackUsers says that the master may know users that the entry lacks.
	mayLackUsers       bool
	master, generation int8
	users              nodeSet
}

var noEntry = modelEntry{master: noNode}

type shardPhase uint8

const (
	shardNone      shardPhase = iota
	shardAwaited              // the owner waits for a copy
	shardReported             // the owner rebuilds the entry from reports
	shardInherited            // the owner has got a copy
	shardBackedUp             // the backup has a complete copy
	shardUnchecked            // the last backup has yet to ask its arbiter
	shardRetired              // a node of the last pair keeps its copy for the next owner
)

type modelDirectory struct {
	modelEntry
	phase shardPhase
	// reportedUsers has the nodes that have said whether they use an inherited group.
	missing, reportedUsers nodeSet
	// hasTwoMasters is set if a node has reported an active copy beside a later one.
	hasTwoMasters bool
	// hasCompleteBackup is set on the owner once it has ended the backup's refill.
	hasCompleteBackup bool
	// isRenewed is set on the owner once it has bypassed the backup, and on the backup once that has caught up.
	isRenewed bool
	// earlyForwardCount counts the early forwards since the backup last had all changes.
	earlyForwardCount int8
}

func (d *modelDirectory) isOpen() bool { return d.phase == shardReported || d.phase == shardInherited }

func (d *modelDirectory) isComplete() bool {
	return d.phase == shardInherited || d.phase == shardReported && d.missing == 0
}

type resultKind uint8

const (
	resultNone resultKind = iota
	resultCreate
	resultForward
	resultCommit
	resultAssign
	resultClaimed
)

// modelResult is the last result of a directory. Once it is released, it outlasts its sender.
type modelResult struct {
	kind                             resultKind
	isHeld                           bool
	shardEpoch, receiver, generation int8
	// users has the requester of a lookup, or the nodes that a rebuild asks.
	users nodeSet
	// earlyCount is zero unless the result is an early forward.
	earlyCount int8
}

type modelNode struct {
	epoch int8
	// The requester follows followedGeneration.
	followedGeneration int8
	holdsLock          bool

	state                copyState
	generation, holder   int8
	isDoubtful, isNarrow bool
	// earlyUsers has the requesters of the last early forwards, the latest first.
	earlyUsers [modelWindowLength]nodeSet

	directory modelDirectory
	// bypassedPair is one more than the pairEpoch of the last bypass that the node has recorded as an arbiter.
	bypassedPair int8
}

type modelState struct {
	committedEpoch, lastGeneration int8
	// lastActiveGeneration is the latest that a migration has activated.
	lastActiveGeneration int8
	nodes                [modelNodeCount]modelNode
	results              [modelNodeCount]modelResult
}

type model struct {
	views       []modelView
	omittedRule rule
	// clients has the nodes that look the group up.
	clients nodeSet
	// hasEarlyForwards triples the states. isReduced omits claims, migrations, evictions, bypasses and lost copies.
	hasEarlyForwards, isReduced bool
	// earlyCount counts the results of shards that lack reports.
	earlyCount int
}

func (m *model) obeys(checked rule) bool { return m.omittedRule != checked }

func (m *model) getView(s *modelState, index int8) modelView { return m.views[s.nodes[index].epoch] }

func (m *model) isAlive(s *modelState, index int8) bool {
	return index != noNode && !m.views[s.committedEpoch].removed.contains(index)
}

func (m *model) canInteract(s *modelState, first, second int8) bool {
	return m.isAlive(s, second) && s.nodes[first].epoch == s.nodes[second].epoch
}

func (n *modelNode) deleteCopy() {
	n.state, n.generation, n.holder, n.isDoubtful, n.isNarrow = copyNone, 0, noNode, false, false
}

func (n *modelNode) activateCopy(generation, holder int8) {
	n.state, n.generation, n.holder, n.isDoubtful, n.isNarrow = copyActive, generation, holder, false, false
}

func (m *model) applyView(s *modelState, index, epoch int8) {
	n, previous, next := &s.nodes[index], m.getView(s, index), m.views[epoch]
	d, result := &n.directory, &s.results[index]
	switch {
	case next.shardEpoch != previous.shardEpoch:
		isLastPair := next.previousEpoch == previous.pairEpoch
		knowsTakeovers := previous.owner == index && (isLastPair || !m.obeys(ruleSkippedTermIsDoubted))
		n.isDoubtful = n.state == copyActive && (n.isDoubtful || next.wasDemoted.contains(index) && !knowsTakeovers)
		if n.state == copyFrozen || n.state == copyIncoming {
			n.deleteCopy()
		}
		if result.isHeld {
			*result = modelResult{}
		}
		isComplete := d.isComplete() || d.phase == shardBackedUp || previous.backup == index && !m.obeys(ruleSourceIsComplete)
		needsCheck := d.phase == shardBackedUp && previous.arbiter != noNode && m.obeys(ruleArbiterIsAsked)
		if isSource := isComplete && (isLastPair || !m.obeys(ruleSourceIsOfLastPair)); isSource && needsCheck {
			d.phase = shardUnchecked
		} else {
			d.startTerm(next.owner == index, isSource)
		}
	case next.pairEpoch == previous.pairEpoch:
	case d.phase == shardBackedUp:
		*d = modelDirectory{modelEntry: noEntry}
	default:
		d.earlyForwardCount = 0
		d.hasCompleteBackup, d.isRenewed, result.isHeld = false, d.isRenewed && d.phase == shardUnchecked, false
	}
	if d.missing &^= next.removed; next.removed.contains(n.holder) {
		n.holder = noNode
	}
	n.epoch = epoch
}

func (d *modelDirectory) startTerm(isOwner, isSource bool) {
	kept := d.modelEntry
	*d = modelDirectory{modelEntry: noEntry}
	if isOwner {
		d.phase, d.missing = shardAwaited, allNodes
	}
	switch {
	case isSource && isOwner:
		d.inherit(kept)
	case isSource:
		d.modelEntry, d.phase = kept, shardRetired
	}
}

func (d *modelDirectory) inherit(entry modelEntry) {
	d.modelEntry, d.phase = entry, shardInherited
	d.isUnconfirmed = entry.exists
}

func (m *model) report(s *modelState, index int8, d *modelDirectory) {
	n := &s.nodes[index]
	if n.isDoubtful && m.obeys(ruleDoubtfulCopyIsDiscarded) {
		n.deleteCopy()
	}
	n.isDoubtful = false
	isMaster := n.state == copyActive || n.state == copyFrozen
	if d.phase == shardInherited {
		d.isUnconfirmed = d.isUnconfirmed && (!isMaster || n.generation != d.generation)
		m.reportEarlyUsers(n, index, d)
		return
	}
	m.reportUse(s, index, d)
	d.hasTwoMasters = d.hasTwoMasters || isMaster && n.state == copyActive && d.master != noNode && d.master != index && n.generation < d.generation
	if isMaster && n.generation > d.generation {
		d.exists, d.master, d.generation = true, index, n.generation
	}
}

func (m *model) reportEarlyUsers(n *modelNode, index int8, d *modelDirectory) {
	if !d.mayLackUsers || d.master != index {
		return
	}
	d.mayLackUsers, d.reportedUsers = false, 0
	for _, user := range n.earlyUsers {
		if user&^d.users == 0 || !m.obeys(ruleEarlyUserIsReported) {
			continue
		}
		if d.users |= user; m.obeys(ruleReportedUserClosesWindow) {
			d.closeWindow()
		}
	}
}

// reportUse lists a node that holds the lock. Any other ignores the answers to its earlier lookups.
func (m *model) reportUse(s *modelState, index int8, d *modelDirectory) {
	if s.nodes[index].holdsLock {
		d.exists, d.users = true, d.users|1<<index
		return
	}
	s.nodes[index].followedGeneration = 0
	for sender, result := range s.results {
		if result.kind != resultAssign && result.shardEpoch != m.getView(s, index).shardEpoch {
			s.results[sender].users &^= 1 << index
		}
	}
}

// completeUsers ends the wait for the report of a master that has failed.
func (m *model) completeUsers(s *modelState, owner int8) bool {
	d, current := &s.nodes[owner].directory, m.getView(s, owner)
	absent := allNodes &^ d.reportedUsers &^ current.removed &^ (1<<current.previousOwner | 1<<d.master)
	if m.obeys(ruleAbsentMemberIsUser) {
		d.users |= absent
	}
	d.mayLackUsers, d.reportedUsers = false, 0
	d.closeWindow()
	return absent&^current.demoted == 0
}

func (d *modelDirectory) closeWindow() {
	if d.hasCompleteBackup {
		d.earlyForwardCount = modelWindowLength
	}
}

// exportEntry returns what a copy gets of the entry of a node.
func (m *model) exportEntry(index int8, d *modelDirectory) modelEntry {
	exported := d.modelEntry
	if d.mayLackUsers && m.clients.contains(index) && m.obeys(ruleOwnerListsItself) {
		exported.users |= 1 << index
	}
	return exported
}

// countEarlyForward returns zero if the owner's next forward must wait for the backup.
func (m *model) countEarlyForward(owner int8, d *modelDirectory, requester nodeSet) int8 {
	if requester.contains(owner) && m.obeys(ruleOwnersLookupIsHeld) || requester.contains(d.master) && m.obeys(ruleMastersLookupIsHeld) {
		return 0
	}
	if !m.hasEarlyForwards || !d.hasCompleteBackup || d.earlyForwardCount == modelWindowLength ||
		d.master == owner && m.obeys(ruleOwnRackIsHeld) || (d.missing != 0 || d.mayLackUsers) && m.obeys(ruleEarlyForwardAwaitsRound) {
		return 0
	}
	d.earlyForwardCount++
	return d.earlyForwardCount
}

func (m *model) endReports(s *modelState, index int8, d *modelDirectory) {
	m.report(s, index, d)
	if d.missing &^= 1 << index; d.isUnconfirmed && d.master == index && m.obeys(ruleUnreportedCopyIsRebuilt) {
		d.master, d.isUnconfirmed, d.isNarrow = noNode, false, false
	}
}

// replicate has the backup process the owner's log, which also ends a refill, and releases the held result.
func (m *model) replicate(s *modelState, owner int8) bool {
	d, current := &s.nodes[owner].directory, m.getView(s, owner)
	if !d.isComplete() || !m.isAlive(s, current.backup) {
		return false
	}
	if backup := &s.nodes[current.backup]; m.canInteract(s, owner, current.backup) {
		backup.directory = modelDirectory{modelEntry: m.exportEntry(owner, d), phase: shardBackedUp, isRenewed: d.isRenewed}
		backup.directory.isUnconfirmed, d.hasCompleteBackup = false, true
		backup.directory.mayLackUsers = m.hasEarlyForwards && d.exists &&
			(d.master != owner && d.master != noNode || d.mayLackUsers && m.obeys(ruleMissingReportIsCopied))
	} else if backup.epoch < s.nodes[owner].epoch || m.obeys(ruleLateBackupConfirmsNone) {
		return false
	}
	s.results[owner].isHeld, d.earlyForwardCount = false, 0
	return true
}

// bypass has the arbiter record that the owner goes on without its backup, once in a pair.
func (m *model) bypass(s *modelState, owner int8) bool {
	d, current := &s.nodes[owner].directory, m.getView(s, owner)
	if m.isReduced || !d.hasCompleteBackup || d.isRenewed || !m.isAlive(s, current.arbiter) {
		return false
	}
	arbiter := &s.nodes[current.arbiter]
	arbiter.bypassedPair = max(arbiter.bypassedPair, current.pairEpoch+1)
	d.hasCompleteBackup, d.isRenewed, s.results[owner].isHeld, d.earlyForwardCount = false, true, false, 0
	return m.canInteract(s, owner, current.arbiter) || arbiter.epoch > s.nodes[owner].epoch && !m.obeys(ruleLateArbiterConfirmsNone)
}

// checkCopy drops the copy if the arbiter cannot be asked.
func (m *model) checkCopy(s *modelState, index int8) bool {
	d, current := &s.nodes[index].directory, m.getView(s, index)
	isValid := m.canInteract(s, index, current.previousArbiter)
	if isValid {
		bypassedEpoch := s.nodes[current.previousArbiter].bypassedPair - 1
		isValid = bypassedEpoch < current.previousEpoch || bypassedEpoch == current.previousEpoch && d.isRenewed
	}
	d.startTerm(current.owner == index, isValid)
	d.missing &^= current.removed
	return true
}

// sendResult replaces the directory's last result, which is then lost, only if that is of an earlier term.
func (m *model) sendResult(s *modelState, owner int8, kind resultKind, users nodeSet) bool {
	d, shardEpoch, previous := &s.nodes[owner].directory, m.getView(s, owner).shardEpoch, s.results[owner]
	isHeld, earlyCount := d.hasCompleteBackup, int8(0)
	switch kind {
	case resultForward:
		earlyCount = m.countEarlyForward(owner, d, users)
		isHeld = isHeld && earlyCount == 0 && m.obeys(ruleLookupIsHeld)
	case resultCreate:
		isHeld = isHeld && m.obeys(ruleLookupIsHeld)
	case resultClaimed:
		isHeld = isHeld && m.obeys(ruleClaimIsHeld)
	default:
	}
	m.earlyCount += int(min(d.missing, 1))
	s.results[owner] = modelResult{kind, isHeld, shardEpoch, d.master, d.generation, users, earlyCount}
	return (previous.kind == resultNone || previous.shardEpoch != shardEpoch) && int(s.lastGeneration) <= *maxGenerationCount
}

func (s *modelState) setMaster(d *modelDirectory, master int8) {
	s.lastGeneration++
	d.exists, d.master, d.generation, d.isUnconfirmed, d.isNarrow = true, master, s.lastGeneration, false, false
}

func (m *model) deliverResult(s *modelState, sender int8) bool {
	result := s.results[sender]
	s.results[sender] = modelResult{}
	if !m.isAlive(s, result.receiver) {
		return true
	}
	n, shardEpoch := &s.nodes[result.receiver], m.getView(s, result.receiver).shardEpoch
	isCurrent := shardEpoch == result.shardEpoch || !m.obeys(ruleMasterRejectsOldTerm)
	switch {
	case shardEpoch < result.shardEpoch:
		return false
	case result.kind == resultClaimed:
		n.isNarrow = n.isNarrow && n.generation != result.generation
		return true
	case result.earlyCount > 0 && shardEpoch != result.shardEpoch && m.obeys(ruleOldEarlyForwardIsRejected):
		return true
	case result.earlyCount > 0:
		kept := [modelWindowLength]nodeSet{result.users}
		if m.obeys(ruleEarlyUsersAreKept) {
			copy(kept[1:result.earlyCount], n.earlyUsers[:])
		}
		n.earlyUsers = kept
	case result.kind == resultForward:
	case !isCurrent || n.generation > result.generation:
		return true
	case result.kind == resultAssign:
		return m.collectLocks(s, result)
	case result.kind == resultCreate:
		n.activateCopy(result.generation, noNode)
	case n.state == copyIncoming:
		n.activateCopy(result.generation, n.holder)
		s.lastActiveGeneration = max(s.lastActiveGeneration, result.generation)
	}
	for index := range int8(modelNodeCount) {
		if user := &s.nodes[index]; result.users.contains(index) && m.isAlive(s, index) && n.state == copyActive && n.generation == result.generation {
			user.followedGeneration = max(user.followedGeneration, result.generation)
		}
	}
	return true
}

func (m *model) collectLocks(s *modelState, assignment modelResult) bool {
	holder := int8(noNode)
	for index := range int8(modelNodeCount) {
		if !(assignment.users &^ m.getView(s, assignment.receiver).removed).contains(index) {
			continue
		}
		user := &s.nodes[index]
		if !m.canInteract(s, assignment.receiver, index) || user.followedGeneration > assignment.generation {
			return false
		}
		if user.followedGeneration = assignment.generation; user.holdsLock {
			holder = index
		}
	}
	s.nodes[assignment.receiver].activateCopy(assignment.generation, holder)
	return true
}

// rebuild is also a takeover, of which the previous master learns nothing.
func (m *model) rebuild(s *modelState, owner int8) bool {
	d, current := &s.nodes[owner].directory, m.getView(s, owner)
	isOrphaned := d.master == noNode || (current.removed | current.demoted).contains(d.master)
	if !d.exists || !isOrphaned || !d.isComplete() && m.obeys(ruleRebuildNeedsAllReports) {
		return false
	}
	if d.mayLackUsers && m.obeys(ruleRebuildNeedsEarlyUsers) {
		return false
	}
	users := d.users
	if d.isNarrow {
		users &^= 1 << d.master
	}
	s.setMaster(d, owner)
	return m.sendResult(s, owner, resultAssign, users)
}

// lookUp gives a new group firstMaster.
func (m *model) lookUp(s *modelState, index, owner, firstMaster int8) bool {
	d, kind := &s.nodes[owner].directory, resultForward
	switch {
	case d.exists && (firstMaster != index || d.master == noNode || d.generation == s.nodes[index].followedGeneration):
		return false
	case d.exists:
	case !d.isComplete() && m.obeys(ruleCreationNeedsAllReports):
		return false
	default:
		s.setMaster(d, firstMaster)
		kind = resultCreate
	}
	d.users |= 1 << index
	return m.sendResult(s, owner, kind, 1<<index)
}

// toggleLock takes or releases the lock at a master whose generation the node follows.
func (m *model) toggleLock(s *modelState, index, master int8) bool {
	n, served := &s.nodes[index], &s.nodes[master]
	switch {
	case served.state != copyActive || index == master && served.isNarrow:
		return false
	case n.holdsLock:
		n.holdsLock, served.holder = false, noNode
	case served.holder == noNode:
		n.holdsLock, served.holder = true, index
	}
	return true
}

// toggleClaim narrows a claim at once, or asks for a wide one.
func (m *model) toggleClaim(s *modelState, index, owner int8) bool {
	d, n := &s.nodes[owner].directory, &s.nodes[index]
	if n.isNarrow {
		d.isNarrow = false
		return m.sendResult(s, owner, resultClaimed, 0)
	}
	d.isNarrow, n.isNarrow = true, true
	return !n.holdsLock && !slices.ContainsFunc(s.results[:], func(result modelResult) bool { return result.kind == resultClaimed })
}

func (m *model) commit(s *modelState, owner, target int8) bool {
	d, n := &s.nodes[owner].directory, &s.nodes[target]
	if n.state != copyIncoming || n.generation != d.generation || d.master == noNode ||
		d.phase == shardReported && d.missing.contains(d.master) && m.obeys(ruleCommitNeedsSourceReport) {
		return false
	}
	if d.mayLackUsers && m.obeys(ruleCommitNeedsEarlyUsers) {
		return false
	}
	s.setMaster(d, target)
	return m.sendResult(s, owner, resultCommit, 0)
}

type modelStep struct {
	name         string
	node, second int8
}

type stepFunction func(name string, node, second int8, apply func(*modelState) bool)

// visitSuccessors calls visit with each state that follows from s in one step.
func (m *model) visitSuccessors(s *modelState, visit func(modelStep, *modelState)) {
	var next modelState
	try := func(name string, node, second int8, apply func(*modelState) bool) {
		if next = *s; apply(&next) {
			visit(modelStep{name, node, second}, &next)
		}
	}
	if int(s.committedEpoch) < len(m.views)-1 {
		try("commit view", noNode, s.committedEpoch+1, func(next *modelState) bool {
			next.committedEpoch++
			for index := range int8(modelNodeCount) {
				if !m.isAlive(next, index) {
					next.nodes[index] = modelNode{}
				}
			}
			return true
		})
	}
	for index := range int8(modelNodeCount) {
		if result := s.results[index]; result.kind != resultNone && !result.isHeld {
			try("deliver result to", index, result.receiver, func(next *modelState) bool { return m.deliverResult(next, index) })
		}
		if m.isAlive(s, index) {
			m.tryNodeSteps(s, index, try)
		}
	}
}

func (m *model) tryNodeSteps(s *modelState, index int8, try stepFunction) {
	n := &s.nodes[index]
	for epoch := n.epoch + 1; epoch <= s.committedEpoch; epoch++ {
		try("apply view", index, epoch, func(next *modelState) bool { m.applyView(next, index, epoch); return true })
	}
	for other := range int8(modelNodeCount) {
		if m.canInteract(s, index, other) && n.followedGeneration != 0 && s.nodes[other].generation == n.followedGeneration {
			try("lock or unlock at", index, other, func(next *modelState) bool { return m.toggleLock(next, index, other) })
		}
	}
	// Only the initial master migrates the group, and only to the next node.
	if target := (index + 1) % modelNodeCount; !m.isReduced && n.state == copyActive && n.generation == 1 && m.canInteract(s, index, target) {
		try("transfer to", index, target, func(next *modelState) bool {
			received := &next.nodes[target]
			next.nodes[index].state, received.state, received.generation, received.holder = copyFrozen, copyIncoming, n.generation, n.holder
			return s.nodes[target].state == copyNone
		})
	}
	switch owner := m.getView(s, index).owner; {
	case n.directory.phase == shardUnchecked:
		try("check the copy", index, noNode, func(next *modelState) bool { return m.checkCopy(next, index) })
	case !m.canInteract(s, index, owner):
	case s.nodes[owner].directory.isOpen():
		m.tryDirectorySteps(s, index, owner, try)
	case index == owner:
		try("give up the copy", index, noNode, func(next *modelState) bool {
			next.nodes[owner].directory.phase = shardReported
			return !m.isReduced
		})
	case n.directory.phase == shardRetired && s.nodes[owner].directory.phase == shardAwaited:
		try("pass the copy to", index, owner, func(next *modelState) bool {
			next.nodes[owner].directory.inherit(m.exportEntry(index, &n.directory))
			return true
		})
	}
}

func (m *model) tryDirectorySteps(s *modelState, index, owner int8, try stepFunction) {
	n, d := &s.nodes[index], &s.nodes[owner].directory
	if d.missing.contains(index) {
		try("report to", index, owner, func(next *modelState) bool { m.report(next, index, &next.nodes[owner].directory); return true })
		try("end reports to", index, owner, func(next *modelState) bool { m.endReports(next, index, &next.nodes[owner].directory); return true })
	}
	if current := m.getView(s, owner); d.mayLackUsers && (current.demoted | current.removed).contains(d.master) {
		try("report use to", index, owner, func(next *modelState) bool {
			reported := &next.nodes[owner].directory
			m.reportUse(next, index, reported)
			reported.reportedUsers |= 1 << index
			return true
		})
		try("complete the users", index, noNode, func(next *modelState) bool { return index == owner && m.completeUsers(next, owner) })
	}
	for firstMaster := range int8(modelNodeCount) {
		if m.clients.contains(index) && !n.holdsLock && (firstMaster == index || firstMaster == owner) {
			try("look up with first master", index, firstMaster, func(next *modelState) bool { return m.lookUp(next, index, owner, firstMaster) })
		}
	}
	try("commit at", index, owner, func(next *modelState) bool { return m.commit(next, owner, index) })
	if isMaster := !m.isReduced && n.state == copyActive && n.generation == d.generation && d.master == index; isMaster && index == 1 {
		try("change the claim at", index, owner, func(next *modelState) bool { return m.toggleClaim(next, index, owner) })
	} else if isMaster && n.holder == noNode {
		try("evict at", index, owner, func(next *modelState) bool {
			next.nodes[index].deleteCopy()
			next.nodes[owner].directory.modelEntry = noEntry
			return true
		})
	}
	if index == owner {
		try("replicate", index, noNode, func(next *modelState) bool { return m.replicate(next, owner) })
		try("bypass the backup", index, noNode, func(next *modelState) bool { return m.bypass(next, owner) })
		try("rebuild", index, noNode, func(next *modelState) bool { return m.rebuild(next, owner) })
	}
}

// hasUnrecordedHolder reports whether the next owner would miss a holder, even with the master's report. It saves a search a view.
func (m *model) hasUnrecordedHolder(s *modelState) bool {
	lastView := m.views[s.committedEpoch]
	if !s.nodes[lastView.owner].directory.hasCompleteBackup {
		return false
	}
	copied := s.nodes[lastView.backup].directory
	if !copied.mayLackUsers || !m.isAlive(s, copied.master) {
		return false
	}
	for _, user := range s.nodes[copied.master].earlyUsers {
		copied.users |= user
	}
	for index, n := range s.nodes {
		if n.holdsLock && !copied.users.contains(int8(index)) {
			return true
		}
	}
	return false
}

// findViolation returns the invariant that s breaks, or "".
func (m *model) findViolation(s *modelState) string {
	holderCount, lastView := 0, m.views[s.committedEpoch]
	for _, n := range s.nodes {
		if n.holdsLock {
			holderCount++
		}
	}
	if holderCount > 1 {
		return "two holders"
	}
	d := &s.nodes[lastView.owner].directory
	if s.nodes[lastView.owner].epoch != s.committedEpoch || !d.isOpen() || !m.isAlive(s, d.master) {
		return ""
	}
	if d.hasTwoMasters {
		return "two masters"
	}
	for index, n := range s.nodes {
		if n.holdsLock && d.isComplete() && !d.mayLackUsers && !d.users.contains(int8(index)) {
			return "the entry lacks a holder"
		}
	}
	if m.hasUnrecordedHolder(s) {
		return "neither the backup nor the master knows a holder"
	}
	listed := s.nodes[d.master]
	// A frozen copy that its directory lists can be activated, so no later one may have been active.
	if listed.state == copyFrozen && !d.isUnconfirmed && d.generation < s.lastActiveGeneration {
		return "the directory lists a superseded copy"
	}
	if d.isUnconfirmed && !d.missing.contains(d.master) && listed.generation != d.generation {
		return "the directory lists a master without a copy for ever"
	}
	return ""
}

// search returns the number of states that are reachable from initial, or a shortest counterexample.
func (m *model) search(initial modelState) (stateCount int, counterexample error) {
	type visited struct {
		state       modelState
		parentIndex int
		step        modelStep
	}
	queue, isVisited := []visited{{state: initial}}, map[modelState]bool{initial: true}
	for index := 0; index < len(queue); index++ {
		current := queue[index].state
		if violation := m.findViolation(&current); violation != "" {
			var steps []string
			for ; index > 0; index = queue[index].parentIndex {
				steps = append(steps, fmt.Sprint(queue[index].step.node, " ", queue[index].step.name, " ", queue[index].step.second))
			}
			slices.Reverse(steps)
			return 0, fmt.Errorf("%s after: %s", violation, strings.Join(steps, "; "))
		}
		m.visitSuccessors(&current, func(step modelStep, next *modelState) {
			if !isVisited[*next] {
				isVisited[*next] = true
				queue = append(queue, visited{*next, index, step})
			}
		})
	}
	return len(queue), nil
}

// parseViews takes changes such as "d01>2/3": an action (demote, promote, remove or none) with its nodes, the shard's new
// owner, and its new backup, which an arbiter may follow. A new owner without one has none. Node 0 is the first owner, node 2
// its backup, and node 3 its arbiter.
func parseViews(changes string) []modelView {
	views := []modelView{{backup: 2, arbiter: 3, previousEpoch: -1, previousArbiter: noNode}}
	for change := range strings.FieldsSeq(changes) {
		next, epoch := views[len(views)-1], int8(len(views))
		rest, backupText, hasBackup := strings.Cut(change[1:], "/")
		nodeText, ownerText, movesShard := strings.Cut(rest, ">")
		var nodes nodeSet
		for _, digit := range nodeText {
			nodes |= 1 << (digit - '0')
		}
		switch change[0] {
		case 'd':
			next.demoted, next.wasDemoted = next.demoted|nodes, next.wasDemoted|nodes
		case 'p':
			next.demoted &^= nodes
		case 'r':
			next.removed |= nodes
		}
		if movesShard {
			next.previousOwner = next.owner
			next.owner, next.shardEpoch, next.previousEpoch = int8(ownerText[0]-'0'), epoch, next.pairEpoch
			next.backup, next.arbiter, next.previousArbiter, next.pairEpoch = noNode, noNode, next.arbiter, epoch
		}
		if hasBackup {
			next.backup, next.arbiter, next.pairEpoch = int8(backupText[0]-'0'), noNode, epoch
		}
		if len(backupText) > 1 {
			next.arbiter = int8(backupText[1] - '0')
		}
		views = append(views, next)
	}
	return views
}

// modelScenarios have up to two failures.
var modelScenarios = []string{
	"r01>2/3", "r2/31 r0>3", "r1 d0>3", "r03>2/1", "r1 d0>2", "early: r01>2/3", "early: r03>2/1",
	"early master1: r0>2/3", "early reduced master1 client0: d01>2", "early reduced master1: r0>3/2 d13>2",
}

// largeModelScenarios have millions of states each.
var largeModelScenarios = []string{
	"d01>2/3", "d02>3", "n>3/1", "r0>2/31 r2>3", "d01>2/3 r01", "d2/31 r0>2", "r1 d0>2 d2>3", "r1 d0>2 p0>0",
	"early: r2/31 r0>3", "early: r1 d0>3", "early: r1 d0>2", "early master1: d01>2/3", "early reduced master1: d01>2 d3",
	"early master1: r0>1/2 r1>2", "early reduced master1 client0: n>2/3 r2>3",
}

// searchScenario starts without the group, and with each master of it. The backup is complete, or awaits its refill. Nodes 1 and 3
// have clients. Options may precede the changes and a colon: "early" and "reduced" set the model's flags, "master1" leaves one
// first master, and "client0" gives node 0 a client too.
func searchScenario(scenario string, omittedRule rule) (checked *model, stateCount int, counterexample error) {
	changes := scenario[strings.Index(scenario, ":")+1:]
	checked = &model{
		views: parseViews(changes), omittedRule: omittedRule, clients: 1<<1 | 1<<3,
		hasEarlyForwards: strings.Contains(scenario, "early"), isReduced: strings.Contains(scenario, "reduced"),
	}
	if strings.Contains(scenario, "client0") {
		checked.clients |= 1 << 0
	}
	firstMasters := []int8{noNode, 0, 1, 2, 3}
	if strings.Contains(scenario, "master1") {
		firstMasters = []int8{1}
	}
	for _, master := range firstMasters {
		var initial modelState
		for index := range initial.nodes {
			initial.nodes[index].holder, initial.nodes[index].directory.master = noNode, noNode
		}
		if initial.nodes[0].directory.phase = shardReported; master != noNode {
			initial.setMaster(&initial.nodes[0].directory, master)
			initial.nodes[master].activateCopy(initial.lastGeneration, noNode)
		}
		count, err := checked.search(initial)
		if err != nil {
			return checked, 0, fmt.Errorf("views %q, first master %d: %w", changes, master, err)
		}
		stateCount += count
	}
	return checked, stateCount, nil
}

func TestModelOfShardMoves(t *testing.T) {
	scenarios := modelScenarios
	if *hasLargeScenarios {
		scenarios = slices.Concat(scenarios, largeModelScenarios)
	}
	for _, changes := range scenarios {
		t.Run(changes, func(t *testing.T) {
			t.Parallel()
			checked, stateCount, err := searchScenario(changes, "")
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%d states, %d results of a shard that lacks reports", stateCount, checked.earlyCount)
			if checked.earlyCount == 0 {
				t.Error("no shard has served before the end of its round")
			}
		})
	}
}

func TestModelOfShardMovesNeedsEachRule(t *testing.T) {
	for omittedRule, changes := range map[rule]string{
		ruleRebuildNeedsAllReports:  "d01>2/3",
		ruleCreationNeedsAllReports: "d02>3",
		ruleCommitNeedsSourceReport: "n>3/1",
		ruleDoubtfulCopyIsDiscarded: "d1 n>2",
		ruleSkippedTermIsDoubted:    "r1 d0>2 n>3",
		ruleLookupIsHeld:            "d01>2/3",
		ruleClaimIsHeld:             "d01>2/3",
		ruleLateBackupConfirmsNone:  "d01>2/3",
		ruleSourceIsComplete:        "r2/3 r0>3",
		ruleSourceIsOfLastPair:      "d2/31 r0>2",
		ruleMasterRejectsOldTerm:    "r01>2 n>3",
		ruleArbiterIsAsked:          "r0>2",
		ruleLateArbiterConfirmsNone: "d01>2/3",
		ruleUnreportedCopyIsRebuilt: "r01>2/3",

		ruleEarlyUserIsReported:       "early reduced master1: r0>2",
		ruleEarlyUsersAreKept:         "early reduced: r0>2",
		ruleOldEarlyForwardIsRejected: "early reduced master1: r0>2",
		ruleOwnRackIsHeld:             "early reduced: r0>2",
		ruleRebuildNeedsEarlyUsers:    "early reduced master1: r01>2",
		ruleCommitNeedsEarlyUsers:     "early master1: r0>2",
		ruleAbsentMemberIsUser:        "early reduced master1: d01>2 d3",
		ruleOwnersLookupIsHeld:        "early reduced master1 client0: d01>2",
		ruleMastersLookupIsHeld:       "early reduced master1: d01>2",
		ruleOwnerListsItself:          "early reduced master1: r0>3/2 d13>2",
		ruleMissingReportIsCopied:     "early reduced master1: r0>1/2 r1>2",
		ruleEarlyForwardAwaitsRound:   "early reduced master1 client0: n>2/3",
		ruleReportedUserClosesWindow:  "early reduced master1 client0: n>2/3",
	} {
		t.Run(string(omittedRule), func(t *testing.T) {
			t.Parallel()
			_, _, counterexample := searchScenario(changes, omittedRule)
			if t.Log(counterexample); counterexample == nil {
				t.Errorf("views %q give no counterexample without the rule", changes)
			}
		})
	}
}
