package mountmodel

import (
	"cmp"
	"crypto/rand"
	"encoding/gob"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// workerLink is the test's end of a worker process.
type workerLink struct {
	encoder *gob.Encoder
	decoder *gob.Decoder
	output  *os.File
	pid     int
}

// runner executes programs in one directory, which each node sees at its own path.
type runner struct {
	directories [nodeCount]string
	workers     [processCount]workerLink
	// mounts is nil for a plain directory.
	mounts *mountSet
	// isInRound stays true after a round that has failed to end, whose workers are unusable.
	isInRound bool
}

func startRunner(t *testing.T, directories [nodeCount]string, mounts *mountSet) *runner {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("the test needs root to run processes as several users")
	}
	r := &runner{directories: directories, mounts: mounts}
	for process := range processCount {
		command := newRoleCommand(t, workerRole, strconv.Itoa(userIDs[process]))
		input, err := command.StdinPipe()
		requireNoError(t, err)
		output, childOutput, err := os.Pipe()
		requireNoError(t, err)
		command.Stdout, command.Stderr = childOutput, os.Stderr
		requireNoError(t, command.Start())
		requireNoError(t, childOutput.Close())
		r.workers[process] = workerLink{gob.NewEncoder(input), gob.NewDecoder(output), output, command.Process.Pid}
		t.Cleanup(func() {
			requireNoError(t, command.Process.Kill())
			requireNoError(t, output.Close())
			go command.Wait() //nolint:errcheck // A worker that hangs in a mount exits only after stopMount.
		})
	}
	return r
}

func (r *runner) receiveResults(t *testing.T, process int) []result {
	t.Helper()
	var answer response
	requireNoError(t, r.workers[process].output.SetReadDeadline(time.Now().Add(*answerTimeoutFlag)))
	if err := r.workers[process].decoder.Decode(&answer); err != nil {
		r.logStacks(t)
		t.Fatalf("process %d on node %d has not answered: %v", process, process%nodeCount+1, err)
	}
	if answer.Error != "" {
		t.Fatalf("process %d on node %d: %s", process, process%nodeCount+1, answer.Error)
	}
	return answer.Results
}

// logStacks shows where the workers and the mounts wait, and ends the mounts, which print their goroutines.
func (r *runner) logStacks(t *testing.T) {
	t.Helper()
	logKernelStacks := func(name string, pid int) {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stack", pid)) // The pattern is valid.
		for _, path := range paths {
			if stack, err := os.ReadFile(path); err == nil && !idleStackPattern.Match(stack) {
				t.Logf("%s:\n%s", name, stack)
			}
		}
	}
	for process, link := range r.workers {
		logKernelStacks(fmt.Sprintf("process %d on node %d", process, process%nodeCount+1), link.pid)
	}
	if r.mounts == nil {
		return
	}
	for node, mount := range r.mounts.processes {
		logKernelStacks(fmt.Sprintf("the mount of node %d", node+1), mount.command.Process.Pid)
		_ = mount.command.Process.Signal(syscall.SIGUSR1) // It fails for a mount that was killed.
	}
	time.Sleep(time.Second) // The mounts print their unanswered requests.
	for _, mount := range r.mounts.processes {
		_ = mount.command.Process.Signal(syscall.SIGQUIT) // It fails for a mount that was killed.
		select {
		case <-mount.exited:
		case <-time.After(200 * time.Millisecond):
		}
	}
}

var idleStackPattern = regexp.MustCompile("futex_wait|epoll_wait|pipe_read|fuse_dev_do_read|nanosleep")

func (r *runner) callWorker(t *testing.T, process int, message request) []result {
	t.Helper()
	requireNoError(t, r.workers[process].encoder.Encode(message))
	return r.receiveResults(t, process)
}

