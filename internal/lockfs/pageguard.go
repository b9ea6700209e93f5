package lockfs

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// A load from a mapping sends no request, so the pages must be dropped when the lease ends. The page guard is a child
// process that does so for a frozen mount. It has a descriptor of the FUSE device only during that time, so otherwise it
// cannot delay the end of the connection (journal/bug-mount-pages-of-frozen-node.md).

// guardTimeout is the shortest stall of a mount after which its page guard acts.
const guardTimeout = 500 * time.Millisecond

// The descriptors that the page guard inherits.
const (
	guardRecordDescriptor = iota + 3
	guardProcessDescriptor
	guardNodeTableDescriptor
	guardExitPipeDescriptor
)

// guardRecord is the content of a memory file that the mount writes and its page guard reads.
type guardRecord struct {
	// Deadline is the boot time at which the pages are to be dropped, or zero before the mount serves.
	Deadline time.Duration
	Target   guardTarget
}

type guardTarget struct {
	// Device is the number of the mount's descriptor.
	Device           int32
	ConnectionNumber uint32
	DaemonPID        int32
}

// startPageGuard follows startWatchdog, and makes armWatchdog pass its parameters to the page guard too.
func (l *lifecycle) startPageGuard(command *exec.Cmd) error {
	processDescriptor, err := unix.PidfdOpen(os.Getpid(), 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	process := os.NewFile(uintptr(processDescriptor), "mount process")
	defer process.Close()
	recordDescriptor, err := unix.MemfdCreate("loftlock-page-guard", unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	record := os.NewFile(uintptr(recordDescriptor), "page guard record")
	command.Dir, command.ExtraFiles = "/", []*os.File{record, process, l.fs.openNodes.File, l.exitPipe}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return errors.Join(err, record.Close())
	}
	_ = unix.Prctl(unix.PR_SET_PTRACER, uintptr(command.Process.Pid), 0, 0, 0) // It fails without Yama.
	go func() { _ = command.Wait() }()                                         // Only a signal ends it before this process.
	armWatchdog := l.armWatchdog
	l.guardRecord, l.armWatchdog = record, func(connectionNumber uint32, daemonPID int32) error {
		output := io.NewOffsetWriter(record, int64(binary.Size(guardRecord{}.Deadline)))
		return errors.Join(armWatchdog(connectionNumber, daemonPID),
			binary.Write(output, binary.NativeEndian, guardTarget{int32(l.fs.kernel), connectionNumber, daemonPID}))
	}
	return nil
}

// renewGuardDeadline runs for the life of the process. During a suspension, the mount drops the pages itself.
func (l *lifecycle) renewGuardDeadline() {
	for l.guardRecord != nil {
		now := boottime.Now()
		remaining, _ := l.fs.client.Lease()
		// After an error, the page guard only drops pages needlessly.
		_ = binary.Write(io.NewOffsetWriter(l.guardRecord, 0), binary.NativeEndian, now+max(remaining, guardTimeout))
		time.Sleep(max(remaining, guardTimeout) / 4)
	}
}

// GuardPages is the body of Options.NewGuardCommand. It returns when the mount's process ends.
func GuardPages(mountpoint string) error {
	for descriptor := guardRecordDescriptor; descriptor <= guardExitPipeDescriptor; descriptor++ {
		unix.CloseOnExec(descriptor)
	}
	alarm, err := boottime.NewAlarm()
	if err != nil {
		return err
	}
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		// A read would not wait, since the daemon makes the pipe non-blocking.
		for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
			_, err = unix.Poll([]unix.PollFd{{Fd: guardExitPipeDescriptor}}, -1)
		}
	}()
	recordFile := os.NewFile(guardRecordDescriptor, "page guard record")
	guard := pageGuard{mountpoint: mountpoint, nodeTable: os.NewFile(guardNodeTableDescriptor, "node table")}
	for handledDeadline, hasExited := time.Duration(0), false; ; {
		now := boottime.Now()
		// It fails until the mount has written the target.
		_ = binary.Read(io.NewSectionReader(recordFile, 0, pageBytes), binary.NativeEndian, &guard.record)
		if hasExited {
			return guard.updateWatchdog()
		}
		switch deadline := guard.record.Deadline; {
		case deadline > now:
			alarm.Reset(deadline - now)
		case deadline != handledDeadline && guard.startInvalidation() == nil:
			handledDeadline = deadline
			fallthrough
		default:
			alarm.Reset(guardTimeout)
		}
		select {
		case <-alarm.C:
		case <-exited:
			hasExited = true
		}
	}
}

// pageGuard is the state of GuardPages.
type pageGuard struct {
	mountpoint string
	nodeTable  *os.File
	record     guardRecord
	// armWatchdog is nil until the first invalidation, which may wait for a reply that a killed mount never sends.
	armWatchdog armFunction
}

func (g *pageGuard) updateWatchdog() error {
	if g.armWatchdog == nil {
		return nil
	}
	return g.armWatchdog(g.record.Target.ConnectionNumber, g.record.Target.DaemonPID)
}

func (g *pageGuard) startInvalidation() (err error) {
	if g.armWatchdog == nil {
		g.armWatchdog, err = startWatchdog(g.mountpoint, g.nodeTable)
	}
	if err := errors.Join(err, g.updateWatchdog()); err != nil {
		return err
	}
	device, err := unix.PidfdGetfd(guardProcessDescriptor, int(g.record.Target.Device), 0)
	if err == nil {
		go func() {
			defer closeDescriptor(device)
			fusedev.Device(device).InvalidateNodes(g.nodeTable, maxBlockedInvalidationCount)
		}()
	}
	return err
}
