package mountspeed

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// userID is also the user's group ID.
const userID = 4242

var binaryFlag = flag.String("binary", "", "the loftlock executable, instead of one that is built from the working tree")

func TestMain(m *testing.M) {
	clustertest.EnterMountNamespace()
	m.Run()
}

// mountSet is a cluster with one mount of the same source on each node.
type mountSet struct {
	cluster     *localcluster.Cluster
	mountpoints []string
	source      string
	flags       []string
	commands    []*exec.Cmd
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func skipWithoutMountCapability(t testing.TB) {
	t.Helper()
	// With the capability to mount, the error for a plain directory is EINVAL.
	if err := unix.Unmount(t.TempDir(), 0); os.Geteuid() != 0 || os.IsPermission(err) {
		t.Skipf("the test needs root and the capability to mount: %v", err)
	}
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("the test needs FUSE: %v", err)
	}
	requireNoError(t, device.Close())
}

// createPublicDirectory returns a temporary directory that every user can reach.
func createPublicDirectory(t testing.TB) string {
	t.Helper()
	directory := t.TempDir()
	requireNoError(t, errors.Join(os.Chmod(filepath.Dir(directory), 0o755), os.Chmod(directory, 0o755)))
	return directory
}

func startMounts(t testing.TB, nodeCount int, source string, flags ...string) *mountSet {
	t.Helper()
	set := &mountSet{cluster: clustertest.Start(t, localcluster.Options{
		NodeCount: nodeCount, MemoryCap: 512 << 20, Binary: *binaryFlag, IsOtherVersion: *binaryFlag != "",
	})}
	set.source, set.flags, set.commands = source, flags, make([]*exec.Cmd, nodeCount)
	for number := 1; number <= nodeCount; number++ {
		set.mountpoints = append(set.mountpoints, createPublicDirectory(t))
		t.Cleanup(func() { set.stopMount(t, number) })
		set.startMount(t, number)
	}
	return set
}

// startMount replaces the mount of node number, if it has one.
func (s *mountSet) startMount(t testing.TB, number int) {
	t.Helper()
	arguments := []string{"mount", "--allow-other", "--socket", s.cluster.GetSocketPath(number), s.source, s.mountpoints[number-1]}
	command := exec.Command(s.cluster.GetBinary(), append(arguments, s.flags...)...)
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, localcluster.StartFromPermanentThread(command))
	if line, _ := bufio.NewReader(output).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("the mount of node %d printed %q and ended with %v: expected \"ready\"", number, line, command.Wait())
	}
	previous := s.commands[number-1]
	if s.commands[number-1] = command; previous != nil {
		requireNoError(t, previous.Wait())
	}
}

func (s *mountSet) stopMount(t testing.TB, number int) {
	t.Helper()
	if command := s.commands[number-1]; command != nil {
		s.commands[number-1] = nil
		requireNoError(t, errors.Join(command.Process.Signal(syscall.SIGINT), command.Wait()))
	}
}

// countLockOperations returns the locks, conversions and releases of all nodes.
func (s *mountSet) countLockOperations(t testing.TB) (operationCount int) {
	t.Helper()
	for index := range s.mountpoints {
		status, err := s.cluster.GetNodeStatus(clustertest.NewContext(t), index+1)
		requireNoError(t, err)
		operationCount += int(status.Engine.OperationCount)
	}
	return operationCount
}

// countRequests returns the FUSE requests of all mounts by type, without those of this function. A release without the
// attribute has none.
func (s *mountSet) countRequests() map[string]int {
	counts, buffer := map[string]int{}, make([]byte, 4096)
	for _, mountpoint := range s.mountpoints {
		length, _ := unix.Getxattr(mountpoint, "system.loftlock.requests", buffer)
		for line := range strings.Lines(string(buffer[:max(length, 0)])) {
			var name string
			var count int
			_, _ = fmt.Sscan(line, &name, &count) // A malformed line changes the counts that the caller checks.
			counts[name] += count
		}
	}
	return counts
}

// runAsUser runs operation on a thread that has the file system IDs of userID, and so no capability to override permissions.
func runAsUser(operation func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		err := errors.Join(unix.Setfsgid(userID), unix.Setfsuid(userID))
		if err == nil {
			err = operation()
		}
		result <- err
	}()
	return <-result
}

// runScript runs a shell script as userID, with directory as $1.
func runScript(script, directory string) error {
	command := exec.Command("sh", "-euc", "exec >/dev/null; "+script, "sh", directory)
	command.Dir = "/"
	command.Env = []string{
		"PATH=/usr/bin:/bin", "LC_ALL=C", "PYTHONDONTWRITEBYTECODE=1", "HOME=" + filepath.Dir(directory),
	}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID}}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("script %q: %w: %s", script, err, output)
	}
	return nil
}
