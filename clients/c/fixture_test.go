package c

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lab/testprocess"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

var sanitizers = flag.String("sanitize", "", "compile the library and the programs with -fsanitize=`LIST`")

// prefix is the directory in which the library and the programs are installed.
var prefix string

func TestMain(m *testing.M) {
	clustertest.EnterMountNamespace()
	var err error
	if prefix, err = os.MkdirTemp("", "libloftlock"); err != nil {
		panic(err)
	}
	// The helper inherits neither GORACE nor a standard error.
	script := fmt.Sprintf("#!/bin/sh\nGORACE='log_path=%s/race atexit_sleep_ms=0' exec \"$LOFTLOCK_RACE_PROGRAM\" \"$@\"\n", prefix)
	if err := os.WriteFile(prefix+"/race-helper", []byte(script), 0o755); err != nil {
		panic(err)
	}
	exitCode := m.Run()
	reportPaths, _ := filepath.Glob(prefix + "/race.*")
	for _, path := range reportPaths {
		report, _ := os.ReadFile(path)
		fmt.Printf("a helper has reported:\n%s", report)
		exitCode = 1
	}
	_ = os.RemoveAll(prefix)
	os.Exit(exitCode)
}

func requireSuccess(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func requirePrograms(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			t.Skip(err)
		}
	}
}

func runCommand(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%.300v: %w\n%s", command, err, output)
	}
	return nil
}

func listCompilerFlags() []string {
	flags := []string{"-O2", "-g", "-Wall", "-Wextra", "-Werror"}
	if *sanitizers != "" {
		flags = append(flags, "-fsanitize="+*sanitizers, "-fno-sanitize-recover=all")
	}
	return flags
}

var installLibrary = sync.OnceValue(func() error {
	// "go test" invalidates a cached result only for files that the test process has opened.
	err := fs.WalkDir(os.DirFS("."), ".", func(path string, _ fs.DirEntry, err error) error {
		_, statErr := os.Stat(path)
		return cmp.Or(err, statErr)
	})
	return cmp.Or(err, runCommand(exec.Command("make", "install", "PREFIX="+prefix, "BUILD_DIRECTORY="+prefix+"/build",
		"CFLAGS="+strings.Join(listCompilerFlags(), " "))))
})

// compilations has a function for each source file that compiles it once.
var compilations sync.Map

// compileProgram returns the executable of a C or C++ file.
func compileProgram(t testing.TB, source string) string {
	t.Helper()
	compiler := []string{"cc", "-std=gnu11", "-D_GNU_SOURCE"}
	if strings.HasSuffix(source, ".cpp") {
		compiler = []string{"c++", "-std=c++17", "-pedantic"}
	}
	requirePrograms(t, "make", "cc", compiler[0])
	requireSuccess(t, installLibrary())
	program := filepath.Join(prefix, filepath.Base(source)+".out")
	entry, _ := compilations.LoadOrStore(program, sync.OnceValue(func() error {
		arguments := append(append(compiler[1:], listCompilerFlags()...), "-pthread", "-o", program, source,
			"-I"+prefix+"/include", "-L"+prefix+"/lib", "-Wl,-rpath,"+prefix+"/lib", "-lloftlock")
		return runCommand(exec.Command(compiler[0], arguments...))
	}))
	compile, _ := entry.(func() error)
	requireSuccess(t, compile())
	return program
}

// The C programs use hostNode, which is no voter, and the observer another node.
const hostNode = 4

func startCluster(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	requirePrograms(t, "make", "cc")
	options.NodeCount = hostNode
	return clustertest.Start(t, options)
}

type fixture struct {
	testing.TB
	ctx       context.Context
	cluster   *localcluster.Cluster
	observer  *loftlock.Client
	directory string
}

func newFixture(t testing.TB, cluster *localcluster.Cluster) *fixture {
	return &fixture{TB: t, ctx: clustertest.NewContext(t), cluster: cluster, observer: clustertest.Dial(t, cluster, 1), directory: t.TempDir()}
}

func (f *fixture) newCommand(program string, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(f.ctx), 2*clustertest.Timeout) // A driver exits during the cleanup.
	f.Cleanup(cancel)
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir = f.directory
	command.Env = append(os.Environ(), "LOFTLOCK_SOCKET="+f.cluster.GetSocketPath(hostNode), "LOFTLOCK_PROGRAM="+f.cluster.GetBinary(),
		"TSAN_OPTIONS=halt_on_error=1 atexit_sleep_ms=0")
	if clustertest.IsRaceEnabled() {
		command.Env = append(command.Env, "LOFTLOCK_PROGRAM="+prefix+"/race-helper", "LOFTLOCK_RACE_PROGRAM="+f.cluster.GetBinary())
	}
	return command
}

// getPath returns an absolute path, which also serves as an opaque name that no other test has.
func (f *fixture) getPath(leaf string) string { return filepath.Join(f.directory, leaf) }

func (f *fixture) lockPath(leaf string, mode loftlock.Mode, options ...loftlock.Option) (*pathlock.Lock, error) {
	return pathlock.Acquire(f.ctx, f.observer, loftlock.File{Path: f.getPath(leaf)}, loftlock.Write, mode, options...)
}

func (f *fixture) holdPath(leaf string, mode loftlock.Mode) *pathlock.Lock {
	f.Helper()
	lock, err := f.lockPath(leaf, mode)
	requireSuccess(f, err)
	return lock
}

func (f *fixture) expectConflict(leaf string, mode loftlock.Mode, expected bool) {
	f.Helper()
	lock, err := f.lockPath(leaf, mode, loftlock.NoWait())
	if err == nil {
		err = lock.Unlock(f.ctx)
	}
	if errors.Is(err, loftlock.ErrWouldBlock) != expected || !expected && err != nil {
		f.Fatalf("try-lock of %q in %v: error %v, expected a conflict: %v", leaf, mode, err, expected)
	}
}

