package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// maxAdminCallCount is the number of unanswered admin requests of one client.
	maxAdminCallCount = 64
	// maxSmallAnswerLength is the longest answer that is no larger than its refusal would be.
	maxSmallAnswerLength = 256
	// An answer that is larger than the buffers' limit may raise the usage to answerUsagePercent of the cap.
	answerUsagePercent = 93
	// adminCallBytes is the memory of a call without its request: mostly the stack of its goroutine.
	adminCallBytes = 8 << 10
	localCallBytes = 2 * adminCallBytes
	// adminWaitTimeout bounds the time for which a call that lacks memory delays its client's later requests.
	// The running calls may be waiting for a silent node.
	adminWaitTimeout = 100 * time.Millisecond
	// coordinatorTimeout bounds an operator command that the coordinator commits.
	coordinatorTimeout = 15 * time.Second
)

var (
	errNotOperator = errors.New("this command needs root, the daemon's user or a member of socket.operator_group")
	errNotJoined   = errors.New("the node has not joined the cluster")
)

// adminCall is an admin request that awaits its one answer.
type adminCall struct {
	client *client
	id     uint32
	// chargedBytes is the call's part of bufferAccount.adminBytes.
	chargedBytes int64
}

// canStartAdminCall keeps half of the node's limit for clients that have no call running.
// A query that waits for no other node may exceed the limit by localCallBytes.
func (c *client) canStartAdminCall(frame *wire.Request) bool {
	buffers := &c.daemon.buffers
	limitBytes := buffers.limits.adminBytes
	if c.adminCallCount > 0 {
		limitBytes /= 2
	}
	return buffers.adminBytes < limitBytes || buffers.adminBytes < limitBytes+localCallBytes && isLocalQuery(frame)
}

func isLocalQuery(frame *wire.Request) bool {
	var request wire.AdminRequest
	return json.Unmarshal(frame.Payload, &request) == nil && (request.Command == wire.AdminNode || request.Command == wire.AdminLocation)
}

// mustDelayAdminCall reports false if the client's next admin request can start, or is to be refused.
func (c *client) mustDelayAdminCall(frame *wire.Request) bool {
	if c.canStartAdminCall(frame) || c.hasHungUp() {
		c.adminWaitDeadline = 0
	} else if c.adminWaitDeadline == 0 {
		c.adminWaitDeadline = c.daemon.now + adminWaitTimeout
	}
	return c.daemon.now < c.adminWaitDeadline || c.adminWaitDeadline != 0 && !c.hasSession
}

func (a adminCall) releaseCharge() {
	a.client.adminCallCount--
	a.client.daemon.buffers.adminBytes -= a.chargedBytes
}

// checkAnswerLength returns an error unless the client's socket or the buffers have capacity for length bytes.
// A client that has yet to read earlier output gets only half of the buffers, so that it cannot block the others.
func (c *client) checkAnswerLength(length int) error {
	d := c.daemon
	if length <= maxSmallAnswerLength || c.connection == nil || c.connection.HasSendCapacity(length) {
		return nil
	}
	usedBytes, limitBytes := d.loop.GetBufferBytes(), d.buffers.limits.socketBytes
	isFull := c.connection.IsBlocked() && usedBytes+int64(length) > limitBytes/2
	if isFull || usedBytes > limitBytes {
		// One answer may exceed the limit, so the largest output does not count against another client.
		if largest, largestBytes, totalBytes := d.findLargestOutput(); largest != nil && (isFull || totalBytes-largestBytes > limitBytes) {
			return fmt.Errorf("unread replies fill the daemon's buffers, most of them for process %d: try again", largest.pid)
		}
	}
	// A buffer that grows is copied.
	addedBytes := int64(length + c.connection.GetOutputLength())
	if addedBytes > limitBytes && d.engine != nil &&
		d.engine.GetLoadReport().UsedBytes+usedBytes+addedBytes > d.capBytes.Load()*answerUsagePercent/100 {
		return fmt.Errorf("the answer has %d bytes, for which memory_cap %v of node %d has no room: ask for fewer entries",
			length, bytesize.Size(d.capBytes.Load()), d.getNode())
	}
	return nil
}

func (a adminCall) fail(status wire.Status, reason error) {
	a.releaseCharge()
	a.client.failRequest(a.id, status, reason)
}

// finish answers with payload, or with err if that is not nil.
func (a adminCall) finish(payload []byte, err error) {
	if err == nil {
		err = a.client.checkAnswerLength(len(payload))
	}
	if err != nil {
		status := wire.StatusUnavailable
		if errors.Is(err, errConcealed) {
			status = wire.StatusDenied
		}
		a.fail(status, err)
		return
	}
	a.releaseCharge()
	a.client.sendEvent(&wire.Event{Type: wire.EventAdmin, ID: a.id, Payload: payload})
	if a.client.connection != nil {
		a.client.connection.Flush() // One answer may go to thousands of clients.
	}
}

// finishEmpty is finish for a command without a result.
func (a adminCall) finishEmpty(err error) { a.finish([]byte("{}"), err) }

