package sim

import "github.com/lofthouse-pictures/loftlock/internal/cluster/view"

// renewalInterval is the time between two load reports of a node, each of which a summary answers.
const renewalInterval = failureTimeout / 6

// sumLoad returns the coordinator's summary. getReport returns false for a node that has not reported.
func (s *simulation) sumLoad(getReport func(*node) (view.LoadReport, bool)) (load view.ClusterLoad) {
	for _, member := range s.listServers() {
		if report, ok := getReport(member); ok {
			load.MemberCount++
			if !member.member.Draining {
				load.CapBytes += member.member.CapBytes
			}
			load.UsedBytes += report.CountEffectiveBytes()
			if load.MasteredBytes += report.MasteredBytes; member.member.Site != "" {
				load.RemoteMasteredBytes += report.MasteredBytes
			}
		}
	}
	return load
}

func (s *simulation) sumCurrentLoad() view.ClusterLoad {
	return s.sumLoad(func(member *node) (view.LoadReport, bool) { return member.engine.GetLoadReport(), true })
}

// exchangeLoadReports has each node whose renewal is due send its report, and gives it the sum of all nodes' last reports.
func (s *simulation) exchangeLoadReports() {
	for _, member := range s.nodes {
		if !s.isRunning(member) || s.now < member.renewalAt {
			continue
		}
		member.renewalAt = s.now + renewalInterval - s.drawDuration(renewalInterval/4)
		s.loadReports[member] = member.engine.GetLoadReport()
		s.enter(member)
		member.engine.SetClusterLoad(s.sumLoad(func(other *node) (view.LoadReport, bool) {
			report, ok := s.loadReports[other]
			return report, ok
		}))
		s.runEngine(member)
	}
}
