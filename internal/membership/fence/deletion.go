package fence

import (
	"context"
	"reflect"
	"slices"
	"strings"
)

// An agent fails for a deleted machine as it does for a mistyped plug. The two differ in that the device has reported the
// deleted one as on, with the same parameters.

const actionList = "list"

// listingAgents have an action "list" that prints the names that they accept as plugs, and that prints all of them or fails.
// That of fence_aws can end early without an error, and that of fence_gce has only the first page.
var listingAgents = []string{"fence_azure_arm", "fence_vmware_rest"}

func (d Device) listsAllMachines() bool {
	return slices.Contains(listingAgents, d.Traits.AgentName) && d.Parameters["filter"] == "" && d.Parameters["separator"] == "" &&
		d.getPlug(Target{}) != ""
}

// getPlug returns the name by which the device knows target, or the placeholder if target has no MachineID.
func (d Device) getPlug(target Target) string {
	plug := trimValue(d.Parameters["plug"] + d.Parameters["port"]) // They are two names of one parameter.
	if target.MachineID == "" {
		return plug
	}
	return strings.ReplaceAll(plug, machineIDPlaceholder, target.MachineID)
}

// confirmDeletion reports whether a device that knew target lists other machines and not that one, and has no status for it.
func (d Device) confirmDeletion(ctx context.Context, target Target) bool {
	plug := d.getPlug(target)
	if !d.Traits.KnowsMachine || strings.Contains(plug, ",") {
		return false
	}
	isListed, otherCount := false, 0
	// The list can be longer than the output that runAction keeps.
	err := d.scanAction(ctx, actionList, target, func(line string) {
		if name, _, isEntry := strings.Cut(line, ","); strings.EqualFold(name, plug) {
			isListed = true
		} else if isEntry {
			otherCount++
		}
	})
	if err != nil || isListed || otherCount == 0 {
		return false
	}
	output, err := d.runAction(ctx, actionStatus, target)
	return err != nil && ctx.Err() == nil && !strings.Contains(output, "Status: ")
}

// InheritTraits sets Traits.KnowsMachine of each device that previous, the Config of the node's last daemon, has with it.
// A daemon whose clients wait joins before it has checked its devices.
func (c *Config) InheritTraits(previous *Config) {
	c.Devices = slices.Clone(c.Devices)
	for index, device := range c.Devices {
		device.Traits.KnowsMachine = true
		if c.MachineID == previous.MachineID && slices.ContainsFunc(previous.Devices, func(other Device) bool { return reflect.DeepEqual(device, other) }) {
			c.Devices[index] = device
		}
	}
}
