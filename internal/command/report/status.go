package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
)

// optionalColumn is a column of the status that is left out if no node has a value.
type optionalColumn struct {
	header   string
	getValue func(*loftlock.NodeStatus) string
}

var optionalColumns = []optionalColumn{
	{"RACK", func(node *loftlock.NodeStatus) string { return node.Rack }},
	{"SITE", func(node *loftlock.NodeStatus) string { return node.Site }},
	{"VERSION", func(node *loftlock.NodeStatus) string { return node.Version }},
	{"KEYS", func(node *loftlock.NodeStatus) string { return node.KeyIDs }},
}

// FormatStatus returns the report of `loftlock status`.
func FormatStatus(status *loftlock.ClusterStatus) string {
	headers := []string{
		">NODE", "NAME", "STATE", "ROLE", ">MEMORY", ">CAP", ">USED", ">PEAK", ">MASTERED", ">LOCKS", ">OPS/S", ">MIGRATED",
		"ADDRESS",
	}
	columns := slices.DeleteFunc(slices.Clone(optionalColumns), func(column optionalColumn) bool {
		return !slices.ContainsFunc(status.Nodes, func(node loftlock.NodeStatus) bool { return column.getValue(&node) != "" })
	})
	for _, column := range columns {
		headers = append(headers, column.header)
	}
	nodes := newTable(headers...)
	for index := range status.Nodes {
		node := &status.Nodes[index]
		load := &node.Load
		cells := []string{
			formatIdentifier(node.Node), node.Name, node.State, getRole(status, node),
			bytesize.Format(load.UsedBytes), bytesize.Format(node.CapBytes),
			formatPercent(load.UsedBytes, node.CapBytes), formatPercent(load.PeakBytes, node.CapBytes),
			formatCount(load.MasteredResources), formatCount(load.HeldLocks), formatCount(load.ClientRate),
			formatCount(load.MigrationCount), node.Address,
		}
		for _, column := range columns {
			cells = append(cells, column.getValue(node))
		}
		nodes.addRow(cells...)
	}
	lines := slices.Concat(formatSummary(status), formatVoters(status.Voters, status.StoppedVoters), []string{""},
		nodes.formatLines())
	if problems := formatProblems(status); len(problems) > 0 {
		lines = slices.Concat(lines, []string{""}, problems)
	}
	return joinLines(lines)
}

// formatVoters says who votes, and how many of them the cluster needs.
func formatVoters(voters, stopped []uint32) []string {
	switch len(voters) {
	case 0:
		return nil
	case 1:
		return []string{
			fmt.Sprintf("Voters       node %d is the only voter: nothing is granted or fenced while it is down",
				voters[0]),
		}
	}
	line := fmt.Sprintf("Voters       nodes %v, of which %d must run", voters, len(voters)/2+1)
	if len(stopped) > 0 {
		line += fmt.Sprintf("; stopped: %v", stopped)
	}
	return []string{line}
}

func getRole(status *loftlock.ClusterStatus, node *loftlock.NodeStatus) string {
	switch {
	case node.Node == status.CoordinatorNode:
		return "coordinator"
	case node.IsVoter:
		return "voter"
	case node.Role == loftlock.RoleWorker:
		return loftlock.RoleWorker
	}
	return ""
}

func getFraction(part, whole int64) float64 {
	if whole <= 0 {
		return 0
	}
	return float64(part) / float64(whole)
}

func formatPercent(part, whole int64) string {
	return fmt.Sprintf("%.0f%%", 100*getFraction(part, whole))
}

// formatSummary returns the cluster's totals.
func formatSummary(status *loftlock.ClusterStatus) []string {
	var usedBytes, capBytes, resourceCount, lockCount, operationRate, pendingCount int64
	var localCount, remoteCount, refusedCount, deadlockCount uint64
	unreportedCount := 0
	stateCounts, migrationCounts := map[string]uint64{}, map[string]uint64{}
	for index := range status.Nodes {
		node := &status.Nodes[index]
		stateCounts[node.State]++
		usedBytes, capBytes = usedBytes+node.Load.UsedBytes, capBytes+node.CapBytes
		resourceCount, lockCount = resourceCount+node.Load.MasteredResources, lockCount+node.Load.HeldLocks
		operationRate += node.Load.ClientRate
		if engine := node.Engine; engine != nil {
			pendingCount += engine.PendingRequests
			localCount, remoteCount = localCount+engine.LocalGrantCount, remoteCount+engine.RemoteGrantCount
			refusedCount, deadlockCount = refusedCount+engine.RefusedCount, deadlockCount+engine.DeadlockCount
			for trigger, count := range engine.Migrations {
				migrationCounts[trigger] += count
			}
		} else if node.State == loftlock.NodeActive {
			unreportedCount++
		}
	}
	coordinator, policy := "no coordinator", "on"
	if status.CoordinatorNode != 0 {
		coordinator = fmt.Sprintf("coordinator node %d", status.CoordinatorNode)
	}
	if status.PolicyPaused {
		policy = "paused"
	}
	lines := []string{
		fmt.Sprintf("Cluster      epoch %d, %s; members: %s", status.Epoch, coordinator, formatCounts(stateCounts)),
		fmt.Sprintf("Memory       %s of %s (%s); %s resources, %s locks, %s pending",
			bytesize.Format(usedBytes), bytesize.Format(capBytes), formatPercent(usedBytes, capBytes),
			formatCount(resourceCount), formatCount(lockCount), formatCount(pendingCount)),
		fmt.Sprintf("Operations   %s/s; since start: %s local grants, %s refused, %s deadlocks",
			formatCount(operationRate), formatPercent(int64(localCount), int64(localCount+remoteCount)),
			formatCount(refusedCount), formatCount(deadlockCount)),
		fmt.Sprintf("Remastering  %s; groups moved: %s", policy, formatCounts(migrationCounts)),
	}
	if unreportedCount > 0 {
		lines = append(lines, fmt.Sprintf("Partial      pending requests and counts since start leave out %d nodes "+
			"that were not queried", unreportedCount))
	}
	return lines
}

