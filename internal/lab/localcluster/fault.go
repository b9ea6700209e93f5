package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
)

// KillNode kills the daemon of node number and waits for its exit. Its clients
// run until the node is fenced.
func (c *Cluster) KillNode(number int) error {
	return c.getNode(number).getProcess().terminate(syscall.SIGKILL)
}

// CrashNode kills the daemon of node number and its clients, as a power loss does.
func (c *Cluster) CrashNode(ctx context.Context, number int) error {
	if err := c.KillNode(number); err != nil {
		return err
	}
	return c.fenceNode(ctx, number, anyIncarnation)
}

// StopNode sends SIGINT to the daemon of node number, which leaves the cluster, and waits for its exit.
func (c *Cluster) StopNode(number int) error {
	return c.getNode(number).getProcess().terminate(syscall.SIGINT)
}

// TerminateNode sends SIGTERM to the daemon of node number, whose clients then wait for the next one, and waits for its exit.
func (c *Cluster) TerminateNode(number int) error {
	return c.getNode(number).getProcess().terminate(syscall.SIGTERM)
}

// PauseNode is PauseProcess for the daemon of node number. Its clients keep running.
func (c *Cluster) PauseNode(number int) error {
	if pid := c.GetPID(number); pid != 0 {
		return PauseProcess(pid)
	}
	return nil
}

// ResumeNode undoes PauseNode. It does nothing if the daemon was fenced meanwhile.
func (c *Cluster) ResumeNode(number int) error {
	return c.getNode(number).getProcess().sendSignal(syscall.SIGCONT)
}

// StartNode starts the stopped node number and does not wait until it serves.
func (c *Cluster) StartNode(number int) error { return c.getNode(number).start() }

// RestartNode starts the stopped node number and returns once it serves.
func (c *Cluster) RestartNode(ctx context.Context, number int) error {
	return c.startNodes(ctx, []*node{c.getNode(number)})
}

// RestartCluster kills every daemon, starts all nodes again and returns once they serve.
func (c *Cluster) RestartCluster(ctx context.Context) error {
	if err := c.forEachNode(func(n *node) error { return c.KillNode(n.number) }); err != nil {
		return err
	}
	return c.startNodes(ctx, c.localNodes)
}

// SaveDisk copies the data directory of node number for RestoreDisk. It pauses
// a running daemon during the copy and then resumes it.
func (c *Cluster) SaveDisk(ctx context.Context, number int) error {
	err := errors.Join(c.PauseNode(number), ctx.Err())
	if err == nil {
		err = replaceDirectory(c.getSavedDiskPath(number), c.GetDataDirectory(number))
	}
	return errors.Join(err, c.ResumeNode(number))
}

// RestoreDisk crashes node number and replaces its data directory with the copy
// from SaveDisk. The node stays stopped.
func (c *Cluster) RestoreDisk(ctx context.Context, number int) error {
	if _, err := os.Stat(c.getSavedDiskPath(number)); err != nil {
		return fmt.Errorf("node %d has no saved disk: %w", number, err)
	}
	if err := c.CrashNode(ctx, number); err != nil {
		return err
	}
	return replaceDirectory(c.GetDataDirectory(number), c.getSavedDiskPath(number))
}

// EraseDisk crashes node number and empties its data directory. The node stays stopped.
func (c *Cluster) EraseDisk(ctx context.Context, number int) error {
	if err := c.CrashNode(ctx, number); err != nil {
		return err
	}
	return createEmptyDirectory(c.GetDataDirectory(number))
}

func (l layout) getSavedDiskPath(number int) string { return l.getNodePath(number, "saved-data") }

func createEmptyDirectory(path string) error {
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	return os.Mkdir(path, 0o700)
}

func replaceDirectory(target, source string) error {
	if err := createEmptyDirectory(target); err != nil {
		return err
	}
	return os.CopyFS(target, os.DirFS(source))
}

// FenceFault is a misbehavior of the local fence agent.
type FenceFault string

// The fence faults.
const (
	FenceWorks FenceFault = ""
	FenceFails FenceFault = "fail" // exit with status 1 and kill nothing
	FenceHangs FenceFault = "hang" // wait until the fault is changed
)

// SetFenceFault sets what the local fence agent does when it runs against node number.
func (c *Cluster) SetFenceFault(number int, fault FenceFault) error {
	return replaceFile(c.getFenceFaultPath(c.getNode(number).number), []byte(fault))
}

// WaitForExit waits until the daemon of node number has exited.
func (c *Cluster) WaitForExit(ctx context.Context, number int) error {
	process := c.getNode(number).getProcess()
	if process == nil {
		return nil
	}
	select {
	case <-process.exited:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("node %d has not exited: %w", number, ctx.Err())
	}
}
