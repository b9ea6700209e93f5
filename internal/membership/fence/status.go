package fence

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"sync"
	"time"
)

const (
	// statusOffExitCode is how the action "status" reports a node that is off.
	statusOffExitCode = 2
	// selfCheckTimeout bounds the delay of a start by devices that do not answer.
	selfCheckTimeout = 5 * time.Second
	// monitorPause separates two checks, each of which starts an interpreter for about 0.1 s of CPU time.
	monitorPause = time.Second
	// recheckInterval follows a failed check, so that an alert can tell a transient failure from a lasting one.
	recheckInterval = time.Minute
	// simulatedAgent keeps its state in a file, which does not follow the machine's power.
	simulatedAgent = "fence_dummy"
)

var errReportsOff = errors.New("the device reports the running node as off, so it would confirm a fence without " +
	"stopping it: check that its parameters name this node")

// CheckStatus tests a prepared device against a target that is running, and changes nothing.
// It returns nil for a device that has no such test.
func (d Device) CheckStatus(ctx context.Context, target Target) error {
	if d.Traits.StatusAction == "" {
		return nil
	}
	_, err := d.runAction(ctx, d.Traits.StatusAction, target)
	switch {
	case isOffStatus(err) && d.Traits.StatusAction == actionStatus:
		return errReportsOff
	case err != nil:
		return fmt.Errorf("action %q: %w", d.Traits.StatusAction, err)
	}
	return d.checkReservations(ctx, target)
}

func isOffStatus(err error) bool {
	exit, hasExited := errors.AsType[*exec.ExitError](err)
	return hasExited && exit.ExitCode() == statusOffExitCode
}

// CheckOwnPower returns an error if all devices of a group, besides storage agents, report that target,
// which is this machine, is off, or if a device would while the machine hibernates.
// A device that fails is only logged: many BMCs cannot be reached from their own machine.
func CheckOwnPower(ctx context.Context, config Config, target Target, logger *slog.Logger) error {
	if err := config.checkHibernation(); err != nil {
		return err
	}
	ctx, cancel := withKillTimeout(ctx, selfCheckTimeout)
	defer cancel()
	return checkPowerGroups(ctx, config, target, logger)
}

func checkPowerGroups(ctx context.Context, config Config, target Target, logger *slog.Logger) error {
	for _, group := range config.listGroups() {
		var offError error
		mayHavePower := false
		for _, device := range group {
			if device.Traits.StatusAction != actionStatus || device.Traits.NeedsUnfencing ||
				device.getAgentName() == simulatedAgent {
				continue
			}
			err := device.CheckStatus(ctx, target)
			if errors.Is(err, errReportsOff) {
				offError = fmt.Errorf("fence device %q: %w", device, err)
				continue
			}
			mayHavePower = true
			if err != nil {
				logger.Warn("cannot read this node's power state from this machine", "device", device, "error", err)
			}
		}
		if offError != nil && !mayHavePower {
			return offError
		}
	}
	return nil
}

// Member is a running node and the configuration with which it would be fenced.
type Member struct {
	Target Target
	Config Config
	// Allowlist is that of the node that would fence it.
	Allowlist Allowlist
}

// DeviceStatus is the result of the latest check of one member's device.
type DeviceStatus struct {
	Node uint32
	// DeviceNumber is the device's position in the member's configuration, from 1.
	DeviceNumber int
	IsUp         bool
}

// Monitor checks the members' devices periodically. The zero value is ready for use.
// It runs one agent at a time, because many power switches allow only one session.
type Monitor struct {
	mutex sync.Mutex
	// results is written only by Run.
	results map[Target]monitorResult
}

type monitorResult struct {
	dueTime  time.Time
	statuses []DeviceStatus
}

// Run checks each member once per interval until ctx ends. listMembers returns the members that
// this machine would fence, and whether a fence is pending, which must not compete for a device.
func (m *Monitor) Run(
	ctx context.Context, interval time.Duration, listMembers func() ([]Member, bool), logger *slog.Logger,
) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(interval, monitorPause)):
		}
		members, isFencePending := listMembers()
		member, isDue := m.selectMember(members)
		if isDue && !isFencePending {
			m.checkMember(ctx, member, interval, logger)
		}
	}
}

// selectMember drops the results of all but members, and returns the member whose check is the most overdue.
func (m *Monitor) selectMember(members []Member) (selected Member, isDue bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	results := make(map[Target]monitorResult, len(members))
	earliestTime := time.Now()
	for _, member := range members {
		result := m.results[member.Target]
		results[member.Target] = result
		if result.dueTime.Before(earliestTime) {
			selected, isDue, earliestTime = member, true, result.dueTime
		}
	}
	m.results = results
	return selected, isDue
}

func (m *Monitor) checkMember(ctx context.Context, member Member, interval time.Duration, logger *slog.Logger) {
	var statuses []DeviceStatus
	for index, device := range member.Config.Devices {
		if device.Traits.StatusAction == "" {
			continue
		}
		err := member.Allowlist.Check(member.Config, member.Target)
		if err == nil {
			err = device.CheckStatus(ctx, member.Target)
		}
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			interval = min(interval, recheckInterval)
			logger.Error("a fence device failed its check",
				"target_node", member.Target.Node, "device", device, "error", err)
		}
		statuses = append(statuses, DeviceStatus{Node: member.Target.Node, DeviceNumber: index + 1, IsUp: err == nil})
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.results[member.Target] = monitorResult{dueTime: time.Now().Add(interval), statuses: statuses}
}

// ListStatuses returns the latest result of each checked device, in no order. It is safe for concurrent use.
func (m *Monitor) ListStatuses() (statuses []DeviceStatus) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, result := range m.results {
		statuses = append(statuses, result.statuses...)
	}
	return statuses
}
