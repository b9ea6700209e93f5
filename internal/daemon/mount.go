package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A mount takes locks for other processes, so it is no ordinary client. It creates its connections over a link
// (package mountlink), and the daemon then serves it during a drain, kills it if it stalls while others wait, and
// keeps its advisory locks after its death (mount_orphan.go). mount_source.go handles a source that hangs, and
// mount_restart.go a death during a restart of the daemon.

// maxMissedStatusCount is the number of status intervals after which a silent mount is stalled. It is counted in
// ticks and not in time, so that a stall of the daemon is not attributed to the mount.
const maxMissedStatusCount = 10

var errUnknownMessage = errors.New("the message is unknown: the daemon must be at least as new as the mount")

// mountState is a part of loopState.
type mountState struct {
	// mounts includes those that have ended and still have locks.
	mounts             map[*mount]struct{}
	endedMountCounters mountlink.Status
	killedMountCount   uint64
	// inheritedDevices is also used outside the loop.
	inheritedDevices inheritedDevices
}

// mount is one `loftlock mount`. Its fields are guarded by Daemon.mutex.
type mount struct {
	daemon *Daemon
	// pid is the peer of the link, or its latest successor. process is set later, outside the loop.
	pid        int32
	process    registry.Process
	userID     uint32
	isOperator bool
	source     mountSource
	// changeRecord is that of process pid, or zero.
	changeRecord mountlink.ChangeRecord
	mountlink.Device
	// device is nil until the file system is mounted.
	device *mountDevice

	sessions map[uint64]*client
	// holders has the advisory locks of which an application may know.
	holders map[mountlink.LockID]mountlink.Holder
	// originBytes is the memory of the origins in holders.
	originBytes int64

	status            mountlink.Status
	missedStatusCount int
	// killTime is when the daemon first sent SIGKILL, or zero.
	killTime  time.Duration
	directive mountlink.Directive
	// directives holds the latest directive that is not sent yet.
	directives   chan mountlink.Directive
	isCacheEmpty bool
	// hasEnded is set once the process has closed its link and all its connections, and so does no more I/O.
	hasEnded, isLinkClosed bool
}

// mountSession is the state of a client that belongs to a mount.
type mountSession struct {
	*mount
	id         uint64
	displayPID int32
	// pendingIDs and handles are recorded only for advisory sessions. Each has the inode of its file, or zero for a conversion.
	pendingIDs, handles map[uint32]uint64
	// blockingHandles are the locks that have conflicted with another request. Each has the time at which one first
	// waited for it, or zero if only try-locks have failed.
	blockingHandles map[uint32]time.Duration
	// lacksHolders is set from the resumption of an advisory session until the mount has named its holders again.
	lacksHolders bool
	// isPassingToProxy is set while the record of the session's proxy is being written.
	isPassingToProxy bool
}

// The memory of an entry of mount.holders, and of one in a map of a mountSession, with the slack of a map that has just grown.
const mountHolderBytes, mountHandleBytes = 144, 48

// countBytes returns the memory of the session's maps. s may be nil.
func (s *mountSession) countBytes() int64 {
	if s == nil {
		return 0
	}
	return int64(len(s.pendingIDs)+len(s.handles)+len(s.blockingHandles)) * mountHandleBytes
}

func (d *Daemon) listenForMounts() error {
	d.mounts = map[*mount]struct{}{}
	d.inheritedDevices.load(d.config.Socket.Path)
	d.registry.CanEvictMount = d.canEvictMount
	return d.listenOnSocket(d.config.Socket.Path+mountlink.SocketSuffix, func(descriptor int) {
		if err := d.acceptMount(descriptor); err != nil {
			d.logger.Warn("cannot accept a mount", "error", err)
		}
	})
}

// maxMountCount bounds the goroutines and buffers of the links.
const maxMountCount = 64

func (d *Daemon) acceptMount(descriptor int) error {
	file := os.NewFile(uintptr(descriptor), "mount link")
	defer file.Close()
	if len(d.mounts) == maxMountCount {
		return fmt.Errorf("the node already has %d mounts", maxMountCount)
	}
	credentials, err := unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return err
	}
	connection, err := net.FileConn(file)
	if err != nil {
		return err
	}
	socket, _ := connection.(*net.UnixConn)
	m := &mount{
		daemon: d, sessions: map[uint64]*client{}, holders: map[mountlink.LockID]mountlink.Holder{},
		directives: make(chan mountlink.Directive, 1), isOperator: d.access.isOperator(descriptor, credentials),
		userID: credentials.Uid, pid: credentials.Pid,
	}
	peer := registry.NewPeer(credentials.Uid)
	d.mounts[m] = struct{}{}
	d.goroutines.Go(func() {
		defer context.AfterFunc(d.ctx, func() { _ = socket.Close() })()
		process, _ := peer.Identify(credentials.Pid)
		_ = d.runInline(func() { m.process = process }) // A stopped daemon closes the link.
		m.serveLink(mountlink.NewConn(socket))
	})
	return nil
}

