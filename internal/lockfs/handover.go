package lockfs

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
)

// A mount passes its FUSE connection, its sessions and its tables to a successor, which is a later `loftlock mount` of
// the same mountpoint. Until the daemon has recorded that process, this one can continue (journal/mount-handover.md).
// takeover.go has the successor's part.

// handoverTimeout bounds each wait for the successor.
const handoverTimeout = 10 * time.Second

// maxHandoverIdleCount bounds the idle nodes that keep their locks in a handover, since all calls wait while the successor restores them.
const maxHandoverIdleCount = 32768

// restartRetryInterval separates the attempts of a restart, since systemd sends its signal only once.
const restartRetryInterval = 20 * time.Second

// handoverListener accepts the successors of a mount.
type handoverListener struct {
	settings   mountSettings
	listener   *net.UnixListener
	successors chan handoverSocket
}

func (h *handoverListener) acceptSuccessors() {
	for {
		connection, err := h.listener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // The process has no free descriptor.
			time.Sleep(redialInterval)
			continue
		}
		successor := handoverSocket{connection}
		if err := h.checkSuccessor(successor); err != nil {
			successor.sendFailure(err)
			_ = successor.Close()
			continue
		}
		h.successors <- successor
	}
}

func (h *handoverListener) checkSuccessor(successor handoverSocket) error {
	if err := errors.Join(successor.checkPeer(), successor.SetDeadline(time.Now().Add(handoverTimeout))); err != nil {
		return err
	}
	message, _, err := successor.receiveMessage()
	if err == nil && (message.Settings == nil || *message.Settings != h.settings) {
		return fmt.Errorf("it has the settings %+v, so unmount it to change them", h.settings)
	}
	if err == nil && message.FormatLevel < formatLevel {
		return fmt.Errorf("its state has format level %d and the new process reads at most %d, so unmount it to run an older release",
			formatLevel, message.FormatLevel)
	}
	// Otherwise the interim process of an earlier mount would replace this one, and then stop.
	if message.InterimParentPID != 0 && message.InterimParentPID != os.Getpid() {
		return errors.New("another process has replaced the one that started this interim process")
	}
	return err
}

// handOverMount returns nil if successor serves the mount. This process must then exit and change nothing more.
func (l *lifecycle) handOverMount(successor handoverSocket) (err error) {
	fs := l.fs
	defer successor.Close()
	defer func() { successor.sendFailure(err) }()
	ctx, cancel := context.WithTimeout(fs.lifetime, handoverTimeout)
	defer cancel()
	incarnation, err := fs.lostLocks.queryIncarnation(ctx)
	if err := errors.Join(err, successor.SetDeadline(time.Time{})); err != nil {
		return fmt.Errorf("query the daemon: %w", err)
	}
	// An eviction can take 1 s, and a scan would start further ones between the attempts to freeze.
	fs.nodes.trimIdleNodes(maxHandoverIdleCount)
	l.setEvictionPaused(true)
	defer l.setEvictionPaused(false)
	frozen, err := l.freezeMount()
	if err != nil {
		return err
	}
	frozen.state.Incarnation, frozen.state.StaleDevice = incarnation, l.attached.staleDevice
	frozen.state.Listener = frozen.addDescriptor(getDescriptor(fs.handover.listener))
	if err := frozen.transferState(successor); err != nil {
		frozen.thaw()
		return err
	}
	// A failure is a crash of the successor, which the daemon now handles.
	_ = errors.Join(successor.SetDeadline(time.Time{}), successor.sendMessage(handoverMessage{}))
	// The successor has its own record and watchdog.
	_ = errors.Join(os.Remove(fs.advisory.record.file.Name()), l.armWatchdog(0, watchdogDisarmed))
	return nil
}

// transferState returns nil once the daemon has recorded successor.
func (f *frozenMount) transferState(successor handoverSocket) error {
	err := errors.Join(successor.SetDeadline(time.Now().Add(handoverTimeout)),
		successor.sendMessage(handoverMessage{State: &f.state}, f.descriptors...))
	if f.unlockTables(); err != nil {
		return err
	}
	_, descriptors, err := successor.receiveMessage()
	for _, descriptor := range descriptors {
		defer closeDescriptor(descriptor)
	}
	if err != nil {
		return err
	}
	link := f.fs.daemon.current.Load()
	err = link.Send(mountlink.Message{HasSuccessor: true}, slices.Concat([]int{getDescriptor(successor)}, descriptors)...)
	if err != nil {
		return fmt.Errorf("name the successor to the daemon: %w", err)
	}
	select {
	case <-link.successorRecorded:
		return nil
	case <-link.ended:
		return errors.New("the daemon has exited")
	}
}

// handOverToInterim is handOverMount for a new process, which stops after timeout unless that is zero.
func (l *lifecycle) handOverToInterim(options *Options, timeout time.Duration) error {
	command := options.NewInterimCommand(timeout)
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	for expired := time.After(connectTimeout); ; {
		select {
		case successor := <-l.fs.handover.successors:
			if peer, err := successor.getPeer(); err != nil || int(peer.Pid) == command.Process.Pid {
				return l.handOverMount(successor)
			}
			if l.handOverMount(successor) == nil { // Otherwise that process reports the failure.
				_ = command.Process.Kill() // It may have exited.
				return nil
			}
		case err := <-exited:
			return fmt.Errorf("the interim process has exited: %w", err)
		case <-expired:
			_ = command.Process.Kill() // It may have exited.
			return fmt.Errorf("the interim process has not connected within %v", connectTimeout)
		}
	}
}
