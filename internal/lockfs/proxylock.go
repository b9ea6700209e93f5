package lockfs

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	clientsession "github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// A proxy is a name of a file that the mount holds for a path lock of its node, whose file has left its path; see pathchanges.go.
// It is held under the process ID of that lock, and the daemon keeps it if the mount ends.

// savedProxy describes a proxy: Name is held in Mode for as long as Holder has HeldName. Both are of Kind.
type savedProxy struct {
	// Inode is that of the file, or zero if it did not exist.
	Inode uint64
	// Name is empty for a proxy of the previous release, which is the flock resource in the mount's own session.
	Name         string
	Kind         loftlock.Kind
	Mode         loftlock.Mode
	HeldName     string
	Holder       loftlock.LockEntry
	MaxGrantTime time.Duration
}

// proxyLock is a granted proxy.
type proxyLock struct {
	savedProxy
	holderWatch
	// session is nil if savedProxy has no name.
	session *session
	lock    *loftlock.Lock
	// lifetime ends with release.
	lifetime context.Context
	release  func()
}

type proxyKey struct {
	target loftlock.Resource
	pid    int32
}

// proxyTable has the proxies of the mount. It is safe for concurrent use.
type proxyTable struct {
	mutex sync.Mutex
	// byName has the proxies of each name, in any kind and for any process.
	byName    map[string][]*proxyLock
	isPolling bool
}

func (t *proxyTable) listOfName(name string) []*proxyLock {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.byName[name])
}

// listOfFile returns the proxies of the flock resources of target, which may be nil.
func (t *proxyTable) listOfFile(target *node) []*proxyLock {
	if target == nil {
		return nil
	}
	return t.listOfName(formatFlockName(target.inode))
}

// grantTimeTolerance covers the rounding of two ages.
const grantTimeTolerance = 2 * time.Second

// describeProxy returns the proxy of target for the holder of heldName, which may itself be a proxy.
func (fs *fileSystem) describeProxy(target loftlock.Resource, inode uint64, mode loftlock.Mode, heldName string, holder loftlock.LockEntry) savedProxy {
	saved := savedProxy{
		HeldName: heldName, Holder: holder, MaxGrantTime: boottime.Now() - time.Duration(holder.AgeSeconds)*time.Second + grantTimeTolerance,
	}
	for _, earlier := range fs.proxies.listOfName(heldName) {
		if earlier.Kind == target.Kind && earlier.Holder.PID == holder.PID {
			saved = earlier.savedProxy
		}
	}
	saved.Inode, saved.Name, saved.Kind, saved.Mode = inode, target.Name, target.Kind, mode
	return saved
}

// newProxy precedes startProxies.
func (fs *fileSystem) newProxy(ctx context.Context, saved savedProxy) (_ *proxyLock, err error) {
	origin := loftlock.Resource{Lockspace: fs.lockspace, Name: saved.HeldName, Kind: saved.Kind}
	p := &proxyLock{savedProxy: saved, holderWatch: holderWatch{
		fs: fs, maxGrantTime: cmp.Or(saved.MaxGrantTime, boottime.Now()+grantTimeTolerance),
		proxied: loftlock.Resource{Lockspace: fs.lockspace, Name: cmp.Or(saved.Name, formatFlockName(saved.Inode)), Kind: saved.Kind},
		origins: []accesslock.JobLock{{Resource: origin, Holder: saved.Holder}},
	}}
	lifetime, cancel := context.WithCancel(fs.lifetime)
	p.lifetime, p.release = lifetime, sync.OnceFunc(func() {
		p.unlockProxy()
		cancel()
	})
	p.requeue = p.requeueBehindJob
	client, mode := fs.client, saved.Holder.Mode
	if saved.Name != "" {
		p.session = fs.daemon.referenceSession(fs.lifetime, saved.Holder.PID, fs.advisory.restoreHolders)
		if err = unix.EBUSY; p.session.PID == saved.Holder.PID { // The job would wait for a lock of the shared session.
			err = p.session.waitUntilConnected(ctx)
		}
	}
	if err == nil && p.session != nil {
		client, mode = p.session.client, saved.Mode
	}
	if err == nil {
		p.lock, err = lockWithRetry(ctx, client, p.proxied, mode, append(slices.Clip(tryOptions), loftlock.InlineNotifications(), p.notifyOfBlocking())...)
	}
	if err == nil {
		err = p.sendRetain()
	}
	if err != nil {
		p.release()
	}
	return p, err
}

