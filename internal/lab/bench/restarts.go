package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

const rollingRestartName = "rolling-restart"

// restartNodesInTurn restarts every daemon, after SIGTERM and SIGKILL alternately. No node may be evicted or suspended.
func restartNodesInTurn(ctx context.Context, i *injection) error {
	var durations []time.Duration
	loadedCount := 0
	for offset := range i.NodeCount {
		node, startTime := (i.node-1+offset)%i.NodeCount+1, boottime.Now()
		if err := i.restartDaemon(ctx, node, offset%2 == 1); err != nil {
			return fmt.Errorf("restart node %d: %w", node, err)
		}
		durations = append(durations, (boottime.Now() - startTime).Round(time.Millisecond))
		if startTime < i.timeline.GetTime(1) {
			loadedCount++
		}
	}
	slices.Sort(durations)
	i.Report("Restarted %d daemons, %d of them during the traffic; each served again after %v (median) to %v",
		len(durations), loadedCount, durations[len(durations)/2], durations[len(durations)-1])
	return nil
}

func (r *runner) restartDaemon(ctx context.Context, node int, isKilled bool) error {
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	stopDaemon := r.cluster.TerminateNode
	if isKilled {
		stopDaemon = r.cluster.KillNode
	}
	if err := errors.Join(stopDaemon(node), r.cluster.RestartNode(ctx, node)); err != nil {
		return err
	}
	if fenceTime, _ := r.cluster.GetFenceTime(node); fenceTime != r.fenceTimes[node] {
		return errors.New("it was fenced")
	}
	return nil
}
