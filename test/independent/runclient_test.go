package independent

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"time"
)

// runErrors maps the documented exit codes of `loftlock run`, other than 0 and 1, to errors.
var runErrors = map[int]string{65: errorUnavailable, 66: errorClosed, 75: errorMemory, 76: errorClosed}

func (w *worker) startRunLoops() {
	w.startResident(func(onAnswered func()) {
		w.runCommand(event{Resource: formatResidentResource("run", w.Node), Mode: "EX"}, 0, func() {
			onAnswered()
			<-w.stopped.Done()
		})
	})
	w.startLoop(time.Second, func(random *rand.Rand) {
		isTry, timeout := drawWait(random)
		call := event{Resource: drawElement(random, commonResources), Mode: drawMode(random), Try: isTry}
		w.runCommand(call, 10*timeout, func() { sleepRandomly(random, 60*time.Millisecond) })
	})
}

// runCommand holds a lock through `loftlock run` until hold returns. The process that
// writes is a grandchild of `run`, in a session of its own.
func (w *worker) runCommand(call event, timeout time.Duration, hold func()) {
	arguments := []string{"run", "--mode", call.Mode}
	if call.Try {
		arguments = append(arguments, "-n")
	}
	if timeout != 0 {
		call.Deadline = readClock() + int64(timeout)
		arguments = append(arguments, "-w", fmt.Sprintf("%dns", timeout))
	}
	call = w.recordCall(call)
	arguments = append(arguments, call.Resource, "--", "setsid", "--fork", "--wait", testExecutable, "role=command", w.Directory, w.Name, call.ID, call.Resource)
	command := exec.Command(w.Binary, arguments...)
	command.Stderr = os.Stderr
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if inputError != nil || outputError != nil || command.Start() != nil {
		panic(fmt.Sprintf("cannot start %v", command))
	}
	_, readError := bufio.NewReader(output).ReadString('\n')
	if readError == nil {
		hold()
	}
	input.Close()
	_ = command.Wait() // The exit code is read below.
	exitCode := command.ProcessState.ExitCode()
	failure := event{Type: eventFail, ID: call.ID, Error: runErrors[exitCode]}
	switch {
	case exitCode == 0 && readError == nil:
		w.recordEvent(event{Type: eventReleased, ID: call.ID})
		return
	case exitCode == 1 && call.Try:
		// -n also fails while the node is suspended, so this is not proof of a conflict.
		failure.Error = errorUnavailable
	case exitCode == 1 && timeout != 0:
		failure.Error = errorCanceled
	case failure.Error == "":
		failure.Error = command.ProcessState.String()
	}
	w.recordEvent(failure)
}

// runCommandRole writes until its input ends. It claims every write as valid: `run` must stop it in time.
// Its arguments are the record's directory, the client, the request and the resource.
func runCommandRole(arguments []string) error {
	records, id, resource := recorder{arguments[0], arguments[1]}, arguments[2], arguments[3]
	sequence, err := strconv.ParseUint(os.Getenv("LOFTLOCK_SEQUENCE"), 10, 64)
	if err != nil {
		return err
	}
	records.recordEvent(event{Type: eventGrant, ID: id, Sequence: sequence})
	fmt.Println("granted")
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, os.Stdin)
	}()
	for {
		records.recordUse(id, resource, func() bool { return true })
		select {
		case <-ctx.Done():
			records.recordEvent(event{Type: eventRelease, ID: id})
			return nil
		case <-time.After(20 * time.Millisecond):
		}
	}
}
