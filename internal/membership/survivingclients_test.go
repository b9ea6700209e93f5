package membership

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

// This file tests restores of a disk while the node's clients keep running.

const stopClientsHint = "end them, or reboot"

// listSurvivingClients models the mirror of the client registry, which a restore leaves alone.
// The index of an incarnation serves as the PID of its clients.
func (p *simProcess) listSurvivingClients() (pids []int32, incarnations []uint64) {
	for index, earlier := range p.host.processes {
		switch {
		case earlier == p:
		case earlier.view != nil && earlier.hasClients:
			pids, incarnations = append(pids, int32(index)), []uint64{earlier.incarnation}
		case len(pids) > 0:
			incarnations = append(incarnations, earlier.incarnation)
		}
	}
	return pids, incarnations
}

// stopReportedClients ends the clients that a node's status tells the operator to end.
func (s *simulator) stopReportedClients() {
	for _, host := range s.hosts {
		p := host.process
		if p != nil && p.machine.catchUp != nil && strings.Contains(p.machine.GetStatus().WaitReason, stopClientsHint) {
			s.stopClients(host)
		}
	}
}

func TestRandomFaultsWithSurvivingClients(t *testing.T) {
	restoreDisk := func(f *faultInjector, host *simHost) {
		f.restoreKeepsClients = true
		f.restartOnStaleDisk(host)
	}
	runEachSeed(t, []uint64{169}, *seedCount/2, func(t *testing.T, seed uint64) {
		runRandomFaults(t, seed, true, restoreDisk, restoreDisk, (*faultInjector).injectStop)
	})
}

func TestRestoredOnlyVoterWaitsForUnwitnessedClients(t *testing.T) {
	for _, method := range []fence.Method{fence.MethodAgent, fence.MethodLease} {
		for _, nodeCount := range []int{1, 2} {
			t.Run(fmt.Sprint(method, ",nodes=", nodeCount), func(t *testing.T) {
				runSeeds(t, simOptions{nodeCount: nodeCount, voterCount: 1, method: method}, restoreUnwitnessedVoter)
			})
		}
	}
}

func restoreUnwitnessedVoter(s *simulator) {
	only := s.hosts[0]
	for _, host := range s.hosts[1:] {
		s.stopDaemon(host)
	}
	s.stopDaemon(only)
	oldDisk := only.disk.state.Load()
	s.startProcess(only)
	s.waitUntilServing(10*time.Second, only)
	s.runFor(time.Minute) // The epoch limit must not delay the next view.

	s.killProcess(only)
	s.restoreDisk(only, oldDisk)
	s.startStoppedHosts()
	if s.method == fence.MethodAgent {
		s.runFor(time.Minute)
		s.requireWaitReason(only, stopClientsHint)
		s.stopClients(only)
	}
	s.waitUntilHealthy(10 * time.Second)
}

// The restored directories lack the client registry, so no reboot proves that the predecessors' clients are gone.
func TestVotersWithoutRestartProofDoNotPowerOffInALoop(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint("voters=", voterCount), func(t *testing.T) {
			runSeeds(t, simOptions{nodeCount: voterCount, voterCount: voterCount}, restartWithoutProof)
		})
	}
}

func restartWithoutProof(s *simulator) {
	for _, host := range s.hosts {
		host.process.isUnregistered = true
		s.killProcess(host)
		s.stopClients(host)
	}
	s.startLockService()
	s.runFor(5 * time.Minute)
	for _, host := range s.hosts {
		if fenceCount := len(host.processes) - 2; fenceCount > 2 {
			s.failf("node %d was powered off %d times, expected at most 2", host.node, fenceCount)
		}
	}
	for !s.runUntil(time.Minute, s.isHealthy) {
		coordinator := s.findCoordinator().process
		pending := coordinator.machine.GetStatus().Fences
		if len(pending) == 0 || !strings.Contains(pending[0].LastError, "fence ack") {
			s.failf("the pending fences are %+v, expected one that asks for an acknowledgement", pending)
		}
		if response := s.submitRequest(coordinator, Request{Kind: RequestFenceAck, Node: pending[0].Node}); response.Error != "" {
			s.failf("fence ack: %s", response.Error)
		}
	}
}
