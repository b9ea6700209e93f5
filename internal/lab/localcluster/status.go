package localcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

const (
	pollInterval    = 20 * time.Millisecond
	maxPollInterval = 250 * time.Millisecond
	// probeTimeout bounds one readiness query.
	probeTimeout = 2 * time.Second
)

// GetNodeStatus returns what node number says about itself.
func (c *Cluster) GetNodeStatus(ctx context.Context, number int) (loftlock.NodeStatus, error) {
	client, err := loftlock.Dial(ctx, c.GetSocketPath(number))
	if err != nil {
		return loftlock.NodeStatus{}, err
	}
	defer client.Close()
	return client.GetNodeStatus(ctx)
}

// GetClusterStatus returns the status of all members, as node number collects it.
func (c *Cluster) GetClusterStatus(ctx context.Context, number int) (loftlock.ClusterStatus, error) {
	client, err := loftlock.Dial(ctx, c.GetSocketPath(number))
	if err != nil {
		return loftlock.ClusterStatus{}, err
	}
	defer client.Close()
	return client.GetStatus(ctx)
}

// WaitUntilServing waits until node number is an active member. It fails if the daemon exits.
func (c *Cluster) WaitUntilServing(ctx context.Context, number int) error {
	node := c.getNode(number)
	process := node.getProcess()
	if process == nil {
		return fmt.Errorf("node %d was never started", number)
	}
	var lastErr error
	for delay := pollInterval; process.isRunning(); delay = min(delay+delay/4, maxPollInterval) {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		status, err := c.GetNodeStatus(probeContext, number)
		cancel()
		switch {
		case err == nil && status.State == loftlock.NodeActive:
			if c.options.OnServing != nil {
				c.options.OnServing(number, boottime.Now()-process.startTime)
			}
			return nil
		case err == nil:
			lastErr = fmt.Errorf("state %s: %s", status.State, status.Error)
		case ctx.Err() == nil:
			lastErr = err
		}
		if err := sleep(ctx, delay); err != nil {
			return fmt.Errorf("node %d does not serve, see %s: %w",
				number, c.GetLogPath(number), errors.Join(err, lastErr))
		}
	}
	return node.describeExit(process)
}
