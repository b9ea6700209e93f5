package lockfs

import (
	"context"
	"fmt"
	"sync"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
)

// A proxy is a file's flock resource that the mount holds for a path lock, whose file has left its path; see pathchanges.go.

// savedProxy describes a proxy: the flock resource of Inode is held for as long as Holder has HeldName.
type savedProxy struct {
	Inode    uint64
	HeldName string
	Holder   loftlock.LockEntry
}

// proxyLock is a granted proxy.
type proxyLock struct {
	savedProxy
	holderWatch
	lock    *loftlock.Lock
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
	p := &proxyLock{savedProxy: saved, holderWatch: holderWatch{
		fs: fs, yieldMode: loftlock.EX,
		origins: []accesslock.JobLock{{Resource: loftlock.Resource{Lockspace: fs.lockspace, Name: saved.HeldName}, Holder: saved.Holder}},
	}}
	p.proxied = p.getResource(flockFamily)
	p.lock, err = lockWithRetry(ctx, fs.client, p.proxied, saved.Holder.Mode, loftlock.NoWait(), loftlock.InlineNotifications(), p.notifyOfBlocking())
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
	// A try-lock that has failed passes this barrier, and tries again.
	<-barrier{fs.client, p.getResource(closeFamily), &fs.gate}.hold(ctx, func() {
		if !p.isNeeded(ctx, false) {
			p.release()
		}
	}, nil)
	go p.pollHolder(ctx, p.release)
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
