package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"
)

func listenForTest(t *testing.T, options Options) *Transport {
	t.Helper()
	if options.ClusterKey == nil {
		options.ClusterKey = []byte("the key")
	}
	if options.ListenAddress == "" {
		options.ListenAddress = "127.0.0.1:0"
	}
	options.AcknowledgeTimeout, options.Logger = time.Minute, slog.New(slog.DiscardHandler)
	transport, err := Listen(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(transport.Close)
	return transport
}

// startAddressServer serves ChannelAdmin, and answers with the client's address.
func startAddressServer(t *testing.T) *Transport {
	t.Helper()
	server := listenForTest(t, Options{})
	server.Serve(map[Channel]Handler{ChannelAdmin: func(_ context.Context, conn *Conn) {
		_, _ = io.WriteString(conn, conn.RemoteAddr().String())
		_ = conn.Close()
	}})
	return server
}

func TestDialUsesOverrideAndSourceAddress(t *testing.T) {
	server := startAddressServer(t)
	client := listenForTest(t, Options{
		ListenAddress: "127.0.0.2:0", AddressOverrides: map[string]string{"node.invalid:1": server.Addr().String()},
	})
	conn, err := client.Dial(t.Context(), "node.invalid:1", ChannelAdmin)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if source, err := io.ReadAll(conn); err != nil || !strings.HasPrefix(string(source), "127.0.0.2:") {
		t.Fatalf("source address = %q, %v", source, err)
	}
}

func TestDialErrors(t *testing.T) {
	server, client := startAddressServer(t), listenForTest(t, Options{})
	address := server.Addr().String()
	wrongKeyPeer := listenForTest(t, Options{ClusterKey: []byte("another key")})
	if _, err := wrongKeyPeer.Dial(t.Context(), address, ChannelAdmin); !errors.Is(err, ErrWrongKey) {
		t.Errorf("Dial with another key = %v", err)
	}
	if _, err := client.Dial(t.Context(), address, ChannelMembership); err == nil || !strings.Contains(err.Error(), "peer protocol version, so upgrade") {
		t.Errorf("Dial with a protocol that the peer lacks = %v", err)
	}
	server.Close()
	if _, err := client.Dial(t.Context(), address, ChannelAdmin); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("Dial of a closed port = %v", err)
	}
}

func TestServerRefusesClientsThatDoNotCheckIt(t *testing.T) {
	server := startAddressServer(t)
	otherKey, err := newTLSConfig([]byte("another key"))
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		change     func(*tls.Config)
		isAccepted bool
	}{
		"unchanged":      {func(*tls.Config) {}, true},
		"newer release":  {func(c *tls.Config) { c.NextProtos = append([]string{"loftlock-admin/999"}, c.NextProtos...) }, true},
		"other key":      {func(c *tls.Config) { c.Certificates = otherKey.Certificates }, false},
		"no certificate": {func(c *tls.Config) { c.Certificates = nil }, false},
		"no channel":     {func(c *tls.Config) { c.NextProtos = nil }, false},
		"other version":  {func(c *tls.Config) { c.NextProtos = []string{"loftlock-admin/999"} }, false},
	} {
		config := server.tlsConfig.Clone()
		config.NextProtos = listProtocols(ChannelAdmin)
		test.change(config)
		socket, err := net.Dial("tcp", server.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		answer, err := io.ReadAll(tls.Client(socket, config))
		if (len(answer) > 0) != test.isAccepted {
			t.Errorf("%s: answer %q, error %v", name, answer, err)
		}
		_ = socket.Close()
	}
}
