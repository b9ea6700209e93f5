package fence

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"
)

const (
	// maxOutputBytes bounds the captured output of a program, and
	// maxQuotedBytes the part of it that an error quotes.
	maxOutputBytes = 64 << 10
	maxQuotedBytes = 400
	// pipeTimeout bounds the wait for descendants that keep the output pipe open.
	pipeTimeout = 500 * time.Millisecond
)

func quoteOutput(output string) string {
	output = strings.TrimSpace(output)
	if output == "" {
		return ""
	}
	return fmt.Sprintf(": %q", output[max(0, len(output)-maxQuotedBytes):])
}

func withKillTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("killed after the timeout of %v", timeout))
}

// runProgram runs arguments in a new process group, which it kills after
// timeout or when ctx ends. It returns the start of the combined output.
func runProgram(
	ctx context.Context, arguments []string, input string, target Target, timeout time.Duration,
) (string, error) {
	var output limitedBuffer
	ctx, cancel := withKillTimeout(ctx, timeout)
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(),
		fmt.Sprint("LOFTLOCK_NODE=", target.Node),
		"LOFTLOCK_NODE_NAME="+target.Name,
		"LOFTLOCK_NODE_ADDRESS="+target.Address,
		"LOFTLOCK_MACHINE_ID="+target.MachineID,
		fmt.Sprint("LOFTLOCK_INCARNATION=", target.Incarnation))
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &output, &output
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = pipeTimeout

	// The kernel sends Pdeathsig when the thread that started the program exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := runWithWatchdog(ctx, command)
	switch {
	case command.ProcessState != nil && command.ProcessState.Success():
		err = nil
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	}
	return output.getText(), err
}

// limitedBuffer keeps the first maxOutputBytes bytes that are written to it.
type limitedBuffer struct{ data []byte }

func (b *limitedBuffer) Write(data []byte) (int, error) {
	b.data = append(b.data, data[:min(len(data), maxOutputBytes-len(b.data))]...)
	return len(data), nil
}

// getText omits a truncated last line, which could end in part of a secret.
func (b *limitedBuffer) getText() string {
	text := string(b.data)
	if len(text) == maxOutputBytes {
		return text[:strings.LastIndexByte(text, '\n')+1]
	}
	return text
}
