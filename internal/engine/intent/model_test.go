package intent

import (
	"slices"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// The model has one resource, its directory, its first master and up to two rebuilds, the second once all users have answered the first. The first master keeps running after
// its demotion, and may be promoted. Messages between it and the directory are delayed, as are releases. One user
// is in the master's domain and one outside it. Each locks repeatedly, may be demoted, and answers a rebuild at any time or never.
// Each intent has two slots: that of the resource, and one that stands for all others.

const (
	userCount      = 2
	domainUser     = 0
	maxMessages    = 2
	maxRebuilds    = 2
	resourceSlot   = 1
	otherSlots     = 2
	everySlot      = resourceSlot | otherSlots
	modelFileIndex = 7
)

// A rule is a part of the protocol that the model can leave out.
type rule string

const (
	ruleCompareAndSwap    rule = "a claim is a compare-and-swap on the generation"
	ruleLease             rule = "a bounded user's request needs the service lease"
	ruleLeaseOfGeneration rule = "a lease after a promotion covers no older generation"
	ruleBeforeQueue       rule = "a request is claimed before it is queued"
	ruleWaitingRead       rule = "a read that may wait is a write"
	ruleReadIsLock        rule = "a read of the domain is claimed"
	ruleOutsiderWrites    rule = "an outsider's write is claimed"
	ruleDelegateUsesAll   rule = "a delegate of the domain uses every slot"
	ruleOnlyDemoted       rule = "only a demoted user is omitted"
	ruleNarrowKeepsLocks  rule = "narrowing keeps the slots of present locks"
	ruleClaimEnds         rule = "a claim ends when the next master serves"
)

// The violations.
const twoHolders, fallingNumber, passedTicket = "two holders", "a sequence number falls", "a ticket is passed"

type userPhase uint8

const (
	idle userPhase = iota
	waiting
	holding
	releasing
)

type modelUser struct {
	phase   userPhase
	isWrite bool
	// generation is the one that the user follows. The copy of each generation up to it has the user's lock.
	generation            uint8
	isDemoted, isDelegate bool
}

type modelClaim [peer.IntentCount]uint8

var fullClaim = modelClaim{everySlot, everySlot, everySlot}

type modelState struct {
	users [userCount]modelUser

	// The first master. Its locks can differ from the users' records.
	locks                       [userCount]userPhase
	queue                       [userCount]uint8 // a user plus one
	confirmed, requested        modelClaim
	messages                    [maxMessages]modelClaim
	messageCount                uint8
	isAnswered                  bool
	hasLease, isDemoted         bool
	wasDemoted, hasNewerNumbers bool

	// The directory, and the copy of the latest generation.
	generation uint8
	claim      modelClaim
	isServed   bool
	// mayRead and mayWrite are the bound of a served copy.
	mayRead, mayWrite bool
}

type model struct {
	omitted rule
	// visit takes a step's name, its result, and any violation.
	visit func(step string, next modelState, violation string)
}

func (m *model) has(tested rule) bool { return m.omitted != tested }

func getIntents(user int) Set {
	if user == domainUser {
		return OfDomain
	}
	return OfOutsider
}

func (c modelClaim) toIntents() *peer.Intents {
	claim := peer.AllIntents()
	for intent, slots := range c {
		if slots&resourceSlot == 0 {
			claim.Slots[intent].Remove(modelFileIndex, resource.Write)
		}
		if slots&otherSlots == 0 {
			claim.Slots[intent].Remove(modelFileIndex+1, resource.Write)
		}
	}
	return &claim
}

// findConflict returns the violation of a grant to user.
func (s *modelState) findConflict(user int, isWrite, isFirstMaster bool) string {
	for other, state := range s.users {
		switch {
		case other == user || !isWrite && !state.isWrite:
		case state.phase == holding:
			return twoHolders
		case state.phase == waiting && !isFirstMaster:
			return passedTicket
		}
	}
	if isFirstMaster && s.hasNewerNumbers {
		return fallingNumber
	}
	return ""
}

func (s *modelState) conflictsAtFirstMaster(isWrite bool) bool {
	for user, phase := range s.locks {
		if phase == holding && (isWrite || s.users[user].isWrite) || isWrite && s.users[user].isDelegate && s.users[user].phase == idle {
			return true
		}
	}
	return false
}

// coverDemand reports whether the first master may decide a request. If not, it takes the step that widens the claim.
func (m *model) coverDemand(s modelState, user int, demand modelClaim) bool {
	hasLease := s.hasLease && (!s.wasDemoted || !m.has(ruleLeaseOfGeneration)) || !m.has(ruleLease)
	isCovered, previous := true, s.requested
	for intent := range peer.IntentCount {
		if !hasLease {
			demand[intent] = everySlot
		}
		if getIntents(user).Has(intent) {
			isCovered = isCovered && s.confirmed[intent]&demand[intent] == demand[intent]
			s.requested[intent] |= demand[intent]
		}
	}
	if s.requested != previous {
		m.sendClaim("widen", s)
	}
	return isCovered
}

func (m *model) sendClaim(step string, s modelState) {
	if s.messageCount < maxMessages {
		s.messages[s.messageCount], s.isAnswered = s.requested, false
		s.messageCount++
		m.visit(step, s, "")
	}
}

func (m *model) computeDemand(user int, isWrite, mayWait bool) (demand modelClaim) {
	if isWrite || m.has(ruleReadIsLock) {
		demand[peer.DomainLocks] = resourceSlot
	}
	if isWrite || mayWait && m.has(ruleWaitingRead) {
		if demand[peer.DomainWrites] = resourceSlot; user == domainUser || m.has(ruleOutsiderWrites) {
			demand[peer.AnyWrites] = resourceSlot
		}
	}
	return demand
}

func (m *model) askFirstMaster(s modelState, user int, isWrite bool) {
	mustWait := s.queue[0] != 0 || s.conflictsAtFirstMaster(isWrite)
	if (!mustWait || m.has(ruleBeforeQueue)) && !m.coverDemand(s, user, m.computeDemand(user, isWrite, mustWait)) {
		return
	}
	violation := ""
	if s.users[user].phase = waiting; mustWait {
		s.queue[slices.Index(s.queue[:], 0)] = uint8(user + 1)
	} else {
		violation, s.users[user].phase = s.findConflict(user, isWrite, true), holding
	}
	s.users[user].isWrite, s.locks[user] = isWrite, s.users[user].phase
	m.visit("request", s, violation)
}

func (m *model) grantFirstWaiter(s modelState) {
	user := int(s.queue[0]) - 1
	if user < 0 || s.conflictsAtFirstMaster(s.users[user].isWrite) ||
		!m.has(ruleBeforeQueue) && !m.coverDemand(s, user, m.computeDemand(user, s.users[user].isWrite, true)) {
		return
	}
	copy(s.queue[:], append(s.queue[1:], 0))
	violation := ""
	if s.locks[user] = holding; s.users[user].generation == 0 {
		violation, s.users[user].phase = s.findConflict(user, s.users[user].isWrite, true), holding
	}
	m.visit("grant", s, violation)
}

func (m *model) narrowClaim(s modelState) {
	if !s.hasLease || s.confirmed != s.requested || s.messageCount > 0 || s.isAnswered {
		return
	}
	var needed modelClaim
	if m.has(ruleNarrowKeepsLocks) && (s.queue[0] != 0 || s.conflictsAtFirstMaster(false)) {
		needed[peer.DomainWrites], needed[peer.AnyWrites] = resourceSlot, resourceSlot
	}
	if s.users[domainUser].isDelegate && m.has(ruleDelegateUsesAll) {
		needed[peer.DomainLocks] = everySlot
	} else if s.locks[domainUser] != idle {
		needed[peer.DomainLocks] = resourceSlot
	}
	for intent := range peer.IntentCount {
		next := s
		if next.confirmed[intent] &= needed[intent]; next.confirmed != s.confirmed {
			next.requested = next.confirmed
			m.sendClaim("narrow", next)
		}
	}
}

func (m *model) stepDirectory(s modelState) {
	if next := s; s.messageCount > 0 {
		if s.generation == 0 {
			next.claim = s.messages[0]
		}
		next.messages, next.messageCount = [maxMessages]modelClaim{s.messages[1]}, s.messageCount-1
		next.isAnswered = next.messageCount == 0 && (s.generation == 0 || !m.has(ruleCompareAndSwap))
		m.visit("claim", next, "")
	}
	if next := s; s.generation == 0 && s.isDemoted || s.isServed && s.generation < maxRebuilds && !s.hasFirstUser() {
		if next.generation, next.isServed, next.mayRead, next.mayWrite = s.generation+1, false, false, false; s.isServed && m.has(ruleClaimEnds) {
			next.claim = fullClaim
		}
		m.visit("assign", next, "")
	}
}

func (m *model) startService(s modelState) {
	var bound Bound
	claim := s.claim.toIntents()
	for user, state := range s.users {
		if state.generation == s.generation {
			continue
		}
		if !state.isDemoted && m.has(ruleOnlyDemoted) || !IsBounded(claim, getIntents(user)) {
			return
		}
		bound.AddUser(claim, getIntents(user))
	}
	s.isServed = true
	s.mayRead, s.mayWrite = !bound.MayConflict(modelFileIndex, resource.Write, resource.PR), !bound.MayConflict(modelFileIndex, resource.Write, resource.EX)
	m.visit("serve", s, "")
}

func (m *model) askNewMaster(s modelState, user int, isWrite bool) {
	for _, other := range s.users {
		if other.generation == s.generation && (other.phase == waiting || other.phase == holding && (isWrite || other.isWrite)) {
			return
		}
	}
	violation := s.findConflict(user, isWrite, false)
	s.users[user].phase, s.users[user].isWrite, s.hasNewerNumbers = holding, isWrite, true
	m.visit("new grant", s, violation)
}

func (m *model) stepUser(s modelState, user int) {
	state := s.users[user]
	change := func(step string, apply func(next *modelState, changed *modelUser)) {
		next := s
		apply(&next, &next.users[user])
		m.visit(step, next, "")
	}
	switch {
	case state.phase == idle && state.generation == 0:
		m.askFirstMaster(s, user, false)
		if m.askFirstMaster(s, user, true); user == domainUser {
			m.stepDelegate(s)
		}
	case state.phase == idle && state.generation == s.generation:
		if s.mayRead {
			m.askNewMaster(s, user, false)
		}
		if s.mayWrite {
			m.askNewMaster(s, user, true)
		}
	case state.phase == holding:
		change("release", func(_ *modelState, changed *modelUser) { changed.phase = releasing })
	case state.phase == releasing:
		change("released", func(next *modelState, changed *modelUser) { changed.phase, next.locks[user] = idle, idle })
	}
	if !state.isDemoted && s.generation > state.generation { // An earlier demotion only rules steps out.
		change("demote user", func(_ *modelState, changed *modelUser) { changed.isDemoted = true })
	}
	if state.generation < s.generation {
		change("collect", func(_ *modelState, changed *modelUser) { changed.generation, changed.isDelegate = s.generation, false })
	}
}

// stepDelegate lets the domain's user get the resource ahead of a request, and grant it while it has its service lease.
func (m *model) stepDelegate(s modelState) {
	delegate := &s.users[domainUser]
	if delegate.isDelegate && !delegate.isDemoted {
		violation := s.findConflict(domainUser, false, true)
		delegate.phase, delegate.isWrite, s.locks[domainUser] = holding, false, holding
		m.visit("delegated grant", s, violation)
		return
	}
	var demand modelClaim
	if demand[peer.DomainLocks] = otherSlots; m.has(ruleDelegateUsesAll) {
		demand[peer.DomainLocks] = everySlot
	}
	if !delegate.isDelegate && s.queue[0] == 0 && !s.conflictsAtFirstMaster(false) && m.coverDemand(s, domainUser, demand) {
		delegate.isDelegate = true
		m.visit("delegate", s, "")
	}
}

func (m *model) stepFirstMaster(s modelState) {
	m.grantFirstWaiter(s)
	m.narrowClaim(s)
	if next := s; s.isAnswered {
		next.confirmed, next.isAnswered = s.requested, false
		m.visit("claimed", next, "")
	}
	switch next := s; {
	case s.isDemoted:
		next.isDemoted, next.hasLease = false, true
		m.visit("promote", next, "")
	case s.hasLease:
		next.hasLease = false
		m.visit("lease ends", next, "")
	case !s.wasDemoted:
		next.isDemoted, next.wasDemoted = true, true
		m.visit("demote master", next, "")
	}
}

func (s *modelState) hasFirstUser() bool {
	return s.users[0].generation == 0 || s.users[1].generation == 0
}

// normalize clears what no later step depends on.
func (s *modelState) normalize() {
	if !s.hasFirstUser() {
		*s = modelState{users: s.users, generation: s.generation, claim: s.claim, isServed: s.isServed, mayRead: s.mayRead, mayWrite: s.mayWrite}
	}
	for index := range s.users {
		if user := &s.users[index]; user.phase == idle {
			user.isWrite = false
		}
	}
}

// search returns the shortest violation with its steps, the number of states, and whether a new master has granted a
// read and a write without a user.
func search(omitted rule) (counterexample string, stateCount int, hasServed [2]bool) {
	type origin struct {
		previous int
		step     string
	}
	start := modelState{confirmed: fullClaim, requested: fullClaim, claim: fullClaim, hasLease: true}
	states, origins, isSeen := []modelState{start}, []origin{{}}, map[modelState]bool{start: true}
	var index int
	tested := &model{omitted: omitted, visit: func(step string, next modelState, violation string) {
		if violation != "" && counterexample == "" {
			steps := []string{step}
			for at := index; at != 0; at = origins[at].previous {
				steps = append(steps, origins[at].step)
			}
			slices.Reverse(steps)
			counterexample = violation + ": " + strings.Join(steps, ", ")
		}
		if next.normalize(); isSeen[next] {
			return
		}
		if step == "new grant" && next.users[domainUser].generation == 0 {
			hasServed[0], hasServed[1] = hasServed[0] || next.mayRead, hasServed[1] || next.mayWrite
		}
		isSeen[next], states, origins = true, append(states, next), append(origins, origin{index, step})
	}}
	for ; index < len(states) && counterexample == ""; index++ {
		current := states[index]
		if current.hasFirstUser() {
			tested.stepFirstMaster(current)
		}
		tested.stepDirectory(current)
		if current.generation > 0 && !current.isServed {
			tested.startService(current)
		}
		for user := range userCount {
			tested.stepUser(current, user)
		}
	}
	return counterexample, len(states), hasServed
}

func TestModelHasNoViolation(t *testing.T) {
	t.Parallel()
	counterexample, stateCount, hasServed := search("")
	if t.Logf("%d states", stateCount); counterexample != "" || hasServed != [2]bool{true, true} {
		t.Errorf("the counterexample is %q, and reads and writes are served without a user: %v", counterexample, hasServed)
	}
}

func TestModelNeedsEachRule(t *testing.T) {
	t.Parallel()
	for omitted, expected := range map[rule]string{
		ruleCompareAndSwap:    twoHolders,
		ruleLease:             fallingNumber,
		ruleLeaseOfGeneration: fallingNumber,
		ruleBeforeQueue:       passedTicket,
		ruleWaitingRead:       fallingNumber,
		ruleReadIsLock:        twoHolders,
		ruleOutsiderWrites:    twoHolders,
		ruleDelegateUsesAll:   twoHolders,
		ruleOnlyDemoted:       fallingNumber,
		ruleNarrowKeepsLocks:  twoHolders,
		ruleClaimEnds:         twoHolders,
	} {
		counterexample, _, _ := search(omitted)
		if t.Logf("without %q: %s", omitted, counterexample); !strings.HasPrefix(counterexample, expected+":") {
			t.Errorf("without the rule %q the counterexample is %q, expected %q", omitted, counterexample, expected)
		}
	}
}
