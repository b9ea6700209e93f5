package session

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// MembershipEvent reports one change of membership.
type MembershipEvent struct {
	// Type is "joined", "fenced" or "left", or "replaced" for a daemon whose successor has joined and adopted its locks.
	Type string `json:"type"`
	Node uint32 `json:"node"`
	Name string `json:"name"`
	// Incarnation identifies one run of the node's daemon.
	Incarnation uint64 `json:"incarnation"`
	// Epoch is that of the first view with the change. The changes of workers start no epoch.
	Epoch uint32 `json:"epoch"`
	// Version is the index of the change in the membership log. It orders the changes of workers, which use no epoch.
	Version uint64 `json:"version,omitempty"`
}

// membershipWatcher queues the events of one WatchMembership call, so that a
// slow receiver neither loses one nor delays the locks.
type membershipWatcher struct {
	events []MembershipEvent // guarded by the client's mutex
	wakeup chan struct{}
	// stop is nil until the daemon has confirmed the subscription.
	stop context.CancelFunc
}

// watchCursor is the position from which the next daemon continues the events. The client's mutex guards it.
type watchCursor struct {
	// start is zero if the position is unknown. events are those that have arrived of the change at start.
	start  wire.WatchStart
	events []wire.MembershipEvent
}

// advance reports whether event is new.
func (w *watchCursor) advance(event wire.MembershipEvent) bool {
	if start := (wire.WatchStart{FirstEpoch: event.Epoch, FirstVersion: event.Version}); start != w.start {
		*w = watchCursor{start: start}
	} else if slices.Contains(w.events, event) {
		return false
	}
	w.events = append(w.events, event)
	return true
}

// WatchMembership returns a channel that receives every later change of membership, in order, also across a restart of the
// daemon.
func (c *Client) WatchMembership(ctx context.Context) (<-chan MembershipEvent, error) {
	watcher := &membershipWatcher{wakeup: make(chan struct{}, 1)}
	c.mutex.Lock()
	c.watchers[watcher] = struct{}{}
	c.mutex.Unlock()
	var start wire.WatchStart
	if err := c.CallAdmin(ctx, wire.AdminRequest{Command: wire.AdminWatch}, &start); err != nil {
		c.removeWatcher(watcher)
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	c.mutex.Lock()
	watcher.stop, c.watchCursor.start = cancel, cmp.Or(c.watchCursor.start, start)
	c.mutex.Unlock()
	events := make(chan MembershipEvent)
	go func() {
		defer cancel()
		defer close(events)
		defer c.removeWatcher(watcher)
		c.forwardMembershipEvents(ctx, watcher, events)
	}()
	return events, nil
}

// FenceNode has node declared dead and fenced, which may power its machine off.
func (c *Client) FenceNode(ctx context.Context, node uint32, reason string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events, err := c.WatchMembership(ctx)
	if err != nil {
		return err
	}
	var target wire.FenceTarget
	err = c.CallAdmin(ctx, wire.AdminRequest{Command: wire.AdminFenceNode, Node: node, Reason: reason}, &target)
	if err != nil || node == c.Node() {
		return err
	}
	for event := range events {
		switch {
		case event.Node != node || event.Incarnation != target.Incarnation || event.Type == "joined":
		case event.Type == "fenced":
			return nil
		default:
			return fmt.Errorf("the daemon of node %d has ended without a fence (%s)", node, event.Type)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return fmt.Errorf("node %d is declared dead, and its fence is not confirmed yet: %w", node, cmp.Or(ctx.Err(), c.err, errDaemonRestarted))
}

func (c *Client) removeWatcher(watcher *membershipWatcher) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.watchers, watcher)
}

func (c *Client) forwardMembershipEvents(
	ctx context.Context, watcher *membershipWatcher, events chan<- MembershipEvent,
) {
	var queue []MembershipEvent
	for {
		var output chan<- MembershipEvent
		var next MembershipEvent
		if len(queue) > 0 && queue[0].Type == wire.MembershipIncomplete {
			return
		} else if len(queue) > 0 {
			output, next = events, queue[0]
		}
		select {
		case output <- next:
			queue = queue[1:]
		case <-watcher.wakeup:
			c.mutex.Lock()
			queue, watcher.events = append(queue, watcher.events...), nil
			c.mutex.Unlock()
		case <-ctx.Done():
			return
		case <-c.done:
			return
		}
	}
}

// publishMembershipEvent queues payload for every watcher. The caller holds the mutex.
func (c *Client) publishMembershipEvent(payload []byte) error {
	var event wire.MembershipEvent
	if err := json.Unmarshal(payload, &event); err != nil {
		return fmt.Errorf("decode a membership event: %w", err)
	}
	if !c.watchCursor.advance(event) {
		return nil
	}
	for watcher := range c.watchers {
		watcher.events = append(watcher.events, MembershipEvent{
			Type: event.Type, Node: event.Node, Name: event.Name, Incarnation: event.Incarnation, Epoch: event.Epoch,
		})
		select {
		case watcher.wakeup <- struct{}{}:
		default:
		}
	}
	return nil
}

// resumeWatchers subscribes to the events of a restarted daemon. The caller holds the mutex.
func (c *Client) resumeWatchers() {
	if len(c.watchers) == 0 {
		c.watchCursor = watchCursor{}
		return
	}
	for watcher := range c.watchers {
		if c.watchCursor.start.FirstEpoch == 0 && watcher.stop != nil { // It would miss events.
			watcher.stop()
		}
	}
	entry := c.requests.allocateEntry(wire.RequestAdmin, completion{})
	entry.answer = new([]byte)
	command := wire.AdminRequest{Command: wire.AdminWatch, FirstEpoch: c.watchCursor.start.FirstEpoch, FirstVersion: c.watchCursor.start.FirstVersion}
	payload, _ := json.Marshal(command) // The type always encodes.
	c.output.append(&wire.Request{Type: wire.RequestAdmin, ID: entry.id, Payload: payload})
}
