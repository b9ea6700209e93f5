package transport

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// The system's resolver waits 5 s for a silent name server before it asks the next, which is almost a whole lease.
// So a lookup outlives the dial that needs it, is repeated with a short timeout, and falls back on its last result.

const (
	// slowLookupAge is the age at which a lookup is repeated, and from which dials use the last result.
	slowLookupAge = 100 * time.Millisecond
	// fastServerTimeout is the time for which the repeated lookup waits for each name server.
	fastServerTimeout = 250 * time.Millisecond
	// listenLookupAge replaces slowLookupAge for an address to bind, since no later lookup corrects that.
	listenLookupAge = time.Second
	// fallbackDelay separates the connection attempts to the IP addresses of one host.
	fallbackDelay = 300 * time.Millisecond
	// maxHostCount bounds the results that are kept, since replaced machines may each have a new name.
	maxHostCount = 4096
)

// hostResolver resolves the peers' host names. It is safe for concurrent use.
type hostResolver struct {
	ctx context.Context
	// system is the resolver with the machine's own timeouts.
	system *net.Resolver
	cache  hostCache

	mutex sync.Mutex
	// lookups has the latest lookup of each host.
	lookups map[string]*hostLookup
}

type hostLookup struct {
	startTime time.Time
	// previous is the last successful result before this lookup, or nil.
	previous []netip.Addr
	// ips and err are set when done is closed. After a failure, ips is previous.
	done chan struct{}
	ips  []netip.Addr
	err  error
}

// startLookup returns the running lookup of host, or a new one.
func (r *hostResolver) startLookup(host string) *hostLookup {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if last := r.lookups[host]; last != nil {
		select {
		case <-last.done:
		default:
			return last
		}
	} else if len(r.lookups) >= maxHostCount {
		clear(r.lookups)
	}
	lookup := &hostLookup{startTime: time.Now(), previous: r.cache.getResult(host), done: make(chan struct{})}
	r.lookups[host] = lookup
	go func() { // It ends with r.ctx.
		if lookup.ips, lookup.err = r.queryServers(host); lookup.err != nil {
			lookup.ips = lookup.previous
		} else {
			r.cache.setResult(host, lookup.ips)
		}
		close(lookup.done)
		r.cache.saveFile()
	}()
	return lookup
}

// queryServers returns the system's result, unless the lookup with short timeouts succeeds first.
func (r *hostResolver) queryServers(host string) ([]netip.Addr, error) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	fastResults := make(chan []netip.Addr, 1)
	timer := time.AfterFunc(slowLookupAge, func() {
		// With StrictErrors, a timeout does not lead on to another host in the next search domain.
		fast := &net.Resolver{PreferGo: r.system.PreferGo, StrictErrors: true, Dial: r.dialNameServer}
		if ips, err := fast.LookupNetIP(ctx, "ip", host); err == nil {
			fastResults <- ips
			cancel()
		}
	})
	defer timer.Stop()
	ips, err := r.system.LookupNetIP(ctx, "ip", host)
	if err != nil && len(fastResults) > 0 {
		return <-fastResults, nil
	}
	return ips, err
}

// dialNameServer returns a connection that closes after fastServerTimeout. The resolver would replace a deadline.
func (r *hostResolver) dialNameServer(ctx context.Context, network, address string) (net.Conn, error) {
	dial := r.system.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	conn, err := dial(ctx, network, address)
	if err == nil {
		time.AfterFunc(fastServerTimeout, func() { _ = conn.Close() })
	}
	return conn, err
}

// resolveHost returns the immutable IP addresses of host, which may be one itself. An empty host is this machine.
func (r *hostResolver) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(cmp.Or(host, "0.0.0.0")); err == nil {
		return []netip.Addr{ip}, nil
	}
	lookup := r.startLookup(host)
	var expired <-chan time.Time
	if lookup.previous != nil {
		expired = time.After(slowLookupAge - time.Since(lookup.startTime))
	}
	select {
	case <-expired:
		return lookup.previous, nil
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: "no name server has answered in time", UnwrapErr: ctx.Err(), IsTimeout: true}
	case <-lookup.done:
	}
	if lookup.ips == nil {
		return nil, lookup.err
	}
	return lookup.ips, nil
}

// ResolveListenAddress replaces the host name in address, if it has one, with an IP address. It prefers IPv4.
func (t *Transport) ResolveListenAddress(address string) (string, error) {
	host, port, _ := net.SplitHostPort(address) // The caller's bind reports a malformed address.
	if !isHostName(host) {
		return address, nil
	}
	formatAddress := func(ips []netip.Addr, port string) string {
		index := slices.IndexFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().Is4() })
		return net.JoinHostPort(ips[max(0, index)].Unmap().String(), port)
	}
	lookup := t.resolver.startLookup(host)
	if lookup.previous != nil {
		select {
		case <-lookup.done:
		case <-time.After(listenLookupAge):
			// The bind fails if the IP address no longer belongs to this machine.
			if socket, err := new(net.ListenConfig).ListenPacket(t.ctx, "udp", formatAddress(lookup.previous, "0")); err == nil {
				return formatAddress(lookup.previous, port), socket.Close()
			}
		}
	}
	if <-lookup.done; lookup.ips == nil {
		return "", lookup.err
	}
	return formatAddress(lookup.ips, port), nil
}

func isHostName(host string) bool {
	_, err := netip.ParseAddr(host)
	return err != nil && host != ""
}

func (t *Transport) splitPeerAddress(address string) (host, port string, err error) {
	return net.SplitHostPort(cmp.Or(t.options.AddressOverrides[address], address))
}

// prefetchHost resolves the host name in address, so that a later dial has a result to fall back on. It does not block.
func (t *Transport) prefetchHost(address string) {
	host, _, _ := t.splitPeerAddress(address) // A dial reports a malformed address.
	if isHostName(host) {
		t.resolver.startLookup(host)
	}
}

// dialHost connects to the first IP address of the peer at address that answers. Otherwise it returns the first error.
func (t *Transport) dialHost(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialer.Timeout)
	defer cancel()
	host, port, err := t.splitPeerAddress(address)
	if err != nil {
		return nil, err
	}
	ips, err := t.resolver.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	hasOtherFamily := func(ip netip.Addr) bool { return t.sourceIP != nil && ip.Unmap().Is4() != (t.sourceIP.To4() != nil) }
	if usable := slices.DeleteFunc(slices.Clone(ips), hasOtherFamily); len(usable) > 0 {
		ips = usable
	}
	return dialAnyIP(ctx, dialer, ips, port)
}

// dialAnyIP dials ips[0], and also the others once that has failed or has taken fallbackDelay.
func dialAnyIP(ctx context.Context, dialer *net.Dialer, ips []netip.Addr, port string) (net.Conn, error) {
	address := net.JoinHostPort(ips[0].Unmap().String(), port)
	if len(ips) == 1 {
		return dialer.DialContext(ctx, "tcp", address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialOthers := sync.OnceValue(func() net.Conn {
		conn, err := dialAnyIP(ctx, dialer, ips[1:], port)
		if err == nil {
			cancel()
		}
		return conn
	})
	defer time.AfterFunc(fallbackDelay, func() { dialOthers() }).Stop()
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err == nil {
		cancel()
	}
	if other := dialOthers(); other != nil && err != nil {
		return other, nil
	} else if other != nil {
		_ = other.Close()
	}
	return conn, err
}
