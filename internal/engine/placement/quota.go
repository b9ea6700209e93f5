package placement

import "time"

const (
	// The cluster makes at most clusterQuota rationed migrations in any quotaPeriod.
	clusterQuota = 5000
	quotaPeriod  = 10 * time.Second
	// permitTicks is how long a borrowed permit stays valid.
	permitTicks = 3
	// windowTicks also covers the current tick, and the delay between a loan and its use.
	windowTicks = Tick(quotaPeriod/TickDuration) + permitTicks + 2
)

// Priority orders the uses of a Quota. Each may fill only a part of it, so when
// the quota is exhausted, the next free permit goes to the highest priority.
type Priority uint8

// The priorities, from the highest.
const (
	PriorityUrgent   Priority = iota // a cold group of a node far above its share
	PriorityAffinity                 // a busy group
	PriorityBalance                  // a cold group
	PriorityCohort                   // a file that follows its neighbors
	PriorityCount
)

var quotaPercents = [PriorityCount]int{100, 98, 97, 96}

// Quota is one node's equal part of the cluster's migrations, as a sliding
// window. A node that needs more borrows permits, which count in the lender's
// window. The cluster's bound therefore holds however stale the load reports are.
type Quota struct {
	counts    [windowTicks]int32
	total     int
	updatedAt Tick

	borrowedCount int
	borrowedUntil Tick
}

func (q *Quota) advanceWindow(now Tick) {
	for elapsed := min(now-q.updatedAt, windowTicks); elapsed > 0; elapsed-- {
		count := &q.counts[(now-elapsed+1)%windowTicks]
		q.total, *count = q.total-int(*count), 0
	}
	if q.updatedAt = now; int32(now-q.borrowedUntil) >= 0 {
		q.borrowedCount = 0
	}
}

func (q *Quota) countOwnPermits(priority Priority, memberCount int, now Tick) int {
	q.advanceWindow(now)
	return max(clusterQuota*quotaPercents[priority]/100/memberCount-q.total, 0)
}

func (q *Quota) addToWindow(count int, now Tick) {
	q.counts[now%windowTicks] += int32(count)
	q.total += count
}

// CountPermits returns the number of migrations that one of memberCount nodes may make now.
func (q *Quota) CountPermits(priority Priority, memberCount int, now Tick) int {
	ownCount := q.countOwnPermits(priority, memberCount, now)
	return ownCount + q.borrowedCount
}

// Spend counts a completed migration, even one without a permit.
func (q *Quota) Spend(now Tick) {
	if q.advanceWindow(now); q.borrowedCount > 0 {
		q.borrowedCount--
	} else {
		q.addToWindow(1, now)
	}
}

// Lend gives up at most count permits, keeps reservedCount, and returns the number given.
func (q *Quota) Lend(count, reservedCount int, priority Priority, memberCount int, now Tick) int {
	count = max(min(count, q.countOwnPermits(priority, memberCount, now)-reservedCount), 0)
	q.addToWindow(count, now)
	return count
}

// AddBorrowed adds count permits that another node has lent.
func (q *Quota) AddBorrowed(count int, now Tick) {
	q.advanceWindow(now)
	q.borrowedCount, q.borrowedUntil = q.borrowedCount+count, now+permitTicks
}
