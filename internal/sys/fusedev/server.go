package fusedev

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// maxIdleWorkerCount bounds the threads and buffers that remain after a burst of concurrent requests.
const maxIdleWorkerCount = 16

// pollEvents is edge-triggered, so that a request wakes one worker and not two.
const pollEvents = unix.EPOLLIN | unix.EPOLLET

// Request is one message from the kernel. It starts with struct fuse_in_header.
type Request []byte

// GetOpcode returns the type of the request.
func (r Request) GetOpcode() Opcode { return Opcode(binary.NativeEndian.Uint32(r[4:])) }

func (r Request) getUnique() uint64 { return binary.NativeEndian.Uint64(r[8:]) }

// GetNodeID returns the node that the request is for.
func (r Request) GetNodeID() uint64 { return binary.NativeEndian.Uint64(r[16:]) }

// GetCaller returns the credentials and the ID of the thread that made the request.
func (r Request) GetCaller() fuse.Caller {
	return fuse.Caller{
		Owner: fuse.Owner{Uid: binary.NativeEndian.Uint32(r[24:]), Gid: binary.NativeEndian.Uint32(r[28:])},
		Pid:   binary.NativeEndian.Uint32(r[32:]),
	}
}

// GetCapabilities returns the flags that the kernel offers in a request of type OpcodeInit.
func (r Request) GetCapabilities() uint64 {
	var in fuse.InitIn
	padded := make([]byte, binary.Size(in)) // The request is shorter before Linux 5.17.
	copy(padded, r)
	_, _ = binary.Decode(padded, binary.NativeEndian, &in) // The length matches.
	return in.Flags64()
}

// EncodeFailure returns the reply that fails the request with errno.
func (r Request) EncodeFailure(errno unix.Errno) []byte {
	return encodeMessage(r.getUnique(), -int32(errno))
}

// GetReplyError returns the error of an encoded reply, which is zero if the reply is empty.
func GetReplyError(reply []byte) unix.Errno {
	if len(reply) < replyHeaderBytes {
		return 0
	}
	return unix.Errno(-int32(binary.NativeEndian.Uint32(reply[4:])))
}

// replaceInternalError returns reply, unless it has one of the kernel's internal errors, which its NFS client passes to programs.
// The kernel would reject that reply, and keep the request forever.
func replaceInternalError(request Request, reply []byte) []byte {
	const firstInternalError, notSupported = 512, 524 // ERESTARTSYS and ENOTSUPP
	switch errno := GetReplyError(reply); {
	case errno == notSupported:
		return request.EncodeFailure(unix.EOPNOTSUPP)
	case errno >= firstInternalError:
		return request.EncodeFailure(unix.EIO)
	}
	return reply
}

// Handler returns the reply to request, which may be a prefix of buffer and is empty if the request has none.
// It may block.
type Handler func(request Request, buffer []byte) (reply []byte)

// Summary identifies a request that is being handled.
type Summary struct {
	Opcode Opcode
	// NodeID is the destination of a copy.
	NodeID   uint64
	ThreadID uint32
	// IsWriteback is set for a write of dirty pages.
	IsWriteback bool
}

// activeRequest is a request that has been read and not answered.
type activeRequest struct {
	Summary
	// answered is nil until a goroutine waits for it.
	answered chan struct{}
}

// Server reads the requests of a device and handles each on the goroutine that has read it.
type Server struct {
	device  Device
	epoll   int
	handler Handler

	idleWorkerCount, unfinishedCount atomic.Int32
	polling                          pollPolicy
	// readGate is held shared from the read of a request until it is in active.
	readGate    sync.RWMutex
	isStopped   bool   // guarded by readGate
	drainBuffer []byte // guarded by readGate

	mutex  sync.Mutex
	active map[uint64]activeRequest // by the request's unique ID

	endOnce sync.Once
	done    chan struct{}
	err     error
}

// NewServer returns a server that reads nothing until Start.
func NewServer(device Device, handler Handler) (*Server, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, int(device), &unix.EpollEvent{Events: pollEvents})
	}
	if err != nil {
		return nil, fmt.Errorf("poll %s: %w", devicePath, err)
	}
	return &Server{
		device: device, epoll: epoll, handler: handler, active: map[uint64]activeRequest{}, done: make(chan struct{}),
		drainBuffer: allocateBuffer(bufferBytes),
	}, nil
}

// Start begins to handle requests.
func (s *Server) Start() { s.startWorker(nil) }

// Done is closed when the connection has ended.
func (s *Server) Done() <-chan struct{} { return s.done }

// Err may be called once Done is closed. It returns nil after an unmount or an abort.
func (s *Server) Err() error { return s.err }

// Stop leaves all further requests in the kernel's queue, for a clone of the device.
func (s *Server) Stop() {
	s.readGate.Lock()
	defer s.readGate.Unlock()
	s.isStopped = true
}

func (s *Server) finish(err error) {
	s.endOnce.Do(func() {
		if !errors.Is(err, unix.ENODEV) {
			s.err = fmt.Errorf("read %s: %w", devicePath, err)
		}
		close(s.done)
	})
}

// allocateBuffer returns memory outside the Go heap, of which only the used pages are resident.
func allocateBuffer(length int) []byte {
	buffer, err := unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		panic(fmt.Sprintf("allocate a request buffer of %d bytes: %v", length, err))
	}
	return buffer
}

