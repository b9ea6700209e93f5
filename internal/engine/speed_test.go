package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const speedNamePrefix = "/mnt/studio/projects/feature/sequences/sq0420/shots/sh0170/lighting/renders/v012/beauty_main/sq0420_sh0170_lighting_beauty"

// speedCluster is a set of engines that exchange bytes by memory copies. Each has one session, with ID 1.
type speedCluster struct {
	view    *view.View
	engines []*Engine
	handles []uint32
	buffer  []byte
	// packetCount is the number of transfers from one engine to another.
	packetCount int
	// busyTimes holds each engine's time in Run and Receive, if it is not nil.
	busyTimes []time.Duration
	stepTimes []time.Duration
}

func (c *speedCluster) DeliverEvent(_ SessionID, event *wire.Event) {
	if event.Type != wire.EventGranted {
		panic(fmt.Sprintf("unexpected event %+v", *event))
	}
	c.handles = append(c.handles, event.Grants[0].Handle)
}

func (c *speedCluster) CloseSession(_ SessionID, reason error) { panic(reason) }

// newSpeedCluster returns nodeCount engines. With isHashed the last one masters
// every group, and else the first user does.
func newSpeedCluster(b testing.TB, nodeCount int, isHashed, hasBackups bool) *speedCluster {
	b.Helper()
	const capBytes = 1_500_000_000
	c := &speedCluster{view: &view.View{Epoch: 1, GroupDigits: resource.DefaultGroupDigits}, buffer: make([]byte, 32<<10)}
	for id := 1; id <= nodeCount; id++ {
		c.view.Members = append(c.view.Members, view.Member{ID: view.MemberID(id), CapBytes: capBytes})
	}
	owners, baseline := c.view.Members, experiment.FirstUser
	if isHashed {
		owners, baseline = owners[nodeCount-1:], experiment.Hashed
	}
	c.view.Shards = view.AssignShards(make([]view.Shard, view.DefaultShardCount), owners, nil, 1)
	if hasBackups {
		c.view.AssignBackups(&view.View{Shards: make([]view.Shard, view.DefaultShardCount)})
	}
	for _, member := range c.view.Members {
		added, err := New(Config{Self: member.ID, AllowsDemotion: true, CapBytes: capBytes, Policy: placement.Options{Variant: experiment.Variant{Baseline: baseline}}}, c.view, c, time.Second)
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(added.Close)
		added.SetLease(time.Hour)
		added.SetServiceLease(time.Hour)
		_, _ = added.OpenSession(0, "")
		c.engines = append(c.engines, added)
	}
	c.exchange()
	return c
}

func (c *speedCluster) timeStep(target *Engine, step func()) {
	if c.busyTimes == nil {
		step()
		return
	}
	start := time.Now()
	step()
	if elapsed := time.Since(start); elapsed > 5*time.Microsecond { // an idle daemon would not have run
		c.busyTimes[target.node.Self-1] += elapsed
		c.stepTimes = append(c.stepTimes, elapsed)
	}
}

func (c *speedCluster) exchange() {
	for isBusy := true; isBusy; {
		isBusy = false
		for _, sender := range c.engines {
			c.timeStep(sender, func() { isBusy = sender.Run() <= sender.node.Now || isBusy })
			for _, id := range sender.TakeReadyPeers() {
				for length := sender.ReadOutput(id, c.buffer); length > 0; length = sender.ReadOutput(id, c.buffer) {
					c.timeStep(c.engines[id-1], func() {
						if err := c.engines[id-1].Receive(sender.node.Self, c.buffer[:length]); err != nil {
							panic(err)
						}
					})
					c.packetCount++
					isBusy = true
				}
			}
		}
	}
}

func (c *speedCluster) lock(id uint32, name []byte) {
	modes := [resource.KindCount]resource.Mode{resource.NoMode, resource.PR, resource.NoMode}
	c.engines[0].HandleRequest(1, &wire.Request{Type: wire.RequestLock, ID: id, Name: name, Modes: modes})
}

