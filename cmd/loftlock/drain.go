package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock"
)

func init() { commandConstructors = append(commandConstructors, newDrainCommand) }

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain",
		Short: "Make this node leave the cluster without a failure",
		Long: `The node refuses new locks, hands its groups and directory shards to the others, waits
until its clients have released their locks, and leaves. The drain continues if this
command is interrupted.`,
		Args: requireArguments(),
	}
	daemon := addDaemonFlags(command, 0)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return daemon.callDaemon(command.Context(), func(ctx context.Context, client *loftlock.Client) error {
			if status, err := client.GetNodeStatus(ctx); err == nil && status.Engine != nil && status.Engine.HeldLocks > 0 {
				command.PrintErrf("node %d leaves once its clients have released their locks (now %d)\n", client.Node(), status.Engine.HeldLocks)
			}
			if err := client.Drain(ctx); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "node %d has left the cluster\n", client.Node())
			return err
		})
	}
	return command
}
