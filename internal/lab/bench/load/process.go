package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	loftlock "github.com/lofthouse-pictures/loftlock"
)

const (
	// garbageBytes may accumulate, beyond the size of the live heap, before a collection.
	garbageBytes = 64 << 20
	// minHeapBytes is the live heap that the runtime assumes for a smaller one.
	minHeapBytes = 4 << 20
	// MaxPhaseCount is more than the phases of a run.
	MaxPhaseCount = 16
)

// process drives the nodes of Options.Nodes, each independently of the others.
// A program runs at most one, because it tunes the Go runtime.
type process struct {
	nodes          []*nodeLoad
	preloadedCount atomic.Int64
	// preloadMutex makes the nodes take their held locks in turn if one machine has the whole cluster. A thousand
	// closed loops at once would leave each daemon, and so the coordinator, a thousandth of the machine.
	preloadMutex sync.Mutex
}

// startProcess connects to the daemons. The caller must call runNodes.
func startProcess(ctx context.Context, options Options) (*process, error) {
	// With a second processor, each wake-up would also wake a thread that looks for work.
	runtime.GOMAXPROCS(1)
	nodeNumbers, err := listNodeNumbers(ctx, options)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return nil, err
	}
	p, errs := &process{nodes: make([]*nodeLoad, len(options.Nodes))}, make([]error, len(options.Nodes))
	var group sync.WaitGroup
	for position, assignment := range options.Nodes {
		group.Go(func() { p.nodes[position], errs[position] = startNodeLoad(ctx, options, assignment, nodeNumbers) })
	}
	group.Wait()
	if err := errors.Join(errs...); err != nil {
		p.nodes = slices.DeleteFunc(p.nodes, func(n *nodeLoad) bool { return n == nil })
		return nil, errors.Join(err, p.runNodes(func(*nodeLoad) error { return nil }))
	}
	return p, nil
}

// listNodeNumbers returns the node number of each index of the workload.
func listNodeNumbers(ctx context.Context, options Options) (numbers []uint32, err error) {
	if len(options.Nodes) == 0 {
		return nil, errors.New("the load process has no node")
	}
	if options.Nodes[0].Index >= 0 { // With an index the nodes are numbered from 1.
		for index := range options.NodeCount {
			numbers = append(numbers, uint32(index+1))
		}
		return numbers, nil
	}
	client, err := loftlock.Dial(ctx, options.Nodes[0].SocketPath)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	status, err := client.GetStatus(ctx)
	for _, node := range status.Nodes {
		numbers = append(numbers, node.Node)
	}
	if err == nil && len(numbers) != options.NodeCount {
		err = fmt.Errorf("the cluster has %d members, and the workload is for %d nodes", len(numbers), options.NodeCount)
	}
	return numbers, err
}

// runNodes calls run for all nodes concurrently, and closes each when its call returns.
func (p *process) runNodes(run func(*nodeLoad) error) error {
	errs := make([]error, len(p.nodes))
	var group sync.WaitGroup
	for position, n := range p.nodes {
		n.process = p
		group.Go(func() { errs[position] = errors.Join(run(n), n.close()) })
	}
	group.Wait()
	return errors.Join(errs...)
}

// preloadNode takes the held locks of n. It collects garbage after the last node's preload, and rarely afterwards,
// because marking a million held locks would count as lock latency.
func (p *process) preloadNode(n *nodeLoad) error {
	if n.options.Schedule == nil {
		p.preloadMutex.Lock()
		defer p.preloadMutex.Unlock()
	}
	if err := n.preloadLocks(n.ctx); err != nil || p.preloadedCount.Add(1) < int64(len(p.nodes)) {
		return err
	}
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	debug.SetGCPercent(100 + int(100*garbageBytes/max(statistics.HeapAlloc, minHeapBytes)))
	return nil
}

// Serve runs a load process for the parent that started the daemons. It reads Options from input as JSON. Without a
// schedule it then reads Command values, and writes a line to output once connected and when its remaining nodes have
// ended a phase. A node's failure ends only that node's load, unless it precedes the traffic. The end of input ends all.
func Serve(ctx context.Context, input io.Reader, output io.Writer) error {
	decoder := json.NewDecoder(input)
	var options Options
	if err := errors.Join(decoder.Decode(&options), options.Normalize()); err != nil {
		return fmt.Errorf("read the options: %w", err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if options.Schedule != nil {
		go func() {
			_, _ = io.Copy(io.Discard, input)
			cancel(errors.New("the parent has exited"))
		}()
		return RunSchedule(ctx, options, func(string, ...any) {})
	}
	p, err := startProcess(ctx, options)
	if err != nil {
		return err
	}
	queues := make(map[*nodeLoad]*commandQueue)
	for _, n := range p.nodes {
		queues[n] = &commandQueue{commands: make(chan Command, MaxPhaseCount), results: make(chan struct{}, MaxPhaseCount)}
	}
	go dispatchCommands(decoder, queues, output)
	return p.runNodes(func(n *nodeLoad) error {
		hasStartedTraffic, err := queues[n].runCommands(n)
		if err != nil && !hasStartedTraffic {
			cancel(err)
		}
		return err
	})
}

// commandQueue passes the phases to one node. results receives a value for each that ends, and is closed after the last.
type commandQueue struct {
	commands chan Command
	results  chan struct{}
}

func (q *commandQueue) runCommands(n *nodeLoad) (hasStartedTraffic bool, err error) {
	defer close(q.results)
	for {
		select {
		case <-n.ctx.Done():
			return hasStartedTraffic, context.Cause(n.ctx)
		case command, isOpen := <-q.commands:
			if !isOpen {
				return hasStartedTraffic, nil
			}
			hasStartedTraffic = hasStartedTraffic || command.Phase == Traffic
			if err := n.runPhase(command); err != nil {
				return hasStartedTraffic, err
			}
			q.results <- struct{}{}
		}
	}
}

// dispatchCommands passes each command from decoder to all queues, until the input or the last node ends.
func dispatchCommands(decoder *json.Decoder, queues map[*nodeLoad]*commandQueue, output io.Writer) {
	for hasTraffic := false; ; {
		var command Command
		if _, err := fmt.Fprintln(output, "done"); err != nil || decoder.Decode(&command) != nil {
			break
		}
		hasTraffic = hasTraffic || command.Phase == Traffic
		for _, queue := range queues {
			queue.commands <- command
		}
		finishedCount := 0
		for _, queue := range queues {
			if _, isOpen := <-queue.results; isOpen {
				finishedCount++
			}
		}
		if finishedCount == 0 || finishedCount < len(queues) && !hasTraffic {
			break
		}
	}
	for _, queue := range queues {
		close(queue.commands)
	}
}
