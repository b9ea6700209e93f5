package recovery

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// This file is an explicit-state model of the rounds: one group with one exclusive lock, its shard, and four servers,
// of which 0 and 1 share a rack. A node applies views late and may skip them, and a demoted node keeps running.
// Two nodes interact atomically, and only while they have the same view. A message that is lost or late is an
// interaction that does not happen. Package sim checks the engine itself, with messages in transit.

const (
	modelNodeCount         = 4
	defaultGenerationCount = 2
	noNode                 = -1
)

var maxGenerationCount = flag.Int("generation-count", defaultGenerationCount,
	"the most creations, rebuilds and migrations in one execution of the model; above the default, the large scenarios run too")

var modelRacks = [modelNodeCount]int{0, 0, 1, 2}

type nodeSet uint8

func (s nodeSet) contains(index int8) bool { return index >= 0 && s>>index&1 != 0 }

// rule is a safeguard that a search can omit.
type rule string

const (
	ruleRebuildNeedsAllReports    rule = "a rebuild needs the reports of all members"
	ruleCreationNeedsCertificate  rule = "a creation in an incomplete shard needs a certificate"
	ruleUncoveredServersReport    rule = "a certificate needs the reports of the servers that it does not cover"
	ruleRemovalIsNoReport         rule = "a removal does not replace such a report"
	ruleCertificateIsRecent       rule = "a certificate is of the epoch before the move"
	ruleWitnessPrecedesMastership rule = "a covered server masters only what the witness knows"
	ruleCertificateListsDemoted   rule = "a certificate lists the groups of demoted masters"
	ruleCertificateListsHidden    rule = "the certificate of an incomplete shard lists its hidden groups"
	ruleDroppedCopyIsHidden       rule = "a discarded copy is named in the handover"
	ruleDoubtfulCopyIsDiscarded   rule = "a copy that may have been taken over is not reported"
	ruleCommitNeedsSourceReport   rule = "a migration needs the end of its source's reports"
)

type modelView struct {
	owner, shardEpoch            int8
	demoted, wasDemoted, removed nodeSet
}

type copyState uint8

const (
	copyNone copyState = iota
	copyActive
	copyFrozen
	copyIncoming
)

type certificateState uint8

const (
	certificateNone certificateState = iota
	certificateOmitsGroup
	certificateListsGroup
)

type modelDirectory struct {
	hasEntry           bool
	master, generation int8
	// missing has the members that have not reported, and uncovered those whose reports a certificate needs.
	users, missing, uncovered nodeSet
	isCertified, isHidden     bool
	issued                    certificateState
}

type modelNode struct {
	epoch int8
	// The requester follows followedGeneration.
	followedGeneration int8
	holdsLock          bool

	state                  copyState
	generation, holder     int8
	isDoubtful, hasDropped bool

	received, handover certificateState
	directory          modelDirectory
}

type modelState struct {
	committedEpoch, lastGeneration int8
	nodes                          [modelNodeCount]modelNode
}

type model struct {
	views       []modelView
	omittedRule rule
	// The counters show that a search has reached the service of incomplete shards.
	earlyLookupCount, earlyCreationCount int
}

func (m *model) obeys(checked rule) bool { return m.omittedRule != checked }

// isCovered reports whether the certificates of current list the groups that a node masters.
func (m *model) isCovered(current modelView, index int8) bool {
	return modelRacks[index] == modelRacks[current.owner] || current.demoted.contains(index)
}

func findWitness(current modelView) int8 {
	for offset := range int8(modelNodeCount) {
		index := (current.owner + offset) % modelNodeCount
		if modelRacks[index] != modelRacks[current.owner] && !(current.demoted | current.removed).contains(index) {
			return index
		}
	}
	return noNode
}

func (m *model) canInteract(s *modelState, first, second int8) bool {
	return second != noNode && !m.views[s.committedEpoch].removed.contains(second) && s.nodes[first].epoch == s.nodes[second].epoch
}

func (n *modelNode) deleteCopy() { n.state, n.generation, n.holder = copyNone, 0, noNode }

