package sim

import (
	"regexp"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

// triggerPattern matches the commands of a script that trigger its bug.
var triggerPattern = regexp.MustCompile(`(?m)^! .*\n`)

// requireEventDespiteTrigger requires the event expected both without and with the commands that start with "! ".
func requireEventDespiteTrigger(t *testing.T, script, expected string) {
	t.Helper()
	knownissue.ExpectFailure(t, "the transcript lacks")
	for index, variant := range []string{triggerPattern.ReplaceAllString(script, ""), strings.ReplaceAll(script, "\n! ", "\n")} {
		transcript, err := runScript(variant)
		if err != nil {
			t.Fatal(err)
		}
		if !strings.Contains(transcript, expected+"\n") {
			t.Fatalf("%s %q:\n%s", []string{"the script without its trigger lacks", "the transcript lacks"}[index], expected, transcript)
		}
	}
}

// The replay of f waits for worker 5, which has released its lock. Each other group of the restarted master stays partial meanwhile.
func TestReplayDoesNotWaitForSilentFormerReader(t *testing.T) {
	requireEventDespiteTrigger(t, `start 4 demotion
join worker
batch move f 4, move g.1001 4
lock 4a f PR
lock 4a g.1001 EX
! lock 5a f PR
! unlock 5a f
wait 1s
pause 5
demote 5
batch exit 4, replace 4
wait 2s
lock 3a g.1002 EX
wait 2s
`, "3a granted g.1002 EX")
}

// The worker has only used another file of the replayed lock's group.
func TestReplayDoesNotWaitForSilentWriterOfOtherFile(t *testing.T) {
	requireEventDespiteTrigger(t, `start 4 demotion
join worker
batch move f.1001 4, move g.1001 4
lock 4a f.1001 EX
lock 4a g.1001 EX
! lock 5a f.1002 EX
! unlock 5a f.1002
wait 1s
pause 5
demote 5
batch exit 4, replace 4
wait 2s
lock 3a g.1002 EX
wait 2s
`, "3a granted g.1002 EX")
}

// The directory deletes the claim of a master that is still in the view as a predecessor.
func TestReaderPassesSilentWorkerAfterRestartOfMaster(t *testing.T) {
	requireEventDespiteTrigger(t, `start 4 demotion
join worker
move f 4
lock 4a other EX
batch lock 3a f PR, lock 4a f PR, lock 5a f PR
batch unlock 3a f, unlock 4a f, unlock 5a f
wait 1s
pause 5
demote 5
! batch exit 4, replace 4
wait 1s
lock 3b f PR
wait 2s
`, "3b granted f PR")
}

// The master evicts the empty group while its shard moves, so the next directory rebuilds it from its users.
func TestFreeFileIsGrantedAfterDrainBesideSilentWorker(t *testing.T) {
	requireEventDespiteTrigger(t, `start 4 demotion
join worker
move f 1
lock 5a f EX
unlock 5a f
pause 5
demote 5
! drain 1
wait 1s
lock 3a f EX
wait 1s
`, "3a granted f EX")
}

// Every deadlock probe is dropped while any member has a successor.
func TestDeadlockIsDetectedBesideUnfinishedReplay(t *testing.T) {
	requireEventDespiteTrigger(t, `start 3 demotion
join worker
lock 4a h EX
! batch exit 4, hold-replay 4a
! replace 4
batch move f 2, move g 3
lock 1a f EX owner
lock 2a g EX owner
lock 2a f EX owner
lock 1a g EX owner
wait 10s
`, "failed: deadlock")
}

// The master's Remove is lost with directory 1, and the backup keeps an entry with value blocks until all servers have reported.
func TestEvictedGroupWithValueDoesNotWaitForSilentDirectory(t *testing.T) {
	requireEventDespiteTrigger(t, `start 4 demotion
move f 4
lock 4a f PR
unlock 4a f
! lock 4a f PR value
! unlock 4a f
wait 15s
pause 1
wait 15s
demote 1
lock 3a f PR
wait 2s
`, "3a granted f PR")
}

// The master cannot make a group read-only again whose generation is older than its service lease.
func TestReadOnlyGroupIsServedAfterSecondDemotion(t *testing.T) {
	requireEventDespiteTrigger(t, `start 6 demotion racks
move f 2
lock 2a f PR
lock 5a f PR
wait 1s
! demote 2 5
! promote 2
! promote 5
wait 1s
lock 4a f PR
unlock 4a f
wait 30s
batch pause 2, pause 5
demote 2 5
lock 3a f PR
wait 1s
`, "3a granted f PR")
}
