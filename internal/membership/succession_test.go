package membership

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// The seeds of runRandomFaults from firstSuccessionSeed on allow successions.
const firstSuccessionSeed = 1_000_000

func (p *simProcess) listReplaceableIncarnations() (incarnations []uint64) {
	for _, earlier := range p.host.processes {
		if earlier != p && !earlier.hasRebooted && !earlier.isUnregistered {
			incarnations = append(incarnations, earlier.incarnation)
		}
	}
	return incarnations
}

func (s *simulator) findPredecessor(p *simProcess, published *view.View) *simProcess {
	if worker := published.Workers.FindPredecessor(published.FindNode(p.host.node).ID); worker != nil {
		return s.checks.processes[worker.Incarnation]
	}
	for _, member := range published.Members {
		if member.Node == p.host.node && member.Successor != 0 {
			return s.checks.processes[member.Incarnation]
		}
	}
	return nil
}

// startReplay passes the clients of p's predecessor, if its first view has one, to p.
func (s *simulator) startReplay(p *simProcess, first *view.View) {
	if predecessor := s.findPredecessor(p, first); predecessor != nil {
		s.schedule(s.replayDuration, func() {
			s.step(p, func(m *Machine) {
				predecessor.isAdopted, predecessor.hasClients = true, false
				m.ReleasePredecessor()
			})
		})
	}
}

// checkSuccession checks what applied does to the predecessor of old, and reports whether old has become one itself.
func (c *invariantChecker) checkSuccession(old *replicated.Record, applied *replicated.State) (isReplaced bool) {
	current := applied.FindNode(old.Node)
	if old.HasPredecessor() && (current == nil || current.Predecessor != old.Predecessor) {
		p, successor := c.processes[old.Predecessor.Incarnation], c.processes[old.Incarnation]
		switch departed := applied.FindDeparture(old.Node, p.incarnation); {
		case departed != nil && departed.IsReplaced && p.isAdopted:
			p.isReleased = true
		case departed != nil && departed.Cause != "" && applied.FindMember(old.ID) == nil:
			p.isAcknowledged, p.isPostFenceDone = successor.isAcknowledged, successor.isPostFenceDone
			c.checkProgress(&replicated.Record{Member: old.Predecessor.Member}, nil, departed)
		default:
			c.failf("the predecessor on node %d has changed or left without a release or a fence: %+v", old.Node, departed)
		}
	}
	if current == nil || current.Predecessor.Incarnation != old.Incarnation {
		return false
	}
	if p := current.Predecessor; old.Stage != replicated.StageAlive || !p.IsDemoted() || p.Successor != current.ID {
		c.failf("%+v has become the predecessor %+v", *old, p)
	}
	return true
}

// restartDaemon leaves the clients running.
func (s *simulator) restartDaemon(host *simHost, downtime time.Duration) *simProcess {
	s.killProcess(host)
	s.runFor(downtime)
	return s.startProcess(host)
}

func (s *simulator) requireDeadNodes(expected ...uint32) {
	s.t.Helper()
	if actual := s.listDeadNodes(); !slices.Equal(actual, expected) {
		s.failf("dead nodes = %v, expected %v", actual, expected)
	}
}

func (s *simulator) requireEvents(observer *simProcess, firstIndex int, expected ...string) {
	s.t.Helper()
	var actual []string
	for _, event := range observer.events[firstIndex:] {
		p := s.checks.processes[event.Incarnation]
		actual = append(actual, fmt.Sprint(event.Type, " ", slices.Index(p.host.processes, p)))
	}
	if !slices.Equal(actual, expected) {
		s.failf("events and their daemons' indexes = %q, expected %q", actual, expected)
	}
}

