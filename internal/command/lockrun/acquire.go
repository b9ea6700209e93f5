package lockrun

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
)

const (
	// minGreetingTimeout is the time that a daemon has to accept the connection
	// even if Options.Timeout is shorter.
	minGreetingTimeout = 2 * time.Second
	// tryTimeout bounds the wait for the answer to a request that does not
	// queue. It covers the recovery of a dead master.
	tryTimeout = 30 * time.Second
	// minRequestTimeout lets a request be sent although connecting used up Options.Timeout.
	minRequestTimeout = 10 * time.Millisecond
)

// failure is an outcome other than the command's exit status.
type failure struct {
	exitCode int
	cause    error // nil if there is nothing to print
}

// acquireLock connects socket, which stays open for the command to inherit, and takes the lock.
func acquireLock(ctx context.Context, options Options, socket int) (*loftlock.Client, *loftlock.Lock, *failure) {
	startTime := time.Now()
	client, failed := connectClient(ctx, options, socket)
	if failed != nil {
		return nil, nil, failed
	}
	requestLock, timeout := client.Lock, max(options.Timeout-time.Since(startTime), minRequestTimeout)
	if options.Timeout == 0 {
		if client.Suspended() {
			return nil, nil, &failure{options.ConflictExitCode, fmt.Errorf("node %d is suspended or has not joined its cluster", client.Node())}
		}
		requestLock, timeout = client.TryLock, tryTimeout
	}
	ctx, cancel := limitContext(ctx, options, timeout)
	defer cancel()
	for {
		lock, err := requestLock(ctx, options.Resource, options.Mode)
		refusal, isRefused := errors.AsType[*loftlock.MemoryLimitError](err)
		switch {
		case err == nil:
			return client, lock, nil
		case isRefused && options.Timeout == 0:
			return nil, nil, &failure{ExitMemoryLimit, err}
		case isRefused:
			select {
			case <-time.After(refusal.RetryAfter):
			case <-ctx.Done():
				return nil, nil, &failure{options.ConflictExitCode, err}
			}
		case errors.Is(err, loftlock.ErrWouldBlock), ctx.Err() != nil && options.Timeout != 0:
			return nil, nil, &failure{options.ConflictExitCode, nil}
		case ctx.Err() != nil:
			return nil, nil, &failure{options.ConflictExitCode, fmt.Errorf("the lock's master did not answer within %v", tryTimeout)}
		default:
			return nil, nil, &failure{ExitLockError, err}
		}
	}
}

// limitContext applies timeout unless options has none.
func limitContext(ctx context.Context, options Options, timeout time.Duration) (context.Context, context.CancelFunc) {
	if options.Timeout == NoTimeout {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}

func connectClient(ctx context.Context, options Options, socket int) (*loftlock.Client, *failure) {
	duplicate, err := unix.FcntlInt(uintptr(socket), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, &failure{ExitSystemError, os.NewSyscallError("fcntl(F_DUPFD_CLOEXEC)", err)}
	}
	ctx, cancel := limitContext(ctx, options, max(options.Timeout, minGreetingTimeout))
	defer cancel()
	socketPath := loftlock.ResolveSocketPath(options.SocketPath)
	connection, err := unixsocket.ConnectToDaemon(ctx, duplicate, socketPath)
	if err != nil {
		return nil, &failure{ExitNoDaemon, err}
	}
	client, err := loftlock.NewClient(ctx, connection)
	switch {
	case err == nil:
		return client, nil
	case ctx.Err() != nil:
		return nil, &failure{options.ConflictExitCode, fmt.Errorf("socket %q: %w", socketPath, err)}
	}
	return nil, &failure{ExitNoDaemon, fmt.Errorf("socket %q: %w", socketPath, err)}
}
