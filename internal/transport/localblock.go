package transport

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// TCP retransmits a packet that this machine's own firewall has dropped, as if the network had lost it. The sender
// of a datagram gets an error instead, which shows the faulty end of a single broken link.

// blockEvidenceDuration outlasts the interval between two failed dials of one address.
const blockEvidenceDuration = 2 * firstConnectTimeout

// IsBlockedLocally reports whether this machine's firewall or routes stop its packets to address, and not to all peers.
func (t *Transport) IsBlockedLocally(address string) bool {
	value, _ := t.blockTimes.Load(address)
	blockTime, isBlocked := value.(time.Time)
	return isBlocked && time.Since(blockTime) < blockEvidenceDuration
}

// recordDial examines the result of a dial of address.
func (t *Transport) recordDial(address string, socket net.Conn, err error) {
	var failure *net.OpError
	if err == nil {
		peer, _ := socket.RemoteAddr().(*net.TCPAddr)
		if previous := t.reachedPeers[0].Swap(peer); previous != nil && !previous.IP.Equal(peer.IP) {
			t.reachedPeers[1].Store(previous)
		}
		t.blockTimes.Delete(address)
	} else if errors.As(err, &failure) && !errors.Is(err, syscall.ECONNREFUSED) {
		peer, _ := failure.Addr.(*net.TCPAddr)
		if peer != nil && !t.canSendDatagram(peer) && t.permitsDatagrams(peer) {
			t.blockTimes.Store(address, time.Now())
		}
	}
}

// permitsDatagrams reports whether a peer other than blocked can be sent one. A firewall may permit only TCP.
func (t *Transport) permitsDatagrams(blocked *net.TCPAddr) bool {
	for index := range t.reachedPeers {
		if peer := t.reachedPeers[index].Load(); peer != nil && !peer.IP.Equal(blocked.IP) && t.canSendDatagram(peer) {
			return true
		}
	}
	return false
}

// canSendDatagram sends an empty datagram to the port of peer, where nothing reads it.
func (t *Transport) canSendDatagram(peer *net.TCPAddr) bool {
	socket, err := net.DialUDP("udp", &net.UDPAddr{IP: t.sourceIP}, (*net.UDPAddr)(peer))
	if err != nil {
		return false
	}
	defer socket.Close()
	_, err = socket.Write(nil)
	return err == nil
}
