package network

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/link"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
)

// This file makes the links match the view. A server has one to each member, and a worker one to each server.
//
// A server divides the memory for its links among the servers and workerCapacity workers. A worker does not know that
// number, so each load report carries it. Without a recent one, the worker assumes the largest cluster.

// workerCapacityTimeout is how long a worker relies on a server's worker capacity.
const workerCapacityTimeout = 5 * time.Second

// Changes says what a view has done to the servers, or to the workers.
type Changes struct {
	HasRemoved bool
	// HasChanged is set if a member has been removed, demoted, promoted or replaced. A join does not count.
	HasChanged bool
}

// SetView makes the links match next. Unless the epoch or the worker capacity changes, it visits only the changed workers.
func (n *Network) SetView(next *view.View) (servers, workers Changes) {
	previous, previousCapacity, wasReplaying := n.view, n.workerCapacity, n.isReplaying
	n.isReplaying = next.FindPredecessor(n.self) != nil
	n.view, n.ownCapBytes = next, next.FindMember(n.self).CapBytes
	if n.WorkerVersion = max(n.WorkerVersion, next.Workers.Version()); next.Workers.Find(n.self) == nil {
		n.workerCapacity = placement.ComputeWorkerCapacity(next.Workers.Len(), n.workerCapacity)
	}
	n.divideLinkMemory()
	if next.Epoch != previous.Epoch {
		n.Demoted = nil
		for index := range previous.Members {
			if before := &previous.Members[index]; next.FindMember(before.ID) == nil {
				n.updateMember(before, nil, &servers)
			}
		}
		for index := range next.Members {
			after := &next.Members[index]
			if n.updateMember(previous.FindMember(after.ID), after, &servers); after.IsDemoted() {
				n.Demoted = append(n.Demoted, after.ID)
			}
		}
	}
	for before, after := range next.Workers.ListChanges(previous.Workers) {
		n.updateMember(before, after, &workers)
	}
	if next.Epoch != previous.Epoch || n.workerCapacity != previousCapacity || n.isReplaying != wasReplaying {
		n.sortMembers()
	}
	if servers.HasRemoved || workers.HasRemoved {
		n.ready = slices.DeleteFunc(n.ready, func(id view.MemberID) bool { return !n.IsMember(id) })
	}
	n.MaxFreeBytes = int(min(n.ownCapBytes/200, 128<<10))
	n.RetryInput()
	return servers, workers
}

// updateMember takes a member as the previous and the present view list it. One of the two may be nil.
func (n *Network) updateMember(before, after *view.Member, changes *Changes) {
	if before != nil && (after == nil || *before != *after) {
		changes.HasChanged = true
		n.countMember(before, -1)
	}
	if after == nil {
		changes.HasRemoved = true
		n.removeMember(n.findMember(before.ID))
		return
	}
	if before == nil || *before != *after {
		n.countMember(after, 1)
	}
	current := n.findOrAddMember(after.ID)
	current.startSilence()
	current.isWorker, current.isDemoted, current.isReplaced = after.IsWorker(), after.IsDemoted(), after.Successor != 0
	current.capBytes = after.CapBytes
	current.updateCredit()
}

// countMember adds listed to Replaced and to the count of demoted workers, or with a change of -1 removes it.
func (n *Network) countMember(listed *view.Member, change int) {
	if listed.IsWorker() && listed.IsDemoted() {
		n.demotedWorkerCount += change
	}
	if listed.Successor == 0 {
		return
	}
	index, _ := slices.BinarySearch(n.Replaced, listed.ID)
	if change > 0 {
		n.Replaced = slices.Insert(n.Replaced, index, listed.ID)
	} else {
		n.Replaced = slices.Delete(n.Replaced, index, index+1)
	}
}

func (n *Network) findOrAddMember(id view.MemberID) *member {
	if missing := int(id) + 1 - len(n.byID); missing > 0 {
		n.byID = append(n.byID, make([]*member, missing)...)
	}
	if n.byID[id] == nil {
		added := &member{network: n, id: id, index: len(n.members), progressAt: *n.now, peerWorkerCapacity: view.MaxMemberCount}
		added.charges = container.NewQueue[charge](&n.BufferBytes)
		if id != n.self {
			added.link = link.New(&n.Node, added)
		}
		n.byID[id], n.members = added, append(n.members, added)
	}
	return n.byID[id]
}

func (n *Network) removeMember(removed *member) {
	removed.link.Close()
	removed.charges.Clear()
	n.reservedPoolBytes -= removed.borrowedBytes + removed.lentBytes
	lastIndex := len(n.members) - 1
	last := n.members[lastIndex]
	n.members[removed.index], last.index = last, removed.index
	n.byID[removed.id], n.members = nil, slices.Delete(n.members, lastIndex, lastIndex+1)
}

// sortMembers also renews each credit.
func (n *Network) sortMembers() {
	slices.SortFunc(n.members, compareMembers)
	for index, current := range n.members {
		current.index = index
		current.updateCredit()
	}
}

func compareMembers(first, second *member) int { return int(first.id) - int(second.id) }

func (m *member) updateCredit() {
	n := m.network
	memberCount := len(n.view.Members) + n.workerCapacity
	if n.view.Workers.Find(n.self) != nil {
		memberCount = len(n.view.Members) + m.peerWorkerCapacity
	}
	peerShareBytes := placement.DivideLinkMemory(m.capBytes, memberCount, memberCount).ShareBytes
	m.setLimit(min(n.linkMemory.ShareBytes, peerShareBytes), n.isReplaying)
}

func (n *Network) divideLinkMemory() {
	linkCount := len(n.view.Members)
	if n.view.Workers.Find(n.self) == nil {
		linkCount += n.workerCapacity
	}
	n.linkMemory = placement.DivideLinkMemory(n.ownCapBytes, linkCount, len(n.view.Members)+n.workerCapacity)
}

// GetWorkerCapacity returns a bound on the number of workers. On a worker it is the last that a server has reported.
func (n *Network) GetWorkerCapacity() int { return n.workerCapacity }

// SetPeerWorkerCapacity records, on a worker, the result of GetWorkerCapacity on a server.
func (n *Network) SetPeerWorkerCapacity(id view.MemberID, capacity int) {
	if server := n.findPeer(id); server != nil {
		n.workerCapacity, server.peerWorkerCapacity, server.peerWorkerCapacityAt = capacity, capacity, *n.now
		n.divideLinkMemory()
		server.updateCredit()
	}
}

func (m *member) expireWorkerCapacity() {
	if m.peerWorkerCapacity != view.MaxMemberCount && *m.network.now-m.peerWorkerCapacityAt > workerCapacityTimeout {
		m.peerWorkerCapacity = view.MaxMemberCount
		m.updateCredit()
	}
}

// HasDemotedWorkers reports whether a worker of the view is demoted.
func (n *Network) HasDemotedWorkers() bool { return n.demotedWorkerCount > 0 }

// IsWorker reports whether id is a worker of the view.
func (n *Network) IsWorker(id view.MemberID) bool {
	found := n.findMember(id)
	return found != nil && found.isWorker
}

// IsReplaced reports whether id is a member of the view that has a successor.
func (n *Network) IsReplaced(id view.MemberID) bool {
	found := n.findMember(id)
	return found != nil && found.isReplaced
}
