package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// keepaliveIdleTime only keeps a firewall's state for the connection: leases
// and acknowledgements detect failures. Go's default of 15 s would make a node
// with 1,000 silent peers exchange hundreds of packets a second.
const keepaliveIdleTime = 200 * time.Second

// handshake describes one side of a TLS handshake.
type handshake struct {
	socket    *net.TCPConn
	scheduler *handshakeScheduler
	isClient  bool
	protocols []string
	// greeting is application data that is sent with the last flight.
	greeting []byte
}

// runHandshake returns the connection and its ALPN name. It closes the socket on failure.
func (t *Transport) runHandshake(ctx context.Context, settings handshake) (*Conn, string, error) {
	newConn, account := tls.Server, &t.inboundBytes
	if settings.isClient {
		newConn, account = tls.Client, &t.usedBytes
	}
	account.Add(handshakeBytes)
	defer account.Add(-handshakeBytes)

	socket := settings.socket
	phase := &handshakePhase{socket: socket, compute: settings.scheduler.compute}
	ciphertext := &stream{Conn: socket, phase: phase}
	config := t.tlsConfig.Clone()
	config.NextProtos = settings.protocols
	// Small first records only help a reader that can use a part of a message.
	config.DynamicRecordSizingDisabled = true
	conn := newConn(ciphertext, config)

	protocol, err := negotiateProtocol(ctx, conn, settings)
	// After a failure the output is the alert that names the cause.
	err = cmp.Or(err, phase.flushOutput())
	if err == nil {
		err = t.configureSocket(socket, protocol)
	}
	if err != nil {
		_ = socket.Close()
		if strings.Contains(err.Error(), "application protocol") { // crypto/tls has no exported error for either side.
			err = fmt.Errorf("the peer's release has another peer protocol version, so upgrade all daemons together: %w", err)
		}
		return nil, "", fmt.Errorf("TLS handshake for peer protocol versions %d to %d: %w", minVersion, maxVersion, err)
	}
	ciphertext.phase = socket
	t.usedBytes.Add(connBytes)
	return &Conn{Conn: conn, stream: ciphertext, socket: socket, transport: t}, protocol, nil
}

// negotiateProtocol runs the handshake of conn, writes the greeting and returns the ALPN name.
func negotiateProtocol(ctx context.Context, conn *tls.Conn, settings handshake) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, settings.scheduler.timeout)
	defer cancel()
	settings.scheduler.compute.Lock()
	defer settings.scheduler.compute.Unlock()
	if err := conn.HandshakeContext(ctx); err != nil {
		return "", cmp.Or(context.Cause(ctx), err)
	}
	protocol := conn.ConnectionState().NegotiatedProtocol
	if protocol == "" {
		return "", errors.New("the peer named no channel")
	}
	_, err := conn.Write(settings.greeting)
	return protocol, err
}

// configureSocket runs after the handshake, whose first packets to a new peer
// may take longer than Options.AcknowledgeTimeout.
func (t *Transport) configureSocket(socket *net.TCPConn, protocol string) error {
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	timeout := t.options.AcknowledgeTimeout
	if strings.HasPrefix(protocol, getProtocolPrefix(ChannelMembership)) {
		timeout += timeout / 2
	}
	return errors.Join(
		setSocketOption(rawConn, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds())),
		socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepaliveIdleTime, Interval: -1, Count: -1}))
}
