package unixsocket

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func createDirectPair(t *testing.T) (pair [2]*DirectConn) {
	t.Helper()
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	for index, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "socket")
		connection, err := net.FileConn(file)
		if err = cmp.Or(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		socket, _ := connection.(*net.UnixConn)
		if pair[index], err = NewDirectConn(socket); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = pair[index].Close() })
		if err := pair[index].SetDeadline(time.Now().Add(time.Minute)); err != nil {
			t.Fatal(err)
		}
	}
	return pair
}

func TestDirectConnLeavesClosedStandardStreamClosed(t *testing.T) {
	saved, err := unix.FcntlInt(0, unix.F_DUPFD_CLOEXEC, 0)
	if err = cmp.Or(err, unix.Close(0)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = unix.Dup3(saved, 0, 0), unix.Close(saved) })
	for _, connection := range createDirectPair(t) {
		if connection.socket <= unix.Stderr {
			t.Errorf("the connection has descriptor %d", connection.socket)
		}
	}
}

func TestDirectConnCarriesMoreThanItsBufferUntilEOF(t *testing.T) {
	pair, expected := createDirectPair(t), make([]byte, 8<<20)
	_, _ = rand.Read(expected) // never fails
	go func() {
		_, _ = pair[0].Write(expected[pair[0].TryWrite(expected):]) // A failure shows as missing bytes.
		_ = pair[0].Close()
	}()
	if actual, err := io.ReadAll(pair[1]); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read %d bytes with error %v; expected the %d that were written", len(actual), err, len(expected))
	}
	if _, err := pair[1].Write(expected); err == nil {
		t.Error("Write to a closed peer returned no error")
	}
}

func TestDirectConnMissesNoWakeup(t *testing.T) {
	pair := createDirectPair(t)
	go func() { _, _ = io.Copy(pair[1], pair[1]) }()
	for index := range 5000 {
		buffer := []byte{byte(index)}
		pair[0].TryWrite(buffer)
		if _, err := pair[0].Read(buffer); err != nil || buffer[0] != byte(index) {
			t.Fatalf("round trip %d returned %d and error %v", index, buffer[0], err)
		}
	}
}

func TestDirectConnCloseInterruptsReadAndWrite(t *testing.T) {
	pair, results := createDirectPair(t), make(chan error)
	for _, transfer := range []func([]byte) (int, error){pair[0].Read, pair[0].Write} {
		go func() {
			_, err := transfer(make([]byte, 8<<20))
			results <- err
		}()
	}
	if _, err := pair[1].Read(make([]byte, 1)); cmp.Or(err, pair[0].Close()) != nil {
		t.Fatalf("Read or Close failed; the error of Read is %v", err)
	}
	for range 2 {
		if err := <-results; err == nil || os.IsTimeout(err) {
			t.Errorf("error is %v; expected one for the closed connection", err)
		}
	}
}
