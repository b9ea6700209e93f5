package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/lofthouse-pictures/loftlock"
)

// startLoftlock starts a local cluster with default settings. Clients are spread over its nodes,
// and request every lock with lockOptions.
func startLoftlock(ctx context.Context, s *system, lockOptions ...loftlock.Option) (err error) {
	if s.version, err = s.runCommand("loftlock", "--version"); err != nil {
		return err
	}
	nodeCount := s.options.NodeCount
	s.connect = func(ctx context.Context, c *client) (connection, error) {
		session, err := loftlock.Dial(ctx, fmt.Sprintf("%s/cluster/node-%d/loftlock.sock", s.directory, 1+c.index%nodeCount))
		if err != nil {
			return nil, err
		}
		callbacks := make([]func(loftlock.Result), s.options.Depth)
		return &loftlockConnection{Client: session, client: c, lockOptions: lockOptions, callbacks: callbacks}, nil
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

func (l *loftlockConnection) send(r *request) error {
	if l.callbacks[r.slot] == nil {
		l.callbacks[r.slot] = func(result loftlock.Result) {
			r.grant = result.Lock
			if errors.Is(result.Err, loftlock.ErrWouldBlock) {
				l.client.complete(r, false, nil)
			} else {
				l.client.complete(r, true, result.Err)
			}
		}
	}
	if r.isRelease {
		return r.grant.UnlockWithCallback(l.callbacks[r.slot])
	}
	target := loftlock.Resource{Name: l.client.getName(r).text, Kind: loftlock.Write}
	mode := loftlock.EX
	if r.isShared {
		mode = loftlock.PR
	}
	_, err := l.LockAsync(target, mode, l.callbacks[r.slot], l.lockOptions...)
	return err
}
