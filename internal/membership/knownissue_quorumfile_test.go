package membership

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/membership/quorumfile"
)

var errQuorumStorage = errors.New("the storage refuses the access")

// failQuorumAccesses fails the writes of nodes to the quorum file, and their reads too if includesReads is set.
func (s *simulator) failQuorumAccesses(includesReads bool, nodes ...uint32) {
	s.quorumFile.interceptAccess = func(node uint32, isWrite bool) error {
		if slices.Contains(nodes, node) && (isWrite || includesReads) {
			return errQuorumStorage
		}
		return nil
	}
}

// The first successor's admission commits after its exit, and a member with a predecessor can have no successor.
func TestTwoRestartsBesideFailingQuorumFileFenceNobody(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, `dead nodes = \[4[ \]]`)
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3, hasQuorumFile: true, allowsSuccession: true}, func(s *simulator) {
		s.quorumFile.repairTime = s.now + 20*time.Second
		s.restartWithClients(s.getLastHost())
		s.runFor(12 * time.Second)
		s.restartWithClients(s.getLastHost())
		s.runFor(time.Minute)
		s.requireDeadNodes()
	})
}

// A write error of the shared file counts as a disk fault of each voter.
func TestDeadNodeIsFencedBesideReadOnlyQuorumFile(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the release of the locks")
	runSeeds(t, simOptions{nodeCount: 4, voterCount: 3, hasQuorumFile: true}, func(s *simulator) {
		dead := s.getLastHost().process
		s.failQuorumAccesses(false, 1, 2, 3)
		s.powerOff(dead.host)
		s.requireReleaseInTime(dead)
	})
}

// A voter's write is durable after both the disk and the quorum file have it, so minWriteDuration stands for either.
func TestCoordinatorIsReplacedInTimeWithSlowQuorumFile(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the release of the locks")
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3, hasQuorumFile: true}, func(s *simulator) {
		dead := s.findCoordinator().process
		s.minWriteDuration = 3 * time.Second
		s.powerOff(dead.host)
		s.requireReleaseInTime(dead)
	})
}

// The file is sparse, so on a full file system only the nodes without a record fail. Each gets a vote before its first write.
func TestDrainBesideFullQuorumStorageKeepsFaultTolerance(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, ": a lease")
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3, hasQuorumFile: true}, func(s *simulator) {
		s.failQuorumAccesses(false, 4, 5)
		s.step(s.hosts[0].process, (*Machine).Leave)
		s.runFor(promisedResumptionLimit)
		s.powerOff(s.hosts[1])
		s.requireLeaseInTime(s.hosts[2])
	})
}

// A retired voter forgets its read error, so the lowest numbers are appointed in turn.
func TestVotePassesToServerThatReachesQuorumFile(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, ": a lease")
	runSeeds(t, simOptions{nodeCount: 7, voterCount: 3, hasQuorumFile: true}, func(s *simulator) {
		s.failQuorumAccesses(true, 4, 5)
		s.powerOff(s.hosts[0])
		s.runFor(time.Minute)
		s.powerOff(s.hosts[1])
		s.requireLeaseInTime(s.hosts[2])
	})
}

// The storage runs the killed daemon's last write between its successor's read and first write.
func TestVoterOutlastsLateWriteToQuorumFile(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, ": a lease")
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 3, hasQuorumFile: true, allowsSuccession: true}, func(s *simulator) {
		restarted, file := s.hosts[0], &s.quorumFile
		s.powerOff(s.hosts[2])
		s.killProcess(restarted)
		late := file.records[restarted.node]
		previous := late
		previous.Mark = restarted.disk.state.Load().QuorumMarks.Confirmed
		file.records[restarted.node] = previous
		file.interceptAccess = func(node uint32, isWrite bool) error {
			if node == restarted.node && isWrite {
				file.records[node], file.interceptAccess = late, nil
			}
			return nil
		}
		s.startProcess(restarted)
		s.requireLeaseInTime(s.hosts[1])
	})
}

// formatStatuses returns what the coordinator and host report.
func (s *simulator) formatStatuses(host *simHost) string {
	return fmt.Sprintf("%+v %+v", s.findCoordinator().process.machine.GetStatus(), host.process.machine.GetStatus())
}

func TestStatusNamesQuorumFileErrorOfOneVoter(t *testing.T) {
	t.Parallel()
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 3, hasQuorumFile: true, allowsSuccession: true}, func(s *simulator) {
		s.failQuorumAccesses(true, 1)
		s.restartWithClients(s.hosts[0])
		s.runFor(promisedResumptionLimit)
		if !strings.Contains(s.formatStatuses(s.hosts[0]), errQuorumStorage.Error()) {
			s.failf("no status has the error %q", errQuorumStorage)
		}
	})
}

func TestStatusReportsQuorumFileThatIsNotShared(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "no status mentions quorum_file")
	s := newSimulator(t, simOptions{nodeCount: 3, voterCount: 3, hasQuorumFile: true})
	localFiles := map[uint32]map[uint32]quorumfile.Record{1: {}, 2: {}, 3: {}}
	s.quorumFile.interceptAccess = func(node uint32, _ bool) error {
		s.quorumFile.records = localFiles[node]
		return nil
	}
	s.startStoppedHosts()
	s.waitUntilHealthy(promisedResumptionLimit)
	s.runFor(time.Minute)
	if !strings.Contains(s.formatStatuses(s.hosts[0]), "quorum_file") {
		s.failf("no status mentions quorum_file, although each voter has a separate one")
	}
}
