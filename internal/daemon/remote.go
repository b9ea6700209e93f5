package daemon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/transport"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file passes an admin request to another node. The daemon of the operator checks
// the credentials; the other one trusts it, as it does any holder of the cluster key.

const (
	// drainQuery is followed by a remoteDrain in JSON, and answered with a remoteAnswer.
	drainQuery = 'd'
	// remoteAnswerTimeout is how long the answer of a node that has left may take to arrive.
	remoteAnswerTimeout = 5 * time.Second
	// remoteQueryBytes is the memory of a connection to another node during its handshake.
	remoteQueryBytes = 64 << 10
)

type remoteDrain struct {
	SourceNode uint32 `json:"source_node"`
	// Incarnation keeps the request from reaching a successor at the same address.
	Incarnation uint64 `json:"incarnation"`
	Action      string `json:"action"`
}

type remoteAnswer struct {
	Status  wire.Status `json:"status"`
	Message string      `json:"message"`
}

// sendQuery writes the byte that selects a query, and its request.
func sendQuery(conn *transport.Conn, query byte, request any) error {
	_, err := conn.Write([]byte{query})
	return cmp.Or(err, json.NewEncoder(conn).Encode(request))
}

// closeWithContext closes conn when ctx ends or closeNow is called.
func closeWithContext(ctx context.Context, conn *transport.Conn) (closeNow func()) {
	stopClosing := context.AfterFunc(ctx, func() { _ = conn.Close() })
	return func() {
		stopClosing()
		_ = conn.Close()
	}
}

// findMember returns the member with the given node number. If there is none, it fails call.
func (d *Daemon) findMember(call adminCall, node uint32) *view.Member {
	if d.view == nil {
		call.fail(wire.StatusUnavailable, errNotJoined)
		return nil
	}
	member := d.view.FindNode(node)
	if member == nil {
		call.fail(wire.StatusInvalid, fmt.Errorf("node %d is not a member", node))
	}
	return member
}

// requestNodeStatus answers call with the status of node.
func (d *Daemon) requestNodeStatus(call adminCall, node uint32) {
	if node == 0 || node == d.getNode() {
		call.finishAsync(func(context.Context) (any, error) {
			status, err := d.GetNodeStatus()
			return call.client.restrictStatus(status), err
		})
	} else if member := d.findMember(call, node); member != nil {
		call.chargedBytes += remoteQueryBytes
		d.buffers.adminBytes += remoteQueryBytes
		call.finishAsync(func(ctx context.Context) (any, error) {
			status, err := d.statusPool.queryNode(ctx, member.Address)
			return call.client.restrictStatus(status), err
		})
	}
}

// requestDrain starts or cancels the drain of node.
func (d *Daemon) requestDrain(call adminCall, node uint32, action string) {
	// A drain can take hours, during which it must not keep other calls waiting.
	d.buffers.adminBytes -= call.chargedBytes
	call.chargedBytes = 0
	if node == d.getNode() {
		d.drain.handleRequest(call, action)
		return
	}
	member := d.findMember(call, node)
	if member == nil {
		return
	}
	ctx, cancel := context.WithCancelCause(d.ctx)
	d.watchRemoteCall(ctx, cancel, call, member)
	d.goroutines.Go(func() {
		defer cancel(nil)
		answer, err := d.sendRemoteDrain(ctx, member, action)
		if err != nil {
			answer = remoteAnswer{Status: wire.StatusUnavailable, Message: cmp.Or(context.Cause(ctx), err).Error()}
		}
		d.post(func() {
			if answer.Status == wire.StatusOK {
				call.finishEmpty(nil)
			} else {
				call.fail(answer.Status, fmt.Errorf("node %d: %s", node, answer.Message))
			}
		})
	})
}

// watchRemoteCall cancels ctx once the caller or member is gone. A machine that is powered off closes no connection.
func (d *Daemon) watchRemoteCall(ctx context.Context, cancel func(error), call adminCall, member *view.Member) {
	switch present := d.view.FindNode(member.Node); {
	case ctx.Err() != nil || call.client.isDisconnected:
		cancel(nil)
	case present == nil || present.Incarnation != member.Incarnation:
		time.AfterFunc(remoteAnswerTimeout, func() { cancel(errors.New("it was removed without confirming the drain")) })
	default:
		d.loop.PostAfter(time.Second, func() { d.watchRemoteCall(ctx, cancel, call, member) })
	}
}

func (d *Daemon) sendRemoteDrain(ctx context.Context, member *view.Member, action string) (remoteAnswer, error) {
	var answer remoteAnswer
	conn, err := d.transport.Dial(ctx, member.Address, transport.ChannelAdmin)
	if err != nil {
		return answer, err
	}
	defer closeWithContext(ctx, conn)()
	request := remoteDrain{SourceNode: d.getNode(), Incarnation: member.Incarnation, Action: action}
	if err := sendQuery(conn, drainQuery, request); err != nil {
		return answer, err
	}
	if err := json.NewDecoder(io.LimitReader(conn, maxStatusAnswerLength)).Decode(&answer); err != nil {
		return answer, fmt.Errorf("the connection ended without an answer, and the drain may continue: %w", err)
	}
	return answer, nil
}

// serveRemoteDrain answers a drainQuery, also while the daemon stops: that is how a drain ends.
func (d *Daemon) serveRemoteDrain(conn *transport.Conn) {
	var request remoteDrain
	// If a deadline cannot be set, the transfer after it fails too.
	_ = conn.SetDeadline(time.Now().Add(remoteAnswerTimeout))
	if err := json.NewDecoder(io.LimitReader(conn, wire.MaxRequestFrameLength)).Decode(&request); err != nil {
		return
	}
	_ = conn.SetDeadline(time.Time{})
	answers := make(answerReceiver, 1)
	err := d.runInline(func() {
		// The caller is not in d.clients, so the end of the drain answers it but does not close it.
		call := adminCall{client: &client{daemon: d, receiver: answers, adminCallCount: 1}}
		if request.Incarnation != d.incarnation {
			call.fail(wire.StatusUnavailable, errors.New("another incarnation of the node has started"))
			return
		}
		d.logger.Info("operator command", "command", wire.AdminDrain, "action", request.Action, "source", request.SourceNode)
		d.drain.handleRequest(call, request.Action)
	})
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(d.ctx)
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, conn) // It returns when either side closes.
	}()
	var answer remoteAnswer
	select {
	case answer = <-answers:
	case <-ctx.Done():
		if len(answers) == 0 {
			return
		}
		answer = <-answers
	}
	_ = conn.SetWriteDeadline(time.Now().Add(remoteAnswerTimeout))
	_ = json.NewEncoder(conn).Encode(answer) // The other side reports a missing answer.
}

// answerReceiver is the LocalReceiver of one admin call.
type answerReceiver chan remoteAnswer

func (r answerReceiver) DeliverEvent(event *wire.Event) {
	r <- remoteAnswer{Status: event.Status, Message: string(event.Payload)}
}

func (answerReceiver) BeginSubmit() {}
func (answerReceiver) EndSubmit()   {}
