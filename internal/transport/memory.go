package transport

import "github.com/lofthouse-pictures/loftlock/internal/engine/placement"

// The memory that connections are charged to the cap. BenchmarkPeers measures the resident part.
const (
	// socketBytes is the kernel's state of an idle socket. It is not resident, but a cgroup counts it.
	socketBytes = 4 << 10
	// linkBytes is for a lock connection: crypto/tls, the event loop's state and the garbage collector's slack.
	linkBytes = socketBytes + 24<<10
	// connBytes is for a Conn and the stack of the goroutine that reads it.
	connBytes = socketBytes + 24<<10
	// dialBytes and handshakeBytes are charged while a dial or a handshake runs.
	dialBytes      = socketBytes + 10<<10
	handshakeBytes = 64 << 10
	// waitingSocketBytes is the heap of an accepted socket that waits for its handshake.
	waitingSocketBytes = 512
)

const _ = uint(placement.ConnectionBytesPerMember - linkBytes - connBytes)

const (
	// A slot of an inbound queue is one running handshake and waitingCountPerSlot waiting sockets.
	waitingCountPerSlot = 64
	slotBytes           = handshakeBytes + waitingCountPerSlot*waitingSocketBytes
	// minSlotCount lets a thousand nodes dial a new coordinator at once, whatever its limit.
	minSlotCount = 16
)

func (t *Transport) listInboundQueues() [2]*taskQueue {
	return [...]*taskQueue{t.membershipHandshakes.inbound, t.lockAndAdminHandshakes.inbound}
}

// SetHandshakeLimit bounds the memory of incoming connections that have not been
// authenticated. A limit below 3 MiB, which is the default, counts as that much.
func (t *Transport) SetHandshakeLimit(limitBytes int64) {
	queues := t.listInboundQueues()
	slotCount := min(max(limitBytes/int64(len(queues))/slotBytes, minSlotCount), maxHandshakeCount)
	for _, queue := range queues {
		queue.setMaxRunningCount(int(slotCount))
	}
}

// GetHandshakeBytes returns the memory that SetHandshakeLimit bounds.
func (t *Transport) GetHandshakeBytes() int64 { return t.inboundBytes.Load() }

// GetMemoryBytes returns the memory of the node's authenticated connections, including
// those of other channels, and of its dials. It is zero up to maxEagerMemberCount
// members, where they are part of an idle daemon.
func (m *Mesh) GetMemoryBytes() int64 {
	if !m.isLarge {
		return 0
	}
	return int64(m.linkCount)*linkBytes + m.options.Transport.usedBytes.Load()
}

// GetChargedBytes returns the part of the cap that the connections take, which on a server includes those that may yet open.
func (m *Mesh) GetChargedBytes() int64 {
	return max(m.GetMemoryBytes()-placement.UnchargedConnectionBytes, m.reservedBytes)
}
