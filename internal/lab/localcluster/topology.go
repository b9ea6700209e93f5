package localcluster

import (
	"fmt"
	"slices"
	"strconv"
)

// Topology assigns roles and racks to the node numbers of a cluster.
type Topology struct {
	NodeCount int
	// WorkerCount is the number of workers, which are the highest nodes.
	WorkerCount int
	// RackCount is the number of racks, each of consecutive servers. With zero, each server is a rack of its own.
	RackCount int
}

// Validate checks the counts.
func (t Topology) Validate() error {
	switch {
	case t.NodeCount < 1 || t.NodeCount > MaxNodeCount:
		return fmt.Errorf("node count %d is outside 1 to %d", t.NodeCount, MaxNodeCount)
	case t.WorkerCount < 0 || t.WorkerCount >= t.NodeCount:
		return fmt.Errorf("worker count %d is outside 0 to %d: at least one of the %d nodes must be a server",
			t.WorkerCount, t.NodeCount-1, t.NodeCount)
	case t.RackCount < 0 || t.RackCount > t.CountServers():
		return fmt.Errorf("rack count %d is outside 0 to %d, the number of servers", t.RackCount, t.CountServers())
	}
	return nil
}

// CountServers returns the number of servers, which are the lowest nodes.
func (t Topology) CountServers() int { return t.NodeCount - t.WorkerCount }

// IsWorker reports whether node number is a worker.
func (t Topology) IsWorker(number int) bool { return number > t.CountServers() }

// GetRack returns the rack of node number, from 1. It is zero for a worker, and in a cluster without racks.
func (t Topology) GetRack(number int) int {
	if t.RackCount == 0 || t.IsWorker(number) {
		return 0
	}
	return 1 + getPartIndex(number-1, t.CountServers(), t.RackCount)
}

// ListRack returns the node numbers of rack.
func (t Topology) ListRack(rack int) (numbers []int) {
	for number := 1; number <= t.CountServers(); number++ {
		if t.GetRack(number) == rack {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// ListVoters returns the initial voters in ascending order: the lowest servers of each rack, from the racks in turn.
func (t Topology) ListVoters() []int {
	servers, positions := make([]int, t.CountServers()), make(map[int]int)
	for index := range servers {
		if servers[index] = index + 1; index > 0 && t.GetRack(index) == t.GetRack(index+1) {
			positions[index+1] = positions[index] + 1
		}
	}
	slices.SortStableFunc(servers, func(first, second int) int { return positions[first] - positions[second] })
	return slices.Sorted(slices.Values(servers[:countVoters(len(servers))]))
}

func countVoters(serverCount int) int {
	switch {
	case serverCount >= 7:
		return 5
	case serverCount >= 3:
		return 3
	}
	return 1
}

// getPartIndex returns the part that contains index, if count items form partCount consecutive parts of nearly equal size.
func getPartIndex(index, count, partCount int) int { return index * partCount / count }

func formatRackName(rack int) string {
	if rack == 0 {
		return ""
	}
	return "rack-" + strconv.Itoa(rack)
}
