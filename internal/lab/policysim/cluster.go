package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/engine/link"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// stepTime is the latency of every peer message.
	stepTime     = time.Millisecond
	sampleTime   = 500 * time.Millisecond
	levelMastery = 1.25
)

// setup describes a cluster and its workload.
type setup struct {
	workload.Spec
	variant experiment.Variant
	// capBytes defaults to the studio's proportion.
	capBytes         int64
	allowsDelegation bool
	// rackCount, unless it is zero, puts the nodes into racks of consecutive numbers, and allows their demotion.
	rackCount int
}

// newSetup returns the studio's load per node, with resourcesPerNode held resources.
func newSetup(scenario workload.Scenario, names workload.Shape, nodeCount int, resourcesPerNode int64) setup {
	s := setup{Spec: workload.Spec{
		Scenario: scenario, Names: names, NodeCount: nodeCount, Seed: *firstSeed,
		ResourceCount: resourcesPerNode * int64(nodeCount), Rate: workload.RatePerNode * float64(nodeCount),
	}}
	if scenario == workload.StaleReports {
		s.variant.LoadReportDelay = time.Minute
	}
	return s
}

type frame struct {
	sender, receiver view.MemberID
	start, end       int
}

type cluster struct {
	setup
	view   *view.View
	nodes  []*node
	random *rand.Rand
	now    time.Duration
	// frames are in transit, and their bytes are in frameBytes.
	frames     []frame
	frameBytes []byte
	// migrationCounts holds the cluster's total at each sampleTime of the traffic.
	migrationCounts []int64
	trafficStart    time.Duration
	counts          trafficCounts
}

// startCluster returns a cluster that has run for long enough to start migrations.
func startCluster(s setup) *cluster {
	if s.capBytes == 0 {
		s.capBytes = max(1_500_000_000*s.ResourceCount/int64(s.NodeCount)/workload.ResourcesPerNode, 16<<20)
	}
	c := &cluster{setup: s, random: rand.New(rand.NewPCG(s.Seed, 0)), now: time.Second}
	c.view = &view.View{GroupDigits: resource.DefaultGroupDigits, Shards: make([]view.Shard, view.DefaultShardCount)}
	c.addNodes(s.NodeCount)
	c.runUntil(func() bool { return c.now > 3*time.Second })
	return c
}

func (c *cluster) close() {
	for _, n := range c.nodes {
		n.engine.Close()
	}
}

// addNodes commits a view with nodeCount more members. Only the workload's nodes have clients.
func (c *cluster) addNodes(nodeCount int) {
	next := *c.view
	next.Epoch, next.Members = next.Epoch+1, slices.Clone(next.Members)
	for range nodeCount {
		number := len(next.Members) + 1
		next.Members = append(next.Members, view.Member{
			ID: view.MemberID(number), Node: uint32(number), CapBytes: c.capBytes,
		})
		if c.rackCount > 0 {
			next.Members[number-1].Rack = fmt.Sprint("rack-", (number-1)*c.rackCount/c.NodeCount)
		}
	}
	if next.Shards = view.AssignShards(next.Shards, next.Members, nil, next.Epoch); c.rackCount > 0 {
		next.AssignBackups(c.view)
	}
	c.applyView(&next)
	for _, member := range next.Members[len(c.nodes):] {
		n := &node{cluster: c, id: member.ID, jobs: make(map[uint32]*job), shotUses: make(map[workload.File]*job)}
		n.hasSentPreamble = make(map[view.MemberID]bool)
		var err error
		config := engine.Config{
			Self: member.ID, CapBytes: member.CapBytes, Seed: c.Seed, FailureTimeout: time.Minute,
			Policy: placement.Options{Variant: c.variant}, AllowsDemotion: c.rackCount > 0,
		}
		n.engine, err = engine.New(config, c.view, n, c.now)
		if err == nil {
			n.session, err = n.engine.OpenSession(0, "")
		}
		if err != nil {
			log.Panic(err)
		}
		n.engine.SetLease(1000 * time.Hour)
		n.engine.SetServiceLease(1000 * time.Hour)
		if index := len(c.nodes); index < c.NodeCount {
			n.generator = workload.NewGenerator(workload.NewPopulation(c.Spec, index))
		}
		c.nodes = append(c.nodes, n)
	}
}

