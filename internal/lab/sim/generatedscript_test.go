package sim

import (
	"strings"
	"testing"
)

// The model requires each ticket to last, and the grants to follow the tickets.
func TestRestartKeepsCombinedWaitersInLongQueue(t *testing.T) {
	const writerCount, burstCount, burstLength = 2100, 3, 40
	script := "start 3 demotion acyclic\nmove f 1\nwait 500ms\nlock 3a f PR\n" +
		"batch " + strings.Repeat("lock 2a f EX, ", writerCount-1) + "lock 2a f EX\n" +
		strings.Repeat("batch "+strings.Repeat("lock 3b f PR, ", burstLength)+"lock 3b f PR\nlock 2b f EX\n", burstCount) +
		"exit 3\nreplace 3\nwait 100ms\nunlock 4a f\ndisconnect 2a\n"
	transcript, err := runScript(script)
	if err != nil {
		t.Fatal(err)
	}
	_, afterRestart, _ := strings.Cut(transcript, "replace 3\n")
	queuedCount, grantCount := strings.Count(afterRestart, "4b queued"), strings.Count(afterRestart, "4b granted")
	if queuedCount != burstCount*(burstLength+1) || grantCount != burstLength+1 {
		t.Errorf("after the restart %d readers got a ticket and %d a grant, expected %d and %d",
			queuedCount, grantCount, burstCount*(burstLength+1), burstLength+1)
	}
}

// requireLastEvent runs a script, whose transcript must end with the expected event.
func requireLastEvent(t *testing.T, script, expected string) {
	t.Helper()
	transcript, err := runScript(script)
	if err != nil {
		t.Fatal(err)
	}
	if !strings.HasSuffix(transcript, "    "+expected+"\n") {
		t.Errorf("the last event is not %q:\n%s", expected, transcript[max(len(transcript)-300, 0):])
	}
}

// Directory entries may fill a successor up to the rebuild limit before its clients replay.
func TestReplayAboveRebuildLimit(t *testing.T) {
	requireLastEvent(t, "start 3 small demotion\nmove f 3\nlock 2a f EX\nlock 2b f EX\nbatch exit 2, hold-replay 2a\nreplace 2\n"+
		"fill 4 rebuild\nfinish-replay 4a\n", "4b queued")
}

func TestReplayGetsItsSealAboveAdmissionLimit(t *testing.T) {
	requireLastEvent(t, "start 2 small demotion fragments\nlock 2a /t/a EX\nlock 2a /t/b EX\nlock 2a /t/c EX\nlock 2b /t/c EX\n"+
		"batch exit 2, hold-replay 2a\nreplace 2\nfill 1 admission\nfill 3 admission\nfinish-replay 3a\n", "3b queued")
}

func TestSuccessorAcceptsNoMigrationDuringItsReplay(t *testing.T) {
	requireLastEvent(t, "start 3 demotion\nlock 3a f EX\nbatch exit 2, hold-replay 2a\nreplace 2\nmove f 2\n",
		"move failed: the target node declined the group: it is draining, restarting or has no memory for it")
}

func TestPlannedRestartsKeepDirectorySplit(t *testing.T) {
	requireSplitAfterTwoRestarts(t, "hand-over 3\n"+strings.Repeat("hand-over 2\n", 8))
}

func TestSavedSealsKeepDirectorySplit(t *testing.T) {
	requireSplitAfterTwoRestarts(t, "save-seals 2\nsave-seals 3\n")
}

// Only workers have the seal, and they restart together with its master.
func TestSavedSealsOfWorkersKeepDirectorySplit(t *testing.T) {
	requireLastEvent(t, "start 3 demotion fragments\njoin worker\njoin worker\nmove /t/a 2\nlock 4a /t/a EX\nlock 4a /t/b EX\nlock 5a /t/c EX\n"+
		"save-seals 4\nsave-seals 5\nbatch exit 2, exit 4, exit 5, hold-replay 5a, replace 2, replace 4, replace 5, hold-replay 7\nwait 1s\n"+
		"finish-replay 8a\nfinish-replay 7\nwait 1s\npin /t/a 1\nwait 1s\nmove /t/c 3\nwait 1s\ndump /t/a\n",
		"master=1 pinned=true granted=[4:EX] waiting=[] error=<nil>")
}

