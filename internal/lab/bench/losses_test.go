package bench

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
)

func formatGroups(groups [][]int) string {
	var texts []string
	for _, nodes := range groups {
		texts = append(texts, formatNodeRanges(nodes))
	}
	return strings.Join(texts, " ")
}

func TestLoadProcessesShareTheFateOfTheirNodes(t *testing.T) {
	for scenario, expected := range map[workload.Scenario]string{
		workload.Studio:      "1-5 6-10 11-12",
		workload.RackLoss:    "1-5 6-9 10-12",
		workload.FleetLoss:   "1-5 6-8 9-12",
		workload.WorkerChurn: "1-5 6,9-12 7 8",
	} {
		options := makeOptions(scenario, 12)
		options.NodesPerProcess, options.Duration = 5, 3*time.Second
		if scenario == workload.WorkerChurn {
			options.WorkerCount = 6
		}
		requireNoError(t, options.normalize())
		r := newRunner(options)
		if scenario == workload.WorkerChurn {
			r.losses = []loss{{0, []int{7}}, {1, []int{8}}, {2, []int{7}}}
		}
		if groups := formatGroups(r.groupNodes([]int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})); groups != expected {
			t.Errorf("%s has load processes for %s, expected %s", scenario, groups, expected)
		}
	}
}

func TestRackLossIncludesWorkersOnlyOnRequest(t *testing.T) {
	for fraction, expected := range map[float64]string{0: "7-8", 0.5: "7-8,11-12"} {
		options := makeOptions(workload.RackLoss, 12)
		options.WorkerCount, options.LostFraction = 4, fraction
		requireNoError(t, options.normalize())
		if nodes := formatNodeRanges(options.planLosses()[0].nodes); nodes != expected {
			t.Errorf("the lost fraction %g makes nodes %s fail, expected %s", fraction, nodes, expected)
		}
	}
}

func TestHeavyMasterIsALossOnlyOnSeveralMachines(t *testing.T) {
	options := makeOptions(workload.HeavyMaster, 8)
	if losses := options.planLosses(); len(losses) != 0 {
		t.Errorf("one machine has the losses %v, expected none", losses)
	}
	options.Schedule = new(load.Schedule)
	if losses := options.planLosses(); len(losses) != 1 || formatNodeRanges(losses[0].nodes) != "8" {
		t.Errorf("several machines have the losses %v, expected that of node 8", losses)
	}
}

func TestChurnSparesTheServersAndTheFirstNodeOfEachHost(t *testing.T) {
	options := makeOptions(workload.WorkerChurn, 9)
	options.WorkerCount, options.Duration, options.Schedule = 6, 12*time.Second, new(load.Schedule)
	options.Cluster.Hosts = localcluster.Hosts{Servers: []string{"a"}, Workers: []string{"a", "b"}, Local: "a", FirstPort: 1, KeyFile: "key"}
	requireNoError(t, options.normalize())
	var nodes []int
	for index, planned := range options.planLosses() {
		if nodes = append(nodes, planned.nodes...); planned.offset != time.Duration(1+index)*churnInterval {
			t.Errorf("loss %d has the offset %v, expected one every %v", index, planned.offset, churnInterval)
		}
	}
	if len(nodes) != 5 || formatNodeRanges(nodes) != "4-6,8-9" {
		t.Errorf("the lost nodes are %v, expected 4-6,8-9", nodes)
	}
}

func TestParsePlannedFailure(t *testing.T) {
	for text, expected := range map[string]string{
		"96":                  "96 0s 0s",
		"1, 4-6@1800000000.5": "1,4-6 500000h0m0.5s 500000h0m0.5s",
		"2@10-12":             "2 10s 12s",
		"0":                   "no node or range",
		"6-4":                 "no node or range",
		"1-99999":             "no node or range",
		"1@noon":              "no time or range",
	} {
		record, err := ParsePlannedFailure(text)
		actual := fmt.Sprint(formatNodeRanges(record.EvictableNodes), " ", record.Start, " ", record.InjectionEnd)
		if err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("ParsePlannedFailure(%q) gives %q, expected %q", text, actual, expected)
		}
	}
}

func TestJoinPhasesNameTheLastNode(t *testing.T) {
	a := &analysis{Timeline: load.Timeline{TrafficStart: time.Minute}, result: &Result{Phases: make(map[string]PhaseResult)}}
	records := []joinRecord{{Node: 3, Start: 70 * time.Second, End: 72 * time.Second}}
	for node := 1; node <= 20; node++ {
		records = append(records, joinRecord{uint32(node), time.Duration(node) * time.Second, time.Duration(42-node) * time.Second})
	}
	a.summarizeJoins(records)
	join, rejoin := a.result.Phases[phaseJoin], a.result.Phases[phaseRejoin]
	if join != (PhaseResult{20, 0, 30, 38, 40, 1}) || rejoin != (PhaseResult{1, 0, 2, 2, 2, 3}) {
		t.Errorf("the join is %+v and the rejoin %+v, expected 30, 38 and 40 s on node 1, and 2 s on node 3", join, rejoin)
	}
}
