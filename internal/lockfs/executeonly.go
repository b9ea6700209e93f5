package lockfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
)

// An NFS server lets a user read a program that the user may only execute, but the Linux client permits that only
// within execve. So the mount starts the program as that user, stopped before its first instruction, and copies the
// file from its memory. Only the kernel's open for an execution gets the copy (journal/mount-permissions.md).

const (
	// executionFlag is __FMODE_EXEC, which a program cannot pass to open.
	executionFlag = 0x20
	// maxProgramCopyBytes bounds the memory of one execution.
	maxProgramCopyBytes = 256 << 20
)

// openSourceFile sets the descriptor of opened, or defers that.
func (fs *fileSystem) openSourceFile(from caller, opened *handle, in *fuse.OpenIn) (err error) {
	target := opened.node
	if trust := target.getTrust(); trust != nil && in.Flags&forwardedOpenFlags == unix.O_RDONLY {
		err = fs.openUnlessTrusted(opened, trust, fs.readCredentials(in.Caller))
	} else {
		opened.descriptor, err = fs.openDescriptorForCall(from, target, in.Flags)
	}
	if !errors.Is(err, unix.EACCES) || in.Flags&executionFlag == 0 || !fs.source.isNFS || fs.owner.Uid != 0 {
		return err
	}
	return fs.locks.withLocks(from, func() error {
		var stat unix.Statx_t
		if err := readStat(target.descriptor, "", &stat); err != nil {
			return err
		}
		copied := make(chan error)
		// A tracer must stay on one thread, and this one has the caller's credentials.
		go runOnPrivateThread(func() {
			var err error
			opened.descriptor, err = copyProgram(in.Caller, target, stat.Size)
			copied <- err
		})
		if <-copied != nil {
			return unix.EACCES
		}
		opened.copiedTime = &stat.Mtime
		return nil
	}, claimData(target, loftlock.PR))
}

// readHandle reads the file of h. All handles share the page cache, so an outdated copy is not read.
func (fs *fileSystem) readHandle(h *handle, buffer []byte, offset int64) (int, error) {
	if h.copiedTime != nil {
		var stat unix.Statx_t
		if readStat(h.node.descriptor, "", &stat) != nil || stat.Mtime != *h.copiedTime {
			return 0, unix.EIO
		}
	}
	descriptor, err := fs.getHandleDescriptor(h)
	if err != nil {
		return 0, err
	}
	defer fs.useDescriptors(h.node)()
	return readFull(descriptor, buffer, offset, h.node.getTrustedSize())
}

// copyProgram returns a memory file with the size bytes of program, if user may execute it.
func copyProgram(user fuse.Caller, program *node, size uint64) (descriptor int, err error) {
	if size > maxProgramCopyBytes {
		return noDescriptor, unix.EFBIG
	}
	process, err := startTracedShell(user, program)
	if err != nil {
		return noDescriptor, err
	}
	defer func() { _, _ = process.Process.Kill(), process.Wait() }() // They fail if the execution has failed.
	pid := process.Process.Pid
	address, err := loadProgram(pid, program.inode)
	if err != nil {
		return noDescriptor, err
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return noDescriptor, err
	}
	defer memory.Close()
	// execve maps only parts of the file.
	address, err = callInTracee(pid, memory, unix.SYS_MREMAP,
		[4]uint64{address, uint64(pageBytes), size, unix.MREMAP_MAYMOVE})
	if err != nil {
		return noDescriptor, err
	}
	if descriptor, err = unix.MemfdCreate("loftlock-program", unix.MFD_CLOEXEC); err != nil {
		return noDescriptor, err
	}
	output := os.NewFile(uintptr(descriptor), "program")
	defer output.Close()
	if _, err := io.CopyN(output, io.NewSectionReader(memory, int64(address), int64(size)), int64(size)); err != nil {
		return noDescriptor, err
	}
	return unix.FcntlInt(output.Fd(), unix.F_DUPFD_CLOEXEC, 0)
}

// startTracedShell starts a shell that will execute program. Without the shell, a source that hangs in execve would
// stop this whole process.
func startTracedShell(user fuse.Caller, program *node) (*exec.Cmd, error) {
	descriptor, err := unix.FcntlInt(uintptr(program.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "program")
	defer file.Close()
	credential := &syscall.Credential{Uid: user.Uid, Gid: user.Gid}
	for _, groupID := range callerinfo.ReadGroups(user.Pid) {
		credential.Groups = append(credential.Groups, uint32(groupID))
	}
	command := exec.Command("/bin/sh", "-c", "exec /proc/self/fd/3")
	command.Dir, command.Env, command.ExtraFiles = "/", []string{}, []*os.File{file}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: credential, Ptrace: true, Pdeathsig: unix.SIGKILL}
	return command, command.Start()
}

// loadProgram runs the shell pid until it has loaded the program inode, and returns the address of its first page.
func loadProgram(pid int, inode uint64) (address uint64, err error) {
	if err := waitForTrap(pid); err != nil {
		return 0, err
	}
	if err := unix.PtraceSetOptions(pid, unix.PTRACE_O_EXITKILL); err != nil {
		return 0, err
	}
	if err := errors.Join(unix.PtraceCont(pid, 0), waitForTrap(pid)); err != nil {
		return 0, err
	}
	for line := range strings.Lines(callerinfo.ReadFile(uint32(pid), "maps")) {
		var end, offset, mappedInode uint64
		var protection, device string
		_, err := fmt.Sscanf(line, "%x-%x %s %x %s %d", &address, &end, &protection, &offset, &device, &mappedInode)
		if err == nil && offset == 0 && mappedInode == inode {
			return address, nil
		}
	}
	return 0, unix.ENOEXEC // It is a script, which its interpreter could not read either.
}

func waitForTrap(pid int) error {
	var status unix.WaitStatus
	if _, err := unix.Wait4(pid, &status, 0, nil); err != nil {
		return err
	}
	if status.StopSignal() != unix.SIGTRAP {
		return fmt.Errorf("process %d has status %#x: expected a stop by SIGTRAP", pid, status)
	}
	return nil
}
