package sim

import (
	"strings"
	"testing"
)

// In each script node 1 lacks the view that has moved its shard, and gets it only 2 s after its client's query.
func TestDumpOnFormerDirectoryShowsNewHolder(t *testing.T) {
	const (
		demote    = "wait 1s\nbatch lag 1, stall 2 1\ndemote 1\n"
		moveShard = "wait 1s\nbatch lag 1, stall 2 1\nshard 2\n"
		catchUp   = "wait 2s\nbatch catch-up 1, resume 2 1\n"
	)
	for name, test := range map[string]struct{ script, expected string }{
		"own superseded copy": {
			"start 3 demotion\nmove f 1\nlock 2a f PR\n" + demote + "lock 3a f PR\ndump f on=1\n", "granted=[2:PR 3:PR]",
		},
		"new group after a demotion": {"start 3 demotion\n" + demote + "lock 3a f EX\ndump f on=1\n", "granted=[3:EX]"},
		"new group after a move":     {"start 3 demotion\n" + moveShard + "join\nlock 3a f EX\ndump f on=1\n", "granted=[3:EX]"},
	} {
		t.Run(name, func(t *testing.T) {
			transcript, err := runScript(test.script + catchUp)
			if err != nil {
				t.Fatal(err)
			}
			if !strings.HasSuffix(transcript, test.expected+" waiting=[] error=<nil>\n") {
				t.Errorf("the last event is no dump with %s:\n%s", test.expected, transcript)
			}
		})
	}
}

// Node 2 is the backup of the shard, and is not demoted.
func TestDumpBypassesSilentBackup(t *testing.T) {
	requireLastEvent(t, "start 3 demotion\nmove f 3\nlock 3a f EX\nwait 1s\npause 2\ndump f on=1\nwait 500ms\n",
		"master=3 pinned=false granted=[3:EX] waiting=[] error=<nil>")
}

func TestSeedWithDumpOnDemotedNode(t *testing.T) {
	if _, err := RunWithRackTakeovers(31_001_145, nil); err != nil {
		t.Error(err)
	}
}
