package lockfs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// watchdogScript waits in the background for the end of descriptor 3. If process $1 then stays a zombie with other
// threads, it aborts the connection of mountpoint $2: through fusectl, or else by a forced unmount, which needs root.
//
// The daemon drops the pages of the node table, which is descriptor 4, and then empties it. From Linux 6.9 that lets the
// process exit, and an abort may prevent it, so the script waits for it. It also aborts if the daemon is killed meanwhile.
const watchdogScript = `{
	is_stuck() { test "$(grep -Ec '^(State:.Z|Threads:.([2-9]|[0-9][0-9]))' "/proc/$1/status")" = 2; }
	read -r connection daemon <&3 || exit 0
	while read -r _ successor <&3; do daemon=$successor; done
	test "$daemon" -ge 0 || exit 0
	case $(uname -r) in [45].* | 6.[0-8].*) wait_count=0 ;; *) wait_count=60 ;; esac
	while sleep 1; test -s /proc/self/fd/4 && grep -q '^State:.[^Z]' "/proc/$daemon/status"; do
		is_stuck "$1" && test $((wait_count -= 1)) -lt 0 && break
	done
	is_stuck "$1" || { test -s /proc/self/fd/4 && is_stuck "$daemon"; } || exit 0
	echo 1 > "/sys/fs/fuse/connections/$connection/abort" || umount -f -c -i "$2"
} &`

// watchdogDisarmed replaces the daemon's PID once another process serves the connection.
const watchdogDisarmed = -1

// armFunction sends the watchdog its parameters. It is called for each daemon.
type armFunction func(connectionNumber uint32, daemonPID int32) error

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
// It must run before the mount, or that thread would keep /dev/fuse open.
func startWatchdog(mountpoint string, nodeTable *os.File) (armFunction, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	defer writer.Close()
	lines, result, descriptor := make(chan []byte, 1), make(chan error), int(writer.Fd())
	go runOnPrivateThread(func() {
		result <- unix.Unshare(unix.CLONE_FILES)
		for line := range lines {
			_, err := unix.Write(descriptor, line)
			result <- err
		}
	})
	command := exec.Command("/bin/sh", "-c", watchdogScript, "loftlock-mount-watchdog", strconv.Itoa(os.Getpid()),
		mountpoint)
	command.Dir, command.ExtraFiles = "/", []*os.File{reader, nodeTable}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := errors.Join(<-result, command.Run()); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	return func(connectionNumber uint32, daemonPID int32) error {
		mutex.Lock()
		defer mutex.Unlock()
		lines <- fmt.Appendln(nil, connectionNumber, daemonPID)
		return <-result
	}, nil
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
