package sim

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// mutation removes one safeguard by replacing the only occurrence of original in file.
type mutation struct {
	name, file, original, replacement string
}

var mutations = []mutation{
	{"late message of a replaced daemon", "network/input.go", "if m.isReplaced {", "if false {"},
	{"late Create keeps a later copy", "master/lookup.go", "existing != 0 && m.GetCopy", "false && m.GetCopy"},
	{"frozen copy waits for its target", "master/frozen.go", " || !current.outgoing.mayBeActivated", " || true"},
	{"frozen copy keeps its values", "master/frozen.go", "return groupCopy.State == Frozen &&", "return false &&"},
	{"members get distinct numbers", "requester/combine.go", "sequence++", "sequence += 0"},
	{"batch passes only new tickets", "locktable/batch.go", "waiter.getState() != ticketNew, ", ""},
	{"copy without a predecessor takes only replays", "master/partial.go", "case slices.ContainsFunc(state.awaited, m.IsReplaced):", "case false:"},
	{"predecessor claims everything", "master/compact.go", "bound: key.bound", "bound: intent.Bound{}"},
	{"predecessor voids the claim of a takeover", "master/partial.go", "state.bound = intent.NewFullBound()", ""},
	{"replay waits for a running absent node", "master/replay.go", "partial != nil && slices.ContainsFunc(partial.awaited, m.MayBeRunning)", "false"},
	{"adoption invalidates a writer's value", "master/replay.go", "if current.mayHaveLostStore() {", "if false {"},
	{"generation check", "requester/answer.go", " && getReference(group, location) == reference", ""},
	{"superseding at collection", "requester/collect.go", "if !c.requester.supersede(started.group, started.Generation) {", "if false {"},
	{"key request of a user that follows another generation", "requester/collect.go", "location == nil && c.hasLocationWithHash(started.Hash)", "false"},
	{"lookup adds a user", "directory/lookup.go", "d.addUser(entry, lookup.Requester) || ", ""},
	{"commit adds a user", "directory/lookup.go", "message.IsUser && d.addUser(entry, sender)", "false"},
	{"report adds a user", "directory/shard.go", "d.addUser(entry, source.id)", ""},
	{"only the sender is forgotten", "directory/users.go", "if *slot == user {\n\t\t\t*slot = 0", "if *slot != 0 {\n*slot = 0"},
	{"eviction of an idle location before a report", "requester/viewchange.go", "r.deleteLocation(groupCell)", ""},
	{"unreported user asks again", "requester/viewchange.go", "location.state = locationUnknown // the earlier directory may still answer", ""},
	{"end of the reports follows them", "recovery/report.go", "report.Key, current.replyTo = r.Groups.LoadKey(&group), current.Directory", "report.Key = r.Groups.LoadKey(&group)"},
	{"shard waits for each reporter", "directory/round.go", "!shard.isComplete && current.missingCount == 0 &&", "!shard.isComplete && current.missingCount <= 1 && current.token != 0 &&"},
	{"epoch of a report", "directory/shard.go", "d.GetShard(message.Hash) != (view.Shard{Owner: d.Self, Epoch: message.ShardEpoch}) || ", ""},
	{"rebuild waits for every user", "master/rebuild.go", "return id == sender", "return id >= sender"},
	{"memory check of an unmeasured rebuild", "master/rebuild.go", "case current.rebuild == nil:", "case true:"},
	{"purge before a request", "master/acquire.go", " || !m.Purger.purgeFile(cell, message.File)", ""},
	{"ticket sort", "master/transition.go", "waiters.Push(entry.Ticket, lockCell)", "waiters.Push(uint64(lockCell), lockCell)"},
	{"queue order in a migration", "locktable/transfer.go", "cell = waiter.Parent", ""},
	{"ticket disclosure rule", "locktable/grant.go", "unsafeModes.ConflictsWith(mode)", "unsafeModes.ConflictsWith(resource.NL)"},
	{"unacknowledged grant delays tickets", "locktable/grant.go", " || q.unacknowledgedGrantCount != 0 && !q.file.hasRanges() {", " {"},
	{"unacknowledged range delays tickets", "locktable/ranges.go", "return !t.GetLock(holder.lock).NeedsAcknowledgement()", "return true"},
	{"repeated ticket", "locktable/request.go", "waiter.getState() != ticketAcknowledged {", "waiter.getState() == ticketImported {"},
	{"new request behind waiters", "locktable/request.go", "|| request.IgnoresWaiters ||", "|| true ||"},
	{"try-lock fails only on a conflict", "locktable/request.go", "case !t.canGrantNewLock(fileCell, request):", "case request.IsTry || !t.canGrantNewLock(fileCell, request):"},
	{"conversion deadlock check", "locktable/request.go", "case conflictsWithBlocked:", "case conflictsWithBlocked && false:"},
	{"both modes between PR and CW", "locktable/request.go", "lock.Mode.Join(request.Mode)", "request.Mode"},
	{"conversion between PR and CW passes compatible waiters", "locktable/grant.go", "waiter.getRequestedMode() == waiter.getMode()", "waiter != nil"},
	{"epoch in sequence numbers", "requester/request.go", "uint32(cell), lock.sequence.Load()", "uint32(cell), lock.sequence.Load()&(1<<33-1)"},
	{"epoch increase", "node/clock.go", "max(n.Network.Clock, first)", "max(n.Network.Clock, 1<<view.CounterBits)"},
	{"Lamport clock", "network/input.go", "m.network.Clock = max(m.network.Clock, clock)", ""},
	// On a server the clock's limit is within the view's epoch, so it holds those frames back too.
	{"frames wait for their view", "node/clock.go", "GetEpoch(clock) <= h.View.Epoch && hasWorkers && clock < h.clock.limit", "hasWorkers"},
	{"lease check", "node/clock.go", "n.Now < n.LeaseDeadline && ", ""},
	{"duplicate skipping", "link/link.go", "l.duplicateCount = received - start", "l.duplicateCount = 0"},
	{"verified flag", "requester/locate.go", "case location.has(isVerified):", "case true:"},
	{"epoch check of a forward", "master/lookup.go", " && message.Epoch == m.View.Epoch", ""},
	{"current directory check", "node/node.go", "return GetEpoch(reference.Generation) >= n.GetShard(reference.Hash).Epoch", "return true"},
	{"discard on shard move", "master/viewchange.go", "case hasShardMoved && groupCopy.State != Active,", "case hasShardMoved && false,"},
	{"commit compare-and-swap", "directory/entry.go", "entry.generation.Load() == reference.Generation", "entry != nil"},
	{"freeze of the source", "master/acquire.go", "cell, groupCopy := m.FindActiveCopy(reference)", "cell, groupCopy := m.findCopy(reference)"},
	{"purge after an activation", "master/transition.go", "m.Purger.requirePurge()", ""},
	{"lookups after skipped views", "recovery/recovery.go", "next.Epoch > previous.Epoch+1", "false"},
	{"value invalidation at a death", "master/purge.go", "p.Table.SetValue(lock, nil)", ""},
	{"value proof in a rebuild", "requester/collect.go", "if entry.Mode.ConflictsWith(resource.PW) {", "if true {"},
	{"value reservation", "locktable/value.go", "kind, hasWriter &&", "kind, hasWriter && false &&"},
	{"age of a deadlock's edges", "deadlock/probe.go", "search.MinAge = min(search.MinAge, d.Now-current.startedAt)", "search.MinAge = time.Hour"},
	{"single victim", "deadlock/probe.go", "case order > 0 || ", "case "},
	{"memory check of a rebuild", "master/rebuild.go", "case !m.Memory.CanAllocate(", "case false && !m.Memory.CanAllocate("},
	{"memory reservation", "store/memory.go", "ToBytes(m.IncomingCells+cellCount)", "ToBytes(cellCount)"},
	{"admission of new locks", "requester/admission.go", "cellCount); limit != peer.LimitNone", "cellCount); limit > peer.LimitCluster"},
	{"credit for requests", "requester/flush.go", "if r.Network.HasCredit(member, class) {", "if true {"},
	{"credit for grants", "master/listener.go", "return l.Network.HasCredit(owner, network.Notice)", "return true"},
	{"range waits behind overlapping waiters", "locktable/rangesearch.go", "return !s.passed.contains(waiter.node)", "return false"},
	{"range passes the waiters that its owner blocks", "locktable/rangesearch.go", "return !s.passed.contains(waiter.node)", "return true"},
	{"range owner includes the session", "locktable/rangerecords.go", " | ownerKey(session)<<32", ""},
	{"probe checks the overlap", "locktable/rangeblockers.go", "holderClass, s.search.request, skips", "holderClass, claim{last: lastTicket, mode: s.origin.mode}, skips"},
	{"seal keeps the present files", "master/seal.go", "s.Table.EachLeaf(cell, filter.Add)", ""},
	{"sealed fragment redirects", "master/seal.go", "len(file.Leaf) > 0 && s.IsInChild(cell, file)", "false"},
	{"seal outlasts the children", "requester/seal.go", "held.childCount == 0 && ", ""},
	{"carrier takes a number for each member", "master/acquire.go", "acquisition.Options.CountSequences()", "1"},
	{"carrier outlasts its members", "requester/combine.go", "case member.has(lockReleasing):", "case member.isHeld() || member.has(lockReleasing):"},
	{"no member joins a sent carrier", "requester/combine.go", "twinRequest.has(requestWasSent) || twinRequest.state != requestUnsent", "twinRequest == nil"},
	{"takeover spares value blocks", "directory/takeover.go", " || entry.flags&keepsValues != 0", ""},
	{"takeover is reported to the master", "directory/takeover.go", "network.Send(d.Network, entry.master, peer.Superseded", "network.Send(d.Network, 0, peer.Superseded"},
	{"claim is a compare-and-swap", "directory/takeover.go", "if entry == nil || !d.canChange(message.Hash) || message.ShardEpoch != d.GetShard(message.Hash).Epoch {", "if entry == nil {\nnetwork.Send(d.Network, sender, peer.Claimed{Reference: message.Reference, Token: message.Token})"},
	{"commit resets the claim", "directory/lookup.go", "d.deleteClaim(groupCell)", ""},
	{"own write needs a claim", "master/claim.go", "!resource.PR.Covers(item.Mode) || ", ""},
	{"own read that may wait needs a claim", "master/claim.go", "!c.Table.IsReadable(", "false && c.Table.IsReadable("},
	{"own read needs the service lease", "node/demotion.go", "n.Now < n.ServiceLeaseDeadline && ", ""},
	{"service lease covers no older generation", "master/claim.go", "= !c.HasServiceLease(epoch)", "= !c.HasServiceLease(max(epoch, c.View.Epoch))"},
	{"service lease covers no older delegation", "requester/delegation.go", "d.HasServiceLease(held.epoch)", "d.HasServiceLease(d.GetOwnVersion())"},
	{"claim includes the seal", "master/partial.go", "case len(request.File.Leaf) > 0 && ", "case false && "},
	{"partial copy obeys the claim", "master/partial.go", "state.bound.MayConflict(request.File.Index, item.Kind, mode) || ", ""},
	{"partial copy grants no write", "intent/intent.go", "if resource.PR.Covers(mode) {", "if true {"},
	{"partial copy suspends its queues", "master/listener.go", "return (*Master)(l).IsPartial(group)", "return false"},
	{"takeover restarts after a death", "master/viewchange.go", "slices.ContainsFunc(current.owners, isDead)", "false"},
	{"compact copy awaits no answer", "master/compact.go", " || slices.ContainsFunc(state.awaited, mayAnswer)", " || mayAnswer(0)"},
	{"doubtful copy is not reported", "master/superseded.go", "!d.Network.HasReceivedUpTo(current.directory, current.movedEpoch):", "false:"},
	{"orphans wait for all reports", "directory/orphan.go", " && d.getShard(d.Groups.Get(groupCell).Hash).isComplete {", " {"},
}

