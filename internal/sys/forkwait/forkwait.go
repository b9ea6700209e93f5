// Package forkwait waits for resources that a child process holds between fork and exec.
//
// Such a child has a copy of every descriptor, so a port or a file lock can outlast its owner's close or exit.
package forkwait

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

const (
	timeout       = 2 * time.Second
	retryInterval = 5 * time.Millisecond
)

// Retry calls acquire until its error does not match busyError, for at most 2 s, and returns its last error.
func Retry(busyError error, acquire func() error) error {
	for start := time.Now(); ; time.Sleep(retryInterval) {
		isLastAttempt := time.Since(start) > timeout
		if err := acquire(); isLastAttempt || !errors.Is(err, busyError) {
			return err
		}
	}
}

// ListenTCP is config.Listen with Retry while address is in use.
func ListenTCP(ctx context.Context, config net.ListenConfig, address string) (listener net.Listener, err error) {
	err = Retry(syscall.EADDRINUSE, func() error {
		listener, err = config.Listen(ctx, "tcp", address)
		return err
	})
	return listener, err
}
