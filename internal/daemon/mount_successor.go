package daemon

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
)

// A mount can pass its link and its sessions to another process (journal/mount-handover.md). The locks stay as they
// are, and only the process changes that the daemon watches, records for a fence, and accepts a replay from.

// setSuccessor handles mountlink.Message.HasSuccessor.
func (m *mount) setSuccessor(link *mountlink.Conn) error {
	d := m.daemon
	socket, err := link.TakeDescriptor()
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	peer, err := unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return err
	}
	if peer.Uid != m.userID { // The daemon may kill that process.
		return fmt.Errorf("the successor has user ID %d: expected %d", peer.Uid, m.userID)
	}
	device, err := receiveMountDevice(d.ctx, link)
	if err != nil {
		return err
	}
	m.device.release()
	// Until the successor names its own record, one without a path shows changes and the longest timeout.
	m.device, m.pid, m.changeRecord = device, peer.Pid, mountlink.ChangeRecord{CacheOffset: m.changeRecord.CacheOffset}
	_ = d.recordDevices() // With the previous PID, the next daemon needs a fence in place of an eviction.
	successor := registry.NewPeer(peer.Uid)
	for _, session := range m.sessions {
		session.pid, session.peer = peer.Pid, successor
	}
	d.updateRegistryQueue(func(queue *registryQueue) {
		queue.removals = append(queue.removals, func() error { return m.recordSuccessor(successor, peer.Pid, link) })
	})
	return nil
}

// recordSuccessor runs on the goroutine that writes the registry, so no slot is reused meanwhile.
func (m *mount) recordSuccessor(successor registry.Peer, pid int32, link *mountlink.Conn) error {
	d := m.daemon
	process, _ := successor.Identify(pid)
	ancestors, tokens := listAncestors(pid), map[int]uint64{}
	var predecessor registry.Process
	if d.runInline(func() {
		predecessor, m.process = m.process, process
		for _, session := range m.sessions {
			if session.registration == registered {
				session.process, session.ancestors, tokens[session.registrySlot] = process, ancestors, session.token
			}
			if session.hasSession {
				d.engine.SetSessionPID(session.session, session.getDisplayPID())
			}
		}
	}) != nil {
		return nil //nolint:nilerr // The mount sees the end of the link.
	}
	return d.registry.HandOverMount(tokens, predecessor, process, func() error {
		return link.Send(mountlink.Directive{IsSuccessorRecorded: true})
	})
}
