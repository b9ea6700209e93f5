package workload

import (
	"fmt"
	"slices"
	"strings"
)

// Scenario selects the held locks and the traffic.
type Scenario string

// The scenarios. The package comment describes them.
const (
	Studio        Scenario = "studio"
	Footprint     Scenario = "footprint"
	HeavyMaster   Scenario = "heavy-master"
	StaleReports  Scenario = "stale-reports"
	MigrationRace Scenario = "migration-race"
	Overload      Scenario = "overload"
	JobLaunch     Scenario = "job-launch"
	Stalls        Scenario = "stalls"
	SharedTree    Scenario = "shared-tree"
	ShortScans    Scenario = "short-scans"
	Handoff       Scenario = "handoff"
	OwnFiles      Scenario = "own-files"
	RackLoss      Scenario = "rack-loss"
	FleetLoss     Scenario = "fleet-loss"
	WorkerChurn   Scenario = "worker-churn"
	WideJob       Scenario = "wide-job"
)

// Scenarios lists all scenarios.
var Scenarios = []Scenario{
	Studio, Footprint, HeavyMaster, StaleReports, MigrationRace, Overload, JobLaunch, Stalls,
	SharedTree, ShortScans, Handoff, OwnFiles, RackLoss, FleetLoss, WorkerChurn, WideJob,
}

const (
	// ResourcesPerNode is a node's share of the studio's resources.
	ResourcesPerNode = 60_000_000 / 96
	// RatePerNode is a node's share of the studio's operations per second.
	RatePerNode = 250_000.0 / 96

	maxNodeCount        = 4096
	minResourcesPerNode = 300
	maxResourceCount    = 2_000_000_000
	// minFailureNodeCount keeps the last node, which fails, from being a voter.
	minFailureNodeCount = 4
)

// Spec determines a workload. Nodes are identified by their index, from zero.
type Spec struct {
	Scenario      Scenario `json:"scenario"`
	Names         Shape    `json:"names"`
	NodeCount     int      `json:"nodes"`
	ResourceCount int64    `json:"resources"`
	// Rate is the cluster's operations per second.
	Rate float64 `json:"rate"`
	Seed uint64  `json:"seed"`
	// LocksAncestors adds a lookup in each ancestor directory to each task.
	LocksAncestors bool `json:"lock_ancestors,omitempty"`
}

// ParseChoice returns the entry of choices that equals text in any letter case.
// noun names the value in the error.
func ParseChoice[T ~string](noun, text string, choices []T) (T, error) {
	choice := T(strings.ToLower(strings.TrimSpace(text)))
	if !slices.Contains(choices, choice) {
		return "", fmt.Errorf("unknown %s %q: expected one of %v", noun, text, choices)
	}
	return choice, nil
}

// Normalize checks the values and brings the keywords into lower case.
func (s *Spec) Normalize() (err error) {
	if s.Scenario, err = ParseChoice("scenario", string(s.Scenario), Scenarios); err != nil {
		return err
	}
	if s.Names, err = ParseChoice("name shape", string(s.Names), Shapes); err != nil {
		return err
	}
	minResourceCount := minResourcesPerNode * int64(s.NodeCount)
	switch {
	case s.NodeCount < 1 || s.NodeCount > maxNodeCount:
		return fmt.Errorf("the node count is %d: expected 1 to %d", s.NodeCount, maxNodeCount)
	case (s.Scenario == HeavyMaster || s.Scenario == Stalls) && s.NodeCount < minFailureNodeCount:
		return fmt.Errorf("the node count is %d: %s needs at least %d", s.NodeCount, s.Scenario, minFailureNodeCount)
	case s.ResourceCount < minResourceCount || s.ResourceCount > maxResourceCount:
		return fmt.Errorf("the resource count is %d: expected %d to %d for %d nodes",
			s.ResourceCount, minResourceCount, maxResourceCount, s.NodeCount)
	case !(s.Rate == 0 || s.Rate >= 1 && s.Rate <= 1e9):
		return fmt.Errorf("the rate is %g: expected 1 to 1e9 operations a second, or 0 to saturate", s.Rate)
	}
	return nil
}

// GetHeavyNode returns the index of the heavy master. Nodes 0 and 1 are the main users of its groups.
func (s *Spec) GetHeavyNode() int { return s.NodeCount - 1 }

// HasLosses reports whether the scenario loses a rack or workers.
func (s *Spec) HasLosses() bool {
	return s.Scenario == RackLoss || s.Scenario == FleetLoss || s.Scenario == WorkerChurn
}

// HasPlacements reports whether the scenario chooses the masters of some groups.
func (s *Spec) HasPlacements() bool { return s.Scenario == Footprint || s.Scenario == HeavyMaster }
