package membership

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lofthouse-pictures/loftlock/internal/membership/quorumfile"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// This file holds the faults that give a node an old or empty disk.

// updateStaleHost forgets the stale host once it has caught up.
func (f *faultInjector) updateStaleHost() {
	if stale := f.staleHost; stale != nil {
		p := stale.process
		hasCaughtUp := p != nil && p.machine.replica != nil && p.machine.replica.id >= f.staleVoterID && p.machine.disk.isClean()
		stored := stale.disk.state.Load()
		if hasCaughtUp || stored != nil && stored.Log == nil && stored.RetiredVersion >= replicated.GetAppointmentVersion(f.staleVoterID) {
			f.staleHost, f.mayNeedRecovery = nil, false
		}
	}
}

// canLoseDisk reports whether stored would be the only stale disk. A disk
// from an only voter is checked by the other nodes, so then their disks count too.
func (f *faultInjector) canLoseDisk(host *simHost, stored *store.State) bool {
	if f.updateStaleHost(); f.checks.latest == nil || f.staleHost != nil && f.staleHost != host {
		return false
	}
	isFromOnlyVoter := stored != nil && stored.Log != nil && f.wasOnlyVoterSince(host.node, getVersion(stored.Log))
	return !isFromOnlyVoter || !slices.ContainsFunc(f.hosts, func(other *simHost) bool { return other != host && hasOldWitnessRecord(other) })
}

func hasOldWitnessRecord(host *simHost) bool {
	var current store.WitnessRecord
	if stored := host.disk.state.Load(); stored != nil {
		current = stored.Witness
	}
	return slices.ContainsFunc(host.diskHistory, func(earlier *store.State) bool {
		return earlier != nil && current.Merge(earlier.Witness) != current
	})
}

// isIrreplaceable reports whether the loss of host's disk may stop the cluster: it is
// the only voter, is about to become that, or another voter has stored nothing yet.
func (f *faultInjector) isIrreplaceable(host *simHost) bool {
	hasEmptyDisk := func(v replicated.Voter) bool {
		stored := f.hosts[v.Node-1].disk.state.Load()
		return v.Node != host.node && (stored == nil || stored.Log == nil || stored.Log.VoterID != v.ID)
	}
	return slices.ContainsFunc(f.listLiveHeaders(), func(h replicated.Header) bool {
		isTakingOver := f.voterCount == 1 && replicated.FindVoterOfNode(h.Voters, host.node) != nil
		return isTakingOver || isOnlyVoter(&h, host.node) || slices.ContainsFunc(h.Voters, hasEmptyDisk)
	})
}

// listLiveHeaders returns the latest committed header, and those of the changes that may yet commit.
func (f *faultInjector) listLiveHeaders() []replicated.Header {
	live := []replicated.Header{f.checks.latest.Header}
	for _, host := range f.hosts {
		var log *store.Log
		if p := host.process; p != nil {
			log = p.machine.exportLog()
		} else if stored := host.disk.state.Load(); stored != nil {
			log = stored.Log
		}
		if log != nil {
			headers, err := log.ListHeaders()
			f.requireSuccess(err)
			live = append(live, slices.DeleteFunc(headers, func(h replicated.Header) bool { return h.Version <= live[0].Version })...)
		}
	}
	return live
}

// wasOnlyVoterSince reports whether node has been the only voter in version or a later one.
func (f *faultInjector) wasOnlyVoterSince(node uint32, version uint64) bool {
	for _, s := range f.checks.states {
		if s.Version >= version && isOnlyVoter(&s.Header, node) {
			return true
		}
	}
	return false
}

func getVersion(log *store.Log) uint64 {
	if log.State == nil {
		return 0
	}
	return log.State.Version
}

func isOnlyVoter(h *replicated.Header, node uint32) bool {
	return len(h.Voters) == 1 && h.Voters[0].Node == node || len(h.PreviousVoters) == 1 && h.PreviousVoters[0].Node == node
}

func (f *faultInjector) restartOnStaleDisk(host *simHost) {
	var stored *store.State
	if f.drawChance(0.7) {
		stored = host.diskHistory[f.random.IntN(len(host.diskHistory))]
	}
	f.restartOnDisk(host, stored)
}

