package membership

import (
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// A cluster of two servers has no table of backups. Without PreviousEpoch, the new owner of a shard asks no server
// for its entries, and needs the report of every worker, also of a silent one.
func TestThirdServerGetsSourceOfItsShards(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "has no source")
	const serverCount = 3
	s := newSimulator(t, simOptions{nodeCount: serverCount, voterCount: 1})
	for _, host := range s.hosts {
		s.startProcess(host)
		s.waitUntilHealthy(promisedResumptionLimit)
		s.runFor(promisedResumptionLimit)
	}
	indexes := s.listShardsOf(s.getLastHost())
	if len(indexes) == 0 {
		s.failf("the last server owns no shard")
	}
	for _, index := range indexes {
		if backup := s.getLastHost().process.view.GetBackup(index); backup.PreviousEpoch == 0 {
			s.failf("shard %d has no source: its backup is %+v, expected a PreviousEpoch", index, backup)
		}
	}
}

// A start from copied disks raises the epoch to its limit, and a demotion needs reservedEpochCount spare ones.
func TestSilentNodeIsDemotedSoonAfterFirstStart(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the demotion of the silent node")
	s := newSimulator(t, demotionOptions)
	for _, host := range s.hosts {
		host.maxProvenance = store.ProvenanceCopied
	}
	s.startStoppedHosts()
	s.waitUntilHealthy(promisedResumptionLimit)
	s.keepActive(s.hosts...)
	s.runFor(10 * time.Second)
	s.stallHost(s.getLastHost(), 4*time.Second)
	s.waitUntil(3*time.Second, "the demotion of the silent node", func() bool { return s.isDemoted(s.getLastHost()) })
}

// A server whose number is above smallClusterSize asks one seed at a time.
func TestRetiredSeedsDelayNoServerWithHighNumber(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the join of the last server")
	runSeeds(t, simOptions{nodeCount: smallClusterSize + 1, voterCount: 3}, func(s *simulator) {
		joiner := s.getLastHost()
		s.powerOff(joiner)
		s.waitUntilHealthy(promisedResumptionLimit)
		s.retiredSeedCount = 12
		p := s.startProcess(joiner)
		s.waitUntil(DefaultFailureTimeout, "the join of the last server", func() bool { return s.hasLease(p) })
	})
}
