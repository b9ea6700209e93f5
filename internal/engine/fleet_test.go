package engine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A fleet runs servers and distant workers in virtual time. Each node has one core, which its packets and records occupy.

const (
	serverLatency, workerLatency = 100 * time.Microsecond, 15 * time.Millisecond // one way
	packetTime, recordTime       = 10 * time.Microsecond, 20 * time.Nanosecond
	fleetCapBytes                = 1_500_000_000
)

type fleet struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	view   *view.View
	nodes  []*fleetNode // by member ID minus 1
	timers container.Heap[func()]
	// packetCount counts the writes of all nodes.
	packetCount int
	buffer      [64 << 10]byte
}

type fleetNode struct {
	*Engine
	fleet *fleet
	id    view.MemberID
	// inputs wait for the node's next step, at runAt. No step starts before busyUntil.
	inputs           []func()
	runAt, busyUntil time.Duration
	isSilent         bool
	lastRequestID    uint32
	requests         map[uint32]func(*wire.Event)
}

func newFleet(t *testing.T, serverCount, workerCount int) *fleet {
	t.Helper()
	f := &fleet{t: t, random: rand.New(rand.NewPCG(1, 0)), now: time.Second, timers: container.NewHeap[func()](new(int))}
	f.view = &view.View{Epoch: 1, GroupDigits: resource.DefaultGroupDigits}
	for number := 1; number <= serverCount; number++ {
		f.view.Members = append(f.view.Members, view.Member{ID: view.MemberID(number), Node: uint32(number), CapBytes: fleetCapBytes})
	}
	f.view.Shards = view.AssignShards(make([]view.Shard, 512), f.view.Members, nil, 1)
	f.view.AssignBackups(&view.View{Shards: make([]view.Shard, len(f.view.Shards))})
	for _, member := range f.view.Members {
		f.startNode(member.ID)
	}
	f.runFor(time.Second)
	f.joinWorkers(workerCount)
	f.runFor(2 * time.Second)
	return f
}

func (f *fleet) startNode(id view.MemberID) {
	n := &fleetNode{fleet: f, id: id, requests: make(map[uint32]func(*wire.Event))}
	var err error
	n.Engine, err = New(Config{Self: id, AllowsDemotion: true, CapBytes: fleetCapBytes, FailureTimeout: 6 * time.Second}, f.view, n, f.now)
	if err == nil {
		_, err = n.OpenSession(0, "")
	}
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(n.Close)
	n.SetLease(1000 * time.Hour)
	n.SetServiceLease(1000 * time.Hour)
	f.nodes = append(f.nodes, n)
	n.post(func() {})
}

func (f *fleet) joinWorkers(count int) {
	var delta view.WorkerDelta
	for number := len(f.nodes) + 1; len(delta.Updated) < count; number++ {
		delta.Updated = append(delta.Updated, view.Member{ID: view.MemberID(number), Node: uint32(number), CapBytes: fleetCapBytes})
	}
	f.changeWorkers(delta)
	for _, member := range delta.Updated {
		f.startNode(member.ID)
	}
}

// changeWorkers gives the next table to the servers, and a new epoch to all nodes.
func (f *fleet) changeWorkers(delta view.WorkerDelta) {
	delta.Version = f.view.Workers.Version() + 1
	next, receivers := f.view.WithWorkers(f.view.Workers.Apply(delta)), f.nodes[:len(f.view.Members)]
	if next.Workers.NeedsEpoch(f.view.Workers) {
		next.Epoch, receivers = next.Epoch+1, f.nodes
	}
	f.view = next
	for _, n := range receivers {
		n.post(func() { n.ApplyView(next) })
	}
}

// loseWorkers silences workers now, demotes them after 1.5 s and removes them after 7 s, as membership does by default.
func (f *fleet) loseWorkers(lost []*fleetNode) {
	for _, n := range lost {
		n.isSilent = true
	}
	f.schedule(1500*time.Millisecond, func() {
		var delta view.WorkerDelta
		for _, n := range lost {
			demoted := *f.view.FindMember(n.id)
			demoted.DemotedEpoch = f.view.Workers.Version() + 1
			delta.Updated = append(delta.Updated, demoted)
		}
		f.changeWorkers(delta)
	})
	f.schedule(7*time.Second, func() {
		var delta view.WorkerDelta
		for _, n := range lost {
			delta.Removed = append(delta.Removed, n.id)
		}
		f.changeWorkers(delta)
	})
}

func (f *fleet) listRunningWorkers() []*fleetNode {
	return slices.DeleteFunc(slices.Clone(f.nodes[len(f.view.Members):]), func(n *fleetNode) bool { return n.isSilent })
}

func (f *fleet) drawRunningNode() *fleetNode {
	for {
		if n := f.nodes[f.random.IntN(len(f.nodes))]; !n.isSilent {
			return n
		}
	}
}

func (f *fleet) schedule(delay time.Duration, call func()) { f.timers.Push(uint64(f.now+delay), call) }

