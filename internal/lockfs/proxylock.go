package lockfs

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// A proxy is a file's flock resource that the mount holds for a path lock, whose file has left its path; see pathchanges.go.

// The intervals between the queries for the end of a proxy's holder, while a request waits for it and otherwise.
const blockingProxyInterval, idleProxyInterval = 20 * time.Millisecond, time.Second

// savedProxy describes a proxy: the flock resource of Inode is held for as long as Holder has HeldName.
type savedProxy struct {
	Inode    uint64
	HeldName string
	Holder   loftlock.LockEntry
}

// proxyLock is a granted proxy.
type proxyLock struct {
	savedProxy
	fs   *fileSystem
	lock *loftlock.Lock
	// blocked has a value once the lock has blocked a request.
	blocked chan struct{}
	release func()
}

// proxyTable has the proxies of the mount.
type proxyTable struct{ byInode sync.Map }

// findProxy returns the proxy of target, which may be nil, or nil.
func (fs *fileSystem) findProxy(target *node) *proxyLock {
	if target == nil {
		return nil
	}
	value, _ := fs.proxies.byInode.Load(target.inode)
	proxy, _ := value.(*proxyLock)
	return proxy
}

func (p *proxyLock) getResource(family string) loftlock.Resource {
	return loftlock.Resource{Lockspace: p.fs.lockspace, Name: fmt.Sprint(family, "/", p.Inode)}
}

// newProxy precedes start.
func (fs *fileSystem) newProxy(ctx context.Context, saved savedProxy) (_ *proxyLock, err error) {
	p := &proxyLock{savedProxy: saved, fs: fs, blocked: make(chan struct{}, 1)}
	p.lock, err = lockWithRetry(ctx, fs.client, p.getResource(flockFamily), saved.Holder.Mode, loftlock.NoWait(), loftlock.InlineNotifications(),
		loftlock.OnBlocking(func(*loftlock.Lock, loftlock.Mode) {
			select {
			case p.blocked <- struct{}{}:
			default:
			}
		}))
	return p, err
}

// start keeps the lock until its holder has ended, or releases it unless isNeeded.
func (p *proxyLock) start(isNeeded bool) {
	fs := p.fs
	if !isNeeded {
		_ = p.lock.Unlock(fs.lifetime) // It fails only if the lock is lost.
		return
	}
	ctx, cancel := context.WithCancel(fs.lifetime)
	p.release = sync.OnceFunc(func() {
		fs.proxies.byInode.CompareAndDelete(p.Inode, p)
		_ = p.lock.Unlock(fs.lifetime) // It fails only if the lock is lost.
		cancel()
	})
	fs.proxies.byInode.Store(p.Inode, p)
	check := func(isBlocking bool) {
		if !p.isNeeded(ctx, isBlocking) {
			p.release()
		}
	}
	// A try-lock that has failed passes this barrier, and tries again.
	<-barrier{fs.client, p.getResource(closeFamily), &fs.gate}.hold(ctx, func() { check(false) }, nil)
	go func() {
		for interval := idleProxyInterval; ctx.Err() == nil; {
			select {
			case <-p.blocked:
				interval = blockingProxyInterval
			case <-time.After(interval):
			case <-ctx.Done():
			}
			fs.gate.runTask(func() { check(interval < idleProxyInterval) })
			interval = min(interval+interval/8, idleProxyInterval)
		}
	}()
}

// isNeeded reports whether the holder may still have its lock. If isBlocking, it is also false if the holder's own job is next.
func (p *proxyLock) isNeeded(ctx context.Context, isBlocking bool) bool {
	fs := p.fs
	dump, err := fs.queryLocks(ctx, loftlock.Resource{Lockspace: fs.lockspace, Name: p.HeldName})
	if err != nil || dump.DemotedNode != 0 {
		return true
	}
	if !slices.ContainsFunc(dump.Granted, func(holder loftlock.LockEntry) bool {
		return holder.Node == p.Holder.Node && (holder.Sequence == 0 || holder.PID == p.Holder.PID && holder.Sequence == p.Holder.Sequence)
	}) {
		return false
	}
	if !isBlocking {
		return true
	}
	if dump, err = fs.queryLocks(ctx, p.getResource(flockFamily)); err != nil || len(dump.Waiting) == 0 {
		return true
	}
	next := dump.Waiting[0]
	return next.Node != p.Holder.Node || next.PID != p.Holder.PID &&
		(next.Node != fs.client.Node() || !slices.Contains(listProcesses(uint32(next.PID)), p.Holder.PID))
}

func (t *proxyTable) save() (saved []savedProxy) {
	for _, value := range t.byInode.Range {
		proxy, _ := value.(*proxyLock)
		saved = append(saved, proxy.savedProxy)
	}
	return saved
}

// restoreProxies needs a client that has inherited the locks of saved.
func (fs *fileSystem) restoreProxies(saved []savedProxy) error {
	for _, next := range saved {
		proxy, err := fs.newProxy(fs.lifetime, next)
		if err != nil {
			return fmt.Errorf("the lock of inode %d for process %d of node %d: %w", next.Inode, next.Holder.PID, next.Holder.Node, err)
		}
		proxy.start(true)
	}
	return nil
}
