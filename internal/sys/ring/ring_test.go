package ring

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func createTestPairs(t testing.TB) (server, client *Pair, descriptor int) {
	t.Helper()
	server, descriptor, err := CreatePair()
	if err == nil {
		client, err = MapPair(descriptor)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Unmap(); client.Unmap(); _ = unix.Close(descriptor) })
	return server, client, descriptor
}

func TestLayoutIsTheDocumentedOne(t *testing.T) {
	var shared ring
	actual := [...]uintptr{
		unsafe.Offsetof(shared.control), unsafe.Offsetof(shared.socketOffset), unsafe.Offsetof(shared.yieldFlag),
		unsafe.Offsetof(shared.readOffset), unsafe.Offsetof(shared.data), unsafe.Sizeof(shared), uintptr(PairBytes),
	}
	if expected := [...]uintptr{0, 8, 16, 64, 128, 2048, 4096}; actual != expected {
		t.Errorf("the offsets and sizes are %v: expected %v", actual, expected)
	}
}

func TestClientCannotResizeTheMemory(t *testing.T) {
	_, _, descriptor := createTestPairs(t)
	for _, length := range []int64{0, 1 << 30} {
		if err := unix.Ftruncate(descriptor, length); !errors.Is(err, unix.EPERM) {
			t.Errorf("ftruncate to %d bytes returned %v: expected EPERM", length, err)
		}
	}
}

func TestWriterNeedsAnOpenRingWithRoomAtItsOffset(t *testing.T) {
	server, client, _ := createTestPairs(t)
	checkWrite := func(length int, offset uint64, expected bool) {
		t.Helper()
		if actual := client.Output.TryWrite(make([]byte, length), offset); actual != expected {
			t.Errorf("TryWrite of %d bytes at offset %d returned %t", length, offset, actual)
		}
	}
	checkWrite(1, 0, false)
	server.Input.Open(100)
	checkWrite(1, 99, false)
	checkWrite(1, 101, false)
	checkWrite(Capacity+1, 100, false)
	checkWrite(Capacity-1, 100, true)
	checkWrite(2, 99+Capacity, false)
	if !client.Output.HasUnreadBytes() {
		t.Error("HasUnreadBytes is false before Read")
	}
	if length, err := server.Input.Read(make([]byte, Capacity), 100); length != Capacity-1 || err != nil || client.Output.HasUnreadBytes() {
		t.Errorf("Read returned %d and %v, or has left unread bytes", length, err)
	}
	checkWrite(2, 99+Capacity, true)
	server.Input.Close()
	checkWrite(1, 101+Capacity, false)
}

func TestBothRoutesKeepTheOrderOfTheStream(t *testing.T) {
	server, client, _ := createTestPairs(t)
	stream := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(stream)
	socket := make(chan []byte, 1)
	go func() {
		defer close(socket)
		for offset := 0; offset < len(stream); {
			data := stream[offset:min(offset+1+rand.N(300), len(stream))]
			if !client.Output.TryWrite(data, uint64(offset)) {
				socket <- data
			}
			offset += len(data)
			runtime.Gosched()
		}
	}()
	var received []byte
	buffer, ringLength := make([]byte, Capacity), 0
	readRing := func() {
		length, err := server.Input.Read(buffer, uint64(len(received)))
		if err != nil {
			t.Fatal(err)
		}
		received, ringLength = append(received, buffer[:length]...), ringLength+length
	}
	for isOpen := true; isOpen; {
		server.Input.Open(uint64(len(received)))
		for range rand.N(20) {
			readRing()
			runtime.Gosched()
		}
		server.Input.Close()
		readRing()
		for hasInput := true; hasInput && isOpen; {
			select {
			case data, ok := <-socket:
				received, isOpen = append(received, data...), ok
			default:
				hasInput = false
			}
		}
	}
	if !bytes.Equal(received, stream) || ringLength == 0 {
		t.Errorf("received %d bytes, %d of them from the ring: expected the %d bytes of the stream", len(received), ringLength, len(stream))
	}
}

// FuzzCorruptedMemory requires that no content of the memory makes an end access anything else.
func FuzzCorruptedMemory(f *testing.F) {
	f.Add([]byte{201}, uint64(50), uint16(10))
	f.Add([]byte{0x03, 0x0f}, uint64(0), uint16(Capacity))
	f.Add([]byte{1}, uint64(1), uint16(0))
	f.Add(bytes.Repeat([]byte{0xff}, 128), uint64(1<<63-1), uint16(3000))
	server, client, _ := createTestPairs(f)
	f.Fuzz(func(t *testing.T, header []byte, offset uint64, writeLength uint16) {
		clear(client.mapping)
		copy(client.mapping, header)
		copy(client.mapping[PairBytes/2:], header)
		if length, err := server.Input.Read(make([]byte, Capacity), offset); length > Capacity || err != nil && length != 0 {
			t.Errorf("Read returned %d and %v", length, err)
		}
		before := bytes.Clone(client.mapping[:PairBytes/2])
		isWritten := server.Output.TryWrite(bytes.Repeat([]byte{0xaa}, int(writeLength)), offset)
		if isWritten && writeLength > Capacity || !bytes.Equal(before, client.mapping[:PairBytes/2]) {
			t.Errorf("TryWrite of %d bytes has exceeded its ring", writeLength)
		}
	})
}

func TestBackoffMakesUselessSpinsRareAndRecovers(t *testing.T) {
	if IsForced {
		t.Skip("the build tag forcerings disables the backoff")
	}
	var backoff Backoff
	countSpins := func(record func()) (spinCount int) {
		for range 100_000 {
			if backoff.AllowSpin() {
				spinCount++
				record()
			}
		}
		return spinCount
	}
	if count := countSpins(backoff.RecordTimeout); count > 110 {
		t.Errorf("%d spins have timed out: expected at most 110", count)
	}
	if count := countSpins(backoff.RecordInput); count < 100_000-maxSkipCount || backoff != (Backoff{}) {
		t.Errorf("%d spins have succeeded, and left %+v", count, backoff)
	}
}
