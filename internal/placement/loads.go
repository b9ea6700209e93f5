package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/view"
)

// reportHalfLife is the age at which a report counts as much as the cluster's mean.
const reportHalfLife = 5 * time.Second

// Figures is the part of a load report that placement uses.
type Figures struct {
	UsedBytes, MasteredBytes, MasterRate int64
}

type nodeLoad struct {
	Figures
	member     view.Member
	reportedAt time.Duration
	// The node is not offered declinedBytes or more until fullUntil.
	fullUntil     time.Duration
	declinedBytes int64
}

type delayedUpdate struct {
	dueAt time.Duration
	apply func()
}

// Loads is one node's possibly stale knowledge of all nodes' load.
type Loads struct {
	options Options
	random  *rand.Rand
	nodes   []nodeLoad // sorted by member ID
	cluster view.ClusterLoad
	delayed []delayedUpdate
}

// NewLoads returns an empty table that draws its choices from random.
func NewLoads(options Options, random *rand.Rand) *Loads {
	return &Loads{options: options, random: random}
}

// SetMembers replaces the members and keeps what is known of those that remain.
func (l *Loads) SetMembers(members []view.Member) {
	nodes := make([]nodeLoad, len(members))
	for index, member := range members {
		if known := l.find(member.ID); known != nil {
			nodes[index] = *known
		}
		nodes[index].member = member
	}
	l.nodes = nodes
}

func (l *Loads) find(id view.MemberID) *nodeLoad {
	index, found := slices.BinarySearchFunc(l.nodes, id, func(node nodeLoad, id view.MemberID) int {
		return int(node.member.ID) - int(id)
	})
	if !found {
		return nil
	}
	return &l.nodes[index]
}

// SetFigures records what a member reported at the given time.
func (l *Loads) SetFigures(id view.MemberID, figures Figures, reportedAt time.Duration) {
	if l.options.LoadReportDelay > 0 {
		// A delayed report carries no sign of its delay, so it counts as new.
		dueAt := l.drawDueTime(reportedAt)
		l.delayed = append(l.delayed, delayedUpdate{dueAt, func() { l.storeFigures(id, figures, dueAt) }})
		return
	}
	l.storeFigures(id, figures, reportedAt)
}

func (l *Loads) storeFigures(id view.MemberID, figures Figures, reportedAt time.Duration) {
	if node := l.find(id); node != nil && reportedAt >= node.reportedAt {
		node.Figures, node.reportedAt = figures, reportedAt
	}
}

// SetCluster records the coordinator's summary.
func (l *Loads) SetCluster(cluster view.ClusterLoad, now time.Duration) {
	for _, sample := range cluster.Samples {
		report := sample.Report
		l.SetFigures(sample.Member, Figures{report.UsedBytes, report.MasteredBytes, report.MasterRate}, now-sample.Age)
	}
	cluster.Samples = nil
	if l.options.LoadReportDelay > 0 {
		l.delayed = append(l.delayed, delayedUpdate{l.drawDueTime(now), func() { l.cluster = cluster }})
		return
	}
	l.cluster = cluster
}

func (l *Loads) drawDueTime(now time.Duration) time.Duration {
	return now + time.Duration(l.random.Int64N(int64(l.options.LoadReportDelay)))
}

// ApplyDelayed applies the reports whose Options.LoadReportDelay has passed.
func (l *Loads) ApplyDelayed(now time.Duration) {
	l.delayed = slices.DeleteFunc(l.delayed, func(update delayedUpdate) bool {
		if update.dueAt <= now {
			update.apply()
		}
		return update.dueAt <= now
	})
}

// AddBytes adjusts a member's figures for bytes that were sent to it since its report.
func (l *Loads) AddBytes(id view.MemberID, bytes int64) {
	if node := l.find(id); node != nil && l.options.Baseline != BaselineUndamped {
		node.UsedBytes += bytes
		node.MasteredBytes += bytes
	}
}

