package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func connectOnce(t *testing.T, client *Transport, address string, timeout time.Duration) error {
	socket, err := client.connectSocket(t.Context(), address, timeout, 0)
	if err == nil {
		_ = socket.Close()
	}
	return err
}

// dropNewConnections gives the listener of server a socket filter that accepts no packet.
func dropNewConnections(t *testing.T, server *Transport) {
	t.Helper()
	conn, err := server.listener.SyscallConn()
	if err == nil {
		_ = conn.Control(func(descriptor uintptr) {
			program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
		})
	}
	if err != nil {
		t.Skipf("attach a socket filter: %v", err)
	}
}

func TestFailureOfAllNewConnectionsIsLocal(t *testing.T) {
	client := listenForTest(t, Options{})
	control, peer := listenForTest(t, Options{}), listenForTest(t, Options{ListenAddress: "127.0.7.2:0"})
	if err := connectOnce(t, client, control.Addr().String(), time.Minute); err != nil {
		t.Fatal(err)
	}
	dropNewConnections(t, peer)
	dropNewConnections(t, control)
	address := peer.Addr().String()
	for deadline := time.Now().Add(messengerTestTimeout); !client.IsBlockedLocally(address); {
		if connectOnce(t, client, address, 50*time.Millisecond) == nil || time.Now().After(deadline) {
			t.Fatal("expected failed dials with a local cause")
		}
	}
	err := connectOnce(t, client, listenForTest(t, Options{}).Addr().String(), time.Minute)
	if err != nil || client.IsBlockedLocally(address) {
		t.Errorf("the cause is still local after a dial with the result %v", err)
	}
}

// A datagram from an IPv4 address to an IPv6 address fails locally, as one that the firewall drops does.
func TestBlockedDatagramIsLocal(t *testing.T) {
	client := listenForTest(t, Options{})
	if err := connectOnce(t, client, listenForTest(t, Options{}).Addr().String(), time.Minute); err != nil {
		t.Fatal(err)
	}
	open, _ := listenForTest(t, Options{ListenAddress: "127.0.7.2:0"}).Addr().(*net.TCPAddr)
	for peer, expected := range map[*net.TCPAddr]bool{open: false, {IP: net.IPv6loopback, Port: open.Port}: true} {
		client.examineDialFailure(peer.String(), &net.OpError{Addr: peer, Err: unix.EHOSTUNREACH})
		if actual := client.IsBlockedLocally(peer.String()); actual != expected {
			t.Errorf("IsBlockedLocally(%v) = %t, expected %t", peer, actual, expected)
		}
	}
}
