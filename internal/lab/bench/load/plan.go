// Package load is the benchmark's load process. It runs some nodes' parts of a
// workload through the public client, and writes what happened to a directory.
// It computes no statistics, so nothing is lost when a fence kills it.
package load

import (
	"time"

	loftlock "github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
)

// The suffixes of a load process's files, besides those of its history.
const (
	// TimelineSuffix ends a log with one Timeline.
	TimelineSuffix = ".timeline"
	// SampleSuffix ends a log of Sample values.
	SampleSuffix = ".samples"
	// EchoSuffix ends a session file of echo messages.
	EchoSuffix = ".echo"
)

// Plan is what all load processes of a run have in common.
type Plan struct {
	workload.Spec
	// The traffic runs for Warmup, and is then measured for Duration.
	Warmup   time.Duration `json:"warmup_ns"`
	Duration time.Duration `json:"duration_ns"`
	// EchoDuration is the time for which the echo floor is measured.
	EchoDuration time.Duration `json:"echo_duration_ns"`
	// WorkerCount and RackCount are those of localcluster.Topology.
	WorkerCount int `json:"workers,omitempty"`
	RackCount   int `json:"racks,omitempty"`
	// Depth is each node's number of concurrent tasks if Rate is zero.
	Depth int `json:"pipeline_depth"`
	// AllowsDelegation adds the AllowDelegation option to every lock request.
	AllowsDelegation bool `json:"allow_delegation"`
	// GroupDigits is the cluster's number of removed digits.
	GroupDigits int `json:"group_digits"`
	// UnpinsHeavyMaster lets the policy level the heavy master once the measurement starts.
	UnpinsHeavyMaster bool `json:"unpins_heavy_master,omitempty"`
	// ClockUncertainty and FenceStopsClients are those of history.Session. A
	// positive uncertainty selects the wall clock.
	ClockUncertainty  time.Duration `json:"clock_uncertainty_ns"`
	FenceStopsClients bool          `json:"fence_stops_clients"`
}

// The stages of the overload scenario start at these fractions of Plan.Duration.
// Before them, the first node alone scans.
const (
	// OverloadFillStart is when all nodes start to scan.
	OverloadFillStart = 0.2
	// OverloadHandoverStart is when the nodes that will die release their scans, so that they fill with
	// the survivors' groups. Otherwise each death would free as much memory as it takes away.
	OverloadHandoverStart = 0.35
	// OverloadFailureStart is when the first node dies.
	OverloadFailureStart = 0.6
	// OverloadReleaseStart is when the survivors release their scans.
	OverloadReleaseStart = 0.8
)

// GetOverloadSurvivorCount returns the number of nodes, the lowest, that survive the overload scenario.
func (p *Plan) GetOverloadSurvivorCount() int { return p.NodeCount/2 + 1 }

// IsWorker reports whether the node with index is meant to be a worker. Daemons without roles make it a server.
func (p *Plan) IsWorker(index int) bool { return index >= p.NodeCount-p.WorkerCount }

// GetSampleInterval returns the time between two samples of a node, which bounds the samples of a large cluster.
func (p *Plan) GetSampleInterval() time.Duration {
	const minInterval, nodesPerStep = 500 * time.Millisecond, 256
	return minInterval * time.Duration(1+(p.NodeCount-1)/nodesPerStep)
}

// Timeline places a Plan on the history's clock.
type Timeline struct {
	Plan
	TrafficStart time.Duration `json:"traffic_start_ns"`
}

// GetTime returns the time at which fraction of the measurement has passed.
func (t *Timeline) GetTime(fraction float64) time.Duration {
	return t.TrafficStart + t.Warmup + time.Duration(fraction*float64(t.Duration))
}

// Assignment names one node that a load process drives.
type Assignment struct {
	// Index selects the node's part of the workload. If it is negative, it is
	// the position of the connected node among the members.
	Index      int
	SocketPath string
}

// Options configures one load process.
type Options struct {
	Plan
	Nodes []Assignment
	// Schedule, if set, replaces the commands of a parent.
	Schedule *Schedule
	// Directory receives the files.
	Directory string
	// ClockServer, if set, is the UDP address of ServeClock.
	ClockServer string
}

// Phase is one step of a run. All load processes finish a phase before any starts the next.
type Phase string

// The phases, in order.
const (
	Preload Phase = "preload" // take the held locks
	Place   Phase = "place"   // move the groups that the scenario places
	Traffic Phase = "traffic" // run the traffic, and wait for its answers
	Audit   Phase = "audit"   // test that the other nodes' held locks are in force
	// StartEcho starts the echo daemon, and Echo measures it.
	StartEcho Phase = "start-echo"
	Echo      Phase = "echo"
)

// Command starts a phase.
type Command struct {
	Phase Phase
	// Start is the common start of the Traffic or Echo phase.
	Start time.Duration
	// EchoDaemon is for the StartEcho phase.
	EchoDaemon EchoDaemon
}

// Mark labels a Sample that was taken at a step of the run.
type Mark string

// The marks.
const (
	MarkIdle  Mark = "idle"  // before any lock
	MarkStart Mark = "start" // the measurement starts
	MarkEnd   Mark = "end"   // the measurement ends
	MarkFinal Mark = "final" // the load process ends
	MarkEcho  Mark = "echo"  // carries only EchoCores
)

// Sample is the status of a load process's node at one time.
type Sample struct {
	Time time.Duration `json:"time_ns"`
	Mark Mark          `json:"mark,omitempty"`
	loftlock.NodeStatus
	// LoadCPUSeconds is the node's equal share of the load process's own CPU time.
	LoadCPUSeconds float64 `json:"load_cpu_seconds"`
	// EchoCores is the echo daemon's CPU time per second.
	EchoCores float64 `json:"echo_cores,omitempty"`
}

func (p *Plan) makeClock() history.Clock {
	if p.ClockUncertainty > 0 {
		return history.NewWallClock()
	}
	return history.Clock{}
}