func (c *cluster) applyView(next *view.View) {
	c.view = next
	for _, n := range c.nodes {
		n.engine.ApplyView(next)
		n.runAt = 0
	}
}

// runUntil runs steps until isDone holds, for at most three virtual minutes.
func (c *cluster) runUntil(isDone func() bool) {
	for deadline := c.now + 3*time.Minute; !isDone(); c.runStep() {
		if c.now > deadline {
			log.Panicf("timeout with %d refusals", c.countRefusals())
		}
	}
}

func (c *cluster) runStep() {
	c.now += stepTime
	for _, n := range c.nodes {
		n.engine.SetTime(c.now)
	}
	for _, current := range c.frames {
		if int(current.receiver) > len(c.nodes) { // a silent node
			continue
		}
		receiver := c.nodes[current.receiver-1]
		if err := receiver.engine.Receive(current.sender, c.frameBytes[current.start:current.end]); err != nil {
			log.Panic(err)
		}
		receiver.runAt = 0
	}
	c.frames, c.frameBytes = c.frames[:0], c.frameBytes[:0]
	for index, n := range c.nodes {
		if (c.now/stepTime+time.Duration(37*index))%(time.Second/stepTime) == 0 {
			c.renewLease(n)
		}
		for n.runClient(); n.runAt <= c.now; {
			n.runAt = n.engine.Run()
			c.collectOutput(n)
		}
	}
	if c.trafficStart != 0 && (c.now-c.trafficStart)%sampleTime == 0 {
		c.migrationCounts = append(c.migrationCounts, c.countMigrations())
	}
}

func (c *cluster) collectOutput(sender *node) {
	const readLength = 16 << 10
	for _, receiver := range sender.engine.TakeReadyPeers() {
		firstByte, firstFrame := len(c.frameBytes), len(c.frames)
		for {
			start := len(c.frameBytes)
			c.frameBytes = slices.Grow(c.frameBytes, readLength)
			end := start + sender.engine.ReadOutput(receiver, c.frameBytes[start:start+readLength])
			if end == start {
				break
			}
			c.frames, c.frameBytes = append(c.frames, frame{sender.id, receiver, start, end}), c.frameBytes[:end]
		}
		if len(c.frames) > firstFrame && !sender.hasSentPreamble[receiver] {
			sender.hasSentPreamble[receiver] = true
			firstByte += link.PreambleLength
		}
		c.counts.addPackets(len(c.frames)-firstFrame, c.frameBytes[firstByte:])
	}
}

// renewLease exchanges a node's report for the coordinator's summary.
func (c *cluster) renewLease(renewing *node) {
	const sampleCount = 4
	renewing.report, renewing.reportedAt = renewing.engine.GetLoadReport(), c.now
	summary := view.ClusterLoad{MemberCount: len(c.nodes), CapBytes: c.capBytes * int64(len(c.nodes))}
	for _, n := range c.nodes {
		summary.UsedBytes += n.report.UsedBytes
		summary.MasteredBytes += n.report.MasteredBytes
		summary.MasterRate += n.report.MasterRate
	}
	for range sampleCount {
		if n := c.nodes[c.random.IntN(len(c.nodes))]; n != renewing {
			summary.Samples = append(summary.Samples, view.LoadSample{
				Member: n.id, Age: c.now - n.reportedAt, Report: n.report,
			})
		}
	}
	renewing.engine.SetClusterLoad(summary)
}

func (c *cluster) listClients() []*node { return c.nodes[:c.NodeCount] }

// preloadLocks takes the held locks, as fast as the benchmark's pipelines do.
func (c *cluster) preloadLocks() { c.preloadNodes(c.listClients()) }

