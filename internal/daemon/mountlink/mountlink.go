// Package mountlink is the private protocol between `loftlock mount` and its daemon: JSON messages and descriptors on
// a second Unix socket. docs/mount.md describes what the daemon does for a mount.
package mountlink

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
)

const (
	// SocketSuffix is appended to the path of the client socket.
	SocketSuffix = ".mount"
	// StatusInterval is the longest time between two Status messages of a mount that runs.
	StatusInterval = time.Second
	// MaxCacheTimeout is the longest time for which a mount lets the kernel cache an entry or attributes.
	MaxCacheTimeout = time.Second
	// LongCacheTimeout replaces it for a file, but not a directory, until the deadline in the mount's ChangeRecord.
	LongCacheTimeout = 4 * time.Second
	// CacheTimeoutMargin covers the kernel's rounding of a timeout and the delivery of the reply.
	CacheTimeoutMargin = 50 * time.Millisecond
	// MinHangTime is the time without an answer after which a source counts as hung.
	MinHangTime = 3 * time.Second
	// MaxReportedProcesses bounds Status.ProcessIDs.
	MaxReportedProcesses = 32
	// MaxJobCount bounds Status.JobPIDs, which must fit in a message.
	MaxJobCount = 3000
	// MinIdleTime is how long a mount must be unused before an operator's drain stops it. A program may have no
	// open file between two frames.
	MinIdleTime = 5 * time.Second

	// maxMessageBytes holds a mountpoint of PATH_MAX bytes that all need an escape.
	maxMessageBytes = 32 << 10
	// maxMessageDescriptors is the most descriptors that come with one message.
	maxMessageDescriptors = 4
	// maxQueuedDescriptors exceeds what a valid peer can cause, since a read ends at each descriptor.
	maxQueuedDescriptors = 4 * maxMessageDescriptors
)

// Message goes from a mount to its daemon. Exactly one field is set, apart from ChangeRecord.
type Message struct {
	// Session comes with a socket, which the daemon serves as a client connection.
	Session *Session `json:"session,omitempty"`
	// Source comes with the descriptor of a ChangeCounter and an O_PATH descriptor of the source.
	Source *Source `json:"source,omitempty"`
	// Device comes with the result of fusedev.Device.ShareConnection, the file of a fusedev.NodeTable, and a pipe that ends when the
	// mount is killed.
	Device *Device `json:"device,omitempty"`
	// HasSuccessor says that another process continues the link and the sessions. It comes with a socket whose peer is
	// that process, and with that process's descriptors of Device.
	HasSuccessor bool `json:"has_successor,omitempty"`
	// NeedsDirective is sent by the successor when it begins to read the link.
	NeedsDirective bool `json:"needs_directive,omitempty"`
	// ChangeRecord accompanies Device and NeedsDirective.
	ChangeRecord ChangeRecord `json:"change_record,omitzero"`
	// Retain is sent before the application learns of a grant, and Forget before the lock is released.
	Retain *Holder `json:"retain,omitempty"`
	Forget *LockID `json:"forget,omitempty"`
	// RestoredSession is the ID of a resumed session. It follows a Retain for each of its locks.
	RestoredSession *uint64 `json:"restored_session,omitempty"`
	Status          *Status `json:"status,omitempty"`
	// IsCacheEmpty says that the mount has stopped and the kernel caches nothing under its locks.
	IsCacheEmpty bool `json:"is_cache_empty,omitempty"`
}

// Session describes one client connection of a mount.
type Session struct {
	// ID is IOSession, or a number that the mount has not used before.
	ID uint64 `json:"id"`
	// PID is the process that `loftlock locks` shows. Zero selects the mount's own.
	PID int32 `json:"pid,omitempty"`
}

// IOSession is the ID of the session that takes the I/O locks. All others take advisory locks.
const IOSession = 0

// Source describes the directory that the mount serves.
type Source struct {
	// ID is the same for the mounts of one file system on all nodes.
	ID         string     `json:"id"`
	Completion Completion `json:"completion"`
}

// Completion says when the changes of a killed process can no longer reach the source.
type Completion uint8

// The values of Completion.
const (
	CompletionUnknown Completion = iota // only after a fence
	CompletionAtExit                    // once the process has closed its descriptors
	CompletionNFS                       // after nfsclient.WaitForRequests
)

// SourceHealth is the result of the probes that a mount sends to its source once per StatusInterval.
type SourceHealth struct {
	// HangTime is the age of the unanswered probe.
	HangTime time.Duration `json:"hang_time"`
	// HealthyTime is the time since a probe last failed or took MinHangTime.
	HealthyTime time.Duration `json:"healthy_time"`
}

