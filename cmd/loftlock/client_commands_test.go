package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestClientCommands(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 4})
	// expectOutput runs a command line on node 1 and requires the given outcome.
	expectOutput := func(commandLine string, expectedCode int, expectedText string) []byte {
		t.Helper()
		command := exec.CommandContext(clustertest.NewContext(t), cluster.GetBinary(), strings.Split(commandLine, " ")...)
		command.Env = append(os.Environ(), "LOFTLOCK_SOCKET="+cluster.GetSocketPath(1), "GORACE=atexit_sleep_ms=0")
		output, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), expectedText) {
			t.Fatalf("%.80s: error %v, expected exit code %d and %q in:\n%s", commandLine, err, expectedCode, expectedText, output)
		}
		return output
	}
	target := loftlock.Resource{Lockspace: "show", Name: "/a/\x1b.1001.exr", Kind: loftlock.Open}
	lock, err := clustertest.Dial(t, cluster, 2).Lock(clustertest.NewContext(t), target, loftlock.PR)
	if err != nil {
		t.Fatal(err)
	}

	bytes := loftlock.WithRange(loftlock.Range{Start: 10, Last: 19}, 0)
	_, err = clustertest.Dial(t, cluster, 2).Lock(t.Context(), loftlock.Resource{Name: "ranges"}, loftlock.EX, bytes)
	if err != nil {
		t.Fatal(err)
	}
	expectOutput("locks ranges", 0, "granted  EX[10-19]")

	expectOutput("--version", 0, "client protocol")
	expectOutput("run --help", 0, "LOFTLOCK_SEQUENCE")
	expectOutput("--socket "+cluster.GetSocketPath(3)+" run -n -E 9 --lockspace show --kind open "+target.Name+" -- true", 9, "")
	expectOutput("status", 0, "members: 4 active")
	expectOutput("top -n 2 -d 100ms", 0, "node-4")
	expectOutput("top -n 1 --json", 0, `"coordinator_node":`)
	expectOutput("locks unused --json", 0, `"waiting": []`)
	expectOutput("locks --lockspace show "+target.Name, 0, `"/a/\x1b.1001.exr" in lockspace show`)

	expectOutput("remaster pin --lockspace show /a/\x1b.1050.exr NODE-3", 0, "")
	var dump loftlock.LockDump
	err = json.Unmarshal(expectOutput("locks --json --lockspace show --kind open /a/./\x1b.1001.exr", 0, ""), &dump)
	if err != nil || dump.MasterNode != 3 || !dump.Pinned || len(dump.Granted) != 1 ||
		dump.Granted[0].Node != 2 || int(dump.Granted[0].PID) != os.Getpid() || dump.Granted[0].Sequence != lock.Sequence() {
		t.Fatalf("the dump is %+v, error %v", dump, err)
	}
	expectOutput("remaster unpin --lockspace show "+target.Name, 0, "")
	expectOutput("locks --json --lockspace show "+target.Name, 0, `"pinned": false`)
	for _, action := range []string{"pause", "resume"} {
		expectOutput("remaster "+action, 0, "")
		clustertest.WaitUntil(t, "the status reflects "+action, func() bool {
			return strings.Contains(string(expectOutput("status --json", 0, "")), fmt.Sprintf("\n  \"policy_paused\": %v", action == "pause"))
		})
	}

	expectOutput("status --socket "+cluster.GetDirectory()+"/missing.sock", 1, "missing.sock\": no such file")
	expectOutput("locks", 1, "NAME is missing")
	expectOutput("locks "+strings.Repeat("x", 5000), 1, "has 5000 bytes")
	expectOutput("remaster move x render99", 1, `unknown node "render99"`)
	expectOutput("fence ack 2", 1, "has not been declared dead")
	expectOutput("drain --socket "+cluster.GetSocketPath(4), 0, "node 4 has left")
}
