package lockfs

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

const nodeCount = 3

// fixture is one source directory that each node of a cluster has mounted.
type fixture struct {
	testing.TB
	cluster *localcluster.Cluster
	source  string
	mounts  []*mountProcess // mounts[0] is on node 1
	// commandPrefix runs the mounts that start later, and scriptPrefix the scripts.
	commandPrefix, scriptPrefix []string
}

// mountProcess is a running `loftlock mount`.
type mountProcess struct {
	mountpoint string
	command    *exec.Cmd
	stderr     outputBuffer
	exited     chan struct{}
}

func (m *mountProcess) getPath(name string) string { return filepath.Join(m.mountpoint, name) }

func skipWithoutFUSE(t testing.TB) {
	t.Helper()
	if err := probeFUSE(); err != nil {
		t.Skipf("FUSE is not available: %v", err)
	}
}

// probeFUSE mounts an empty FUSE file system if the process is root, since a
// container may have the device and not the capability.
var probeFUSE = sync.OnceValue(func() error {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer device.Close()
	if os.Geteuid() != 0 {
		_, err := exec.LookPath("fusermount3")
		return err
	}
	directory, err := os.MkdirTemp("", "lockfs-probe-")
	if err != nil {
		return err
	}
	defer os.Remove(directory)
	if err := unix.Mount("probe", directory, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", device.Fd())); err != nil {
		return err
	}
	return unix.Unmount(directory, unix.MNT_DETACH)
})

func newFixture(t testing.TB, options localcluster.Options, mountFlags ...string) *fixture {
	t.Helper()
	skipWithoutFUSE(t)
	options.NodeCount = nodeCount
	f := &fixture{TB: t, cluster: clustertest.Start(t, options), source: t.TempDir()}
	for number := 1; number <= nodeCount; number++ {
		f.mounts = append(f.mounts, f.startMount(number, t.TempDir(), mountFlags...))
	}
	return f
}

// forTest returns the fixture for a subtest.
func (f *fixture) forTest(t testing.TB) *fixture {
	return &fixture{TB: t, cluster: f.cluster, source: f.source, mounts: f.mounts, scriptPrefix: f.scriptPrefix}
}

// runSubtests runs each test with the shared mounts.
func runSubtests(t *testing.T, f *fixture, tests map[string]func(*fixture)) {
	for name, test := range tests {
		t.Run(name, func(t *testing.T) { test(f.forTest(t)) })
	}
}

func (f *fixture) startMount(number int, mountpoint string, flags ...string) *mountProcess {
	f.Helper()
	mount := &mountProcess{mountpoint: mountpoint, exited: make(chan struct{})}
	arguments := slices.Concat(f.commandPrefix,
		[]string{f.cluster.GetBinary(), "mount", "--socket", f.cluster.GetSocketPath(number), f.source, mountpoint}, flags)
	mount.command = exec.Command(arguments[0], arguments[1:]...)
	mount.command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	mount.command.Stderr = &mount.stderr
	mount.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	stdout, err := mount.command.StdoutPipe()
	f.check(err)
	f.check(localcluster.StartFromPermanentThread(mount.command))
	line, _ := bufio.NewReader(stdout).ReadString('\n')
	go func() {
		_ = mount.command.Wait() // Tests read ProcessState.
		close(mount.exited)
	}()
	f.Cleanup(func() {
		if !isClosed(mount.exited) {
			f.check(mount.command.Process.Signal(syscall.SIGTERM))
			if code := f.waitForExit(mount); code != 0 || mount.stderr.String() != "" {
				f.Errorf("the mount on node %d exited with status %d:\n%s", number, code, &mount.stderr)
			}
		}
		_ = fusedev.Detach(mountpoint) // It fails unless the process has left its mount.
		for _, path := range listLostLockRecords(mountpoint) {
			f.check(os.Remove(path))
		}
	})
	if !strings.HasPrefix(line, "ready") {
		f.Fatalf("the mount on node %d exited with status %d:\n%s", number, f.waitForExit(mount), &mount.stderr)
	}
	f.expectCurrentDescriptorTable(mount)
	return mount
}

// expectCurrentDescriptorTable fails if the mount's /proc/self/fd, through which
// it opens files, is a copy from before it opened /dev/fuse.
func (f *fixture) expectCurrentDescriptorTable(mount *mountProcess) {
	f.Helper()
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", mount.command.Process.Pid))
	f.check(err)
	for _, path := range paths {
		if target, _ := os.Readlink(path); target == "/dev/fuse" {
			return
		}
	}
	f.Fatalf("none of the mount's %d descriptors is /dev/fuse", len(paths))
}

