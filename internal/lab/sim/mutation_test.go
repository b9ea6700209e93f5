package sim

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// mutation removes one safeguard by replacing the only occurrence of original in file.
type mutation struct {
	name, file, original, replacement string
}

var mutations = []mutation{
	{"generation check", "engine/answer.go", " && e.getRequesterReference(groupCell) == message.Reference", ""},
	{"superseding at collection", "engine/collect.go", "if !e.supersede(requester, reference.Generation) {", "if false {"},
	{"notice at a freeze", "engine/migration.go", "e.withdrawMastership(entry.Owner, reference)", ""},
	{"barrier waits for notices", "engine/migration.go", "holder.markCritical()", ""},
	{"barrier waits for acknowledgements", "engine/barrier.go", "barrier.pendingStep != 0 && len(barrier.awaited) == 0", "barrier.pendingStep != 0"},
	{"barrier waits for the subtree", "engine/barrier.go", "step = min(step, barrier.subtree[index].step)", ""},
	{"epoch of a holding", "engine/gather.go", "if message.Epoch != e.view.Epoch {", "if false {"},
	{"collection after an inexact report", "engine/gather.go", "e.requireCollection(cell)", ""},
	{"collection after a declined report", "engine/gather.go", "e.requireCollection(groupCell)", ""},
	{"no gathering of an unmastered group", "engine/gather.go", "(entryNeedsCollection|entryUnmastered)", "entryNeedsCollection"},
	{"memory check of gathering", "engine/gather.go", "!e.policy.GathersOrphan(e.describeSelf(), toBytes(cellCount))", "cellCount < 0"},
	{"reports before placement", "engine/survey.go", " && !e.canContinueGathering():", ":"},
	{"gathered copy of an interrupted survey", "engine/orphans.go", "e.discardGatheredCopy(e.getGroup(cell))", ""},
	{"discard of a gathered copy with its entry", "engine/directory.go", "e.discardGatheredCopy(group)", ""},
	{"ticket sort", "engine/locktable/snapshot.go", "cmp.Compare(t.getWaiter(first).ticket.Load(), t.getWaiter(second).ticket.Load())", "cmp.Compare(first, second)"},
	{"ticket disclosure rule", "engine/locktable/queue.go", "otherModes.ConflictsWith(mode) || !isFirstOwner && firstOwnerModes.ConflictsWith(mode)", "false"},
	{"unacknowledged grant delays tickets", "engine/locktable/queue.go", " || queue.unacknowledgedGrantCount != 0 {", " {"},
	{"repeated ticket", "engine/locktable/grant.go", "waiter.getState() != ticketAcknowledged {\n\t\t\twaiter.setState(ticketUnsent)", "waiter.getState() == ticketImported {\n\t\t\twaiter.setState(ticketUnsent)"},
	{"new request behind waiters", "engine/locktable/grant.go", "return mode == resource.NL || mode == resource.CR && queue.exclusiveCount == 0", "return true"},
	{"conversion deadlock check", "engine/locktable/grant.go", "case conflictsWithBlocked:", "case conflictsWithBlocked && false:"},
	{"both modes between PR and CW", "engine/client.go", "lock.getMode().Join(request.Mode), request.Mode", "request.Mode, request.Mode"},
	{"epoch in sequence numbers", "engine/lock.go", "lock.sequence.Store(sequence)", "lock.sequence.Store(sequence & counterMask)"},
	{"epoch increase", "engine/viewchange.go", "e.links.Clock = uint64(next.Epoch) << view.CounterBits", "e.links.Clock = max(e.links.Clock, 1<<view.CounterBits)"},
	{"Lamport clock", "engine/input.go", "p.engine.links.Clock = max(p.engine.links.Clock, clock)", ""},
	{"frames wait for their view", "engine/input.go", "getEpoch(clock) <= p.engine.view.Epoch && ", ""},
	{"lease check", "engine/engine.go", "e.now < e.leaseDeadline && ", ""},
	{"duplicate skipping", "engine/link/link.go", "l.duplicateCount = received - start", "l.duplicateCount = 0"},
	{"verified flag", "engine/locate.go", "requester.flags&requesterVerified != 0 {", "requester != nil {"},
	{"epoch check of a forward", "engine/master.go", " && message.Epoch == e.view.Epoch", ""},
	{"current directory check", "engine/groups.go", "return getEpoch(generation) >= e.view.Shards[e.getShardIndex(hash)].Epoch", "return true"},
	{"discard on shard move", "engine/viewchange.go", "case hasShardMoved && master.state != masterActive:", "case hasShardMoved && false:"},
	{"commit compare-and-swap", "engine/directory.go", "e.findEntry(message.Reference, entryMastered); groupCell != 0 {\n\t\tresult.Code", "e.findGroupWhere(message.Hash, func(group *groupRecord) bool { return group.entry != 0 }); groupCell != 0 {\n\t\tresult.Code"},
	{"freeze of the source", "engine/master.go", "e.findMasterInState(message.Reference, masterActive)\n\tif master == nil {\n\t\te.send(sender", "e.findMaster(message.Reference)\n\tif master == nil {\n\t\te.send(sender"},
	{"dead owner filter", "engine/transition.go", "return member != nil", "return true"},
	{"lookups after skipped views", "engine/viewchange.go", "next.Epoch > previous.Epoch+1", "false"},
	{"value invalidation at a death", "engine/viewchange.go", "e.table.SetValue(lock, nil)", ""},
	{"value proof in a rebuild", "engine/collect.go", "if entry.Mode.ConflictsWith(resource.PW) {", "if true {"},
	{"second deadlock round", "engine/deadlock.go", "probe.Payload, probe.Count = slices.Concat(probe.Payload, hop), 1", "e.cancelRequest(waiting.request, wire.StatusDeadlock, 0)\n\t\treturn"},
	{"single victim", "engine/deadlock.go", "case order < 0 && ", "case "},
	{"memory check of a rebuild", "engine/rebuild.go", "if !e.canAllocate(cellCount, e.memory", "if false && !e.canAllocate(cellCount, e.memory"},
	{"memory reservation", "engine/memory.go", "toBytes(e.memory.reservedCells+cellCount)", "toBytes(cellCount)"},
	{"admission of new locks", "engine/client.go", "if !e.canAdmit(", "if false && !e.canAdmit("},
	{"link window", "engine/request.go", "requester.flags&requesterBlocked == 0 && !e.hasRoom(receiver)", "false"},
}

