package daemon

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file has the fences that an operator or the node itself requests.

// maxFenceReasonLength keeps a cause of death within membership's limit of 300 bytes.
const maxFenceReasonLength = 200

// appendFenceReason returns cause, followed by the start of reason with its control characters escaped.
func appendFenceReason(cause, reason string) string {
	if reason == "" {
		return cause
	}
	if strings.ContainsFunc(reason, func(r rune) bool { return !strconv.IsPrint(r) }) {
		reason = strconv.Quote(reason)
	}
	return cause + ": " + strings.ToValidUTF8(reason[:min(len(reason), maxFenceReasonLength)], "")
}

// requestOwnFence asks the coordinator to declare this node dead for reason, and to fence it. It does not block.
// The daemon stops once the death is committed. If the coordinator refuses, or does not answer
// within coordinatorTimeout, the loop calls handleFailure.
func (f *fencer) requestOwnFence(reason string, handleFailure func(error)) {
	f.submitOwnFence("it has requested its own fence", reason, handleFailure)
}

// submitOwnFence is requestOwnFence with the start of the cause of death.
func (f *fencer) submitOwnFence(cause, reason string, handleFailure func(error)) {
	d := f.daemon
	cause = appendFenceReason(cause, reason)
	d.logger.Error("requesting this node's fence", "reason", cause)
	submitRequest := func(ctx context.Context) (any, error) {
		incarnation, err := d.runner.FenceNode(ctx, d.getNode(), cause)
		if err == nil && incarnation != d.incarnation {
			err = errNotJoined
		}
		return struct{}{}, err
	}
	d.computeAnswer(submitRequest, func(_ []byte, err error) {
		if err != nil && d.ctx.Err() == nil {
			handleFailure(err)
		}
	})
}

// requireOwnFence is requestOwnFence, and stops the daemon if the request fails.
func (f *fencer) requireOwnFence(reason string) {
	f.requestOwnFence(reason, func(err error) {
		f.daemon.stop(fmt.Errorf("%s, and the request for a fence failed: %w", reason, err))
	})
}

func (f *fencer) fenceNode(call adminCall, request *wire.AdminRequest) {
	d := f.daemon
	cause := fmt.Sprintf("%s%d has requested its fence", membership.OperatorCausePrefix, d.getNode())
	if request.Node != d.getNode() {
		call.client.hasRequestedFence = true
		call.finishAsync(func(ctx context.Context) (any, error) {
			incarnation, err := d.runner.FenceNode(ctx, request.Node, appendFenceReason(cause, request.Reason))
			return wire.FenceTarget{Incarnation: incarnation}, err
		})
		return
	}
	calls := &f.ownFenceCalls
	*calls = append(*calls, call)
	f.submitOwnFence(cause, request.Reason, func(err error) {
		if index := slices.Index(*calls, call); index >= 0 {
			*calls = slices.Delete(*calls, index, index+1)
			call.finishEmpty(err)
		}
	})
}

// handleOwnDeath stops the daemon, after it has answered the operators who requested that.
func (f *fencer) handleOwnDeath(death error) {
	d := f.daemon
	d.post(func() {
		for _, call := range f.ownFenceCalls {
			call.finish(codec.EncodeJSON(&wire.FenceTarget{Incarnation: d.incarnation}), nil)
		}
		f.ownFenceCalls = nil
	})
	d.stop(death)
}
