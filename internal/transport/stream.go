package transport

import (
	"fmt"
	"io"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

// maxHandshakeInputLength is about three times what another node sends. crypto/tls
// by itself would buffer 256 KiB for a peer that has not been authenticated.
const maxHandshakeInputLength = 6 << 10

var errHandshakeTooLong = fmt.Errorf("the peer sent more than %d bytes", maxHandshakeInputLength)

// stream is the net.Conn under crypto/tls. Its phase changes as the connection is set up:
// a handshakePhase, then the socket itself, and for a lock connection finally a loopPhase.
type stream struct {
	net.Conn
	phase   io.ReadWriter
	records recordCounter
	// pollSocket is set while Read must fail with EAGAIN instead of waiting for that socket.
	pollSocket *net.TCPConn
}

func (s *stream) Read(buffer []byte) (int, error) {
	if s.pollSocket != nil && readQueueLength(s.pollSocket, unix.SIOCINQ) <= 0 {
		return 0, syscall.EAGAIN
	}
	length, err := s.phase.Read(buffer)
	s.records.countRecords(buffer[:length])
	return length, err
}

// readQueueLength returns the bytes in the queue of socket that the ioctl request selects, or -1 on an error.
func readQueueLength(socket *net.TCPConn, request uint) int {
	length := -1
	if rawConn, err := socket.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) { // It fails for a closed socket.
			if result, err := unix.IoctlGetUint32(int(descriptor), request); err == nil {
				length = int(result)
			}
		})
	}
	return length
}

func (s *stream) Write(data []byte) (int, error) { return s.phase.Write(data) }

// handshakePhase holds output back until it needs input, so that the last
// flight can share a packet with the first application data.
type handshakePhase struct {
	socket      net.Conn
	compute     *computeLock
	inputLength int
	output      []byte
}

func (p *handshakePhase) Read(buffer []byte) (int, error) {
	if p.inputLength >= maxHandshakeInputLength {
		return 0, errHandshakeTooLong
	}
	p.compute.Unlock()
	defer p.compute.Lock()
	if err := p.flushOutput(); err != nil {
		return 0, err
	}
	count, err := p.socket.Read(buffer[:min(len(buffer), maxHandshakeInputLength-p.inputLength)])
	p.inputLength += count
	return count, err
}

func (p *handshakePhase) Write(data []byte) (int, error) {
	p.output = append(p.output, data...)
	return len(data), nil
}

func (p *handshakePhase) flushOutput() (err error) {
	if len(p.output) > 0 {
		_, err = p.socket.Write(p.output)
		p.output = p.output[:0]
	}
	return err
}

// loopPhase never blocks. crypto/tls keeps an incomplete record, and can be
// called again, after a read that fails with a temporary error such as EAGAIN.
type loopPhase struct {
	connection *eventloop.Connection
	input      []byte
	// isLastRecord says that no other output follows in this iteration.
	isLastRecord bool
}

func (p *loopPhase) Read(buffer []byte) (int, error) {
	if len(p.input) == 0 {
		return 0, syscall.EAGAIN
	}
	count := copy(buffer, p.input)
	p.input = p.input[count:]
	return count, nil
}

func (p *loopPhase) Write(data []byte) (int, error) {
	if p.isLastRecord {
		p.connection.SendAndFlush(data)
	} else {
		p.connection.Send(data)
	}
	return len(data), nil
}
