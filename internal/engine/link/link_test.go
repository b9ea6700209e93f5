package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"pgregory.net/rapid"
)

// endpoint is one end of a link, with what it has sent and received.
type endpoint struct {
	*Link
	node           Node
	isPaused       bool
	sent, received []byte
	lastClock      uint64
	inTransit      []byte // to the other end
}

func newEndpoint() *endpoint {
	e := &endpoint{node: Node{MaxFreeBytes: 2 * chunkSize}}
	e.Link = New(&e.node, e)
	return e
}

func (e *endpoint) CanReceive(uint64, uint32) bool { return !e.isPaused }

func (e *endpoint) ReceiveFrame(clock uint64, body []byte) error {
	e.received, e.lastClock = append(e.received, body...), clock
	return nil
}

func (e *endpoint) readOutput(bufferLength int) int {
	buffer := make([]byte, bufferLength)
	length := e.Read(buffer)
	e.inTransit = append(e.inTransit, buffer[:length]...)
	return length
}

func (e *endpoint) deliverTo(receiver *endpoint, maxLength int) error {
	data := e.inTransit[:min(maxLength, len(e.inTransit))]
	e.inTransit = e.inTransit[len(data):]
	defer clear(data) // Receive must not retain it
	return receiver.Receive(data)
}

func TestStreamSurvivesResets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ends := [2]*endpoint{newEndpoint(), newEndpoint()}
		require := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		for range 200 {
			side := rapid.IntRange(0, 1).Draw(t, "side")
			end, other := ends[side], ends[1-side]
			length := rapid.SampledFrom([]int{0, 1, 9, 30, 700, chunkSize - frameHeaderLength, chunkSize, 3 * chunkSize}).Draw(t, "length")
			switch rapid.SampledFrom([]string{"append", "read", "deliver", "append", "read", "deliver", "pause", "reset"}).Draw(t, "action") {
			case "append":
				end.node.Clock++
				message := bytes.Repeat([]byte{byte(end.node.Clock)}, length)
				end.Append(message)
				end.sent = append(end.sent, message...)
			case "read":
				end.readOutput(PreambleLength + length)
			case "deliver":
				require(end.deliverTo(other, length))
			case "pause":
				end.isPaused = !end.isPaused
				require(end.Resume())
			default:
				end.inTransit, other.inTransit = nil, nil
				end.Reset()
				other.Reset()
			}
			if !bytes.HasPrefix(end.sent, other.received) {
				t.Fatalf("the %d received bytes are not a prefix of the sent ones", len(other.received))
			}
		}
		for _, side := range []int{0, 1, 0} {
			end, other := ends[side], ends[1-side]
			other.isPaused = false
			require(other.Resume())
			for end.Append(nil); end.readOutput(1000) > 0; {
				require(end.deliverTo(other, len(end.inTransit)))
			}
		}
		for side, end := range ends {
			if other := ends[1-side]; !bytes.Equal(end.sent, other.received) || end.GetBacklog() != 0 || other.lastClock != end.node.Clock {
				t.Fatalf("%d of %d bytes arrived, with backlog %d and clock %d of %d", len(other.received), len(end.sent), end.GetBacklog(), other.lastClock, end.node.Clock)
			}
			end.Close()
			if end.node.Trim(); end.node.BufferBytes != 0 {
				t.Fatalf("%d buffer bytes remain after Close", end.node.BufferBytes)
			}
		}
	})
}

func TestLargestMessage(t *testing.T) {
	sender, receiver := newEndpoint(), newEndpoint()
	sender.Append([]byte{1})
	sender.Append(make([]byte, MaxMessageLength))
	sender.Append([]byte{2})
	if err := sender.deliverTo(receiver, sender.readOutput(2*MaxMessageLength)); err != nil || len(receiver.received) != MaxMessageLength+2 {
		t.Fatalf("received %d bytes: %v", len(receiver.received), err)
	}
}

func TestInvalidOffsets(t *testing.T) {
	for name, input := range map[string][]byte{
		"gap before the connection":      binary.LittleEndian.AppendUint64(nil, 1),
		"acknowledgement of unsent data": binary.LittleEndian.AppendUint64(make([]byte, PreambleLength+10), 1),
	} {
		if newEndpoint().Receive(input) == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}

// FuzzReceive requires that no input panics, and that fragmentation does not change what is delivered.
func FuzzReceive(f *testing.F) {
	sender := newEndpoint()
	sender.Append([]byte("message"))
	sender.readOutput(100)
	f.Add(sender.inTransit, uint8(3))
	f.Add(binary.LittleEndian.AppendUint64(make([]byte, PreambleLength+10), frameHeaderLength+5), uint8(0))
	f.Fuzz(func(t *testing.T, input []byte, fragmentLength uint8) {
		receive := func(length int) []byte {
			peer, end := &endpoint{inTransit: bytes.Clone(input)}, newEndpoint()
			for end.Append([]byte("first")); len(peer.inTransit) > 0 && peer.deliverTo(end, length) == nil; {
				continue
			}
			end.Append([]byte("second"))
			end.readOutput(100)
			return end.received
		}
		if whole, fragmented := receive(len(input)), receive(1+int(fragmentLength)); !bytes.Equal(whole, fragmented) {
			t.Errorf("received %x at once and %x in fragments", whole, fragmented)
		}
	})
}

func TestTruncatedFieldsSurviveTheirWraparound(t *testing.T) {
	const firstOffset, firstVersion = 1<<32 - 100, 1<<30 - 5
	sender, receiver := newEndpoint(), newEndpoint()
	sender.firstOffset, sender.sealedOffset, sender.acknowledgedOffset, receiver.processedOffset = firstOffset, firstOffset, firstOffset, firstOffset
	sender.node.WorkerVersion, receiver.node.WorkerVersion = firstVersion, firstVersion
	for range 10 {
		sender.node.WorkerVersion++
		sender.node.Window = uint8(sender.node.WorkerVersion % 4)
		sender.Append([]byte("message"))
		sender.readOutput(100)
		receiver.Append(nil)
		receiver.readOutput(100) // with the earlier version
		if err := errors.Join(sender.deliverTo(receiver, 100), receiver.deliverTo(sender, 100)); err != nil {
			t.Fatal(err)
		}
	}
	const frameLength = frameHeaderLength + len("message")
	if sender.node.WorkerVersion != firstVersion+10 || receiver.node.WorkerVersion != firstVersion+10 || sender.GetBacklog() != frameLength ||
		receiver.PeerWindow != sender.node.Window {
		t.Errorf("the versions are %d and %d, the backlog is %d and the window %d, expected %d, %d and %d", sender.node.WorkerVersion,
			receiver.node.WorkerVersion, sender.GetBacklog(), receiver.PeerWindow, firstVersion+10, frameLength, sender.node.Window)
	}
}
