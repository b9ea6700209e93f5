package main

import (
	"context"
	"errors"
	"runtime"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

// cachedConnection takes pins of a lockcache.Cache of the default size. One goroutine
// serves the hits and the releases, and each miss waits on a goroutine of its own.
type cachedConnection struct {
	session  *loftlock.Client
	cache    *lockcache.Cache
	client   *client
	entries  []*lockcache.Entry // by name, as an application keeps them with its files
	requests chan *request
}

func newCachedConnection(ctx context.Context, session *loftlock.Client, c *client) connection {
	created := &cachedConnection{
		session:  session,
		cache:    lockcache.New(session, lockcache.Config{Options: []loftlock.Option{loftlock.NoWait(), loftlock.AllowDelegation()}}),
		client:   c,
		entries:  make([]*lockcache.Entry, len(c.trial.system.names)),
		requests: make(chan *request, c.trial.system.options.Depth),
	}
	go created.serveRequests(ctx)
	return created
}

func (l *cachedConnection) send(r *request) error {
	l.requests <- r
	return nil
}

func (*cachedConnection) BeginBatch() {}
func (*cachedConnection) EndBatch()   {}

// Close waits for the releases, which would otherwise take the servers' CPUs from the next trial.
func (l *cachedConnection) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	return errors.Join(l.cache.Close(ctx), l.session.Close())
}

func (l *cachedConnection) serveRequests(ctx context.Context) {
	for {
		select {
		case r := <-l.requests:
			runtime.Gosched() // The other misses that one read has answered add their next requests.
			l.session.BeginBatch()
			l.serveRequest(ctx, r)
			for range len(l.requests) {
				l.serveRequest(ctx, <-l.requests)
			}
			l.session.EndBatch()
		case <-l.session.Done():
			return
		}
	}
}

func (l *cachedConnection) serveRequest(ctx context.Context, r *request) {
	if r.isRelease {
		r.pin.Unpin()
		l.client.complete(r, true, nil)
		return
	}
	target, mode := l.client.getTarget(r)
	if l.entries[r.nameIndex] == nil {
		l.entries[r.nameIndex] = l.cache.NewEntry(target, nil)
	}
	entry := l.entries[r.nameIndex]
	var isHit bool
	if r.pin, isHit = entry.PinCached(mode); isHit {
		l.client.complete(r, true, nil)
		return
	}
	entry.Request(mode) // within the batch
	go func() {
		var err error
		r.pin, err = entry.Pin(ctx, mode)
		l.client.completeWithError(r, err)
	}()
}
