package membership

import (
	"cmp"
	"errors"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const maxEventCount = 64

// PollableConn is a connection that needs no goroutine while it has no input.
// A coordinator of many members needs less memory if its connections implement it.
type PollableConn interface {
	// SyscallConn returns the socket. It is polled and shut down, but never read or written.
	syscall.Conn
	// ReadAvailable is Read, but returns zero bytes instead of waiting. If it neither
	// fills buffer nor fails, further input makes the socket readable.
	ReadAvailable(buffer []byte) (count int, err error)
}

// poller waits for the input of many connections in one goroutine, since a waiting
// goroutine for each member would be a quarter of a large coordinator's own memory.
type poller struct {
	// file is the epoll set. The Go runtime polls it, so that waiting takes no thread.
	file       *os.File
	descriptor int
	done       chan struct{}

	mutex sync.Mutex
	// conns has the waiting connections, and is indexed by socket descriptor.
	conns map[int32]*connection
}

// startPoller calls runReader in a new goroutine when a wait ends.
func startPoller(runReader func(*connection)) (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	requireSuccess(unix.SetNonblock(descriptor, true))
	p := &poller{
		file: os.NewFile(uintptr(descriptor), "epoll"), descriptor: descriptor,
		done: make(chan struct{}), conns: map[int32]*connection{},
	}
	// A deadline is refused if the runtime could not add file to its own epoll set.
	if err := p.file.SetReadDeadline(time.Time{}); err != nil {
		return nil, errors.Join(err, p.file.Close())
	}
	go p.pollConnections(runReader)
	return p, nil
}

func (p *poller) pollConnections(runReader func(*connection)) {
	defer close(p.done)
	events, eventCount := make([]unix.EpollEvent, maxEventCount), 0
	takeEvents := func(descriptor uintptr) (isDone bool) {
		var err error
		eventCount, err = unix.EpollWait(int(descriptor), events, 0)
		return eventCount > 0 || errors.Is(err, unix.EINTR)
	}
	// Both calls fail only after close.
	for set, err := p.file.SyscallConn(); err == nil && set.Read(takeEvents) == nil; {
		p.mutex.Lock()
		for _, event := range events[:max(0, eventCount)] {
			if conn := p.conns[event.Fd]; conn != nil {
				delete(p.conns, event.Fd)
				go runReader(conn)
			}
		}
		p.mutex.Unlock()
	}
}

// startWait has one reader started once conn is readable, unless it fails. conn must stay open until then.
func (p *poller) startWait(conn *connection) (err error) {
	controlError := conn.socket.Control(func(descriptor uintptr) {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(descriptor)}
		p.mutex.Lock()
		p.conns[event.Fd] = conn
		p.mutex.Unlock()
		// After an event the socket stays in the set, disabled, until it is closed.
		if err = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_MOD, int(descriptor), &event); errors.Is(err, unix.ENOENT) {
			err = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, int(descriptor), &event)
		}
		if err != nil {
			p.mutex.Lock()
			delete(p.conns, event.Fd)
			p.mutex.Unlock()
		}
	})
	return cmp.Or(controlError, err)
}

// close requires that no connection waits.
func (p *poller) close() {
	_ = p.file.Close() // An epoll set has nothing to flush.
	<-p.done
}