// replayMutations can only be caught by a test with restarts.
var replayMutations = []mutation{
	{"predecessor counts as a user", "directory/users.go", "range predecessors {", "range predecessors[:0] {"},
	{"group without an entry may have locks", "directory/round.go", " && len(current.predecessors) == 0:", ":"},
	{"waiter keeps its ticket", "master/replay.go", "if current.isRebuilt || mayBeCombined ||", "if mayBeCombined ||"},
	{"combined waiter keeps its ticket", "master/replay.go", "if mayBeCombined {", "if false {"},
	{"compact copy sorts its waiters", "master/compact.go", "state.predecessors[waiter.copyCell] == id", "false"},
	{"adopted range waiter is examined", "locktable/adopt.go", "t.getRangeIndex(lock).makePending(t.findClaim(cell))", ""},
}

// overlapMutations are caught by TestSeedsWithOverlappingFaults, some only in more seeds than CI runs, and by a script.
var overlapMutations = []mutation{
	{"adopted lock has the requested mode", "master/replay.go", "!lock.Mode.Covers(item.Mode) {", "!item.Mode.IsValid() {"},
	{"later lookup drops a parked request", "master/lookup.go", "m.Parked.dropParkedLookup(&message.LookupID, reference)", ""},
}

// rackMutations are caught by a script or by TestSeedsWithRacks.
var rackMutations = []mutation{
	{"result waits for the backup", "directory/copysender.go", "s.setBarrier(shardIndex, current.receiver)", ""},
	{"backup gets a new user", "directory/lookup.go", "d.logUpdate(groupCell, lookup.Requester)", ""},
	{"backup gets a new master", "directory/entry.go", "d.logChange(groupCell, previous, 0)", ""},
	{"backup gets a claim", "directory/takeover.go", "d.logUpdate(groupCell, 0); ", ""},
	{"master keeps an early user", "master/earlyusers.go", "len(*users)+1-int(message.EarlyCount)", "len(*users)"},
	{"early forward of an earlier term", "master/earlyusers.go", "message.Epoch < e.node.GetShard(message.Hash).Epoch", "false"},
	{"early users are reported", "recovery/report.go", "r.master.EarlyUsers.Report(index)", ""},
	{"copy may lack early users", "directory/entrycopy.go", " || d.shards[index].isOpen && ", " || false && "},
	{"copy lacks what its source lacks", "directory/entrycopy.go", "entry.flags&mayLackUsers != 0 || ", ""},
	{"owner lists itself in an incomplete entry", "directory/entrycopy.go", "d.addUser(entry, d.Self)", ""},
	{"no early forward within the rack", "directory/earlyforward.go", "!s.copies[shardIndex].hasRack || ", "true || "},
	{"no early forward for the owner", "directory/earlyforward.go", "lookup.Requester == d.Self, ", ""},
	{"no early forward for the master", "directory/earlyforward.go", ", lookup.Requester == master", ""},
	{"no early forward with a value block", "directory/earlyforward.go", "lookup.Acquisition.Options&peer.OptionValue != 0", "false"},
	{"no early forward during a round", "directory/earlyforward.go", "d.shards[index].round != nil", "false"},
	{"early forwards have a window", "directory/earlyforward.go", " && d.sender.earlyCounts[index] < earlyWindowLength", " && d.sender.earlyCounts[index] <= earlyWindowLength"},
	{"reported user closes the window", "directory/missingusers.go", "d.sender.closeEarlyWindow(d.GetShardIndex(d.Groups.Get(groupCell).Hash))", ""},
	{"absent member counts as a user", "directory/missingusers.go", "d.addUser(entry, id)", ""},
	{"report completes an inherited entry", "directory/shard.go", "d.addMissingUser(groupCell, sender)", ""},
	{"rebuild waits for missing users", "directory/orphan.go", "d.completeUsers(groupCell) && ", ""},
	{"takeover waits for missing users", "directory/takeover.go", "!d.completeUsers(groupCell)", "false"},
	{"migration waits for missing users", "directory/lookup.go", "!d.completeUsers(groupCell)", "false"},
	{"results of an ended term are dropped", "directory/shard.go", "d.dropResults(previous)", ""},
	{"bypassed copy is not inherited", "directory/arbiter.go", "a.bypassed[message.ShardIndex] = message.CopyVersion", ""},
	{"only a complete copy is inherited", "directory/copyreceiver.go", "case isLastPair && last.phase == copyComplete:", "case isLastPair && previous.Member == r.Self:\nlast.version++\nfallthrough\ncase false:"},
	{"only a copy of the last pair is inherited", "directory/copyreceiver.go", " && previous.Epoch == r.View.GetBackup(shardIndex).PreviousEpoch", ""},
	{"creation needs a copy or all reports", "directory/lookup.go", "entry == nil && !shard.mayHide():", "entry == nil:"},
	{"unreported copy is rebuilt", "directory/shard.go", "\t\tentry.master = 0\n", ""},
	{"frozen value replaces a lost commit", "directory/shard.go", "case generation > message.MasterGeneration && ", "case false && "},
	{"skipped term is doubted", "master/superseded.go", "mayHaveSkippedTerm && d.IsDemotedBefore(next)", "mayHaveSkippedTerm && false"},
	{"takeover follows a held creation", "directory/takeover.go", "if d.results.hasResult(", "if false && d.results.hasResult("},
	{"takeover waits for all reports", "directory/takeover.go", "!d.getShard(hash).isComplete || ", ""},
}

