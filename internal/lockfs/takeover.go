package lockfs

import (
	"errors"
	"io"
	"net"
	"os"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// errPredecessorExited says that the process has ended, or has passed the mount to another one, before it has answered.
var errPredecessorExited = errors.New("it has exited")

// predecessor is the process from which this one takes a mount over.
type predecessor struct {
	handoverSocket
	// interimParentPID is zero unless this is an interim process.
	interimParentPID int
	state            mountState
	descriptors      []int
	// inheritances are those of the sessions.
	inheritances []*loftlock.Inheritance
	// isComparable is false if the process lacks the locks of sourceComparison.registerMount.
	isComparable bool
	// hasSourceType is false if it lacks the lock of registerSourceType.
	hasSourceType bool
}

// dialPredecessor returns nil unless a process serves the mountpoint. It then resolves options.
func dialPredecessor(options *Options) *predecessor {
	resolved := *options
	if resolveOptions(&resolved) != nil || isStaleMount(resolved.getMountTarget()) {
		return nil
	}
	device, _ := readDevice(resolved.getMountTarget()) // No process listens for device zero.
	address := getHandoverAddress(resolved.Mountpoint, device)
	connection, err := net.DialUnix(address.Net, nil, address)
	if err != nil {
		return nil
	}
	*options = resolved
	previous := &predecessor{handoverSocket: handoverSocket{connection}}
	if options.IsInterim {
		previous.interimParentPID = os.Getppid()
	}
	return previous
}

func (p *predecessor) getDescriptor(index descriptorIndex) int {
	if index == noDescriptor {
		return noDescriptor
	}
	return p.descriptors[index]
}

// takeSocket passes a descriptor to convert, which duplicates it.
func takeSocket[Socket, Result any](p *predecessor, index descriptorIndex, convert func(*os.File) (Result, error)) (Socket, error) {
	file := os.NewFile(uintptr(p.getDescriptor(index)), "inherited socket")
	defer file.Close()
	result, err := convert(file)
	socket, _ := any(result).(Socket)
	return socket, err
}

func (p *predecessor) requestState(settings *mountSettings) error {
	var message handoverMessage
	err := p.sendMessage(handoverMessage{Settings: settings, FormatLevel: formatLevel, InterimParentPID: p.interimParentPID})
	if err == nil {
		message, p.descriptors, err = p.receiveMessage()
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || mountlink.IsClosedError(err) {
		return errPredecessorExited
	}
	if err != nil {
		return err
	}
	if p.state = *message.State; settings.Passthrough != p.state.UsesPassthrough { // An older release ignores that setting.
		return errors.New("it runs without --passthrough, so unmount it to change that")
	}
	return nil
}

// takeOverMount begins to serve the mount of previous. After an error that process still serves it.
func (l *lifecycle) takeOverMount(previous *predecessor) (err error) {
	fs := l.fs
	defer previous.Close()
	defer func() { previous.sendFailure(err) }()
	if err := previous.checkPeer(); err != nil {
		return err
	}
	if err := previous.requestState(&fs.handover.settings); err != nil {
		return err
	}
	fs.gate.close()
	fs.gate.tryFreeze()
	if fs.mountDevice, err = readDevice(fs.mountpoint); err != nil {
		return err
	}
	if err := fs.lostLocks.openLockRecords(previous.state.Incarnation); err != nil {
		return err
	}
	fs.notifier.extendCacheDeadline(max(previous.state.CacheTimeout, mountlink.MaxCacheTimeout)) // It covers the predecessor's replies.
	restorer := &tableRestorer{previous, fs, map[uint64]*node{}, map[uint64]*session{}}
	for _, step := range []func() error{
		restorer.restoreSource, restorer.restoreSessions, restorer.restoreDevice, restorer.restoreTables,
		restorer.waitForCommit,
	} {
		if err := step(); err != nil {
			return errors.Join(err, os.Remove(fs.advisory.record.file.Name()))
		}
	}
	restorer.startServing()
	return nil
}

func (r *tableRestorer) restoreSource() error {
	root := &r.state.Nodes[0]
	r.fs.source = source{
		descriptor: r.getDescriptor(root.Descriptor), root: root.getIdentity(), device: r.state.SourceDevice,
		isNFS: isNFSType(r.state.FileSystemType), fileSystemType: r.state.FileSystemType,
		pathInFileSystem: r.state.PathInFileSystem,
	}
	if r.state.IsSharedWithNFS {
		r.fs.source.recordNFSClients()
	}
	var err error
	r.fs.monitor.counterDescriptor = r.getDescriptor(r.state.ChangeCounter)
	r.fs.monitor.changes, err = mountlink.MapChangeCounter(r.fs.monitor.counterDescriptor)
	return err
}

func (r *tableRestorer) restoreSessions() error {
	fs := r.fs
	socket, err := takeSocket[*net.UnixConn](r.predecessor, r.state.Link, net.FileConn)
	if err != nil {
		return err
	}
	link := newLinkConnection(mountlink.NewConn(socket))
	fs.daemon = newDaemonLink(fs.handover.settings.SocketPath)
	fs.daemon.lastSessionID, fs.daemon.inheritedLink = r.state.LastSessionID, link
	fs.daemon.current.Store(link)
	for _, saved := range r.state.Sessions {
		restored, onConnected := newSession(saved.Session), fs.handleIOConnection
		if saved.ID != mountlink.IOSession {
			onConnected = func(link *linkConnection) { fs.advisory.restoreHolders(restored, link) }
			r.sessions[saved.ID], fs.daemon.sessions[saved.PID] = restored, restored
		}
		socket, err := takeSocket[net.Conn](r.predecessor, saved.Socket, net.FileConn)
		if err != nil {
			return err
		}
		inheritance, err := loftlock.InheritSession(saved.Frozen, socket, fs.daemon.newResumption(saved.Session, onConnected))
		if err != nil {
			return err
		}
		r.inheritances = append(r.inheritances, inheritance)
		restored.client, restored.referenceCount = inheritance.Client, 1
		close(restored.connected)
		onConnected(link)
	}
	fs.lifecycle.setClient(r.inheritances[0].Client)
	_, err = fs.declareLockspace(fs.lifetime)
	r.isComparable = fs.newSourceComparison().registerMount(fs.lifetime) == nil
	r.hasSourceType = fs.lockNFSClientResource(fs.lifetime) == nil
	return errors.Join(err, fs.startSourceMonitor())
}

func (r *tableRestorer) restoreDevice() (err error) {
	fs := r.fs
	fs.kernel, fs.lifecycle.attached = fusedev.Device(r.getDescriptor(r.state.Device)), attachment{fs.mountpoint, r.state.StaleDevice}
	if fs.handover.listener, err = takeSocket[*net.UnixListener](r.predecessor, r.state.Listener, net.FileListener); err != nil {
		return err
	}
	fs.root = &node{id: r.state.Nodes[0].ID} // restoreTables replaces it.
	return fs.lifecycle.initializeServer(fs.lifetime, r.state.InitRequest)
}

func (r *tableRestorer) waitForCommit() error {
	err := r.fs.lifecycle.withDeviceDescriptors(func(descriptors ...int) error { return r.sendMessage(handoverMessage{}, descriptors...) })
	if err == nil {
		_, _, err = r.receiveMessage()
	}
	return err
}

func (r *tableRestorer) startServing() {
	fs := r.fs
	link := fs.daemon.inheritedLink
	fs.lifecycle.updateWatchdog(link)
	fs.server.AddRequests(r.state.Requests)
	fs.server.Start()
	for _, inheritance := range r.inheritances {
		inheritance.Commit()
	}
	for _, restored := range r.sessions {
		go fs.daemon.watchSession(restored)
		fs.daemon.dropSession(restored)
	}
	r.dropReferences()
	for index, target := range r.state.RetainedInodes {
		fs.removals.closeAfterUnlock(r.getDescriptor(index), target)
	}
	if len(r.state.AccessLocks) == 0 {
		fs.coverInheritedHandles(r.state.Handles)
	}
	fs.gate.open()
	if !r.isComparable {
		go fs.gate.runTask(func() { _ = fs.newSourceComparison().registerMount(fs.lifetime) }) // It fails if the mount stops.
	}
	if !r.hasSourceType {
		go fs.gate.runTask(func() { _ = fs.registerSourceType(fs.lifetime) }) // It fails if the mount stops.
	}
	for _, saved := range r.state.Nodes {
		if saved.Size.Minimum != saved.Size.Maximum { // The predecessor may have scheduled this.
			fs.sizes.repeatSynchronization(r.nodes[saved.ID])
		}
	}
	fs.daemon.requestIncarnationUpdate() // The daemon may have restarted since the predecessor's query.
	go fs.daemon.receiveDirectives(link)
	_ = link.Send(mountlink.Message{NeedsDirective: true, ChangeRecord: fs.advisory.record.changes}) // It fails if that daemon has exited.
}
