package daemon

import (
	"os"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
	"github.com/lofthouse-pictures/loftlock/internal/sys/ring"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// The rings of all clients take at most the cap divided by capPerRingByte, for at most maxRingCount connections.
	capPerRingByte = 1000
	maxRingCount   = 256
	// ringRetentionTime is the time after which unused rings are revoked.
	ringRetentionTime = 10 * time.Second
)

// ringTable bounds the memory of the clients' shared-memory rings. It is guarded by Daemon.mutex.
type ringTable struct {
	// connections keeps a closed one until revokeUnused, which bounds the rate at which clients can create rings.
	connections []*eventloop.Connection
}

func getRingBytes() int64 { return int64(max(ring.PairBytes, os.Getpagesize())) }

func (t *ringTable) countBytes() int64 { return int64(len(t.connections)) * getRingBytes() }

// hasRoom reports whether the memory cap capBytes allows the rings of one more connection.
func (t *ringTable) hasRoom(capBytes int64) bool {
	return len(t.connections) < maxRingCount && t.countBytes()+getRingBytes() <= capBytes/capPerRingByte
}

// revokeUnused runs at each renewal of the lease.
func (t *ringTable) revokeUnused(now time.Duration) {
	t.connections = slices.DeleteFunc(t.connections, func(connection *eventloop.Connection) bool {
		return connection.TryRevokeRings(now - ringRetentionTime)
	})
}

// handleRingRequest answers wire.RequestRings. A refusal leaves the client on its socket.
func (c *client) handleRingRequest() {
	d, answer := c.daemon, wire.Event{Type: wire.EventRings}
	if c.connection == nil || c.connection.HasRings() || !d.rings.hasRoom(d.capBytes.Load()) ||
		c.connection.AttachRings(answer.Append(nil), c.closeWithError) != nil {
		c.sendEvent(&answer)
		return
	}
	d.rings.connections = append(d.rings.connections, c.connection)
}
