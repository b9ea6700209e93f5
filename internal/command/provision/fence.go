package provision

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

// checkFencing returns an error if nodes could not be fenced on any machine. What only this machine
// lacks becomes a warning, since it need not be a node. The nodes differ only in their placeholders,
// so the agents are asked about the first and the last; each daemon checks its own at its start.
func checkFencing(nodes []Node) error {
	var prepared []fence.Config
	first := &nodes[0]
	for _, index := range slices.Compact([]int{0, len(nodes) - 1}) {
		settings := nodes[index].Config
		result, err := fence.Prepare(context.Background(), settings.Fence.GetConfig(), settings.GetFenceTarget())
		if _, isHostError := errors.AsType[*fence.HostError](err); err != nil && !isHostError {
			return fmt.Errorf("node %q: %w", settings.Name, err)
		} else if err != nil && index == 0 {
			first.Warnings = append(first.Warnings, fmt.Sprintf("a daemon would not start on this machine: %v", err))
		}
		prepared = append(prepared, result)
	}
	if len(prepared) == 1 {
		return nil
	}
	for index, device := range prepared[0].Devices {
		isShared := len(device.Parameters) > 0 && maps.Equal(device.Parameters, prepared[1].Devices[index].Parameters)
		message := fmt.Sprintf("fence device %d (%q) has the same parameters for every node: "+
			"use {name}, {host} or {node} in them", index+1, device)
		switch {
		case isShared && device.Traits.ReservationProgram != "":
			return errors.New(message)
		case isShared && (device.Traits.HasPowerOn || device.Traits.NeedsUnfencing):
			first.Warnings = append(first.Warnings, message+", or edit each node's file")
		}
	}
	return nil
}