// MarkFull records that a member had no memory for a group of the given size.
func (l *Loads) MarkFull(id view.MemberID, bytes int64, now time.Duration) {
	if node := l.find(id); node != nil {
		if now < node.fullUntil {
			bytes = min(bytes, node.declinedBytes)
		}
		node.fullUntil, node.declinedBytes = now+time.Second/2, bytes
	}
}

func (l *Loads) computeFraction(totalBytes int64) float64 {
	return float64(totalBytes) / float64(max(l.cluster.CapBytes, 1))
}

// GetMeanUsage returns the cluster's used bytes as a fraction of its caps.
func (l *Loads) GetMeanUsage() float64 { return l.computeFraction(l.cluster.UsedBytes) }

// GetFairShare returns the mastered bytes of a node with capBytes in a balanced cluster.
func (l *Loads) GetFairShare(capBytes int64) int64 {
	return scale(capBytes, l.computeFraction(l.cluster.MasteredBytes))
}

// GetMeanRate returns the mean operations per second that a master serves.
func (l *Loads) GetMeanRate() int64 {
	return l.cluster.MasterRate / int64(max(l.cluster.MemberCount, 1))
}

// estimate moves a reported value toward the mean as the report ages.
func estimate(reported, mean float64, age time.Duration) float64 {
	return mean + (reported-mean)*math.Exp2(-float64(age)/float64(reportHalfLife))
}

// Goal says which figure a target should have low.
type Goal uint8

// The goals.
const (
	GoalFreeMemory Goal = iota
	GoalBalance
	GoalLowRate
)

func (l *Loads) computeScore(node *nodeLoad, goal Goal, now time.Duration) float64 {
	age, capBytes := now-node.reportedAt, float64(node.member.CapBytes)
	if l.options.Baseline == BaselineUndamped {
		age = 0
	}
	switch goal {
	case GoalFreeMemory:
		return estimate(float64(node.UsedBytes)/capBytes, l.GetMeanUsage(), age)
	case GoalBalance:
		return estimate(float64(node.MasteredBytes)/capBytes, l.computeFraction(l.cluster.MasteredBytes), age)
	default:
		return estimate(float64(node.MasterRate), float64(l.GetMeanRate()), age)
	}
}

// ChooseTarget returns the better of two random members that may take a group
// of the given size, or zero if there is none. It never returns excluded, and
// returns a draining member only if all members drain and excluded is zero.
func (l *Loads) ChooseTarget(goal Goal, bytes int64, excluded view.MemberID, now time.Duration) view.MemberID {
	candidateCount := 2
	if l.options.Baseline == BaselineUndamped {
		candidateCount = 4 * len(l.nodes)
	}
	var best *nodeLoad
	for range candidateCount {
		node := l.drawCandidate(bytes, excluded, now)
		if node == nil {
			return 0
		}
		if best == nil || l.computeScore(node, goal, now) < l.computeScore(best, goal, now) {
			best = node
		}
	}
	return best.member.ID
}

func (l *Loads) drawCandidate(bytes int64, excluded view.MemberID, now time.Duration) *nodeLoad {
	var draining *nodeLoad
	areAllDraining := true
	// A scan alone would favor the node that follows a run of full ones.
	const randomProbeCount = 8
	start := 0
	for offset := range randomProbeCount + len(l.nodes) {
		if offset <= randomProbeCount {
			start = l.random.IntN(len(l.nodes))
		}
		node := &l.nodes[(start+offset)%len(l.nodes)]
		areAllDraining = areAllDraining && node.member.Draining
		if node.member.ID == excluded || now < node.fullUntil && bytes >= node.declinedBytes {
			continue
		}
		if !node.member.Draining {
			return node
		}
		draining = node
	}
	if areAllDraining && excluded == 0 {
		return draining
	}
	return nil
}

// HasActiveMember reports whether some member is not draining.
func (l *Loads) HasActiveMember() bool {
	return slices.ContainsFunc(l.nodes, func(node nodeLoad) bool { return !node.member.Draining })
}
