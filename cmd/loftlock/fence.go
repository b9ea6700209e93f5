package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock"
)

func init() { commandConstructors = append(commandConstructors, newFenceCommand) }

func newFenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fence",
		Short: "Act on the fencing of dead nodes",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	daemon := addDaemonFlags(command, defaultAdminTimeout)
	command.AddCommand(&cobra.Command{
		Use:   "ack NODE",
		Short: "Confirm that a dead node and all its applications have stopped",
		Long: `Release the locks of NODE, a number or a name, which must have been declared dead. Run
this only after verifying that the machine is off or cut off from the storage: an
application that still runs there would write without its locks.`,
		Args: requireArguments("NODE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return daemon.callDaemon(command.Context(), func(ctx context.Context, client *loftlock.Client) error {
				node, err := resolveNode(ctx, client, arguments[0])
				if err != nil {
					return err
				}
				if err := client.AcknowledgeFence(ctx, node); err != nil {
					return err
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), "the fence of node %d is confirmed\n", node)
				return err
			})
		},
	})
	return command
}

// resolveNode returns the number of the node that text names by number or by name.
func resolveNode(ctx context.Context, client *loftlock.Client, text string) (uint32, error) {
	if number, err := strconv.ParseUint(text, 10, 32); err == nil && number > 0 {
		return uint32(number), nil
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return 0, err
	}
	var matches []uint32
	for _, node := range status.Nodes {
		if strings.EqualFold(node.Name, text) {
			matches = append(matches, node.Node)
		}
	}
	switch len(matches) {
	case 0:
		return 0, fmt.Errorf("unknown node %q: expected a number from 1, or a name that `loftlock status` shows", text)
	case 1:
		return matches[0], nil
	}
	return 0, fmt.Errorf("the nodes %v all have the name %q: give a number", matches, text)
}