// runProgram returns the executed calls of p, sorted by their starts.
func (r *runner) runProgram(t *testing.T, p program) (history []call) {
	t.Helper()
	r.isInRound = true
	name := rand.Text()
	r.callWorker(t, 0, request{Create: filepath.Join(r.directories[0], name)})
	r.callWorker(t, 0, request{Create: filepath.Join(r.directories[0], name, "root")})
	for process := range processCount {
		outer := filepath.Join(r.directories[process%nodeCount], name)
		r.callWorker(t, process, request{Enter: filepath.Join(outer, "root"), PrivateDirectory: outer, BlockSize: p.blockSize})
	}
	var faultTime time.Duration
	for _, current := range []phase{setupPhase, bodyPhase, finalPhase} {
		calls := slices.DeleteFunc(slices.Clone(p.calls), func(c call) bool { return c.phase != current })
		if current == bodyPhase && p.isConcurrent {
			calls, faultTime = r.runConcurrently(t, calls, p.fault)
		} else {
			for index, c := range calls {
				calls[index].Result = r.callWorker(t, c.Process, request{Calls: []call{c}})[0]
			}
		}
		history = append(history, calls...)
	}
	for process := range processCount {
		r.callWorker(t, process, request{Leave: true})
	}
	if p.fault.kind != noFault {
		r.mounts.recoverFromFault(t, p.fault, faultTime, history)
	}
	if usesPassthrough(t) {
		exemptRefusedSplices(history)
	}
	r.callWorker(t, 0, request{Remove: filepath.Join(r.directories[0], name)})
	r.isInRound = false
	slices.SortStableFunc(history, func(a, b call) int { return cmp.Compare(a.Result.Start, b.Result.Start) })
	return history
}

func (r *runner) runConcurrently(t *testing.T, calls []call, f fault) (executed []call, faultTime time.Duration) {
	t.Helper()
	var batches [processCount][]call
	for _, c := range calls {
		batches[c.Process] = append(batches[c.Process], c)
	}
	startTime := getMonotonicTime() + 2*time.Millisecond
	for process, batch := range batches {
		requireNoError(t, r.workers[process].encoder.Encode(request{Calls: batch, StartTime: startTime,
			IsSignaled: f.kind == signalWorkers}))
	}
	if f.kind != noFault {
		sleepUntil(startTime + f.delay)
		faultTime = r.mounts.injectFault(t, f)
	}
	for process, batch := range batches {
		for index, callResult := range r.receiveResults(t, process) {
			batch[index].Result = callResult
		}
	}
	return slices.Concat(batches[:]...), faultTime
}

// violation is a history that no local file system could give.
type violation struct {
	program    program
	history    []call
	failedCall *call
}

// minimizeViolation removes calls for as long as a call of the same kind still fails, or until timeout.
func (r *runner) minimizeViolation(t *testing.T, smallest violation, timeout time.Duration) violation {
	t.Helper()
	deadline := time.Now().Add(timeout)
	tryProgram := func(p program, attemptCount int) {
		for attempt := 0; attempt < attemptCount && time.Now().Before(deadline); attempt++ {
			history := r.runProgram(t, p)
			if failedCall, _ := checkHistory(history, &p); failedCall != nil &&
				failedCall.getSignature() == smallest.failedCall.getSignature() {
				smallest = violation{p, history, failedCall}
				return
			}
		}
	}
	sequential := smallest.program
	sequential.isConcurrent, sequential.fault = false, fault{}
	tryProgram(sequential, 1)
	// A race needs more attempts, which a shorter program makes affordable.
	attemptCounts := []int{1, 1}
	if smallest.program.isConcurrent {
		attemptCounts = []int{3, 10, 30}
	}
	for _, attemptCount := range attemptCounts {
		for length := len(smallest.program.calls) / 2; length > 0; length /= 2 {
			for end := len(smallest.program.calls); end > 0; end -= length {
				p, start := smallest.program, max(end-length, 0)
				kept := slices.DeleteFunc(slices.Clone(p.calls[start:end]), func(c call) bool { return !c.isRequired })
				if len(kept) < end-start {
					p.calls = slices.Concat(p.calls[:start], kept, p.calls[end:])
					tryProgram(p, attemptCount)
				}
			}
		}
	}
	return smallest
}