// intentMutations are caught by a script or by TestSeedsWithRackTakeovers.
var intentMutations = []mutation{
	{"claim covers the master's rack", "master/claim.go", "if !intent.IsBounded(&current.Confirmed, demand.Intents) {", "if owner != c.Self && current != readOnlyClaim {"},
	{"outsider's write needs a claim", "master/claim.go", "demand.Intents) {", "demand.Intents) || demand.Intents == intent.OfOutsider {"},
	{"read of the rack needs a claim", "intent/record.go", "kinds = d.Locks", ""},
	{"narrowing keeps the rack's locks", "locktable/readable.go", "slots.Add(file.getIndex(), resource.Kind(kind))", "_ = kind"},
	{"read-only claim needs a scan", "master/readonly.go", " || c.findWrittenSlots(cell, groupCopy) != (peer.Slots{})", " || peer.IntentCount == 0"},
	{"other user needs the service lease", "master/claim.go", "= !c.HasServiceLease(epoch)", "= owner == c.Self && !c.HasServiceLease(epoch)"},
	{"claim is of one shard term", "directory/takeover.go", " || message.ShardEpoch != d.GetShard(message.Hash).Epoch", ""},
	{"claim ends with the next master's service", "directory/entry.go", "entry.state != entryMastered && state == entryMastered", "false"},
	{"only a demoted user is omitted", "intent/intent.go", " && member.IsDemoted()", ""},
	{"missing user is not told the master", "master/lookup.go", " || m.lacksUser(cell, message.Requester)", ""},
	{"rack's delegate uses every slot", "locktable/readable.go", "return peer.AllSlots()", ""},
	{"rack's delegation needs a claim", "intent/record.go", " || d.IsDelegation && intent == peer.DomainLocks", ""},
	{"replay in a child needs a claim", "master/claim.go", "return c.host.isChild(cell) || ", "return "},
}

