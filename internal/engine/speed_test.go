package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// speedPair is a requester and a master, which may be one engine, joined by memory copies.
type speedPair struct {
	engines []*Engine
	session SessionID
	handles []uint32
	buffer  []byte
}

func (p *speedPair) DeliverEvent(_ SessionID, event *wire.Event) {
	if event.Type != wire.EventGranted {
		panic(fmt.Sprintf("unexpected event %+v", *event))
	}
	p.handles = append(p.handles, event.Grants[0].Handle)
}

func (p *speedPair) CloseSession(_ SessionID, reason error) { panic(reason) }

// newSpeedPair returns nodeCount engines, of which the last masters every group.
func newSpeedPair(b *testing.B, nodeCount int) *speedPair {
	b.Helper()
	const capBytes = 1_500_000_000
	cluster := &view.View{Epoch: 1, GroupDigits: resource.DefaultGroupDigits, Shards: make([]view.Shard, view.DefaultShardCount)}
	for id := 1; id <= nodeCount; id++ {
		cluster.Members = append(cluster.Members, view.Member{ID: view.MemberID(id), CapBytes: capBytes})
	}
	for index := range cluster.Shards {
		cluster.Shards[index] = view.Shard{Owner: view.MemberID(nodeCount), Epoch: 1}
	}
	pair := &speedPair{buffer: make([]byte, 64<<10)}
	for _, member := range cluster.Members {
		config := Config{Self: member.ID, CapBytes: capBytes, Policy: placement.Options{Baseline: placement.BaselineHashed}}
		added, err := New(config, cluster, pair, time.Second)
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(added.Close)
		added.SetLease(time.Hour)
		pair.engines = append(pair.engines, added)
	}
	pair.session, _ = pair.engines[0].OpenSession(0, "")
	pair.exchange()
	return pair
}

func (p *speedPair) exchange() {
	for isBusy := true; isBusy; {
		isBusy = false
		for _, sender := range p.engines {
			isBusy = sender.Run() <= sender.now || isBusy
			for _, id := range sender.TakeReadyPeers() {
				for length := sender.ReadOutput(id, p.buffer); length > 0; length = sender.ReadOutput(id, p.buffer) {
					if err := p.engines[id-1].Receive(sender.config.Self, p.buffer[:length]); err != nil {
						panic(err)
					}
					isBusy = true
				}
			}
		}
	}
}

func (p *speedPair) lock(id uint32, name []byte) {
	modes := [resource.KindCount]resource.Mode{resource.NoMode, resource.PR, resource.NoMode}
	p.engines[0].HandleRequest(p.session, &wire.Request{Type: wire.RequestLock, ID: id, Name: name, Modes: modes})
}

// BenchmarkLockUnlock reports the time of one lock and one release, on all engines together.
func BenchmarkLockUnlock(b *testing.B) {
	const prefix = "/mnt/studio/projects/feature/sequences/sq0420/shots/sh0170/lighting/renders/v012/beauty_main/sq0420_sh0170_lighting_beauty"
	for _, test := range []struct{ nodeCount, heldCount, batchSize int }{
		{1, 1000, 1}, {1, 1000, 64}, {1, 2_000_000, 64}, {2, 1000, 1}, {2, 1000, 64}, {2, 2_000_000, 64},
	} {
		b.Run(fmt.Sprintf("nodes=%d/held=%d/batch=%d", test.nodeCount, test.heldCount, test.batchSize), func(b *testing.B) {
			pair := newSpeedPair(b, test.nodeCount)
			for index := range test.heldCount {
				if pair.lock(uint32(index), fmt.Appendf(nil, "%s.%07d.exr", prefix, index)); index%500 == 499 {
					pair.exchange()
				}
			}
			random := rand.New(rand.NewPCG(1, 1))
			name := fmt.Appendf(nil, "%s.%07d.exr", prefix, 0)
			pair.handles = pair.handles[:0]
			for count := 1; b.Loop(); count++ {
				for index, digit := random.IntN(test.heldCount), len(prefix)+7; digit > len(prefix); index, digit = index/10, digit-1 {
					name[digit] = byte('0' + index%10)
				}
				if pair.lock(uint32(count), name); count%test.batchSize == 0 {
					pair.exchange()
					for _, handle := range pair.handles {
						pair.engines[0].HandleRequest(pair.session, &wire.Request{Type: wire.RequestUnlock, Handle: handle})
					}
					pair.handles = pair.handles[:0]
					pair.exchange()
				}
			}
		})
	}
}
