package detector

import (
	"cmp"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// This file has rule 1: the clock of all suspicions, and their transfer to the next coordinator.

// maxSnapshotLinkCount bounds a Snapshot when congestion has every member report many links.
const maxSnapshotLinkCount = 256

// quorumClock measures the time for which a coordinator has run and had a quorum. It starts at zero.
type quorumClock struct {
	timing timing
	// The latest successful quorum check began at checkTime, when the clock read checkReading.
	checkTime, checkReading time.Duration
	// hasStopped is set once the clock has stood for quorumGap. One late answer completes all earlier checks,
	// so their start times do not show that.
	hasStopped bool
	// The coordinator has run without a pause from resumeTime to runTime.
	resumeTime, runTime time.Duration
	// lateTimes has the checks of the last two failure timeouts before which the clock had stopped.
	lateTimes []time.Duration
}

func (c *quorumClock) getTime(now time.Duration) time.Duration {
	return c.checkReading + min(now-c.checkTime, c.timing.quorumGap)
}

func (c *quorumClock) isRunning(now time.Duration) bool { return now-c.checkTime <= c.timing.quorumGap }

func (c *quorumClock) detectStop(now time.Duration) {
	if now-c.runTime > c.timing.quorumGap {
		c.resumeTime = now
	}
	c.runTime, c.hasStopped = now, c.hasStopped || now-max(c.checkTime, c.resumeTime) > 2*c.timing.quorumGap
}

func (c *quorumClock) recordCheck(startTime time.Duration) {
	c.lateTimes = slices.DeleteFunc(c.lateTimes, func(late time.Duration) bool {
		return startTime-late > 2*c.timing.timeout
	})
	if !c.isRunning(startTime) || c.hasStopped {
		c.lateTimes = append(c.lateTimes, startTime)
	}
	c.checkTime, c.checkReading, c.hasStopped = startTime, c.getTime(startTime), false
}

// Snapshot holds the counts of a Detector, from which that of a later term continues.
type Snapshot struct {
	Members []MemberSuspicion `json:"members,omitempty"`
	Links   []LinkSuspicion   `json:"links,omitempty"`
	Outages []Outage          `json:"outages,omitempty"`
}

// MemberSuspicion describes a member that has shown no lease for Age.
type MemberSuspicion struct {
	ID  view.MemberID `json:"id"`
	Age time.Duration `json:"age"`
	// Downtime is the sum of its recent suspicions.
	Downtime time.Duration `json:"downtime,omitempty"`
	// RestartAge is the Age at which the time for its daemon's restart ends, or zero.
	RestartAge time.Duration `json:"restart_age,omitempty"`
	// FormerCoordinator is the node that has handed over because it missed the member, or zero.
	FormerCoordinator uint32 `json:"former_coordinator,omitempty"`
}

// hasCount reports whether m belongs in a Snapshot. So does a member that has not renewed in this
// term, since terms can be too short for a suspicion.
func (d *Detector) hasCount(m *memberState) bool {
	if m.IsWorker { // Thousands answer a new coordinator one by one.
		return d.isSuspect(m) || m.restoredAge > 0
	}
	return m.downtime > 0 || d.isSuspect(m) || !m.hasShownLease && d.getAge(m) >= d.timing.firstRenewal
}

// updateSnapshotMembers reports whether the next Snapshot has other members than at the last call.
func (d *Detector) updateSnapshotMembers() (hasChanged bool) {
	for _, m := range d.listServersAndWorkers() {
		hasCount := d.hasCount(m)
		hasChanged, m.isInSnapshot = hasChanged || hasCount != m.isInSnapshot, hasCount
	}
	return hasChanged
}

func (d *Detector) newSnapshot() (snapshot Snapshot) {
	for _, m := range d.listServersAndWorkers() {
		if d.hasCount(m) {
			snapshot.Members = append(snapshot.Members, MemberSuspicion{
				ID: m.ID, Age: d.getAge(m), Downtime: m.downtime, RestartAge: m.restartAge, FormerCoordinator: m.formerCoordinator,
			})
		}
	}
	snapshot.Outages = d.listRecentOutages()
	links := d.sortLinks()
	for _, link := range links[:min(len(links), maxSnapshotLinkCount)] {
		snapshot.Links = append(snapshot.Links, link.LinkSuspicion)
	}
	return snapshot
}

// Restore continues the counts of an earlier term, which a voter has had for snapshotAge. As within a term, up to
// quorumGap of that time counts. Restore lowers no count, so it can be called with the Snapshot of each voter.
func (d *Detector) Restore(now time.Duration, snapshot Snapshot, snapshotAge time.Duration) {
	snapshotTime := d.clock.getTime(now) - min(snapshotAge, d.timing.quorumGap)
	for _, suspicion := range snapshot.Members {
		m := d.byID[suspicion.ID]
		if m == nil {
			continue
		}
		m.downtime = max(m.downtime, suspicion.Downtime)
		if !m.hasShownLease {
			m.leaseTime = min(m.leaseTime, snapshotTime-suspicion.Age)
			m.restoredAge = max(m.restoredAge, d.clock.getTime(now)-snapshotTime+suspicion.Age)
			m.restartAge = max(m.restartAge, suspicion.RestartAge)
			m.formerCoordinator = cmp.Or(m.formerCoordinator, suspicion.FormerCoordinator)
		}
	}
	for _, outage := range snapshot.Outages {
		if m := d.byID[outage.ID]; m != nil {
			m.outageEnd = max(m.outageEnd, d.clock.getTime(now)-snapshotAge-outage.Age)
			m.repeatDeadline = max(m.repeatDeadline, m.outageEnd+d.timing.timeout)
		}
	}
	for _, suspicion := range snapshot.Links {
		if d.byID[suspicion.Ends[0]] != nil && d.byID[suspicion.Ends[1]] != nil && d.links[suspicion.Ends] == nil {
			d.links[suspicion.Ends] = &linkState{LinkSuspicion: suspicion}
		}
	}
}
