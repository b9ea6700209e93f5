package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/lofthouse-pictures/loftlock"
)

// connectionFactory returns the connection of a client that has opened session.
type connectionFactory func(ctx context.Context, session *loftlock.Client, c *client) connection

// startLoftlock starts a local cluster with default settings. Clients are spread over its nodes.
func startLoftlock(ctx context.Context, s *system, newConnection connectionFactory) (err error) {
	if s.version, err = s.runCommand("loftlock", "--version"); err != nil {
		return err
	}
	nodeCount := s.options.NodeCount
	s.connect = func(ctx context.Context, c *client) (connection, error) {
		session, err := loftlock.Dial(ctx, fmt.Sprintf("%s/cluster/node-%d/loftlock.sock", s.directory, 1+c.index%nodeCount))
		if err != nil {
			return nil, err
		}
		return newConnection(ctx, session, c), nil
	}
	err = s.startServer(ctx, "ready", "loftlock", "cluster", "up", "--dir=cluster", "--memory-cap=1.5GB", fmt.Sprintf("--nodes=%d", nodeCount))
	if err != nil {
		return err
	}
	return pinProcesses(listChildren()[s.servers[0].process.Pid])
}

// loftlockConnection uses the public client's asynchronous calls. The master confirms each release.
type loftlockConnection struct {
	*loftlock.Client
	client      *client
	lockOptions []loftlock.Option
	callbacks   []func(loftlock.Result) // by slot
}

// newDirectFactory returns a factory of connections that request every lock with lockOptions.
func newDirectFactory(lockOptions ...loftlock.Option) connectionFactory {
	return func(_ context.Context, session *loftlock.Client, c *client) connection {
		callbacks := make([]func(loftlock.Result), c.trial.system.options.Depth)
		return &loftlockConnection{Client: session, client: c, lockOptions: lockOptions, callbacks: callbacks}
	}
}

func (l *loftlockConnection) send(r *request) error {
	if l.callbacks[r.slot] == nil {
		l.callbacks[r.slot] = func(result loftlock.Result) {
			r.grant = result.Lock
			l.client.completeWithError(r, result.Err)
		}
	}
	if r.isRelease {
		return r.grant.UnlockWithCallback(l.callbacks[r.slot])
	}
	target, mode := l.client.getTarget(r)
	_, err := l.LockAsync(target, mode, l.callbacks[r.slot], l.lockOptions...)
	return err
}

func (c *client) getTarget(r *request) (loftlock.Resource, loftlock.Mode) {
	mode := loftlock.EX
	if r.isShared {
		mode = loftlock.PR
	}
	return loftlock.Resource{Name: c.getName(r).text, Kind: loftlock.Write}, mode
}

// completeWithError is complete for the error of a Loftlock request, which may be nil.
func (c *client) completeWithError(r *request, err error) {
	if errors.Is(err, loftlock.ErrWouldBlock) {
		c.complete(r, false, nil)
	} else {
		c.complete(r, true, err)
	}
}