func (c *cluster) preloadNodes(nodes []*node) {
	for _, n := range nodes {
		n.preload = slices.Clone(n.generator.Held)
	}
	c.runUntil(func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return len(n.preload)+len(n.jobs) > 0 })
	})
}

// skewSharedGroups has the first userCount nodes take their locks before the others, so that they master the groups
// that all nodes share. The policy is paused until the traffic has made those groups busy.
func (c *cluster) skewSharedGroups(userCount int) {
	c.setPolicyPaused(true)
	c.preloadNodes(c.listClients()[:userCount])
	c.preloadNodes(c.listClients()[userCount:])
	c.startTraffic()
	c.runFor(3 * time.Second)
	c.setPolicyPaused(false)
}

// listGroupNames returns one name of each group of files.
func (c *cluster) listGroupNames(files workload.Range) (names [][]byte) {
	var key, previousKey []byte
	for offset := range workload.File(files.Count) {
		name := c.Names.AppendName(nil, files.First+offset)
		if key, _ = resource.AppendGroupKey(key[:0], nil, name, c.view.GroupDigits); !slices.Equal(key, previousKey) {
			names, key, previousKey = append(names, name), previousKey, key
		}
	}
	return names
}

// applyPlacements moves the scenario's groups to their masters, and pins none.
func (c *cluster) applyPlacements() {
	c.setPolicyPaused(true)
	pendingCount := 0
	for _, n := range c.listClients() {
		for _, placed := range n.generator.Placements {
			for _, name := range c.listGroupNames(placed.Range) {
				c.runUntil(func() bool { return pendingCount < 256 })
				pendingCount, n.runAt = pendingCount+1, 0
				// A group that was not moved only lowers the skew, which the tests check.
				n.engine.Remaster(wire.RemasterMove, nil, name, uint32(placed.Node+1), func(error) { pendingCount-- })
			}
		}
	}
	c.runUntil(func() bool { return pendingCount == 0 })
	c.setPolicyPaused(false)
}

func (c *cluster) setPolicyPaused(isPaused bool) {
	for _, n := range c.nodes {
		n.engine.SetPolicyPaused(isPaused)
	}
}

func (c *cluster) startTraffic() {
	c.trafficStart, c.migrationCounts = c.now, []int64{c.countMigrations()}
	for _, n := range c.listClients() {
		n.nextTaskAt = c.now + n.generator.GenerateInterval()
	}
}

func (c *cluster) runFor(duration time.Duration) {
	end := c.now + duration
	c.runUntil(func() bool { return c.now >= end })
}

// measureTimeUntil returns how long it takes until isDone holds at a sampleTime.
func (c *cluster) measureTimeUntil(isDone func() bool) time.Duration {
	start := c.now
	c.runUntil(func() bool { return (c.now-start)%sampleTime == 0 && isDone() })
	return c.now - start
}

func (c *cluster) countMigrations() (count int64) {
	for _, n := range c.nodes {
		count += n.engine.GetLoadReport().MigrationCount
	}
	return count
}

func (c *cluster) countRefusals() (count int) {
	for _, n := range c.nodes {
		count += n.refusedCount
	}
	return count
}

// getMigrationRates returns the cluster's highest migrations per second over 10 s, and those of the last 10 s.
func (c *cluster) getMigrationRates() (highest, last float64) {
	const windowSeconds = 10
	for index, count := range c.migrationCounts {
		last = float64(count-c.migrationCounts[max(index-int(windowSeconds*time.Second/sampleTime), 0)]) / windowSeconds
		highest = max(highest, last)
	}
	return highest, last
}

// listMastery returns each node's mastered bytes over the mean.
func (c *cluster) listMastery() (ratios []float64) {
	var totalBytes float64
	for _, n := range c.nodes {
		ratios = append(ratios, float64(n.engine.GetLoadReport().MasteredBytes))
		totalBytes += ratios[len(ratios)-1]
	}
	for index := range ratios {
		ratios[index] *= float64(len(ratios)) / totalBytes
	}
	return ratios
}

func (c *cluster) getHighestMastery() float64 { return slices.Max(c.listMastery()) }
