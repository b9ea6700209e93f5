package mountmodel

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

type faultKind string

const (
	noFault faultKind = ""
	// shortHang outlasts the mount's timeouts of one second, and must cost only time.
	shortHang faultKind = "short-hang"
	// longHang may get the node fenced.
	longHang  faultKind = "long-hang"
	killMount faultKind = "kill"
	// killHungMount kills the mount while its calls hang in the source and other nodes wait for it.
	killHungMount faultKind = "kill-hung"
	// signalWorkers interrupts every worker's calls with a signal whose handler has SA_RESTART.
	signalWorkers faultKind = "signals"
	// idlePeriod stops the workers until the mounts' cached entries, or also their descriptors, have expired.
	idlePeriod faultKind = "idle"
	// failSource fails every third call of a mount to its source: a read with EIO, and a change with ENOSPC.
	failSource faultKind = "failing-source"
	// These must cost only time.
	pauseDaemon   faultKind = "pause-daemon"
	restartDaemon faultKind = "restart-daemon"
	killDaemon    faultKind = "kill-daemon"
	replaceMount  faultKind = "handover"
)

// resumptionTimeout is the promised limit on a wait for one failed node.
const resumptionTimeout = 30 * time.Second

var hangDurations = map[faultKind]time.Duration{
	shortHang: 1500 * time.Millisecond, longHang: 45 * time.Second, killHungMount: 45 * time.Second,
}

// pauseDuration outlasts the mount's timeouts of one second.
const pauseDuration = 1200 * time.Millisecond

func (k faultKind) stopsDaemon() bool {
	return k == pauseDaemon || k == restartDaemon || k == killDaemon
}

func (k faultKind) canEndMount() bool { return k == killMount || k == killHungMount || k == longHang }

type fault struct {
	kind faultKind
	node int // from 0
	// delay is the time from the start of the concurrent phase.
	delay time.Duration
}

// mountProcess is a running `loftlock mount`.
type mountProcess struct {
	command *exec.Cmd
	gate    sourceGate
	exited  chan struct{}
	// exitTime is readable once exited is closed.
	exitTime time.Duration
}

func (m *mountProcess) hasExited() bool {
	select {
	case <-m.exited:
		return true
	default:
		return false
	}
}

// mountSet is a cluster with one mount for each node.
type mountSet struct {
	t                         *testing.T
	cluster                   *localcluster.Cluster
	sources, mountpoints      [nodeCount]string
	processes                 [nodeCount]*mountProcess
	hasGates, usesPassthrough bool
}

// createPublicDirectory returns a temporary directory that every user can reach.
func createPublicDirectory(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	requireNoError(t, os.Chmod(filepath.Dir(directory), 0o755))
	requireNoError(t, os.Chmod(directory, 0o755))
	return directory
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func skipWithoutFUSE(t *testing.T) {
	t.Helper()
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("the test needs FUSE: %v", err)
	}
	defer device.Close()
	// With the capability to mount, the error for a plain directory is EINVAL.
	if err := unix.Unmount(t.TempDir(), 0); os.IsPermission(err) {
		t.Skipf("the test needs the capability to mount: %v", err)
	}
}

func startMounts(t *testing.T, kind faultKind) *mountSet {
	t.Helper()
	return startMountsWithOptions(t, kind, localcluster.Options{})
}

func startMountsWithOptions(t *testing.T, kind faultKind, options localcluster.Options) *mountSet {
	t.Helper()
	skipWithoutFUSE(t)
	set := &mountSet{t: t, sources: getSources(t), hasGates: hangDurations[kind] != 0 || kind == failSource}
	if set.usesPassthrough = usesPassthrough(t); set.usesPassthrough {
		clustertest.SkipWithoutPassthrough(t)
	}
	options.NodeCount, options.Binary, options.IsOtherVersion = nodeCount, *binaryFlag, *binaryFlag != ""
	if kind.stopsDaemon() {
		options.FailureTimeout = 15 * time.Second
	}
	set.cluster = clustertest.Start(t, options)
	for node := range nodeCount {
		set.mountpoints[node] = createPublicDirectory(t)
		t.Cleanup(func() { set.stopMount(node) })
		set.startMount(t, node)
	}
	return set
}

func (s *mountSet) startMount(t *testing.T, node int) {
	t.Helper()
	arguments := []string{s.cluster.GetBinary(), "mount", "--allow-other", "--socket", s.cluster.GetSocketPath(node + 1),
		s.sources[node], s.mountpoints[node]}
	if s.usesPassthrough {
		arguments = append(arguments, "--passthrough")
	}
	mount := &mountProcess{command: exec.Command(arguments[0], arguments[1:]...), exited: make(chan struct{})}
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	requireNoError(t, err)
	defer unix.Close(sockets[0])
	childSocket := os.NewFile(uintptr(sockets[1]), "listener socket")
	if s.hasGates {
		mount.command = newRoleCommand(t, filterRole, arguments...)
		mount.command.ExtraFiles = []*os.File{childSocket}
	}
	mount.command.Stderr = os.Stderr
	mount.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	output, err := mount.command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, localcluster.StartFromPermanentThread(mount.command))
	requireNoError(t, childSocket.Close())
	if s.hasGates {
		listener, err := receiveListener(sockets[0])
		requireNoError(t, err)
		go mount.gate.serveListener(listener, mount.command.Process.Pid)
	}
	line, _ := bufio.NewReader(output).ReadString('\n')
	s.processes[node] = mount
	go func() {
		_ = mount.command.Wait() // A mount that exits without a fault fails the workers' calls.
		mount.exitTime = getMonotonicTime()
		close(mount.exited)
	}()
	if !strings.HasPrefix(line, "ready") {
		t.Fatalf("the mount of node %d printed %q: expected \"ready\"", node+1, line)
	}
}

