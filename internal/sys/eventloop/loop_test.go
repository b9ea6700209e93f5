package eventloop

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

const recordLength = 7

// echoHandler returns whole records, and leaves a partial one unconsumed.
type echoHandler struct {
	connection     *Connection
	consumedLength int
	closeError     error
}

func (h *echoHandler) HandleInput(data []byte) int {
	length := len(data) / recordLength * recordLength
	h.connection.Send(data[:length])
	h.consumedLength += length
	return length
}

func (*echoHandler) HandleWritable() {}

func (h *echoHandler) HandleClose(err error) { h.closeError = err }

func newTestLoop(t *testing.T) *Loop {
	t.Helper()
	loop, err := New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(loop.Close)
	return loop
}

func attachEcho(t *testing.T, loop *Loop) (*echoHandler, *os.File) {
	t.Helper()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	handler, peer := &echoHandler{}, os.NewFile(uintptr(pair[1]), "peer")
	if handler.connection, err = loop.Attach(pair[0], handler, ClientOptions); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { handler.connection.Close(); _ = peer.Close() })
	return handler, peer
}

func runUntil(t *testing.T, loop *Loop, condition func() bool) {
	t.Helper()
	for timeout := boottime.Now() + 20*time.Second; !condition(); {
		if loop.Wait(boottime.Now()+10*time.Millisecond) > timeout {
			t.Fatal("timeout")
		}
		loop.Dispatch()
		loop.Flush()
	}
}

func TestPeerThatDoesNotReadStallsOnlyItself(t *testing.T) {
	loop := newTestLoop(t)
	stalled, stalledPeer := attachEcho(t, loop)
	other, otherPeer := attachEcho(t, loop)
	expected := make([]byte, recordLength<<19)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() { _, _ = stalledPeer.Write(expected) }()
	runUntil(t, loop, func() bool { return stalled.connection.events&unix.EPOLLIN == 0 })

	stalledLength := stalled.consumedLength
	for count := 1; count <= 20; count++ {
		_, _ = otherPeer.Write(expected[:recordLength])
		runUntil(t, loop, func() bool { return other.consumedLength == count*recordLength })
	}
	if stalled.consumedLength != stalledLength || loop.GetBufferBytes() > 32<<10 {
		t.Fatalf("read %d more bytes and holds %d", stalled.consumedLength-stalledLength, loop.GetBufferBytes())
	}

	actual, isRead := make([]byte, len(expected)), false
	go func() {
		_, _ = io.ReadFull(stalledPeer, actual)
		loop.Post(func() { isRead = true })
	}()
	runUntil(t, loop, func() bool { return isRead })
	if !bytes.Equal(actual, expected) || loop.GetBufferBytes() != 0 {
		t.Fatalf("the echo differs, or %d buffer bytes remain", loop.GetBufferBytes())
	}
}

func TestInputOfAClosedPeerIsDeliveredBeforeTheClose(t *testing.T) {
	loop := newTestLoop(t)
	handler, peer := attachEcho(t, loop)
	handler.connection.SetPaused(true)
	loop.Flush()
	const length = recordLength * 10000
	if _, err := peer.Write(make([]byte, length)); err != nil {
		t.Fatal(err)
	}
	_ = peer.Close()
	runUntil(t, loop, func() bool { return handler.closeError != nil })
	if handler.consumedLength != length || !errors.Is(handler.closeError, io.EOF) {
		t.Fatalf("consumed %d of %d bytes before %v", handler.consumedLength, length, handler.closeError)
	}
}

func TestRequestPathDoesNotAllocate(t *testing.T) {
	loop := newTestLoop(t)
	_, peer := attachEcho(t, loop)
	record := make([]byte, recordLength)
	allocationCount := testing.AllocsPerRun(200, func() {
		_, _ = peer.Write(record)
		loop.Wait(NoDeadline)
		loop.Dispatch()
		loop.Flush()
		_, _ = peer.Read(record)
	})
	if allocationCount != 0 {
		t.Fatalf("%v allocations per message", allocationCount)
	}
}

func TestCloseRunsPostedFunctions(t *testing.T) {
	loop, err := New()
	if err != nil {
		t.Fatal(err)
	}
	isCalled := false
	loop.Post(func() { isCalled = true })
	loop.Close()
	if isAccepted := loop.Post(func() {}); !isCalled || isAccepted {
		t.Fatalf("isCalled = %v, isAccepted = %v", isCalled, isAccepted)
	}
}

func TestAboveTheBufferLimitInputStaysInTheSocket(t *testing.T) {
	loop := newTestLoop(t)
	loop.SetBufferLimit(0)
	_, firstPeer := attachEcho(t, loop)
	_, _ = firstPeer.Write([]byte{0})
	runUntil(t, loop, func() bool { return loop.GetBufferBytes() == chunkSize })

	handler, peer := attachEcho(t, loop)
	const expected = "one....two....three.."
	for index := range len(expected) + 1 {
		_, _ = peer.WriteString((expected + "x")[index : index+1])
		runUntil(t, loop, func() bool {
			return handler.consumedLength == (index+1)/recordLength*recordLength &&
				(handler.consumedLength == index+1 || handler.connection.hasIncompleteInput)
		})
		if loop.GetBufferBytes() != chunkSize {
			t.Fatalf("%d buffer bytes after byte %d, expected %d", loop.GetBufferBytes(), index, chunkSize)
		}
	}
	// The unread byte must not keep the loop busy.
	runUntil(t, loop, func() bool {
		loop.pollEvents()
		defer loop.Dispatch()
		return loop.eventCount == 0
	})
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(peer, actual); string(actual) != expected {
		t.Fatalf("the echo is %q, with error %v", actual, err)
	}
	_ = peer.Close()
	runUntil(t, loop, func() bool { return errors.Is(handler.closeError, io.EOF) })

	_, _ = firstPeer.Write(make([]byte, recordLength-1))
	runUntil(t, loop, func() bool { return loop.GetBufferBytes() == 0 })
}

func TestLongDispatchLeavesItsEventsToTheNextIteration(t *testing.T) {
	loop := newTestLoop(t)
	const sourceCount = 3
	handledCount := 0
	for range sourceCount {
		descriptor, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
		// An edge-triggered event is reported only once, so the loop must keep it.
		err = errors.Join(err, loop.addSource(descriptor, unix.EPOLLIN|unix.EPOLLET, func(uint32) {
			handledCount++
			time.Sleep(2 * maxDispatchTime)
		}))
		if err != nil {
			t.Fatal(err)
		}
		defer loop.closeSource(descriptor)
	}
	for expected := 1; expected <= sourceCount; expected++ {
		loop.Wait(0)
		loop.Dispatch()
		if handledCount != expected {
			t.Fatalf("%d events were handled in %d iterations", handledCount, expected)
		}
	}
}
