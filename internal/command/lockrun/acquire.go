package lockrun

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/pathlock"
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

// heldLock is a lock or a set of package pathlock or, for exact names, of package loftlock.
type heldLock interface {
	Sequence() uint64
	InvalidateValue() error
	Unlock(ctx context.Context) error
}

// acquireLock connects shared.socket, which stays open for the command to inherit, and takes the lock.
func acquireLock(ctx context.Context, options Options, shared sharedConnection) (*loftlock.Client, heldLock, *failure) {
	if options.Set != nil {
		if err := loadMembers(ctx, &options); err != nil {
			return nil, nil, &failure{ExitUsage, err}
		}
	}
	startTime := time.Now()
	client, failed := connectClient(ctx, options, shared)
	if failed != nil {
		return nil, nil, failed
	}
	timeout := max(options.Timeout-time.Since(startTime), minRequestTimeout)
	if options.Timeout == 0 {
		if client.Suspended() {
			return nil, nil, &failure{options.ConflictExitCode,
				fmt.Errorf("node %d is suspended or has not joined its cluster", client.Node())}
		}
		timeout = tryTimeout
	}
	ctx, cancel := limitContext(ctx, options, timeout)
	defer cancel()
	if failed := checkInheritedFiles(ctx, options); failed != nil {
		return nil, nil, failed
	}
	for {
		lock, err := requestLock(ctx, client, options)
		refusal, isRefused := errors.AsType[*loftlock.MemoryLimitError](err)
		// Once the lock is held, Options.Timeout has ended. A restart of the daemon only delays the answers.
		if err == nil {
			err = exportGrants(context.WithoutCancel(ctx), client, options, lock)
		}
		if err == nil && options.Scope != (pathlock.Scope{}) && !options.ReleasesOnExit {
			err = pathlock.ExportJob(context.WithoutCancel(ctx), client)
		}
		switch {
		case err == nil:
			if options.IsVerbose {
				fmt.Printf("loftlock: getting lock took %.6f seconds\n", time.Since(startTime).Seconds())
			}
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
			return nil, nil, &failure{options.ConflictExitCode, explainConflict(client, options, err)}
		case ctx.Err() != nil:
			return nil, nil, &failure{options.ConflictExitCode,
				fmt.Errorf("the lock's master or the storage did not answer within %v", tryTimeout)}
		case errors.Is(err, pathlock.ErrUnresolved):
			return nil, nil, &failure{ExitLockError,
				fmt.Errorf("%w; to lock a name that is not a file, use --exact", err)}
		default:
			return nil, nil, &failure{ExitLockError, err}
		}
	}
}

func requestLock(ctx context.Context, client *loftlock.Client, options Options) (heldLock, error) {
	if options.Set != nil {
		return requestSet(ctx, client, options)
	}
	request := func(lockOptions ...loftlock.Option) (heldLock, error) {
		if lockOptions = append(lockOptions, loftlock.WithLabels(options.Labels)); options.IsExact {
			return client.Lock(ctx, options.Resource, options.Mode, lockOptions...)
		}
		return pathlock.AcquireScope(ctx, client, options.getFile(), options.Resource.Kind, options.Mode, options.Scope, lockOptions...)
	}
	if lock, err := shareEnclosingLock(ctx, client, options, request); !errors.Is(err, loftlock.ErrWouldBlock) {
		return lock, err
	}
	if options.Timeout == 0 {
		return request(loftlock.NoWait())
	}
	return request()
}

// limitContext applies timeout unless options has none.
func limitContext(ctx context.Context, options Options, timeout time.Duration) (context.Context, context.CancelFunc) {
	if options.Timeout == NoTimeout {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}

func connectClient(ctx context.Context, options Options, shared sharedConnection) (*loftlock.Client, *failure) {
	ctx, cancel := limitContext(ctx, options, max(options.Timeout, minGreetingTimeout))
	defer cancel()
	socketPath := loftlock.ResolveSocketPath(options.SocketPath)
	later := &reconnector{sharedConnection: shared, socketPath: socketPath}
	if absolutePath, err := filepath.Abs(socketPath); err == nil { // The supervisor may leave the working directory.
		later.socketPath = absolutePath
	}
	client, err := connectThroughRestart(ctx, later, socketPath)
	switch {
	case err == nil:
		return client, nil
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return nil, &failure{options.ConflictExitCode, err}
	}
	return nil, &failure{ExitNoDaemon, err}
}
