package membership

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/quorumfile"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// The seeds of runRandomFaults from firstQuorumFileSeed on have a quorum file and racks.
const firstQuorumFileSeed = 1 << 40

// simQuorumFile is the shared storage. No access finishes before resumeTime, and none succeeds before repairTime.
type simQuorumFile struct {
	records                map[uint32]quorumfile.Record
	resumeTime, repairTime time.Duration
	// accessedNodes has the nodes that have used the file.
	accessedNodes []uint32
	// interceptAccess, if set, precedes each access of node, and returns its error.
	interceptAccess func(node uint32, isWrite bool) error
}

func (s *simulator) accessQuorumFile(p *simProcess, output *Output) {
	file := &s.quorumFile
	access := func(isWrite bool, use func(err error)) {
		if !slices.Contains(file.accessedNodes, p.host.node) {
			file.accessedNodes = append(file.accessedNodes, p.host.node)
		}
		s.schedule(min(max(0, file.resumeTime-s.now), DefaultFailureTimeout)+s.drawDuration(3*time.Millisecond), func() {
			switch {
			case s.now < max(file.resumeTime, file.repairTime):
				use(errors.New("the storage has failed"))
			case file.interceptAccess != nil:
				use(file.interceptAccess(p.host.node, isWrite))
			default:
				use(nil)
			}
		})
	}
	if nodes := output.QuorumReads; len(nodes) > 0 {
		access(false, func(err error) {
			records := map[uint32]quorumfile.Record{}
			for _, node := range nodes {
				records[node] = file.records[node]
			}
			s.step(p, func(m *Machine) { m.FinishQuorumRead(records, err) })
		})
	}
	if update := output.QuorumUpdate; update != nil {
		access(true, func(err error) {
			latest, conflict := update.Record.RaiseGeneration(file.records[quorumfile.GenerationNode])
			conflict = errors.Join(conflict, update.Check(file.records[update.Node]))
			// A write that has failed, or whose daemon has ended, may still take effect.
			if conflict == nil && (err == nil && p.host.process == p || p.host.process == nil && s.drawChance(0.5) ||
				p.host.process == p && s.drawChance(0.5)) {
				if file.records == nil {
					file.records = map[uint32]quorumfile.Record{}
				}
				file.records[quorumfile.GenerationNode], file.records[update.Node] = latest, update.Record
			}
			s.step(p, func(m *Machine) { m.FinishQuorumUpdate(errors.Join(err, conflict)) })
		})
	}
}

// requireRecovery requires that no voter resumes, and that the cluster serves after a recovery on node 1.
func (s *simulator) requireRecovery() {
	s.t.Helper()
	s.requireNoCoordinator()
	s.requireWaitReason(s.hosts[0], "loftlock recover")
	s.recoverCluster(s.hosts[0])
	s.startStoppedHosts()
	s.waitUntilHealthy(time.Minute)
}

func TestQuorumFileLetsAMajorityStartAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 5} {
		runSeeds(t, simOptions{nodeCount: 7, voterCount: voterCount, hasQuorumFile: true}, func(s *simulator) {
			if len(s.quorumFile.accessedNodes) != voterCount {
				s.failf("nodes %v have accessed the file, expected only the voters", s.quorumFile.accessedNodes)
			}
			s.powerOffAll()
			for _, host := range s.hosts[voterCount/2:] {
				s.startProcess(host)
			}
			s.waitUntilHealthy(promisedResumptionLimit)
		})
	}
}

func TestQuorumFileKeepsTheOnlyMemberOfAnOnlyVoter(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 2, voterCount: 1, method: fence.MethodLease, hasQuorumFile: true}, func(s *simulator) {
		s.powerOff(s.hosts[0])
		s.runFor(10 * time.Second)
		s.startProcess(s.hosts[0])
		s.waitUntilHealthy(15 * time.Second)
		s.requireDeadNodes(1)
	})
}

// Each of these restores forks the history of a cluster without a quorum file.
func TestQuorumFileExposesRestores(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options  simOptions
		scenario func(*simulator)
	}{
		"old disks without an informed node": {simOptions{nodeCount: 4, voterCount: 3, method: fence.MethodLease}, func(s *simulator) {
			s.restoreVotersAfterARemoval()
			clear(s.cuts)
			s.requireRecovery()
		}},
		"snapshot of a stopped voter": {simOptions{nodeCount: 3, voterCount: 3}, func(s *simulator) {
			s.restoreSnapshotOfStoppedVoter(false)
			s.requireNoCoordinator()
			s.startStoppedHosts()
			s.waitUntilHealthy(promisedResumptionLimit)
		}},
		"image of a one-node cluster": {simOptions{nodeCount: 3, voterCount: 3, initialVoterCount: 1}, func(s *simulator) {
			s.isolateHosts(s.hosts[0])
			s.failingAgents[1] = true
			s.restartOnRestoredDisk(s.hosts[0], s.hosts[0].diskHistory[0])
			s.hosts[0].process.machine.config.Seeds = nil
			s.runFor(time.Minute)
			s.requireWaitReason(s.hosts[0], "quorum_file shows")
		}},
		"all disks and clocks restored": {simOptions{nodeCount: 3, voterCount: 3}, func(s *simulator) {
			disks := s.copyDisks()
			s.wallOffset = day
			s.restoreAllDisks(disks, store.ProvenanceUnknown)
			s.waitUntilHealthy(15 * time.Second)
			s.wallOffset = 0
			s.restoreAllDisks(disks, store.ProvenanceUnknown)
			s.requireRecovery()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			test.options.hasQuorumFile = true
			runSeeds(t, test.options, test.scenario)
		})
	}
}