func (m *model) applyView(s *modelState, index, epoch int8) {
	n, previous, next := &s.nodes[index], m.views[s.nodes[index].epoch], m.views[epoch]
	isConsecutive := next.shardEpoch == n.epoch+1 || !m.obeys(ruleCertificateIsRecent)
	if next.shardEpoch != previous.shardEpoch {
		n.handover, n.hasDropped = certificateNone, false
		if isConsecutive {
			n.handover = max(n.received, n.directory.issued)
		}
		n.isDoubtful = n.state == copyActive && (n.isDoubtful || next.wasDemoted.contains(index) && previous.owner != index)
		if n.state == copyFrozen || n.state == copyIncoming {
			n.deleteCopy()
			n.hasDropped = true
		}
		n.directory = modelDirectory{master: noNode}
		if next.owner == index {
			m.startRound(&n.directory, previous, isConsecutive)
		}
	}
	if n.directory.missing &^= next.removed; !m.obeys(ruleRemovalIsNoReport) {
		n.directory.uncovered &^= next.removed
	}
	if next.removed.contains(n.holder) {
		n.holder = noNode
	}
	n.epoch, n.received, n.directory.issued = epoch, certificateNone, certificateNone
}

func (m *model) startRound(d *modelDirectory, previous modelView, isConsecutive bool) {
	d.missing, d.isHidden = 1<<modelNodeCount-1, !isConsecutive
	for index := range int8(modelNodeCount) {
		if !m.isCovered(previous, index) && !previous.removed.contains(index) && m.obeys(ruleUncoveredServersReport) {
			d.uncovered |= 1 << index
		}
	}
}

// mayHide reports whether the group may have locks although it has no entry.
func (m *model) mayHide(d *modelDirectory) bool {
	return d.missing != 0 && (!d.isCertified && m.obeys(ruleCreationNeedsCertificate) || d.uncovered != 0 || d.isHidden)
}

func (m *model) report(s *modelState, index int8, d *modelDirectory) {
	n := &s.nodes[index]
	if n.isDoubtful && m.obeys(ruleDoubtfulCopyIsDiscarded) {
		n.deleteCopy()
		n.hasDropped = true
	}
	if n.isDoubtful = false; !n.holdsLock {
		n.followedGeneration = 0
	} else {
		d.hasEntry, d.users = true, d.users|1<<index
	}
	if (n.state == copyActive || n.state == copyFrozen) && n.generation > d.generation {
		d.hasEntry, d.master, d.generation = true, index, n.generation
	}
}

func (m *model) endReports(s *modelState, index int8, d *modelDirectory) {
	m.report(s, index, d)
	n := &s.nodes[index]
	d.isCertified = d.isCertified || n.handover != certificateNone
	d.isHidden = d.isHidden || n.handover == certificateListsGroup || n.hasDropped && m.obeys(ruleDroppedCopyIsHidden)
	d.missing, d.uncovered = d.missing&^(1<<index), d.uncovered&^(1<<index)
	n.handover, n.hasDropped = certificateNone, false
}

func (m *model) certify(s *modelState, owner int8) bool {
	d, current := &s.nodes[owner].directory, m.views[s.nodes[owner].epoch]
	witness := findWitness(current)
	if d.missing != 0 && (!d.isCertified || d.uncovered != 0) || !m.canInteract(s, owner, witness) {
		return false
	}
	isListed := d.missing != 0 && d.isHidden && m.obeys(ruleCertificateListsHidden)
	switch {
	case !d.hasEntry:
	case current.demoted.contains(d.master) && !m.obeys(ruleCertificateListsDemoted):
	case d.master == noNode || current.removed.contains(d.master) || m.isCovered(current, d.master):
		isListed = true
	}
	if d.issued = certificateOmitsGroup; isListed {
		d.issued = certificateListsGroup
	}
	s.nodes[witness].received = d.issued
	return true
}

// setMaster activates a copy on target. A rebuild passes isWitnessed, since the certificates list its group.
func (m *model) setMaster(s *modelState, owner, target, holder int8, isWitnessed bool) bool {
	d, current := &s.nodes[owner].directory, m.views[s.nodes[owner].epoch]
	if !isWitnessed && m.isCovered(current, target) && d.issued == certificateOmitsGroup && m.obeys(ruleWitnessPrecedesMastership) {
		witness := findWitness(current)
		if !m.canInteract(s, owner, witness) {
			return false
		}
		d.issued, s.nodes[witness].received = certificateListsGroup, certificateListsGroup
	}
	s.lastGeneration++
	d.hasEntry, d.master, d.generation = true, target, s.lastGeneration
	n := &s.nodes[target]
	n.state, n.generation, n.holder, n.isDoubtful = copyActive, s.lastGeneration, holder, false
	return int(s.lastGeneration) <= *maxGenerationCount
}

