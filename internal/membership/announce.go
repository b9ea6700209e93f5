package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// maxAnnouncementCount announcements may be unanswered at a time. Each may cost a
// handshake, and all at once would delay the heartbeats into the next election.
const maxAnnouncementCount = 160

// announcer is the part of a new coordinator that calls every node that it knows.
type announcer struct {
	coordinator *coordinator
	// The seeds are next called at seedTime.
	seedTime time.Duration
	// isPending has the addresses that are neither called nor heard yet. They get no
	// update and cannot time out. queue has them in order, among some that were heard.
	queue     []string
	isPending map[string]bool
	// deadlines has the time at which each unanswered call stops counting.
	deadlines map[string]time.Duration
}

func (a *announcer) noteAnswer(address string) {
	delete(a.isPending, address)
	delete(a.deadlines, address)
}

func (a *announcer) startAnnouncement() {
	c := a.coordinator
	a.isPending, a.deadlines = map[string]bool{}, map[string]time.Duration{}
	add := func(address string) {
		if !a.isPending[address] {
			a.queue, a.isPending[address] = append(a.queue, address), true
		}
	}
	add(c.config.Address)
	for _, v := range c.getState().Voters {
		add(v.Address)
	}
	for member := range c.getState().AllRecords() {
		if !member.IsWorker() || !member.IsDemoted() && member.Stage == replicated.StageAlive { // The others ask the voters.
			add(member.Address)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(c.addresses)) {
		add(c.addresses[node])
	}
}

// continueAnnouncement runs at least once for each quorum check, and slows down while those are slow.
func (a *announcer) continueAnnouncement() {
	c := a.coordinator
	if len(a.queue) == 0 {
		return
	}
	windowSize := maxAnnouncementCount
	if len(c.checks) > 0 && c.now-c.checks[0].startTime > c.timing.heartbeat/2 {
		windowSize /= 4
	}
	maps.DeleteFunc(a.deadlines, func(_ string, deadline time.Duration) bool { return c.now >= deadline })
	for ; len(a.queue) > 0 && len(a.deadlines) < windowSize; a.queue = a.queue[1:] {
		address := a.queue[0]
		if !a.isPending[address] {
			continue
		}
		delete(a.isPending, address)
		a.deadlines[address] = c.now + 2*c.timing.renewal
		c.send(&Message{To: replicated.Peer{Address: address}, Update: &update{Term: c.term}})
		if member := c.findMemberAt(address); member != nil {
			if a.countsFromCall(member) {
				c.detector.DeferSuspicion(c.now, member.ID)
			}
			if c.sessions[member.ID].callTime = c.now; member.IsWorker() { // Most of them may have vanished.
				a.deadlines[address] = c.now + c.timing.heartbeat/2
				c.wakeAt(a.deadlines[address])
			}
		}
	}
}

// countsFromCall reports whether the timeout of member starts only with its call. The calls of vanished workers are
// slow, and must not delay their verdict. Workers that are merely late answer the probes, and ask the voters themselves.
func (a *announcer) countsFromCall(member *replicated.Record) bool {
	c := a.coordinator
	return !member.IsWorker() || c.now < c.startTime+c.timing.renewal
}

// announceToSeeds lets joining nodes find a coordinator that none of the seeds knows.
func (a *announcer) announceToSeeds() {
	c := a.coordinator
	if c.now < a.seedTime {
		return
	}
	a.seedTime = c.now + c.timing.renewal
	isInformed := func(address string) bool {
		member := c.findMemberAt(address)
		return address == c.config.Address ||
			member != nil && c.sessions[member.ID].isRenewing(c.now, member.FailureTimeout)
	}
	if !slices.ContainsFunc(c.config.Seeds, isInformed) {
		for _, address := range c.config.Seeds {
			c.send(&Message{To: replicated.Peer{Address: address}, Update: &update{Term: c.term}})
		}
	}
}