// finishAsync answers with the result of compute, which may block.
func (a adminCall) finishAsync(compute func(ctx context.Context) (any, error)) {
	a.client.daemon.computeAnswer(compute, a.finish)
}

// computeAnswer calls compute and encodes its result outside the loop, and then calls finish in the loop.
func (d *Daemon) computeAnswer(compute func(ctx context.Context) (any, error), finish func(payload []byte, err error)) {
	d.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(d.ctx, coordinatorTimeout)
		defer cancel()
		var payload []byte
		result, err := compute(ctx)
		if err == nil {
			payload, err = json.Marshal(result)
		}
		d.post(func() { finish(payload, err) })
	})
}

func (c *client) handleAdminRequest(frame *wire.Request) {
	if !c.canStartAdminCall(frame) {
		c.failRequest(frame.ID, wire.StatusUnavailable, errors.New("unanswered admin requests fill the daemon's buffers: try again"))
		return
	}
	d := c.daemon
	call := adminCall{client: c, id: frame.ID, chargedBytes: adminCallBytes + int64(len(frame.Payload))}
	d.buffers.adminBytes += call.chargedBytes
	c.adminCallCount++
	if c.adminCallCount > maxAdminCallCount {
		call.fail(wire.StatusUnavailable, fmt.Errorf("more than %d admin requests are unanswered", maxAdminCallCount))
		return
	}
	var request wire.AdminRequest
	if err := json.Unmarshal(frame.Payload, &request); err != nil {
		call.fail(wire.StatusInvalid, fmt.Errorf("invalid admin request: %w", err))
		return
	}
	if request.IsOperatorCommand() {
		log := d.logger.Info
		if !c.isOperator {
			log = d.logger.Warn // Warnings are rate-limited.
		}
		log("operator command", "command", request.Command, "action", request.Action, "name", string(request.Name),
			"target", request.Node, "pid", c.pid, "allowed", c.isOperator)
		if !c.isOperator {
			call.fail(wire.StatusDenied, errNotOperator)
			return
		}
	}
	switch request.Command {
	case wire.AdminStatus:
		d.statusCollector.requestClusterStatus(call)
	case wire.AdminNode:
		d.requestNodeStatus(call, d.getNode())
	case wire.AdminMember:
		d.requestNodeStatus(call, request.Node)
	case wire.AdminLocks:
		d.dumps.dumpLocks(call, &request)
	case wire.AdminList:
		d.lister.requestListing(call, &request)
	case wire.AdminRanges:
		d.dumps.dumpRanges(call, &request)
	case wire.AdminLocation:
		if d.checkResource(call, &request) {
			call.finish(json.Marshal(d.engine.GetCachedLocation(request.Lockspace, request.Name)))
		}
	case wire.AdminAncestors:
		pid := c.pid
		call.finishAsync(func(context.Context) (any, error) {
			return wire.Ancestry{PID: pid, Ancestors: procfs.ListAncestors(int(pid))}, nil
		})
	case wire.AdminWatch:
		c.startWatching(call, wire.WatchStart{FirstEpoch: request.FirstEpoch, FirstVersion: request.FirstVersion})
	case wire.AdminDrain:
		d.requestDrain(call, d.getNode(), request.Action)
	case wire.AdminDrainNode:
		d.requestDrain(call, request.Node, request.Action)
	case wire.AdminFenceNode:
		d.fencing.fenceNode(call, &request)
	case wire.AdminEvict:
		d.requestEviction(call, &request)
	case wire.AdminFenceAck:
		call.finishAsync(func(ctx context.Context) (any, error) {
			return struct{}{}, d.runner.AcknowledgeFence(ctx, request.Node)
		})
	case wire.AdminRemoveVoter:
		call.finishAsync(func(ctx context.Context) (any, error) { return struct{}{}, d.runner.RemoveVoter(ctx, request.Node) })
	case wire.AdminRemaster:
		d.remaster(call, &request)
	default:
		call.fail(wire.StatusInvalid, fmt.Errorf("unknown admin command %q", request.Command))
	}
}

// checkResource reports whether the engine can be asked about the resource of
// request. If not, it has failed call.
func (d *Daemon) checkResource(call adminCall, request *wire.AdminRequest) bool {
	if err := resource.CheckName(len(request.Lockspace), len(request.Name)); err != nil {
		call.fail(wire.StatusInvalid, err)
		return false
	}
	if d.engine == nil {
		call.fail(wire.StatusUnavailable, errNotJoined)
		return false
	}
	return true
}

func (d *Daemon) remaster(call adminCall, request *wire.AdminRequest) {
	switch request.Action {
	case wire.RemasterPause, wire.RemasterResume:
		isPaused := request.Action == wire.RemasterPause
		call.finishAsync(func(ctx context.Context) (any, error) { return struct{}{}, d.runner.SetPolicyPaused(ctx, isPaused) })
	case wire.RemasterMove, wire.RemasterPin, wire.RemasterUnpin:
		if d.checkResource(call, request) {
			d.engine.Remaster(request.Action, request.Lockspace, request.Name, request.Node, call.finishEmpty)
		}
	default:
		call.fail(wire.StatusInvalid, fmt.Errorf("unknown remaster action %q", request.Action))
	}
}
