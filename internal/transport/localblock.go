package transport

import (
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// This file looks for a local cause of a failed dial, which shows the faulty end of a single broken link:
//
//   - TCP retransmits a packet that the machine's own firewall has dropped, but the sender of a datagram gets an error.
//   - A machine whose connection tracking table is full keeps its connections, and can make no new one to any peer.

const (
	// blockEvidenceDuration outlasts the interval between two failed dials of one address.
	blockEvidenceDuration = 2 * firstConnectTimeout
	maxControlPeerCount   = 3
)

// dialHistory is what a Transport knows about the causes of its failed dials.
type dialHistory struct {
	mutex sync.Mutex
	// controlPeers is immutable. It has the last hosts that a dial has reached, newest first.
	controlPeers []*net.TCPAddr
	// blockTimes has, by address, when a datagram was last blocked.
	blockTimes map[string]time.Time
	// The last test of controlPeers began at testTime. One last reached none of them at isolationTime.
	testTime, isolationTime time.Time
}

// IsBlockedLocally reports whether this machine is the cause of its failed dials of address.
func (t *Transport) IsBlockedLocally(address string) bool {
	h := &t.dialHistory
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return min(time.Since(h.blockTimes[address]), time.Since(h.isolationTime)) < blockEvidenceDuration
}

// listOtherPeers requires h.mutex.
func (h *dialHistory) listOtherPeers(excluded *net.TCPAddr) []*net.TCPAddr {
	return slices.DeleteFunc(slices.Clone(h.controlPeers), func(peer *net.TCPAddr) bool { return peer.IP.Equal(excluded.IP) })
}

func (h *dialHistory) recordSuccess(address string, socket net.Conn) {
	peer, _ := socket.RemoteAddr().(*net.TCPAddr)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	peers := slices.Insert(h.listOtherPeers(peer), 0, peer)
	h.controlPeers, h.isolationTime = peers[:min(len(peers), maxControlPeerCount)], time.Time{}
	delete(h.blockTimes, address)
}

func (t *Transport) examineDialFailure(address string, err error) {
	failure, isNetworkError := errors.AsType[*net.OpError](err)
	if !isNetworkError || errors.Is(err, syscall.ECONNREFUSED) {
		return
	}
	peer, _ := failure.Addr.(*net.TCPAddr)
	if peer == nil {
		return
	}
	h := &t.dialHistory
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.controlPeers = h.listOtherPeers(peer)
	maps.DeleteFunc(h.blockTimes, func(_ string, blockTime time.Time) bool { return time.Since(blockTime) > blockEvidenceDuration })
	// A firewall that permits only TCP blocks the datagrams to all peers.
	if !t.canSendDatagram(peer) && slices.ContainsFunc(h.controlPeers, t.canSendDatagram) {
		h.blockTimes[address] = time.Now()
	}
	if failure.Timeout() && len(h.controlPeers) > 0 && time.Since(h.testTime) > firstConnectTimeout {
		h.testTime = time.Now()
		go t.testControlPeers(h.controlPeers) // It ends with t.ctx.
	}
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

// testControlPeers records whether a new connection to each of peers times out.
func (t *Transport) testControlPeers(peers []*net.TCPAddr) {
	dialer := net.Dialer{Timeout: connectTimeout / maxControlPeerCount, LocalAddr: &net.TCPAddr{IP: t.sourceIP}}
	for _, peer := range peers {
		socket, err := dialer.DialContext(t.ctx, "tcp", peer.String())
		if err == nil {
			_ = socket.Close()
		}
		if failure, isNetworkError := errors.AsType[net.Error](err); !isNetworkError || !failure.Timeout() {
			return
		}
	}
	t.dialHistory.mutex.Lock()
	defer t.dialHistory.mutex.Unlock()
	t.dialHistory.isolationTime = time.Now()
}