// startWorker starts a goroutine that handles request, unless that is nil, and then further requests.
func (s *Server) startWorker(request Request) {
	if request == nil {
		s.idleWorkerCount.Add(1)
	}
	go func() {
		buffers := allocateBuffer(2 * bufferBytes)
		defer unix.Munmap(buffers) //nolint:errcheck // The mapping exists.
		for {
			if request != nil {
				s.answerRequest(request, buffers[bufferBytes:])
				if !s.tryBecomeIdle() {
					return
				}
			}
			var err error
			if request, err = s.waitForRequest(buffers[:bufferBytes], request != nil); err != nil {
				s.finish(err)
				return
			}
			if s.idleWorkerCount.Add(-1) == 0 {
				s.startWorker(nil) // The handler may block.
			}
		}
	}()
}

func (s *Server) tryBecomeIdle() bool {
	for count := s.idleWorkerCount.Load(); count < maxIdleWorkerCount; count = s.idleWorkerCount.Load() {
		if s.idleWorkerCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (s *Server) waitForRequest(buffer []byte, mayPoll bool) (Request, error) {
	for ; ; mayPoll = false {
		request, err := s.tryRead(buffer)
		hasPolled := errors.Is(err, unix.EAGAIN) && mayPoll && s.polling.tryBegin()
		if hasPolled {
			request, err = s.pollDevice(buffer)
		}
		if err == nil || hasPolled {
			// One event can stand for several requests. This wakes another worker if any is left.
			if err := s.setEvents(pollEvents); err != nil {
				return nil, err
			}
		}
		if !errors.Is(err, unix.EAGAIN) {
			return request, err
		}
		var events [1]unix.EpollEvent
		if _, err := unix.EpollWait(s.epoll, events[:], -1); err != nil && !errors.Is(err, unix.EINTR) {
			return nil, err
		}
	}
}

func (s *Server) setEvents(events uint32) error {
	return unix.EpollCtl(s.epoll, unix.EPOLL_CTL_MOD, int(s.device), &unix.EpollEvent{Events: events})
}

// pollDevice follows pollPolicy.tryBegin. No request wakes a worker until the caller has restored pollEvents.
func (s *Server) pollDevice(buffer []byte) (request Request, err error) {
	startTime := time.Now()
	_ = s.setEvents(unix.EPOLLET) // After a failure another worker competes for the request.
	isInTime := true
	for err = unix.EAGAIN; errors.Is(err, unix.EAGAIN) && isInTime; isInTime = time.Since(startTime) < pollTimeout {
		request, err = s.tryRead(buffer)
	}
	s.polling.end(isInTime)
	return request, err
}

func (s *Server) tryRead(buffer []byte) (Request, error) {
	s.readGate.RLock()
	defer s.readGate.RUnlock()
	return s.readRequest(buffer)
}

// readRequest adds the next request to active, or returns EAGAIN. The caller holds readGate.
func (s *Server) readRequest(buffer []byte) (Request, error) {
	if s.isStopped {
		return nil, unix.ENODEV
	}
	length, err := unix.Read(int(s.device), buffer)
	if err != nil {
		return nil, err
	}
	s.addRequest(buffer[:length])
	return buffer[:length], nil
}

func (s *Server) addRequest(request Request) {
	s.unfinishedCount.Add(1)
	if request.hasReply() {
		summary := Summary{request.GetOpcode(), request.GetNodeID(), request.GetCaller().Pid, request.isWriteback()}
		if summary.Opcode.IsCopy() {
			summary.NodeID = binary.NativeEndian.Uint64(request[unsafe.Offsetof(fuse.CopyFileRangeIn{}.NodeIdOut):])
		}
		s.mutex.Lock()
		s.active[request.getUnique()] = activeRequest{Summary: summary}
		s.mutex.Unlock()
	}
}

func (r Request) isWriteback() bool {
	return r.GetOpcode() == OpcodeWrite &&
		binary.NativeEndian.Uint32(r[unsafe.Offsetof(fuse.WriteIn{}.WriteFlags):])&fuse.WRITE_CACHE != 0
}

func (r Request) hasReply() bool {
	opcode := r.GetOpcode()
	return opcode != OpcodeForget && opcode != OpcodeBatchForget && opcode != OpcodeInterrupt
}

func (s *Server) answerRequest(request Request, buffer []byte) {
	defer s.unfinishedCount.Add(-1)
	if reply := s.handler(request, buffer); len(reply) > 0 {
		_, _ = unix.Write(int(s.device), replaceInternalError(request, reply)) // It fails if the request or the connection has ended.
	}
	if !request.hasReply() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if answered := s.active[request.getUnique()].answered; answered != nil {
		close(answered)
	}
	delete(s.active, request.getUnique())
}

// ListUnanswered returns one channel for each selected request that the kernel has queued before the call and that
// is not answered yet. The channel is closed after the reply.
func (s *Server) ListUnanswered(isSelected func(Summary) bool) (channels []<-chan struct{}) {
	var queued []Request
	s.readGate.Lock()
	// None is answered before the queue is empty, so that callers cannot refill it.
	for request, err := s.readRequest(s.drainBuffer); err == nil; request, err = s.readRequest(s.drainBuffer) {
		queued = append(queued, slices.Clone(request))
	}
	s.readGate.Unlock()
	s.mutex.Lock()
	for unique, request := range s.active {
		if !isSelected(request.Summary) {
			continue
		}
		if request.answered == nil {
			request.answered = make(chan struct{})
			s.active[unique] = request
		}
		channels = append(channels, request.answered)
	}
	s.mutex.Unlock()
	for _, request := range queued {
		s.startWorker(request)
	}
	return channels
}
