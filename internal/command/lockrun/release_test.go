package lockrun_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/command/lockrun"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const createLinkScript = `mkdir v1 v2 && ln -s v1 current && `

func TestChangedPathIsReportedInSuspension(t *testing.T) {
	t.Parallel()
	daemon := fakedaemon.Listen(t)
	j := newJob(t, daemon.SocketPath, "sh", "-c", createLinkScript+`exec "$LOFTLOCK" run current/scene sh -c "$0"`,
		`ln -sfn v2 current; echo $$ >pids; while [ ! -e finish ]; do :; done`).start()
	session := daemon.AcceptWithLease(time.Hour)
	for handle := range uint32(4) { // The relative and the absolute path, the volume's path and the entry.
		session.SendEvents(fakedaemon.NewGrant(session.ExpectRequest(wire.RequestLock), wire.Grant{Handle: handle + 1, Sequence: 77}))
	}
	j.waitForText("pids", "\n")
	pid, err := strconv.Atoi(strings.TrimSpace(j.readFile("pids")))
	requireSuccess(t, err)
	expireLease(session)
	j.waitForText("stderr", "the command is stopped")
	j.createFile("finish")
	clustertest.WaitUntil(t, "the command has exited", func() bool { return unix.Kill(pid, unix.SIGCONT) != nil })
	j.expectExit(lockrun.ExitLockLost, "the locked path has changed")
}

func TestStatusWaitsForHelperOfCLibrary(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 1})
	// The second shell has the arguments of a helper, and exits after the command as that does.
	const script = `ln -sfn v2 current; mkfifo pipe; sh -c 'exec 3<pipe; read -r line <&3; i=0; while [ $((i += 1)) -lt 20000 ]; do :; done' library-helper 1 & exec 3>pipe`
	newJob(t, cluster.GetSocketPath(1), "sh", "-c", createLinkScript+`exec "$LOFTLOCK" run -s current/scene -c "$0"`, script).
		start().expectExit(lockrun.ExitLockLost, "the locked path has changed")
}
