package localcluster

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// anyIncarnation selects every process of a node.
const anyIncarnation = 0

// fenceTimeout bounds the wait for a node's processes to stop and exit.
const fenceTimeout = 20 * time.Second

// ErrNodeOff is the answer of the agent's status action for a node without
// processes. The ClusterLabs protocol reports it as exit status 2.
var ErrNodeOff = errors.New("the node is off")

// RunFenceAgent performs one request in the ClusterLabs protocol, read from
// input, against the cluster in directory.
//
// The keys are action (off, reboot, status or monitor), node, port or nodename
// (K or node-K), and incarnation, which defaults to LOFTLOCK_INCARNATION and
// then to the node's latest one.
func RunFenceAgent(ctx context.Context, directory string, input io.Reader) error {
	parameters, err := readAgentParameters(input)
	if err != nil {
		return err
	}
	l := layout(directory)
	saved, err := l.readManifest()
	action := strings.ToLower(cmp.Or(parameters["action"], "reboot"))
	if err != nil || action == "monitor" {
		return err
	}
	name := cmp.Or(parameters["port"], parameters["node"], parameters["nodename"])
	number, err := strconv.Atoi(strings.TrimPrefix(name, "node-"))
	if err != nil {
		return fmt.Errorf("node %q is invalid: expected K or node-K", name)
	}
	if err := checkNodeNumber(number, saved.NodeCount); err != nil {
		return err
	}
	incarnation, err := strconv.ParseUint(cmp.Or(parameters["incarnation"], os.Getenv("LOFTLOCK_INCARNATION"), "0"), 10,
		64)
	if err != nil {
		return fmt.Errorf("incarnation: %w", err)
	}
	switch action {
	case "status":
		return l.checkNodeOn(number)
	case "off", "reboot": // A reboot succeeds once the node is off.
		if err := l.applyFenceFault(ctx, number); err != nil {
			return err
		}
		if err := l.applyFenceTiming(ctx, number); err != nil {
			return err
		}
		if err := l.fenceNode(ctx, number, incarnation); err != nil {
			return fmt.Errorf("fence node %d: %w", number, err)
		}
		// A full disk must not fail the fence, and the time serves only measurements.
		_ = replaceFile(l.getFenceTimePath(number), []byte(boottime.Now().String()))
		return nil
	}
	return fmt.Errorf("action %q is unknown: expected off, reboot, status or monitor", action)
}

// GetFenceTime returns the boot clock time at which the local fence agent last
// confirmed a fence of node number. ok is false if it has not in this run of the cluster.
func (c *Cluster) GetFenceTime(number int) (fenceTime time.Duration, ok bool) {
	return readBootTime(c.getFenceTimePath(number))
}

func readAgentParameters(input io.Reader) (map[string]string, error) {
	parameters := make(map[string]string)
	scanner := bufio.NewScanner(input)
	for scanner.Scan() {
		// The key of a comment starts with '#', so it is ignored like any unknown key.
		if key, value, ok := strings.Cut(scanner.Text(), "="); ok {
			parameters[strings.ToLower(strings.TrimSpace(key))] = strings.TrimSpace(value)
		}
	}
	return parameters, scanner.Err()
}

func (l layout) checkNodeOn(number int) error {
	snapshot, err := registry.Read(l.GetDataDirectory(number))
	if err != nil {
		return err
	}
	if snapshot.Incarnation != 0 && snapshot.Daemon.IsRunning() ||
		len(snapshot.Clients)+len(snapshot.InheritedClients) > 0 {
		return nil
	}
	return ErrNodeOff
}

// applyFenceFault acts on the fault that Cluster.SetFenceFault has set.
func (l layout) applyFenceFault(ctx context.Context, number int) error {
	for parentPID := os.Getppid(); os.Getppid() == parentPID; {
		content, err := os.ReadFile(l.getFenceFaultPath(number))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		switch fault := FenceFault(strings.TrimSpace(string(content))); fault {
		case FenceWorks:
			return nil
		case FenceHangs:
			if err := sleep(ctx, pollInterval); err != nil {
				return err
			}
		default:
			return fmt.Errorf("%s injects the fault %q", l.getFenceFaultPath(number), fault)
		}
	}
	return errors.New("the agent's parent has exited")
}

// fenceNode kills the daemon and the clients of one incarnation of node number,
// with their descendants, and returns once they are gone. It also kills the
// clients that outlived earlier incarnations.
func (l layout) fenceNode(ctx context.Context, number int, incarnation uint64) (err error) {
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	isProtected, err := l.listProtectedProcesses(number)
	if err != nil {
		return err
	}
	victims := registry.NewProcessSet(isProtected)
	// Whatever was frozen is killed, even if the fence fails.
	defer func() { err = errors.Join(err, victims.KillAll(ctx)) }()

	snapshot, err := registry.Read(l.GetDataDirectory(number))
	if err != nil {
		return err
	}
	if incarnation == anyIncarnation {
		incarnation = snapshot.Incarnation
	}
	if snapshot.Incarnation == incarnation && incarnation != 0 {
		if err := errors.Join(victims.AddProcess(snapshot.Daemon), victims.WaitUntilFrozen(ctx)); err != nil {
			return err
		}
		// The list of clients is complete only now that the daemon cannot extend it.
		if snapshot, err = registry.Read(l.GetDataDirectory(number)); err != nil {
			return err
		}
	}
	clients := snapshot.InheritedClients
	if snapshot.Incarnation == incarnation {
		clients = append(clients, snapshot.Clients...)
	}
	for _, client := range clients {
		err = errors.Join(err, victims.AddProcess(client))
	}
	return errors.Join(err, victims.AddDescendants(ctx))
}

// listProtectedProcesses returns the processes that a fence of node number must
// neither kill nor search for descendants: the caller, the supervisor with its
// ancestors, and the other nodes' daemons.
func (l layout) listProtectedProcesses(number int) (map[int]bool, error) {
	saved, err := l.readManifest()
	if err != nil {
		return nil, err
	}
	isProtected := map[int]bool{os.Getpid(): true}
	if !saved.Supervisor.IsRunning() {
		return isProtected, nil // Its daemons are gone too, and their pid files are stale.
	}
	for pid := int(saved.Supervisor.PID); pid > 0; pid = registry.GetParentPID(pid) {
		isProtected[pid] = true
	}
	for other := 1; other <= saved.NodeCount; other++ {
		content, _ := os.ReadFile(l.getPIDPath(other)) // A stopped node has no file.
		if pid, err := strconv.Atoi(strings.TrimSpace(string(content))); err == nil && other != number {
			isProtected[pid] = true
		}
	}
	return isProtected, nil
}
