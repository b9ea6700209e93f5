package fence

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"time"
)

// confirmationInterval separates the confirmations of the membership while an access is being restored.
const confirmationInterval = 200 * time.Millisecond

var errMayBeFenced = errors.New("the coordinator has not renewed the lease, so the node may have been fenced")

// RestoreAccess is Unfence for a machine whose processes hold locks.
//
// It must not undo a fence. isMember reports true only if the node had not been declared dead at the time of its call, and
// reports false well before that can happen. It must hold before, during and after each action, which is otherwise killed and undone.
func RestoreAccess(ctx context.Context, config Config, target Target, history BootHistory, isMember func() bool) error {
	for _, device := range config.listStorageDevices() {
		if history.HasUnfenced && device.hasAccess(ctx, target) {
			continue
		}
		if !isMember() {
			return errMayBeFenced
		}
		err := device.unfenceAsMember(ctx, target, isMember)
		if errors.Is(err, errMayBeFenced) {
			if err := device.withdrawAccess(context.WithoutCancel(ctx), target); err != nil {
				return fmt.Errorf("%w, and device %q may still give it access: %w", errMayBeFenced, device, err)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d Device) unfenceAsMember(ctx context.Context, target Target, isMember func() bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- Unfence(ctx, Config{Devices: []Device{d}}, target, BootHistory{}) }()
	for {
		select {
		case err := <-result:
			if !isMember() {
				return errMayBeFenced
			}
			return err
		case <-time.After(confirmationInterval):
			if !isMember() {
				cancel()
				return errors.Join(errMayBeFenced, <-result)
			}
		}
	}
}

// withdrawAccess removes a reservation key itself, because fence_scsi refuses the action "off" for its own machine.
func (d Device) withdrawAccess(ctx context.Context, target Target) error {
	if errors.Is(d.CheckStatus(ctx, target), errReportsOff) {
		return nil
	}
	if d.Traits.ReservationProgram == "" {
		_, err := d.runAction(ctx, actionOff, target)
		return err
	}
	path := d.Parameters["devices"]
	reservation, err := d.readReservation(ctx, path, target)
	if err != nil {
		return err
	}
	keys := regexp.QuoteMeta(d.Parameters["key"]) + "|" + regexp.QuoteMeta(d.Parameters["plug"])
	if regexp.MustCompile(reservationPattern.String() + "(" + keys + `)\b`).MatchString(reservation) {
		return fmt.Errorf("its key holds the reservation of %q, without which that disk would accept all writes", path)
	}
	// This is REGISTER AND IGNORE EXISTING KEY with the key zero.
	arguments := []string{d.Traits.ReservationProgram, "-o", "-I", "-S", "0", "-d", path}
	if output, err := runProgram(ctx, arguments, "", target, d.getTimeout()); err != nil {
		return fmt.Errorf("remove the key from %q: %w%s", path, err, quoteOutput(output))
	}
	return nil
}