func TestRestartedDaemonHasLeaseBeforeItsClientsLoseTheirs(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {2, 1}, {3, 3}, {7, 5}} {
		for _, downtime := range []time.Duration{0, 3 * time.Second} {
			runSeeds(t, simOptions{nodeCount: size[0], voterCount: size[1], allowsSuccession: true}, func(s *simulator) {
				for _, restarted := range append(slices.Collect(slices.Chunk(s.hosts, 1)), s.hosts) {
					shards, deadlines := s.listShardsOf(restarted[0]), map[*simHost]time.Duration{}
					demotionCount := s.checks.demotionCount
					for _, host := range restarted {
						deadlines[host] = host.process.leaseDeadline
						s.killProcess(host)
					}
					s.runFor(downtime)
					s.startStoppedHosts()
					s.waitUntilHealthy(5 * time.Second)
					for host, deadline := range deadlines {
						if late := s.readClock(host) - deadline; late >= 0 {
							s.failf("node %d, one of %d, served %v after its clients' lease", host.node, len(restarted), late)
						}
					}
					if inherited := s.listShardsOf(restarted[0]); !slices.Equal(inherited, shards) &&
						(s.checks.demotionCount == demotionCount || len(inherited) < len(s.checks.latest.Shards)/len(s.hosts)) {
						s.failf("the successor has the shards %v, expected %v or, after a demotion, its share", inherited, shards)
					}
					s.requireSameMembers(2 * time.Second)
				}
				s.requireDeadNodes()
			})
		}
	}
}

var successionOptions = simOptions{nodeCount: 5, voterCount: 3, allowsSuccession: true, hasPostFence: true}

func TestSuccessorNeitherDrainsNorTimesOutDuringReplay(t *testing.T) {
	runSeeds(t, successionOptions, func(s *simulator) {
		observer, predecessor := s.hosts[0].process, s.getLastHost().process
		eventCount := len(observer.events)
		s.replayDuration = 20 * time.Second
		successor := s.restartDaemon(predecessor.host, 0)
		s.runFor(time.Second)
		s.step(successor, (*Machine).Drain)
		s.requireUnbrokenLeases(18 * time.Second)
		if successor.view.FindNode(5).Draining || successor.isSuccessionRefused || s.findPredecessor(successor, observer.view) != predecessor {
			s.failf("members = %+v, expected a predecessor and a successor that does not drain", observer.view.Members)
		}
		s.waitUntilHealthy(2 * time.Second)
		s.requireEvents(observer, eventCount, "joined 1", "replaced 0")
		if predecessor.isPostFenceDone {
			s.failf("post_fence_command ran")
		}
	})
}

func TestFailureTimeoutOfARestartCountsFromTheExit(t *testing.T) {
	for _, size := range [][2]int{{2, 1}, {5, 3}} {
		runSeeds(t, simOptions{nodeCount: size[0], voterCount: size[1], allowsSuccession: true}, func(s *simulator) {
			for index := range 10 {
				s.runFor(time.Minute + time.Duration(index)*100*time.Millisecond)
				s.restartDaemon(s.hosts[index%len(s.hosts)], DefaultFailureTimeout)
				s.waitUntilHealthy(5 * time.Second)
				s.requireDeadNodes()
			}
		})
	}
}

func TestLeaseFenceOutlastsTheClientsWaitForARestart(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3, allowsSuccession: true, method: fence.MethodLease}, func(s *simulator) {
		s.replayDuration = time.Minute // The successor is then dead as soon as it exits.
		last := s.restartDaemon(s.getLastHost(), 0)
		s.runFor(10 * time.Second)
		s.killProcess(last.host)
		s.requireBetween("the removal", s.measureRemoval(last), DefaultFailureTimeout*9/8, 9*time.Second)
	})
}

func TestDaemonThatRestartsTooLateIsFenced(t *testing.T) {
	runSeeds(t, successionOptions, func(s *simulator) {
		s.failingAgents[5] = true
		late := s.restartDaemon(s.getLastHost(), DefaultFailureTimeout*9/8+100*time.Millisecond)
		s.requireDeadNodes(5)
		if s.runFor(time.Second); !late.isSuccessionRefused || late.view != nil {
			s.failf("the daemon has joined, or has not learned that it is no successor")
		}
	})
}

func TestDaemonOnCopiedDiskIsNoSuccessor(t *testing.T) {
	runSeeds(t, successionOptions, func(s *simulator) {
		s.getLastHost().maxProvenance = store.ProvenanceCopied
		if !s.restartDaemon(s.getLastHost(), 0).isSuccessionRefused {
			s.failf("the daemon does not know that it is no successor")
		}
		s.runFor(time.Second)
		s.requireDeadNodes(5)
	})
}

