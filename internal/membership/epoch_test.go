package membership

import (
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

const day = 24 * time.Hour

// restoreEvidence has the provenance of a snapshot of a running node, of one of a stopped node, and of a copy.
var restoreEvidence = []store.Provenance{store.ProvenanceUnknown, store.ProvenanceClosed, store.ProvenanceCopied}

func (s *simulator) copyDisks() (copies []*store.State) {
	for _, host := range s.hosts {
		copies = append(copies, host.disk.state.Load())
	}
	return copies
}

// restoreAllDisks restarts the cluster on copies. The invariant checker then requires epochs above all earlier ones.
func (s *simulator) restoreAllDisks(copies []*store.State, evidence store.Provenance) {
	s.powerOffAll()
	s.runFor(10 * time.Millisecond) // No connection outlives both of its ends.
	for index, host := range s.hosts {
		s.writeDisk(host, copies[index])
		host.maxProvenance = evidence
	}
	s.checks.startGeneration()
	s.startStoppedHosts()
}

// requestEpochs makes views as fast as the coordinator allows.
func (s *simulator) requestEpochs(duration time.Duration) {
	p := s.hosts[0].process
	s.runUntil(duration, func() bool {
		p.report.NeedsEpoch, p.report.Epoch = true, p.view.Epoch
		s.step(p, func(m *Machine) { m.member.sendNow() })
		return false
	})
}

func TestEpochsRiseAcrossRestoresOfAllDisks(t *testing.T) {
	for _, options := range []simOptions{
		{nodeCount: 1, voterCount: 1}, {nodeCount: 2, voterCount: 1}, {nodeCount: 4, voterCount: 3}, {nodeCount: 5, voterCount: 5},
	} {
		for options.seed = range uint64(6) {
			s := newSimulator(t, options)
			backups := [][]*store.State{s.copyDisks()}
			s.startStoppedHosts()
			for range 6 {
				s.waitUntilHealthy(15 * time.Second)
				backups = append(backups, s.copyDisks())
				s.requestEpochs(s.drawDuration(time.Second))
				if s.drawChance(0.2) {
					s.recoverCluster(s.hosts[0])
					for _, host := range s.hosts[1:] {
						s.writeDisk(host, nil)
					}
					s.startStoppedHosts()
					continue
				}
				evidence := []store.Provenance{store.ProvenanceCopied, store.ProvenanceUnknown, store.ProvenanceClosed}[s.random.IntN(3)]
				s.restoreAllDisks(backups[s.random.IntN(len(backups))], evidence)
			}
			s.waitUntilHealthy(15 * time.Second)
		}
	}
}

func TestRestoredDisksWaitForAUsableClock(t *testing.T) {
	for _, clockError := range []time.Duration{30 * day, 20_000 * day} {
		for _, voterCount := range []int{1, 3} {
			for _, evidence := range restoreEvidence {
				s := startSimulator(t, simOptions{nodeCount: voterCount, voterCount: voterCount})
				copies := s.copyDisks()
				s.requestEpochs(time.Second)
				s.wallOffset = -clockError
				s.restoreAllDisks(copies, evidence)
				s.requireNoCoordinator()
				s.requireWaitReason(s.hosts[0], "sequence numbers could repeat")
				s.wallOffset = 0
				s.waitUntilHealthy(15 * time.Second)
			}
		}
	}
}

func TestEpochsRiseAcrossRestoresAfterRecoveryAheadOfTheClock(t *testing.T) {
	for _, nodeCount := range []int{1, 4} {
		s := startSimulator(t, simOptions{nodeCount: nodeCount, voterCount: min(nodeCount, 3)})
		recoverHost := func(host *simHost, stored *store.State, minEpoch uint32) {
			recovered, err := NewRecoveredState(stored, RecoverConfig{
				Self: replicated.Peer{Node: host.node, Address: host.address}, VoterCount: s.voterCount,
				GroupDigits: 2, ShardCount: 64, MinEpoch: minEpoch,
			}, s.getWallTime())
			s.requireSuccess(err)
			disks := s.copyDisks()
			disks[host.node-1] = recovered
			s.restoreAllDisks(disks, store.ProvenanceUnknown)
			s.waitUntilHealthy(15 * time.Second)
		}
		recoverHost(s.hosts[0], s.copyDisks()[0], 500_000_000)
		copies := s.copyDisks()
		for _, evidence := range restoreEvidence {
			for _, downtime := range []time.Duration{0, 7 * day} {
				s.wallOffset += downtime
				s.restoreAllDisks(copies, evidence)
				s.waitUntilHealthy(15 * time.Second)
			}
		}
		recoverHost(s.getLastHost(), copies[nodeCount-1], 0)
	}
}

// The voters' disks and clocks return to the time of a snapshot. Only node 4, which is no seed, has seen later epochs.
func TestMemberExposesRestoredClocks(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		copies := s.copyDisks()
		s.wallOffset = day
		s.restoreAllDisks(copies, store.ProvenanceUnknown)
		s.waitUntilHealthy(15 * time.Second)
		s.runFor(time.Second)
		s.wallOffset, copies[3] = 0, s.copyDisks()[3]
		s.holdMessage = func(message *Message) bool { return message.Join != nil && message.From.Node == 4 }
		s.restoreAllDisks(copies, store.ProvenanceUnknown)
		s.requireNoCoordinator()
		s.requireWaitReason(s.hosts[0], "sequence numbers could repeat")
		s.wallOffset, s.holdMessage = day, nil
		s.waitUntilHealthy(15 * time.Second)
	})
}

// The snapshot of the stopped voter looks current, and it forms a majority with a voter that lags.
func TestSeedExposesTheSnapshotOfAStoppedVoter(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3}, func(s *simulator) {
		restored, lagging, informed, seed := s.hosts[0], s.hosts[1], s.hosts[2], s.hosts[3]
		s.stopDaemon(restored)
		snapshot := restored.disk.state.Load()
		s.startStoppedHosts()
		s.waitUntilHealthy(3 * time.Second)
		s.stopDaemon(lagging)
		s.submitRequest(seed.process, Request{Kind: RequestPausePolicy})
		s.runFor(time.Second)
		s.powerOff(informed)
		s.powerOff(restored)
		s.writeDisk(restored, snapshot)
		restored.maxProvenance = store.ProvenanceClosed
		for _, host := range []*simHost{restored, lagging} {
			config := &s.startProcess(host).machine.config
			config.Seeds = append(config.Seeds, seed.address)
		}
		s.requireNoCoordinator()
	})
}

// restartWithFastClock restarts the daemons while the clock of node 1 is ahead, and then requires service after a power loss.
func (s *simulator) restartWithFastClock() {
	for _, host := range s.hosts {
		s.restartWithoutClients(host)
	}
	s.hosts[0].process.machine.config.GetWallTime = func() time.Time { return s.getWallTime().Add(30 * day) }
	s.waitUntilHealthy(3 * time.Second)
	s.powerOffAll()
	s.startStoppedHosts()
	s.requireLeaseInTime(s.hosts[0])
}

func TestOneFastClockDoesNotRaiseTheEpoch(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		runSeeds(t, simOptions{nodeCount: 3, voterCount: voterCount}, (*simulator).restartWithFastClock)
	}
}
