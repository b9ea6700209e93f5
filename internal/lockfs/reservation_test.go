package lockfs

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// Three processes take turns, so that a request reaches the front of the queue only after several signals.
func TestPeriodicSignalsDoNotStarveAWaiter(t *testing.T) {
	t.Parallel()
	shared := newFixture(t, localcluster.Options{})
	for function, family := range map[string]string{"flock": flockFamily, "lockf": fcntlFamily} {
		t.Run(function, func(t *testing.T) {
			f := shared.forTest(t)
			prepare := fmt.Sprintf(`import signal, time; descriptor = open_file(%q); lock = fcntl.%[1]s`, function)
			for range 3 {
				runLine := f.startInterpreter(f.mounts[0].mountpoint)
				f.check(runLine(prepare))
				defer f.startLoop(func() error {
					return runLine(`lock(descriptor, fcntl.LOCK_EX); time.sleep(0.2); lock(descriptor, fcntl.LOCK_UN)`)
				})()
			}
			runInWaiter := f.startInterpreter(f.mounts[1].mountpoint)
			f.check(errors.Join(runInWaiter(prepare), runInWaiter(`remaining = [0] * 500; signal.signal(signal.SIGALRM, lambda *_: remaining.pop())`)))
			f.waitForWaiters(clustertest.Dial(t, f.cluster, 1), f.getResource(family, function, loftlock.Write), 2)
			f.check(runInWaiter(`signal.setitimer(signal.ITIMER_REAL, 0.06, 0.06); lock(descriptor, fcntl.LOCK_EX); signal.alarm(0)`))
			f.check(runInWaiter(`lock(descriptor, fcntl.LOCK_UN)`))
		})
	}
}

func TestAbandonedRestartedCallBlocksNobody(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	holder, contender := f.openFile(f.mounts[0].getPath("lock"), os.O_CREATE), f.openFile(f.mounts[0].getPath("lock"), os.O_RDONLY)
	runInWaiter := f.startInterpreter(f.mounts[1].mountpoint)
	f.check(runInWaiter(`import signal; open_file("lock"); ` +
		`signal.signal(signal.SIGALRM, lambda *_: remaining.pop() or signal.alarm(0) * remaining.pop())`))
	for range 5 {
		f.check(setFlock(holder, unix.LOCK_EX|unix.LOCK_NB))
		if runInWaiter(`remaining = [0, 1, 1]; signal.setitimer(signal.ITIMER_REAL, 0.06, 0.06); fcntl.flock(files["lock"], fcntl.LOCK_EX)`) == nil {
			t.Fatal("flock was granted beside the holder")
		}
		f.check(errors.Join(setFlock(holder, unix.LOCK_UN), setFlock(contender, unix.LOCK_EX|unix.LOCK_NB), setFlock(contender, unix.LOCK_UN)))
	}
}
