// Package transport connects the nodes of a cluster: one TCP port per node,
// mutual TLS 1.3 from the cluster key, and one connection per channel.
// Transport opens connections, and Mesh runs the lock channel in an event loop.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strconv"
	"sync"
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
	minVersion = 1
	maxVersion = 1

	// connectTimeout ends an attempt before the kernel's SYN backoff grows, so
	// that a healed network is noticed soon.
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 5 * time.Second
	// maxHandshakeCount bounds the memory of connections that are not yet authenticated.
	maxHandshakeCount  = 128
	acceptRetryDelay   = 100 * time.Millisecond
	refusalLogInterval = 10 * time.Second
)

// Options configures a Transport.
type Options struct {
	ClusterKey []byte
	// ListenAddress is bound. If its host is a specific IP address, that is also
	// the source of outgoing connections.
	ListenAddress string
	// AddressOverrides maps a node's address to the one that is dialed instead.
	AddressOverrides map[string]string
	// AcknowledgeTimeout breaks a connection whose data stays unacknowledged for this long.
	AcknowledgeTimeout time.Duration
	Logger             *slog.Logger
}

// Conn is an authenticated connection.
type Conn struct {
	*tls.Conn
	records *recordConn
}

// Transport is one node's peer port. It is safe for concurrent use.
type Transport struct {
	options   Options
	tlsConfig *tls.Config
	listener  *net.TCPListener
	sourceIP  net.IP

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	logMutex        sync.Mutex
	lastRefusalTime time.Time
}

// Listen binds the port. Connections wait until Serve is called.
func Listen(options Options) (*Transport, error) {
	tlsConfig, err := newTLSConfig(options.ClusterKey)
	if err != nil {
		return nil, fmt.Errorf("derive the TLS identity: %w", err)
	}
	address, err := net.ResolveTCPAddr("tcp", options.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	transport := &Transport{options: options, tlsConfig: tlsConfig}
	if transport.listener, err = listenTCP(address); err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	if !address.IP.IsUnspecified() {
		transport.sourceIP = address.IP
	}
	transport.ctx, transport.cancel = context.WithCancel(context.Background())
	return transport, nil
}

func listenTCP(address *net.TCPAddr) (*net.TCPListener, error) {
	// Go's default listener is Multipath TCP, which lacks TCP_USER_TIMEOUT.
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address.String())
	tcpListener, _ := listener.(*net.TCPListener)
	return tcpListener, err
}

// Addr returns the bound address.
func (t *Transport) Addr() net.Addr { return t.listener.Addr() }

// Close closes the port and waits for the handlers. Connections that handlers
// passed on, and those from Dial, stay open.
func (t *Transport) Close() {
	t.cancel()
	_ = t.listener.Close() // fails only if it is already closed
	t.goroutines.Wait()
}

// Handler takes ownership of an accepted connection. It runs in the
// connection's own goroutine and must return once ctx is done.
type Handler func(ctx context.Context, conn *Conn)

// Serve starts to accept connections for the channels in handlers.
func (t *Transport) Serve(handlers map[Channel]Handler) {
	config := t.tlsConfig.Clone()
	channels := make(map[string]Channel)
	for channel := range handlers {
		for _, protocol := range listProtocols(channel) {
			config.NextProtos = append(config.NextProtos, protocol)
			channels[protocol] = channel
		}
	}
	slots := make(chan struct{}, maxHandshakeCount)
	serveConnection := func(socket *net.TCPConn) {
		conn, err := t.runHandshake(t.ctx, socket, tls.Server, config)
		<-slots
		if err != nil {
			t.logRefusal(socket.RemoteAddr(), err)
			return
		}
		channel := channels[conn.ConnectionState().NegotiatedProtocol]
		conn.records.isPassThrough = channel != ChannelLock
		// A new goroutine, because the handshake has grown this one's stack.
		t.goroutines.Go(func() { handlers[channel](t.ctx, conn) })
	}
	t.goroutines.Go(func() {
		for {
			socket, err := t.listener.AcceptTCP()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				t.logRefusal(t.Addr(), err)
				time.Sleep(acceptRetryDelay)
			default:
				slots <- struct{}{}
				t.goroutines.Go(func() { serveConnection(socket) })
			}
		}
	})
}

func (t *Transport) logRefusal(address net.Addr, err error) {
	// A peer that stops, or a port check, closes its connection without a TLS alert.
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		return
	}
	t.logMutex.Lock()
	defer t.logMutex.Unlock()
	if t.ctx.Err() == nil && time.Since(t.lastRefusalTime) >= refusalLogInterval {
		t.lastRefusalTime = time.Now()
		t.options.Logger.Warn("incoming peer connection failed", "address", address, "error", err)
	}
}

// Dial connects to channel of the node at address. The error wraps
// syscall.ECONNREFUSED if nothing listens there.
func (t *Transport) Dial(ctx context.Context, address string, channel Channel) (*Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout}
	if t.sourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: t.sourceIP}
		dialer.Control = func(_, _ string, conn syscall.RawConn) error {
			// Without it, bind would reserve a port for every destination at once.
			return setSocketOption(conn, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		}
	}
	socket, err := dialer.DialContext(ctx, "tcp", cmp.Or(t.options.AddressOverrides[address], address))
	if err != nil {
		return nil, err
	}
	config := t.tlsConfig.Clone()
	config.NextProtos = listProtocols(channel)
	tcpSocket, _ := socket.(*net.TCPConn)
	conn, err := t.runHandshake(ctx, tcpSocket, tls.Client, config)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	conn.records.isPassThrough = channel != ChannelLock
	return conn, nil
}

// runHandshake closes socket on failure.
func (t *Transport) runHandshake(
	ctx context.Context, socket *net.TCPConn, newConn func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config,
) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	records := &recordConn{Conn: socket, socket: socket}
	conn := &Conn{Conn: newConn(records, config), records: records}
	rawConn, err := socket.SyscallConn()
	if err == nil {
		err = setSocketOption(rawConn, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(t.options.AcknowledgeTimeout.Milliseconds()))
	}
	if err == nil {
		err = conn.HandshakeContext(ctx)
	}
	if err == nil && conn.ConnectionState().NegotiatedProtocol == "" {
		err = errors.New("the peer named no channel")
	}
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("TLS handshake for peer protocol versions %d to %d: %w", minVersion, maxVersion, err)
	}
	return conn, nil
}

// listProtocols returns the ALPN names of channel, newest version first.
func listProtocols(channel Channel) (protocols []string) {
	for version := maxVersion; version >= minVersion; version-- {
		protocols = append(protocols, "loftlock-"+string(channel)+"/"+strconv.Itoa(version))
	}
	return protocols
}

func setSocketOption(conn syscall.RawConn, level, option, value int) (err error) {
	controlError := conn.Control(func(descriptor uintptr) { err = unix.SetsockoptInt(int(descriptor), level, option, value) })
	return cmp.Or(controlError, err)
}