// formatCounts lists the nonzero counts, ordered by name.
func formatCounts(counts map[string]uint64) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if counts[name] > 0 {
			parts = append(parts, formatCount(counts[name])+" "+Escape(name))
		}
	}
	if len(parts) == 0 {
		return "none"
	}
	return strings.Join(parts, ", ")
}

// formatProblems returns one line per fence, demotion, recovery and node that does not answer.
func formatProblems(status *loftlock.ClusterStatus) (lines []string) {
	for _, fence := range status.Fences {
		line := fmt.Sprintf("Fence        node %d (%s) keeps its locks: stage %s, attempt %d",
			fence.Node, Escape(fence.Name), Escape(fence.Stage), fence.AttemptCount)
		if fence.LastError != "" {
			line += ": " + Escape(fence.LastError)
		}
		lines = append(lines, line)
	}
	lines = append(lines, formatDemotions(status)...)
	var recoveringCount, unmasteredCount int64
	for index := range status.Nodes {
		recoveringCount += status.Nodes[index].Load.RecoveringCount
		unmasteredCount += status.Nodes[index].Load.UnmasteredCount
	}
	if recoveringCount > 0 || unmasteredCount > 0 {
		lines = append(lines, fmt.Sprintf("Recovery     %s shards and groups are not in service; %s wait for memory",
			formatCount(recoveringCount), formatCount(unmasteredCount)))
	}
	for index := range status.Nodes {
		if node := &status.Nodes[index]; node.Error != "" {
			line := fmt.Sprintf("Node %-7d %s", node.Node, Escape(node.Error))
			if node.LoadAgeSeconds > 0 {
				line += fmt.Sprintf(" (figures are %v old)",
					time.Duration(node.LoadAgeSeconds*float64(time.Second)).Round(time.Second))
			}
			lines = append(lines, line)
		}
		if node := &status.Nodes[index]; node.Process != nil && len(node.Process.ReplayPIDs) > 0 {
			lines = append(lines, fmt.Sprintf("Node %-7d has restarted, and waits for processes %v to replay their locks or exit",
				node.Node, node.Process.ReplayPIDs))
			if len(status.Fences) > 0 {
				lines[len(lines)-1] += fmt.Sprintf("; their replay may wait for the fence of node %d", status.Fences[0].Node)
			}
		}
		lines = append(lines, formatHungMounts(&status.Nodes[index])...)
	}
	return lines
}

// formatDemotions names the demoted nodes, and sums what waits for them on the others.
func formatDemotions(status *loftlock.ClusterStatus) (lines []string) {
	isAnyDemoted, isWorker := false, make(map[uint32]bool)
	for index := range status.Nodes {
		isWorker[status.Nodes[index].Node] = status.Nodes[index].Role == loftlock.RoleWorker
	}
	for _, demotion := range status.Demotions {
		if isWorker[demotion.Node] { // Its state and its error say that it is silent, and it never has shards.
			isAnyDemoted = isAnyDemoted || !demotion.DemotedSince.IsZero()
			continue
		}
		line := fmt.Sprintf("Demotion     node %d (%s) ", demotion.Node, Escape(demotion.Name))
		if demotion.DemotedSince.IsZero() {
			line += fmt.Sprintf("was silent %d times, and owns no shards until it is stable", demotion.RecentCount)
		} else {
			isAnyDemoted = true
			line += fmt.Sprintf("is demoted since %s, and keeps its locks", demotion.DemotedSince.Format(time.RFC3339))
		}
		lines = append(lines, line)
	}
	if !isAnyDemoted {
		return lines
	}
	var parkedCount, awaitedCount, partialCount int64
	for index := range status.Nodes {
		if engine := status.Nodes[index].Engine; engine != nil {
			parkedCount += engine.ParkedRequests
			awaitedCount += engine.AwaitedGroups
			partialCount += engine.PartialGroups
		}
	}
	return append(lines, fmt.Sprintf("Waiting      %s parked requests; clients in %s groups of a demoted master; "+
		"%s groups grant only shared locks", formatCount(parkedCount), formatCount(awaitedCount), formatCount(partialCount)))
}

func formatHungMounts(node *loftlock.NodeStatus) (lines []string) {
	if node.Process == nil {
		return nil
	}
	for _, mount := range node.Process.Mounts {
		if mount.BlockingSeconds > 0 {
			lines = append(lines, fmt.Sprintf("Node %-7d the mount on %s has blocked a request for %.0fs",
				node.Node, Escape(mount.Mountpoint), mount.BlockingSeconds))
		}
		if mount.HangSeconds == 0 {
			continue
		}
		line := fmt.Sprintf("Node %-7d the source of %s has hung for %.0fs, with %d changes in progress",
			node.Node, Escape(mount.Mountpoint), mount.HangSeconds, mount.ChangeCount)
		if mount.Diagnosis != "" {
			line += "; requests wait, and the node is not fenced because " + Escape(mount.Diagnosis)
		}
		lines = append(lines, line)
	}
	return lines
}