// stopMount aborts the FUSE connection, which also ends any call that hangs in it.
func (s *mountSet) stopMount(node int) {
	for unix.Unmount(s.mountpoints[node], unix.MNT_FORCE|unix.MNT_DETACH) == nil {
		continue // A killed mount can be below its successor.
	}
	if mount := s.processes[node]; mount != nil {
		defer mount.command.Process.Kill() //nolint:errcheck // It fails unless the wait has timed out.
		clustertest.WaitUntil(s.t, "the mount has exited", mount.hasExited)
	}
}

// injectFault returns the time just before the fault.
func (s *mountSet) injectFault(t *testing.T, f fault) time.Duration {
	t.Helper()
	faultTime := getMonotonicTime()
	mount := s.processes[f.node]
	mount.gate.openTime.Store(int64(faultTime + hangDurations[f.kind]))
	if f.kind == killHungMount {
		time.Sleep(50 * time.Millisecond)
	}
	switch f.kind {
	case killMount, killHungMount:
		requireNoError(t, mount.command.Process.Kill())
	case failSource:
		mount.gate.isFailing.Store(true)
	case pauseDaemon:
		requireNoError(t, s.cluster.PauseNode(f.node+1))
		time.Sleep(pauseDuration)
		requireNoError(t, s.cluster.ResumeNode(f.node+1))
	case restartDaemon:
		requireNoError(t, errors.Join(s.cluster.TerminateNode(f.node+1), s.cluster.RestartNode(clustertest.NewContext(t), f.node+1)))
	case killDaemon:
		requireNoError(t, errors.Join(s.cluster.KillNode(f.node+1), s.cluster.RestartNode(clustertest.NewContext(t), f.node+1)))
		time.Sleep(pauseDuration) // An earlier next kill would count as a crash loop.
	case replaceMount:
		s.startMount(t, f.node)
		clustertest.WaitUntil(t, "the previous mount has exited", mount.hasExited)
	default:
	}
	return faultTime
}

// disconnectionErrors are the errors of a mount that has ended.
var disconnectionErrors = []syscall.Errno{unix.ENOTCONN, unix.ECONNABORTED, unix.EIO, errBusError}

// recoverFromFault restarts what the fault has ended, and marks the calls of history that it may have interrupted.
func (s *mountSet) recoverFromFault(t *testing.T, f fault, faultTime time.Duration, history []call) {
	t.Helper()
	mount := s.processes[f.node]
	mount.gate.openTime.Store(0)
	isAffected := func(c call) bool { return c.getNode() == f.node && c.Result.End >= faultTime }
	isDisconnected := func(c call) bool { return isAffected(c) && slices.Contains(disconnectionErrors, c.Result.Errno) }
	for _, c := range history {
		if duration := c.getDuration(); !isAffected(c) && duration > resumptionTimeout {
			t.Errorf("%s on a healthy node took %v: expected at most %v", c.Kind, duration, resumptionTimeout)
		}
	}
	if mount.gate.isFailing.Swap(false) {
		for index, c := range history {
			if isAffected(c) && slices.Contains([]syscall.Errno{unix.EIO, unix.ENOSPC, errBusError}, c.Result.Errno) {
				history[index].isIndeterminate, history[index].hasNoEffect = true, true
			}
		}
	}
	if !f.kind.canEndMount() || f.kind == longHang && !slices.ContainsFunc(history, isDisconnected) {
		return
	}
	clustertest.WaitUntil(t, "the mount has exited", mount.hasExited)
	for index, c := range history {
		if history[index].isIndeterminate = isDisconnected(c); isDisconnected(c) {
			history[index].hasNoEffect = c.Result.Start > mount.exitTime
		}
	}
	if f.kind == longHang {
		requireNoError(t, s.cluster.WaitForExit(clustertest.NewContext(t), f.node+1))
		requireNoError(t, s.cluster.RestartNode(clustertest.NewContext(t), f.node+1))
	}
	s.startMount(t, f.node)
}

func probeFeatures(t *testing.T, source string) features {
	t.Helper()
	file, err := os.CreateTemp(source, "probe")
	requireNoError(t, err)
	path := file.Name()
	supported := features{hasFallocate: unix.Fallocate(int(file.Fd()), 0, 0, 1) == nil}
	requireNoError(t, file.Close())
	if unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, path+".new", unix.RENAME_NOREPLACE) == nil {
		supported.hasRenameFlags, path = true, path+".new"
	}
	requireNoError(t, os.Remove(path))
	release, err := os.ReadFile("/proc/sys/kernel/osrelease")
	requireNoError(t, err)
	version := make([]int, 2)
	_, err = fmt.Sscanf(string(release), "%d.%d", &version[0], &version[1])
	requireNoError(t, err)
	supported.hasCachedWrites = slices.Compare(version, []int{6, 6}) < 0
	mounts, err := mountinfo.GetMounts(mountinfo.ParentsFilter(source))
	requireNoError(t, err)
	supported.nfsVersion = map[string]int{"nfs": 3, "nfs4": 4}[mounts[len(mounts)-1].FSType]
	return supported
}