// valueMutations are caught by TestSeedsWithValues.
var valueMutations = []mutation{
	{"report waits for a migration's target", "recovery/report.go", "if !r.master.CanReport(group.Copy) {", "if false {"},
	{"result of a former directory is ignored", "master/target.go", "if message.ShardEpoch != m.GetShard(message.Hash).Epoch {", "if false {"},
	{"failed commit keeps a frozen value", "master/target.go", ", !isCommitted && m.canOutlastDirectory(current) && current.outgoing.mayBeActivated", ""},
	{"unread value waits for protection", "requester/client.go", "r.Protector.requireProtection(lock)", ""},
	{"unprotected value is collected", "requester/collect.go", " || r.UnsentStores.hasUnsentStore(lock)", ""},
	{"unsent store is collected", "recovery/recovery.go", "r.requester.UnsentStores.PrepareView(next)", ""},
	{"sent store is not collected", "link/link.go", "return offset > l.readLimitOffset", "return true"},
	{"store is unsent only in its generation", "requester/unsentstore.go", " || location.generation.Load() != position.generation", ""},
}

// backupMutations are caught by a script or by TestSeedsWithValuesAndRestarts.
var backupMutations = []mutation{
	{"writer waits for the revocation", "master/revocation.go", " && b.Network.HasProcessed(awaited.member, awaited.offset)", ""},
	{"revocation deletes the backup", "requester/backup.go", "b.deleteBackup(cell)\n\t\treturn", "return"},
	{"migration waits for the revocation", "master/source.go", "if m.Backups.canEndTransfer(current) {", "if true {"},
	{"backup is of the last generation", "requester/backup.go", "backup.generation.Load() == job.supersededGeneration", "true"},
	{"demotion ends a backup", "requester/backup.go", " && backup.demotedEpoch == b.View.FindMember(b.Self).DemotedEpoch", ""},
	{"no backup beside a writer", "master/backup.go", " || b.Table.HasWriter(target)", ""},
}

