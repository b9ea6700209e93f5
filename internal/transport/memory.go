package transport

// The memory that connections are charged to the cap. BenchmarkPeers measures the resident part.
const (
	// socketBytes is the kernel's state of an idle socket. It is not resident, but a cgroup counts it.
	socketBytes = 4 << 10
	// linkBytes is for a lock connection: two ciphers, the event loop's state and the garbage collector's slack.
	linkBytes = socketBytes + 6<<10
	// connBytes is for a Conn and the stack of the goroutine that reads it.
	connBytes = socketBytes + 12<<10
	// dialBytes and handshakeBytes are charged while a dial or a handshake runs.
	dialBytes      = socketBytes + 10<<10
	handshakeBytes = 48 << 10
)

// GetMemoryBytes returns the memory of all of the node's connections, including
// those of other channels and those that are being opened. It is zero in a
// cluster that connects eagerly, where they are part of an idle daemon.
func (m *Mesh) GetMemoryBytes() int64 {
	if m.isEager {
		return 0
	}
	return int64(m.linkCount)*linkBytes + m.options.Transport.usedBytes.Load()
}
