package fence

import (
	"errors"
	"fmt"
	"io/fs"
	"os/exec"
	"syscall"
)

const shellPath = "/bin/sh"

// watchdogScript reads the ID of a process group, and kills the group if its input ends before a second line.
const watchdogScript = `trap '' HUP INT TERM; read -r group && { read -r end || kill -s KILL -- "-$group"; }`

// runWithWatchdog runs command, which starts a process group, and has that group killed if this process exits first.
// Pdeathsig reaches only the first process, and a child could fence a node that has rejoined meanwhile.
func runWithWatchdog(command *exec.Cmd) error {
	watchdog := &exec.Cmd{
		Path: shellPath, Args: []string{"sh", "-c", watchdogScript}, SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	input, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if errors.Is(err, fs.ErrNotExist) {
		return command.Run() // A container image may have no shell.
	} else if err != nil {
		return fmt.Errorf("start the watchdog: %w", err)
	}
	// A watchdog that has been killed does not change the command's result.
	if err = command.Start(); err == nil {
		_, _ = fmt.Fprintln(input, command.Process.Pid)
		err = command.Wait()
		_, _ = fmt.Fprintln(input)
	}
	_, _ = input.Close(), watchdog.Wait()
	return err
}
