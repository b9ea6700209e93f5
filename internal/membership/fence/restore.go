package fence

import (
	"context"
	"errors"
	"fmt"
)

var errMayBeFenced = errors.New("the coordinator has not renewed the lease, so the node may have been fenced")

// RestoreAccess is Unfence for a machine whose processes hold locks. It skips a device that reports access.
//
// It must not undo a fence. isMember reports true only if the node had not been declared dead at the time of its call.
// The access is restored only after that, and is withdrawn again if ctx ends before a second confirmation.
func RestoreAccess(ctx context.Context, config Config, target Target, isMember func() bool) error {
	for _, device := range config.Devices {
		if !device.Traits.NeedsUnfencing || device.hasAccess(ctx, target) {
			continue
		}
		if !isMember() {
			return errMayBeFenced
		}
		err := Unfence(ctx, Config{Devices: []Device{device}}, target, false)
		for !isMember() {
			if ctx.Err() != nil {
				if _, err := device.runAction(context.WithoutCancel(ctx), actionOff, target); err != nil {
					return fmt.Errorf("%w, and device %q may still give it access: %w", errMayBeFenced, device, err)
				}
				return errMayBeFenced
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