// repeat makes calls with random intervals of the given mean.
func (f *fleet) repeat(interval time.Duration, call func()) {
	f.schedule(time.Duration(f.random.ExpFloat64()*float64(interval)), func() {
		call()
		f.repeat(interval, call)
	})
}

func (f *fleet) runFor(duration time.Duration) {
	end := f.now + duration
	for f.timers.Len() > 0 && time.Duration(f.timers.GetLowestKey()) < end {
		f.now = time.Duration(f.timers.GetLowestKey())
		f.timers.Pop()()
	}
	f.now = end
}

func (n *fleetNode) post(input func()) {
	if !n.isSilent {
		n.inputs = append(n.inputs, input)
		n.scheduleStep(n.fleet.now)
	}
}

func (n *fleetNode) scheduleStep(runAt time.Duration) {
	if runAt = max(runAt, n.busyUntil); n.runAt != 0 && n.runAt <= runAt {
		return
	}
	n.runAt = runAt
	n.fleet.schedule(runAt-n.fleet.now, func() {
		if n.runAt == runAt && !n.isSilent {
			n.takeStep()
		}
	})
}

func (n *fleetNode) takeStep() {
	f, inputs, firstWork := n.fleet, n.inputs, n.CountWork()
	n.inputs, n.busyUntil = nil, f.now+time.Duration(len(inputs))*packetTime
	n.SetTime(f.now)
	for _, input := range inputs {
		input()
	}
	deadline := n.Run()
	n.busyUntil += time.Duration(n.CountWork()-firstWork)*recordTime + 1
	for _, id := range n.TakeReadyPeers() {
		n.sendOutput(f.nodes[id-1])
	}
	if n.runAt = 0; len(n.inputs) > 0 {
		deadline = f.now
	}
	n.scheduleStep(deadline)
}

func (n *fleetNode) sendOutput(receiver *fleetNode) {
	f, latency := n.fleet, serverLatency
	if n.node.IsWorker || receiver.node.IsWorker {
		latency = workerLatency
	}
	for length := n.ReadOutput(receiver.id, f.buffer[:]); length > 0; length = n.ReadOutput(receiver.id, f.buffer[:]) {
		data := slices.Clone(f.buffer[:length])
		n.busyUntil += packetTime
		f.packetCount++
		f.schedule(n.busyUntil-f.now+latency, func() {
			receiver.post(func() {
				if err := receiver.Receive(n.id, data); err != nil && receiver.node.IsAlive(n.id) {
					f.t.Fatal(err)
				}
			})
		})
	}
}

func (n *fleetNode) DeliverEvent(_ SessionID, event *wire.Event) {
	if event.Type != wire.EventGranted {
		n.fleet.t.Fatalf("node %d got %s, expected a grant", n.id, formatEvents([]wire.Event{*event}))
	}
	n.requests[event.ID](event)
	delete(n.requests, event.ID)
}

func (n *fleetNode) CloseSession(_ SessionID, reason error) { n.fleet.t.Fatal(reason) }

// waitRecord holds the waits of one class of requests.
type waitRecord struct {
	waits []time.Duration
	// pending holds the node and the start of each unanswered request.
	pending map[*time.Duration]*fleetNode
	// localCount counts the grants that have needed no master.
	localCount int
}

// useLock takes a lock, records the wait and releases the lock.
func (n *fleetNode) useLock(name string, mode resource.Mode, flags wire.Flags, record *waitRecord) {
	startedAt := new(n.fleet.now)
	if record.pending == nil {
		record.pending = make(map[*time.Duration]*fleetNode)
	}
	record.pending[startedAt] = n
	n.post(func() {
		n.lastRequestID++
		n.requests[n.lastRequestID] = func(event *wire.Event) {
			delete(record.pending, startedAt)
			record.waits = append(record.waits, n.fleet.now-*startedAt)
			handle := event.Grants[0].Handle
			n.post(func() { n.HandleRequest(1, &wire.Request{Type: wire.RequestUnlock, Handle: handle}) })
		}
		previousCount := n.CountDelegatedGrants()
		n.HandleRequest(1, &wire.Request{Type: wire.RequestLock, ID: n.lastRequestID, Name: []byte(name), Modes: selectWrite(mode), Flags: flags})
		record.localCount += int(n.CountDelegatedGrants() - previousCount)
	})
}

// computeQuantile counts a running node's unanswered request with its wait so far.
func (r *waitRecord) computeQuantile(fraction float64) time.Duration {
	waits := slices.Clone(r.waits)
	for startedAt, n := range r.pending {
		if !n.isSilent {
			waits = append(waits, n.fleet.now-*startedAt)
		}
	}
	slices.Sort(waits)
	return waits[int(fraction*float64(len(waits)-1))].Round(100 * time.Microsecond)
}

func (r *waitRecord) computeLocalShare() float64 {
	return float64(r.localCount) / float64(len(r.waits))
}
