package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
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
	// minUnknownSecretLength keeps flag values such as "1" from being redacted.
	minUnknownSecretLength = 4
)

var (
	secretKeyPattern = regexp.MustCompile(`(?i)pass|secret|token|key|community|credential`)
	publicKeys       = []string{"ip", "ipaddr", "ipport", "method", "nodename", "plug", "port", "status_file", "type"}
)

// Target identifies the incarnation that is fenced. Programs receive it in the
// variables LOFTLOCK_NODE, LOFTLOCK_NODE_NAME, LOFTLOCK_NODE_ADDRESS and
// LOFTLOCK_INCARNATION.
type Target struct {
	Node        uint32
	Name        string
	Address     string
	Incarnation uint64
}

// ExpandPlaceholders replaces {node}, {name} and {host} in text with the target's.
func (t Target) ExpandPlaceholders(text string) string {
	host, _, _ := net.SplitHostPort(t.Address)
	return strings.NewReplacer("{node}", fmt.Sprint(t.Node), "{name}", t.Name, "{host}", host).Replace(text)
}

// RunAgents makes one attempt to fence target. It returns nil once one device,
// or every device of one group, has confirmed the fence.
func RunAgents(ctx context.Context, config Config, target Target) error {
	var failures []string
	for devices := config.Devices; len(devices) > 0 && ctx.Err() == nil; {
		count := 1
		for devices[0].Group != "" && count < len(devices) && devices[count].Group == devices[0].Group {
			count++
		}
		err := runGroup(ctx, devices[:count], target)
		if err == nil {
			return nil
		}
		failures = append(failures, err.Error())
		devices = devices[count:]
	}
	if len(failures) == 0 {
		return cmp.Or(ctx.Err(), errors.New("no fence device is configured"))
	}
	return errors.New(strings.Join(failures, "; "))
}

// RunPostFenceCommand runs config.PostFenceCommand once for target. It expands
// the placeholders only now, because config may be the coordinator's own.
func RunPostFenceCommand(ctx context.Context, config Config, target Target) error {
	if len(config.PostFenceCommand) == 0 {
		return nil
	}
	timeout := cmp.Or(config.PostFenceTimeout, DefaultPostFenceTimeout)
	arguments := make([]string, len(config.PostFenceCommand))
	for index, argument := range config.PostFenceCommand {
		arguments[index] = target.ExpandPlaceholders(argument)
	}
	if output, err := runProgram(ctx, arguments, "", target, timeout); err != nil {
		return fmt.Errorf("post_fence_command %q: %w%s", config.PostFenceCommand[0], err, quoteOutput(output))
	}
	return nil
}

func runGroup(ctx context.Context, devices []Device, target Target) error {
	for _, device := range devices {
		arguments := append([]string{device.Agent}, device.Arguments...)
		output, err := runProgram(ctx, arguments, device.formatInput(target), target, device.getTimeout())
		if err != nil {
			return fmt.Errorf("device %q: %w%s", device, err, quoteOutput(device.redactSecrets(output)))
		}
	}
	return nil
}

// formatInput returns the agent's standard input. The last duplicate of a key
// applies, so Parameters can override the defaults but not the action.
func (d Device) formatInput(target Target) string {
	var input strings.Builder
	if target.Name != "" && !strings.ContainsAny(target.Name, "\r\n") {
		fmt.Fprintf(&input, "nodename=%s\n", target.Name)
	}
	fmt.Fprintf(&input, "node=%d\nincarnation=%d\n", target.Node, target.Incarnation)
	for _, key := range slices.Sorted(maps.Keys(d.Parameters)) {
		fmt.Fprintf(&input, "%s=%s\n", key, d.Parameters[key])
	}
	fmt.Fprintf(&input, "action=%s\n", cmp.Or(d.Action, actionOff))
	return input.String()
}

// redactSecrets removes from output every parameter value that is not known to
// be public. Agents in verbose mode print their parameters.
func (d Device) redactSecrets(output string) string {
	var secrets []string
	for key, value := range d.Parameters {
		mayBeSecret := len(value) >= minUnknownSecretLength && !slices.Contains(publicKeys, key)
		if value != "" && (mayBeSecret || secretKeyPattern.MatchString(key)) {
			secrets = append(secrets, value)
		}
	}
	// A secret that contains another one must match first.
	slices.SortFunc(secrets, func(a, b string) int { return len(b) - len(a) })
	var pairs []string
	for _, secret := range secrets {
		pairs = append(pairs, secret, "[redacted]")
	}
	return strings.NewReplacer(pairs...).Replace(output)
}

func quoteOutput(output string) string {
	output = strings.TrimSpace(output)
	if output == "" {
		return ""
	}
	return fmt.Sprintf(": %q", output[max(0, len(output)-maxQuotedBytes):])
}

// runProgram runs arguments in a new process group, which it kills after
// timeout or when ctx ends. It returns the start of the combined output.
func runProgram(ctx context.Context, arguments []string, input string, target Target, timeout time.Duration) (string, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("killed after the timeout of %v", timeout))
	defer cancel()
	var output limitedBuffer
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(),
		fmt.Sprint("LOFTLOCK_NODE=", target.Node),
		"LOFTLOCK_NODE_NAME="+target.Name,
		"LOFTLOCK_NODE_ADDRESS="+target.Address,
		fmt.Sprint("LOFTLOCK_INCARNATION=", target.Incarnation))
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &output, &output
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = pipeTimeout

	// The kernel sends Pdeathsig when the thread that started the program exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := command.Run()
	switch {
	case command.ProcessState != nil && command.ProcessState.Success():
		return "", nil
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