// requeueBehindJob admits the waiters, and returns once the proxy has its mode again. The path locks of other jobs cannot
// overtake it, since they first wait for the path that those waiters hold.
func (p *proxyLock) requeueBehindJob(ctx context.Context) {
	client, mode := p.fs.client, p.lock.Mode()
	if p.session != nil {
		client = p.session.client
	}
	// Each conversion fails only if the lock is released or lost, or for lack of memory.
	results := make(chan error, 1)
	client.BeginBatch()
	_, err := p.lock.ConvertAsync(loftlock.NL, nil)
	if err == nil {
		_, err = p.lock.ConvertAsync(mode, func(result loftlock.Result) { results <- result.Err })
	}
	if client.EndBatch(); err != nil {
		return
	}
	select {
	case err = <-results:
	case <-ctx.Done():
	}
	if err != nil {
		_ = retryAfterRefusal(ctx, func() error { return p.lock.Convert(ctx, mode) })
	}
}

// sendRetain makes the daemon keep the proxy if this process ends.
func (p *proxyLock) sendRetain() error {
	if p.session == nil {
		return nil
	}
	p.fs.advisory.mutex.Lock()
	defer p.fs.advisory.mutex.Unlock()
	p.session.holders[p.lock] = mountlink.Holder{
		Origin: &mountlink.Origin{Name: []byte(p.HeldName), Kind: clientsession.Kind(p.Kind).ToProtocol(), PID: p.Holder.PID},
	}
	return ignoreClosedLink(p.session.sendHolder(p.lock))
}

func (p *proxyLock) unlockProxy() {
	fs, table := p.fs, &p.fs.proxies
	table.mutex.Lock()
	if others := slices.DeleteFunc(table.byName[p.proxied.Name], func(other *proxyLock) bool { return other == p }); len(others) > 0 {
		table.byName[p.proxied.Name] = others
	} else {
		delete(table.byName, p.proxied.Name)
	}
	table.mutex.Unlock()
	if p.session != nil {
		defer fs.daemon.dropSession(p.session)
	}
	if p.lock == nil {
		return
	}
	if p.session != nil {
		fs.advisory.mutex.Lock()
		p.session.sendForget(p.lock)
		fs.advisory.mutex.Unlock()
	}
	_ = p.lock.Unlock(fs.lifetime) // It fails only if the lock is lost.
}

// startProxies keeps each of proxies until its holder has ended, or releases them unless areNeeded.
func (fs *fileSystem) startProxies(proxies []*proxyLock, areNeeded bool) {
	for batch := range slices.Chunk(proxies, maxPendingLockCount) {
		var barriers []<-chan struct{}
		for _, p := range batch {
			if !areNeeded {
				p.release()
				continue
			}
			fs.addProxy(p)
			go p.pollWhileBlocking()
			names := []string{p.proxied.Name}
			if p.Inode != 0 {
				names = slices.Compact(append(names, formatFlockName(p.Inode)))
			}
			for _, name := range names { // A try-lock that has failed passes one of these barriers, and tries again.
				barriers = append(barriers, fs.getNameBarrier(name).hold(p.lifetime, func() { p.releaseIfEnded() }, nil))
			}
		}
		for _, isQueued := range barriers {
			<-isQueued
		}
	}
}