func (f *faultInjector) restartOnDisk(host *simHost, stored *store.State) {
	if !f.canLoseDisk(host, stored) {
		return
	}
	isIrreplaceable := f.isIrreplaceable(host)
	f.killProcess(host)
	if !f.restoreKeepsClients {
		f.stopClients(host)
	}
	if f.staleHost == nil {
		f.staleVoterID = 0
	}
	for _, earlier := range host.diskHistory {
		if earlier != nil && earlier.Log != nil {
			f.staleVoterID = max(f.staleVoterID, earlier.Log.VoterID)
		}
	}
	if f.staleVoterID != 0 {
		f.staleHost, f.mayNeedRecovery = host, f.mayNeedRecovery || isIrreplaceable
	}
	f.tracef("node %d gets a stale disk, empty %t, irreplaceable %t", host.node, stored == nil || stored.Log == nil, isIrreplaceable)
	f.restoreDisk(host, stored)
	f.startProcess(host)
}

// restoreDisk gives the stopped host an earlier disk. A cluster of one node has only the
// wall clock to order its epochs, so there the restore lasts until the floor has passed them.
func (s *simulator) restoreDisk(host *simHost, stored *store.State) {
	s.writeDisk(host, stored)
	host.hasRestoredDisk = true
	for len(s.hosts) == 1 {
		if floor, _ := getEpochFloor(s.getWallTime()); floor >= s.checks.maxPublishedEpoch {
			return
		}
		s.wallOffset += epochPeriod
	}
}

// injectDiskRollback restarts a voter on a disk from just before the vote or acknowledgement in message.
func (f *faultInjector) injectDiskRollback(p *simProcess, message *Message) {
	if message.Raft == nil || !f.drawChance(f.rollbackRate) {
		return
	}
	decoded, err := decodeRaftMessage(message.Raft.Data)
	f.requireSuccess(err)
	if history := p.host.diskHistory; decoded.GetType() == raftpb.MsgVoteResp || decoded.GetType() == raftpb.MsgAppResp && f.drawChance(0.2) {
		stored := history[max(0, len(history)-2-f.random.IntN(3))]
		f.schedule(0, func() { f.restartOnDisk(p.host, stored) })
	}
}

// recoverCluster follows the operator's steps for lost voter state, except for the start of the nodes.
func (s *simulator) recoverCluster(host *simHost) {
	s.tracef("recover on node %d", host.node)
	s.powerOffAll()
	s.runFor(time.Second)
	config := RecoverConfig{ClusterID: s.keyClusterID, Self: replicated.Peer{Node: host.node, Address: host.address}, VoterCount: s.voterCount, ShardCount: 64}
	latest := s.quorumFile.records[quorumfile.GenerationNode]
	config.MinEpoch = latest.Generation + 1
	recovered, err := NewRecoveredState(host.disk.state.Load(), config, s.getWallTime())
	s.requireSuccess(err)
	if s.quorumFile.records != nil {
		record := quorumfile.Record{ClusterID: recovered.ClusterID, Generation: recovered.Generation, Epoch: recovered.Epoch}
		s.quorumFile.records[quorumfile.GenerationNode], err = record.RaiseGeneration(latest)
		s.requireSuccess(err)
	}
	s.writeDisk(host, recovered)
	s.checks.startGeneration()
}

// Random faults seldom hit these short windows, so each is also aimed at.
func TestDiskLossDuringVoterChange(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount int
		// startChange returns the host that is to lose its disk.
		startChange func(*simulator) *simHost
	}{
		"successor of the only voter": {1, func(s *simulator) *simHost {
			s.step(s.hosts[0].process, (*Machine).Drain)
			s.waitUntil(time.Second, "two voters", func() bool { return len(s.checks.latest.Voters) == 2 })
			s.runFor(s.drawDuration(100 * time.Millisecond))
			return s.hosts[1]
		}},
		"beside an empty new voter": {3, func(s *simulator) *simHost {
			s.getLastHost().diskResumeTime = s.now + 5*time.Second
			s.killProcess(s.hosts[0])
			s.waitUntil(time.Second, "node 4 as a voter", func() bool { return replicated.FindVoterOfNode(s.checks.latest.Voters, 4) != nil })
			s.powerOff(s.getLastHost())
			return s.hosts[1+s.random.IntN(2)]
		}},
	} {
		recoveryCount := 0
		for seed := range uint64(24) {
			f := &faultInjector{simulator: startSimulator(t, simOptions{seed: seed, nodeCount: 4, voterCount: test.voterCount})}
			f.runFor(2 * time.Second)
			host := test.startChange(f.simulator)
			if f.restartOnStaleDisk(host); len(host.processes) == 1 {
				f.failf("%s: the fault was not injected", name)
			}
			if f.checkLiveness(); host.process.machine.generation > 1 {
				recoveryCount++
			}
		}
		if recoveryCount == 0 {
			t.Errorf("%s: no seed needed a recovery", name)
		}
		t.Logf("%s: %d recoveries", name, recoveryCount)
	}
}
