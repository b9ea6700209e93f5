package transport

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"time"
)

// A firewall rule for one direction lets the SYN packets of the other pass, so one end has a half-open connection.
// If its retransmissions of the SYN-ACK were sent, the peer or the network drops them. If its own rule does, the kernel
// ends the connection instead, after 1 s. So a connection without a retransmission counts only until one has any.

const (
	// halfOpenScanInterval separates two reads of the kernel's socket table, each of which visits every socket.
	halfOpenScanInterval = 500 * time.Millisecond
	// With more sockets than maxScannedSocketCount, a read takes most of that interval, and the machine gives no
	// evidence. One daemon has at most three for each of 4,096 members.
	maxScannedSocketCount = 16 << 10
)

// halfOpenConnection describes a connection to the listener whose handshake is incomplete.
type halfOpenConnection struct{ isUnsent, isUnanswered bool }

// halfOpenScan holds the addresses to examine in the next scan, and the results of the last one.
type halfOpenScan struct {
	mutex     sync.Mutex
	isRunning bool
	requested map[string]bool
	results   map[string]halfOpenConnection
}

// ExamineHandshakes reports whether this machine drops its answers to the dials of address, or they are lost later.
// It does not block: the result is that of the last scan, which runs for as long as the calls continue.
func (t *Transport) ExamineHandshakes(address string) (isUnsent, isUnanswered bool) {
	scan := &t.halfOpenScan
	scan.mutex.Lock()
	defer scan.mutex.Unlock()
	if !scan.isRunning {
		scan.isRunning, scan.requested = true, map[string]bool{}
		go t.runHalfOpenScans() // It ends with the calls.
	}
	scan.requested[address] = true
	return scan.results[address].isUnsent, scan.results[address].isUnanswered
}

// runHalfOpenScans examines each requested address in the next two scans.
func (t *Transport) runHalfOpenScans() {
	scan := &t.halfOpenScan
	for {
		scan.mutex.Lock()
		var addresses []string
		for address, isNew := range scan.requested {
			addresses, scan.requested[address] = append(addresses, address), false
			if !isNew {
				delete(scan.requested, address)
			}
		}
		if len(addresses) == 0 {
			scan.isRunning, scan.results = false, nil
			scan.mutex.Unlock()
			return
		}
		scan.mutex.Unlock()

		connections, results := t.listHalfOpenConnections(), map[string]halfOpenConnection{}
		for _, address := range addresses {
			results[address] = t.findConnectionFrom(address, connections)
		}
		scan.mutex.Lock()
		scan.results = results
		scan.mutex.Unlock()
		time.Sleep(halfOpenScanInterval)
	}
}

func (t *Transport) findConnectionFrom(address string, connections map[netip.Addr]halfOpenConnection) (found halfOpenConnection) {
	if len(connections) == 0 {
		return found
	}
	ctx, cancel := context.WithTimeout(t.ctx, halfOpenScanInterval)
	defer cancel()
	host, _, _ := t.splitPeerAddress(address)
	resolved, _ := t.resolver.resolveHost(ctx, host) // A failure gives no evidence.
	for _, ip := range resolved {
		found = cmp.Or(found, connections[ip.Unmap()])
	}
	return found
}

// listHalfOpenConnections returns one connection of each remote host, and prefers an unanswered one.
func (t *Transport) listHalfOpenConnections() map[netip.Addr]halfOpenConnection {
	const (
		localField, remoteField, stateField, retransmissionField = 1, 2, 3, 6
		synReceivedState, noRetransmission                       = "03", "00000000"
	)
	connections := map[netip.Addr]halfOpenConnection{}
	if countTCPSockets() > maxScannedSocketCount {
		return connections
	}
	local, _ := t.Addr().(*net.TCPAddr)
	portSuffix := fmt.Sprintf(":%04X", local.Port)
	for _, path := range []string{"/proc/self/net/tcp", "/proc/self/net/tcp6"} {
		table, err := os.Open(path)
		if err != nil {
			continue
		}
		for scanner := bufio.NewScanner(table); scanner.Scan(); {
			fields := strings.Fields(scanner.Text())
			if len(fields) <= retransmissionField || fields[stateField] != synReceivedState || !strings.HasSuffix(fields[localField], portSuffix) {
				continue
			}
			if peer := parseSocketTableIP(fields[remoteField]); fields[retransmissionField] != noRetransmission {
				connections[peer] = halfOpenConnection{isUnanswered: true}
			} else {
				connections[peer] = cmp.Or(connections[peer], halfOpenConnection{isUnsent: true})
			}
		}
		_ = table.Close()
	}
	return connections
}

// countTCPSockets returns the number of the network namespace's TCP sockets, or zero if it is unknown.
func countTCPSockets() (total int) {
	for _, path := range []string{"/proc/self/net/sockstat", "/proc/self/net/sockstat6"} {
		content, _ := os.ReadFile(path)
		for line := range strings.Lines(string(content)) {
			var count int
			if _, err := fmt.Sscanf(strings.Replace(line, "TCP6:", "TCP:", 1), "TCP: inuse %d", &count); err == nil {
				total += count
			}
		}
	}
	return total
}

// parseSocketTableIP returns the IP address in field, which has hexadecimal words in the machine's byte order and a port.
func parseSocketTableIP(field string) netip.Addr {
	digits, _, _ := strings.Cut(field, ":")
	data, _ := hex.DecodeString(digits) // A malformed field gives an invalid address.
	for word := data; len(word) >= 4; word = word[4:] {
		binary.NativeEndian.PutUint32(word, binary.BigEndian.Uint32(word))
	}
	ip, _ := netip.AddrFromSlice(data)
	return ip.Unmap()
}
