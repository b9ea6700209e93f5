package libraryhelper

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

var errHostEnded = errors.New("the host has exited, or has closed the descriptors of its client")

// hostLink is the control socket.
type hostLink struct {
	socket *net.UnixConn
	// ended is done once the host has exited or closed the socket, and closed is closed after controlClose.
	ended      context.Context
	markEnded  context.CancelFunc
	closed     chan struct{}
	markClosed func()
	// alive receives each controlAlive, and connections each controlConnection.
	alive       chan struct{}
	connections chan attachedMessage
}

// attachedMessage is a message with its descriptor, or -1.
type attachedMessage struct {
	message
	descriptor int
}

func openHostLink(hostPID int) (*hostLink, error) {
	connection, err := adoptConnection(controlDescriptor)
	socket, isSocket := connection.(*net.UnixConn)
	if !isSocket {
		return nil, errors.Join(errors.New("only the C library starts this command"), err)
	}
	h := &hostLink{socket: socket, closed: make(chan struct{}), alive: make(chan struct{}, 1), connections: make(chan attachedMessage, 1)}
	h.ended, h.markEnded = context.WithCancel(context.Background())
	h.markClosed = sync.OnceFunc(func() { close(h.closed) })
	// A child that was forked without the C library's handlers keeps the socket open after the host's exit.
	if process, err := unix.PidfdOpen(hostPID, 0); err == nil {
		go func() {
			for entries := []unix.PollFd{{Fd: int32(process), Events: unix.POLLIN}}; entries[0].Revents == 0; {
				_, _ = unix.Poll(entries, -1) // It is repeated after EINTR.
			}
			h.markEnded()
		}()
	}
	return h, h.enableContinuation()
}

// enableContinuation makes the kernel send SIGCONT to this process after each message and at the end of file. A stopped
// helper would otherwise keep the locks of a host that has exited.
func (h *hostLink) enableContinuation() error {
	raw, err := h.socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		for _, setting := range [][2]int{{unix.F_SETOWN, os.Getpid()}, {unix.F_SETSIG, int(unix.SIGCONT)}, {unix.F_SETFL, unix.O_NONBLOCK | unix.O_ASYNC}} {
			if err == nil {
				_, err = unix.FcntlInt(descriptor, setting[0], setting[1])
			}
		}
	})
	return errors.Join(controlErr, os.NewSyscallError("fcntl", err))
}

// adoptConnection closes descriptor. The result has its own.
func adoptConnection(descriptor int) (net.Conn, error) {
	file := os.NewFile(uintptr(descriptor), "socket")
	defer func() { _ = file.Close() }()
	return net.FileConn(file)
}

// sendMessage waits while the socket is full.
func (h *hostLink) sendMessage(m message) {
	_, _ = h.socket.Write(m.append(nil)) // It fails only after the end of file, which readMessages reports.
}

// readMessages passes the messages about channels and locks to handle.
func (h *hostLink) readMessages(handle func(attachedMessage)) {
	defer h.markEnded()
	data, rights := make([]byte, messageLength), make([]byte, unix.CmsgSpace(4))
	for {
		length, rightsLength, _, _, err := h.socket.ReadMsgUnix(data, rights)
		if err != nil || length != messageLength {
			return
		}
		received := attachedMessage{decodeMessage(data), -1}
		if headers, _ := unix.ParseSocketControlMessage(rights[:rightsLength]); len(headers) > 0 {
			if descriptors, _ := unix.ParseUnixRights(&headers[0]); len(descriptors) > 0 { // There is none at the descriptor limit.
				received.descriptor = descriptors[0]
			}
		}
		switch received.messageType {
		case controlAlive:
			h.alive <- struct{}{}
		case controlConnection:
			h.connections <- received
		case controlClose:
			h.markClosed()
		default:
			handle(received)
		}
	}
}

// requestConnection has the host connect to the daemon. Calls must not overlap.
func (h *hostLink) requestConnection() (net.Conn, error) {
	h.sendMessage(message{messageType: controlConnect})
	select {
	case answer := <-h.connections:
		if answer.value != 0 {
			return nil, fmt.Errorf("cannot connect to the daemon: %w", unix.Errno(answer.value))
		} else if answer.descriptor < 0 {
			return nil, fmt.Errorf("cannot receive the connection to the daemon: %w", unix.EMFILE)
		}
		return adoptConnection(answer.descriptor)
	case <-h.ended.Done():
		return nil, errHostEnded
	}
}
