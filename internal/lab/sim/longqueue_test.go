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