// workerMutations are caught by a script or by TestSeedsWithWorkers.
var workerMutations = []mutation{
	{"frames wait for their workers", "node/clock.go", "workerVersion <= h.View.Workers.Version() || h.IsWorker", "true"},
	{"exit of a worker starts a segment", "node/clock.go", "max(n.Network.Clock, first)", "max(n.Network.Clock, first&^counterMask)"},
	{"removed worker is purged", "master/viewchange.go", "m.applyMembers(m.View.Epoch, m.WorkerChanges.HasRemoved)", "m.applyMembers(m.View.Epoch, false)"},
	{"worker's delegation ends with its demotion", "node/succession.go", "return n.View.Workers.Version()", "return 1 << 31"},
}

// delegationMutations are caught by a script or by TestSeedsWithDelegation.
var delegationMutations = []mutation{
	{"seal waits for an earlier master's delegates", "master/seal.go", "case current != nil && current.FindImported() != nil:", "case false:"},
	{"seal keeps the delegated files", "master/seal.go", "current.EachLeaf(filter.Add)", ""},
	{"writer waits for the recall", "master/recall.go", "if !cause.isPresent {", "if false {"},
	{"only readable resources are delegated", "master/delegation.go", " && d.table.IsReadable(locktable.Address{Group: cell, File: file, Kind: kind})", " && locktable.TagLock > 0"},
	{"only readable files are read ahead", "locktable/neighbors.go", " && t.isReadable(file, kind)", ""},
	{"recalled resource is not read ahead", "delegation/term.go", "next.State != Open || ", ""},
	{"recalled resource is not delegated", "delegation/term.go", " && target.State == Open && ", " && "},
	{"delegate obeys a recall", "requester/delegation.go", "held.resources.Remove(message.Key.Split())", ""},
	{"suspended delegate grants nothing", "requester/delegation.go", " || !d.CanServe()", ""},
	{"registration precedes the return", "requester/delegation.go", "held.lockCount > 0 && location.has(needsUpdates):", "false:"},
	{"refused registration voids a return", "master/recall.go", "holder.RefusalCount != message.RefusalCount", "false"},
	{"new master waits for old delegates", "delegation/term.go", "return File{[...]int32{1, 1, 1}}", "return File{}"},
	{"master shares a delegated resource's number", "master/recall.go", "answer.SharedSequences[index] =", "_, _ = index,"},
	{"reader passes only demoted delegates", "master/recall.go", "!d.mayDelegateGrant(current, target)", "true"},
}