func (f *fixture) getLocks(leaf string) loftlock.LockDump {
	f.Helper()
	dump, err := f.observer.GetLocks(f.ctx, loftlock.Resource{Name: f.getPath(leaf)})
	requireSuccess(f, err)
	return dump
}

func (f *fixture) waitForWaiter(leaf string) {
	f.Helper()
	clustertest.WaitUntil(f, "a request waits for "+leaf, func() bool { return len(f.getLocks(leaf).Waiting) > 0 })
}

// The values of loftlock_status.
const (
	statusOK = iota
	statusWouldBlock
	statusTimeout
	_
	statusDeadlock
	statusSuspended
	statusLost
	statusPathChanged
)

// Some values of loftlock_mode.
const modeCW, modePR, modeEX = 3, 4, 6

// The values of loftlock_event_type.
const (
	eventNone = iota
	eventBlocking
	eventSuspended
	eventResumed
	eventLost
)

// driver is a process of tests/driver.c.
type driver struct {
	testing.TB
	pid    int
	input  io.WriteCloser
	lines  chan string
	exited <-chan struct{}
	// isKilled says that the process need not exit with status 0.
	isKilled bool
}

// startDriver returns a connected driver.
func (f *fixture) startDriver() *driver {
	f.Helper()
	d := f.startDriverCommand(f.newCommand(compileProgram(f, "tests/driver.c")))
	d.expect(statusOK, "connect 0")
	return d
}

func (f *fixture) startDriverCommand(command *exec.Cmd) *driver {
	f.Helper()
	inputReader, input, inputErr := os.Pipe()
	output, outputWriter, outputErr := os.Pipe()
	requireSuccess(f, inputErr, outputErr)
	command.Stdin, command.Stdout, command.Stderr = inputReader, outputWriter, os.Stderr
	d := &driver{TB: f.TB, input: input, lines: make(chan string, 1), exited: testprocess.Start(f, command)}
	d.pid = command.Process.Pid
	requireSuccess(f, inputReader.Close(), outputWriter.Close())
	go func() {
		defer close(d.lines)
		defer output.Close()
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			d.lines <- scanner.Text()
		}
	}()
	f.Cleanup(func() {
		if _ = input.Close(); !d.isKilled && !f.Failed() {
			if d.waitForExit(); !command.ProcessState.Success() {
				f.Errorf("the driver has ended with %v", command.ProcessState)
			}
		}
	})
	return d
}

func (d *driver) waitForExit() {
	d.Helper()
	select {
	case <-d.exited:
	case <-time.After(clustertest.Timeout):
		d.Fatal("timeout while waiting for the driver's exit")
	}
}

func (d *driver) send(format string, arguments ...any) {
	d.Helper()
	_, err := fmt.Fprintf(d.input, format+"\n", arguments...)
	requireSuccess(d, err)
}

func (d *driver) receive() (status int, number uint64, line string) {
	d.Helper()
	line = <-d.lines // The command's context ends the process.
	if _, err := fmt.Sscan(line, &status, &number); err != nil {
		d.Fatalf("the driver has printed %q: %v", line, err)
	}
	return status, number, line
}

func (d *driver) expectOutcome(expected int) uint64 {
	d.Helper()
	status, number, line := d.receive()
	if status != expected {
		d.Fatalf("the outcome is %q, expected status %d", line, expected)
	}
	return number
}

func (d *driver) expect(expected int, format string, arguments ...any) uint64 {
	d.Helper()
	d.send(format, arguments...)
	return d.expectOutcome(expected)
}

// waitUntil repeats line until it has the expected status. A busy machine can suspend a node at any time.
func (d *driver) waitUntil(expected int, line string) (number uint64) {
	d.Helper()
	clustertest.WaitUntil(d, fmt.Sprintf("%q has status %d", line, expected), func() bool {
		d.send("%s", line)
		var status int
		status, number, _ = d.receive()
		return status == expected
	})
	return number
}

// findHelper returns the ID of the driver's helper process, or zero.
func (d *driver) findHelper() int {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if line, _ := os.ReadFile(path); bytes.Contains(line, fmt.Appendf(nil, "\x00library-helper\x001\x00%d\x00", d.pid)) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			return pid
		}
	}
	return 0
}

func (d *driver) signalHelper(signal unix.Signal) {
	d.Helper()
	pid := d.findHelper()
	if pid == 0 {
		d.Fatal("the driver has no helper")
	}
	requireSuccess(d, unix.Kill(pid, signal))
}

// stopHelper repeats SIGSTOP until it lasts, since an answer of the host that is under way continues the helper.
func (d *driver) stopHelper() {
	d.Helper()
	clustertest.WaitUntil(d, "the helper stays stopped", func() bool {
		d.signalHelper(unix.SIGSTOP)
		time.Sleep(50 * time.Millisecond)
		pid := d.findHelper()
		return isStopped(pid) && hasOnlyThreadsInState(d.pid, 'S') && isStopped(pid)
	})
}

func hasOnlyThreadsInState(pid int, state byte) bool {
	return !slices.ContainsFunc(procfs.ReadThreadStats(pid), func(thread procfs.Stat) bool { return thread.State != state })
}

func isStopped(pid int) bool { return hasOnlyThreadsInState(pid, 'T') }

func (d *driver) kill() {
	d.Helper()
	d.isKilled = true
	requireSuccess(d, unix.Kill(d.pid, unix.SIGKILL))
	d.waitForExit()
}
