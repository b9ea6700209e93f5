package placement

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// reportHalfLife is the age at which a report counts as much as the cluster's mean.
const reportHalfLife = 5 * time.Second

// LoadMetrics is the part of a load report that placement uses.
type LoadMetrics struct {
	UsedBytes, MasteredBytes, MasterRate int64
}

// ToLoadMetrics extracts the LoadMetrics of report.
func ToLoadMetrics(report view.LoadReport) LoadMetrics {
	return LoadMetrics{report.CountEffectiveBytes(), report.MasteredBytes, report.MasterRate}
}

type nodeLoad struct {
	// member has its effective cap.
	member view.Member
	// Above fullBytes, the node takes no group that another node sheds.
	fullBytes int64
	// isReplaying marks a successor, which takes new and orphaned groups but no migration. Its reports include the memory of its replay.
	isReplaying bool
	// isRemote marks a member outside the primary site, if that has a server.
	isRemote bool
	reported LoadMetrics
	// sentBytes have been sent to the node since its report.
	sentBytes  int64
	reportedAt time.Duration
	// The node is not offered declinedBytes or more until fullUntil.
	fullUntil     time.Duration
	declinedBytes int64
}

func (n *nodeLoad) mayAccept(bytes int64, now time.Duration) bool {
	return now >= n.fullUntil || bytes < n.declinedBytes
}

// Loads is one node's possibly stale knowledge of all nodes' load.
type Loads struct {
	// Suspects lists the members that do not answer.
	Suspects []view.MemberID

	random  *rand.Rand
	nodes   []nodeLoad // sorted by member ID
	cluster view.ClusterLoad
	// remoteCapBytes sums the caps of the remote members that are not draining.
	remoteCapBytes int64
	// maxTotalCapBytes bounds the summary's CapBytes, which does not sum effective caps.
	maxTotalCapBytes int64
}

// NewLoads returns an empty table that draws its choices from random.
func NewLoads(random *rand.Rand) *Loads {
	return &Loads{random: random, maxTotalCapBytes: math.MaxInt64}
}

// SetMembers replaces the members and keeps what is known of those that remain.
func (l *Loads) SetMembers(members []view.Member) {
	l.SetServers(members, ComputeReserve(members, 0, 0))
}

