package pathlock

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// A conversion holds its later names while it waits for an earlier one, which is against the locking order. So the
// holder of that earlier name can be a caller that waits for the converting lock.

// waiterCheckInterval separates the searches for such a caller while a conversion waits.
const waiterCheckInterval = 250 * time.Millisecond

// errLinkOfWaiter says that the conversion does not need a hard link's name, because all its holders wait for the lock.
var errLinkOfWaiter = errors.New("the hard link is locked only by waiters")

type processID struct {
	node uint32
	pid  int32
}

// watchWaiters calls request, which waits for the next name of l, and cancels it once checkWaiters fails.
func (l *Lock) watchWaiters(ctx context.Context, mode loftlock.Mode, isGainedLink bool, request func(context.Context) error) error {
	if l.conversion.previous == loftlock.NL {
		return request(ctx)
	}
	targets, heldModes := l.listRemainingNames(mode)
	if isGainedLink {
		if err := checkWaiters(ctx, l.client, targets, heldModes, true); err != nil {
			return err
		}
	}
	watched, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for sleepContext(watched, waiterCheckInterval) == nil {
			if err := checkWaiters(watched, l.client, targets, heldModes, isGainedLink); err != nil {
				cancel(err)
			}
		}
	}()
	err := request(watched)
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		return context.Cause(watched)
	}
	return err
}

// listRemainingNames returns the next name in its requested mode, followed by the later ones in their held modes.
func (l *Lock) listRemainingNames(mode loftlock.Mode) (targets []loftlock.Resource, modes []loftlock.Mode) {
	for index, name := range l.resolution.Names[len(l.locks):] {
		if index == 0 || l.conversion.heldLocks[name] != nil {
			targets, modes = append(targets, l.getTarget(name, l.conversion.kind)), append(modes, name.SelectMode(mode))
		}
		mode = l.conversion.previous
	}
	return targets, modes
}

// checkWaiters returns errLinkOfWaiter or ErrDeadlock if the holders of targets[0] wait for one of the other targets.
// The arguments are from listRemainingNames. An unanswered query shows neither.
func checkWaiters(ctx context.Context, client *loftlock.Client, targets []loftlock.Resource, modes []loftlock.Mode, isGainedLink bool) error {
	dumps := make([]loftlock.LockDump, len(targets))
	for index, target := range slices.Backward(targets) {
		dumps[index], _ = client.GetLocks(ctx, target)
	}
	holders := slices.DeleteFunc(dumps[0].Granted, func(holder loftlock.LockEntry) bool { return !holder.Mode.ConflictsWith(modes[0]) })
	holderCounts, waiterCounts := countByProcess(holders), map[processID]int{}
	for index := 1; index < len(dumps); index++ {
		dump := dumps[index]
		firstBlocked := slices.IndexFunc(dump.Waiting, func(waiter loftlock.LockEntry) bool { return waiter.Mode.ConflictsWith(modes[index]) })
		if firstBlocked < 0 {
			continue
		}
		laterHolderCounts := countByProcess(dump.Granted)
		for process, count := range countByProcess(dump.Waiting[firstBlocked:]) {
			waiterCounts[process] += count
			if !isGainedLink && holderCounts[process] > laterHolderCounts[process] {
				return fmt.Errorf("%w: process %d on node %d holds this name, and waits for the lock under another", loftlock.ErrDeadlock, process.pid, process.node)
			}
		}
	}
	isUnproven := func(holder loftlock.LockEntry) bool {
		process := processID{holder.Node, holder.PID}
		return holder.PID == 0 || holderCounts[process] > waiterCounts[process]
	}
	if isGainedLink && len(holders) > 0 && dumps[0].DemotedNode == 0 && dumps[0].OmittedCount == 0 && !slices.ContainsFunc(holders, isUnproven) {
		return errLinkOfWaiter
	}
	return nil
}

// countByProcess omits the entries whose process is unknown.
func countByProcess(entries []loftlock.LockEntry) map[processID]int {
	counts := map[processID]int{}
	for _, entry := range entries {
		if entry.PID != 0 {
			counts[processID{entry.Node, entry.PID}]++
		}
	}
	return counts
}
