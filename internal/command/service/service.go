// Package service implements the commands that systemd and mount(8) run: the helper for
// mounts in fstab, and the step of a shutdown that lets jobs finish before their locks end.
package service

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"time"
)

const pollInterval = 200 * time.Millisecond

// runProgram returns the program's standard output without surrounding white space, also after a failure.
func runProgram(ctx context.Context, name string, arguments ...string) (string, error) {
	var messages strings.Builder
	command := exec.CommandContext(ctx, name, arguments...)
	command.Stderr = &messages
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %q", name, err, strings.TrimSpace(messages.String()))
	}
	return strings.TrimSpace(string(output)), err
}

// waitUntil returns nil once isDone returns true, or the cause with which ctx has ended.
func waitUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pollInterval):
		}
	}
	return nil
}
