package lockrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// reconnectInterval separates the attempts of connectThroughRestart.
const reconnectInterval = 100 * time.Millisecond

// A set exports its single grants, which a daemon that cannot see its process needs, only within these limits. The kernel
// allows 128 KiB for one variable.
const maxExportedFileCount, maxInheritedLength = 512, 8 << 10

// exportGrants adds lock to linksearch.EnclosingVariable.
func exportGrants(ctx context.Context, client *loftlock.Client, options Options, lock heldLock) error {
	inherited := os.Getenv(linksearch.EnclosingVariable)
	fields, sequences := strings.Fields(inherited), map[pathlock.Name]uint64{}
	switch held := lock.(type) {
	case *loftlock.Lock:
		sequences[pathlock.Name{Name: options.Resource.Name}] = held.Sequence()
	case *pathlock.Lock:
		sequences = held.Sequences()
	case *pathlock.Set:
		if held.Len() <= maxExportedFileCount && len(inherited) <= maxInheritedLength {
			sequences = held.Sequences()
		}
	}
	for name, sequence := range sequences {
		fields = append(fields, linksearch.FormatGrant(name.Name, sequence))
	}
	if options.Set != nil {
		ancestry, err := (*session.Client)(client).QueryAncestry(ctx)
		if err != nil {
			return err
		}
		fields = append(fields, linksearch.FormatProcess(client.Node(), ancestry.PID))
	}
	return os.Setenv(linksearch.EnclosingVariable, strings.Join(fields, " "))
}

// shareEnclosingLock passes the waiters if an enclosing run holds the lock in a compatible mode that covers the requested
// one, since they wait for that run, which waits for this one. Otherwise it returns ErrWouldBlock, unless the lock is free.
func shareEnclosingLock(
	ctx context.Context, client *loftlock.Client, options Options, request func(...loftlock.Option) (heldLock, error),
) (heldLock, error) {
	if !linksearch.MayShareEnclosingLock(options.Mode) {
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
	if isShared, err := linksearch.IsSharedWithEnclosingRun(ctx, client, targets, options.Mode); !isShared {
		return nil, cmp.Or(err, loftlock.ErrWouldBlock)
	}
	return request(loftlock.NoWait(), loftlock.IgnoreWaiters())
}

// requestOpaqueName follows a conflict of a set's member, and passes the waiters like shareEnclosingLock.
func requestOpaqueName(
	ctx context.Context, client *loftlock.Client, target loftlock.Resource, mode loftlock.Mode, options []loftlock.Option,
) (*loftlock.Lock, error) {
	if isShared, err := linksearch.IsSharedWithEnclosingRun(ctx, client, []loftlock.Resource{target}, mode); err != nil {
		return nil, err
	} else if isShared {
		lock, err := client.TryLock(ctx, target, mode, append(slices.Clip(options), loftlock.IgnoreWaiters())...)
		if !errors.Is(err, loftlock.ErrWouldBlock) {
			return lock, err
		}
	}
	return client.Lock(ctx, target, mode, options...)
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
