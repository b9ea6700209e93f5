package transport

import (
	"bytes"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"testing"
)

// memoryConn is a net.Conn for the handshake, and only a buffer once that is set.
type memoryConn struct {
	net.Conn
	buffer *bytes.Buffer
}

func (c *memoryConn) Read(destination []byte) (int, error) {
	if c.buffer != nil {
		return c.buffer.Read(destination)
	}
	return c.Conn.Read(destination)
}

func (c *memoryConn) Write(data []byte) (int, error) {
	if c.buffer != nil {
		return c.buffer.Write(data)
	}
	return c.Conn.Write(data)
}

// BenchmarkRecord seals and opens one small record on each of 1,000 connections,
// whose state is in no cache, with recordLayer and with crypto/tls.
func BenchmarkRecord(b *testing.B) {
	message, buffer := make([]byte, messageLength), make([]byte, 0, 256)
	b.Run("recordLayer", func(b *testing.B) {
		measureTransfers(b, func() func() {
			sender, receiver := newRecordPair()
			return func() { mustSucceed(openAndCount(receiver, sender.appendData(buffer, message))) }
		})
	})
	b.Run("crypto-tls", func(b *testing.B) {
		config, stream := mustSucceed(newTLSConfig([]byte("the key"))), new(bytes.Buffer)
		measureTransfers(b, func() func() {
			var first, second memoryConn
			first.Conn, second.Conn = net.Pipe()
			sender, receiver, result := tls.Client(&first, config), tls.Server(&second, config), make(chan error)
			go func() { result <- receiver.Handshake() }()
			checkError(b, sender.Handshake())
			checkError(b, <-result)
			first.buffer, second.buffer = stream, stream
			return func() {
				mustSucceed(sender.Write(message))
				mustSucceed(receiver.Read(message))
			}
		})
	})
}

func openAndCount(receiver *recordLayer, record []byte) (int, error) {
	content, _, err := receiver.openRecord(record)
	return len(content), err
}

func measureTransfers(b *testing.B, newTransfer func() func()) {
	transfers, evictionBuffer := make([]func(), benchmarkPeerCount), make([]byte, 128<<20)
	for index := range transfers {
		transfers[index] = newTransfer()
	}
	rand.Shuffle(len(transfers), func(i, j int) { transfers[i], transfers[j] = transfers[j], transfers[i] })
	b.ReportAllocs()
	for index := 0; b.Loop(); index = (index + 1) % len(transfers) {
		if index == 0 {
			b.StopTimer()
			for offset := 0; offset < len(evictionBuffer); offset += 64 {
				evictionBuffer[offset]++
			}
			b.StartTimer()
		}
		transfers[index]()
	}
}
