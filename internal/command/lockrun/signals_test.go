//go:build cgo

package lockrun_test

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
)

func TestIgnoredSignalsStayIgnored(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newJob(t, daemon.SocketPath, "sh", "-c", `trap '' QUIT USR1 PIPE TERM ALRM XFSZ
grep SigIgn /proc/self/status > expected; exec "$LOFTLOCK" run /a grep SigIgn /proc/self/status`).start()
	session, _ := grantLock(daemon)
	confirmUnlock(session)
	j.expectExit(0, "")
	if actual, expected := j.readFile("stdout"), j.readFile("expected"); actual != expected {
		t.Fatalf("the command has %q, expected %q", actual, expected)
	}
}
