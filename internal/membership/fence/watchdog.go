package fence

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os/exec"
	"syscall"
	"time"
)

const shellPath = "/bin/sh"

// watchdogScript reads the ID of a process group, and kills the group if its input ends before a second line.
const watchdogScript = `trap '' HUP INT TERM; read -r group && { read -r end || kill -s KILL -- "-$group"; }`

// stallWatchdogScript also kills it if no line "alive" arrives for $2 seconds. $1 is the program timeout.
const stallWatchdogScript = `trap '' HUP INT TERM; read -r group || exit
while line=$("$1" -s KILL "$2" /bin/sh -c 'read -r line && echo "$line"'); do [ "$line" = alive ] || exit; done
kill -s KILL -- "-$group"`

type stallTimeoutKey struct{}

// WithStallTimeout makes the programs that run under the result end if this process stalls for timeout.
// It has no effect on a machine without the program "timeout".
func WithStallTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, stallTimeoutKey{}, timeout)
}

type beforeStartKey struct{}

// WithBeforeStart has hook called before each program that runs under the result. It may cancel that program's context.
func WithBeforeStart(ctx context.Context, hook func()) context.Context {
	return context.WithValue(ctx, beforeStartKey{}, hook)
}

// runWithWatchdog runs command, which starts a process group, and has that group killed if this process exits first.
// Pdeathsig reaches only the first process, and a child could fence a node that has rejoined meanwhile.
func runWithWatchdog(ctx context.Context, command *exec.Cmd) error {
	if hook, hasHook := ctx.Value(beforeStartKey{}).(func()); hasHook {
		hook()
	}
	watchdog := &exec.Cmd{
		Path: shellPath, Args: []string{"sh", "-c", watchdogScript}, SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	var heartbeats <-chan time.Time
	if timeout, hasTimeout := ctx.Value(stallTimeoutKey{}).(time.Duration); hasTimeout {
		if program, err := exec.LookPath("timeout"); err == nil {
			watchdog.Args = []string{"sh", "-c", stallWatchdogScript, "sh", program, fmt.Sprint(timeout.Seconds())}
			heartbeats = time.Tick(timeout / 4)
		}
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
		err = waitWithHeartbeats(command, heartbeats, input)
		_, _ = fmt.Fprintln(input)
	}
	_, _ = input.Close(), watchdog.Wait()
	return err
}

func waitWithHeartbeats(command *exec.Cmd, heartbeats <-chan time.Time, watchdog io.Writer) error {
	result := make(chan error, 1)
	go func() { result <- command.Wait() }()
	for {
		select {
		case err := <-result:
			return err
		case <-heartbeats:
			_, _ = fmt.Fprintln(watchdog, "alive") // As in runWithWatchdog.
		}
	}
}
