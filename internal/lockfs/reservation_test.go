package lockfs

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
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

func TestPeriodicSignalsHideNoDeadlock(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{Settings: map[string]any{"deadlock_timeout": "500ms"}})
	var interpreters []func(string) error
	for index, mount := range f.mounts[:2] {
		interpreters = append(interpreters, f.startInterpreter(mount.mountpoint))
		f.check(interpreters[index](fmt.Sprintf(`import signal; fcntl.lockf(open_file("lock"), fcntl.LOCK_EX, 1, %d); `+
			`remaining = [0] * 300; signal.signal(signal.SIGALRM, lambda *_: remaining.pop())`, index)))
	}
	var results []<-chan error
	for index, runLine := range interpreters {
		results = append(results, startOperation(func() error {
			return errors.Join(
				runLine(fmt.Sprintf(`signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1); fcntl.lockf(files["lock"], fcntl.LOCK_EX, 1, %d)`, 1-index)),
				runLine(`signal.alarm(0); os.close(files["lock"])`))
		}))
	}
	if err := errors.Join(f.waitForResult(results[0]), f.waitForResult(results[1])); !strings.Contains(fmt.Sprint(err), "deadlock") {
		t.Errorf("the calls returned %v: expected EDEADLK", err)
	}
}

// startWithoutSignals is startOperation for a lock call whose queue position matters. A signal, such as the SIGCHLD of a
// parallel test, would restart it.
func startWithoutSignals(operation func() error) <-chan error {
	return startOperation(func() error {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		var all, previous unix.Sigset_t
		all.Val[0] = ^all.Val[0]
		if err := unix.PthreadSigmask(unix.SIG_BLOCK, &all, &previous); err != nil {
			return err
		}
		return errors.Join(operation(), unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil))
	})
}
