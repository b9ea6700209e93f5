package loftlock

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const resumedEventType = "resumed"

// MembershipEvent reports one change of membership.
type MembershipEvent struct {
	// Type is "joined", "fenced" or "left", or "replaced" for a daemon whose successor has joined and adopted its locks.
	// It is "resumed", with only Node set, after a restart of the connected daemon, during which changes are not reported.
	Type string `json:"type"`
	Node uint32 `json:"node"`
	Name string `json:"name"`
	// Incarnation identifies one run of the node's daemon.
	Incarnation uint64 `json:"incarnation"`
	// Epoch is that of the first view with the change.
	Epoch uint32 `json:"epoch"`
}

// membershipWatcher queues the events of one WatchMembership call, so that a
// slow receiver neither loses one nor delays the locks.
type membershipWatcher struct {
	events []MembershipEvent // guarded by the client's mutex
	wakeup chan struct{}
}

// WatchMembership returns a channel that receives every later change of
// membership, in order. It is closed when ctx or the connection ends.
func (c *Client) WatchMembership(ctx context.Context) (<-chan MembershipEvent, error) {
	watcher := &membershipWatcher{wakeup: make(chan struct{}, 1)}
	c.mutex.Lock()
	c.watchers[watcher] = struct{}{}
	c.mutex.Unlock()
	if err := c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminWatch}, nil); err != nil {
		c.removeWatcher(watcher)
		return nil, err
	}
	events := make(chan MembershipEvent)
	go func() {
		defer close(events)
		defer c.removeWatcher(watcher)
		c.forwardMembershipEvents(ctx, watcher, events)
	}()
	return events, nil
}

// FenceNode has node declared dead and fenced, which may power its machine off. reason may be empty, and its
// first 200 bytes appear in the status and the logs. FenceNode returns once the node's locks are released. The fence
// continues if ctx ends first. For the connected node it returns once the death is committed, since that daemon
// then exits. It is an operator command.
func (c *Client) FenceNode(ctx context.Context, node uint32, reason string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events, err := c.WatchMembership(ctx)
	if err != nil {
		return err
	}
	var target wire.FenceTarget
	err = c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminFenceNode, Node: node, Reason: reason}, &target)
	if err != nil || node == c.Node() {
		return err
	}
	for event := range events {
		if event.Type == resumedEventType {
			return errDaemonRestarted
		}
		if event.Node == node && event.Incarnation == target.Incarnation && event.Type != "joined" {
			return nil
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return fmt.Errorf("node %d is declared dead, and its fence is not confirmed yet: %w", node, cmp.Or(ctx.Err(), c.err))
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
		if len(queue) > 0 {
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
	var event MembershipEvent
	if err := json.Unmarshal(payload, &event); err != nil {
		return fmt.Errorf("decode a membership event: %w", err)
	}
	c.notifyWatchers(event)
	return nil
}

// publishRestart tells the watchers that they may have missed changes.
func (c *Client) publishRestart() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.notifyWatchers(MembershipEvent{Type: resumedEventType, Node: c.node})
}

func (c *Client) notifyWatchers(event MembershipEvent) {
	for watcher := range c.watchers {
		watcher.events = append(watcher.events, event)
		select {
		case watcher.wakeup <- struct{}{}:
		default:
		}
	}
}
