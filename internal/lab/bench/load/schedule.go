package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"
)

// Schedule lets load processes on separate machines agree on their phases
// without talking to each other.
type Schedule struct {
	// Start is the time at which the preload starts.
	Start time.Time
	// PreloadTime is the time allowed for the preload, and as much again for any placement.
	PreloadTime time.Duration
	// SettleTime is the time allowed after the traffic for its last answers and the audit.
	SettleTime time.Duration
	// EchoKeyFile enables the echo floor. Its daemons listen on EchoPort plus their index.
	EchoKeyFile string
	EchoPort    int
	// IsRejoining is set for a process that replaces one whose node failed. It may
	// start late, places no group, and runs what is left of the traffic.
	IsRejoining bool
}

// GetTrafficStart returns the time on the history's clock at which the traffic of plan starts.
func (s *Schedule) GetTrafficStart(plan *Plan) time.Duration {
	start := time.Duration(s.Start.UnixNano()) + s.PreloadTime
	if plan.HasPlacements() {
		start += s.PreloadTime
	}
	return start
}

// RunSchedule runs one machine's load process on a running cluster. options.Schedule must be set.
func RunSchedule(ctx context.Context, options Options, report func(format string, arguments ...any)) error {
	latestStart := options.Schedule.Start
	if options.Schedule.IsRejoining {
		latestStart = time.Unix(0, int64(options.Schedule.GetTrafficStart(&options.Plan)+options.Warmup+options.Duration))
	}
	if delay := time.Since(latestStart); delay > 0 {
		return fmt.Errorf("the latest time to start passed %v ago", delay.Round(time.Millisecond))
	}
	p, err := startProcess(ctx, options)
	if err != nil {
		return err
	}
	return p.runNodes(func(n *nodeLoad) error { return n.runSchedule(options.Schedule, report) })
}

func (n *nodeLoad) runSchedule(schedule *Schedule, report func(format string, arguments ...any)) (err error) {
	options := &n.options
	now := time.Duration(schedule.Start.UnixNano())
	// runPhase runs command from now on, and gives it duration.
	runPhase := func(command Command, duration time.Duration) {
		if err == nil {
			report("Node %d: %s", n.client.Node(), command.Phase)
			command.Start = now
			if command.Phase != Traffic && command.Phase != Echo {
				err = n.sleepUntil(n.ctx, now)
			}
			err = errors.Join(err, n.runPhase(command))
		}
		now += duration
	}
	runPhase(Command{Phase: Preload}, schedule.PreloadTime)
	if options.HasPlacements() && !schedule.IsRejoining {
		runPhase(Command{Phase: Place}, 0)
	}
	now = schedule.GetTrafficStart(&options.Plan)
	if delay := n.clock.Now() - now; err == nil && delay > 0 && !schedule.IsRejoining {
		return fmt.Errorf("the preload of node %d ended %v after its allowed time of %v",
			n.client.Node(), delay.Round(time.Millisecond), schedule.PreloadTime)
	}
	runPhase(Command{Phase: Traffic}, options.Warmup+options.Duration)
	runPhase(Command{Phase: Audit}, schedule.SettleTime)
	if err == nil && schedule.EchoKeyFile != "" && options.EchoDuration > 0 {
		var daemon EchoDaemon
		if err = n.sleepUntil(n.ctx, now); err == nil {
			daemon, err = n.describeEchoDaemon(schedule)
		}
		runPhase(Command{Phase: StartEcho, EchoDaemon: daemon}, schedule.SettleTime)
		runPhase(Command{Phase: Echo}, echoWarmup+options.EchoDuration+time.Second)
	}
	if err != nil {
		return err
	}
	// The other nodes may still need this one's locks and echo daemon.
	return n.sleepUntil(n.ctx, now)
}

// describeEchoDaemon places an echo daemon on the host of each member that has a client.
func (n *nodeLoad) describeEchoDaemon(schedule *Schedule) (EchoDaemon, error) {
	status, err := n.client.GetStatus(n.ctx)
	if err != nil {
		return EchoDaemon{}, err
	}
	daemon := EchoDaemon{KeyFile: schedule.EchoKeyFile, SocketDirectory: n.options.Directory}
	for _, node := range status.Nodes {
		if node.Process == nil || node.Process.ClientCount == 0 {
			continue
		}
		host, _, err := net.SplitHostPort(node.Address)
		if err != nil {
			return EchoDaemon{}, err
		}
		port := strconv.Itoa(schedule.EchoPort + len(daemon.Addresses))
		daemon.Nodes = append(daemon.Nodes, node.Node)
		daemon.Addresses = append(daemon.Addresses, net.JoinHostPort(host, port))
	}
	return daemon, nil
}
