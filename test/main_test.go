package test

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
)

const (
	// holderVariable makes the test binary act as a client process.
	holderVariable = "LOFTLOCK_TEST_HOLDER"
	// longTestsVariable enables the tests that take a minute or more.
	longTestsVariable = "LOFTLOCK_LONG_TESTS"

	// The tests mostly wait for timeouts, so several can share a core.
	minParallelTestCount = 4
	maxParallelTestCount = 16
)

func TestMain(m *testing.M) {
	clustertest.EnterMountNamespace()
	if name := os.Getenv(holderVariable); name != "" {
		if err := runHolder(name); err != nil {
			fmt.Println("error:", err)
		}
		return
	}
	if depth, err := strconv.Atoi(os.Getenv(scannerVariable)); err == nil {
		if err := runScanner(depth); err != nil {
			fmt.Fprintln(os.Stderr, "scanner:", err)
		}
		return
	}
	parallelCount := min(max(runtime.GOMAXPROCS(0), minParallelTestCount), maxParallelTestCount)
	if err := flag.Set("test.parallel", strconv.Itoa(parallelCount)); err != nil { // The command line overrides it.
		panic(err)
	}
	m.Run()
}

// runHolder locks name in EX, prints the sequence number, and then answers each
// line of input with the lock's validity. The lines "unlock" and "lock" first do that.
func runHolder(name string) error {
	client, err := loftlock.Dial(context.Background(), "")
	if err != nil {
		return err
	}
	lock, err := client.Lock(context.Background(), newResource(name), loftlock.EX)
	if err != nil {
		return err
	}
	fmt.Println(lock.Sequence())
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		switch input.Text() {
		case "unlock":
			err = lock.Unlock(context.Background())
		case "lock":
			lock, err = client.Lock(context.Background(), newResource(name), loftlock.EX)
		}
		if err != nil {
			return err
		}
		fmt.Println(lock.Valid())
	}
	return client.Close()
}

// holderProcess is a client in its own process, which a fence kills.
type holderProcess struct {
	t       *testing.T
	command *exec.Cmd
	input   io.Writer
	output  *bufio.Reader
}

// startHolder starts a process that asks node for an EX lock on target.
func (c *testCluster) startHolder(node int, target loftlock.Resource) *holderProcess {
	c.t.Helper()
	command := exec.CommandContext(clustertest.NewContext(c.t), os.Args[0])
	command.Env = append(os.Environ(), holderVariable+"="+target.Name, loftlock.SocketVariable+"="+c.GetSocketPath(node))
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	requireNoError(c.t, err)
	output, err := command.StdoutPipe()
	requireNoError(c.t, err)
	requireNoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() }) // The end of the context has killed it.
	return &holderProcess{c.t, command, input, bufio.NewReader(output)}
}

// readLine returns the next line of output, or "" once the process has exited.
func (h *holderProcess) readLine() string {
	line, _ := h.output.ReadString('\n')
	return strings.TrimSpace(line)
}

// waitForGrant returns the sequence number of the process's lock.
func (h *holderProcess) waitForGrant() uint64 {
	h.t.Helper()
	sequence, err := strconv.ParseUint(h.readLine(), 10, 64)
	requireNoError(h.t, err)
	return sequence
}

// isLockValid returns false also if the process has exited.
func (h *holderProcess) isLockValid() bool {
	_, err := io.WriteString(h.input, "\n")
	return err == nil && h.readLine() == "true"
}

// runOperation makes the process "lock" or "unlock" its resource.
func (h *holderProcess) runOperation(operation string) {
	h.t.Helper()
	_, err := fmt.Fprintln(h.input, operation)
	requireNoError(h.t, err)
	if answer := h.readLine(); answer != "true" && answer != "false" {
		h.t.Fatalf("%s ended with %q", operation, answer)
	}
}

func (h *holderProcess) sendSignal(signal syscall.Signal) {
	h.t.Helper()
	requireNoError(h.t, h.command.Process.Signal(signal))
}

func (h *holderProcess) pause() {
	h.t.Helper()
	requireNoError(h.t, localcluster.PauseProcess(h.command.Process.Pid))
}

func (h *holderProcess) isRunning() bool { return isProcessRunning(h.command.Process.Pid) }

// logStateOnFailure tells a failed test whether the process still exists, and else how it ended.
// Defer it: the end of the test's context kills the process before any cleanup runs.
func (h *holderProcess) logStateOnFailure() {
	if !h.t.Failed() {
		return
	}
	pid := h.command.Process.Pid // No other process can have it before Wait.
	if stat, err := procfs.ReadStat(pid); err == nil && h.isRunning() {
		_, _ = fmt.Fprintf(h.t.Output(), "holder process %d exists, in state %c\n", pid, stat.State)
		return
	}
	output, _ := io.ReadAll(h.output)
	_ = h.command.Wait() // ProcessState has the cause.
	_, _ = fmt.Fprintf(h.t.Output(), "holder process %d has ended (%v), with unread output %q\n", pid, h.command.ProcessState, output)
}
