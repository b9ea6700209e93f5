package engine

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// These tests apply each kind of failure to a cluster that is as full as admission allows, beside a
// silent worker and clients that keep retrying. Every exchange checks the caps.

const (
	fullServerCount, fullWorkerCount = 16, 3
	silentWorkerIndex                = fullServerCount + fullWorkerCount - 1
	fullCapBytes                     = 2 << 20
	fullStepTime                     = 50 * time.Millisecond
	// replayWindow is the daemon's limit on unanswered replays under fullCapBytes.
	replayWindow = 32
	// A request's ID has the index of its client above clientShift.
	clientShift = 24
)

// workload returns the name of a client's request with index. The request waits if an earlier one has that name.
type workload func(client, index int) []byte

func formatFrame(client, index int) []byte {
	return fmt.Appendf(nil, "/shot/%d/%d/a.%02d", client, index/20, index%20)
}

func formatOnlyFile(client, index int) []byte {
	return fmt.Appendf(nil, "/show/sequences/city_at_night/lighting/renders/%d/d%dx/comp.nk", client, index)
}

func formatContendedFile(client, index int) []byte {
	return fmt.Appendf(nil, "/show/%d/d%dx/comp.nk", client, index/3)
}

// fullClient is the only session of a node.
type fullClient struct {
	engineIndex int
	isActive    bool
	// accepted holds the replays of the granted and the queued requests.
	accepted recordedRequests
	// unanswered holds the requests without a grant, a ticket or a refusal, by ID.
	unanswered map[uint32]wire.Request
	nextIndex  int
	// unsent holds the rest of a replay, which starts at replayTime.
	unsent      []wire.Request
	replayTime  time.Duration
	predecessor view.MemberID
}

type fullOptions struct {
	workload workload
	// rackSize is zero without racks.
	rackSize int
	// hasHeavyClient has the last server's client ask for four times as many locks as the others.
	hasHeavyClient bool
}

type fullCluster struct {
	*testCluster
	fullOptions
	clients []*fullClient
}

// newFullCluster gives the first server and the silent worker no locks.
func newFullCluster(t *testing.T, options fullOptions) *fullCluster {
	t.Helper()
	servers := buildServers(slices.Repeat([]int64{fullCapBytes}, fullServerCount)...)
	for index := 0; options.rackSize > 0 && index < len(servers); index++ {
		servers[index].Rack = fmt.Sprint(index / options.rackSize)
	}
	c := &fullCluster{testCluster: newClusterOf(t, servers), fullOptions: options}
	c.joinWorkers(fullWorkerCount, fullCapBytes)
	for index := range silentWorkerIndex {
		c.clients = append(c.clients, &fullClient{engineIndex: index, isActive: index != 0, unanswered: make(map[uint32]wire.Request)})
	}
	c.stalled = c.engines[silentWorkerIndex]
	c.setWorkerDemoted(silentWorkerIndex, true)
	for count, progressTime := 0, c.now; c.now-progressTime < 2*time.Second; c.runStep(16) {
		if accepted := c.countAccepted(); accepted > count {
			count, progressTime = accepted, c.now
		}
	}
	if usedBytes, limitBytes := c.sumLoad().UsedBytes, fullServerCount*c.engines[0].node.Memory.Admission; usedBytes < limitBytes*9/10 {
		t.Fatalf("the servers refuse at %d of %d bytes", usedBytes, limitBytes)
	}
	return c
}

func (c *fullCluster) countAccepted() (count int) {
	for _, client := range c.clients {
		count += len(client.accepted.held) + len(client.accepted.queued)
	}
	return count
}

// runStep lets each client have up to requestCount new requests, or continue its replay, and advances the time.
func (c *fullCluster) runStep(requestCount int) {
	for index, client := range c.clients {
		limit := requestCount
		if c.hasHeavyClient && index == fullServerCount-1 {
			limit *= 4
		}
		for client.isActive && client.predecessor == 0 && len(client.unanswered) < limit {
			request := wire.Request{
				Type: wire.RequestLock, ID: uint32(index<<clientShift + client.nextIndex), Name: c.workload(index, client.nextIndex),
				Modes: selectWrite(resource.EX), Flags: wire.FlagReportQueued,
			}
			client.nextIndex, client.unanswered[request.ID] = client.nextIndex+1, request
			c.send(client.engineIndex, request)
		}
	}
	for range 8 {
		c.continueReplays()
		for _, event := range c.exchange() {
			c.recordEvent(&event)
		}
	}
	if c.now += fullStepTime; c.now%node.HousekeepingInterval == 0 {
		running := testCluster{engines: c.engines}
		running.view.Members = slices.DeleteFunc(slices.Clone(c.view.Members), func(member view.Member) bool { return member.IsDemoted() })
		load := running.sumLoad()
		for _, member := range running.view.Members {
			c.engines[member.ID-1].SetClusterLoad(load)
		}
	}
}