// Device describes the mounted file system.
type Device struct {
	Mountpoint string `json:"mountpoint"`
	// Number is st_dev of its files.
	Number    uint64 `json:"number"`
	Lockspace []byte `json:"lockspace,omitempty"`
}

// LockID names a granted lock.
type LockID struct {
	Session uint64 `json:"session"`
	Handle  uint32 `json:"handle"`
}

// Holder says who holds an advisory lock.
type Holder struct {
	Lock  LockID            `json:"lock"`
	Owner fusedev.LockOwner `json:"owner"`
	Inode uint64            `json:"inode"`
	// Origin replaces Owner for a lock that the mount holds on behalf of a path lock.
	Origin *Origin `json:"origin,omitempty"`
}

// Origin is a name that process PID of the mount's node holds in the mount's lockspace.
type Origin struct {
	Name []byte        `json:"name"`
	Kind resource.Kind `json:"kind"`
	PID  int32         `json:"pid"`
}

// ParseInode returns the inode number in name, which is that of a mount's resource, or else zero.
func ParseInode(name string) uint64 {
	inode, _ := strconv.ParseUint(filepath.Base(name), 10, 64) // No file has the number zero.
	return inode
}

// Status is the heartbeat of a mount.
type Status struct {
	Health             SourceHealth `json:"health"`
	OpenFileCount      int          `json:"open_file_count"`
	ActiveRequestCount int          `json:"active_request_count"`
	// ProcessIDs has those that opened the files, or else the last caller. It is set only during a drain.
	ProcessIDs []int32 `json:"process_ids,omitempty"`
	// JobPIDs has the processes that have a file open or have made a request within MinIdleTime, unless AreJobsUnknown.
	// That is set outside a drain, at its start, and for more than MaxJobCount.
	JobPIDs        []int32 `json:"job_pids,omitempty"`
	AreJobsUnknown bool    `json:"are_jobs_unknown,omitempty"`
	// IdleTime is the time since the last request.
	IdleTime          time.Duration `json:"idle_time"`
	CachedLockCount   int           `json:"cached_lock_count"`
	AdvisoryLockCount int           `json:"advisory_lock_count"`
	RequestCount      uint64        `json:"request_count"`
	LockWaitCount     uint64        `json:"lock_wait_count"`
	LockWaitTime      time.Duration `json:"lock_wait_time"`
	ConflictCount     uint64        `json:"conflict_count"`
}

// Directive goes from a daemon to a mount, and replaces the previous one.
type Directive struct {
	IsDraining bool `json:"is_draining,omitempty"`
	// MayStop makes the mount stop once it is idle.
	MayStop bool `json:"may_stop,omitempty"`
	// MustStop makes the mount write its dirty pages and stop, although it is in use.
	MustStop bool `json:"must_stop,omitempty"`
	// MinIdleTime is the time without a request after which a mount without open files is idle.
	MinIdleTime time.Duration `json:"min_idle_time,omitempty"`
	// IsSuccessorRecorded answers Message.HasSuccessor. The previous process reads no further directive.
	IsSuccessorRecorded bool `json:"is_successor_recorded,omitempty"`
}

// AddCounters adds the fields of other that only increase.
func (s *Status) AddCounters(other *Status) {
	s.RequestCount += other.RequestCount
	s.LockWaitCount += other.LockWaitCount
	s.LockWaitTime += other.LockWaitTime
	s.ConflictCount += other.ConflictCount
}

// Add adds the counters and gauges of other.
func (s *Status) Add(other *Status) {
	s.AddCounters(other)
	s.OpenFileCount += other.OpenFileCount
	s.ActiveRequestCount += other.ActiveRequestCount
	s.CachedLockCount += other.CachedLockCount
	s.AdvisoryLockCount += other.AdvisoryLockCount
}

// IsIdle reports whether the mount has no open file, no unanswered request, and has had no request for minIdleTime.
func (s *Status) IsIdle(minIdleTime time.Duration) bool {
	return s.OpenFileCount == 0 && s.ActiveRequestCount == 0 && s.IdleTime >= minIdleTime
}

// Conn is one end of a link. Send is safe for concurrent use, and the other methods belong to one goroutine.
type Conn struct {
	socket      *net.UnixConn
	sendMutex   sync.Mutex
	lines       *bufio.Scanner
	descriptors []int
}

