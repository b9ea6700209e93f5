package lockrun

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/processtree"
)

// watchdogVariable marks the watchdog.
const watchdogVariable = "LOFTLOCK_SUPERVISOR_WATCHDOG"

// runWatchdog is the supervisor's parent for as long as that runs. It continues a stopped supervisor, and kills the
// descendants of one that has died.
func runWatchdog() error {
	supervisorPID, startErr := 0, errors.Join(os.Unsetenv(watchdogVariable), processtree.BecomeSubreaper())
	if startErr == nil {
		supervisorPID, startErr = startProcess("/proc/self/exe", os.Args, nil)
	}
	_, _ = unix.Setsid() // It fails only for a group's leader, and this process inherited its group.
	for _, number := range commandSignals {
		signal.Ignore(number)
	}
	shared, control, err := takeDescriptors()
	if err != nil {
		return err
	}
	outcome := *newFailureOutcome(failure{ExitSystemError, fmt.Errorf("cannot start the supervisor process: %w", startErr)})
	if startErr == nil {
		_ = os.WriteFile("/proc/self/comm", []byte("run-watchdog"), 0)
		releaseInheritedDescriptors(shared)
		status := waitForChild(supervisorPID, syscall.WUNTRACED)
		for ; status.Stopped(); status = waitForChild(supervisorPID, syscall.WUNTRACED) {
			continueSupervisor(supervisorPID)
		}
		if status == 0 {
			return nil
		}
		outcome = handleSupervisorExit(processtree.New(), status)
	}
	outcome.Type = packetExit
	control.sendPacket(outcome)
	return nil
}

// continueSupervisor ends a stop, unless the supervisor has no command yet and so takes part in job control.
func continueSupervisor(pid int) {
	if groupID, _ := unix.Getpgid(pid); groupID == pid {
		_ = unix.Kill(pid, unix.SIGCONT)
	}
}