// serveLink runs outside the loop until the mount has closed link.
func (m *mount) serveLink(link *mountlink.Conn) {
	d := m.daemon
	ctx, cancel := context.WithCancel(d.ctx)
	defer cancel()
	d.goroutines.Go(func() { m.sendDirectives(ctx, link) })
	d.goroutines.Go(func() { m.detectStall(ctx) })
	var err error
	for err == nil {
		var message mountlink.Message
		if err = link.Receive(&message); err == nil {
			err = checkDescriptorTypes(&message, link.PeekDescriptors())
		}
		if err == nil && d.runInline(func() { err = m.handleMessage(&message, link) }) != nil {
			err = ErrStopped
		}
	}
	if !errors.Is(err, io.EOF) && d.ctx.Err() == nil {
		d.logger.Warn("closing a mount's link", "pid", m.process.PID, "error", err)
	}
	link.WaitForClose()
	d.post(func() {
		m.isLinkClosed = true
		m.checkEnd()
	})
}

func (m *mount) sendDirectives(ctx context.Context, link *mountlink.Conn) {
	for {
		select {
		case directive := <-m.directives:
			_ = link.Send(directive) // serveLink handles the end of the link.
		case <-ctx.Done():
			return
		}
	}
}

func (m *mount) setDirective(directive mountlink.Directive) {
	if directive != m.directive {
		m.directive = directive
		m.repeatDirective()
	}
}

func (m *mount) repeatDirective() {
	select {
	case <-m.directives:
	default:
	}
	m.directives <- m.directive
}

func (m *mount) handleMessage(message *mountlink.Message, link *mountlink.Conn) error {
	switch {
	case message.Session != nil:
		return m.addSession(message.Session, link)
	case message.Source != nil && m.source.changes == nil:
		return m.setSource(message.Source, link)
	case message.Device != nil && m.device == nil:
		var err error
		m.Device = *message.Device
		if m.device, err = receiveMountDevice(m.daemon.ctx, link); err != nil {
			return err
		}
		return m.setChangeRecord(message.ChangeRecord)
	case message.HasSuccessor && m.device != nil:
		return m.setSuccessor(link)
	case message.NeedsDirective:
		_ = m.setChangeRecord(message.ChangeRecord) // Without it, the next daemon may need a fence in place of an eviction.
		m.repeatDirective()
	case message.Retain != nil:
		lock := message.Retain.Lock
		if session := m.sessions[lock.Session]; session != nil {
			if _, isHeld := session.mount.handles[lock.Handle]; isHeld {
				m.deleteHolder(lock)
				m.holders[lock] = *message.Retain
				m.originBytes += countOriginBytes(message.Retain.Origin)
			}
		}
	case message.Forget != nil:
		m.deleteHolder(*message.Forget)
	case message.RestoredSession != nil:
		if session := m.sessions[*message.RestoredSession]; session != nil {
			session.mount.lacksHolders = false
		}
	case message.Status != nil:
		m.status, m.missedStatusCount = *message.Status, 0
	case message.IsCacheEmpty:
		if m.isCacheEmpty = true; m.device != nil {
			m.device.reportEmptyCache()
		}
	default:
		return errUnknownMessage
	}
	return nil
}

func countOriginBytes(origin *mountlink.Origin) int64 {
	if origin == nil {
		return 0
	}
	return int64(unsafe.Sizeof(*origin)) + int64(cap(origin.Name))*5/4 // An allocation is rounded up.
}

func (m *mount) deleteHolder(lock mountlink.LockID) {
	m.originBytes -= countOriginBytes(m.holders[lock].Origin)
	delete(m.holders, lock)
}

