package bench

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
)

// LoadCommand is the hidden subcommand that runs load.Serve.
const LoadCommand = "bench-load"

// worker is the handle of one load process.
type worker struct {
	node    int
	process *os.Process
	input   io.WriteCloser
	// replies receives a value for each phase that ends, and pendingCount is the number still to come.
	replies      chan struct{}
	pendingCount int
	// exitErr is valid once exited is closed.
	exited  chan struct{}
	exitErr error
}

// maxPendingReplies is more than the phases of a run.
const maxPendingReplies = 16

func startWorker(binary string, options load.Options) (*worker, error) {
	command := exec.Command(binary, LoadCommand)
	var log strings.Builder
	// Its own process group keeps a terminal's signals from it.
	command.Stderr, command.SysProcAttr = &log, &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	w := &worker{
		node: options.Index + 1, process: command.Process, input: input,
		replies: make(chan struct{}, maxPendingReplies), exited: make(chan struct{}),
	}
	go func() {
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			w.replies <- struct{}{}
		}
		if err := command.Wait(); err != nil {
			w.exitErr = fmt.Errorf("load process of node %d: %w: %s", w.node, err, strings.TrimSpace(log.String()))
		}
		close(w.exited)
	}()
	w.send(options)
	return w, nil
}

// send starts the phase that message describes, after those already sent.
func (w *worker) send(message any) {
	w.pendingCount++
	_ = json.NewEncoder(w.input).Encode(message) // It fails only if the process has exited, which wait reports.
}

// wait waits until all phases that were sent have ended.
func (w *worker) wait(ctx context.Context) error {
	for ; w.pendingCount > 0; w.pendingCount-- {
		select {
		case <-w.replies:
		case <-w.exited:
			return errors.Join(w.exitErr, ctx.Err())
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (w *worker) isRunning() bool {
	select {
	case <-w.exited:
		return false
	default:
		return true
	}
}

// sendSignal ignores a process that has exited.
func (w *worker) sendSignal(signal syscall.Signal) error {
	if err := w.process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}
