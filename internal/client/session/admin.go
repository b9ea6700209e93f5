package session

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// CallAdmin sends command and decodes the daemon's JSON into answer, unless that is nil.
func (c *Client) CallAdmin(ctx context.Context, command wire.AdminRequest, answer any) error {
	return c.CallAdminBatch(ctx, AdminCall{command, answer})
}

// CallAdminBatch is CallAdmin for calls that share one write. It returns the first error.
func (c *Client) CallAdminBatch(ctx context.Context, calls ...AdminCall) error {
	for {
		err := c.callAdminOnce(ctx, calls)
		if !errors.Is(err, errDaemonRestarted) || slices.ContainsFunc(calls, func(call AdminCall) bool { return call.Command.IsOperatorCommand() }) {
			return err
		}
	}
}

// AdminCall is a command, and the value into which its answer is decoded unless that is nil.
type AdminCall struct {
	Command wire.AdminRequest
	Answer  any
}

func (c *Client) callAdminOnce(ctx context.Context, calls []AdminCall) (err error) {
	if err := ctx.Err(); err != nil || len(calls) == 0 {
		return err
	}
	states := make([]struct {
		payload, reply []byte
		target         completion
		pending        Request
	}, len(calls))
	for index, call := range calls {
		if states[index].payload, err = json.Marshal(call.Command); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	if err := c.err; err != nil {
		c.mutex.Unlock()
		return err
	}
	for index := range states {
		state := &states[index]
		state.target = newWaiter()
		entry := c.requests.allocateEntry(wire.RequestAdmin, state.target)
		entry.answer, state.pending = &state.reply, Request{client: c, id: entry.id, generation: entry.generation}
		c.output.append(&wire.Request{Type: wire.RequestAdmin, ID: entry.id, Payload: state.payload})
	}
	c.submitAndUnlock(states[0].target)
	for index, call := range calls {
		state := &states[index]
		if err = cmp.Or(err, c.waitForResult(ctx, state.pending, state.target).Err); err != nil || call.Answer == nil {
			continue
		}
		if err = json.Unmarshal(state.reply, call.Answer); err != nil {
			err = fmt.Errorf("decode the answer to %q: %w", call.Command.Command, err)
		}
	}
	return err
}
