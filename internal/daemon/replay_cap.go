package daemon

import (
	"encoding/json"
	"os"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
)

// A successor whose memory_cap could not hold the replay, or its share of the groups, keeps its predecessor's cap, as a reload does.

const (
	memoryRecordSuffix = ".memory"
	// The record is replaced once the locks' memory has changed by 1/memoryChangeDivisor.
	memoryChangeDivisor = 16
)

// memoryRecord has the arguments of CheckLoweredCap. Later releases decode it with encoding/json.
type memoryRecord struct {
	Incarnation              uint64
	CapBytes, RequesterBytes int64
	// ReplayBytes is RequesterBytes with the replays of the waiters.
	ReplayBytes int64 `json:",omitempty"`
	// ClusterBytes is the usage of all servers.
	ClusterBytes int64 `json:",omitempty"`
	// PeerCaps describes the other servers. So do PeerRacks and PeerSites, unless they are empty.
	PeerCaps             []int64
	PeerRacks, PeerSites []string `json:",omitempty"`
	WorkerCapacity       int      `json:",omitempty"`
	// epoch is that of the view with the peers.
	epoch uint32
	// inheritedBytes is the ReplayBytes of the previous daemon.
	inheritedBytes int64
}

func (r *memoryRecord) setPeers(current *view.View, ownNode uint32) {
	r.epoch, r.PeerCaps, r.PeerRacks, r.PeerSites = current.Epoch, nil, nil, nil
	for index := range current.Members {
		if member := &current.Members[index]; member.Node != ownNode && member.Successor == 0 {
			r.PeerCaps = append(r.PeerCaps, member.CapBytes)
			r.PeerRacks, r.PeerSites = append(r.PeerRacks, member.Rack), append(r.PeerSites, member.Site)
		}
	}
}

func (r *memoryRecord) listPeers() []view.Member {
	peers := make([]view.Member, len(r.PeerCaps))
	for index := range peers {
		if peers[index].CapBytes = r.PeerCaps[index]; index < min(len(r.PeerRacks), len(r.PeerSites)) {
			peers[index].Rack, peers[index].Site = r.PeerRacks[index], r.PeerSites[index]
		}
	}
	return peers
}

// recordMemoryUsage follows each renewal, and with isFinal the end of the loop.
func (d *Daemon) recordMemoryUsage(isFinal bool) {
	if !d.isRestartable || d.replay.isPending() {
		return
	}
	last, next := &d.memoryRecord, d.memoryRecord
	next.Incarnation, next.CapBytes, next.RequesterBytes = d.incarnation, d.capBytes.Load(), d.engine.CountRequesterBytes()
	next.WorkerCapacity = placement.ComputeWorkerCapacity(d.view.Workers.Len(), last.WorkerCapacity)
	hasOtherPeers := false
	if last.epoch != d.view.Epoch {
		next.setPeers(d.view, d.getNode())
		last.epoch, hasOtherPeers = next.epoch, !slices.Equal(next.listPeers(), last.listPeers())
	}
	next.ReplayBytes, next.ClusterBytes = d.engine.CountReplayBytes(), d.engine.GetClusterUsedBytes()
	changeBytes := max(next.RequesterBytes-last.RequesterBytes, last.RequesterBytes-next.RequesterBytes)
	clusterChangeBytes := max(next.ClusterBytes-last.ClusterBytes, last.ClusterBytes-next.ClusterBytes)
	if isFinal || hasOtherPeers || next.CapBytes != last.CapBytes || next.WorkerCapacity != last.WorkerCapacity ||
		changeBytes > last.RequesterBytes/memoryChangeDivisor || clusterChangeBytes > max(last.ClusterBytes, next.CapBytes/memoryChangeDivisor)/memoryChangeDivisor {
		*last = next
		content, _ := json.Marshal(next) // Integers and strings cannot fail.
		d.publishFile(&d.memoryFile, memoryRecordSuffix, content)
	}
}

// keepCapForReplay precedes the join.
func (d *Daemon) keepCapForReplay() {
	var previous memoryRecord
	content, _ := os.ReadFile(d.config.Socket.Path + memoryRecordSuffix) // Without it, the configured cap applies.
	capBytes := d.capBytes.Load()
	if json.Unmarshal(content, &previous) != nil {
		return
	}
	if !d.expectsResumptions() {
		previous.RequesterBytes, previous.ReplayBytes = 0, 0
	}
	d.memoryRecord.inheritedBytes = max(previous.ReplayBytes, previous.RequesterBytes)
	if capBytes >= previous.CapBytes || !slices.Contains(d.registry.ListReplaceableIncarnations(), previous.Incarnation) {
		return
	}
	self := view.Member{CapBytes: capBytes, Role: d.config.Role, Rack: d.config.Rack, Site: d.config.Site}
	if err := CheckLoweredCap(self, previous.listPeers(), previous.WorkerCapacity, previous.RequesterBytes, previous.ClusterBytes); err != nil {
		d.logger.Error("keeping the previous daemon's memory_cap, because the configured one would lose the clients' locks",
			"memory_cap", bytesize.Size(previous.CapBytes).String(), "error", err)
		d.setMemoryCap(previous.CapBytes)
	}
}

// CheckLoweredCap is CheckReplayMemory, and for a server also requires that all servers can keep using clusterBytes.
func CheckLoweredCap(self view.Member, peers []view.Member, workerCount int, requesterBytes, clusterBytes int64) error {
	if err := CheckReplayMemory(self, peers, workerCount, requesterBytes); err != nil || self.IsWorker() {
		return err
	}
	servers := append(slices.Clone(peers), self)
	for index := range servers {
		servers[index].ID = view.MemberID(index + 1) // Failure domains are named by IDs.
	}
	return placement.CheckCapacity(servers, workerCount, clusterBytes)
}