// SetServers is SetMembers for members with a known reserve.
func (l *Loads) SetServers(members []view.Member, reserve *Reserve) {
	nodes, hasPrimaryServer := make([]nodeLoad, len(members)), view.HasPrimaryServer(members)
	l.remoteCapBytes, l.maxTotalCapBytes = 0, 0
	for index, member := range members {
		if known := l.find(member.ID); known != nil {
			nodes[index] = *known
		}
		if member.CapBytes = min(member.CapBytes, reserve.MaxEffectiveCap); !member.Draining && member.Successor == 0 {
			l.maxTotalCapBytes += member.CapBytes
		}
		nodes[index].fullBytes = scale(reserve.ComputeAdmission(member.CapBytes), shedFraction*memoryAcceptFraction)
		nodes[index].member, nodes[index].isReplaying = member, false
		if nodes[index].isRemote = member.Site != "" && hasPrimaryServer; nodes[index].isRemote && !member.Draining {
			l.remoteCapBytes += member.CapBytes
		}
	}
	if l.nodes = nodes; reserve.MaxEffectiveCap == math.MaxInt64 {
		l.maxTotalCapBytes = math.MaxInt64
	}
	for _, member := range members {
		if successor := l.find(member.Successor); successor != nil {
			successor.isReplaying = true
		}
	}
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

// SetMetrics records what a member reported at the given time.
func (l *Loads) SetMetrics(id view.MemberID, metrics LoadMetrics, reportedAt time.Duration) {
	if node := l.find(id); node != nil && reportedAt >= node.reportedAt {
		node.reported, node.sentBytes, node.reportedAt = metrics, 0, reportedAt
	}
}

// SetCluster records the coordinator's summary.
func (l *Loads) SetCluster(cluster view.ClusterLoad, now time.Duration) {
	for _, sample := range cluster.Samples {
		l.SetMetrics(sample.Member, ToLoadMetrics(sample.Report), now-sample.Age)
	}
	cluster.Samples, cluster.CapBytes = nil, l.LimitTotalCap(cluster.CapBytes)
	l.cluster = cluster
}

// LimitTotalCap converts a summary's CapBytes to effective caps.
func (l *Loads) LimitTotalCap(capBytes int64) int64 { return min(capBytes, l.maxTotalCapBytes) }

// AddBytes adjusts a member's metrics for bytes that were sent to it since its report.
func (l *Loads) AddBytes(id view.MemberID, bytes int64) {
	if node := l.find(id); node != nil {
		node.sentBytes += bytes
	}
}

// MarkFull records that a member had no memory for a group of the given size.
func (l *Loads) MarkFull(id view.MemberID, bytes int64, now time.Duration) {
	l.MarkFullFor(id, bytes, now, time.Second/2)
}

// MarkFullFor is MarkFull with the duration for which the member is not offered such a group.
func (l *Loads) MarkFullFor(id view.MemberID, bytes int64, now, duration time.Duration) {
	if node := l.find(id); node != nil {
		if now < node.fullUntil {
			bytes = min(bytes, node.declinedBytes)
		}
		node.fullUntil, node.declinedBytes = max(node.fullUntil, now+duration), bytes
	}
}

func (l *Loads) computeFraction(totalBytes int64) float64 {
	return float64(totalBytes) / float64(max(l.cluster.CapBytes, 1))
}

// GetUsedBytes returns the cluster's used bytes.
func (l *Loads) GetUsedBytes() int64 { return l.cluster.UsedBytes }

// GetMeanUsage returns the cluster's used bytes as a fraction of its caps.
func (l *Loads) GetMeanUsage() float64 { return l.computeFraction(l.cluster.UsedBytes) }

// GetFairShare returns the mastered bytes of a node with capBytes in a balanced primary site.
func (l *Loads) GetFairShare(capBytes int64) int64 {
	if l.remoteCapBytes == 0 {
		return l.GetRemoteShare(capBytes)
	}
	// The summary lacks the members that have not reported.
	primaryCapBytes := max(l.cluster.CapBytes-l.remoteCapBytes, capBytes)
	return scale(capBytes, float64(l.cluster.MasteredBytes-l.cluster.RemoteMasteredBytes)/float64(primaryCapBytes))
}

// GetRemoteShare is GetFairShare outside the primary site: the node's part of all sites' groups, which bounds what affinity brings.
func (l *Loads) GetRemoteShare(capBytes int64) int64 {
	return scale(capBytes, l.computeFraction(l.cluster.MasteredBytes))
}

// GetMeanRate returns the mean operations per second that a master serves.
func (l *Loads) GetMeanRate() int64 {
	return l.cluster.MasterRate / int64(max(l.cluster.MemberCount, 1))
}

// Goal says which figure a target should have low.
type Goal uint8

// The goals.
const (
	GoalFreeMemory Goal = iota
	GoalBalance
	GoalLowRate
	// GoalHighMastery selects a node to ask for groups.
	GoalHighMastery
)

// ComputeScore returns the figure of a node with capBytes that g minimizes.
func (g Goal) ComputeScore(metrics LoadMetrics, capBytes int64) float64 {
	switch g {
	case GoalFreeMemory:
		return float64(metrics.UsedBytes) / float64(max(capBytes, 1))
	case GoalBalance:
		return float64(metrics.MasteredBytes) / float64(max(capBytes, 1))
	case GoalHighMastery:
		return -GoalBalance.ComputeScore(metrics, capBytes)
	default:
		return float64(metrics.MasterRate)
	}
}

// estimateScore adds the bytes sent since the node's report, and moves the result toward the mean as the report ages.
func (l *Loads) estimateScore(node *nodeLoad, goal Goal, now time.Duration) float64 {
	metrics := node.reported
	metrics.UsedBytes += node.sentBytes
	metrics.MasteredBytes += node.sentBytes
	total := LoadMetrics{l.cluster.UsedBytes, l.cluster.MasteredBytes, l.GetMeanRate()}
	mean := goal.ComputeScore(total, l.cluster.CapBytes)
	weight := math.Exp2(-float64(now-node.reportedAt) / float64(reportHalfLife))
	return mean + (goal.ComputeScore(metrics, node.member.CapBytes)-mean)*weight
}

// ChooseTarget returns the better of two random members that may take a group
// of the given size, or zero if there is none. It never returns excluded, and
// returns a draining member only if all members drain and excluded is zero. It avoids silent members, and returns a replaying one only if excluded is zero.
// It returns a remote member only if none of the primary site has room for the group below its shed watermark.
func (l *Loads) ChooseTarget(goal Goal, bytes int64, excluded view.MemberID, now time.Duration) view.MemberID {
	const candidateCount = 2
	var best *nodeLoad
	for range candidateCount {
		node := l.drawCandidate(goal, bytes, excluded, now)
		if node == nil {
			return 0
		}
		if best == nil || l.estimateScore(node, goal, now) < l.estimateScore(best, goal, now) {
			best = node
		}
	}
	return best.member.ID
}

func (l *Loads) drawCandidate(goal Goal, bytes int64, excluded view.MemberID, now time.Duration) *nodeLoad {
	var remote, full, silent, draining *nodeLoad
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
		if node.member.ID == excluded || !node.mayAccept(bytes, now) {
			continue
		}
		switch {
		case node.member.Draining:
			draining = node
		case node.member.IsDemoted() || slices.Contains(l.Suspects, node.member.ID):
			silent = node
		case node.isReplaying && excluded != 0:
		case l.remoteCapBytes > 0 && goal != GoalHighMastery && node.reported.UsedBytes+node.sentBytes+bytes > node.fullBytes:
			full = node
		case node.isRemote:
			remote = node
		default:
			return node
		}
	}
	switch {
	case excluded != 0, remote != nil, full != nil:
		return cmp.Or(remote, full)
	case areAllDraining:
		return draining
	}
	return silent
}

