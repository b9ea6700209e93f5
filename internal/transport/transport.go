// Package transport connects the nodes of a cluster: one TCP port per node,
// mutual TLS 1.3 from the cluster key, and one connection per channel.
// Transport opens connections, Mesh runs the lock channel in an event loop,
// and Messenger runs the membership channel in goroutines.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Channel is the kind of traffic that a connection carries.
type Channel string

// The channels.
const (
	ChannelLock       Channel = "lock"
	ChannelMembership Channel = "membership"
	ChannelAdmin      Channel = "admin"
)

const (
	// minVersion and maxVersion bound the peer protocol versions that this
	// release speaks. TLS negotiates the highest common one through ALPN.
	minVersion = 6
	maxVersion = 6

	// connectTimeout ends an attempt before the kernel's SYN backoff grows, so
	// that a healed network is noticed soon.
	connectTimeout = 2 * time.Second

	// safeSegmentLength is a maximum segment size whose packets fit the least MTU of IPv6, so that they pass a path
	// that drops larger ones silently. Only lock connections use the interface's own, until one times out.
	safeSegmentLength = 1200
)

// Options configures a Transport.
type Options struct {
	ClusterKey []byte
	// OtherKeys are accepted from peers too, during a rotation of the key.
	OtherKeys [][]byte
	// ListenAddress is bound. If its host is a specific IP address, that is also
	// the source of outgoing connections.
	ListenAddress string
	// AddressOverrides maps a node's address to the one that is dialed instead.
	AddressOverrides map[string]string
	// HostCachePath is the file that keeps the IP addresses of host names for the next process. It may be empty.
	HostCachePath string
	// AcknowledgeTimeout breaks a connection whose data stays unacknowledged for
	// this long. A membership connection gets 1.5 times as long, so that congestion
	// does not make every member redial the coordinator.
	AcknowledgeTimeout time.Duration
	Logger             *slog.Logger
}

// Transport is one node's peer port. It is safe for concurrent use.
type Transport struct {
	options   Options
	tlsConfig *tls.Config
	listener  *net.TCPListener
	sourceIP  net.IP

	// Membership's handshakes never wait for those of the other channels, since
	// a node whose lease renewal is late is declared dead.
	membershipHandshakes, lockAndAdminHandshakes *handshakeScheduler
	// usedBytes is the memory of dials and open Conns, and inboundBytes that of accepted
	// sockets until their handshakes end.
	usedBytes, inboundBytes atomic.Int64

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	resolver     hostResolver
	dialHistory  dialHistory
	halfOpenScan halfOpenScan

	logMutex        sync.Mutex
	lastRefusalTime time.Time
}