func (c *fullCluster) runSteps(duration time.Duration, requestCount int) {
	for end := c.now + duration; c.now < end; {
		c.runStep(requestCount)
	}
}

func (c *fullCluster) recordEvent(event *wire.Event) {
	client := c.clients[event.ID>>clientShift]
	request, isUnanswered := client.unanswered[event.ID]
	delete(client.unanswered, event.ID)
	replay := &wire.Replay{Kind: resource.Write}
	switch isRefused := event.Status == wire.StatusMemoryLimit; {
	case !isUnanswered, isRefused && request.Replay != nil && request.Replay.Ticket != 0:
		c.t.Fatalf("a request with a ticket got the event %s", formatEvents([]wire.Event{*event}))
	case isRefused && request.Replay != nil:
		client.unsent = slices.Insert(client.unsent, 0, request)
	case isRefused:
	case event.Type == wire.EventGranted:
		replay.Handles[resource.Write], replay.Sequences[resource.Write] = event.Grants[0].Handle, event.Grants[0].Sequence
		request.Replay = replay
		client.accepted.held = append(client.accepted.held, request)
	case event.Type == wire.EventQueued:
		replay.Handles[resource.Write], replay.Ticket = event.Grants[resource.Write].Handle, event.Ticket
		request.Replay = replay
		client.accepted.queued = append(client.accepted.queued, request)
	default:
		c.t.Fatalf("the request for %s got the event %s", request.Name, formatEvents([]wire.Event{*event}))
	}
}

// restartServers replaces servers in one view. Each replay starts delay after that of the previous index.
func (c *fullCluster) restartServers(delay time.Duration, clientIndexes ...int) {
	c.view.Epoch++
	c.view.Members, c.view.Shards = slices.Clone(c.view.Members), slices.Clone(c.view.Shards)
	var successors []view.Member
	for _, index := range clientIndexes {
		exited := c.engines[c.clients[index].engineIndex]
		predecessor := c.view.FindMember(exited.node.Self)
		successor := *predecessor
		successor.ID = view.MemberID(len(c.engines) + len(successors) + 1)
		predecessor.Successor, predecessor.DemotedEpoch = successor.ID, c.view.Epoch
		for shardIndex, shard := range c.view.Shards {
			if shard.Owner == predecessor.ID {
				c.view.Shards[shardIndex] = view.Shard{Owner: successor.ID, Epoch: c.view.Epoch}
			}
		}
		c.removed, successors = append(c.removed, exited), append(successors, successor)
	}
	c.view.Members = append(c.view.Members, successors...)
	c.applyView()
	for position, successor := range successors {
		client := c.clients[clientIndexes[position]]
		exited := c.engines[client.engineIndex]
		c.startEngine(successor, exited.node.Policy)
		*client = fullClient{
			engineIndex: len(c.engines) - 1, isActive: client.isActive, nextIndex: client.nextIndex, unanswered: make(map[uint32]wire.Request),
			unsent: slices.Concat(client.accepted.held, client.accepted.queued), replayTime: c.now + time.Duration(position)*delay, predecessor: exited.node.Self,
		}
		c.engines[client.engineIndex].ReserveReplayMemory(exited.CountReplayBytes())
	}
}

// continueReplays sends the held locks first, and removes each predecessor whose replay has finished.
func (c *fullCluster) continueReplays() {
	for _, client := range c.clients {
		if client.predecessor == 0 || c.now < client.replayTime {
			continue
		}
		successor := c.engines[client.engineIndex]
		hasHeld := slices.ContainsFunc(slices.Collect(maps.Values(client.unanswered)), func(request wire.Request) bool { return request.Replay.Ticket == 0 })
		for ; len(client.unsent) > 0 && successor.CanHandle(&client.unsent[0]); client.unsent = client.unsent[1:] {
			request := client.unsent[0]
			if isHeld := request.Replay.Ticket == 0; isHeld && len(client.unanswered) >= replayWindow || !isHeld && hasHeld {
				break
			}
			client.unanswered[request.ID], hasHeld = request, hasHeld || request.Replay.Ticket == 0
			c.send(client.engineIndex, request)
		}
		if len(client.unsent) == 0 && !hasHeld {
			if successor.FinishReplay(); successor.IsReplayFinished() {
				c.removeNode(int(client.predecessor) - 1)
				client.predecessor = 0
			}
		}
	}
}