func TestCopiedDiskPermitsSuccessionAfterAJoin(t *testing.T) {
	runSeeds(t, successionOptions, func(s *simulator) {
		s.getLastHost().maxProvenance = store.ProvenanceCopied
		s.killProcess(s.getLastHost())
		s.runFor(time.Minute)
		s.startProcess(s.getLastHost())
		s.waitUntilHealthy(time.Minute)
		s.runFor(time.Minute)
		s.getLastHost().maxProvenance = store.ProvenanceCurrent
		if s.restartDaemon(s.getLastHost(), 0).isSuccessionRefused {
			s.failf("the disk still counts as a copy after a daemon has joined with it")
		}
	})
}

func TestCrashLoopEndsWithAFence(t *testing.T) {
	runSeeds(t, successionOptions, func(s *simulator) {
		for range maxQuickRestartCount {
			s.restartDaemon(s.getLastHost(), time.Second)
			s.waitUntilHealthy(200 * time.Millisecond)
		}
		s.requireDeadNodes()
		last := s.getLastHost().process
		s.killProcess(last.host)
		s.requireBetween("the removal", s.measureRemoval(last), 0, 500*time.Millisecond)
	})
}

func TestCrashDuringReplayFencesBothDaemons(t *testing.T) {
	for _, method := range []fence.Method{fence.MethodAgent, fence.MethodLease} {
		options := successionOptions
		options.method = method
		runSeeds(t, options, func(s *simulator) {
			observer := s.hosts[0].process
			eventCount := len(observer.events)
			s.replayDuration = time.Minute
			second := s.restartDaemon(s.getLastHost(), 0)
			s.runFor(time.Second)
			third := s.restartDaemon(s.getLastHost(), 0)
			s.waitUntil(time.Second, "the refusal of a second succession", func() bool { return third.isSuccessionRefused })
			s.exitProcess(third)
			s.measureRemoval(second)
			s.requireEvents(observer, eventCount, "joined 1", "fenced 0", "fenced 1")
		})
	}
}

func TestFenceRequestForPredecessorFencesItsNode(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * time.Millisecond, 5 * time.Millisecond, 8 * time.Millisecond, time.Second} {
		runSeeds(t, successionOptions, func(s *simulator) {
			operator, predecessor := s.findCoordinator().process, s.getLastHost().process
			s.replayDuration = time.Minute
			s.restartDaemon(predecessor.host, 0)
			s.runFor(delay)
			request := &Request{Kind: RequestFence, Node: 5, Incarnation: predecessor.incarnation}
			s.step(operator, func(m *Machine) { m.send(&Message{To: m.getPeer(), Request: request}) })
			s.waitUntil(time.Second, "the fence", func() bool { return predecessor.isReleased })
		})
	}
}

func TestSuccessionDoesNotWaitForAnotherNodesFence(t *testing.T) {
	runSeeds(t, successionOptions, func(s *simulator) {
		s.failingAgents[4] = true
		s.powerOff(s.hosts[3])
		for range 5 {
			s.runFor(2 * time.Second)
			predecessor := s.getLastHost().process
			s.restartDaemon(predecessor.host, 0)
			s.waitUntil(200*time.Millisecond, "the succession", func() bool { return predecessor.isAdopted && predecessor.isReleased })
		}
	})
}

func TestRandomFaultsWithSuccessions(t *testing.T) {
	injectRestart := func(f *faultInjector, host *simHost) {
		f.replayDuration = f.drawDuration(4*time.Second) >> (5 * f.random.IntN(2))
		f.killProcess(host)
		if f.runFor(f.drawDuration(7*time.Second) >> (5 * f.random.IntN(2))); host.process == nil {
			f.startProcess(host)
		}
	}
	var adoptedCount atomic.Int64
	t.Cleanup(func() {
		if t.Log(adoptedCount.Load(), "successions"); !t.Failed() && *seedCount >= 100 && adoptedCount.Load() == 0 {
			t.Error("no succession was completed")
		}
	})
	runEachSeed(t, nil, *seedCount/2, func(t *testing.T, seed uint64) {
		s := runRandomFaults(t, firstSuccessionSeed+seed, seed%4 == 0, injectRestart, injectRestart, injectRestart, injectRestart)
		for _, p := range s.checks.processes {
			if p.isAdopted {
				adoptedCount.Add(1)
			}
		}
	})
}
