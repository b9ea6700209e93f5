package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/engine/link"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

var mustRewrite = flag.Bool("rewrite", false, "replace the transcripts in testdata with the actual ones")

// A script has one command on each line, followed by its indented transcript.
// After each command every message that is not stalled is delivered. Client 2b
// is the second client of node 2. Node 1 is the only directory while it lives.
// The model checks each event too, including its sequence number.
//
//	start NODES [small] [fragments]       they select smallCapBytes and smallFragmentFileLimit
//	start NODES racks                     nodes whose numbers differ by a multiple of 3 share a rack
//	start NODES acyclic                   the model does not search for deadlocks, which is slow in a long queue
//	start NODES demotion                  allows: demote NODE...; promote NODE; pause|continue NODE
//	                                      the shard then has backup 2 and arbiter 3
//	lock CLIENT NAME MODE [OPTION...]     try, notify, value, reclaimable, owner, delegate, notify-try, ignore-waiters,
//	                                      open=MODE or meta=MODE for further kinds, and new-view
//	                                      to apply the last view in the same step
//	range CLIENT NAME MODE FIRST-LAST [OPTION...]; conflicts CLIENT NAME MODE FIRST-LAST
//	convert|downgrade CLIENT NAME MODE    downgrade and unlock take value=TEXT
//	unlock CLIENT NAME; cancel CLIENT; disconnect CLIENT
//	move|pin NAME NODE; unpin NAME; dump NAME [omissions] [on=NODE]
//	stall|resume FROM TO; reset FROM TO   reset loses the bytes in transit
//	step FROM TO [until-event]            delivers one stalled frame, or those up to a client's next event
//	fill NODE [admission|rebuild]         other buffers take the memory up to a watermark
//	empty NODE
//	hand-over|exit|replace NODE; hold-replay|finish-replay SUCCESSOR
//	exit NODE closed                      the peers see the end of their connections at once
//	hold-replay|finish-replay CLIENT      the client sends no replay in between
//	miss-events CLIENT                    the client reads nothing more from its daemon
//	invent CLIENT NAME MODE               the client will replay a lock that it was never granted
//	stop NODE; shard NODE                 the next view also omits the node, or gives it the shard
//	lag|catch-up NODE                     the node gets no view in between
//	suspend|renew NODE; fence NODE; drain|cancel-drain NODE; join [worker]; wait DURATION
//	batch COMMAND, COMMAND...             no delivery between the commands
type interpreter struct {
	*simulation
	transcript []string
}

const (
	forever = 1000 * time.Hour
	// smallCapBytes leaves more than two link chunks between the rebuild and record limits, where "fill rebuild" puts a node.
	smallCapBytes = engine.MinCapBytes + 64<<10
	// smallFragmentFileLimit makes a directory's third file seal its fragment.
	smallFragmentFileLimit = 2
)

func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scripts: %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			expected, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			actual, err := runScript(string(expected))
			switch {
			case err != nil:
				t.Fatalf("%v after:\n%s", err, actual)
			case *mustRewrite:
				if err := os.WriteFile(path, []byte(actual), 0o644); err != nil {
					t.Fatal(err)
				}
			case actual != string(expected):
				t.Errorf("transcript differs; actual:\n%s", actual)
			}
		})
	}
}

func runScript(script string) (string, error) {
	var output strings.Builder
	_, err := simulate(1, nil, func(s *simulation) {
		s.scenario, s.isScripted = newSmallScenario(), true
		s.scenario.shardCount, s.scenario.workload = 1, workloadMixedDeadlock
		i := &interpreter{simulation: s}
		for line := range strings.Lines(script) {
			if strings.HasPrefix(line, " ") {
				continue
			}
			if output.WriteString(line); strings.HasPrefix(line, "#") || line == "\n" {
				continue
			}
			for command := range strings.SplitSeq(strings.TrimPrefix(line, "batch"), ",") {
				i.execute(strings.Fields(command))
			}
			s.settle()
			// Only the order of one client's events is defined.
			slices.SortStableFunc(i.transcript, func(first, second string) int { return strings.Compare(first[:2], second[:2]) })
			for _, event := range i.transcript {
				output.WriteString("    " + event + "\n")
			}
			i.transcript = nil
		}
	})
	return output.String(), err
}

