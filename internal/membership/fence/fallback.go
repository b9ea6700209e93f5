package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// fallbackDelay is the time after which the next group starts beside those that still run. With the detection of
// the failure, it leaves a second device 10 s of the 30 s in which service must resume.
const fallbackDelay = 12 * time.Second

// groupResult is the outcome of the group with index.
type groupResult struct {
	index int
	// rebooted lists the devices that must be turned on again.
	rebooted []Device
	err      error
}

// RunAgents makes one attempt to fence target. It returns nil once one device,
// or every device of one group, has confirmed the fence.
func RunAgents(ctx context.Context, config Config, target Target) error {
	rebooted, err := runGroups(ctx, config.listGroups(), target, fallbackDelay)
	for _, device := range rebooted {
		// The node was off, so it is fenced. Reporting a failure would power-cycle it at each retry.
		_, _ = device.runAction(ctx, actionOn, target)
	}
	return err
}

// runGroups starts each of groups once the previous one has failed, or has run for delay.
// It kills the others when one succeeds, and returns after all have ended.
func runGroups(ctx context.Context, groups [][]Device, target Target, delay time.Duration) (rebooted []Device, err error) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan groupResult, len(groups))
	var failures []string // indexed like the started groups
	var fallback <-chan time.Time
	startNextGroup := func() {
		index := len(failures)
		if fallback = nil; index == len(groups) || ctx.Err() != nil {
			return
		}
		failures = append(failures, "")
		running.Go(func() {
			rebooted, err := runGroup(ctx, groups[index], target)
			results <- groupResult{index: index, rebooted: rebooted, err: err}
		})
		if !slices.ContainsFunc(groups[index], Device.awaitsCrashDump) { // The next device would end the dump.
			fallback = time.After(delay)
		}
	}
	startNextGroup()
	for failureCount := 0; failureCount < len(failures); {
		select {
		case <-fallback:
			startNextGroup()
		case result := <-results:
			if result.err == nil {
				return result.rebooted, nil
			}
			failureCount++
			if failures[result.index] = result.err.Error(); result.index == len(failures)-1 {
				startNextGroup()
			}
		}
	}
	if len(failures) == 0 {
		return nil, cmp.Or(ctx.Err(), errors.New("no fence device is configured"))
	}
	return nil, errors.New(strings.Join(failures, "; "))
}

func (d Device) awaitsCrashDump() bool { return slices.Contains(d.listAgentNames(), crashAgent) }

func runGroup(ctx context.Context, devices []Device, target Target) (rebooted []Device, err error) {
	for _, device := range devices {
		mayBeSuspended, err := device.fenceTarget(ctx, target)
		if err != nil {
			return nil, fmt.Errorf("device %q: %w", device, err)
		}
		if device.needsPowerOn() && !mayBeSuspended {
			rebooted = append(rebooted, device)
		}
	}
	return rebooted, nil
}
