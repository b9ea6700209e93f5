package lockfs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// watchdogScript waits in the background for the end of descriptor 3. If process
// $1 then stays a zombie with other threads, it aborts the connection of
// mountpoint $2: through fusectl, or else by a forced unmount, which needs root.
const watchdogScript = `{
	read -r connection <&3 || exit 0
	read -r _ <&3
	sleep 1
	grep -q '^State:.Z' "/proc/$1/status" && ! grep -q '^Threads:.1$' "/proc/$1/status" || exit 0
	echo 1 > "/sys/fs/fuse/connections/$connection/abort" || umount -f -c -i "$2"
} &`

// startWatchdog starts a process that lets this one exit after SIGKILL.
//
// A thread that invalidates pages waits uninterruptibly for their reads and
// writes, which a killed process never answers. That thread would keep /dev/fuse
// and the daemon's socket open forever, so that no fence could succeed. The
// watchdog is no descendant, since the fence kills those.
//
// Only a thread with a private descriptor table keeps the pipe open, so the pipe
// ends although other threads remain.
//
// It must run before the mount, or that thread would keep /dev/fuse open. The
// caller passes pipe to armWatchdog.
func startWatchdog(mountpoint string) (pipe *os.File, err error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	result := make(chan error)
	go runOnPrivateThread(func() {
		result <- unix.Unshare(unix.CLONE_FILES)
		select {}
	})
	command := exec.Command("/bin/sh", "-c", watchdogScript, "loftlock-mount-watchdog", strconv.Itoa(os.Getpid()),
		mountpoint)
	command.Dir, command.ExtraFiles = "/", []*os.File{reader}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := errors.Join(<-result, command.Run()); err != nil {
		return nil, errors.Join(err, writer.Close())
	}
	return writer, nil
}

// runOnPrivateThread runs operation on a thread that no other goroutine uses afterwards, and must end its goroutine.
// That is not the main thread, whose state /proc/self shows.
func runOnPrivateThread(operation func()) {
	runtime.LockOSThread()
	if unix.Gettid() != os.Getpid() {
		operation()
		return
	}
	// While this goroutine holds the main thread, the next one cannot get it.
	defer runtime.UnlockOSThread()
	started := make(chan struct{})
	go runOnPrivateThread(func() {
		close(started)
		operation()
	})
	<-started
}

// armWatchdog sends the watchdog the number of the connection, and closes pipe.
func armWatchdog(pipe *os.File, connectionNumber uint32) error {
	_, err := fmt.Fprintln(pipe, connectionNumber)
	return errors.Join(err, pipe.Close())
}
