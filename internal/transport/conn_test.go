package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func checkError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// filteredSocket passes the output of crypto/tls to write, if that is set.
type filteredSocket struct {
	net.Conn
	write func(data []byte)
}

func (s *filteredSocket) Write(data []byte) (int, error) {
	if s.write == nil {
		return s.Conn.Write(data)
	}
	s.write(data)
	return len(data), nil
}

// standardPair is a connection between a Conn and an unmodified tls.Conn.
type standardPair struct {
	conn     *Conn
	standard *tls.Conn
	socket   *filteredSocket
}

func connectStandardPeer(t *testing.T, isStandardClient bool) *standardPair {
	t.Helper()
	port, conns := listenForTest(t, Options{}), make(chan *Conn, 1)
	config := port.tlsConfig.Clone()
	config.NextProtos, config.CurvePreferences, config.DynamicRecordSizingDisabled = listProtocols(ChannelAdmin), nil, true
	pair := &standardPair{socket: &filteredSocket{}}
	var err error
	if isStandardClient {
		port.Serve(map[Channel]Handler{ChannelAdmin: func(_ context.Context, conn *Conn) { conns <- conn }})
		pair.socket.Conn, err = net.Dial("tcp", port.Addr().String())
		pair.standard = tls.Client(pair.socket, config)
	} else {
		go func() { conns <- mustSucceed(port.Dial(t.Context(), port.Addr().String(), ChannelAdmin)) }()
		pair.socket.Conn, err = port.listener.Accept()
		pair.standard = tls.Server(pair.socket, config)
	}
	checkError(t, err)
	checkError(t, pair.standard.Handshake())
	pair.conn = <-conns
	deadline := time.Now().Add(20 * time.Second)
	checkError(t, errors.Join(pair.conn.SetDeadline(deadline), pair.socket.SetDeadline(deadline)))
	t.Cleanup(func() { _, _ = pair.conn.Close(), pair.socket.Close() })
	return pair
}

// checkTransfer sends length random bytes, and reads them in pieces of random size.
func checkTransfer(t *testing.T, sender, receiver net.Conn, length int) {
	t.Helper()
	data, received := make([]byte, length), make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(data)
	written := make(chan error, 1)
	go func() {
		_, err := sender.Write(data)
		written <- err
	}()
	for offset := 0; offset < length; {
		count, err := receiver.Read(received[offset:min(length, offset+1+rand.N(20_000))])
		checkError(t, err)
		offset += count
	}
	checkError(t, <-written)
	if !bytes.Equal(data, received) {
		t.Fatalf("%d bytes arrived modified", length)
	}
}

func (p *standardPair) checkBothDirections(t *testing.T, length int) {
	t.Helper()
	checkTransfer(t, p.conn, p.standard, length)
	checkTransfer(t, p.standard, p.conn, length)
}

// captureRecord returns the record that the standard side would send for text.
func (p *standardPair) captureRecord(text string) (record []byte) {
	p.socket.write = func(data []byte) { record = append(record, data...) }
	mustSucceed(io.WriteString(p.standard, text))
	p.socket.write = nil
	return record
}

func TestConnWorksWithStandardTLS(t *testing.T) {
	for _, isStandardClient := range []bool{false, true} {
		pair := connectStandardPeer(t, isStandardClient)
		for _, length := range []int{1, sendRecordLength, sendRecordLength + 1, 16 << 10, 5 << 20} {
			pair.checkBothDirections(t, length)
		}
		checkError(t, pair.standard.CloseWrite())
		if _, err := pair.conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("Read after close_notify = %v", err)
		}
	}
}

func TestReadResumesAfterATimeoutAtEveryOffset(t *testing.T) {
	pair := connectStandardPeer(t, true)
	buffer := make([]byte, 100)
	record := pair.captureRecord("text")
	for _, fragment := range record[:len(record)-1] {
		mustSucceed(pair.socket.Write([]byte{fragment}))
		checkError(t, pair.conn.SetReadDeadline(time.Now().Add(2*time.Millisecond)))
		if count, err := pair.conn.Read(buffer); count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("Read of an incomplete record = %d, %v", count, err)
		}
	}
	mustSucceed(pair.socket.Write(record[len(record)-1:]))
	checkError(t, pair.conn.SetReadDeadline(time.Now().Add(20*time.Second)))
	if count, err := pair.conn.Read(buffer); string(buffer[:count]) != "text" {
		t.Fatalf("Read = %q, %v", buffer[:count], err)
	}
	pair.socket.write = func(data []byte) {
		for fragment := range slices.Chunk(data, 1+rand.N(700)) {
			mustSucceed(pair.socket.Conn.Write(fragment))
		}
	}
	checkTransfer(t, pair.standard, pair.conn, 200_000)
}