func (i *interpreter) printf(format string, arguments ...any) {
	i.transcript = append(i.transcript, fmt.Sprintf(format, arguments...))
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (i *interpreter) parseNode(text string) *node {
	return i.findNode(view.MemberID(requireValue(strconv.Atoi(text[:1]))))
}

func (i *interpreter) execute(words []string) {
	switch words[0] {
	case "start":
		if slices.Contains(words, "small") {
			i.scenario.workload, i.scenario.capBytes = workloadMemoryConstrained, smallCapBytes
		}
		if slices.Contains(words, "racks") {
			i.scenario.rackCount = 3
		}
		if slices.Contains(words, "acyclic") {
			i.scenario.workload = workloadMixed
		}
		if slices.Contains(words, "fragments") {
			i.scenario.fragmentFileLimit = smallFragmentFileLimit
		}
		i.scenario.allowsDemotion = slices.Contains(words, "demotion")
		i.scenario.policy.Disabled = i.scenario.allowsDemotion
		i.addNodes(view.RoleServer, 1) // the only shard stays with its first owner
		i.addNodes(view.RoleServer, requireValue(strconv.Atoi(words[1]))-1)
	case "join":
		if slices.Contains(words, "worker") {
			i.addNodes(view.RoleWorker, 1)
		} else {
			i.addNodes(view.RoleServer, 1)
		}
	case "wait":
		for end := i.now + requireValue(time.ParseDuration(words[1])); i.now < end; i.settle() {
			i.advanceTime(10 * time.Millisecond)
		}
	case "fence":
		i.removeNode(i.parseNode(words[1]))
	case "stop":
		i.stopNode(i.parseNode(words[1]))
	case "shard":
		owner := view.MemberID(requireValue(strconv.Atoi(words[1])))
		i.editNextView = func(next *view.View) { next.Shards = []view.Shard{{Owner: owner, Epoch: next.Epoch}} }
	case "stall", "resume", "reset", "step":
		for isDue := true; isDue; isDue = slices.Contains(words, "until-event") && len(i.transcript) == 0 {
			i.executeLinkCommand(words[0], i.parseNode(words[1]), i.parseNode(words[2]))
		}
	case "move", "pin", "unpin", "dump":
		i.executeQuery(words)
	default:
		target := i.parseNode(words[1])
		i.enter(target)
		if len(words[1]) == 1 {
			i.executeNodeCommand(words, target)
		} else {
			i.executeClientCommand(target.clients[words[1][1]-'a'], words)
		}
		i.runEngine(target)
	}
}

func (i *interpreter) addNodes(role view.Role, count int) {
	for range count {
		i.lastMemberID++
		added := &node{member: view.Member{ID: i.lastMemberID, Node: uint32(i.lastMemberID), CapBytes: i.scenario.capBytes, Role: role}}
		i.addNode(added)
		i.commitView()
		i.startEngine(added, i.views[len(i.views)-1])
		for index, c := range added.clients {
			c.onEvent = func(event *wire.Event) { i.printf("%d%c %s", c.node.member.ID, 'a'+index, formatEvent(c, event)) }
		}
	}
}

func formatEvent(c *client, event *wire.Event) string {
	switch event.Type {
	case wire.EventGranted:
		granted := c.findRequest(event.ID)
		text := fmt.Sprintf("granted %s %v", granted.name, granted.modes[resource.Write])
		if value := event.Grants[0].Value; value != nil {
			return text + " value=" + string(bytes.TrimRight(value[:], "\x00"))
		}
		return text
	case wire.EventQueued:
		return "queued"
	case wire.EventFailed:
		return "failed: " + [...]string{"", "would block", "deadlock", "memory limit", "canceled"}[event.Status]
	case wire.EventContended:
		return "failed a try for " + event.Mode.String()
	case wire.EventBlocking:
		return "blocks " + event.Mode.String()
	default:
		return map[wire.EventType]string{wire.EventReleased: "released", wire.EventDowngraded: "downgraded", wire.EventReclaim: "asked to release"}[event.Type]
	}
}

func (i *interpreter) executeLinkCommand(command string, sender, receiver *node) {
	for _, pair := range i.connections {
		direction := slices.Index(pair.ends[:], sender)
		switch {
		case direction < 0 || pair.ends[1-direction] != receiver:
		case command == "stall":
			pair.stalledUntil[direction] = forever
		case command == "step":
			const frameHeaderLength = 18
			if !pair.hasDelivered[direction] {
				i.deliver(pair, direction, link.PreambleLength)
			}
			i.deliver(pair, direction, frameHeaderLength+int(binary.LittleEndian.Uint16(pair.inTransit[direction])))
		case command == "resume":
			pair.stalledUntil[direction] = 0
		default:
			*pair = connection{ends: pair.ends}
		}
	}
}

func (i *interpreter) executeQuery(words []string) {
	operator, name := i.nodes[0], []byte(words[1])
	if number, isSelected := strings.CutPrefix(words[len(words)-1], "on="); isSelected {
		operator = i.parseNode(number)
	}
	i.enter(operator)
	if words[0] == "dump" {
		operator.engine.DumpLocks(nil, name, resource.Write, func(dump wire.LockDump, err error) {
			if i.printDump(dump, err); slices.Contains(words, "omissions") {
				i.printf("omitted=%d silent=%d", dump.OmittedCount, dump.DemotedNode)
			}
		})
	} else {
		destination, _ := strconv.Atoi(words[len(words)-1]) // zero for unpin
		operator.engine.Remaster(words[0], nil, name, uint32(destination), func(err error) {
			if err != nil {
				i.printf("%s failed: %v", words[0], err)
			}
		})
	}
	i.runEngine(operator)
}

func (i *interpreter) printDump(dump wire.LockDump, err error) {
	i.printf("master=%d pinned=%t granted=%v waiting=%v error=%v", dump.MasterNode, dump.Pinned, formatEntries(dump.Granted), formatEntries(dump.Waiting), err)
}

// parseRange returns a range whose owner is the client.
func parseRange(text string) resource.Range {
	parsed := resource.Range{Owner: 1}
	requireValue(fmt.Sscanf(text, "%d-%d", &parsed.Start, &parsed.Last))
	return parsed
}

func formatEntries(entries []wire.LockEntry) (texts []string) {
	for _, entry := range entries {
		texts = append(texts, fmt.Sprintf("%d:%v", entry.Node, entry.Mode))
	}
	return texts
}

func (i *interpreter) executeNodeCommand(words []string, target *node) {
	switch command := words[0]; command {
	case "fill":
		target.memoryConstrainedUntil = forever
		const requestBytes = 800 // room for one request, and less than any reservation
		marks := placement.ComputeWatermarks(target.member.CapBytes, i.views[len(i.views)-1].Members)
		limits := map[string]int64{"admission": marks.Admission - requestBytes, "rebuild": (marks.Rebuild + marks.Records) / 2}
		target.engine.SetExternalBytes(cmp.Or(limits[words[len(words)-1]], marks.Records) - target.engine.GetLoadReport().UsedBytes)
	case "usage":
		i.printf("%d bytes", target.engine.GetLoadReport().UsedBytes)
	case "empty":
		target.memoryConstrainedUntil = 0
	case "suspend":
		target.suspendedUntil, target.leaseDeadline = forever, 0
		target.engine.SetLease(0)
	case "demote":
		targets := []*node{target}
		for _, word := range words[2:] {
			targets = append(targets, i.parseNode(word))
		}
		i.demoteTogether(targets)
	case "promote":
		i.promote(target)
	case "save-seals":
		target.hasSavedSeals = true
	case "hand-over":
		target.engine.PollHandover()
	case "exit":
		i.exitDaemon(target)
		target.hasClosedSockets = slices.Contains(words, "closed")
	case "replace":
		i.startSuccessor(target)
	case "hold-replay", "finish-replay":
		target.hasSlowClient = command == "hold-replay"
	case "pause":
		target.pausedUntil = forever
	case "continue":
		target.pausedUntil = 0
	case "renew":
		target.suspendedUntil = 0
	case "lag", "catch-up":
		target.isLagging = command == "lag"
	case "drain":
		i.injectNodeFault(actionDrain, target)
	case "cancel-drain":
		target.member.Draining = false
		i.commitView()
	default:
		i.failf("unknown command %q", command)
	}
	i.enter(target)
}

func (i *interpreter) executeClientCommand(c *client, words []string) {
	var (
		flags   wire.Flags
		owner   uint32
		modes   = selectWrite(resource.NoMode)
		options = releaseOptions{flags: wire.FlagAcknowledge}
	)
	for _, word := range words {
		flags |= map[string]wire.Flags{
			"try": wire.FlagTry, "notify": wire.FlagNotify, "value": wire.FlagValue, "reclaimable": wire.FlagReclaimable,
			"delegate": wire.FlagAllowDelegation, "notify-try": wire.FlagNotifyTry, "ignore-waiters": wire.FlagIgnoreWaiters,
		}[word]
		if text, isValue := strings.CutPrefix(word, "value="); isValue {
			options.value = new(resource.Value)
			copy(options.value[:], text)
		} else if kind, mode, isKind := strings.Cut(word, "="); isKind {
			modes[requireValue(resource.ParseKind(kind))] = requireValue(resource.ParseMode(mode))
		}
		switch word {
		case "unacknowledged":
			options.flags = 0
		case "new-view":
			i.setView(c.node, i.views[len(i.views)-1])
		case "owner":
			owner = 1
		}
	}
	findLock := func() *heldLock {
		return c.locks[slices.IndexFunc(c.locks, func(lock *heldLock) bool { return lock.key.name == words[2] })]
	}
	switch words[0] {
	case "lock":
		modes[resource.Write] = requireValue(resource.ParseMode(words[3]))
		c.lock(words[2], modes, flags, owner)
	case "range":
		c.lockRange(words[2], parseRange(words[4]), requireValue(resource.ParseMode(words[3])), flags, owner)
	case "conflicts":
		mode := requireValue(resource.ParseMode(words[3]))
		c.node.engine.DumpRanges(c.session, nil, []byte(words[2]), resource.Write, parseRange(words[4]), mode, i.printDump)
	case "convert":
		c.convert(findLock(), requireValue(resource.ParseMode(words[3])), flags)
	case "downgrade":
		c.downgrade(findLock(), requireValue(resource.ParseMode(words[3])), options)
	case "unlock":
		c.unlock(findLock(), options)
	case "miss-events":
		c.missesEvents = true
	case "invent":
		key := resourceKey{name: words[2], kind: resource.Write}
		c.locks = append(c.locks, &heldLock{client: c, key: key, mode: requireValue(resource.ParseMode(words[3])), sequence: 1})
	case "cancel":
		c.cancel(c.requests[0])
	case "hold-replay":
		c.replayStartStep = math.MaxInt
	case "finish-replay":
		c.replayStartStep = 0
	case "disconnect":
		c.reconnect()
	default:
		i.failf("unknown command %q", words[0])
	}
}
