package lockrun_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestArgumentsOfFlockAreAccepted(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	for _, arguments := range []string{
		"-s -e --nb /a echo -n -s",
		"-Fen /a echo -n -s",
		"--nonblocking -o -- /a echo -n -s",
		"/a -n -- echo -n -s",
	} {
		j := newRunJob(t, daemon.SocketPath, strings.Fields(arguments)...).start()
		session, request := grantLock(daemon)
		confirmUnlock(session)
		j.expectExit(0, "")
		if output := j.readFile("stdout"); request.Flags != wire.FlagTry || request.Modes[1] != resource.EX || output != "-s" {
			t.Errorf("run %s: request is %+v, output %q", arguments, request, output)
		}
	}
}

func TestExactNameIsSentUnchanged(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newRunJob(t, daemon.SocketPath, "--exact", "./a//b", "true").start()
	session, request := grantLock(daemon)
	if name := string(request.Name); name != "./a//b" {
		t.Errorf("name is %q", name)
	}
	confirmUnlock(session)
	j.expectExit(0, "")
}

func TestCloseReleasesLockAndSparesDescendants(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newRunJob(t, daemon.SocketPath, "-o", "/a", "-c", "("+writerScript+") & exit 3").start()
	session, _ := grantLock(daemon)
	confirmUnlock(session)
	j.expectExit(3, "")
	pids := j.waitForWriters()
	j.waitForWrites()
	session.ExpectClose()
	j.createFile("finish")
	for _, pid := range pids {
		clustertest.WaitUntil(t, "the writer exits", func() bool { return getProcessState(pid) == "Z" })
	}
}

func TestUnsetPathHasDefaultAndStaysUnset(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newJob(t, daemon.SocketPath, "sh", "-c", `exec env -u PATH "$LOFTLOCK" run /a printenv PATH`).start()
	session, _ := grantLock(daemon)
	confirmUnlock(session)
	j.expectExit(1, "") // printenv's status for an unset variable
}

func TestSignalInvalidatesValueBlockOfWriter(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	for _, testCase := range []struct {
		mode, script string
		exitCode     int
		expected     bool
	}{
		{"EX", "kill -KILL $$", 137, true},
		{"PW", `exec 2>&1; sh -c 'kill -TERM $$'; exit $?`, 143, true},
		{"EX", `setsid --fork sh -c 'kill -KILL $$'`, 0, true},
		{"EX", "exit 1", 1, false},
		{"PR", "kill -KILL $$", 137, false},
	} {
		j := newRunJob(t, daemon.SocketPath, "--mode", testCase.mode, "/a", "-c", testCase.script).start()
		session, _ := grantLock(daemon)
		for _, unlock := range confirmUnlock(session) {
			if isInvalidated := unlock.Flags&wire.FlagInvalidate != 0; isInvalidated != testCase.expected {
				t.Errorf("%+v: unlock flags are %#x", testCase, unlock.Flags)
			}
		}
		j.expectExit(testCase.exitCode, "")
	}
}

func TestSharedLockPassesWaitersOnlyInsideItsHolder(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	for sequence, expected := range map[int]wire.Flags{77: wire.FlagTry | wire.FlagIgnoreWaiters, 7: 0} {
		j := newRunJob(t, daemon.SocketPath, "-s", "/a", "true")
		j.Env = append(j.Env, linksearch.EnclosingVariable+"="+linksearch.FormatGrant("/b", 7)+" "+linksearch.FormatGrant("/a", 77))
		j.start()
		session := daemon.AcceptWithLease(time.Hour)
		session.SendEvents(wire.Event{Type: wire.EventFailed, ID: session.ExpectRequest(wire.RequestLock).ID, Status: wire.StatusWouldBlock})
		for _, dump := range [][]byte{
			[]byte(`{"granted": []}`), // of the name within the volume
			fmt.Appendf(nil, `{"granted": [], "master_node": 99, "demoted_node": %d, "omitted_count": 1}`, fakedaemon.Node),
			[]byte(`{"granted": [], "master_node": 99, "demoted_node": 99, "omitted_count": 1}`),
			fmt.Appendf(nil, `{"granted": [{"node": %d, "mode": "PR"}]}`, fakedaemon.Node),
			fmt.Appendf(nil, `{"granted": [{"node": %d, "pid": %d, "sequence": %d, "mode": "PR"}]}`, fakedaemon.Node, os.Getpid(), sequence),
		} {
			session.SendEvents(wire.Event{Type: wire.EventAdmin, ID: session.ExpectRequest(wire.RequestAdmin).ID, Payload: dump})
		}
		request := session.ExpectRequest(wire.RequestLock)
		if request.Flags != expected {
			t.Errorf("holder with sequence %d: request flags are %#x, expected %#x", sequence, request.Flags, expected)
		}
		grantNames(session, request)
		confirmUnlock(session)
		j.expectExit(0, "")
	}
}

func TestNestedRunRepeatsDumpThatMayLackItsJob(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newRunJob(t, daemon.SocketPath, "/a", "true")
	j.Env = append(j.Env, fmt.Sprint("LOFTLOCK_JOBS=", os.Getpid()))
	j.start()
	session := daemon.AcceptWithLease(time.Hour)
	request := session.ExpectRequest(wire.RequestAdmin)
	firstQuery := string(request.Payload)
	for _, test := range []struct {
		demotedNode uint32
		isRepeated  bool
	}{{fakedaemon.Node, true}, {99, true}, {98, false}} {
		dump := fmt.Appendf(nil, `{"granted": [], "master_node": 99, "demoted_node": %d, "omitted_count": 1}`, test.demotedNode)
		session.SendEvents(wire.Event{Type: wire.EventAdmin, ID: request.ID, Payload: dump})
		if request = session.ExpectRequest(wire.RequestAdmin); (string(request.Payload) == firstQuery) != test.isRepeated {
			t.Fatalf("%+v: the query %s follows %s", test, request.Payload, firstQuery)
		}
	}
}