// rebuild is also a takeover, of which the previous master learns nothing.
func (m *model) rebuild(s *modelState, owner int8) bool {
	d, current := &s.nodes[owner].directory, m.views[s.nodes[owner].epoch]
	isOrphaned := d.master == noNode || (current.removed | current.demoted).contains(d.master)
	if !d.hasEntry || !isOrphaned || d.missing != 0 && m.obeys(ruleRebuildNeedsAllReports) {
		return false
	}
	holder := int8(noNode)
	for index := range int8(modelNodeCount) {
		if !(d.users &^ current.removed).contains(index) {
			continue
		}
		if !m.canInteract(s, owner, index) {
			return false
		}
		if s.nodes[index].followedGeneration = s.lastGeneration + 1; s.nodes[index].holdsLock {
			holder = index
		}
	}
	return m.setMaster(s, owner, owner, holder, true)
}

// acquire looks the group up, and takes its lock if that is free. A new group gets firstMaster.
func (m *model) acquire(s *modelState, index, owner, firstMaster int8) bool {
	d := &s.nodes[owner].directory
	switch {
	case d.hasEntry && firstMaster == index && m.canInteract(s, owner, d.master):
		m.earlyLookupCount += int(min(d.missing, 1))
	case d.hasEntry || m.mayHide(d) || !m.canInteract(s, owner, firstMaster) || !m.setMaster(s, owner, firstMaster, noNode, false):
		return false
	default:
		m.earlyCreationCount += int(min(d.missing, 1))
	}
	d.users |= 1 << index
	s.nodes[index].followedGeneration = d.generation
	return m.toggleLock(s, index, d.master)
}

// toggleLock takes or releases the lock at a master whose generation the node follows.
func (m *model) toggleLock(s *modelState, index, master int8) bool {
	n, served := &s.nodes[index], &s.nodes[master]
	switch {
	case served.state != copyActive || served.generation != n.followedGeneration:
		return false
	case n.holdsLock:
		n.holdsLock, served.holder = false, noNode
	case served.holder == noNode:
		n.holdsLock, served.holder = true, index
	}
	return true
}

func (m *model) commit(s *modelState, owner, target int8) bool {
	d, n := &s.nodes[owner].directory, &s.nodes[target]
	return n.state == copyIncoming && n.generation == d.generation &&
		(!d.missing.contains(d.master) || !m.obeys(ruleCommitNeedsSourceReport)) && m.setMaster(s, owner, target, n.holder, false)
}

type modelStep struct {
	name         string
	node, second int8
}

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
				if m.views[next.committedEpoch].removed.contains(index) {
					next.nodes[index] = modelNode{}
				}
			}
			return true
		})
	}
	for index := range int8(modelNodeCount) {
		if m.canInteract(s, index, index) {
			m.tryNodeSteps(s, index, try)
		}
	}
}

func (m *model) tryNodeSteps(s *modelState, index int8, try func(string, int8, int8, func(*modelState) bool)) {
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
	if target := (index + 1) % modelNodeCount; n.state == copyActive && n.generation == 1 && m.canInteract(s, index, target) {
		try("transfer to", index, target, func(next *modelState) bool {
			received := &next.nodes[target]
			next.nodes[index].state, received.state, received.generation, received.holder = copyFrozen, copyIncoming, n.generation, n.holder
			return s.nodes[target].state == copyNone
		})
	}
	if owner := m.views[n.epoch].owner; m.canInteract(s, index, owner) {
		m.tryDirectorySteps(s, index, owner, try)
	}
}

