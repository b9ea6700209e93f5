package bench

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	loftlock "github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

const (
	// joinName is the FaultRecord.Name of a join, whose End is when the node served.
	joinName = "join"
	// joinStart is the fraction of the measurement after which the node joins.
	joinStart = 0.25
	// joinedMastery is the lowest mastery over the mean that counts as a node's share.
	joinedMastery = 0.9
	// The new node is sampled at the first interval until its shards are complete, and then at the second.
	shardSampleInterval   = 20 * time.Millisecond
	masterySampleInterval = 250 * time.Millisecond
	// minJoinWindow keeps the percentiles of a short join from resting on a few requests.
	minJoinWindow = time.Second
)

// JoinResult holds the seconds from the start of a new node's daemon, or -1 for what did not happen.
type JoinResult struct {
	// ShardSeconds ends when the node serves its directory shards, and MasterySeconds when it masters its share.
	ShardSeconds   float64 `json:"shard_seconds"`
	MasterySeconds float64 `json:"mastery_seconds"`
}

// join holds the times of a JoinResult, which are forever for what did not happen.
type join struct{ startTime, shardTime, masteryTime time.Duration }

func hasCompleteShards(status *loftlock.NodeStatus) bool {
	return status.Engine.DirectoryEntries > 0 && status.Engine.RecoveringCount == 0
}

// joinSpareNode starts the node that has no load process, and samples it until the measurement ends.
func (r *runner) joinSpareNode(ctx context.Context) (err error) {
	if err := r.sleepUntil(ctx, r.timeline.GetTime(joinStart)); err != nil {
		return err
	}
	node, record := r.NodeCount+1, FaultRecord{Name: joinName, Start: boottime.Now()}
	r.Report("Node %d joins", node)
	startContext, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	if err := r.cluster.RestartNode(startContext, node); err != nil {
		return err
	}
	record.End = boottime.Now()
	r.faultLog.Append(record)
	client, err := loftlock.Dial(ctx, r.cluster.GetSocketPath(node))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, client.Close()) }()
	samples, err := history.OpenLog[load.Sample](filepath.Join(r.Directory, joinName+load.SampleSuffix))
	if err != nil {
		return err
	}
	return errors.Join(r.sampleSpareNode(ctx, client, samples), samples.Close())
}

func (r *runner) sampleSpareNode(
	ctx context.Context, client *loftlock.Client, samples *history.Log[load.Sample],
) error {
	for interval := shardSampleInterval; boottime.Now() < r.timeline.GetTime(1); {
		status, err := client.GetNodeStatus(ctx)
		if err != nil {
			return err
		}
		if samples.Append(load.Sample{Time: boottime.Now(), NodeStatus: status}); status.Engine != nil &&
			hasCompleteShards(&status) {
			interval = masterySampleInterval
		}
		if err := load.Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return nil
}

// summarizeJoin finds the times of the run's join, if it has one.
func (a *analysis) summarizeJoin(all incarnations) {
	if len(a.faults) == 0 || a.faults[0].Name != joinName {
		return
	}
	a.join = &join{startTime: a.faults[0].Start, shardTime: forever, masteryTime: forever}
	for _, current := range all {
		for index := 0; int(current[0].Node) > a.NodeCount && index < len(current); index++ {
			sample := current[index]
			if hasCompleteShards(&sample.NodeStatus) {
				a.join.shardTime = min(a.join.shardTime, sample.Time)
			}
			if getMasteredFraction(sample) >= joinedMastery*getMasteredFraction(a.listCurrent(all, sample.Time)...) {
				a.join.masteryTime = min(a.join.masteryTime, sample.Time)
			}
		}
	}
	getSeconds := func(end time.Duration) float64 {
		if end == forever {
			return -1
		}
		return (end - a.join.startTime).Seconds()
	}
	a.result.Join = &JoinResult{getSeconds(a.join.shardTime), getSeconds(a.join.masteryTime)}
}

// classify returns the latency class of a request that was scheduled at the given time.
func (j *join) classify(scheduled time.Duration) string {
	switch {
	case scheduled < j.startTime:
		return "before_join"
	case scheduled <= max(j.shardTime, j.startTime+minJoinWindow):
		return "during_join"
	case scheduled <= j.masteryTime:
		return "during_leveling"
	}
	return "after_join"
}