func TestTruncatedRecordIsAnError(t *testing.T) {
	for _, length := range []int{1, 5, 22} {
		pair := connectStandardPeer(t, true)
		mustSucceed(pair.socket.Write(append(pair.captureRecord("first"), pair.captureRecord("second")[:length]...)))
		checkError(t, pair.socket.Close())
		if received, err := io.ReadAll(pair.conn); string(received) != "first" || !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("record cut to %d bytes: received %q with error %v", length, received, err)
		}
	}
}

func TestModifiedRecordEndsTheConnectionWithAnAlert(t *testing.T) {
	pair := connectStandardPeer(t, true)
	stream := slices.Concat(pair.captureRecord("first"), pair.captureRecord("second"))
	stream[len(stream)-1] ^= 1
	mustSucceed(pair.socket.Write(append(stream, pair.captureRecord("third")...)))
	for _, expected := range []string{"first", ""} {
		if received, err := io.ReadAll(pair.conn); string(received) != expected || !strings.Contains(fmt.Sprint(err), "bad record MAC") {
			t.Fatalf("received %q with error %v: expected %q", received, err, expected)
		}
	}
	if _, err := pair.conn.Write([]byte("x")); err == nil {
		t.Error("Write after a fatal alert succeeded")
	}
	if _, err := pair.standard.Read(make([]byte, 1)); err == nil || err.Error() != "remote error: tls: bad record MAC" {
		t.Errorf("the sender's Read = %v", err)
	}
}

func TestCloseInterruptsOtherCalls(t *testing.T) {
	pair := connectStandardPeer(t, true)
	failures := make(chan error)
	go func() { _, err := pair.conn.Write(make([]byte, 64<<20)); failures <- err }()
	go func() { _, err := pair.conn.Read(make([]byte, 1)); failures <- err }()
	mustSucceed(pair.standard.Read(make([]byte, 1)))
	checkError(t, pair.conn.Close())
	for range 2 {
		if err := <-failures; !errors.Is(err, net.ErrClosed) {
			t.Errorf("interrupted call = %v", err)
		}
	}
}

func TestSocketOptions(t *testing.T) {
	port, accepted := listenForTest(t, Options{}), make(chan *Conn, 1)
	passConn := func(_ context.Context, conn *Conn) { accepted <- conn }
	port.Serve(map[Channel]Handler{ChannelLock: passConn, ChannelMembership: passConn})
	for channel, timeout := range map[Channel]int{ChannelLock: 60_000, ChannelMembership: 90_000} {
		for _, conn := range []*Conn{mustSucceed(port.Dial(t.Context(), port.Addr().String(), channel)), <-accepted} {
			defer conn.Close()
			checkError(t, mustSucceed(conn.socket.SyscallConn()).Control(func(descriptor uintptr) {
				for option, expected := range map[int]int{unix.TCP_KEEPIDLE: 200, unix.TCP_USER_TIMEOUT: timeout, unix.TCP_NODELAY: 1} {
					if value, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option); value != expected {
						t.Errorf("channel %s: TCP option %d = %d, %v: expected %d", channel, option, value, err, expected)
					}
				}
			}))
		}
	}
}

func measureHeapBytes() int64 {
	runtime.GC()
	runtime.GC() // empties each sync.Pool
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestConnsAreChargedTheirMemory(t *testing.T) {
	const pairCount = 100
	port := listenForTest(t, Options{})
	var handlers sync.WaitGroup
	port.Serve(map[Channel]Handler{ChannelMembership: func(_ context.Context, conn *Conn) {
		defer handlers.Done()
		defer conn.Close()
		_, _ = io.CopyBuffer(conn, conn, make([]byte, 512))
	}})
	startBytes := measureHeapBytes()
	var conns []*Conn
	for range pairCount {
		handlers.Add(1)
		conn := mustSucceed(port.Dial(t.Context(), port.Addr().String(), ChannelMembership))
		checkTransfer(t, conn, conn, 50_000)
		conns = append(conns, conn)
	}
	if heapBytes := (measureHeapBytes() - startBytes) / (2 * pairCount); heapBytes > connBytes/2 {
		t.Errorf("%d heap bytes for each connection", heapBytes)
	}
	waitUntil(t, "the connections are charged", func() bool { return port.usedBytes.Load() == 2*pairCount*connBytes })
	for _, conn := range conns {
		_, _ = conn.Close(), conn.Close()
	}
	if handlers.Wait(); port.usedBytes.Load() != 0 {
		t.Errorf("%d bytes are charged after Close", port.usedBytes.Load())
	}
}
