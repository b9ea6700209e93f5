package eventloop

import (
	"bytes"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/ring"
)

// ringFixture is the other side of an echo connection with rings. The loop runs only when a test calls it,
// so an open ring stays open in between.
type ringFixture struct {
	*echoHandler
	t      *testing.T
	loop   *Loop
	socket *os.File
	pair   *ring.Pair
	memory *os.File
	// sent is the stream so far, and received its echo, which follows ringMessage.
	sent, received []byte
	ringError      error
}

const ringMessage = "rings"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newRingFixture returns with both rings open and empty.
func newRingFixture(t *testing.T) *ringFixture {
	t.Helper()
	f := &ringFixture{t: t, loop: newTestLoop(t)}
	f.echoHandler, f.socket = attachEcho(t, f.loop)
	requireNoError(t, f.connection.AttachRings([]byte(ringMessage), func(err error) { f.ringError = err; f.connection.Close() }))
	raw, err := f.socket.SyscallConn()
	requireNoError(t, err)
	control := make([]byte, unix.CmsgSpace(4))
	requireNoError(t, raw.Control(func(socket uintptr) {
		_, _, _, _, err = unix.Recvmsg(int(socket), make([]byte, len(ringMessage)), control, unix.MSG_CMSG_CLOEXEC)
	}))
	requireNoError(t, err)
	messages, err := unix.ParseSocketControlMessage(control)
	requireNoError(t, err)
	descriptors, err := unix.ParseUnixRights(&messages[0])
	requireNoError(t, err)
	f.pair, err = ring.MapPair(descriptors[0])
	requireNoError(t, err)
	f.memory = os.NewFile(uintptr(descriptors[0]), "rings")
	t.Cleanup(func() { f.pair.Unmap(); _ = f.memory.Close() })

	f.pair.Input.Open(uint64(len(ringMessage)))
	f.writeSocket("opening")
	f.runUntilConsumed()
	if f.readRing(); !bytes.Equal(f.received, f.sent) || !f.pair.Output.IsOpen() {
		t.Fatalf("the ring had the answer %q: expected %q, and the loop's ring to be open", f.received, f.sent)
	}
	return f
}

func (f *ringFixture) writeSocket(text string) {
	_, err := f.socket.WriteString(text)
	requireNoError(f.t, err)
	f.sent = append(f.sent, text...)
}

func (f *ringFixture) writeRing(text string) {
	f.t.Helper()
	if !f.pair.Output.TryWrite([]byte(text), uint64(len(f.sent))) {
		f.t.Fatalf("the ring has refused %q", text)
	}
	f.sent = append(f.sent, text...)
}

func (f *ringFixture) readRing() {
	buffer := make([]byte, ring.Capacity)
	length, err := f.pair.Input.Read(buffer, uint64(len(ringMessage)+len(f.received)))
	requireNoError(f.t, err)
	f.received = append(f.received, buffer[:length]...)
}

func (f *ringFixture) runUntilConsumed() {
	runUntil(f.t, f.loop, func() bool { return f.consumedLength == len(f.sent) })
}

func (f *ringFixture) runUntilIdle() {
	runUntil(f.t, f.loop, func() bool { return !f.loop.rings.isActive() })
}

// checkEcho requires the rest of the echo in the ring and then in the socket.
func (f *ringFixture) checkEcho() {
	f.t.Helper()
	f.pair.Input.Close()
	f.readRing()
	rest := make([]byte, len(f.sent)-len(f.received))
	requireNoError(f.t, f.socket.SetReadDeadline(time.Now().Add(20*time.Second)))
	_, err := io.ReadFull(f.socket, rest)
	requireNoError(f.t, err)
	if f.received = append(f.received, rest...); !bytes.Equal(f.received, f.sent) {
		f.t.Errorf("the echo is %q: expected %q", f.received, f.sent)
	}
}

func TestRingInputPrecedesLaterSocketInput(t *testing.T) {
	f := newRingFixture(t)
	f.writeRing("first: a record and")
	f.writeSocket(" its end.")
	f.connection.ReadInput() // as for input that arrives after Dispatch has checked the ring
	f.loop.Flush()
	f.checkEcho()
}

