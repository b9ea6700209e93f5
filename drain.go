package loftlock

import (
	"context"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// CancelDrain ends the drain of the connected node, which then accepts locks again. It fails if the node is not
// draining, is already leaving, or was told to stop by a signal. It is an operator command.
func (c *Client) CancelDrain(ctx context.Context) error {
	return c.callAdmin(ctx, wire.AdminRequest{Command: wire.AdminDrain, Action: wire.DrainCancel}, nil)
}
