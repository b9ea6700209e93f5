package membership

import (
	"slices"
	"testing"
	"time"
)

// maxRemovalTime runs from the first report. Of the 30 s until service resumes,
// the 9 s before that report and 1 s of recovery leave 5 s to spare.
const maxRemovalTime = 15 * time.Second

// reportPairs has the first of each two hosts report the second.
func (s *simulator) reportPairs(hosts []*simHost) {
	for pair := range slices.Chunk(hosts, 2) {
		s.reportUnreachable(pair[0], pair[1])
	}
}

func withdrawReports(hosts []*simHost) {
	for _, host := range hosts {
		if host.process != nil {
			host.process.report.Unreachable = nil
		}
	}
}

// breakLinks has reporters report host, and returns its process.
func (s *simulator) breakLinks(host *simHost, reporters []*simHost) *simProcess {
	for _, reporter := range reporters {
		s.reportUnreachable(reporter, host)
	}
	return host.process
}

// repeatAction calls action now and after each interval, for duration.
func (s *simulator) repeatAction(interval, duration time.Duration, action func()) {
	for delay := time.Duration(0); delay < duration; delay += interval {
		s.schedule(delay, action)
	}
}

func TestMemberWithBrokenLinksIsRemovedInTimeDespiteOtherDelays(t *testing.T) {
	t.Parallel()
	for name, startDelays := range map[string]func(s *simulator){
		"LateMembers": func(s *simulator) {
			s.repeatAction(5*time.Second, time.Minute, func() {
				for _, host := range s.hosts[100:110] {
					s.pauseProcess(host, 3500*time.Millisecond)
				}
			})
		},
		"StalledCoordinator": func(s *simulator) {
			coordinator := s.findCoordinator()
			s.repeatAction(5*time.Second, time.Minute, func() { s.pauseProcess(coordinator, 1050*time.Millisecond) })
		},
		"BriefReportsOfOtherLinks": func(s *simulator) {
			groups := [][]*simHost{s.hosts[40:70], s.hosts[70:100]}
			s.repeatAction(2*time.Second, time.Minute, func() {
				slices.Reverse(groups)
				withdrawReports(groups[0])
				s.reportPairs(groups[1])
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startLargeSimulator(t)
			startDelays(s)
			s.runFor(6*time.Second + s.drawDuration(5*time.Second))
			broken := s.breakLinks(s.getLastHost(), s.hosts[10:30])
			// A paused member gets the view only when it resumes, so the commit counts. One stall may precede it.
			s.waitUntil(maxRemovalTime+time.Second, "the removal", func() bool { return !s.isMember(broken) })
			s.requireDepartureCount(1)
		})
	}
}

func TestSeveralMembersWithBrokenLinksAreRemovedInTime(t *testing.T) {
	s := startLargeSimulator(t)
	startTime := s.now
	var broken []*simProcess
	for index, host := range s.hosts[100:103] {
		broken = append(broken, s.breakLinks(host, s.hosts[10+5*index:][:10]))
	}
	for _, p := range broken {
		s.measureRemoval(p)
	}
	s.requireBetween("the removals", s.now-startTime, 12*time.Second, maxRemovalTime)
	s.requireDepartureCount(len(broken))
}

func TestLastOfManySlowLinksEvictsNobody(t *testing.T) {
	s := startLargeSimulator(t)
	slow := s.hosts[10:50]
	s.reportPairs(slow)
	s.runFor(5 * time.Second)
	for pair := range slices.Chunk(slow, 2) {
		s.runFor(500 * time.Millisecond)
		withdrawReports(pair)
	}
	s.requireSameView(10 * time.Second)
	s.requireDepartureCount(0)
}

func TestSlowLinksEvictNobodyWhileManyMembersAreSuspended(t *testing.T) {
	s := startLargeSimulator(t)
	startTime := s.now
	s.holdMessage = func(message *Message) bool { // Four groups in turn get no grant for 8 s.
		index := slices.Index(s.hosts[80:120], s.findHost(message.To.Address))
		elapsed := s.now - startTime - time.Duration(index/10)*3*time.Second
		return index >= 0 && elapsed >= 0 && elapsed < 8*time.Second
	}
	s.runFor(7 * time.Second)
	s.breakLinks(s.getLastHost(), s.hosts[10:30])
	s.runFor(12 * time.Second)
	withdrawReports(s.hosts[10:30])
	s.runFor(20 * time.Second)
	s.requireDepartureCount(0)
}

func TestLaterReportsSelectTheFaultyEndOfALink(t *testing.T) {
	s := startLargeSimulator(t)
	s.reportPairs(s.hosts[10:12]) // With a second fault, the delay is long enough for later reports.
	broken := s.breakLinks(s.hosts[20], s.hosts[30:31])
	s.runFor(4 * time.Second)
	s.breakLinks(broken.host, s.hosts[31:35])
	s.requireBetween("the removal", 4*time.Second+s.measureRemoval(broken), 12*time.Second, maxRemovalTime)
	s.runFor(10 * time.Second)
	s.requireDepartureCount(2)
}

func TestReportAboutPausedPeerEvictsNobody(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 5, voterCount: 3}, func(s *simulator) {
		s.runFor(6 * time.Second)
		reporter, paused := s.hosts[4], s.hosts[3]
		s.pauseProcess(paused, 4*time.Second)
		s.schedule(2*time.Second, func() { s.reportUnreachable(reporter, paused) })
		s.schedule(7*time.Second, func() { withdrawReports([]*simHost{reporter}) })
		s.requireSameMembers(30 * time.Second)
	})
}

func TestBrokenLinksRemoveOnlyTheirCommonEnds(t *testing.T) {
	const voterCount = 3
	for _, test := range []struct {
		links         [][2]int // indexes of the nodes that are no voters
		expectedCount int
	}{
		{[][2]int{{0, 1}}, 1},
		{[][2]int{{0, 1}, {0, 2}, {0, 3}}, 1},
		{[][2]int{{0, 2}, {0, 3}, {0, 4}, {1, 2}, {1, 3}, {1, 4}}, 2},
	} {
		runSeeds(t, simOptions{nodeCount: 16, voterCount: voterCount}, func(s *simulator) {
			s.runFor(6 * time.Second)
			for _, link := range test.links {
				first, second := s.hosts[voterCount+link[0]], s.hosts[voterCount+link[1]]
				s.cuts[[2]uint32{first.node, second.node}], s.cuts[[2]uint32{second.node, first.node}] = true, true
				s.reportPairs([]*simHost{first, second, second, first})
			}
			s.runFor(time.Minute)
			s.requireDepartureCount(test.expectedCount)
		})
	}
}
