package lockrun

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// reconnectInterval separates the attempts of connectThroughRestart.
const reconnectInterval = 100 * time.Millisecond

// exportGrants adds lock, which was requested for name, to linksearch.EnclosingVariable.
func exportGrants(name string, lock heldLock) error {
	sequences := listSequences(name, lock)
	fields := strings.Fields(os.Getenv(linksearch.EnclosingVariable))
	for held, sequence := range sequences {
		fields = append(fields, linksearch.FormatGrant(held.Name, sequence))
	}
	return os.Setenv(linksearch.EnclosingVariable, strings.Join(fields, " "))
}

// shareEnclosingLock passes the waiters if an enclosing run holds the lock in a compatible mode that covers the requested
// one, since they wait for that run, which waits for this one. Otherwise it returns ErrWouldBlock, unless the lock is free.
func shareEnclosingLock(
	ctx context.Context, client *loftlock.Client, options Options, request func(...loftlock.Option) (heldLock, error),
) (heldLock, error) {
	if os.Getenv(linksearch.EnclosingVariable) == "" || options.Mode.ConflictsWith(options.Mode) {
		return nil, loftlock.ErrWouldBlock
	}
	lock, err := request(loftlock.NoWait())
	if !errors.Is(err, loftlock.ErrWouldBlock) {
		return lock, err
	}
	targets, err := listResources(ctx, client, options)
	if err != nil {
		return nil, err
	}
	for index, target := range slices.Backward(targets) {
		isShared, err := isSharedWithEnclosingRun(ctx, client, target, options.Mode)
		if err != nil {
			return nil, err
		}
		if !isShared {
			continue
		}
		lock, err := request(loftlock.NoWait(), loftlock.IgnoreWaiters())
		if errors.Is(err, loftlock.ErrWouldBlock) && index > 0 && index == len(targets)-1 && options.Scope == (pathlock.Scope{}) {
			// A waiter already holds a name that only this spelling has. The last name identifies the file.
			return client.Lock(ctx, target, options.Mode, loftlock.NoWait(), loftlock.IgnoreWaiters(), loftlock.WithLabels(options.Labels))
		}
		return lock, err
	}
	return nil, loftlock.ErrWouldBlock
}

// listResources returns the resources of the lock in locking order.
func listResources(ctx context.Context, client *loftlock.Client, options Options) (targets []loftlock.Resource, err error) {
	if options.IsExact {
		return []loftlock.Resource{options.Resource}, nil
	}
	resolution, err := pathlock.ResolveForClient(ctx, client, options.getFile())
	if err != nil {
		return nil, err
	}
	for _, name := range resolution.Names {
		if !name.IsIntention {
			targets = append(targets, name.Resource(options.Resource.Kind))
		}
	}
	return targets, nil
}

// isSharedWithEnclosingRun waits until the holders of target are known, which they are not while its master is silent.
func isSharedWithEnclosingRun(
	ctx context.Context, client *loftlock.Client, target loftlock.Resource, mode loftlock.Mode,
) (bool, error) {
	dump, err := linksearch.WaitForLocalHolders(ctx, client, func() (loftlock.LockDump, error) { return client.GetLocks(ctx, target) })
	return slices.ContainsFunc(dump.Granted, func(holder loftlock.LockEntry) bool {
		return holder.Mode.Covers(mode) && !holder.Mode.ConflictsWith(mode) && holder.Node == client.Node() &&
			linksearch.IsEnclosingGrant(target.Name, holder.Sequence)
	}), err
}

// connectThroughRestart repeats a failed connection or greeting inside another run, whose job must survive a restart
// of the daemon.
func connectThroughRestart(ctx context.Context, later *reconnector, socketPath string) (client *loftlock.Client, err error) {
	const restartTimeout = 10 * time.Second
	resumption := loftlock.Resumption{Reconnect: later.reconnect, SocketPath: later.socketPath}
	connection, err := connectDuplicate(ctx, later.socket, socketPath)
	for deadline := time.Now().Add(restartTimeout); ; connection, err = later.reconnect(ctx) {
		if err == nil {
			if client, err = loftlock.NewResumingClient(ctx, connection, resumption); err == nil {
				return client, nil
			}
			err = fmt.Errorf("socket %q: %w", socketPath, err)
		}
		if ctx.Err() != nil || os.Getenv(linksearch.EnclosingVariable) == "" || time.Now().After(deadline) {
			return nil, err
		}
		time.Sleep(reconnectInterval)
	}
}