// loseServers demotes servers, and removes them after the time of a fence.
func (c *fullCluster) loseServers(clientIndexes ...int) {
	c.view.Epoch++
	c.view.Members = slices.Clone(c.view.Members)
	for _, index := range clientIndexes {
		c.stopClient(index)
		c.view.FindMember(c.engines[index].node.Self).DemotedEpoch = c.view.Epoch
	}
	c.view.Shards = view.AssignBackedUpShards(c.view.Shards, c.lastView.Backups, c.view.Members, nil, c.view.Epoch)
	c.applyView()
	c.runSteps(3*time.Second, 4)
	for _, index := range clientIndexes {
		if lost := c.view.FindMember(c.engines[index].node.Self); lost.Rack != "" {
			c.view.LostCapBytes += lost.CapBytes
		}
		c.removeNode(index)
	}
}

func (c *fullCluster) stopClient(index int) {
	c.removed = append(c.removed, c.engines[index])
	c.clients[index] = &fullClient{engineIndex: index}
}

// expectRecovery requires that the replays end, every group gets a master, and every request an answer within 5 s of the last one.
func (c *fullCluster) expectRecovery() {
	c.t.Helper()
	isReplaying := func(client *fullClient) bool { return client.predecessor != 0 }
	for deadline := c.now + 20*time.Second; c.now < deadline && slices.ContainsFunc(c.clients, isReplaying); {
		c.runStep(4)
	}
	c.runSteps(3*time.Second, 4)
	c.runSteps(5*time.Second, 0)
	for index, client := range c.clients {
		if len(client.unanswered) > 0 || isReplaying(client) {
			c.t.Errorf("client %d has %d unanswered requests and %d unsent replays", index, len(client.unanswered), len(client.unsent))
		}
	}
	for _, member := range c.view.Members {
		if report := c.engines[member.ID-1].GetLoadReport(); report.RecoveringCount != 0 {
			c.t.Errorf("member %d has %d shards and groups out of service", member.ID, report.RecoveringCount)
		}
	}
}

// loseTwoServers also fences the silent worker, since some shards lose their owner and their backup.
func (c *fullCluster) loseTwoServers() {
	c.loseServers(0, 1)
	c.removeWorkers(silentWorkerIndex, silentWorkerIndex+1)
}

func (c *fullCluster) loseFleet() {
	for index := fullServerCount; index < silentWorkerIndex; index++ {
		c.stopClient(index)
		c.setWorkerDemoted(index, true)
	}
	c.runSteps(3*time.Second, 4)
	c.removeWorkers(fullServerCount, silentWorkerIndex)
}

// restartAll also fences the silent worker, since no server is left that knows what it holds.
func (c *fullCluster) restartAll(delay time.Duration) {
	indexes := make([]int, fullServerCount)
	for index := range indexes {
		indexes[index] = index
	}
	c.restartServers(delay, indexes...)
	c.removeWorkers(silentWorkerIndex, silentWorkerIndex+1)
	c.runSteps(2*time.Second, 0)
	// A node that is filled with groups before the end of the replays has no room for its shards' entries.
	if first := &c.engines[c.clients[0].engineIndex].node.Memory; first.PeakBytes > (first.Admission+first.Rebuild)/2 {
		c.t.Errorf("the first node without a predecessor has used %d bytes, and its admission watermark is %d", first.PeakBytes, first.Admission)
	}
}

func TestFullClusterOutlastsEachFailure(t *testing.T) {
	skipUnderRaceDetector(t)
	restartAll := func(c *fullCluster) { c.restartAll(0) }
	for name, test := range map[string]struct {
		fullOptions
		applyFailure func(c *fullCluster)
	}{
		"server":                  {fullOptions{workload: formatFrame}, func(c *fullCluster) { c.loseServers(0) }},
		"two servers":             {fullOptions{workload: formatContendedFile}, (*fullCluster).loseTwoServers},
		"rack":                    {fullOptions{workload: formatOnlyFile, rackSize: 4}, func(c *fullCluster) { c.loseServers(0, 1, 2, 3) }},
		"fleet":                   {fullOptions{workload: formatFrame}, (*fullCluster).loseFleet},
		"restart":                 {fullOptions{workload: formatContendedFile, hasHeavyClient: true}, func(c *fullCluster) { c.restartServers(0, fullServerCount-1) }},
		"restart of all":          {fullOptions{workload: formatFrame}, restartAll},
		"restart of all, waiters": {fullOptions{workload: formatContendedFile}, restartAll},
		"restart of all, entries": {fullOptions{workload: formatOnlyFile, hasHeavyClient: true}, restartAll},
		"restart of all, uneven":  {fullOptions{workload: formatContendedFile, hasHeavyClient: true}, func(c *fullCluster) { c.restartAll(time.Second / 2) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFullCluster(t, test.fullOptions)
			test.applyFailure(c)
			c.expectRecovery()
		})
	}
}
