package session

import (
	"context"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// QueryAncestry returns the IDs of the calling process and its ancestors, as the daemon sees them.
func (c *Client) QueryAncestry(ctx context.Context) (ancestry wire.Ancestry, err error) {
	err = c.CallAdmin(ctx, wire.AdminRequest{Command: wire.AdminAncestors}, &ancestry)
	return ancestry, err
}