// detectors lists the tests that may catch a mutation, in the order of trial.
var detectors = []string{"TestScripts", "TestSeeds", "TestInjectAtEveryStep", "TestExplore"}

var violationPattern = regexp.MustCompile(`(seed \d+, step \d+|final states): .{0,90}|\S+ \(.*\n.*transcript differs`)

// TestMutations builds this package's tests with each safeguard removed in turn, and requires
// one of them to fail. The result means something only if they all pass unchanged.
func TestMutations(t *testing.T) {
	mode := os.Getenv("LOFTLOCK_MUTATION_TESTS")
	if mode == "" {
		t.Skip("this test takes minutes: set LOFTLOCK_MUTATION_TESTS to 1, or to all to try every detector")
	}
	for _, tested := range mutations {
		t.Run(tested.name, func(t *testing.T) {
			t.Parallel()
			binary, isCaught := buildMutant(t, tested, "."), false
			for _, detector := range detectors {
				if isCaught && mode != "all" {
					break
				}
				command := exec.CommandContext(t.Context(), binary, "-test.run=^"+detector+"$", "-test.failfast", "-test.cpu=1", "-seed-count=3000", "-max-failure-count=1")
				output, _ := command.CombinedOutput() // a violation is recognized by its message
				if found := violationPattern.Find(output); found != nil {
					isCaught = true
					t.Logf("%s: caught by %s: %s", tested.name, detector, strings.Join(strings.Fields(string(found)), " "))
				}
			}
			if !isCaught && !isCaughtAtSize(t, tested) {
				t.Error("no check reported a violation")
			}
		})
	}
}

var capViolationPattern = regexp.MustCompile(`node \d+ used \d+ bytes of \d+`)

// isCaughtAtSize reports whether the engine's tests with a stalled peer exceed a
// cap. They hold far more locks than a seed, few of which come near the cap.
func isCaughtAtSize(t *testing.T, tested mutation) bool {
	t.Helper()
	output, _ := exec.CommandContext(t.Context(), buildMutant(t, tested, "../../engine"), "-test.run=StayUnderCap$").CombinedOutput()
	found := capViolationPattern.Find(output)
	t.Logf("%s: the engine's tests report %q", tested.name, found)
	return found != nil
}

// buildMutant returns the path of the test binary of packagePath with the mutation. No source file changes.
func buildMutant(t *testing.T, tested mutation, packagePath string) string {
	t.Helper()
	path := requireValue(filepath.Abs(filepath.Join("../..", tested.file)))
	source := string(requireValue(os.ReadFile(path)))
	if count := strings.Count(source, tested.original); count != 1 {
		t.Fatalf("%s contains %q %d times: update the mutation", tested.file, tested.original, count)
	}
	directory := t.TempDir()
	mutant, overlay, binary := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "sim.test")
	for name, content := range map[string][]byte{
		mutant:  []byte(strings.Replace(source, tested.original, tested.replacement, 1)),
		overlay: requireValue(json.Marshal(map[string]map[string]string{"Replace": {path: mutant}})),
	} {
		if err := os.WriteFile(name, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary, packagePath).CombinedOutput(); err != nil {
		t.Fatalf("build the mutant: %v\n%s", err, output)
	}
	return binary
}