// NewConn returns the link over socket, which it owns.
func NewConn(socket *net.UnixConn) *Conn {
	c := &Conn{socket: socket}
	c.lines = bufio.NewScanner((*descriptorReader)(c))
	c.lines.Buffer(nil, maxMessageBytes)
	return c
}

// Dial connects to the daemon whose client socket is socketPath.
func Dial(ctx context.Context, socketPath string) (*Conn, error) {
	resolvedPath, err := filepath.EvalSymlinks(socketPath)
	if err != nil {
		return nil, fmt.Errorf("no daemon is running at socket %q: %w", socketPath, err)
	}
	socket, err := unixsocket.Dial(ctx, resolvedPath+SocketSuffix)
	if err != nil {
		return nil, fmt.Errorf("connect to the daemon's socket for mounts, %q: %w", resolvedPath+SocketSuffix, err)
	}
	return NewConn(socket), nil
}

// GetPeerPID returns the process at the other end, or zero if it is not visible.
func (c *Conn) GetPeerPID() (pid int32) {
	if connection, err := c.socket.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { // It fails if the link is closed.
			if peer, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				pid = peer.Pid
			}
		})
	}
	return pid
}

// Send writes message with copies of descriptors. The peer receives it even if this process then dies.
func (c *Conn) Send(message any, descriptors ...int) error {
	line, err := json.Marshal(message)
	if err != nil {
		return err
	}
	line = append(line, '\n')
	var control []byte
	if len(descriptors) > 0 {
		control = unix.UnixRights(descriptors...)
	}
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	length, _, err := c.socket.WriteMsgUnix(line, control, nil)
	if err == nil && length < len(line) {
		_, err = c.socket.Write(line[length:])
	}
	return err
}

// Receive decodes the next message. It returns io.EOF once the peer has closed the link.
func (c *Conn) Receive(message any) error {
	if c.lines.Scan() {
		return json.Unmarshal(c.lines.Bytes(), message)
	}
	if err := c.lines.Err(); err != nil && !errors.Is(err, unix.ECONNRESET) {
		return err
	}
	return io.EOF
}

// PeekDescriptors returns the descriptors that have arrived and are not taken.
func (c *Conn) PeekDescriptors() []int { return c.descriptors }

// TakeDescriptor returns the descriptor that came with the last message. The caller closes it.
func (c *Conn) TakeDescriptor() (int, error) {
	if len(c.descriptors) == 0 {
		return 0, errors.New("the message has no descriptor")
	}
	descriptor := c.descriptors[0]
	c.descriptors = c.descriptors[1:]
	return descriptor, nil
}

// TakeDescriptors is TakeDescriptor for a message with count descriptors.
func (c *Conn) TakeDescriptors(count int) ([]int, error) {
	if len(c.descriptors) < count {
		return nil, fmt.Errorf("the message has %d descriptors: expected %d", len(c.descriptors), count)
	}
	descriptors := c.descriptors[:count:count]
	c.descriptors = c.descriptors[count:]
	return descriptors, nil
}

// IsClosedError reports whether err, a result of Send, shows that either end has closed the link.
func IsClosedError(err error) bool {
	return errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) || errors.Is(err, net.ErrClosed)
}

// Close closes a mount's end. It is safe for concurrent use.
func (c *Conn) Close() { _ = c.socket.Close() }

// WaitForClose ends the output, discards the input until the peer has closed the link, and closes this end.
func (c *Conn) WaitForClose() {
	// An error also means that the link has ended.
	_ = c.socket.CloseWrite()
	_, _ = io.Copy(io.Discard, c.socket)
	_ = c.socket.Close()
	for _, descriptor := range c.descriptors {
		_ = unix.Close(descriptor)
	}
}

// descriptorReader reads the socket and queues the descriptors that arrive.
type descriptorReader Conn

func (r *descriptorReader) Read(buffer []byte) (int, error) {
	control := make([]byte, unix.CmsgSpace(4*maxQueuedDescriptors))
	length, controlLength, _, _, err := r.socket.ReadMsgUnix(buffer, control)
	if errors.Is(err, io.EOF) {
		return 0, io.EOF
	}
	if err != nil {
		return 0, err
	}
	r.descriptors = append(r.descriptors, fusedev.ParseDescriptors(control[:controlLength])...)
	if len(r.descriptors) > maxQueuedDescriptors {
		return 0, fmt.Errorf("%d descriptors belong to no message", len(r.descriptors))
	}
	return length, nil
}

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.socket.SyscallConn() }