// Node 3's successor has no seal, and replays /t/c into the first fragment. The saved seal would route that name to a child.
func TestSavedSealIsIgnoredAfterReplayOfChildFile(t *testing.T) {
	requireLastEvent(t, "start 4 demotion fragments\nmove /t/a 2\nlock 2a /t/a EX\nlock 2a /t/b EX\nlock 3a /t/c EX\nlock 2a /t/d EX\n"+
		"save-seals 2\nbatch exit 2, exit 3, hold-replay 2a, replace 2, replace 3\nwait 1s\nfinish-replay 5a\nwait 1s\n"+
		"lock 1a /t/c EX\nunlock 6a /t/c\n", "1a granted /t/c EX\n    6a released")
}

// requireSplitAfterTwoRestarts restarts the master of a sealed fragment together with the only other node that has the seal.
// The fragment must then stay where it is when its child moves.
func requireSplitAfterTwoRestarts(t *testing.T, preparation string) {
	t.Helper()
	requireLastEvent(t, "start 4 demotion fragments\nmove /t/a 2\nlock 2a /t/a EX\nlock 2a /t/b EX\nlock 3a /t/c EX\n"+preparation+
		"batch exit 2, exit 3, hold-replay 3a, replace 2, replace 3, hold-replay 5\nwait 1s\nfinish-replay 6a\nfinish-replay 5\nwait 1s\n"+
		"pin /t/a 4\nwait 1s\nmove /t/c 3\nwait 1s\ndump /t/a\n", "master=4 pinned=true granted=[2:EX] waiting=[] error=<nil>")
}

// The master refuses the replays until the delegate has answered. They are too many for one flush.
func TestPostponedReplaysLeaveTheNodeIdle(t *testing.T) {
	requireLastEvent(t, "start 4 demotion acyclic\nmove f.00 3\nlock 1a f.00 EX\n"+strings.Repeat("lock 2a f.00 EX meta=PR\n", 1500)+
		"lock 4a f.01 PR delegate\nlock 4b f.00 NL delegate meta=PR try\nexit 2\nbatch stall 4 3, replace 2\nlock 1b g EX\n", "1b granted g EX")
}

func TestHandoverOutlastsSilentDirectory(t *testing.T) {
	polls := strings.Repeat("hand-over 2\n", 10)
	requireLastEvent(t, "start 4 demotion\nmove f 2\nlock 3a f NL\nlock 3b f EX value\nunlock 3b f value=new\n"+
		"pause 1\nhand-over 2\nwait 2s\n"+polls+"continue 1\nwait 1s\n"+polls+"exit 2\nreplace 2\nwait 1s\nlock 3b f PR value\n",
		"3b granted f PR value=new")
}

// Node 2's records for a rebuild arrive after its successor has replayed them. The long queue keeps the copy from being compact.
func TestLateRecordsOfPredecessorAreIgnored(t *testing.T) {
	requireLastEvent(t, "start 4 demotion acyclic\nmove f 3\nmove g 4\nlock 2a f EX\nlock 2b g EX\n"+strings.Repeat("lock 1a f EX\n", 300)+
		"pause 2\nfence 3\nwait 1s\nbatch stall 2 1, continue 2\nwait 1s\nexit 2\nbatch replace 2, stall 5 4\nwait 1s\n"+
		"resume 2 1\nresume 5 4\nwait 1s\nunlock 5a f\n", "1a granted f EX\n    5a released")
}

func TestCrashOfMasterKeepsValue(t *testing.T) {
	requireLastEvent(t, "start 3 demotion\nmove f 2\nlock 1a f NL\nlock 3a f EX value\nunlock 3a f value=new\n"+
		"exit 2\nreplace 2\nwait 1s\nlock 3a f PR value\n", "3a granted f PR value=new")
}

// A successor replays a child's file into the first fragment, and exits after that fragment's master. The child does not await it.
func TestSavedSealIsNotOfferedAfterExitOfOtherSuccessor(t *testing.T) {
	if _, err := RunWithValuesAndRestarts(5_004_042, nil); err != nil {
		t.Error(err)
	}
}
