package pathlock

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
)

// A waiter for a file holds its earlier names. A conversion, or a request inside a run that holds the file, may need
// one of those, although that waiter cannot continue before it.

// waiterCheckInterval separates the searches for such a caller while a conversion waits.
const waiterCheckInterval = 250 * time.Millisecond

// errNameOfWaiter says that a lock does not need a name, because all its holders wait for one of the later names.
var errNameOfWaiter = errors.New("the name is held only by waiters")

type processID struct {
	node uint32
	pid  int32
}

// listNamesFrom returns the resources of the name of first and of those after it.
func (l *Lock) listNamesFrom(first loftlock.Resource) (targets []loftlock.Resource) {
	for _, name := range l.resolution.Names {
		if len(targets) > 0 || name.Name == first.Name {
			targets = append(targets, l.getTarget(name, first.Kind))
		}
	}
	return targets
}

// passPartialWaiters follows a failed try-lock with IgnoreWaiters. If only waiters hold target, it takes that in NL: the
// later names exclude them, and all who share those.
func (l *Lock) passPartialWaiters(ctx context.Context, target loftlock.Resource, mode loftlock.Mode, options []loftlock.Option) (*loftlock.Lock, error) {
	targets := l.listNamesFrom(target)
	if errors.Is(checkWaiters(ctx, l.client, targets, slices.Repeat([]loftlock.Mode{mode}, len(targets)), true), errNameOfWaiter) {
		mode = loftlock.NL
	}
	return l.client.Lock(ctx, target, mode, options...) // The waiter may also have left.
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

// checkWaiters returns ErrDeadlock if a holder of targets[0] waits for one of the other targets, or with mayOmit
// errNameOfWaiter if all do. modes is as from listRemainingNames. An unanswered query shows neither.
func checkWaiters(ctx context.Context, client *loftlock.Client, targets []loftlock.Resource, modes []loftlock.Mode, mayOmit bool) error {
	dumps := make([]loftlock.LockDump, len(targets))
	for index, target := range slices.Backward(targets) {
		dumps[index], _ = client.GetLocks(ctx, target)
	}
	isComplete := linksearch.HasAllHolders(dumps[0])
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
			if !mayOmit && holderCounts[process] > laterHolderCounts[process] {
				return fmt.Errorf("%w: process %d on node %d holds this name, and waits for the lock under another", loftlock.ErrDeadlock, process.pid, process.node)
			}
		}
	}
	isUnproven := func(holder loftlock.LockEntry) bool {
		process := processID{holder.Node, holder.PID}
		return holder.PID == 0 || holderCounts[process] > waiterCounts[process]
	}
	if mayOmit && len(holders) > 0 && isComplete && !slices.ContainsFunc(holders, isUnproven) {
		return errNameOfWaiter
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
