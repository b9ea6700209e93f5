package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"time"
)

// Serve runs a load process for the parent that started the local cluster. It
// reads Options and then Command values from input as JSON, and writes a line to
// output once connected and after each phase. The end of input ends it.
func Serve(ctx context.Context, input io.Reader, output io.Writer) (err error) {
	decoder := json.NewDecoder(input)
	var options Options
	if err := errors.Join(decoder.Decode(&options), options.Normalize()); err != nil {
		return fmt.Errorf("read the options: %w", err)
	}
	process, err := Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, process.Close()) }()
	commands := make(chan Command)
	go func() {
		defer close(commands)
		for {
			var command Command
			if decoder.Decode(&command) != nil {
				return
			}
			commands <- command
		}
	}()
	for err == nil {
		if _, err := fmt.Fprintln(output, "done"); err != nil {
			return err
		}
		select {
		case <-process.ctx.Done():
			return context.Cause(process.ctx)
		case command, isOpen := <-commands:
			if !isOpen {
				return nil
			}
			err = process.RunPhase(command)
		}
	}
	return err
}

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

// RunSchedule runs one machine's load process on a running cluster.
func RunSchedule(
	ctx context.Context, options Options, schedule Schedule, report func(format string, arguments ...any),
) (err error) {
	placementTime := time.Duration(0)
	if options.HasPlacements() {
		placementTime = schedule.PreloadTime
	}
	latestStart := schedule.Start
	if schedule.IsRejoining {
		latestStart = latestStart.Add(schedule.PreloadTime + placementTime + options.Warmup + options.Duration)
	}
	if delay := time.Since(latestStart); delay > 0 {
		return fmt.Errorf("the latest time to start passed %v ago", delay.Round(time.Millisecond))
	}
	p, err := Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.Close()) }()
	now := time.Duration(schedule.Start.UnixNano())
	// runPhase runs command from now on, and gives it duration.
	runPhase := func(command Command, duration time.Duration) {
		if err == nil {
			report("Node %d: %s", p.client.Node(), command.Phase)
			command.Start = now
			if command.Phase != Traffic && command.Phase != Echo {
				err = p.sleepUntil(p.ctx, now)
			}
			err = errors.Join(err, p.RunPhase(command))
		}
		now += duration
	}
	runPhase(Command{Phase: Preload}, schedule.PreloadTime)
	if options.HasPlacements() && !schedule.IsRejoining {
		runPhase(Command{Phase: Place}, 0)
	}
	now += placementTime
	if delay := p.clock.Now() - now; err == nil && delay > 0 && !schedule.IsRejoining {
		return fmt.Errorf("the preload ended %v after its allowed time of %v",
			delay.Round(time.Millisecond), schedule.PreloadTime)
	}
	runPhase(Command{Phase: Traffic}, options.Warmup+options.Duration)
	runPhase(Command{Phase: Audit}, schedule.SettleTime)
	if err == nil && schedule.EchoKeyFile != "" && options.EchoDuration > 0 {
		var daemon EchoDaemon
		if err = p.sleepUntil(p.ctx, now); err == nil {
			daemon, err = p.describeEchoDaemon(schedule)
		}
		runPhase(Command{Phase: StartEcho, EchoDaemon: daemon}, schedule.SettleTime)
		runPhase(Command{Phase: Echo}, echoWarmup+options.EchoDuration+time.Second)
	}
	if err != nil {
		return err
	}
	// The other nodes may still need this one's locks and echo daemon.
	return p.sleepUntil(p.ctx, now)
}

// describeEchoDaemon places an echo daemon on the host of each member that has a client.
func (p *Process) describeEchoDaemon(schedule Schedule) (EchoDaemon, error) {
	status, err := p.client.GetStatus(p.ctx)
	if err != nil {
		return EchoDaemon{}, err
	}
	daemon := EchoDaemon{KeyFile: schedule.EchoKeyFile, SocketDirectory: p.options.Directory}
	for _, node := range status.Nodes {
		if node.Process == nil || node.Process.ClientCount == 0 {
			continue
		}
		host, _, err := net.SplitHostPort(node.Address)
		if err != nil {
			return EchoDaemon{}, err
		}
		port := strconv.Itoa(schedule.EchoPort + len(daemon.Addresses))
		if node.Node == p.client.Node() {
			daemon.Index = len(daemon.Addresses)
		}
		daemon.Addresses = append(daemon.Addresses, net.JoinHostPort(host, port))
	}
	return daemon, nil
}