// nameShape generates file names from indexes, 100 to a group.
type nameShape struct {
	label, suffix string
	shape         resource.Shape
	// digitOffsets locates the index's decimal digits in suffix, the lowest first. zeroDigit encodes 0.
	digitOffsets [7]int
	zeroDigit    byte
}

var (
	frameNames    = nameShape{"frames", ".0000000.exr", resource.Sequence, [...]int{7, 6, 5, 4, 3, 2, 1}, '0'}
	fragmentNames = nameShape{"fragments", "_kkkkk/kk.tx", resource.Fragment, [...]int{8, 7, 5, 4, 3, 2, 1}, 'k'}
)

func (s *nameShape) writeIndex(suffix []byte, index int) {
	for _, offset := range &s.digitOffsets {
		suffix[offset] = s.zeroDigit + byte(uint(index)%10)
		index = int(uint(index) / 10)
	}
}

// lockUnlockLoad locks and releases random files among heldCount that the same session holds.
// The master is remote if nodeCount is 2.
type lockUnlockLoad struct {
	names                           *nameShape
	nodeCount, heldCount, batchSize int
}

func (l lockUnlockLoad) String() string {
	return fmt.Sprintf("%s/nodes=%d/held=%d/batch=%d", l.names.label, l.nodeCount, l.heldCount, l.batchSize)
}

func listLockUnlockLoads(heldCount int, batchSizes ...int) (loads []lockUnlockLoad) {
	for _, names := range []*nameShape{&frameNames, &fragmentNames} {
		for nodeCount := 1; nodeCount <= 2; nodeCount++ {
			for _, batchSize := range batchSizes {
				loads = append(loads, lockUnlockLoad{names, nodeCount, heldCount, batchSize})
			}
		}
	}
	return loads
}

// prepareCluster returns a cluster that holds the files, and a function that adds one lock and one release.
func (l lockUnlockLoad) prepareCluster(t testing.TB) (cluster *speedCluster, runPair func()) {
	t.Helper()
	cluster = newSpeedCluster(t, l.nodeCount, true, false)
	name := []byte(speedNamePrefix + l.names.suffix)
	suffix := name[len(speedNamePrefix):]
	for index := range l.heldCount {
		l.names.writeIndex(suffix, index)
		if cluster.lock(uint32(index), name); index%500 == 499 {
			cluster.exchange()
		}
	}
	if key, _ := resource.AppendGroupKey(nil, nil, name, resource.DefaultGroupDigits); resource.GetShape(key) != l.names.shape {
		t.Fatalf("the group of %q has shape %d, expected %d", name, resource.GetShape(key), l.names.shape)
	}
	cluster.handles = cluster.handles[:0]
	random, count := rand.New(rand.NewPCG(1, 1)), 0
	return cluster, func() {
		count++
		l.names.writeIndex(suffix, random.IntN(l.heldCount))
		if cluster.lock(uint32(count), name); count%l.batchSize != 0 {
			return
		}
		if cluster.exchange(); len(cluster.handles) != l.batchSize {
			t.Fatalf("%d of %d requests were granted", len(cluster.handles), l.batchSize)
		}
		for _, handle := range cluster.handles {
			cluster.engines[0].HandleRequest(1, &wire.Request{Type: wire.RequestUnlock, Handle: handle})
		}
		cluster.handles = cluster.handles[:0]
		cluster.exchange()
	}
}

// BenchmarkLockUnlock reports the time of one lock and one release, on all engines together.
func BenchmarkLockUnlock(b *testing.B) {
	for _, load := range append(listLockUnlockLoads(1000, 1, 64), listLockUnlockLoads(2_000_000, 64)...) {
		b.Run(load.String(), func(b *testing.B) {
			_, runPair := load.prepareCluster(b)
			for b.Loop() {
				runPair()
			}
		})
	}
}