func TestRingInputPrecedesTheEndOfFile(t *testing.T) {
	f := newRingFixture(t)
	f.writeRing("release")
	requireNoError(t, f.socket.Close())
	if f.connection.ReadInput(); f.closeError == nil || f.consumedLength != len(f.sent) {
		t.Errorf("the handler has consumed %d of %d bytes, and got the close error %v", f.consumedLength, len(f.sent), f.closeError)
	}
	if f.runUntilIdle(); f.connection.HasRings() {
		t.Error("the closed connection has kept its rings")
	}
}

func TestIncompleteOrPausedInputClosesTheRing(t *testing.T) {
	for name, prepare := range map[string]func(*ringFixture){
		"incomplete": func(f *ringFixture) { f.writeRing("record: one") },
		"paused":     func(f *ringFixture) { f.writeRing("record:"); f.connection.SetPaused(true) },
	} {
		f := newRingFixture(t)
		prepare(f)
		f.loop.Wait(NoDeadline)
		if f.loop.Dispatch(); f.pair.Output.IsOpen() || f.consumedLength != 2*recordLength {
			t.Errorf("%s: the ring is open, or %d bytes are consumed", name, f.consumedLength)
		}
	}
}

func TestWakingAnotherClientClosesTheRing(t *testing.T) {
	f := newRingFixture(t)
	neighbor, _ := attachEcho(t, f.loop)
	f.writeRing("record:")
	f.loop.Wait(NoDeadline)
	neighbor.connection.SendAndFlush([]byte("answer"))
	if f.loop.Dispatch(); f.pair.Output.IsOpen() != ring.IsForced || f.consumedLength != len(f.sent) {
		t.Errorf("the ring is open: %t, after %d of %d bytes", f.pair.Output.IsOpen(), f.consumedLength, len(f.sent))
	}
	f.writeSocket("record:")
	f.loop.Wait(NoDeadline)
	neighbor.connection.SendAndFlush([]byte("answer"))
	if f.loop.Dispatch(); !f.pair.Input.ShouldYield() {
		t.Error("the spinning client is not asked to yield")
	}
}

func TestOutputContinuesOnTheSocketWhenTheRingIsFull(t *testing.T) {
	f := newRingFixture(t)
	for index := range ring.Capacity/recordLength + 10 {
		f.writeSocket("record" + string(rune('a'+index%26)))
		f.runUntilConsumed()
		if !f.connection.HasUnreadOutput() {
			t.Fatalf("record %d is not reported as unread", index)
		}
	}
	if !f.pair.Input.HasSocketInput(uint64(len(ringMessage) + len(f.received) + ring.Capacity)) {
		t.Error("the ring does not report the socket's input")
	}
	f.checkEcho()
}

func TestOnlyUnusedRingsAreRevoked(t *testing.T) {
	f := newRingFixture(t)
	startTime := boottime.Now()
	f.writeRing("record:")
	if f.connection.TryRevokeRings(NoDeadline) {
		t.Fatal("an open ring was revoked")
	}
	if f.runUntilIdle(); f.connection.TryRevokeRings(NoDeadline) {
		t.Fatal("a ring with unread output was revoked")
	}
	if f.checkEcho(); f.connection.TryRevokeRings(startTime) {
		t.Fatal("a ring with recent input was revoked")
	}
	if !f.connection.TryRevokeRings(NoDeadline) || !f.pair.Output.IsRevoked() {
		t.Fatal("an unused ring was not revoked")
	}
	f.writeSocket("record:")
	f.runUntilConsumed()
	f.checkEcho()
}

func TestEndOffsetOutOfRangeIsReported(t *testing.T) {
	for _, control := range [][]byte{{1}, {0xff, 0xff}, bytes.Repeat([]byte{0xff}, 8)} {
		f := newRingFixture(t)
		_, err := f.memory.WriteAt(control, 0)
		requireNoError(t, err)
		if f.runUntilIdle(); f.ringError == nil || f.consumedLength != len(f.sent) || f.connection.HasRings() {
			t.Errorf("control %x: error %v after %d consumed bytes: expected an error, and no input or rings", control, f.ringError, f.consumedLength)
		}
	}
}
