package transport

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// mockNameServers answers each query for an IPv4 address with 127.0.0.lastByte, unless isSilent returns true.
type mockNameServers struct {
	isSilent func(isIPv4 bool) bool
	lastByte atomic.Uint32
}

func (s *mockNameServers) attachTo(client *Transport) {
	s.lastByte.Store(1)
	client.resolver.system = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		go s.answerQuery(remote)
		return local, nil
	}}
}

// answerQuery uses the framing of DNS over TCP.
func (s *mockNameServers) answerQuery(conn net.Conn) {
	const nameOffset, typeAndClassLength = 14, 4
	message := make([]byte, 512)
	if _, err := conn.Read(message); err != nil {
		return
	}
	message = message[:nameOffset+bytes.IndexByte(message[nameOffset:], 0)+1+typeAndClassLength]
	isIPv4 := message[len(message)-3] == 1
	if s.isSilent(isIPv4) {
		return
	}
	copy(message[4:], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}) // A response with one question.
	if isIPv4 {
		message[9] = 1
		message = slices.Concat(message, []byte{0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, byte(s.lastByte.Load())})
	}
	message[0], message[1] = 0, byte(len(message)-2)
	_, _ = conn.Write(message)
}

func connectByName(t *testing.T, client, server *Transport) error {
	_, port, _ := net.SplitHostPort(server.Addr().String())
	socket, err := client.connectSocket(t.Context(), "peer.test.:"+port, connectTimeout, 0)
	if err == nil {
		_ = socket.Close()
	}
	return err
}

func TestDialDoesNotWaitForSilentNameServer(t *testing.T) {
	client, server := listenForTest(t, Options{}), startAddressServer(t)
	var hasQuery atomic.Bool
	(&mockNameServers{isSilent: func(isIPv4 bool) bool { return isIPv4 && !hasQuery.Swap(true) }}).attachTo(client)
	if err := connectByName(t, client, server); err != nil {
		t.Fatal(err)
	}
}

func TestLastLookupResultServesOnlyWhileNameServersAreSilent(t *testing.T) {
	client, server := listenForTest(t, Options{}), startAddressServer(t)
	var isSilent atomic.Bool
	servers := &mockNameServers{isSilent: func(bool) bool { return isSilent.Load() }}
	servers.attachTo(client)
	for _, lastByte := range []uint32{2, 1} { // The peer moves to the server's address.
		servers.lastByte.Store(lastByte)
		<-client.resolver.startLookup("peer.test.").done
	}
	isSilent.Store(true)
	for range 2 {
		if err := connectByName(t, client, server); err != nil {
			t.Fatal(err)
		}
	}
}

func TestDialTriesEachIPAddress(t *testing.T) {
	_, port, _ := net.SplitHostPort(startAddressServer(t).Addr().String())
	listening, refusing := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.251.252.253")
	for _, ips := range [][]netip.Addr{{refusing, refusing, listening}, {listening, refusing}} {
		conn, err := dialAnyIP(t.Context(), &net.Dialer{Timeout: time.Minute}, ips, port)
		if err != nil {
			t.Fatalf("dial of %v: %v", ips, err)
		}
		_ = conn.Close()
	}
}

func TestLookupResultsOutliveARestart(t *testing.T) {
	options, server := Options{HostCachePath: filepath.Join(t.TempDir(), "hosts")}, startAddressServer(t)
	first := listenForTest(t, options)
	(&mockNameServers{isSilent: func(bool) bool { return false }}).attachTo(first)
	<-first.resolver.startLookup("peer.test.").done
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(time.Millisecond) {
		if _, err := os.Stat(options.HostCachePath); err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
	first.Close()

	second := listenForTest(t, options)
	(&mockNameServers{isSilent: func(bool) bool { return true }}).attachTo(second)
	if err := connectByName(t, second, server); err != nil {
		t.Fatal(err)
	}
	if address, err := second.ResolveListenAddress("peer.test.:7420"); address != "127.0.0.1:7420" {
		t.Errorf("listen address = %q, %v: expected 127.0.0.1:7420", address, err)
	}
}