// Listen binds the port. Connections wait until Serve is called.
func Listen(options Options) (*Transport, error) {
	tlsConfig, err := newTLSConfig(options.ClusterKey, options.OtherKeys...)
	if err != nil {
		return nil, fmt.Errorf("derive the TLS identity: %w", err)
	}
	transport := &Transport{
		options: options, tlsConfig: tlsConfig, dialHistory: dialHistory{blockTimes: map[string]time.Time{}},
		membershipHandshakes:   newHandshakeScheduler(membershipLimits),
		lockAndAdminHandshakes: newHandshakeScheduler(lockAndAdminLimits),
	}
	transport.SetHandshakeLimit(0)
	transport.ctx, transport.cancel = context.WithCancel(context.Background())
	transport.resolver = hostResolver{ctx: transport.ctx, system: net.DefaultResolver, lookups: map[string]*hostLookup{}}
	transport.resolver.cache.loadFile(options.HostCachePath)
	if err := transport.bindPort(); err != nil {
		transport.cancel()
		transport.resolver.cache.stopSaving()
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	return transport, nil
}

func (t *Transport) bindPort() error {
	resolved, err := t.ResolveListenAddress(t.options.ListenAddress)
	if err != nil {
		return err
	}
	address, err := net.ResolveTCPAddr("tcp", resolved)
	if err != nil {
		return err
	}
	if !address.IP.IsUnspecified() {
		t.sourceIP = address.IP
	}
	t.listener, err = listenTCP(address)
	return err
}

func (t *Transport) selectScheduler(isMembership bool) *handshakeScheduler {
	if isMembership {
		return t.membershipHandshakes
	}
	return t.lockAndAdminHandshakes
}

// Addr returns the bound address.
func (t *Transport) Addr() net.Addr { return t.listener.Addr() }

// Close closes the port and waits for the handlers. Connections that handlers
// passed on, and those from Dial, stay open.
func (t *Transport) Close() {
	t.cancel()
	_ = t.listener.Close() // fails only if it is already closed
	t.goroutines.Wait()
	t.resolver.cache.stopSaving()
}

// Dial connects to channel of the node at address. The error wraps
// syscall.ECONNREFUSED if nothing listens there.
func (t *Transport) Dial(ctx context.Context, address string, channel Channel) (*Conn, error) {
	socket, err := t.connectSocket(ctx, address, connectTimeout, safeSegmentLength)
	if err != nil {
		return nil, err
	}
	return t.runClientHandshake(ctx, socket, channel, nil)
}

// connectSocket limits the segments of both directions to segmentLength, unless that is zero.
func (t *Transport) connectSocket(
	ctx context.Context, address string, timeout time.Duration, segmentLength int,
) (*net.TCPConn, error) {
	dialer := net.Dialer{Timeout: timeout, KeepAlive: -1}
	if t.sourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: t.sourceIP}
	}
	dialer.Control = func(_, _ string, conn syscall.RawConn) error {
		if segmentLength != 0 {
			_ = setSocketOption(conn, unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentLength) // Most paths work without it.
		}
		if t.sourceIP == nil {
			return nil
		}
		// Without it, bind would reserve a port for every destination at once.
		return setSocketOption(conn, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	}
	socket, err := t.dialHost(ctx, &dialer, address)
	if err == nil {
		t.dialHistory.recordSuccess(address, socket)
	} else if !errors.Is(err, context.Canceled) {
		t.examineDialFailure(address, err)
	}
	tcpSocket, _ := socket.(*net.TCPConn)
	return tcpSocket, err
}

// runClientHandshake waits for its turn in the channel's queue. It closes socket on failure.
func (t *Transport) runClientHandshake(
	ctx context.Context, socket *net.TCPConn, channel Channel, greeting []byte,
) (*Conn, error) {
	conns, failures := make(chan *Conn), make(chan error, 1)
	scheduler := t.selectScheduler(channel == ChannelMembership)
	scheduler.outbound.submitTask(ctx, func(taskContext context.Context) {
		conn, _, err := t.runHandshake(taskContext, handshake{
			socket: socket, scheduler: scheduler, isClient: true, protocols: listProtocols(channel), greeting: greeting,
		})
		if err != nil {
			failures <- err
			return
		}
		select {
		case conns <- conn:
		case <-ctx.Done():
			_ = conn.Close()
		}
	})
	var err error
	select {
	case conn := <-conns:
		return conn, nil
	case err = <-failures:
	case <-ctx.Done():
		err = fmt.Errorf("TLS handshake: %w", ctx.Err())
		_ = socket.Close()
	}
	return nil, fmt.Errorf("connect to %s: %w", socket.RemoteAddr(), err)
}

func getProtocolPrefix(channel Channel) string { return "loftlock-" + string(channel) + "/" }

// listProtocols returns the ALPN names of channel, newest version first.
func listProtocols(channel Channel) (protocols []string) {
	for version := maxVersion; version >= minVersion; version-- {
		protocols = append(protocols, getProtocolPrefix(channel)+strconv.Itoa(version))
	}
	return protocols
}

func setSocketOption(conn syscall.RawConn, level, option, value int) (err error) {
	controlError := conn.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), level, option, value)
	})
	return cmp.Or(controlError, err)
}
