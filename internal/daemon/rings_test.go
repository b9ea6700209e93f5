package daemon

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/ring"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// requestRings returns the memory of the rings, or nil if the daemon refuses them.
func (c *testClient) requestRings() (memory []byte) {
	c.t.Helper()
	c.sendRequest(wire.Request{Type: wire.RequestRings})
	checkError(c.t, c.conn.SetReadDeadline(time.Now().Add(testTimeout)))
	for {
		header, control := make([]byte, wire.FrameHeaderLength), make([]byte, unix.CmsgSpace(4))
		_, controlLength, _, _, err := c.conn.ReadMsgUnix(header, control)
		checkError(c.t, err)
		body := make([]byte, binary.LittleEndian.Uint32(header))
		_, err = io.ReadFull(c.conn, body)
		checkError(c.t, err)
		if wire.EventType(body[0]) != wire.EventRings {
			continue
		}
		if controlLength == 0 {
			return nil
		}
		messages, err := unix.ParseSocketControlMessage(control)
		checkError(c.t, err)
		descriptors, err := unix.ParseUnixRights(&messages[0])
		checkError(c.t, err)
		memory, err := unix.Mmap(descriptors[0], 0, ring.PairBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		checkError(c.t, err)
		checkError(c.t, unix.Close(descriptors[0]))
		c.t.Cleanup(func() { _ = unix.Munmap(memory) })
		return memory
	}
}

func TestRingMemoryIsBoundedAndReused(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 1))[0]
	limitCount := int(node.capBytes.Load() / capPerRingByte / getRingBytes())
	clients := make([]*testClient, limitCount+1)
	for index := range clients {
		clients[index] = connectClient(t, node)
	}
	for index, client := range clients {
		if hasRings := client.requestRings() != nil; hasRings != (index < limitCount) {
			t.Fatalf("client %d has rings: %t; the limit is %d", index, hasRings, limitCount)
		}
		if client.requestRings() != nil {
			t.Fatalf("client %d has got a second pair of rings", index)
		}
	}
	checkError(t, clients[0].conn.Close())
	last := clients[limitCount]
	waitUntil(t, "the closed client's rings are free", func() bool { return last.requestRings() != nil })
	last.acquireLock("/file")
}

func TestCorruptedRingsAffectOnlyTheirClient(t *testing.T) {
	t.Parallel()
	node := startDaemons(t, createConfigs(t, 1))[0]
	neighbor := connectClient(t, node)
	neighbor.acquireLock("/held")
	for round := range 8 {
		client := connectClient(t, node)
		memory := client.requestRings()
		if memory == nil {
			t.Fatalf("round %d: the daemon has refused rings", round)
		}
		var isDone atomic.Bool
		var writer sync.WaitGroup
		writer.Go(func() {
			for !isDone.Load() {
				memory[rand.N(len(memory))] = byte(rand.N(256))
				memory[rand.N(2)*len(memory)/2] = byte(rand.N(256)) // the lowest byte of a control word
				if round%2 == 1 {
					_ = unix.Madvise(memory, unix.MADV_REMOVE) // If it is permitted, the daemon's next access gets a new page.
				}
			}
		})
		for id := range uint32(100) {
			request := newLockRequest(id, fmt.Sprint("/round", round, "/", id), 0)
			_, _ = client.conn.Write(request.Append(nil)) // The daemon may have closed the connection.
			grant := neighbor.acquireLock("/neighbor")
			neighbor.sendRequest(wire.Request{Type: wire.RequestUnlock, Handle: grant.Handle})
		}
		isDone.Store(true)
		writer.Wait()
		checkError(t, client.conn.Close())
	}
	neighbor.sendLock("/held", wire.FlagTry)
	neighbor.expectFailure(wire.StatusWouldBlock)
}
