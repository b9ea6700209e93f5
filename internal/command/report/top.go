package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	memoryBarWidth = 10
	// maxHotGroupCount and minHotGroupCount bound the hottest groups shown,
	// depending on the height that the nodes leave.
	maxHotGroupCount = 10
	minHotGroupCount = 3
)

// NodeOrder is the order of the nodes in FormatTop.
type NodeOrder int

// The node orders. All but ByNumber put the highest value first.
const (
	ByMemory NodeOrder = iota
	ByNumber
	ByResources
	ByOperations
)

// TopFrame is the input of one refresh of `loftlock top`.
type TopFrame struct {
	Current *loftlock.ClusterStatus
	// Previous is the status Elapsed before Current, or nil. Rates of counters need it.
	Previous *loftlock.ClusterStatus
	Elapsed  time.Duration
	Order    NodeOrder
	// Height is the number of lines to fit into; zero is no limit.
	Height int
}

// FormatTop returns the lines of one refresh.
func FormatTop(frame TopFrame) []string {
	height := cmp.Or(frame.Height, math.MaxInt32)
	problems := formatProblems(frame.Current)
	lines := slices.Concat(formatSummary(frame.Current), limitRows(problems, max(height/4, 1), "problems"),
		[]string{""})
	nodes, groups := formatNodeRates(frame), formatHotGroups(frame.Current)
	freeCount := height - len(lines)
	if len(groups) > 1 {
		groupCount := min(max(freeCount-len(nodes)-2, minHotGroupCount), maxHotGroupCount, len(groups)-1)
		groups = append([]string{""}, groups[:1+groupCount]...)
	} else {
		groups = nil
	}
	lines = slices.Concat(lines, limitRows(nodes, max(freeCount-len(groups), 3), "nodes"), groups)
	return lines[:min(len(lines), height)]
}

// limitRows returns at most maxCount lines, the last of which counts the omitted ones.
func limitRows(lines []string, maxCount int, noun string) []string {
	if len(lines) <= maxCount {
		return lines
	}
	return append(lines[:maxCount-1], fmt.Sprintf("... %d more %s", len(lines)-maxCount+1, noun))
}

func (o NodeOrder) getSortKey(node *loftlock.NodeStatus) float64 {
	switch o {
	case ByMemory:
		return getFraction(node.Load.UsedBytes, node.CapBytes)
	case ByResources:
		return float64(node.Load.MasteredResources)
	case ByOperations:
		return float64(node.Load.ClientRate)
	}
	return 0
}

func formatNodeRates(frame TopFrame) []string {
	nodes := slices.Clone(frame.Current.Nodes)
	slices.SortStableFunc(nodes, func(a, b loftlock.NodeStatus) int {
		return cmp.Compare(frame.Order.getSortKey(&b), frame.Order.getSortKey(&a))
	})
	rows := newTable(">NODE", "NAME", "STATE", "OF CAP", ">MEMORY", ">MASTERED", ">OPS/S", ">LOCAL", ">MOVES/S",
		">REFUSED/S", ">SERVED/S", ">LOCKS", ">CAP")
	for index := range nodes {
		node := &nodes[index]
		load := &node.Load
		var localShare, migrationRate, refusalRate string
		if previous := findPreviousNode(frame.Previous, node); previous != nil {
			localCount := int64(node.Engine.LocalGrantCount - previous.Engine.LocalGrantCount)
			grantCount := localCount + int64(node.Engine.RemoteGrantCount-previous.Engine.RemoteGrantCount)
			if grantCount > 0 {
				localShare = formatPercent(localCount, grantCount)
			}
			migrationRate = formatRate(load.MigrationCount-previous.Load.MigrationCount, frame.Elapsed)
			refusalRate = formatRate(int64(node.Engine.RefusedCount-previous.Engine.RefusedCount), frame.Elapsed)
		}
		rows.addRow(formatIdentifier(node.Node), node.Name, node.State, formatMemoryBar(load.UsedBytes, node.CapBytes),
			bytesize.Format(load.UsedBytes), formatCount(load.MasteredResources), formatCount(load.ClientRate),
			localShare, migrationRate, refusalRate, formatCount(load.MasterRate), formatCount(load.HeldLocks),
			bytesize.Format(node.CapBytes))
	}
	return rows.formatLines()
}

// findPreviousNode returns the earlier status of node's incarnation, or nil unless both have counters.
func findPreviousNode(previous *loftlock.ClusterStatus, node *loftlock.NodeStatus) *loftlock.NodeStatus {
	if previous == nil || node.Engine == nil {
		return nil
	}
	for index := range previous.Nodes {
		if candidate := &previous.Nodes[index]; candidate.Node == node.Node &&
			candidate.Incarnation == node.Incarnation && candidate.Engine != nil {
			return candidate
		}
	}
	return nil
}

func formatRate(count int64, elapsed time.Duration) string {
	return formatCount(int64(math.Ceil(float64(count) / elapsed.Seconds())))
}

func formatMemoryBar(usedBytes, capBytes int64) string {
	filledWidth := min(max(int(math.Round(getFraction(usedBytes, capBytes)*memoryBarWidth)), 0), memoryBarWidth)
	return fmt.Sprintf("[%s%s] %4s",
		strings.Repeat("#", filledWidth), strings.Repeat(".", memoryBarWidth-filledWidth),
		formatPercent(usedBytes, capBytes))
}

// formatHotGroups returns a header and the cluster's busiest groups, the hottest first.
func formatHotGroups(status *loftlock.ClusterStatus) []string {
	type masteredGroup struct {
		loftlock.HotGroup
		node uint32
	}
	var groups []masteredGroup
	for index := range status.Nodes {
		if node := &status.Nodes[index]; node.Engine != nil {
			for _, group := range node.Engine.HotGroups {
				groups = append(groups, masteredGroup{group, node.Node})
			}
		}
	}
	slices.SortStableFunc(groups, func(a, b masteredGroup) int { return cmp.Compare(b.Rate, a.Rate) })
	rows := newTable(">OPS/S", ">MASTER", "LOCKSPACE", "HOTTEST GROUPS")
	for _, group := range groups[:min(len(groups), maxHotGroupCount)] {
		rows.addRow(formatCount(int64(math.Round(group.Rate))), formatIdentifier(group.node),
			cmp.Or(group.Lockspace, resource.DefaultLockspace), group.Pattern)
	}
	return rows.formatLines()
}
