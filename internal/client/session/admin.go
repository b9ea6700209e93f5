package session

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// CallAdmin sends command and decodes the daemon's JSON into answer, unless that is nil.
func (c *Client) CallAdmin(ctx context.Context, command wire.AdminRequest, answer any) error {
	for {
		err := c.callAdminOnce(ctx, command, answer)
		if !errors.Is(err, errDaemonRestarted) || command.IsOperatorCommand() {
			return err
		}
	}
}

func (c *Client) callAdminOnce(ctx context.Context, command wire.AdminRequest, answer any) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	payload, err := json.Marshal(command)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	if err := c.err; err != nil {
		c.mutex.Unlock()
		return err
	}
	var reply []byte
	target := newWaiter()
	entry := c.requests.allocateEntry(wire.RequestAdmin, target)
	entry.answer = &reply
	c.output.append(&wire.Request{Type: wire.RequestAdmin, ID: entry.id, Payload: payload})
	if err := c.waitForResult(ctx, c.submitEntryAndUnlock(entry), target).Err; err != nil || answer == nil {
		return err
	}
	if err := json.Unmarshal(reply, answer); err != nil {
		return fmt.Errorf("decode the answer to %q: %w", command.Command, err)
	}
	return nil
}