func (m *mount) addSession(session *mountlink.Session, link *mountlink.Conn) error {
	descriptor, err := link.TakeDescriptor()
	if err != nil {
		return err
	}
	if m.sessions[session.ID] != nil { // The mount has mistaken the end of a connection for a restart.
		return unix.Close(descriptor)
	}
	if err := errors.Join(m.checkSessionPeer(descriptor), unix.SetNonblock(descriptor, true)); err != nil {
		return errors.Join(err, unix.Close(descriptor))
	}
	if accepted := m.daemon.attachClient(descriptor); accepted != nil {
		accepted.userID, accepted.isOperator = m.userID, m.isOperator
		accepted.mount = &mountSession{
			mount: m, id: session.ID, displayPID: session.PID,
			pendingIDs: map[uint32]uint64{}, handles: map[uint32]uint64{}, blockingHandles: map[uint32]time.Duration{},
		}
		m.sessions[session.ID] = accepted
	}
	return nil
}

// detectStall runs outside the loop until ctx ends.
//
// It sends SIGKILL, because a stalled process may be between its lease check and a write. The locks are released
// only after it has closed its descriptors, as for any other death.
func (m *mount) detectStall(ctx context.Context) {
	d := m.daemon
	ticker := time.NewTicker(mountlink.StatusInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		d.mutex.Lock()
		m.missedStatusCount++
		mustKill := m.missedStatusCount >= maxMissedStatusCount && m.killTime == 0 &&
			(m.isBlocking() || d.drain.isDraining)
		if mustKill {
			m.killTime = d.now
			d.killedMountCount++
		}
		process, mountpoint := m.process, m.Mountpoint
		d.mutex.Unlock()
		if !mustKill {
			continue
		}
		d.logger.Error("killing a mount that is stalled while others wait for it", "pid", process.PID, "mountpoint",
			mountpoint)
		var err error
		if process.PID <= 0 {
			err = errors.New("the process is not visible to the daemon")
		} else if process.IsRunning() {
			err = unix.Kill(int(process.PID), unix.SIGKILL)
		}
		if err != nil {
			d.logger.Error("cannot kill the mount", "pid", process.PID, "error", err)
			d.post(func() { m.missedStatusCount, m.killTime = 0, 0 })
		}
	}
}

// getExitDelay returns the time since the process was killed, or zero. Only a thread that waits for the source keeps
// it from exiting for long.
func (m *mount) getExitDelay() time.Duration {
	if m.killTime == 0 {
		return 0
	}
	return m.daemon.now - m.killTime
}

func (m *mount) isBlocking() bool {
	for _, session := range m.sessions {
		if len(session.mount.blockingHandles) > 0 {
			return true
		}
	}
	return false
}

func (s *mountSession) trackRequest(request *wire.Request) {
	switch {
	case request.Type == wire.RequestUnlock:
		delete(s.handles, request.Handle)
		delete(s.blockingHandles, request.Handle)
	case s.id != mountlink.IOSession && (request.Type == wire.RequestLock || request.Type == wire.RequestConvert):
		s.pendingIDs[request.ID] = mountlink.ParseInode(string(request.Name))
	}
}

func (s *mountSession) trackEvent(event *wire.Event) {
	switch {
	case event.Type == wire.EventBlocking:
		s.blockingHandles[event.Handle] = cmp.Or(s.blockingHandles[event.Handle], s.daemon.now)
	case event.Type == wire.EventContended:
		if _, isKnown := s.blockingHandles[event.Handle]; !isKnown {
			s.blockingHandles[event.Handle] = 0
		}
	case s.id != mountlink.IOSession && (event.Type == wire.EventGranted || event.Type == wire.EventFailed):
		for _, grant := range event.Grants[:event.GrantCount] {
			s.handles[grant.Handle] = cmp.Or(s.handles[grant.Handle], s.pendingIDs[event.ID])
		}
		delete(s.pendingIDs, event.ID)
		if s.hasEnded && event.GrantCount > 0 {
			s.daemon.post(s.releaseUnclaimedLocks)
		}
	}
}

// getDisplayPID returns the process that `loftlock locks` shows for the client's locks.
func (c *client) getDisplayPID() int32 {
	if c.mount != nil && c.mount.displayPID > 0 {
		return c.mount.displayPID
	}
	return c.pid
}

// isUsedByMount reports whether the client has locks under which a mount's process may be accessing its source, or
// whose holders are unknown.
func (c *client) isUsedByMount() bool {
	return c.mount != nil && (!c.mount.hasEnded || c.mount.lacksHolders) && c.heldCount > 0
}

// handlePeerClose replaces client.close when the mount has closed the connection.
func (s *mountSession) handlePeerClose(c *client) {
	c.disconnect(nil)
	if c.heldCount == 0 {
		c.close()
	}
	s.checkEnd()
}