// sizeDetector stands for isCaughtAtSize.
const sizeDetector = "size"

// detectors lists the tests that may catch a mutation, in the order of trial.
var detectors = []string{"TestScripts", "TestLateRecordsOfPredecessorAreIgnored", "TestSeeds", sizeDetector, "TestSeedsWithDemotion", "TestInjectAtEveryStep", "TestExplore", "TestExploreSealing", "TestExploreTakeover", "TestExploreCombining"}

var violationPattern = regexp.MustCompile(`(seed \d+, step \d+|final states): .{0,90}|\S+ \(.*\n.*transcript differs`)

// TestMutations builds this package's tests with each safeguard removed in turn, and requires
// one of them to fail. The result means something only if they all pass unchanged.
func TestMutations(t *testing.T) {
	mode := os.Getenv("LOFTLOCK_MUTATION_TESTS")
	if mode == "" {
		t.Skip("this test takes minutes: set LOFTLOCK_MUTATION_TESTS to 1, or to all to try every detector")
	}
	for _, tested := range slices.Concat(mutations, replayMutations, overlapMutations, rackMutations, intentMutations, reserveMutations, valueMutations, backupMutations, workerMutations, delegationMutations) {
		t.Run(tested.name, func(t *testing.T) {
			t.Parallel()
			binary, isCaught := buildMutant(t, tested, "."), false
			candidates := detectors
			switch {
			case slices.Contains(replayMutations, tested):
				candidates = []string{"TestExploreRestart", "TestSeedsWithRestarts"}
			case slices.Contains(overlapMutations, tested):
				candidates = []string{"TestScripts", "TestSeedsWithOverlappingFaults"}
			case slices.Contains(rackMutations, tested):
				candidates = []string{"TestScripts", "TestSeedsWithRacks"}
			case slices.Contains(intentMutations, tested):
				candidates = []string{"TestScripts", "TestSeedsWithRackTakeovers"}
			case slices.Contains(reserveMutations, tested):
				candidates = []string{"TestDeathAfterRefillLeavesEveryGroupMastered"}
			case slices.Contains(valueMutations, tested):
				candidates = []string{"TestScripts", "TestSeedsWithValues"}
			case slices.Contains(delegationMutations, tested):
				candidates = []string{"TestScripts", "TestSeedsWithDelegation"}
			case slices.Contains(workerMutations, tested):
				candidates = []string{"TestScripts", "TestSeedsWithWorkers"}
			case slices.Contains(backupMutations, tested):
				candidates = []string{"TestScripts", "TestSeedsWithValuesAndRestarts"}
			}
			for _, detector := range candidates {
				if isCaught && mode != "all" {
					break
				}
				if detector == sizeDetector {
					isCaught = isCaughtAtSize(t, tested) || isCaught
					continue
				}
				command := exec.CommandContext(t.Context(), binary, "-test.run=^"+detector+"$", "-test.failfast", "-test.cpu=1", "-seed-count=3000", "-max-failure-count=1")
				output, _ := command.CombinedOutput() // a violation is recognized by its message
				if found := violationPattern.Find(output); found != nil {
					isCaught = true
					t.Logf("%s: caught by %s: %s", tested.name, detector, strings.Join(strings.Fields(string(found)), " "))
				}
			}
			if !isCaught {
				t.Error("no check reported a violation")
			}
		})
	}
}

var capViolationPattern = regexp.MustCompile(`node \d+ used \d+ bytes of \d+|without reservation`)

// isCaughtAtSize reports whether the engine's tests with a stalled peer exceed a
// cap. They hold far more locks than a seed, few of which come near the cap.
func isCaughtAtSize(t *testing.T, tested mutation) bool {
	t.Helper()
	output, _ := exec.CommandContext(t.Context(), buildMutant(t, tested, "../../engine"), "-test.run=StayUnderCap$|KeepTheirValues$").CombinedOutput()
	found := capViolationPattern.Find(output)
	t.Logf("%s: the engine's tests report %q", tested.name, found)
	return found != nil
}

// buildMutant returns the path of the test binary of packagePath with the mutation. No source file changes.
func buildMutant(t *testing.T, tested mutation, packagePath string) string {
	t.Helper()
	path := requireValue(filepath.Abs(filepath.Join("../../engine", tested.file)))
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
