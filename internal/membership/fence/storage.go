package fence

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// reservationPattern matches the holder's key in the output of sg_persist and mpathpersist.
var reservationPattern = regexp.MustCompile(`(?i)\bkey\s*=\s*0x`)

// NeedsUnfencing reports whether a prepared c has a storage agent.
func (c Config) NeedsUnfencing() bool {
	return slices.ContainsFunc(c.Devices, func(device Device) bool { return device.Traits.NeedsUnfencing })
}

// listStorageDevices returns the storage agents, and a separate one for each disk with reservations.
// fence_scsi and fence_mpath report access if any of their disks has the key.
func (c Config) listStorageDevices() (devices []Device) {
	for _, device := range c.Devices {
		switch {
		case !device.Traits.NeedsUnfencing:
		case device.Traits.ReservationProgram == "":
			devices = append(devices, device)
		default:
			for path := range strings.SplitSeq(device.Parameters["devices"], ",") {
				device.Parameters = maps.Clone(device.Parameters)
				device.Parameters["devices"] = path
				devices = append(devices, device)
			}
		}
	}
	return devices
}

// BootHistory says what earlier daemons have done since the machine's boot.
type BootHistory struct {
	// MayHaveDirtyPages says that a client may have run. Its buffered writes are then flushed while a
	// fence still rejects them, since they would overwrite those of the next holder.
	MayHaveDirtyPages bool
	// HasUnfenced says that the agents have stored the machine's own key in /run, which they need to fence others.
	HasUnfenced bool
}

// CheckDisks returns an error if this machine lacks a disk of a storage agent.
func (c Config) CheckDisks() error {
	for _, device := range c.listStorageDevices() {
		if _, err := os.Stat(device.Parameters["devices"]); err != nil && device.Traits.ReservationProgram != "" {
			return fmt.Errorf("fence device %q: %w", device, err)
		}
	}
	return nil
}

// Unfence gives this machine, which must be target, access to the storage of each storage agent.
// The caller must know that no process here still acts on a lock of an earlier incarnation.
func Unfence(ctx context.Context, config Config, target Target, history BootHistory) error {
	for _, device := range config.listStorageDevices() {
		if history.HasUnfenced && device.hasAccess(ctx, target) { // The action could undo a fence that follows the check.
			continue
		}
		if history.MayHaveDirtyPages {
			if output, err := runProgram(ctx, []string{"sync"}, "", target, device.getTimeout()); err != nil {
				return fmt.Errorf("sync before unfencing device %q: %w%s", device, err, quoteOutput(output))
			}
		}
		_, err := device.runAction(ctx, actionOn, target)
		if err == nil {
			err = device.checkReservations(ctx, target)
		}
		if err != nil {
			return fmt.Errorf("unfence device %q: %w", device, err)
		}
	}
	return nil
}

func (d Device) hasAccess(ctx context.Context, target Target) bool {
	return d.Traits.StatusAction == actionStatus && d.CheckStatus(ctx, target) == nil
}

// normalizeReservation checks the parameters of fence_scsi and fence_mpath. Both search for the key as
// text in a list of lowercase numbers without a prefix, and report a key that they do not find as fenced.
func (d Device) normalizeReservation(settings agentSettings) error {
	if d.Traits.ReservationProgram == "" {
		return nil
	}
	name := "key"
	if settings.getValue(name) == "" && settings.hasParameter("mpathpersist_path") {
		name = "plug"
	}
	text := settings.getValue(name)
	key, err := strconv.ParseUint(strings.TrimPrefix(strings.ToLower(text), "0x"), 16, 64)
	if err != nil || key == 0 {
		return fmt.Errorf(`parameter %q is %q: expected a unique nonzero hexadecimal key, such as "{node}"`,
			name, text)
	}
	settings.setValue(name, strconv.FormatUint(key, 16))
	paths := strings.Fields(strings.ReplaceAll(settings.getValue("devices"), ",", " "))
	if len(paths) == 0 {
		return errors.New(`parameter "devices" is required`)
	}
	settings.setValue("devices", strings.Join(paths, ","))
	return nil
}

// checkReservations returns an error unless each disk is reserved. A disk that has lost its
// registrations, as in a power failure, accepts every write while the agent answers "Already OFF".
func (d Device) checkReservations(ctx context.Context, target Target) error {
	if d.Traits.ReservationProgram == "" {
		return nil
	}
	for path := range strings.SplitSeq(d.Parameters["devices"], ",") {
		output, err := d.readReservation(ctx, path, target)
		if err != nil {
			return err
		}
		if !reservationPattern.MatchString(output) {
			return fmt.Errorf("%q has no reservation, so it accepts all writes: restart every daemon", path)
		}
	}
	return nil
}

func (d Device) readReservation(ctx context.Context, path string, target Target) (string, error) {
	arguments := []string{d.Traits.ReservationProgram, "--in", "--read-reservation", "--device=" + path}
	output, err := runProgram(ctx, arguments, "", target, d.getTimeout())
	if err != nil {
		return "", fmt.Errorf("read the reservation of %q: %w%s", path, err, quoteOutput(output))
	}
	return output, nil
}
