package lockrun_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

// The fake daemon stands for a stalled one: it neither renews the lease nor kills the descendants.
func TestDescendantsStopWithoutAnyProcessOfRun(t *testing.T) {
	knownissue.ExpectFailure(t, "the file of writes grew")
	j, session := startScript(t, writerScript)
	j.waitForWriters()
	defer j.createFile("finish")
	supervisorPID := getPeerPID(t, session)
	requireSuccess(t, j.Process.Kill())
	j.expectExit(-1, "")
	killWatchdog(t, supervisorPID)
	requireSuccess(t, unix.Kill(supervisorPID, unix.SIGKILL))
	expireLease(session)
	j.expectNoWrites()
}