// FindDrainingTarget returns a draining member that may take an orphan for which no other has room, or zero.
func (l *Loads) FindDrainingTarget(bytes int64, now time.Duration) view.MemberID {
	for index := range l.nodes {
		if node := &l.nodes[index]; node.member.Draining && !node.member.IsDemoted() && node.mayAccept(bytes, now) {
			return node.member.ID
		}
	}
	return 0
}

// EachCandidate yields the members that ChooseTarget draws from, with their last reports.
func (l *Loads) EachCandidate(
	bytes int64, excluded view.MemberID, now time.Duration,
) iter.Seq2[view.Member, LoadMetrics] {
	return func(yield func(view.Member, LoadMetrics) bool) {
		for index := range l.nodes {
			node := &l.nodes[index]
			if node.member.ID != excluded && !node.member.Draining && node.mayAccept(bytes, now) &&
				!yield(node.member, node.reported) {
				return
			}
		}
	}
}

// DrawMember returns a random member.
func (l *Loads) DrawMember() view.MemberID { return l.nodes[l.random.IntN(len(l.nodes))].member.ID }

// IsRemote reports whether id is a server outside the primary site, and that site has one.
func (l *Loads) IsRemote(id view.MemberID) bool {
	node := l.find(id)
	return node != nil && node.isRemote
}

// HasActiveMember reports whether some member is not draining.
func (l *Loads) HasActiveMember() bool {
	return slices.ContainsFunc(l.nodes, func(node nodeLoad) bool { return !node.member.Draining })
}