func TestEmptiedQuorumFileAcceptsARestore(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 3, hasQuorumFile: true}, func(s *simulator) {
		disks := s.copyDisks()
		s.raiseEpoch(s.hosts[0].process)
		s.restoreAllDisks(disks, store.ProvenanceUnknown)
		s.requireNoCoordinator()
		s.powerOffAll()
		clear(s.quorumFile.records)
		s.startProcess(s.hosts[0])
		s.startProcess(s.hosts[1])
		s.requireNoCoordinator()
		s.restartWithoutClients(s.hosts[0]) // The new records do not vouch for these disks either.
		s.restartWithoutClients(s.hosts[1])
		s.requireNoCoordinator()
		s.startStoppedHosts()
		s.waitUntilHealthy(promisedResumptionLimit)
	})
}

func TestHungQuorumFileEndsNoLease(t *testing.T) {
	t.Parallel()
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3, hasQuorumFile: true}, func(s *simulator) {
		s.quorumFile.resumeTime = s.now + time.Minute
		dead := s.getLastHost().process
		s.powerOff(dead.host)
		if s.runUntil(time.Minute, func() bool { return !s.hasLease(s.hosts[3].process) || dead.isReleased }) {
			s.failf("a lease has ended, or a change was committed without the quorum file")
		}
		s.waitUntilHealthy(promisedResumptionLimit)
		s.requireDeadNodes(5)
	})
}

func TestVotersWaitForAUsableQuorumFile(t *testing.T) {
	s := newSimulator(t, simOptions{nodeCount: 3, voterCount: 3, hasQuorumFile: true})
	s.quorumFile.repairTime = time.Hour
	s.startStoppedHosts()
	s.requireNoCoordinator()
	s.requireWaitReason(s.hosts[0], "the storage has failed")
	s.quorumFile.repairTime = 0
	s.quorumFile.records = map[uint32]quorumfile.Record{2: {Mark: quorumfile.Mark{Incarnation: 1, Serial: 1}, ClusterID: "other"}}
	s.requireNoCoordinator()
	s.requireWaitReason(s.hosts[0], "another cluster")
	clear(s.quorumFile.records)
	s.waitUntilHealthy(15 * time.Second)
}

func TestWaitingCloneLeavesTheRecordOfItsOriginal(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3, hasQuorumFile: true}, func(s *simulator) {
		original := s.hosts[s.seed%3]
		for _, host := range s.hosts {
			host.process.machine.config.IsConnected = func(address string, _ uint64) bool { return address == original.address }
		}
		s.startSecondMachine(original, original.disk.state.Load())
		s.runFor(20 * time.Second)
		if record := s.quorumFile.records[original.node]; record.Incarnation != original.process.incarnation {
			s.failf("the record is of incarnation %d, expected %d", record.Incarnation, original.process.incarnation)
		}
	})
}

func (f *faultInjector) injectStorageFault(*simHost) {
	if endTime := f.now + f.drawDuration(15*time.Second); f.drawChance(0.5) {
		f.quorumFile.resumeTime = endTime
	} else {
		f.quorumFile.repairTime = endTime
	}
}

func TestRandomFaultsWithQuorumFile(t *testing.T) {
	runEachSeed(t, nil, *seedCount/3, func(t *testing.T, seed uint64) {
		runRandomFaults(t, firstQuorumFileSeed+seed, seed%4 == 0, (*faultInjector).injectStorageFault)
	})
}

// Any number of voters get any earlier disk, with any stamp that a block-level snapshot can have.
func TestRandomRestoresWithQuorumFile(t *testing.T) {
	runEachSeed(t, nil, *seedCount/3, func(t *testing.T, seed uint64) {
		options := simOptions{seed: seed, nodeCount: 5, voterCount: []int{3, 5}[seed%2], method: fence.MethodLease, hasQuorumFile: true}
		f := &faultInjector{simulator: startSimulator(t, options)}
		for range 25 {
			faults := []func(*simHost){f.powerOff, f.restartCluster, f.injectPartition, f.injectEpochRequest, f.injectStorageFault, f.restoreSnapshot}
			for range 1 + f.random.IntN(3) {
				faults[f.random.IntN(len(faults))](f.hosts[f.random.IntN(len(f.hosts))])
			}
			f.runFor(f.drawDuration(8 * time.Second))
			f.startStoppedHosts()
			f.runFor(f.drawDuration(8 * time.Second))
		}
		clear(f.cuts)
		isServing := func() bool {
			f.startStoppedHosts()
			return f.isHealthy()
		}
		if !f.runUntil(livenessTimeout, isServing) {
			f.recoverCluster(f.hosts[0])
			f.waitUntil(livenessTimeout, fmt.Sprint("service after the recovery of seed ", seed), isServing)
		}
	})
}

func (f *faultInjector) restoreSnapshot(host *simHost) {
	f.powerOff(host)
	f.writeDisk(host, host.diskHistory[max(0, len(host.diskHistory)-1-f.random.IntN(12))])
	host.maxProvenance = []store.Provenance{store.ProvenanceUnknown, store.ProvenanceClosed}[f.random.IntN(2)]
}