// BenchmarkFirstUse reports the time and the packets, on all engines together, of a lookup that adds a user to a group.
func BenchmarkFirstUse(b *testing.B) {
	const nodeCount, filesPerGroup = 24, 100
	c, name := newSpeedCluster(b, nodeCount, false, true), []byte(speedNamePrefix+frameNames.suffix)
	groupCount := b.N/(nodeCount-1) + 1
	lockGroup := func(user, group int) {
		frameNames.writeIndex(name[len(speedNamePrefix):], group*filesPerGroup)
		modes := [resource.KindCount]resource.Mode{resource.NoMode, resource.PR, resource.NoMode}
		c.engines[(user+group)%nodeCount].HandleRequest(1, &wire.Request{Type: wire.RequestLock, ID: uint32(group), Name: name, Modes: modes})
		c.exchange()
	}
	for group := range groupCount {
		lockGroup(0, group)
	}
	c.packetCount = 0
	b.ResetTimer()
	for index := range b.N {
		lockGroup(1+index/groupCount, index%groupCount)
	}
	if expected := groupCount + b.N; len(c.handles) != expected {
		b.Fatalf("%d of %d requests were granted", len(c.handles), expected)
	}
	b.ReportMetric(float64(c.packetCount)/float64(b.N), "packets/op")
}

// BenchmarkRecovery removes a master of 3 million resources that two other nodes
// hold. It reports the processor time of the busiest survivor, which bounds the
// recovery on separate machines, and the length of the steps that delay requests.
func BenchmarkRecovery(b *testing.B) {
	const fileCount, frames, opaque = 1_000_000, "%s.%07d.exr", "%s.%07d/x"
	for _, test := range []struct {
		shape, format string
		nodeCount     int
	}{{"frames", frames, 24}, {"frames", frames, 96}, {"frames", frames, 1000}, {"opaque", opaque, 24}} {
		nodeCount, format := test.nodeCount, test.format
		b.Run(fmt.Sprintf("%s/nodes=%d", test.shape, nodeCount), func(b *testing.B) {
			for b.Loop() {
				c := newSpeedCluster(b, nodeCount, false, false)
				for _, holder := range []*Engine{c.engines[nodeCount-1], c.engines[0], c.engines[1]} {
					holder.node.Memory.Shed = holder.node.CapBytes
					for index := range fileCount {
						name := fmt.Appendf(nil, format, speedNamePrefix, index)
						holder.HandleRequest(1, &wire.Request{Type: wire.RequestLock, ID: uint32(index), Name: name, Modes: [resource.KindCount]resource.Mode{resource.PR, resource.PR, resource.CR}})
						if index%100 == 99 {
							c.exchange()
						}
					}
				}
				load := view.ClusterLoad{MemberCount: nodeCount, CapBytes: int64(nodeCount) * c.engines[0].node.CapBytes, MasteredBytes: c.engines[nodeCount-1].GetLoadReport().MasteredBytes}
				next := &view.View{Epoch: 2, GroupDigits: c.view.GroupDigits, Members: c.view.Members[:nodeCount-1]}
				next.Shards = view.AssignShards(c.view.Shards, next.Members, nil, 2)
				c.engines, c.busyTimes = c.engines[:nodeCount-1], make([]time.Duration, nodeCount)
				for _, survivor := range c.engines {
					survivor.SetClusterLoad(load)
					survivor.ApplyView(next)
				}
				c.recover(b, fileCount)
			}
		})
	}
}

func (c *speedCluster) recover(b *testing.B, fileCount int64) {
	for slices.ContainsFunc(c.engines, func(survivor *Engine) bool { return survivor.GetLoadReport().RecoveringCount > 0 }) {
		c.exchange()
		for _, survivor := range c.engines {
			survivor.SetTime(survivor.node.Now + node.HousekeepingInterval)
		}
	}
	var resourceCount int64
	for _, survivor := range c.engines {
		resourceCount += survivor.GetLoadReport().MasteredResources
	}
	if resourceCount != fileCount*resource.KindCount {
		b.Fatalf("the survivors master %d resources of %d files", resourceCount, fileCount)
	}
	slices.Sort(c.stepTimes)
	b.ReportMetric(slices.Max(c.busyTimes).Seconds(), "holder-s")
	b.ReportMetric(slices.Max(c.busyTimes[2:]).Seconds(), "other-s")
	b.ReportMetric(float64(c.stepTimes[len(c.stepTimes)*99/100].Microseconds()), "p99-step-us")
	b.ReportMetric(float64(len(c.stepTimes)), "steps")
}
