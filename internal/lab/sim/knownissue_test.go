package sim

import (
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

// journal/bug-crash-of-master-loses-value-block.md
func TestCrashOfMasterKeepsValueWithoutBackup(t *testing.T) {
	knownissue.ExpectFailure(t, "the last event is not")
	requireLastEvent(t, "start 3 demotion\nmove f 2\nlock 2a f NL\nlock 3a f EX value\nunlock 3a f value=new\n"+
		"exit 2\nreplace 2\nwait 1s\nlock 3a f PR value\n", "3a granted f PR value=new")
}

// journal/bug-restart-loses-value-block.md
func TestRestartKeepsValueOfUnansweredUnlock(t *testing.T) {
	knownissue.ExpectFailure(t, "the last event is not")
	requireLastEvent(t, "start 3 demotion\nmove f 3\nlock 1a f NL\nlock 2a f EX value\nexit 2\nunlock 2a f value=new unacknowledged\n"+
		"replace 2\nwait 1s\nlock 3a f PR value\n", "3a granted f PR value=new")
}

// journal/bug-two-restarts-collapse-directory.md
func TestTwoCrashesKeepDirectorySplit(t *testing.T) {
	knownissue.ExpectFailure(t, "the last event is not")
	requireSplitAfterTwoRestarts(t, "")
}

// journal/bug-invented-replay.md
func TestReplayOfInventedLockFails(t *testing.T) {
	knownissue.ExpectFailure(t, "the invented lock got the error <nil>")
	_, err := runScript("start 3 demotion\nmove f 2\nlock 2b f NL\nlock 1a f PR\nlock 3a f EX\nexit 2\ninvent 2a f PR\nreplace 2\nwait 1s\n")
	if err == nil || !strings.Contains(err.Error(), "status 8") {
		t.Errorf("the invented lock got the error %v, expected status 8", err)
	}
}

// journal/bug-second-silent-node.md
func TestWriterBehindSilentHolderKeepsItsTurn(t *testing.T) {
	knownissue.ExpectFailure(t, "the last event is not")
	requireLastEvent(t, "start 4 demotion\nmove f 2\nlock 4a f PR\npause 4\ndemote 4\nlock 1a f EX\nlock 3a f PR\n", "3a queued")
}

// journal/bug-revocation-delays-and-refuses-requests.md
func TestWriterDoesNotWaitForSilentBackup(t *testing.T) {
	knownissue.ExpectFailure(t, "the last event is not")
	requireLastEvent(t, "start 3\nmove f 2\nlock 3a f NL\nlock 1a f EX value\nunlock 1a f value=old\nstall 2 3\nlock 1a f EX try\nwait 2s\n", "1a granted f EX")
}

// journal/intents.md
func TestWriterInGroupThatSilentRackReadsIsServed(t *testing.T) {
	knownissue.ExpectFailure(t, "the last event is not")
	requireLastEvent(t, "start 6 demotion racks\nmove f.1001 2\nlock 5a f.1001 PR\nwait 1s\nbatch pause 2, pause 5\ndemote 2 5\nlock 3a f.1002 EX\n", "3a granted f.1002 EX")
}
