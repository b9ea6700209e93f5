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

// watchdogScript waits in the background for the end of descriptor 3. If process $1 then stays a zombie with other
// threads, it aborts the connection of mountpoint $2: through fusectl, or else by a forced unmount, which needs root.
//
// The daemon drops the pages of the node table, which is descriptor 4, and then empties it. From Linux 6.9 that lets the
// process exit, and an abort may prevent it, so the script waits for it. It also aborts if the daemon is killed meanwhile.
const watchdogScript = `{
	is_stuck() { grep -q '^State:.Z' "/proc/$1/status" && ! grep -q '^Threads:.1$' "/proc/$1/status"; }
	read -r connection daemon <&3 || exit 0
	read -r _ <&3
	case $(uname -r) in [45].* | 6.[0-8].*) wait_count=0 ;; *) wait_count=60 ;; esac
	while sleep 1; test -s /proc/self/fd/4 && grep -q '^State:.[^Z]' "/proc/$daemon/status"; do
		is_stuck "$1" && test $((wait_count -= 1)) -lt 0 && break
	done
	is_stuck "$1" || { test -s /proc/self/fd/4 && is_stuck "$daemon"; } || exit 0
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
func startWatchdog(mountpoint string, nodeTable *os.File) (pipe *os.File, err error) {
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
	command.Dir, command.ExtraFiles = "/", []*os.File{reader, nodeTable}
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

// armWatchdog sends the watchdog its parameters, and closes pipe.
func armWatchdog(pipe *os.File, connectionNumber uint32, daemonPID int32) error {
	_, err := fmt.Fprintln(pipe, connectionNumber, daemonPID)
	return errors.Join(err, pipe.Close())
}
