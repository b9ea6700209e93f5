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
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/lofthouse-pictures/loftlock/internal/lab/bench/load"
)

// LoadCommand is the hidden subcommand that runs load.Serve.
const LoadCommand = "bench-load"

// loadProcess is the handle of one load process.
type loadProcess struct {
	nodes   []int
	process *os.Process
	input   io.WriteCloser
	// replies receives a value for each phase that ends, and pendingCount is the number still to come.
	replies      chan struct{}
	pendingCount int
	// exitErr is valid once exited is closed.
	exited   chan struct{}
	exitErr  error
	isKilled atomic.Bool
}

func startLoadProcess(binary string, options load.Options) (*loadProcess, error) {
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
	p := &loadProcess{
		process: command.Process, input: input,
		replies: make(chan struct{}, load.MaxPhaseCount), exited: make(chan struct{}),
	}
	for _, assignment := range options.Nodes {
		p.nodes = append(p.nodes, assignment.Index+1)
	}
	go func() {
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			p.replies <- struct{}{}
		}
		if err := command.Wait(); err != nil {
			p.exitErr = fmt.Errorf("load process of nodes %v: %w: %s", p.nodes, err, strings.TrimSpace(log.String()))
		}
		close(p.exited)
	}()
	p.send(options)
	return p, nil
}

// send starts the phase that message describes, after those already sent.
func (p *loadProcess) send(message any) {
	p.pendingCount++
	_ = json.NewEncoder(p.input).Encode(message) // It fails only if the process has exited, which wait reports.
}

// wait waits until all phases that were sent have ended.
func (p *loadProcess) wait(ctx context.Context) error {
	for ; p.pendingCount > 0; p.pendingCount-- {
		select {
		case <-p.replies:
		case <-p.exited:
			return errors.Join(p.exitErr, ctx.Err())
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (p *loadProcess) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// sendSignal ignores a process that has exited.
func (p *loadProcess) sendSignal(signal syscall.Signal) error {
	if signal == syscall.SIGKILL {
		p.isKilled.Store(true)
	}
	if err := p.process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// maxLoadProcessCount is the largest cluster in which each node has a load process of its own by default.
const maxLoadProcessCount = 128

// getNodesPerProcess returns the largest number of nodes that one load process drives.
func (o *Options) getNodesPerProcess() int {
	const largeClusterCount = 16
	if o.NodesPerProcess == 0 && o.NodeCount > maxLoadProcessCount && !o.stopsSingleClients() {
		return largeClusterCount
	}
	return max(1, o.NodesPerProcess)
}

// groupNodes divides nodes among load processes. A fence kills a whole process, so its nodes must fail together.
func (r *runner) groupNodes(nodes []int) (groups [][]int) {
	firstLosses := make(map[int]int) // from 1
	for index, current := range slices.Backward(r.losses) {
		for _, node := range current.nodes {
			firstLosses[node] = index + 1
		}
	}
	parts := make([][]int, len(r.losses)+1)
	for _, node := range nodes {
		parts[firstLosses[node]] = append(parts[firstLosses[node]], node)
	}
	for _, part := range parts {
		groups = slices.AppendSeq(groups, slices.Chunk(part, r.getNodesPerProcess()))
	}
	return groups
}

// addLoadProcess starts a load process for nodes. One that isRejoining takes its held locks and joins the traffic.
func (r *runner) addLoadProcess(nodes []int, isRejoining bool) error {
	options := load.Options{Plan: r.Plan, Directory: r.Directory, ClockServer: r.ClockServer}
	for _, node := range nodes {
		options.Nodes = append(options.Nodes, load.Assignment{Index: node - 1, SocketPath: r.cluster.GetSocketPath(node)})
	}
	if r.Schedule != nil {
		options.Schedule = new(*r.Schedule)
		options.Schedule.IsRejoining = isRejoining
	}
	process, err := startLoadProcess(r.loadBinary, options)
	if err != nil {
		return err
	}
	if isRejoining && r.Schedule == nil {
		process.send(load.Command{Phase: load.Preload})
		process.send(load.Command{Phase: load.Traffic, Start: r.timeline.TrafficStart})
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.processes = append(r.processes, process)
	for _, node := range nodes {
		r.latestProcesses[node] = process
	}
	return nil
}

// getLoadProcess returns the latest load process of node.
func (r *runner) getLoadProcess(node int) *loadProcess {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.latestProcesses[node]
}