// getNameBarrier returns the barrier that ends the outdated proxies of name, which is a flock name or an entry name.
func (fs *fileSystem) getNameBarrier(name string) barrier {
	if entry, isEntry := strings.CutPrefix(name, entryFamily+"/"); isEntry {
		parent, leaf, _ := strings.Cut(entry, "/")
		return fs.getEntryBarrier(parent, resource.FormatLeafChecksum(leaf))
	}
	return barrier{fs.client, loftlock.Resource{Lockspace: fs.lockspace, Name: closeFamily + strings.TrimPrefix(name, flockFamily)}, &fs.gate}
}

// getEntryBarrier takes the checksum of the entry's leaf, since the leaf may not fit in the name of an extended attribute.
func (fs *fileSystem) getEntryBarrier(parentInode, leafChecksum string) barrier {
	return barrier{fs.client, loftlock.Resource{Lockspace: fs.lockspace, Name: closeFamily + "/" + parentInode + "/" + leafChecksum}, &fs.gate}
}

// passEntryBarrier serves a client whose try-lock of an entry of directory has failed, and takes at most tryTimeout.
func (fs *fileSystem) passEntryBarrier(from caller, directory *node, leafChecksum string) error {
	ctx, cancel := fs.advisory.newAdvisoryContext(advisoryRequest{from: from, mode: loftlock.EX})
	defer cancel()
	if err := fs.getEntryBarrier(fmt.Sprint(directory.inode), leafChecksum).pass(ctx); !isTryTimeout(ctx, err) {
		return err
	}
	return nil
}

func (fs *fileSystem) addProxy(p *proxyLock) {
	t := &fs.proxies
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byName == nil {
		t.byName = map[string][]*proxyLock{}
	}
	if t.byName[p.proxied.Name] = append(t.byName[p.proxied.Name], p); !t.isPolling {
		t.isPolling = true
		go fs.pollProxies()
	}
}

func (p *proxyLock) releaseIfEnded() (hasEnded bool) {
	if hasEnded = !p.isNeeded(p.lifetime, false); hasEnded {
		p.release()
	}
	return hasEnded
}

// pollWhileBlocking is pollHolder from the first request that waits for the proxy.
func (p *proxyLock) pollWhileBlocking() {
	select {
	case <-p.blocked:
		p.signalBlocking()
		p.pollHolder(p.lifetime, p.release)
	case <-p.lifetime.Done():
	}
}

// maxHeldSampleCount is the number of a process's proxies that a poll must find needed before it skips the others.
const maxHeldSampleCount = 8

// pollProxies releases the proxies whose holders have ended, until none is left. A set can have 100,000, which end together.
// A proxy that it skips ends with the first request for its name.
func (fs *fileSystem) pollProxies() {
	for t := &fs.proxies; sleepContext(fs.lifetime, idleProxyInterval) == nil; {
		t.mutex.Lock()
		proxies := slices.Concat(slices.Collect(maps.Values(t.byName))...) // The order is random.
		t.isPolling = len(proxies) > 0
		if t.mutex.Unlock(); len(proxies) == 0 {
			return
		}
		heldCounts := map[int32]int{}
		for _, p := range proxies {
			if heldCounts[p.Holder.PID] < maxHeldSampleCount {
				fs.gate.runTask(func() {
					if !p.releaseIfEnded() {
						heldCounts[p.Holder.PID]++
					}
				})
			}
		}
	}
}

func (t *proxyTable) save() (saved []savedProxy) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, proxies := range t.byName {
		for _, proxy := range proxies {
			saved = append(saved, proxy.savedProxy)
		}
	}
	return saved
}

// restoreProxies needs sessions that have inherited the locks of saved.
func (fs *fileSystem) restoreProxies(saved []savedProxy) error {
	var proxies []*proxyLock
	for _, next := range saved {
		proxy, err := fs.newProxy(fs.lifetime, next)
		if err != nil {
			return fmt.Errorf("the lock of inode %d for process %d of node %d: %w", next.Inode, next.Holder.PID, next.Holder.Node, err)
		}
		proxies = append(proxies, proxy)
	}
	fs.startProxies(proxies, true)
	return nil
}