func (m *model) tryDirectorySteps(s *modelState, index, owner int8, try func(string, int8, int8, func(*modelState) bool)) {
	n, d := &s.nodes[index], &s.nodes[owner].directory
	if d.missing.contains(index) {
		try("report to", index, owner, func(next *modelState) bool { m.report(next, index, &next.nodes[owner].directory); return true })
		try("end reports to", index, owner, func(next *modelState) bool { m.endReports(next, index, &next.nodes[owner].directory); return true })
	}
	// Nodes 1 and 3 have clients.
	for firstMaster := range int8(modelNodeCount) {
		if index%2 == 1 && !n.holdsLock && (firstMaster == index || firstMaster == owner) {
			try("look up with first master", index, firstMaster, func(next *modelState) bool { return m.acquire(next, index, owner, firstMaster) })
		}
	}
	try("commit at", index, owner, func(next *modelState) bool { return m.commit(next, owner, index) })
	if n.state == copyActive && n.holder == noNode && n.generation == d.generation {
		try("evict at", index, owner, func(next *modelState) bool {
			next.nodes[index].deleteCopy()
			evicted := &next.nodes[owner].directory
			evicted.hasEntry, evicted.master, evicted.generation, evicted.users = false, noNode, 0, 0
			return true
		})
	}
	if index == owner {
		try("certify", index, noNode, func(next *modelState) bool { return m.certify(next, owner) })
		try("rebuild", index, noNode, func(next *modelState) bool { return m.rebuild(next, owner) })
	}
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
	// A frozen copy that its directory lists can be activated, so it must be the last generation.
	if owner := &s.nodes[lastView.owner]; owner.epoch == s.committedEpoch && owner.directory.master != noNode {
		if listed := s.nodes[owner.directory.master]; listed.state == copyFrozen && owner.directory.generation < s.lastGeneration {
			return "the directory lists a superseded copy"
		}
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

// parseViews takes changes such as "d01>2": an action (demote, promote, remove or none), its nodes, and the shard's new owner.
func parseViews(changes string) []modelView {
	views := []modelView{{}}
	for change := range strings.FieldsSeq(changes) {
		next := views[len(views)-1]
		nodeText, ownerText, movesShard := strings.Cut(change[1:], ">")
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
			next.owner, next.shardEpoch = int8(ownerText[0]-'0'), int8(len(views))
		}
		views = append(views, next)
	}
	return views
}

// modelScenarios have up to two failures. Node 0 is the first directory.
var modelScenarios = []string{
	"d01>2 r01", "d0>3 r3>2", "r03>2", "d3 d0>2", "d1 n>2", "r1 r0>3",
}

// largeModelScenarios have up to 12 million states each.
var largeModelScenarios = []string{"d0>2 r3", "n>3 r2", "n d0>2", "n>2 d3", "d0>2 d2>3", "d0>2 p0>0", "d01>3 n>2"}

// searchScenario starts without the group, and with each master of it, whose lock is free or held by node 1 or 3.
func searchScenario(changes string, omittedRule rule) (checked *model, stateCount int, counterexample error) {
	checked = &model{views: parseViews(changes), omittedRule: omittedRule}
	for master := int8(noNode); master < modelNodeCount; master++ {
		var initial modelState
		for index := range initial.nodes {
			initial.nodes[index].holder, initial.nodes[index].directory.master = noNode, noNode
		}
		if master != noNode {
			checked.setMaster(&initial, 0, master, noNode, true)
		}
		count, err := checked.search(initial)
		if err != nil {
			return checked, 0, fmt.Errorf("views %q, first master %d: %w", changes, master, err)
		}
		stateCount += count
	}
	return checked, stateCount, nil
}

func TestModelOfRounds(t *testing.T) {
	scenarios := modelScenarios
	if *maxGenerationCount > defaultGenerationCount {
		scenarios = slices.Concat(scenarios, largeModelScenarios)
	}
	for _, changes := range scenarios {
		t.Run(changes, func(t *testing.T) {
			t.Parallel()
			checked, stateCount, err := searchScenario(changes, "")
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%d states, %d lookups and %d creations in an incomplete shard", stateCount, checked.earlyLookupCount, checked.earlyCreationCount)
			if checked.earlyLookupCount == 0 {
				t.Error("no incomplete shard has served a lookup")
			}
		})
	}
}

func TestModelOfRoundsNeedsEachRule(t *testing.T) {
	for omittedRule, changes := range map[rule]string{
		ruleRebuildNeedsAllReports:    "d01>2 r01",
		ruleCreationNeedsCertificate:  "d01>2 r01",
		ruleUncoveredServersReport:    "d0>2 r3",
		ruleRemovalIsNoReport:         "n>3 r2",
		ruleCertificateIsRecent:       "n d0>2",
		ruleWitnessPrecedesMastership: "d01>2 r01",
		ruleCertificateListsDemoted:   "d3 d0>2",
		ruleCertificateListsHidden:    "d01>3 n>2",
		ruleDroppedCopyIsHidden:       "d01>2 r01",
		ruleDoubtfulCopyIsDiscarded:   "d1 n>2",
		ruleCommitNeedsSourceReport:   "n>2 d3",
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