func listLostLockRecords(mountpoint string) []string {
	directory, prefix := getLostLockLocation(mountpoint)
	paths, _ := filepath.Glob(filepath.Join(directory, prefix+"*")) // The pattern is valid.
	return paths
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (f *fixture) waitForExit(mount *mountProcess) (exitCode int) {
	f.Helper()
	clustertest.WaitUntil(f, "the mount has exited", func() bool { return isClosed(mount.exited) })
	return mount.command.ProcessState.ExitCode()
}

func (f *fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) expectError(operation string, err, expected error) {
	f.Helper()
	if !errors.Is(err, expected) {
		f.Fatalf("%s returned %v: expected %v", operation, err, expected)
	}
}

func (f *fixture) expectContent(path, expected string) {
	f.Helper()
	content, err := os.ReadFile(path)
	if err != nil || string(content) != expected {
		f.Fatalf("%s has content %q and error %v: expected %q", path, content, err, expected)
	}
}

func (f *fixture) writeFile(path, content string) {
	f.Helper()
	f.check(os.WriteFile(path, []byte(content), 0o644))
}

// openFile returns a file that is closed when the test ends.
func (f *fixture) openFile(path string, flags int) *os.File {
	f.Helper()
	file, err := os.OpenFile(path, flags, 0o644)
	f.check(err)
	f.Cleanup(func() { _ = file.Close() })
	return file
}

func (f *fixture) getStat(path string) (stat unix.Stat_t) {
	f.Helper()
	f.check(unix.Lstat(path, &stat))
	return stat
}

func (f *fixture) getResource(family, name string, kind loftlock.Kind) loftlock.Resource {
	f.Helper()
	inode := f.getStat(filepath.Join(f.source, name)).Ino
	return loftlock.Resource{Lockspace: DefaultLockspace, Name: fmt.Sprintf("%s/%d", family, inode), Kind: kind}
}

// getLocks returns the locks that the mount takes on target.
func (f *fixture) getLocks(client *loftlock.Client, target loftlock.Resource) (loftlock.LockDump, error) {
	if strings.HasPrefix(target.Name, fcntlFamily) {
		return client.GetRangeLocks(f.Context(), target)
	}
	return client.GetLocks(f.Context(), target)
}

func (f *fixture) waitForWaiters(client *loftlock.Client, target loftlock.Resource, expectedCount int) {
	f.Helper()
	clustertest.WaitUntil(f, fmt.Sprintf("%s has %d waiters", target.Name, expectedCount), func() bool {
		dump, err := f.getLocks(client, target)
		return err == nil && len(dump.Waiting) == expectedCount
	})
}

// newScript returns a shell command that has the mountpoints as $1, $2 and $3.
func (f *fixture) newScript(script string, programs ...string) *exec.Cmd {
	f.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			f.Skip(err)
		}
	}
	arguments := slices.Concat(f.scriptPrefix, []string{"sh", "-euc", script, "sh"})
	for _, mount := range f.mounts {
		arguments = append(arguments, mount.mountpoint)
	}
	command := exec.CommandContext(clustertest.NewContext(f), arguments[0], arguments[1:]...)
	command.WaitDelay = time.Second
	return command
}

func (f *fixture) runScript(script string, programs ...string) {
	f.Helper()
	// The child of a parallel test would keep a pipe open while its exec closes a file on a frozen mount.
	command, outputPath := f.newScript(script, programs...), filepath.Join(f.TempDir(), "output")
	outputFile := f.openFile(outputPath, os.O_CREATE|os.O_WRONLY)
	command.Stdout, command.Stderr = outputFile, outputFile
	var hangDescription string
	command.Cancel = func() error {
		hangDescription = f.describeHang()
		return command.Process.Kill()
	}
	if err := command.Run(); err != nil {
		output, _ := os.ReadFile(outputPath) // It only adds detail.
		f.Fatalf("script failed: %v\n%s%s", err, output, hangDescription)
	}
}

// runOnEachMount runs operation concurrently, once per mount.
func (f *fixture) runOnEachMount(operation func(index int, mount *mountProcess) error) {
	f.Helper()
	var results []<-chan error
	for index, mount := range f.mounts {
		results = append(results, startOperation(func() error { return operation(index, mount) }))
	}
	var err error
	for _, result := range results {
		err = errors.Join(err, f.waitForResult(result))
	}
	f.check(err)
}

func startOperation(operation func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	return result
}

func (f *fixture) waitForResult(result <-chan error) error {
	f.Helper()
	select {
	case err := <-result:
		return err
	case <-time.After(clustertest.Timeout):
		f.Fatalf("timeout while waiting for an operation\n%s", f.describeHang())
		return nil
	}
}

func (f *fixture) expectPending(operation string, result <-chan error) {
	f.Helper()
	select {
	case err := <-result:
		f.Fatalf("%s returned %v: expected it to wait", operation, err)
	case <-time.After(100 * time.Millisecond):
	}
}
