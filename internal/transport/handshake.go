package transport

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// handshakeBufferLength holds any flight of another node.
	handshakeBufferLength = 1 << 10

	// keepaliveIdleTime only keeps a firewall's state for the connection: leases
	// and acknowledgements detect failures. Go's default of 15 s would make a node
	// with 1,000 silent peers exchange hundreds of packets a second.
	keepaliveIdleTime = 200 * time.Second
)

// handshakeConn is the net.Conn under crypto/tls. It hands over no byte beyond
// the current record, so that the records after the handshake stay in reader.
// It holds output back until it needs input, so that the last flight can share a
// packet with the first application data.
type handshakeConn struct {
	net.Conn
	compute *computeLock
	reader  *bufio.Reader
	// remainingLength is the unread part of the current record.
	remainingLength int
	output          []byte
}

// socketReader is the source of handshakeConn.reader.
type socketReader struct{ conn *handshakeConn }

func (r socketReader) Read(buffer []byte) (int, error) {
	r.conn.compute.Unlock()
	defer r.conn.compute.Lock()
	if err := r.conn.flushOutput(); err != nil {
		return 0, err
	}
	return r.conn.Conn.Read(buffer)
}

func (c *handshakeConn) Read(buffer []byte) (int, error) {
	if c.remainingLength == 0 {
		header, err := c.reader.Peek(recordHeaderLength)
		if err != nil {
			return 0, err
		}
		c.remainingLength = getRecordLength(header)
	}
	count, err := c.reader.Read(buffer[:min(len(buffer), c.remainingLength)])
	c.remainingLength -= count
	return count, err
}

func (c *handshakeConn) Write(data []byte) (int, error) {
	c.output = append(c.output, data...)
	return len(data), nil
}

func (c *handshakeConn) flushOutput() (err error) {
	if len(c.output) > 0 {
		_, err = c.Conn.Write(c.output)
		c.output = c.output[:0]
	}
	return err
}

// secretCollector is a tls.Config.KeyLogWriter that keeps the first application
// traffic secrets in memory. It is the only interface of crypto/tls to them.
type secretCollector struct{ clientSecret, serverSecret []byte }

// Write takes one line of the key log format: label, client random and secret.
func (s *secretCollector) Write(line []byte) (count int, err error) {
	secret := bytes.TrimSpace(line[bytes.LastIndexByte(line, ' ')+1:])
	switch {
	case bytes.HasPrefix(line, []byte("CLIENT_TRAFFIC_SECRET_0 ")):
		s.clientSecret, err = hex.AppendDecode(nil, secret)
	case bytes.HasPrefix(line, []byte("SERVER_TRAFFIC_SECRET_0 ")):
		s.serverSecret, err = hex.AppendDecode(nil, secret)
	}
	return len(line), err
}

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
func (t *Transport) runHandshake(ctx context.Context, settings handshake) (conn *Conn, protocol string, err error) {
	t.usedBytes.Add(handshakeBytes)
	defer t.usedBytes.Add(-handshakeBytes)
	ctx, cancel := context.WithTimeout(ctx, settings.scheduler.timeout)
	defer cancel()
	socket := settings.socket
	stream := &handshakeConn{Conn: socket, compute: settings.scheduler.compute}
	stream.reader = bufio.NewReaderSize(socketReader{stream}, handshakeBufferLength)
	conn = &Conn{Conn: socket, transport: t}
	if conn.records, protocol, err = t.negotiateKeys(ctx, stream, settings); err == nil {
		stream.output = conn.records.appendData(stream.output, settings.greeting)
	}
	// After a failure the output is the alert that names the cause.
	if flushError := stream.flushOutput(); err == nil {
		err = flushError
	}
	if err == nil {
		err = t.configureSocket(conn, socket, protocol)
	}
	if err != nil {
		_ = socket.Close()
		return nil, "", fmt.Errorf("TLS handshake for peer protocol versions %d to %d: %w", minVersion, maxVersion, err)
	}
	earlyRecords, _ := stream.reader.Peek(stream.reader.Buffered())
	conn.openRecords(earlyRecords, nil)
	t.usedBytes.Add(connBytes)
	return conn, protocol, nil
}

// negotiateKeys runs crypto/tls up to the end of the handshake. With session
// tickets disabled it has then neither sent nor read a record under the
// application keys, so both sequences start at zero.
func (t *Transport) negotiateKeys(ctx context.Context, stream net.Conn, settings handshake) (recordLayer, string, error) {
	settings.scheduler.compute.Lock()
	defer settings.scheduler.compute.Unlock()
	var secrets secretCollector
	config := t.tlsConfig.Clone()
	config.NextProtos, config.KeyLogWriter = settings.protocols, &secrets
	newConn, inputSecret, outputSecret := tls.Server, &secrets.clientSecret, &secrets.serverSecret
	if settings.isClient {
		newConn, inputSecret, outputSecret = tls.Client, outputSecret, inputSecret
	}
	conn := newConn(stream, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		return recordLayer{}, "", cmp.Or(context.Cause(ctx), err)
	}
	state := conn.ConnectionState()
	suite := cipherSuites[state.CipherSuite]
	switch {
	case state.NegotiatedProtocol == "":
		return recordLayer{}, "", errors.New("the peer named no channel")
	case suite == nil || len(*inputSecret) == 0 || len(*outputSecret) == 0:
		return recordLayer{}, "", fmt.Errorf("no keys for cipher suite %s", tls.CipherSuiteName(state.CipherSuite))
	}
	records := recordLayer{input: newRecordCipher(suite, *inputSecret), output: newRecordCipher(suite, *outputSecret)}
	return records, state.NegotiatedProtocol, nil
}

// configureSocket runs after the handshake, whose first packets to a new peer
// may take longer than Options.AcknowledgeTimeout.
func (t *Transport) configureSocket(conn *Conn, socket *net.TCPConn, protocol string) (err error) {
	if conn.rawConn, err = socket.SyscallConn(); err != nil {
		return err
	}
	timeout := t.options.AcknowledgeTimeout
	if strings.HasPrefix(protocol, getProtocolPrefix(ChannelMembership)) {
		timeout += timeout / 2
	}
	return errors.Join(
		setSocketOption(conn.rawConn, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds())),
		socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepaliveIdleTime, Interval: -1, Count: -1}))
}
